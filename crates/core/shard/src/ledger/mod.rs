//! A shard's small state: next offsets, producers and group offsets. Encoded, it is a checkpoint.
//!
//! Invariant (I1): the ledger is a pure function of the committed log. So every replica, and a
//! read-back days later, gives each batch the same offset.

pub(crate) mod allowance;
pub(crate) mod eviction;
pub(crate) mod outgoing_moves;
pub(crate) mod partition;
pub(crate) mod producers;

use std::collections::hash_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use weir_catalog::{PlacementEpoch, ShardAssignment, UnarchivedTopics};
use weir_group::Groups;
use weir_types::{
    CatalogVersion, Fingerprint, Header, LogDigest, LogIndex, Offset, PartitionId, Sequence,
    TopicId, UNSEALED_OFFSET_LIMIT, format,
};

use self::allowance::Allowance;
use self::eviction::Rows;
use self::partition::{Partition, Span};
pub(crate) use self::producers::precedes;
use self::producers::producer::Content;
use self::producers::{SequenceCheck, Uptime};
use crate::packing::Row;
use crate::{AppendOutcome, Appended, Bounds, OutgoingMoves, Refusal};

/// A range counts for no more uptime than this, so that no one pause makes a shard forget.
const LONGEST_AGE: Duration = Duration::from_secs(3600);
/// A partition's producers move with it, through the catalog. Any move can carry this many, which
/// are under 1 MB. The leader allows more known ones where the logs have room.
const PRODUCERS_MOVED: Rows = Rows { known: 8192, temporary: 8192 };
/// How many batches [`Ledger::warm_up`] takes at a time.
pub(crate) const LOOKED_UP_TOGETHER: usize = 32;

#[derive(Clone, Default)]
pub(crate) struct Ledger {
    /// The version of the last assignment.
    pub adopted: CatalogVersion,
    pub writable: bool,
    pub groups: Groups,
    /// Summed over the partitions.
    pub producer_rows: Rows,
    /// Likewise. These are kept only for retries, and have a bound of their own.
    pub evicted_rows: usize,
    pub outgoing_moves: OutgoingMoves,
    /// The whole cluster's, sorted.
    pub topics: Vec<TopicId>,
    /// As of the last assignment.
    pub unarchived: UnarchivedTopics,
    pub partitions: FxHashMap<PartitionId, Partition>,
    pub uptime: Uptime,
    /// What the ranges' ages have come to beyond whole seconds.
    pub odd_millis: u16,
    pub allowance: Allowance,
    /// `None` until an assignment asks for it, so that it begins at the same entry on every replica.
    pub log_digest: Option<LogDigest>,
}

impl Ledger {
    pub fn bounds(&self, id: PartitionId) -> Option<Bounds> {
        let partition = self.partitions.get(&id)?;
        Some(Bounds { start: partition.start, end: partition.open.end })
    }

    pub fn open_span(&self, id: PartitionId) -> Option<Span> {
        self.partitions.get(&id).map(|partition| partition.open)
    }

    /// Brings what these batches will need into the processor's cache, and changes nothing.
    ///
    /// One append waits for memory four times in a row. In these short loops nothing depends on the
    /// step before, so the processor waits for many batches at once.
    pub fn warm_up(&self, batches: &[Row]) {
        let mut partitions = [None; LOOKED_UP_TOGETHER];
        for (partition, row) in partitions.iter_mut().zip(batches) {
            *partition = self.partitions.get(&row.partition);
        }
        for (partition, row) in partitions.iter().zip(batches) {
            if let (Some(partition), Some(sequence)) = (partition, row.header.sequence()) {
                std::hint::black_box((partition.open.end, partition.bytes_taken));
                partition.producers.warm_up(sequence.producer);
            }
        }
    }

