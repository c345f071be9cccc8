//! The first pass, which finds where the round ends, and each key's latest offset before that.
//!
//! As for a reader, a transaction was aborted if a list of aborts says so. A marker only shows that its producer's
//! earlier transactions are over: after a restore it may be a later one's. An extent waits until its transactions and
//! all earlier ones are decided. A key from beyond an open transaction must not supersede anything, since a
//! reader at `read_committed` stops there, and would end with no value for it.
//!
//! Invariant: the map has exactly the committed keys from the old prefix's end to `end`, where an extent ends.

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;

use weir_types::{Aborted, ArrivalTime, BatchView, Offset, ProducerId, Timestamp};

use crate::key_map::{BYTES_PER_KEY, KeyDigest, KeyMap};
use crate::round::{checked_batches, for_each_record};
use crate::{CleanError, Filter, Round};

/// A round takes its first extent even if the keys overflow its memory, but only up to so many. Compressed,
/// one extent could have enough to end the broker.
const MOST_RECORDS_AT_ONCE: usize = 1 << 22;

pub struct Survey {
    round: Round,
    keys: KeyMap,
    /// Where each aborted batch ends, in order.
    aborted: Vec<Offset>,
    end: Offset,
    /// The end of the last batch that was read.
    seen: Offset,
    /// No more extents are taken. Only the markers of those that wait are still looked for.
    is_closed: bool,
    /// Where each waiting extent ends.
    waiting_extents: VecDeque<Offset>,
    waiting_keys: VecDeque<(KeyDigest, Offset)>,
    /// Where each waiting batch ends that is not aborted, and whose transaction is not known to be over.
    undecided: BTreeSet<(Offset, ProducerId)>,
    /// The same, by producer.
    undecided_of: BTreeSet<(ProducerId, Offset)>,
}

impl Survey {
    pub fn new(round: Round) -> Self {
        // Only a prefix's tombstones expire.
        let round = Round { expired_below: round.expired_below.min(round.dirty_from), ..round };
        let end = round.dirty_from.max(round.start);
        Self {
            round,
            keys: KeyMap::new(&round.secret, round.memory_bytes),
            aborted: Vec::new(),
            end,
            seen: end,
            is_closed: false,
            waiting_extents: VecDeque::new(),
            waiting_keys: VecDeque::new(),
            undecided: BTreeSet::new(),
            undecided_of: BTreeSet::new(),
        }
    }

    /// Reads the next dirty extent, and says whether another would be of any use. `aborts` are all the sealed
    /// ones that touch it.
    pub fn read(
        &mut self,
        batches: &[u8],
        arrival: Option<ArrivalTime>,
        mut aborts: Vec<Aborted>,
    ) -> Result<ControlFlow<()>, CleanError> {
        let mut batches = checked_batches(batches, self.seen)?;
        batches.retain(|it| it.end_offset() > self.seen);
        let records = batches.iter().map(|it| it.record_count() as usize).sum();
        self.is_closed |= !(self.may_take(&batches, arrival) && self.has_room_for(records));
        let most = MOST_RECORDS_AT_ONCE.max(self.round.memory_bytes / BYTES_PER_KEY);
        if !self.is_closed && records > most {
            return Err(CleanError::TooManyRecords(self.seen));
        }
        aborts.sort_by_key(|it| (it.producer, it.marker));
        for &batch in &batches {
            let producer =
                batch.sequence().filter(|_| batch.is_transactional()).map(|it| it.producer);
            match producer {
                Some(producer) if batch.is_marker() => self.end_transactions_of(producer),
                _ if batch.is_marker() || self.is_closed => {}
                Some(producer) if is_aborted(batch, producer, &aborts) => {
                    self.aborted.push(batch.end_offset())
                }
                _ => self.take(batch, producer)?,
            }
            self.seen = batch.end_offset();
        }
        if !self.is_closed {
            self.waiting_extents.extend(batches.last().map(|it| it.end_offset()));
        }
        self.settle();
        let is_done =
            (self.is_closed || self.seen >= self.round.limit) && self.waiting_extents.is_empty();
        Ok(if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }

    /// Takes no more extents.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// Whether it waits for a marker.
    pub fn is_waiting(&self) -> bool {
        !self.undecided.is_empty()
    }

    /// Whether its very first extent waits for a marker, and the next has not had that either.
    pub fn is_stuck(&self) -> bool {
        self.end == self.round.dirty_from.max(self.round.start)
            && self.waiting_extents.front().is_some_and(|&first| first < self.seen)
    }

    /// Learns that no transaction is open below this offset, though some markers may be lost.
    pub fn pass(&mut self, stable: Offset) {
        while let Some(&(end, producer)) = self.undecided.first().filter(|it| it.0 <= stable) {
            self.undecided.pop_first();
            self.undecided_of.remove(&(producer, end));
        }
        self.settle();
    }

    pub fn finish(self) -> Filter {
        Filter::new(self.round, self.end, self.keys, self.aborted)
    }

    fn may_take(&self, extent: &[BatchView], arrival: Option<ArrivalTime>) -> bool {
        let Round { policy, now, limit, .. } = self.round;
        let arrival = arrival.map_or(Timestamp::MIN, ArrivalTime::timestamp);
        let is_cleanable = |it: &BatchView| {
            it.end_offset() <= limit && policy.is_old_enough(it.max_timestamp().max(arrival), now)
        };
        extent.iter().all(is_cleanable)
    }

    fn has_room_for(&self, records: usize) -> bool {
        let listed = self.waiting_keys.len() * size_of::<(KeyDigest, Offset)>()
            + self.undecided.len() * size_of::<(Offset, ProducerId)>()
            + self.aborted.len() * size_of::<Offset>();
        // A list may be half empty, and keeps its memory while its keys move into the map.
        let used = self.keys.len() * BYTES_PER_KEY + 4 * listed;
        used == 0 || used + records * BYTES_PER_KEY <= self.round.memory_bytes
    }

    fn take(
        &mut self,
        batch: BatchView,
        transaction: Option<ProducerId>,
    ) -> Result<(), CleanError> {
        if let Some(producer) = transaction {
            self.undecided.insert((batch.end_offset(), producer));
            self.undecided_of.insert((producer, batch.end_offset()));
        }
        for_each_record(batch, |record| {
            if let Some(key) = record.key.filter(|_| record.offset >= self.seen) {
                self.waiting_keys.push_back((self.keys.digest(key), record.offset));
            }
        })
    }

    fn end_transactions_of(&mut self, producer: ProducerId) {
        let all = (producer, Offset(0))..=(producer, self.seen);
        for (_, end) in self.undecided_of.extract_if(all, |_| true) {
            self.undecided.remove(&(end, producer));
        }
    }

    /// Moves `end` up to the first extent that has an undecided transaction.
    fn settle(&mut self) {
        let first_undecided = self.undecided.first();
        let is_decided = |end: &mut Offset| first_undecided.is_none_or(|it| *end < it.0);
        while let Some(end) = self.waiting_extents.pop_front_if(is_decided) {
            self.end = end;
        }
        while let Some((key, offset)) = self.waiting_keys.pop_front_if(|it| it.1 < self.end) {
            self.keys.insert(key, offset);
        }
    }
}

/// `aborts` are sorted by producer and marker.
fn is_aborted(batch: BatchView, producer: ProducerId, aborts: &[Aborted]) -> bool {
    let next =
        aborts.partition_point(|it| (it.producer, it.marker) < (producer, batch.base_offset()));
    aborts.get(next).is_some_and(|it| it.producer == producer && it.first < batch.end_offset())
}
