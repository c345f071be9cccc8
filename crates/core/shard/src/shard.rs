//! The state machine that every replica of a shard runs: the ledger, and the ranges that have been
//! cut but are not yet sealed.
//!
//! Invariant (I6): a range is given up only once the catalog, or an assignment, says that it is
//! sealed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use weir_catalog::{PlacementEpoch, ShardAssignment, UnarchivedTopics};
use weir_group::{GroupOutcome, Groups};
use weir_log::{Entry, EntryKind, footprint};
use weir_types::format::Undecodable;
use weir_types::{
    CatalogVersion, Header, LogDigest, LogIndex, Offset, PartitionId, Position, ProducerId,
    Sequence, Stripped, Timestamp, format,
};

use crate::backlog::spans::Spans;
use crate::backlog::{Backlog, Range};
use crate::command::{self, Decoded};
use crate::first_offsets::FirstOffsets;
use crate::kept_checkpoints::KeptCheckpoints;
use crate::ledger::partition::Span;
use crate::ledger::{LOOKED_UP_TOGETHER, Ledger};
use crate::lowered_groups::LoweredGroups;
use crate::packing::{EntryRecords, Row, RowReader};
use crate::{
    AppendOutcome, Bounds, Census, Clock, Departure, Disaster, LedgerCopy, MoveStage,
    OutgoingMoves, ProducerCount, Refusal, ShardCommand, Uptime,
};

pub struct Shard {
    pub(crate) ledger: Ledger,
    pub(crate) backlog: Backlog,
    open: OpenRange,
    pub checkpoints: KeptCheckpoints,
    /// The room that entries of batches have taken in the log. It only rises, from no particular start.
    entry_bytes: u64,
    /// No later abort marker of the partition is in a range that has been cut since this was restored.
    pub(crate) last_aborts: FxHashMap<PartitionId, Offset>,
    pub(crate) last_transactional_write: LogIndex,
    first_offsets: FirstOffsets,
    lowered_groups: LoweredGroups,
    repartitioned: CatalogVersion,
}

/// Every write to a replica's disk lists its log's terms and memberships, so an idle shard must not
/// gather them for months.
const MOST_TERMS_AND_MEMBERSHIPS: u32 = 32;
/// They take a few hundred microseconds.
const PAGES_IN_A_SWEEP: usize = 128;

struct OpenRange {
    from: LogIndex,
    began: Uptime,
    record_bytes: u64,
    commit_bytes: u64,
    footprint: u64,
    /// The part of that which its latest assignment takes.
    last_assignment: u64,
    /// How much smaller its entries are for being compressed.
    saved: u64,
    /// It holds something that a restore would miss. Assignments do not count: sealing a range
    /// brings a new assignment, so an idle shard would seal for ever.
    dirty: bool,
    /// Even a batch that was refused, or stored before, has its records on the disks until a cut.
    has_batches: bool,
    terms_and_memberships: u32,
    /// It holds the entry at which the log went on to a new cluster version.
    has_upgrade: bool,
}

impl OpenRange {
    fn after(from: LogIndex, began: Uptime) -> Self {
        Self {
            from,
            began,
            record_bytes: 0,
            commit_bytes: 0,
            footprint: 0,
            last_assignment: 0,
            saved: 0,
            dirty: false,
            has_batches: false,
            terms_and_memberships: 0,
            has_upgrade: false,
        }
    }

    fn count_term_or_membership(&mut self) {
        self.terms_and_memberships += 1;
        self.dirty |= self.terms_and_memberships >= MOST_TERMS_AND_MEMBERSHIPS;
    }
}

/// What an entry did, beyond the outcomes of its batches.
pub enum Applied {
    Nothing,
    /// Its checkpoint is to be encoded now, from [`Shard::copy_ledger`].
    Cut(LogIndex),
    /// The log may now be dropped through this range.
    Sealed(Box<Range>),
    Group(GroupOutcome),
    Transactions(Vec<weir_transaction::Outcome>),
}

impl Shard {
    /// The checkpoint of a shard that has never held anything.
    pub fn first_checkpoint() -> Bytes {
        format::encode(&Ledger::default())
    }

    /// The first checkpoint of a log that continues from a sealed one. It takes no record before
    /// its own first assignment, which says how many offsets to skip.
    pub fn first_checkpoint_after(
        sealed: &[u8],
        disaster: &Disaster,
    ) -> Result<Bytes, Undecodable> {
        let mut ledger: Ledger = format::decode(sealed)?;
        ledger.check_goes_on()?;
        (ledger.writable, ledger.log_digest) = (false, None);
        ledger.start_transactions_again(disaster);
        Ok(format::encode(&ledger))
    }

