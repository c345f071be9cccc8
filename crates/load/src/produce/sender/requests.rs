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
use crate::produce::MAX_IN_FLIGHT;
use crate::produce::link::SentBatch;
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
        while self.links[index].requests.len() < MAX_IN_FLIGHT {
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
        let streams = link.routes.iter().map(|&route| self.routes[route].stream.ready_at());
        streams.min().unwrap_or(Time::NEVER).max(link.not_before)
    }

    fn build_request(&mut self, index: usize, now: Time) -> io::Result<()> {
        let (link, scratch) = (&mut self.links[index], &mut self.requests);
        let class = self.producers[link.producer].class;
        scratch.batches.clear();
        scratch.batch_bytes.clear();

        // The first partition rotates, so that a request that fills up starves none of them.
        let correlation = link.correlation.wrapping_add(link.requests.len() as i32);
        let (head, tail) = link.routes.split_at(correlation as u32 as usize % link.routes.len());
        let (sent_before, mut bytes) = (link.batches.len(), 0);
        for &at in tail.iter().chain(head) {
            let route = &mut self.routes[at];
            let Some(records) = route.stream.offer(now) else { continue };
            bytes += records * class.record_bytes as usize;
            if bytes > class.request_bytes as usize && !scratch.batches.is_empty() {
                break;
            }
            let (range, idempotence) = route.stream.send(records);
            let dues = route.stream.dues.range(range).copied();
            let (out, partition) = (&mut scratch.batch_bytes, route.stamp.partition);
            let start = out.len();
            scratch.writer.write(out, route.stamp, dues, idempotence, class.compression)?;
            scratch.batches.push((partition, start..out.len()));
            link.batches.push_back(SentBatch {
                partition,
                route: at,
                attempt: route.stream.attempt,
            });
        }
        scratch.batches.sort_unstable_by_key(|(partition, _)| *partition);
        link.batches.make_contiguous()[sent_before..].sort_unstable_by_key(|sent| sent.partition);
        link.requests.push_back((now, scratch.batches.len()));
        self.tally.flow.produce_requests += 1;
        self.tally.flow.batches += scratch.batches.len() as u64;

        let Scratch { request, batches, batch_bytes, .. } = scratch;
        request.clear();
        self.codec.write(request, correlation, &self.bench.layout.topics, batches, batch_bytes);
        Ok(())
    }

    fn transmit(&mut self, index: usize) -> io::Result<()> {
        let link = &mut self.links[index];
        if !link.is_open() {
            let address = self.bench.leaders.address(link.broker).ok_or(ErrorKind::NotFound)?;
            link.open(address, self.poll.registry(), Token(index))?;
        }
        link.write(&self.requests.request)
    }

    /// Drops the connection. Whatever was in flight goes again, after a back-off.
    pub(super) fn fail(&mut self, index: usize, cause: &str, now: Time) {
        let link = &mut self.links[index];
        link.close();
        link.not_before = now + BACK_OFF;
        link.routes.iter().for_each(|&route| self.routes[route].stream.rewind(now));
        self.tally.retry(cause);
        self.bench.leaders.doubt();
        self.wake(index, self.ready_at(index));
    }
}