    #[inline]
    pub fn append(
        &mut self,
        id: PartitionId,
        batch: &Header,
        fingerprint: Option<Fingerprint>,
    ) -> AppendOutcome {
        let Some(partition) = self.partitions.get_mut(&id) else {
            // If its topic is alive, it has moved away or is about to arrive.
            let is_alive = self.topics.binary_search(&id.topic).is_ok();
            let refusal = if is_alive { Refusal::NotLeader } else { Refusal::UnknownPartition };
            return AppendOutcome::Refused(refusal);
        };
        let (start, base) = (partition.start, partition.open.end);
        let count = batch.record_count;
        let unjudged = if self.outgoing_moves.is_frozen(id) {
            Some(Refusal::NotLeader)
        } else if !self.writable {
            Some(Refusal::ReadOnly)
        } else {
            (!self.allowance.covers(count)).then_some(Refusal::LogFull)
        };
        let rows = &mut self.producer_rows;
        if let Some(refusal) = unjudged {
            if let Some(sequence) = batch.sequence() {
                partition.producers.passed_over(sequence.producer, rows);
            }
            return AppendOutcome::Refused(refusal);
        }
        if let Some(sequence) = batch.sequence() {
            let content = Content::new(count, fingerprint, batch.append_time());
            match partition.producers.admit(sequence, content, base, self.uptime, rows) {
                SequenceCheck::New => {}
                SequenceCheck::Duplicate(base, earlier_by) => {
                    return AppendOutcome::Duplicate(Appended { base, start, earlier_by });
                }
                SequenceCheck::Refused(refusal) => return AppendOutcome::Refused(refusal),
            }
        }
        partition.open.end = base + count.into();
        partition.open.newest = partition.open.newest.max(batch.max_timestamp);
        self.allowance.take(count);
        partition.bytes_taken += batch.size() as u64;
        let appended = Appended { base, start, earlier_by: 0 };
        AppendOutcome::Appended(appended, partition.placement_epoch.shift)
    }

    pub fn leader_changed(&mut self) {
        for partition in self.partitions.values_mut() {
            partition.producers.leader_changed(partition.open.end);
        }
        self.count_producers();
    }

    /// If the leader has lost track of batches that it refused, any may lie before one that seemed
    /// to be its producer's oldest.
    pub fn forget_attempts_if(&mut self, leader_forgot_refusals: bool) {
        if leader_forgot_refusals {
            self.partitions.values_mut().for_each(|partition| partition.producers.gaps.clear());
            self.count_producers();
        }
    }

    pub fn bytes_taken(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        self.partitions.iter().map(|(&id, partition)| (id, partition.bytes_taken))
    }

    pub fn placement_epoch(&self, id: PartitionId) -> Option<PlacementEpoch> {
        self.partitions.get(&id).map(|partition| partition.placement_epoch)
    }

    pub fn next_past(&self, id: PartitionId, batch: Sequence) -> Option<i32> {
        self.partitions.get(&id)?.producers.next_past(batch)
    }

    pub fn can_move(&self, id: PartitionId, most_producers: Option<u32>) -> bool {
        let most = PRODUCERS_MOVED.known.max(most_producers.unwrap_or(0) as usize);
        self.partitions.get(&id).is_some_and(|it| it.producers.rows().known <= most)
    }

    pub fn to_hand_over(&self, id: PartitionId) -> Option<(Offset, Bytes)> {
        let partition = self.partitions.get(&id)?;
        let mut producers = partition.producers.clone();
        // It was frozen only because all that it knows can go along.
        producers.keep_only(Rows { known: eviction::NO_LIMIT, ..PRODUCERS_MOVED });
        producers.evicted.keep_only(PRODUCERS_MOVED.temporary);
        Some((partition.open.end, format::encode(&producers)))
    }

    pub fn freeze(&mut self, cut: LogIndex, most_producers: Option<u32>) {
        let mut outgoing_moves = std::mem::take(&mut self.outgoing_moves);
        outgoing_moves.freeze(cut, |id| self.can_move(id, most_producers));
        self.outgoing_moves = outgoing_moves;
    }

    /// Ends the open range at `index`, and says what it holds.
    pub fn cut(&mut self, index: LogIndex, age: Duration) -> FxHashMap<PartitionId, Span> {
        self.allowance.cut(index);
        let millis = age.min(LONGEST_AGE).as_millis() as u32 + u32::from(self.odd_millis);
        self.uptime.0 = self.uptime.0.saturating_add(millis / 1000);
        self.odd_millis = (millis % 1000) as u16;
        self.partitions.values_mut().for_each(|partition| partition.producers.expire(self.uptime));
        self.count_producers();

        let written = self.partitions.iter_mut().filter(|(_, p)| p.open.end > p.open.base);
        let close = |span: &mut Span| std::mem::replace(span, Span::empty(span.end));
        written.map(|(&id, partition)| (id, close(&mut partition.open))).collect()
    }

    pub fn plan_eviction(&self, most: usize) -> Vec<(PartitionId, Rows)> {
        let mut held: Vec<_> =
            self.partitions.iter().map(|(&id, p)| (id, p.producers.rows())).collect();
        held.sort_unstable_by_key(|&(id, _)| id);
        eviction::plan(&held, most)
    }