    pub fn restore(at: LogIndex, checkpoint: Bytes) -> Result<Self, Undecodable> {
        let ledger: Ledger = format::decode(&checkpoint)?;
        let open = OpenRange::after(at, ledger.clock.now);
        let checkpoints = KeptCheckpoints::starting_with(at, checkpoint);
        Ok(Self {
            repartitioned: ledger.adopted,
            ledger,
            backlog: Backlog::default(),
            open,
            checkpoints,
            entry_bytes: 0,
            last_aborts: FxHashMap::default(),
            last_transactional_write: at,
            first_offsets: FirstOffsets::default(),
            lowered_groups: LoweredGroups::default(),
        })
    }

    /// Applies the next committed entry, and shows `judged` each of its batches in order.
    pub fn apply(
        &mut self,
        entry: &Entry,
        mut judged: impl FnMut(PartitionId, &Stripped, AppendOutcome),
    ) -> Result<Applied, Undecodable> {
        let mut records = EntryRecords::of(entry)?;
        self.follow(entry, |id, header, outcome| judged(id, &records.next(header), outcome))
    }

    /// Likewise, for a replica that keeps no records. It parses only the entry's table.
    pub fn follow(
        &mut self,
        entry: &Entry,
        mut judged: impl FnMut(PartitionId, &Header, AppendOutcome),
    ) -> Result<Applied, Undecodable> {
        self.follow_in_groups(entry, &mut |rows, outcomes| {
            rows.iter().zip(outcomes).for_each(|(row, &it)| judged(row.partition, &row.header, it))
        })
    }

    /// Likewise, with a few dozen batches at a time, so that `judged` can wait for all their memory at once.
    pub fn follow_in_groups(
        &mut self,
        entry: &Entry,
        judged: &mut dyn FnMut(&[Row], &[AppendOutcome]),
    ) -> Result<Applied, Undecodable> {
        self.ledger.check_goes_on()?;
        self.open.footprint += footprint(entry.data.len());
        if entry.kind == EntryKind::Membership {
            self.open.count_term_or_membership();
            return Ok(Applied::Nothing);
        }
        self.ledger.log_digest = self
            .log_digest()
            .map(|it| it.followed_by(entry.position, entry.data.len(), entry.checksum));
        Ok(match command::decode(&entry.data)? {
            Decoded::Batches(body) => {
                self.open.saved += body.plain_size().saturating_sub(entry.data.len()) as u64;
                self.open.has_batches = true;
                self.entry_bytes += footprint(entry.data.len());
                body.uptime.into_iter().for_each(|now| self.ledger.clock.advance(now));
                self.ledger.forget_attempts_if(body.forgot_refusals());
                self.append_all(entry.position.index, body.rows(), judged)?;
                Applied::Nothing
            }
            Decoded::NewLeader => self.leader_changed(entry.position),
            Decoded::Command(ShardCommand::Cut { age, first_at }) => {
                self.cut(entry.position, age, first_at)
            }
            Decoded::Command(ShardCommand::Adopt(assignment)) => {
                // A later one that is too old is from a revived catalog, which had lost the upgrade.
                if !self.is_assigned() && assignment.is_too_old {
                    return Err(Undecodable::TooOld);
                }
                self.open.last_assignment = footprint(entry.data.len());
                // Their parts' last records are in the archive only once this entry is.
                let known = &self.ledger.unarchived_arrivals.partitions;
                if assignment
                    .unarchived_arrivals
                    .partitions
                    .keys()
                    .any(|id| !known.contains_key(id))
                {
                    self.last_transactional_write = entry.position.index;
                }
                self.adopt(assignment)
            }
            Decoded::Command(ShardCommand::Group(change)) => {
                self.open.dirty = true;
                if change.changes_offsets() {
                    self.open.commit_bytes += entry.data.len() as u64;
                }
                self.first_offsets.note(&change, &self.ledger.groups, self.open.from);
                self.lowered_groups.note(&change, &self.ledger.groups, self.open.from);
                Applied::Group(self.ledger.change_groups(&change))
            }
            Decoded::Command(ShardCommand::Freeze) => {
                self.ledger.freeze(entry.position.index);
                self.cut_at(entry.position)
            }
            Decoded::Command(ShardCommand::Transactions(changes)) => {
                self.open.dirty = true;
                if changes.changes.iter().any(|it| matches!(it, weir_transaction::Change::Mark(_)))
                {
                    self.open.commit_bytes += entry.data.len() as u64;
                }
                Applied::Transactions(self.ledger.change_transactions(&changes))
            }
            Decoded::Command(ShardCommand::Thaw) => {
                self.ledger.outgoing_moves.thaw();
                Applied::Nothing
            }
            Decoded::Command(ShardCommand::SetClock(clock)) => {
                self.ledger.clock.set(clock);
                Applied::Nothing
            }
            Decoded::Command(ShardCommand::TakeChunks { partition, moves, awaited, chunks }) => {
                self.ledger.take_chunks(partition, moves, awaited, &chunks);
                Applied::Nothing
            }
        })
    }

