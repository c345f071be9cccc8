//! A shard's small state: next offsets, producers and group offsets. Encoded, it is a checkpoint.
//!
//! Invariant (I1): the ledger is a pure function of the committed log. So every replica, and a
//! read-back days later, gives each batch the same offset.

pub(crate) mod allowance;
mod arrivals;
mod linked;
pub(crate) mod outgoing_moves;
pub(crate) mod partition;
mod partition_map;
mod sweep;
mod topics;
mod transactions;
mod warming;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::{PlacementEpoch, ShardAssignment, UnarchivedArrivals, UnarchivedTopics};
use weir_group::Groups;
use weir_transaction::Transactions;
use weir_types::{
    CatalogVersion, LogDigest, LogIndex, Offset, PartitionId, Sequence, TopicId,
    UNSEALED_OFFSET_LIMIT, format,
};

use self::allowance::Allowance;
use self::partition::{Partition, Span};
use self::partition_map::PartitionMap;
use self::sweep::Sweep;
use self::warming::Guess;
use crate::packing::Row;
use crate::producers::producer::Content;
use crate::producers::{SequenceCheck, Uptime};
use crate::{AppendOutcome, Appended, Bounds, Census, Clock, Departure, OutgoingMoves, Refusal};

/// A restore that recalls producers reads one part in so many more than their window.
const DATED_CUTS_IN_A_WINDOW: u32 = 8;
/// Until its first assignment, a ledger keeps time by the ages of its ranges. None counts for more than this.
const LONGEST_AGE: Duration = Duration::from_secs(3600);
/// How many batches `Ledger::warm_up` takes at a time.
pub const LOOKED_UP_TOGETHER: usize = 32;

#[derive(Clone, Default)]
pub(crate) struct Ledger {
    /// The version of the last assignment.
    pub adopted: CatalogVersion,
    pub writable: bool,
    pub groups: Groups,
    pub transactions: Transactions,
    /// From the first assignment on. A cluster that has never had a topic may have made none.
    pub is_assigned: bool,
    /// It was decoded from a checkpoint of an earlier version. It may be read, but takes no entry.
    pub is_too_old: bool,
    /// From the first assignment that says so. Until then version 6's rules hold, as at an older build.
    pub is_at_version_7: bool,
    /// Likewise for cluster version 8.
    pub is_at_version_8: bool,
    pub clock: Clock,
    /// Oldest first: the latest cut whose batches are past their retry window, and a few since.
    pub dated_cuts: VecDeque<(LogIndex, Uptime)>,
    pub census: Census,
    pub sweep: Sweep,
    pub outgoing_moves: OutgoingMoves,
    /// The partitions that await chunks of their producers.
    pub arriving: BTreeSet<PartitionId>,
    /// The whole cluster's live ones, sorted.
    pub topics: Vec<TopicId>,
    /// Likewise those that can still be brought back. Their partitions stay, and take no records.
    pub deleted_topics: Vec<TopicId>,
    /// When a topic was last brought back.
    pub last_undeletion: CatalogVersion,
    /// As of the last assignment.
    pub unarchived: UnarchivedTopics,
    /// Likewise, with the producers that came with each.
    pub unarchived_arrivals: UnarchivedArrivals,
    pub partitions: PartitionMap,
    /// Until the first assignment, what the ranges' ages have come to beyond whole seconds.
    pub odd_millis: u16,
    pub allowance: Allowance,
    /// `None` until an assignment asks for it, so that it begins at the same entry on every replica.
    pub log_digest: Option<LogDigest>,
}

impl Ledger {
    pub fn check_goes_on(&self) -> format::Decoded<()> {
        if self.is_too_old { Err(format::Undecodable::TooOld) } else { Ok(()) }
    }

    /// Notes a range that has just been cut. Returns an entry up to which no batch can be retried any more,
    /// unless it was taken before the ledger had a producers' table, or before a restore made it up.
    pub fn date_range(&mut self, from: LogIndex, to: LogIndex) -> LogIndex {
        let (cuts, clock) = (&mut self.dated_cuts, self.clock);
        match cuts.back() {
            None => cuts.push_back((from, clock.now)),
            Some(&(_, at)) if at < clock.now.less(clock.retry_window / DATED_CUTS_IN_A_WINDOW) => {
                cuts.push_back((to, clock.now))
            }
            Some(_) => {}
        }
        while cuts.get(1).is_some_and(|&(_, at)| at < clock.latest_horizon()) {
            cuts.pop_front();
        }
        cuts[0].0
    }

