//! Sending, by Java's rule: when any batch for a broker is due, a request leaves with the next
//! batch of every partition that this broker leads.

use std::io::{self, ErrorKind};
use std::ops::Range;

use anyhow::Result;
use mio::Token;

use super::Sender;
use crate::batch::Writer;
use crate::client::BACK_OFF;
use crate::clock::Time;
use crate::layout::Partition;
use crate::produce::link::{SentBatch, SentRequest};
use crate::produce::routes::Route;
use crate::record::Payloads;

/// Buffers that every request of a thread reuses.
pub struct Scratch {
    writer: Writer,
    batches: Vec<(Partition, Range<usize>)>,
    batch_bytes: Vec<u8>,
    request: Vec<u8>,
}

impl Scratch {
    pub fn new(payloads: Payloads) -> Scratch {
        let writer = Writer::new(payloads);
        Scratch { writer, batches: Vec::new(), batch_bytes: Vec::new(), request: Vec::new() }
    }
}

impl Sender<'_> {
    /// Sends as many requests as are due and allowed, and sets the timer for the next.
    pub(super) fn flush(&mut self, index: usize, now: Time) -> Result<()> {
        while !self.links[index].requests.is_full() {
            let at = self.ready_at(index);
            if at > now {
                self.wake(index, at);
                break;
            }
            self.build_request(index, now)?;
            if self.transmit(index).is_err() {
                self.fail(index, "produce: connection lost", now);
            }
        }
        Ok(())
    }

    pub(super) fn ready_at(&self, index: usize) -> Time {
        let link = &self.links[index];
        let streams = link.routes.iter().map(|&route| self.routes.ready_at(route));
        streams.min().unwrap_or(Time::NEVER).max(link.not_before)
    }

    fn build_request(&mut self, index: usize, now: Time) -> io::Result<()> {
        let (link, scratch) = (&mut self.links[index], &mut self.sending);
        scratch.batches.clear();
        scratch.batch_bytes.clear();

        // The first partition rotates, so that a request that fills up starves none of them.
        let correlation = link.correlation.wrapping_add(link.requests.len() as i32);
        let (head, tail) = link.routes.split_at(correlation as u32 as usize % link.routes.len());
        let (sent_before, mut bytes) = (link.batches.len(), 0);
        for &no in tail.iter().chain(head) {
            let Some(records) = self.routes.offer(no, now) else { continue };
            let Route { partition, producer, .. } = self.routes[no];
            let producer = &self.producers[producer as usize];
            let (stamp, class) = (producer.stamp(partition), producer.class);
            bytes += records * class.record_bytes as usize;
            if bytes > class.request_bytes as usize && !scratch.batches.is_empty() {
                break;
            }
            let (range, idempotence) = self.routes.change(no, |route| route.stream.send(records));
            let (stream, out) = (&self.routes[no].stream, &mut scratch.batch_bytes);
            let (dues, start) = (stream.dues.range(range).copied(), out.len());
            scratch.writer.write(out, stamp, dues, idempotence, class.compression)?;
            scratch.batches.push((partition, start..out.len()));
            link.batches.push(SentBatch { partition, route: no, attempt: stream.attempt });
        }
        scratch.batches.sort_unstable_by_key(|(partition, _)| *partition);
        link.batches[sent_before..].sort_unstable_by_key(|sent| sent.partition);
        link.requests.push(SentRequest { at: now, batches: scratch.batches.len() });
        self.tally.flow.produce_requests += 1;
        self.tally.flow.batches += scratch.batches.len() as u64;

        let Scratch { request, batches, batch_bytes, .. } = scratch;
        request.clear();
        let client_id = self.producers[link.producer as usize].leaders.client_id;
        let topics = &self.bench.layout.topics;
        self.codec.write(request, correlation, client_id, topics, batches, batch_bytes);
        if let Some(crosses) = link.crosses_racks {
            self.tally.flow.produced_bytes_in_racks += request.len() as u64;
            self.tally.flow.produced_bytes_across_racks +=
                u64::from(crosses) * request.len() as u64;
        }
        Ok(())
    }

    fn transmit(&mut self, index: usize) -> io::Result<()> {
        if !self.links[index].is_open() {
            self.open(index)?;
        }
        self.links[index].write(&self.sending.request)
    }

    pub(super) fn open(&mut self, index: usize) -> io::Result<()> {
        let (leaders, link) = (self.leaders_of(index), &mut self.links[index]);
        let address = leaders.address(link.broker).ok_or(ErrorKind::NotFound)?;
        link.open(&address, self.poll.registry(), Token(index))
    }

    /// Drops the connection. Whatever was in flight goes again, after a back-off.
    pub(super) fn fail(&mut self, index: usize, cause: &str, now: Time) {
        let link = &mut self.links[index];
        link.close();
        link.not_before = now + BACK_OFF;
        for &no in &link.routes {
            self.routes.change(no, |route| route.stream.rewind(now));
        }
        self.tally.retry(cause);
        self.leaders_of(index).doubt();
        self.wake(index, self.ready_at(index));
    }
}