    /// A new leader has no records in memory. Cutting here means that a range is either wholly in
    /// its memory or wholly on its disk.
    fn leader_changed(&mut self, at: Position) -> Applied {
        self.ledger.leader_changed();
        self.open.count_term_or_membership();
        if self.open.dirty { self.cut_at(at) } else { Applied::Nothing }
    }

    fn append_all(
        &mut self,
        index: LogIndex,
        mut rows: RowReader,
        judged: &mut dyn FnMut(&[Row], &[AppendOutcome]),
    ) -> Result<(), Undecodable> {
        let mut batches = Vec::with_capacity(LOOKED_UP_TOGETHER);
        let mut outcomes = [AppendOutcome::Refused(Refusal::NotLeader); LOOKED_UP_TOGETHER];
        let mut guesses = Default::default();
        while !rows.is_done() {
            rows.prefetch();
            while batches.len() < LOOKED_UP_TOGETHER && !rows.is_done() {
                batches.push(rows.next().ok_or(Undecodable::Malformed)?);
            }
            self.ledger.warm_up(&batches, &mut guesses);
            for ((row, &guess), outcome) in batches.iter().zip(&guesses).zip(&mut outcomes) {
                *outcome = self.ledger.append_row(row, guess);
                if let AppendOutcome::Appended(..) = outcome {
                    self.open.record_bytes += row.header.size() as u64;
                    self.open.dirty = true;
                    if row.header.is_transactional() && !row.header.is_marker() {
                        self.last_transactional_write = index;
                    }
                }
            }
            judged(&batches, &outcomes[..batches.len()]);
            batches.clear();
        }
        Ok(())
    }

    fn adopt(&mut self, assignment: ShardAssignment) -> Applied {
        let sealed = assignment.sealed;
        // A tail may still have its records from an earlier stay, and another shard their markers.
        for told in assignment.move_roles.keys().filter_map(|&id| assignment.partition(id)) {
            let last = self.last_aborts.entry(told.id).or_default();
            *last = told.placement_epoch.from.max(*last);
        }
        let rules = |it: &Self| (it.is_at_version_7(), it.is_at_version_8());
        let earlier_rules = self.is_assigned().then(|| rules(self));
        let leaves_partitions_alone = assignment.amends_no_partition()
            && self.outgoing_moves().stages().next().is_none()
            && (assignment.writable, assignment.last_undeletion)
                == (self.ledger.writable, self.ledger.last_undeletion);
        self.ledger.adopt(assignment);
        if !leaves_partitions_alone {
            self.repartitioned = self.ledger.adopted;
        }
        // So that no later build needs the rules by which the entries before this one were applied.
        if earlier_rules.is_some_and(|it| it != rules(self)) {
            (self.open.dirty, self.open.has_upgrade) = (true, true);
        }
        self.release(sealed)
    }

    /// Gives up the ranges that are sealed. The ledger does not change, so the replicas need not do
    /// this at the same entry (I1), and a log can be emptied while it commits nothing.
    pub fn release(&mut self, sealed: LogIndex) -> Applied {
        let mut applied = Applied::Nothing;
        while let Some(range) = self.backlog.pop_sealed(sealed) {
            applied = Applied::Sealed(Box::new(range));
        }
        applied
    }