    pub fn bounds(&self, id: PartitionId) -> Option<Bounds> {
        let partition = self.partitions.get(&id)?;
        Some(Bounds { start: partition.start, end: partition.open.end })
    }

    pub fn open_span(&self, id: PartitionId) -> Option<Span> {
        self.partitions.get(&id).map(|partition| partition.open)
    }

    #[inline(always)]
    pub fn append_row(&mut self, row: &Row, guess: Guess) -> AppendOutcome {
        if let Some(at) = row.linked_at {
            return self.append_linked(row, at, guess);
        }
        if row.header.is_transactional() {
            return self.append_in_transaction(row, guess);
        }
        self.append_records(row, guess)
    }

    #[inline(always)]
    fn append_records(&mut self, row: &Row, guess: Guess) -> AppendOutcome {
        let &Row { partition: id, header: ref batch, fingerprint, user, .. } = row;
        let is_deleted = self.is_deleted(id.topic);
        let Some(partition) = self.partitions.get_mut_near(&id, guess.partition) else {
            // If its topic is alive, it has moved away or is about to arrive.
            let is_alive = self.topics.binary_search(&id.topic).is_ok();
            let refusal = if is_alive { Refusal::NotLeader } else { Refusal::UnknownPartition };
            return AppendOutcome::Refused(refusal);
        };
        let (start, base) = (partition.start, partition.open.end);
        let count = batch.record_count;
        let unjudged = if is_deleted {
            Some(Refusal::UnknownPartition)
        } else if self.outgoing_moves.is_frozen(id) || partition.producers.awaited_chunks > 0 {
            Some(Refusal::NotLeader)
        } else if !self.writable {
            Some(Refusal::ReadOnly)
        } else {
            (!self.allowance.covers(count, self.transactions.parts.count()))
                .then_some(Refusal::LogFull)
        };
        let (census, clock) = (&mut self.census, self.clock);
        if let Some(refusal) = unjudged {
            if let Some(sequence) = batch.sequence() {
                partition.producers.passed_over(sequence.producer, clock, census);
            }
            return AppendOutcome::Refused(refusal);
        }
        let content = Content::new(count, fingerprint, batch.append_time());
        let via = if self.is_at_version_7 { row.via } else { weir_types::Via::default() };
        let continues =
            |it| partition.producers.continue_steadily((it, content, via), guess.row, base, clock);
        if !batch.sequence().is_none_or(continues) {
            match partition.admit(
                batch,
                (fingerprint, user, via),
                clock,
                census,
                self.is_at_version_7,
            ) {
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
            partition.producers.leader_changed(partition.open.end, self.clock.now);
        }
    }

    /// If the leader has lost track of batches that it refused, any may lie before one that seemed
    /// to be its producer's oldest.
    pub fn forget_attempts_if(&mut self, leader_forgot_refusals: bool) {
        if leader_forgot_refusals {
            self.partitions.values_mut().for_each(|it| it.producers.forget_attempts());
        }
    }

    pub fn bytes_taken(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        self.partitions.iter().map(|(&id, partition)| (id, partition.bytes_taken))
    }

    pub fn placement_epoch(&self, id: PartitionId) -> Option<PlacementEpoch> {
        self.partitions.get(&id).map(|partition| partition.placement_epoch)
    }

    pub fn next_past(&self, id: PartitionId, batch: Sequence) -> Option<i32> {
        self.partitions.get(&id)?.producers.next_past(batch, self.clock)
    }

    pub fn depart(&self, id: PartitionId, sent: &[Bytes], most_bytes: usize) -> Option<Departure> {
        let partition = self.partitions.get(&id)?;
        Some(match partition.producers.depart(sent, most_bytes, self.clock) {
            Departure::Last(last) => Departure::Last(self.with_parts(id, last)),
            chunks => chunks,
        })
    }

    /// Ignores chunks that the partition is not waiting for, as when two leaders have proposed them.
    pub fn take_chunks(&mut self, id: PartitionId, moves: u32, awaited: u32, chunks: &[Bytes]) {
        let is_waiting = |it: &&mut Partition| {
            (it.placement_epoch.moves, it.producers.awaited_chunks) == (moves, awaited)
        };
        let Some(Partition { producers, .. }) = self.partitions.get_mut(&id).filter(is_waiting)
        else {
            return;
        };
        let chunks = &chunks[..chunks.len().min(awaited as usize)];
        producers.awaited_chunks =
            if chunks.is_empty() { 0 } else { awaited - chunks.len() as u32 };
        for chunk in chunks.iter().filter_map(|it| format::decode(it).ok()) {
            producers.take_in(chunk, self.clock, &mut self.census);
        }
        self.note_arrivals([]);
    }

    /// No partition but these can have begun to await chunks.
    pub fn note_arrivals(&mut self, new: impl IntoIterator<Item = PartitionId>) {
        let awaits = |id: &PartitionId| {
            self.partitions.get(id).is_some_and(|it| it.producers.awaited_chunks > 0)
        };
        self.arriving = self.arriving.iter().copied().chain(new).filter(awaits).collect();
    }

    pub fn freeze(&mut self, cut: LogIndex) {
        self.outgoing_moves.freeze(cut, |id| self.partitions.contains_key(&id));
    }

    /// Ends the open range at `index`, and says what it holds.
    pub fn cut(&mut self, index: LogIndex, age: Duration) -> Vec<(PartitionId, Span)> {
        self.allowance.cut(index);
        self.transactions.fallbacks.retain(&self.groups);
        if !self.is_assigned {
            let millis = age.min(LONGEST_AGE).as_millis() as u32 + u32::from(self.odd_millis);
            self.clock.now = Uptime(self.clock.now.0.saturating_add(millis / 1000));
            self.odd_millis = (millis % 1000) as u16;
        }

        let written = self.partitions.iter_mut().filter(|(_, p)| p.open.end > p.open.base);
        let close = |span: &mut Span| std::mem::replace(span, Span::empty(span.end));
        written.map(|(&id, partition)| (id, close(&mut partition.open))).collect()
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
        (self.is_assigned, self.odd_millis) = (true, 0);
        self.is_at_version_7 |= assignment.is_at_version_7;
        self.is_at_version_8 |= assignment.is_at_version_8;
        self.allowance.sealed(assignment.sealed);
        self.outgoing_moves
            .adopt(&assignment.move_roles, assignment.sealed.max(assignment.recorded));
        self.adopt_arrivals(&assignment);
        self.adopt_partitions(&assignment);
        self.note_arrivals(assignment.move_roles.keys().copied());
        self.adopt_topics(assignment);
    }

    /// Each partition's records from that offset on are put after a hole. One that is not here has
    /// been deleted.
    pub fn skip_a_hole(&mut self, moved: impl Iterator<Item = (PartitionId, Offset)>) {
        for (id, from) in moved {
            if let Some(partition) = self.partitions.get_mut(&id) {
                partition.open = Span::empty(partition.open.end + UNSEALED_OFFSET_LIMIT);
                self.transactions.parts.records_moved(id, from, UNSEALED_OFFSET_LIMIT);

                partition.producers.records_lost(partition.open.end, self.clock.now);
                partition.producers.records_moved(from, self.clock.now, &mut self.census);
            }
        }
    }

    /// Nearly every assignment leaves the partitions as they were, and then this is one pass.
    fn adopt_partitions(&mut self, assignment: &ShardAssignment) {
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
            if self.placement_epoch(told.id) != Some(told.placement_epoch) {
                let role = assignment.move_roles.get(&told.id);
                self.transactions.parts.arrive(told.id, transactions::moved_parts(role));
                let new = Partition::new(told, role, self.clock, &mut self.census);
                if let Some(gone) = self.partitions.insert(told.id, new) {
                    self.sweep.abandon(gone.producers.table);
                }
            }
            let partition = self.partitions.get_mut(&told.id).expect("it has just been seen to");
            // A hole: a log that was lost may have used the offsets up to the floor.
            if told.floor > partition.open.end {
                partition.open = Span::empty(told.floor);
                partition.producers.records_lost(told.floor, self.clock.now);
            }
            partition.start = partition.start.max(told.start.min(partition.open.end));
        }
        if assignment.amends.is_some() || self.partitions.len() > assignment.partitions.len() {
            for id in self.partitions_lost_by(assignment) {
                let gone = self.partitions.remove(&id).expect("it was listed");
                self.sweep.abandon(gone.producers.table);
            }
            let parts = &mut self.transactions.parts;
            parts.retain(|it| it.partition().is_none_or(|id| self.partitions.contains_key(&id)));
        }
    }

    fn partitions_lost_by(&self, assignment: &ShardAssignment) -> Vec<PartitionId> {
        let own = self.partitions.keys().copied();
        match &assignment.amends {
            Some(it) if it.purged_topics.is_empty() && it.lost_partitions.is_empty() => Vec::new(),
            Some(amendment) => own.filter(|&id| !amendment.keeps_partition(id)).collect(),
            None => own.filter(|&id| assignment.partition(id).is_none()).collect(),
        }
    }
}

#[cfg(test)]
mod tests;
