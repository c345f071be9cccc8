//! The first pass, which finds where the round ends, and each key's latest offset before that.
//!
//! It learns the fate of transactions from their markers. An extent waits until its transactions and
//! all earlier ones are decided. A key from beyond an open transaction must not supersede anything, since a
//! reader at `read_committed` stops there, and would end with no value for it.
//!
//! Invariant: the map has exactly the committed keys from the old prefix's end to `end`, where an extent ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;

use weir_types::{ArrivalTime, BatchView, Decision, Offset, ProducerId, Timestamp};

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
    waiting: VecDeque<WaitingBatch>,
    waiting_keys: VecDeque<(KeyDigest, Offset)>,
    /// The producers that have a waiting batch after their last marker, and where the first such ends.
    undecided: BTreeMap<ProducerId, Offset>,
    /// The markers of waiting batches, by where they end.
    decisions: BTreeMap<(ProducerId, Offset), Decision>,
}

#[derive(Clone, Copy)]
struct WaitingBatch {
    end: Offset,
    keys: usize,
    role: Role,
}

#[derive(Clone, Copy)]
enum Role {
    Plain,
    InTransaction(ProducerId),
    Marker(ProducerId),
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
            waiting: VecDeque::new(),
            waiting_keys: VecDeque::new(),
            undecided: BTreeMap::new(),
            decisions: BTreeMap::new(),
        }
    }

    /// Reads the next dirty extent, and says whether another would be of any use.
    pub fn read(
        &mut self,
        batches: &[u8],
        arrival: Option<ArrivalTime>,
    ) -> Result<ControlFlow<()>, CleanError> {
        let mut batches = checked_batches(batches, self.seen)?;
        batches.retain(|it| it.end_offset() > self.seen);
        let records = batches.iter().map(|it| it.record_count() as usize).sum();
        self.is_closed |= !(self.may_take(&batches, arrival) && self.has_room_for(records));
        let most = MOST_RECORDS_AT_ONCE.max(self.round.memory_bytes / BYTES_PER_KEY);
        if !self.is_closed && records > most {
            return Err(CleanError::TooManyRecords(self.seen));
        }
        for &batch in &batches {
            let role = match batch.sequence() {
                Some(it) if batch.is_marker() => Role::Marker(it.producer),
                Some(it) if batch.is_transactional() => Role::InTransaction(it.producer),
                _ => Role::Plain,
            };
            if let Role::Marker(producer) = role
                && self.undecided.remove(&producer).is_some()
            {
                let decision = batch.decision().ok_or(CleanError::Damaged(batch.base_offset()))?;
                self.decisions.insert((producer, batch.end_offset()), decision);
            }
            if !self.is_closed {
                self.take(batch, role)?;
            }
            self.seen = batch.end_offset();
        }
        if !self.is_closed {
            self.waiting_extents.extend(batches.last().map(|it| it.end_offset()));
        }
        self.settle()?;
        let is_done = (self.is_closed || self.seen >= self.round.limit) && self.waiting.is_empty();
        Ok(if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }

    /// Takes no more extents.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// The producers whose markers it still looks for.
    pub fn undecided(&self) -> impl Iterator<Item = ProducerId> {
        self.undecided.keys().copied()
    }

    /// Decides their batches so far without those markers, which may be lost. All but the `aborted` count.
    pub fn decide(&mut self, aborted: &BTreeSet<ProducerId>) -> Result<(), CleanError> {
        for producer in std::mem::take(&mut self.undecided).into_keys() {
            let decision =
                if aborted.contains(&producer) { Decision::Abort } else { Decision::Commit };
            self.decisions.insert((producer, self.seen), decision);
        }
        self.settle()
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
            + (self.waiting.len() + self.undecided.len() + self.decisions.len())
                * size_of::<WaitingBatch>()
            + self.aborted.len() * size_of::<Offset>();
        // A list may be half empty, and keeps its memory while its keys move into the map.
        let used = self.keys.len() * BYTES_PER_KEY + 4 * listed;
        used == 0 || used + records * BYTES_PER_KEY <= self.round.memory_bytes
    }

    fn take(&mut self, batch: BatchView, role: Role) -> Result<(), CleanError> {
        let before = self.waiting_keys.len();
        if !batch.is_marker() {
            for_each_record(batch, |record| {
                if let Some(key) = record.key.filter(|_| record.offset >= self.seen) {
                    self.waiting_keys.push_back((self.keys.digest(key), record.offset));
                }
            })?;
        }
        if let Role::InTransaction(producer) = role {
            self.undecided.entry(producer).or_insert(batch.end_offset());
        }
        let keys = self.waiting_keys.len() - before;
        self.waiting.push_back(WaitingBatch { end: batch.end_offset(), keys, role });
        Ok(())
    }

    /// Moves `end` up to the first extent that has an undecided transaction.
    fn settle(&mut self) -> Result<(), CleanError> {
        let first_undecided = self.undecided.values().min();
        let is_decided = |end: &mut Offset| first_undecided.is_none_or(|it| *end < *it);
        while let Some(end) = self.waiting_extents.pop_front_if(is_decided) {
            self.end = end;
        }
        while let Some(batch) = self.waiting.pop_front_if(|it| it.end <= self.end) {
            let WaitingBatch { end, keys, role } = batch;
            let decision = match role {
                Role::Plain => Decision::Commit,
                Role::InTransaction(producer) => {
                    let later = (producer, end)..=(producer, Offset(u64::MAX));
                    *self.decisions.range(later).next().ok_or(CleanError::Damaged(end))?.1
                }
                Role::Marker(producer) => {
                    self.decisions.remove(&(producer, end));
                    Decision::Commit
                }
            };
            let keys = self.waiting_keys.drain(..keys);
            match decision {
                Decision::Commit => keys.for_each(|(key, offset)| self.keys.insert(key, offset)),
                Decision::Abort => self.aborted.push(end),
            }
        }
        Ok(())
    }
}