    fn cut(&mut self, to: Position, age: Duration, first_at: Option<Timestamp>) -> Applied {
        let spans = Spans::new(self.ledger.cut(to.index, age));
        let OpenRange { from, began, record_bytes, commit_bytes, .. } =
            std::mem::replace(&mut self.open, OpenRange::after(to.index, self.ledger.clock.now));
        let age = Some(age).filter(|age| !age.is_zero());
        let aborted = Arc::new(self.ledger.transactions.parts.cut());
        self.last_aborts.retain(|id, _| self.ledger.partitions.contains_key(id));
        self.last_aborts
            .extend(aborted.iter().filter_map(|(id, all)| Some((*id, all.last()?.marker))));
        let log_digest = self.log_digest();
        let retries_after = self.is_assigned().then(|| self.ledger.date_range(from, to.index));
        self.backlog.push(Range {
            from,
            to,
            log_digest,
            began,
            retries_after,
            record_bytes,
            commit_bytes,
            age,
            first_at,
            spans,
            aborted,
        });
        self.first_offsets.forget_before(self.sealed_through());
        self.lowered_groups.forget_before(self.sealed_through());
        Applied::Cut(to.index)
    }

    /// Ends the open range where no cut of the sealer's does.
    pub(crate) fn cut_at(&mut self, to: Position) -> Applied {
        self.cut(to, Duration::ZERO, None)
    }

    /// Just after a cut, moves these partitions' records from those offsets on, by the length of a hole.
    pub(crate) fn skip_a_hole(&mut self, moved: impl Iterator<Item = (PartitionId, Offset)>) {
        self.ledger.skip_a_hole(moved);
    }

    /// Just after a cut.
    pub fn copy_ledger(&self) -> LedgerCopy {
        assert!(!self.open.dirty, "a checkpoint is taken at a cut, for it holds no open range");
        LedgerCopy(Box::new(self.ledger.clone()))
    }

    /// The ledger at a committed entry is the same whenever it was copied (I1), so this may come at
    /// any time, and in any order. Returns the checkpoints that made room for it.
    pub fn checkpoint_encoded(&mut self, cut: LogIndex, state: &Bytes) -> Vec<(LogIndex, Bytes)> {
        if cut <= self.open.from { self.checkpoints.insert(cut, state.clone()) } else { Vec::new() }
    }

    /// As of the last assignment.
    pub fn unarchived_topics(&self) -> &UnarchivedTopics {
        &self.ledger.unarchived
    }

    pub fn logged_arrivals(&self) -> weir_catalog::LoggedArrivals {
        self.ledger.logged_arrivals()
    }

    /// Brings into the processor's cache what [`Self::bounds`] will need for a few dozen partitions.
    pub fn warm_up_bounds(&self, partitions: impl Iterator<Item = PartitionId>) {
        let (all, mut places) = (&self.ledger.partitions, [None; LOOKED_UP_TOGETHER]);
        places.iter_mut().zip(partitions).for_each(|(place, id)| *place = all.place_of(&id));
        places.into_iter().flatten().for_each(|place| all.prefetch(place));
    }

    pub fn bounds(&self, partition: PartitionId) -> Option<Bounds> {
        self.ledger.bounds(partition)
    }

    /// Which of the partition's stays on this shard the ledger holds, if any. `None` also once its
    /// move's stage is final, since another shard may then have later records.
    pub fn placement_epoch(&self, partition: PartitionId) -> Option<PlacementEpoch> {
        let is_final = matches!(self.outgoing_moves().get(partition), Some((_, MoveStage::Final)));
        self.ledger.placement_epoch(partition).filter(|_| !is_final)
    }

    pub fn outgoing_moves(&self) -> &OutgoingMoves {
        &self.ledger.outgoing_moves
    }

    pub fn takes_records_of(&self, partition: PartitionId) -> bool {
        self.awaited_chunks(partition) == Some(0) && !self.outgoing_moves().is_frozen(partition)
    }

    /// Where the producer's next batch begins, if the partition knows that to be past this one.
    pub fn next_past(&self, partition: PartitionId, batch: Sequence) -> Option<i32> {
        self.ledger.next_past(partition, batch)
    }

    ///   The bytes include its parts, which move with them.
    pub fn producer_count(&self, partition: PartitionId) -> Option<ProducerCount> {
        let count = self.ledger.partitions.get(&partition)?.producers.count(self.ledger.clock);
        let bytes = count.bytes + self.ledger.transactions.parts.bytes_to_move(partition);
        Some(ProducerCount { bytes, ..count })
    }

    pub fn rows_by_partition(&self) -> impl Iterator<Item = (PartitionId, usize)> {
        self.ledger.partitions.iter().map(|(&id, it)| (id, it.producers.table.row_count()))
    }