    pub fn evict_producers(&mut self, plan: &[(PartitionId, Rows)], evicted_per_known: u8) {
        for &(id, most) in plan {
            if let Some(partition) = self.partitions.get_mut(&id) {
                partition.producers.evict(most, evicted_per_known, self.uptime);
            }
        }
        self.count_producers();
    }

    pub fn count_producers(&mut self) {
        self.producer_rows = self.partitions.values().map(|p| p.producers.rows()).sum();
        self.evicted_rows = self.partitions.values().map(|p| p.producers.evicted.len()).sum();
    }

    /// Ignores an older assignment than the last, which a leader whose catalog lags may propose.
    pub fn adopt(&mut self, assignment: ShardAssignment) {
        let has_its_base = assignment.amends.as_ref().is_none_or(|it| it.of == self.adopted);
        debug_assert!(has_its_base, "a leader amends only the last that it has proposed");
        if assignment.version <= self.adopted || !has_its_base {
            return;
        }
        self.adopted = assignment.version;
        self.writable = assignment.writable;
        if assignment.keeps_log_digest {
            self.log_digest.get_or_insert_default();
        }
        self.allowance.sealed(assignment.sealed);
        self.outgoing_moves.adopt(&assignment.move_roles, assignment.sealed);
        self.adopt_partitions(&assignment);
        let ShardAssignment { mut topics, unarchived, amends, .. } = assignment;
        match amends {
            None => self.unarchived = unarchived,
            Some(amendment) => {
                topics.extend(self.topics.iter().filter(|&&id| amendment.keeps_topic(id)));
                topics.sort();
                topics.dedup();
                amendment.archived_topics.iter().for_each(|id| drop(self.unarchived.remove(id)));
                self.unarchived.extend(unarchived);
            }
        }
        self.adopt_topics(topics);
    }

    /// Each partition's records from that offset on are put after a hole. One that is not here has
    /// been deleted.
    pub fn skip_a_hole(&mut self, moved: impl Iterator<Item = (PartitionId, Offset)>) {
        for (id, from) in moved {
            if let Some(partition) = self.partitions.get_mut(&id) {
                partition.open = Span::empty(partition.open.end + UNSEALED_OFFSET_LIMIT);
                partition.producers.records_moved(from, partition.open.end);
            }
        }
        self.count_producers();
    }

    /// Forgets the groups' offsets in the topics that have been deleted.
    fn adopt_topics(&mut self, topics: Vec<TopicId>) {
        // A commit can be ahead of the assignments, so a topic that is newer than any in them may
        // exist.
        let newest = self.topics.last().max(topics.last()).copied();
        let live = |topic| Some(topic) > newest || topics.binary_search(&topic).is_ok();
        if !self.topics.iter().copied().all(live) {
            self.groups.retain_topics(live);
        }
        self.topics = topics;
    }

    /// Nearly every assignment leaves the partitions as they were, and then this is one pass.
    fn adopt_partitions(&mut self, assignment: &ShardAssignment) {
        let mut rows_changed = false;
        for told in &assignment.partitions {
            if assignment.may_shift_epochs
                && let Some(Partition { placement_epoch: own, .. }) =
                    self.partitions.get_mut(&told.id)
                && (own.moves, own.from) == (told.placement_epoch.moves, told.placement_epoch.from)
            {
                *own = told.placement_epoch;
            }
            // One with another placement epoch has left and come back, between two assignments or two
            // checkpoints.
            let partition = match self.partitions.entry(told.id) {
                Entry::Occupied(it) if it.get().placement_epoch == told.placement_epoch => {
                    it.into_mut()
                }
                entry => {
                    let role = assignment.move_roles.get(&told.id);
                    rows_changed |= role.is_some() || matches!(entry, Entry::Occupied(_));
                    let new = Partition::new(told, role, self.uptime);
                    entry.insert_entry(new).into_mut()
                }
            };
            // A hole: a log that was lost may have used the offsets up to the floor.
            if told.floor > partition.open.end {
                rows_changed = true;
                partition.open = Span::empty(told.floor);
                partition.producers.records_lost(told.floor);
            }
            partition.start = partition.start.max(told.start.min(partition.open.end));
        }
        let had = self.partitions.len();
        if let Some(amendment) = &assignment.amends {
            self.partitions.retain(|&id, _| amendment.keeps_partition(id));
        } else if had > assignment.partitions.len() {
            self.partitions.retain(|&id, _| assignment.partition(id).is_some());
        }
        if rows_changed || self.partitions.len() < had {
            self.count_producers();
        }
    }
}

#[cfg(test)]
mod tests;
