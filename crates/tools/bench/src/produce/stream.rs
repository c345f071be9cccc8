//! One producer's unacknowledged records for one partition. No I/O here.
//!
//! Invariant: once a batch has been sent, every resend has the same records and sequence number,
//! and no batch goes out more than five past the oldest unacknowledged one. So the broker can
//! always recognise a repeat. Only due times are kept; the bytes are made again on each send.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use arrayvec::ArrayVec;

use super::MAX_IN_FLIGHT;
use crate::batch::Idempotence;
use crate::clock::Time;

/// Counts a stream's rewinds. An answer to an earlier attempt is ignored: its batch is sent again.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Attempt(u32);

/// When a batch leaves. The same for all of a producer's streams, so they do not each hold it.
#[derive(Clone, Copy)]
pub struct Batching {
    pub linger: Duration,
    pub records: usize,
}

pub struct Stream {
    pub dues: VecDeque<Time>,
    pub attempt: Attempt,
    /// The sizes of the batches that the front of `dues` has been cut into.
    batches: ArrayVec<u32, MAX_IN_FLIGHT>,
    /// How many of those batches this attempt has sent, and how many records they hold.
    sent_batches: u8,
    sent_records: u32,
    /// Of the oldest batch.
    idempotence: Idempotence,
    /// Kafka takes any sequence from a producer that it does not know. If it refused the first
    /// batch and took the second, the first could never be written; so the first goes alone.
    is_known: bool,
    not_before: Time,
}

impl Stream {
    pub fn new(producer_id: i64) -> Stream {
        Stream {
            dues: VecDeque::with_capacity(8),
            attempt: Attempt::default(),
            batches: ArrayVec::new(),
            sent_batches: 0,
            sent_records: 0,
            idempotence: Idempotence { producer_id, epoch: 0, sequence: 0 },
            is_known: false,
            not_before: Time(0),
        }
    }

    /// When the next batch calls for a request: once it has lingered, or is full, or is a retry.
    pub fn ready_at(&self, batching: Batching) -> Time {
        let unsent = self.dues.get(self.sent_records as usize);
        let Some(&oldest) = unsent.filter(|_| self.has_room()) else { return Time::NEVER };
        let is_urgent = self.unsent() >= batching.records || self.retry().is_some();
        self.not_before.max(if is_urgent { oldest } else { oldest + batching.linger })
    }

    fn unsent(&self) -> usize {
        self.dues.len() - self.sent_records as usize
    }

    /// The size of the next batch, if an earlier attempt has settled that.
    fn retry(&self) -> Option<usize> {
        self.batches.get(usize::from(self.sent_batches)).map(|&records| records as usize)
    }

    fn has_room(&self) -> bool {
        let most = if self.is_known { MAX_IN_FLIGHT } else { 1 };
        usize::from(self.sent_batches) < most
    }

    /// The size of the batch that a request leaving now would take along, lingered or not.
    pub fn offer(&self, batching: Batching, now: Time) -> Option<usize> {
        (self.unsent() > 0 && self.has_room() && now >= self.not_before)
            .then(|| self.retry().unwrap_or(self.unsent().min(batching.records)))
    }

    /// Marks the offered batch as sent, and returns its place in `dues`.
    pub fn send(&mut self, records: usize) -> (Range<usize>, Idempotence) {
        if self.retry().is_none() {
            self.batches.push(records as u32);
        }
        let first = self.sent_records as usize;
        self.sent_batches += 1;
        self.sent_records += records as u32;
        let sequence = advance(self.idempotence.sequence, first);
        (first..first + records, Idempotence { sequence, ..self.idempotence })
    }

    /// Removes the oldest batch, which the broker has answered for good.
    pub fn settle(&mut self) -> impl ExactSizeIterator<Item = Time> {
        let records = self.batches.remove(0);
        self.sent_batches -= 1;
        self.sent_records -= records;
        self.idempotence.sequence = advance(self.idempotence.sequence, records as usize);
        self.is_known = true;
        self.dues.drain(..records as usize)
    }

    /// Goes back to the oldest unacknowledged batch.
    pub fn rewind(&mut self, not_before: Time) {
        self.attempt.0 = self.attempt.0.wrapping_add(1);
        (self.sent_batches, self.sent_records) = (0, 0);
        self.not_before = not_before;
    }

    /// Starts the sequence again under a new epoch, as Java does when the broker has lost track.
    pub fn restart(&mut self, not_before: Time) {
        self.rewind(not_before);
        self.idempotence.epoch = self.idempotence.epoch.saturating_add(1);
        self.idempotence.sequence = 0;
        self.is_known = false;
    }

    /// Records that have been sent at least once, so that the broker may have them.
    pub fn in_doubt(&self) -> u64 {
        self.batches.iter().map(|&records| u64::from(records)).sum()
    }
}

/// Sequence numbers wrap to 0 after `i32::MAX`.
fn advance(sequence: i32, records: usize) -> i32 {
    sequence.wrapping_add(records as i32) & i32::MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time(1000);

    fn batches_of(records: usize) -> Batching {
        Batching { linger: Duration::from_nanos(50), records }
    }

    fn send(stream: &mut Stream, most: usize) -> Option<(Vec<u64>, i32)> {
        let (range, idempotence) = stream.send(stream.offer(batches_of(most), NOW)?);
        Some((stream.dues.range(range).map(|due| due.0).collect(), idempotence.sequence))
    }

    #[test]
    fn a_batch_is_due_when_it_has_lingered_or_is_full() {
        let mut stream = Stream::new(7);
        stream.dues.push_back(Time(10));
        assert_eq!(stream.ready_at(batches_of(2)), Time(60));
        stream.dues.push_back(Time(11));
        assert_eq!(stream.ready_at(batches_of(2)), Time(10));
    }

    #[test]
    fn a_retry_has_the_same_records_and_sequence() {
        let mut stream = Stream::new(7);
        stream.dues.push_back(Time(1));
        assert_eq!(send(&mut stream, 3), Some((vec![1], 0)));
        stream.settle().count();
        stream.dues.push_back(Time(2));
        assert_eq!(send(&mut stream, 3), Some((vec![2], 1)));
        stream.dues.extend([Time(3), Time(4)]);
        stream.rewind(NOW);
        assert_eq!(send(&mut stream, 3), Some((vec![2], 1)));
        assert_eq!(send(&mut stream, 3), Some((vec![3, 4], 2)));
    }

    #[test]
    fn no_more_batches_are_in_flight_than_a_broker_remembers() {
        let mut stream = Stream::new(7);
        stream.dues.extend((0..20).map(Time));
        assert_eq!(std::iter::from_fn(|| send(&mut stream, 1)).count(), 1);
        stream.settle().count();
        assert_eq!(std::iter::from_fn(|| send(&mut stream, 1)).count(), 5);
    }
}