    /// The next of the producers that a partition takes to another shard, after the chunks that are `sent`.
    pub fn depart(
        &self,
        partition: PartitionId,
        sent: &[Bytes],
        most_bytes: usize,
    ) -> Option<Departure> {
        self.ledger.depart(partition, sent, most_bytes)
    }

    /// Each partition that awaits chunks, how often it has moved, and how many it awaits.
    pub fn arriving(&self) -> impl Iterator<Item = (PartitionId, u32, u32)> {
        self.ledger.arriving.iter().map(|id| {
            let partition = &self.ledger.partitions[id];
            (*id, partition.placement_epoch.moves, partition.producers.awaited_chunks)
        })
    }

    /// How many chunks of its producers have yet to arrive.
    pub fn awaited_chunks(&self, partition: PartitionId) -> Option<u32> {
        Some(self.ledger.partitions.get(&partition)?.producers.awaited_chunks)
    }

    /// A count for each partition that only rises, from no particular start.
    pub fn bytes_taken(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        self.ledger.bytes_taken()
    }

    /// Whether a link's gaps have taken so much of the allowance that the open range should be sealed.
    pub fn has_crossed_a_wide_gap(&self) -> bool {
        self.ledger.allowance.taken_since_the_cut() >= weir_types::MOST_LINKED_OFFSETS.into()
    }

    pub fn entry_bytes(&self) -> u64 {
        self.entry_bytes
    }

    /// The partition's first offset that is still in the log.
    pub fn sealed_end(&self, partition: PartitionId) -> Offset {
        self.spans_from(partition, Offset(0)).next().map_or(Offset(0), |(_, span)| span.base)
    }

    /// The same, but just after a move, whose last seal may not be archived.
    pub fn archived_end(&self, partition: PartitionId) -> Offset {
        self.ledger.unarchived_from(partition).unwrap_or_else(|| self.sealed_end(partition))
    }

    /// Fails if it was restored from a checkpoint that only an earlier build can go on from.
    pub fn check_goes_on(&self) -> Result<(), Undecodable> {
        self.ledger.check_goes_on()
    }

    /// False only until its first assignment.
    pub fn is_assigned(&self) -> bool {
        self.ledger.is_assigned
    }

    /// Whether its log is applied by the rules of cluster version 7.
    pub fn is_at_version_7(&self) -> bool {
        self.ledger.is_at_version_7
    }

    /// Whether its log is applied by the rules of cluster version 8.
    pub fn is_at_version_8(&self) -> bool {
        self.ledger.is_at_version_8
    }

    pub fn census(&self) -> &Census {
        &self.ledger.census
    }

    /// Whether a whole checkpoint would be a large part of what a range of this size writes.
    pub fn has_many_producers(&self, range_bytes: u64) -> bool {
        self.census().bytes() > range_bytes / 16
    }

    pub fn clock(&self) -> Clock {
        self.ledger.clock
    }

    pub(crate) fn lacks_row(&self, partition: PartitionId, producer: ProducerId) -> bool {
        let partition = self.ledger.partitions.get(&partition);
        partition.is_none_or(|it| it.producers.table.get(producer).is_none())
    }

    pub(crate) fn would_grow_a_row(
        &self,
        partition: PartitionId,
        batch: weir_types::Sequence,
        via: weir_types::Via,
    ) -> bool {
        let partition = self.ledger.partitions.get(&partition);
        partition.is_some_and(|it| it.producers.would_grow(batch, via, self.clock()))
    }

    pub fn has_rows_to_sweep(&self) -> bool {
        self.ledger.has_rows_to_sweep()
    }

    /// Frees some of the rows that are forgotten. That changes no answer, so any time will do (I1).
    pub fn sweep_rows(&mut self) {
        self.ledger.sweep_rows(PAGES_IN_A_SWEEP);
    }

    pub fn groups(&self) -> &Groups {
        &self.ledger.groups
    }

    /// No later assignment has changed what a read finds of any partition. Most only say what is sealed.
    pub fn repartitioned(&self) -> CatalogVersion {
        self.repartitioned
    }

    pub fn adopted(&self) -> CatalogVersion {
        self.ledger.adopted
    }

    /// The live ones in the whole cluster, as of the last assignment.
    pub fn topics(&self) -> &[weir_types::TopicId] {
        &self.ledger.topics
    }

