//! Receiving: each answer settles its stream's oldest batch, or rewinds the stream.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::error::ParseResponseErrorCode;
use mio::event::Event;

use super::Sender;
use crate::check::{Offset, Violation, Wrong};
use crate::client::{BACK_OFF, BrokerId};
use crate::clock::Time;
use crate::primitives::Input;
use crate::produce::link::SentRequest;
use crate::produce::request::Answer;
use crate::produce::routes::RouteNo;
use crate::record::Stamp;
use crate::tally::cause;

/// Java's `delivery.timeout.ms`. A record that takes longer counts as an error, but is still
/// retried, so that the checker learns where it went.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// One request in so many has its records' waits divided into their two parts.
const DIVIDED_ONE_IN: i32 = 16;

/// Buffers that every response of a thread reuses.
pub struct Scratch {
    socket: Box<[u8]>,
    received: Vec<u8>,
    answers: Vec<Answer>,
}

impl Default for Scratch {
    fn default() -> Scratch {
        Scratch { socket: vec![0; 64 << 10].into(), received: Vec::new(), answers: Vec::new() }
    }
}

impl Sender<'_> {
    pub(super) fn on_event(&mut self, event: &Event) {
        let index = event.token().0;
        let link = &mut self.links[index];
        let written = if event.is_writable() { link.resume_writing() } else { Ok(()) };
        let mut is_lost = written.is_err() || event.is_read_closed() || event.is_error();
        if event.is_readable() {
            let mut received = std::mem::take(&mut self.receiving.received);
            is_lost |= link.read(&mut self.receiving.socket, &mut received).is_err();
            if self.on_received(index, &received, Time::now()).is_none() {
                self.tally.error("produce: malformed response", 1);
                is_lost = true;
            }
            self.receiving.received = received;
        }
        if is_lost {
            self.fail(index, "produce: connection lost", Time::now());
        } else {
            self.wake(index, self.ready_at(index));
        }
    }

    fn on_received(&mut self, index: usize, received: &[u8], now: Time) -> Option<()> {
        let mut input = Input(received);
        while let Some(frame) = input.frame() {
            self.on_response(index, frame, now)?;
        }
        if !input.0.is_empty() {
            self.links[index].unfinished.extend_from_slice(input.0);
        }
        Some(())
    }

    /// `None` unless the response answers exactly the batches of the oldest request.
    fn on_response(&mut self, index: usize, frame: &[u8], now: Time) -> Option<()> {
        let mut answers = std::mem::take(&mut self.receiving.answers);
        let response = self.codec.read(frame, &self.bench.layout.topics, &mut answers)?;
        answers.sort_unstable_by_key(|answer| answer.partition);
        let link = &mut self.links[index];
        let SentRequest { at: sent_at, batches } = link.requests.pop_at(0)?;
        let divided = (link.correlation % DIVIDED_ONE_IN == 0).then_some((link.broker, sent_at));
        let asked = link.batches[..batches].iter().map(|sent| sent.partition);
        if response.correlation != link.correlation
            || !asked.eq(answers.iter().map(|a| a.partition))
        {
            return None;
        }
        link.correlation = link.correlation.wrapping_add(1);
        if response.throttle_millis > 0 {
            link.not_before = now + Duration::from_millis(response.throttle_millis as u64);
        }

        let class = self.producers[link.producer as usize].class;
        let heard =
            if link.crosses_racks == Some(true) { now + class.zone_round_trip } else { now };

        for (at, answer) in answers.iter().enumerate() {
            let sent = self.links[index].batches[at];
            if sent.attempt == self.routes[sent.route].stream.attempt {
                match answer.error_code.err() {
                    None => self.on_ack(sent.route, answer.base_offset, divided, heard),
                    Some(code) => self.on_refusal(sent.route, code, answer, now),
                }
                let route = &self.routes[sent.route];
                let awaits_each = self.producers[route.producer as usize].class.awaits_each;
                if awaits_each && route.stream.dues.is_empty() {
                    self.awaited.push((now, sent.route));
                }
            }
        }
        self.links[index].batches.drain(..batches);
        self.receiving.answers = answers;
        Some(())
    }

    /// `divided` says to whom and when the request was sent, if it is one of the sample.
    fn on_ack(
        &mut self,
        no: RouteNo,
        base_offset: i64,
        divided: Option<(BrokerId, Time)>,
        now: Time,
    ) {
        self.routes.change(no, |route| {
            match Offset::from_wire(base_offset) {
                Some(base) if base >= route.end => route.end = base,
                _ => {
                    let (partition, offset) = (route.partition, route.end);
                    self.bench.accuse(Violation { partition, offset, wrong: Wrong::AckedBackward });
                }
            }

            let gap = now - route.stream.dues[0].max(route.last_ack);
            self.tally.longest_gap = self.tally.longest_gap.max(gap);
            route.last_ack = now;

            let producer = &mut self.producers[route.producer as usize];
            let (stamp, dues) = (producer.stamp(route.partition), route.stream.settle());
            let bytes = dues.len() as u64 * u64::from(stamp.bytes);
            producer.buffered_bytes -= bytes;
            self.tally.flow.acked_records += dues.len() as u64;
            self.tally.flow.acked_bytes += bytes;
            let acked = &mut self.acked[route.partition.slot()];
            for due in dues {
                self.tally.ack.record(now - due);
                if let Some((broker, sent_at)) = divided {
                    self.tally.unsent.record(sent_at - due);
                    self.tally.round_trips.entry(broker.0).or_default().record(now - sent_at);
                }
                if now - due > DELIVERY_TIMEOUT {
                    self.tally.error("produce: delivery timed out", 1);
                }
                acked.add(self.bench.block, route.end, &Stamp { due, ..stamp });
                route.end.0 += 1;
            }
        });
    }

    fn on_refusal(&mut self, no: RouteNo, code: ResponseError, answer: &Answer, now: Time) {
        let cause = cause("produce", code);
        self.routes.change(no, |route| match code {
            ResponseError::UnknownProducerId => {
                self.tally.retry(&cause);
                route.stream.restart(now + BACK_OFF);
            }
            // Every earlier batch was acknowledged, so the broker has forgotten one. Java would
            // carry on like this, but librdkafka would stop for good.
            ResponseError::OutOfOrderSequenceNumber => {
                self.tally.error(&cause, 1);
                route.stream.restart(now + BACK_OFF);
            }
            _ if code.is_retriable() => {
                self.tally.retry(&cause);
                route.stream.rewind(now + BACK_OFF);
                let leaders = self.producers[route.producer as usize].leaders;
                leaders.learn(answer.hint.map(|hint| (answer.partition, hint)));
                leaders.doubt();
            }
            _ => {
                let records = route.stream.settle().len() as u64;
                route.stream.restart(now + BACK_OFF);
                self.acked[answer.partition.slot()].in_doubt += records;
                let producer = &mut self.producers[route.producer as usize];
                producer.buffered_bytes -= records * u64::from(producer.class.record_bytes);
                self.tally.error(&cause, records);
            }
        });
    }
}