    pub fn is_deleted(&self, topic: weir_types::TopicId) -> bool {
        self.ledger.is_deleted(topic)
    }

    /// Whether a catalog of that version may know a live topic by a name that it no longer has.
    pub fn may_have_renamed_since(&self, version: CatalogVersion) -> bool {
        version < self.ledger.last_undeletion
    }

    pub fn newest_archived_topic(&self) -> Option<weir_types::TopicId> {
        let Ledger { topics, deleted_topics, unarchived, .. } = &self.ledger;
        let newest = |all: &Vec<_>| all.iter().copied().rfind(|id| !unarchived.contains_key(id));
        newest(topics).max(newest(deleted_topics))
    }

    pub fn log_digest(&self) -> Option<LogDigest> {
        self.ledger.log_digest
    }

    pub fn is_writable(&self) -> bool {
        self.ledger.writable
    }

    /// Where the open range begins.
    pub fn last_cut(&self) -> LogIndex {
        self.open.from
    }

    /// How far the log must be sealed, for the bucket to have all that is applied now.
    pub fn seal_of_the_present(&self) -> LogIndex {
        LogIndex(self.last_cut().0 + u64::from(self.is_dirty()))
    }

    /// Whether a disaster could leave the group with no offset there. An offset that a transaction has
    /// committed is safe, since the catalog lists it until it is sealed.
    pub fn may_lose_place(&self, group: &str, partition: PartitionId) -> bool {
        self.first_offsets.may_lose_place(self.groups(), self.sealed_through(), (group, partition))
    }

    /// Whether an outsider has taken the group back, and the log is not sealed that far at this cut.
    pub fn is_lowered_after(&self, group: &str, cut: LogIndex) -> bool {
        self.lowered_groups.is_lowered_after(group, cut)
    }

    pub fn unsealed(&self) -> &VecDeque<Range> {
        self.backlog.ranges()
    }

    pub fn range(&self, to: LogIndex) -> Option<&Range> {
        let ranges = self.unsealed();
        ranges.get(ranges.binary_search_by_key(&to, |range| range.to.index).ok()?)
    }

    /// Where the oldest unsealed range begins.
    pub fn sealed_through(&self) -> LogIndex {
        self.unsealed().front().map_or(self.open.from, |oldest| oldest.from)
    }

    pub fn unsealed_bytes(&self) -> u64 {
        self.open.record_bytes + self.backlog.record_bytes
    }

    pub fn unsealed_commit_bytes(&self) -> u64 {
        self.open.commit_bytes + self.backlog.commit_bytes
    }

    /// What it keeps for each unsealed range, beside checkpoints.
    pub fn backlog_memory(&self) -> u64 {
        self.backlog.memory
    }

    /// Without the latest assignment, unless the next one waits for its room. Every seal brings a new
    /// assignment, so a large one would make an idle shard seal for ever.
    pub(crate) fn open_footprint(&self, an_assignment_waits: bool) -> u64 {
        self.open.footprint - if an_assignment_waits { 0 } else { self.open.last_assignment }
    }

    /// What its footprint would be more, if nothing were compressed.
    pub(crate) fn open_saving(&self) -> u64 {
        self.open.saved
    }

    pub(crate) fn has_just_been_upgraded(&self) -> bool {
        self.open.has_upgrade
    }

    pub(crate) fn is_dirty(&self) -> bool {
        self.open.dirty
    }

    /// Whether the open range must be cut in time. Only a leader asks, so replicas need not agree on it.
    pub(crate) fn needs_a_cut(&self) -> bool {
        self.open.dirty || self.open.has_batches
    }

    /// The partition's unsealed offsets, oldest first, each with the cut that ends its range. The
    /// open range has none. Of closed ranges it gives only those that end after `offset`.
    pub(crate) fn spans_from(
        &self,
        id: PartitionId,
        offset: Offset,
    ) -> impl Iterator<Item = (Option<LogIndex>, Span)> {
        let closed = self.backlog.spans_from(id, offset).map(|(to, span)| (Some(to), span));
        closed.chain(self.ledger.open_span(id).map(|span| (None, span)))
    }

    /// One of those, unless the offset is sealed.
    pub(crate) fn span_holding(
        &self,
        id: PartitionId,
        offset: Offset,
    ) -> Option<(Option<LogIndex>, Span)> {
        self.spans_from(id, offset)
            .next()
            .filter(|(_, span)| (span.base..span.end).contains(&offset))
    }
}
