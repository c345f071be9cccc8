//! The records that a leader has in memory: the open range, and as many closed ones as its budget allows.
//!
//! Invariant (I9): an offset that exists is served, sent to the bucket or waited for. It is never
//! skipped, and never called out of range.

mod closed;
pub(crate) mod contents;
pub(crate) mod follower;
pub(crate) mod read_back;
pub(crate) mod reading;
pub(crate) mod recent;
mod run;
pub(crate) mod stock;
#[cfg(test)]
mod tests;
mod wanted;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_types::{
    BatchView, LogIndex, Moment, Offset, PartitionId, Since, Stripped, Term, Timestamp,
};

use self::closed::{ClosedRanges, Need};
use self::reading::{Loading, Runs, Whereabouts};
use self::run::{Run, Scraps};
use self::wanted::Wanted;
use crate::{
    AppendOutcome, Contents, FollowerTail, ReadBack, RecentEntries, Shard, Slab, SlabOrder,
};

/// The open one, one that is being uploaded, its packed copy, the next to be, and one for readers.
/// Over a slow bucket a second upload and its copy take the readers' place, and make an excess.
const RANGES_IN_A_BUDGET: u64 = 5;
/// In multiples of `seal.size`. Holding more would save little, whatever the budget.
const MOST_HELD: u64 = 12;
/// Ample for consumers to find a new leader.
const INHERITANCE_LASTS: Duration = Duration::from_secs(10);
const READ_BACK_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub struct Tail {
    /// The most memory that all its records may take.
    pub budget: u64,
    seal_size: u64,
    open: Contents,
    closed: ClosedRanges,
    inherited: Inherited,
    /// What this replica kept for its readers while it followed, and until when.
    warm: (Vec<Contents>, Moment),
    wanted: Wanted,
    /// `NEVER` while a range is being read back.
    read_back_at: Moment,
    /// What that range will take.
    reserved: u64,
    /// The most that the packed copies of the ranges that are being uploaded take.
    packed: u64,
    /// Tells a read-back that this tail is still there.
    alive: Arc<()>,
    scraps: Scraps,
}

/// A search needs the range that ends at this cut, which is being read back from the log.
#[derive(Clone, Copy, Debug)]
pub struct AwaitedRange(LogIndex);

/// The last records of earlier leaders. They are no whole range, so they only serve readers.
enum Inherited {
    Packed(RecentEntries),
    Unpacking,
    Ready { contents: Contents, until: Moment },
    Gone,
}

impl Tail {
    pub fn new(budget: u64, seal_size: u64, recent: RecentEntries) -> Self {
        let inherited = if recent.is_empty() { Inherited::Gone } else { Inherited::Packed(recent) };
        let (open, closed, warm, wanted, reserved, packed, alive, scraps) = Default::default();
        let read_back_at = Moment::START;
        Self {
            budget,
            seal_size,
            open,
            closed,
            inherited,
            warm,
            wanted,
            read_back_at,
            reserved,
            packed,
            alive,
            scraps,
        }
    }

    /// Takes as much as two ranges. The rest of the budget is the sealer's.
    pub fn inherit(&mut self, now: Moment, follower: FollowerTail) {
        let mut memory = 0;
        let fits = |contents: &Contents| {
            memory += contents.memory();
            memory <= 2 * self.largest_range()
        };
        self.warm = (follower.into_contents().take_while(fits).collect(), now + INHERITANCE_LASTS);
    }

    /// The most memory that one range should take.
    pub fn largest_range(&self) -> u64 {
        self.budget / RANGES_IN_A_BUDGET
    }

    /// The most memory that the ranges which are being uploaded should take, without their packed copies.
    /// That is two of the largest, each of which grew a little while its cut was on its way.
    pub(crate) fn room_for_uploads(&self) -> u64 {
        self.largest_range() / 4 * 9
    }

    pub fn is_open_range_full(&self) -> bool {
        self.open.memory() >= self.largest_range().max(1)
    }

    pub fn memory(&self) -> u64 {
        self.closed.memory() + self.memory_beside_closed()
    }

    /// How far the sealer's ranges take it beyond its budget.
    pub fn excess(&self) -> u64 {
        self.memory().saturating_sub(self.budget)
    }

    #[inline]
    pub fn keep(
        &mut self,
        partition: PartitionId,
        batch: &Stripped,
        outcome: AppendOutcome,
        term: Term,
    ) {
        self.open.keep(partition, batch, outcome, term);
    }

    /// Brings into the processor's cache what `keep` will need for these.
    pub fn warm_up(&self, batches: &[crate::BatchRow]) {
        self.open.warm_up(batches);
    }

    pub fn cut(&mut self, now: Moment, to: LogIndex) {
        let mut contents = std::mem::take(&mut self.open);
        // A wide one is finished over many turns, before its upload.
        if !contents.is_wide() {
            contents = contents.finish();
        }
        self.open.stock = std::mem::take(&mut contents.stock);
        self.closed.add(now, to, contents, true);
    }

    /// An order, if a [`Slab`] should be made now and given to `add_slab`.
    pub fn order_slab(&mut self) -> Option<SlabOrder> {
        // Slabs would be most of a small tail's memory, and it soon stops growing anyway.
        let most = self.largest_range().min(self.seal_size) / 16;
        self.open.stock.order((self.open.memory() + self.closed.memory()).min(most))
    }

    pub fn add_slab(&mut self, slab: Slab) {
        self.open.stock.deliver(slab);
    }

    /// Keeps within the budget, and names the next range to read back.
    ///
    /// The disk holds the log through `persisted`. Beyond that it may still have replaced entries.
    pub fn poll(&mut self, now: Moment, shard: &Shard, persisted: LogIndex) -> Option<ReadBack> {
        if matches!(self.inherited, Inherited::Ready { until, .. } if now >= until) {
            self.inherited = Inherited::Gone;
        }
        if now >= self.warm.1 {
            self.warm.0.clear();
        }
        self.closed.dropped.clear();
        self.closed.drop_sealed(now, shard.sealed_through());
        let room = self.budget.saturating_sub(self.memory_beside_closed());
        let room = room.min(self.seal_size.saturating_mul(MOST_HELD));
        self.closed.shrink_to(now, room, Need::Other);
        if now < self.read_back_at {
            return None;
        }
        let read_back =
            self.unpack_inherited().or_else(|| self.next_read_back(now, shard, room, persisted))?;
        self.read_back_at = Moment::NEVER;
        Some(read_back)
    }

    /// The ranges that the last `poll` gave up, if they are worth freeing on another thread.
    pub fn take_dropped(&mut self) -> Vec<Contents> {
        std::mem::take(&mut self.closed.dropped)
    }

    /// Likewise for all of it.
    pub fn is_slow_to_free(&self) -> bool {
        self.open.is_wide() || self.closed.iter().any(|range| range.contents.is_wide())
    }

    /// `contents` is `None` if the log could not be read. Whoever still wants it will ask again.
    pub fn read_back(&mut self, now: Moment, to: LogIndex, contents: Option<Contents>) {
        self.read_back_at = if contents.is_some() { now } else { now + READ_BACK_AGAIN_AFTER };
        self.reserved = 0;
        if let Inherited::Unpacking = self.inherited {
            let ready = |contents| Inherited::Ready { contents, until: now + INHERITANCE_LASTS };
            self.inherited = contents.map_or(Inherited::Gone, ready);
        } else if let Some(contents) = contents {
            self.closed.add(now, to, contents, self.wanted.has_reader(to));
        } else {
            self.wanted.retain(now, |wanted| wanted != to);
        }
    }

    /// Keeps the ranges that the sealer is uploading, and gets the `next` ready.
    pub(crate) fn hold(
        &mut self,
        uploading: impl Iterator<Item = LogIndex>,
        next: Option<LogIndex>,
    ) {
        self.closed.held.clear();
        self.closed.held.extend(uploading);
        self.packed = self.closed.held.iter().filter_map(|&to| self.memory_of(to)).sum();
        self.closed.held.extend(next);
        self.wanted.by_sealer = next;
    }

    /// The closed ranges that are in memory, in no order.
    pub(crate) fn in_memory(&self) -> impl Iterator<Item = LogIndex> {
        self.closed.iter().map(|range| range.to)
    }

    pub fn memory_of(&self, to: LogIndex) -> Option<u64> {
        Some(self.closed.get(to)?.contents.memory())
    }

    /// Takes over a checkpoint that the shard has dropped, for as long as its range is in memory.
    pub fn keep_checkpoint(&mut self, to: LogIndex, state: bytes::Bytes) {
        if let Some(range) = self.closed.get_mut(to) {
            range.checkpoint = Some(state);
        }
    }

    pub(crate) fn checkpoint(&self, to: LogIndex) -> Option<bytes::Bytes> {
        self.closed.get(to)?.checkpoint.clone()
    }

    /// The range must be in memory.
    pub(crate) fn contents_to_upload(&mut self, to: LogIndex) -> &mut Contents {
        let range = self.closed.get_mut(to).expect("only a range in memory is uploaded");
        range.is_uploaded = true;
        &mut range.contents
    }

    /// The few batches among which is the first unsealed record at or after `from` that is
    /// no older than `time`. Only their headers are read: opening one can take most of a second.
    pub fn batches_since(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        from: Offset,
        time: Since,
    ) -> Result<Vec<Bytes>, AwaitedRange> {
        let mut found = Vec::new();
        for (cut, span) in shard.spans_from(partition, from) {
            if span.end > from
                && (matches!(time, Since::Aging(_)) || time.may_be_among(span.newest, None))
                && let Some(run) = self.run_in(now, cut, partition)?
            {
                // A batch that `from` cuts in two may have lost the records that its header tells of.
                let at_start = (span.base < from).then(|| run.batch_holding(from));
                let is_cut = |batch: BatchView| batch.base_offset() < from;
                found.extend(at_start.filter(|it| BatchView::first_of(it).is_some_and(is_cut)));
                let is_found = run.add_batches_that_arrived(from, time, &mut found);
                let dated = run.first_batch_since(from, time);
                found.extend(dated.clone());
                if is_found || dated.is_some() {
                    break;
                }
            }
        }
        found.sort_by_key(|it| BatchView::first_of(it).map(BatchView::base_offset));
        Ok(found)
    }

    /// Likewise, for the first unsealed record at or after `from` with the highest timestamp.
    pub fn newest_batches(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        from: Offset,
    ) -> Result<Vec<Bytes>, AwaitedRange> {
        let mut newest = Timestamp::MIN;
        for (cut, span) in shard.spans_from(partition, from).filter(|(_, span)| span.end > from) {
            if span.base >= from {
                newest = newest.max(span.newest);
            } else if let Some(run) = self.run_in(now, cut, partition)? {
                // Only a range that `from` cuts in two may have lost its newest record.
                newest = newest.max(run.newest(from));
            }
        }
        self.batches_since(now, shard, partition, from, Since::Dated(newest))
    }

    /// Whether that range has yet to arrive. If so, it is asked for again.
    pub fn is_loading(
        &mut self,
        now: Moment,
        shard: &Shard,
        AwaitedRange(to): AwaitedRange,
    ) -> bool {
        shard.range(to).is_some() && self.contents(now, to).is_err()
    }

    fn run_in(
        &mut self,
        now: Moment,
        cut: Option<LogIndex>,
        partition: PartitionId,
    ) -> Result<Option<&Run>, AwaitedRange> {
        Ok(match cut {
            Some(to) => self.contents(now, to)?.run(partition),
            None => self.open.run(partition),
        })
    }

    /// The records of the closed range that ends at `to`.
    fn contents(&mut self, now: Moment, to: LogIndex) -> Result<&Contents, AwaitedRange> {
        let Some(range) = self.closed.get_mut(to) else {
            self.wanted.add_reader(now, to);
            return Err(AwaitedRange(to));
        };
        range.last_read = Some(now);
        Ok(&range.contents)
    }

    fn inherited(&self) -> impl Iterator<Item = &Contents> {
        self.warm.0.iter().chain(match &self.inherited {
            Inherited::Ready { contents, .. } => Some(contents),
            _ => None,
        })
    }

    fn memory_beside_closed(&self) -> u64 {
        let inherited: u64 = self.inherited().map(Contents::memory).sum();
        self.open.memory() + self.reserved + self.packed + inherited
    }

    fn unpack_inherited(&mut self) -> Option<ReadBack> {
        let Inherited::Packed(recent) = &mut self.inherited else { return None };
        let read_back = ReadBack::of_recent(std::mem::take(recent), None, &self.alive);
        self.inherited = Inherited::Unpacking;
        Some(read_back)
    }

    /// The closed ranges may take `room`.
    fn next_read_back(
        &mut self,
        now: Moment,
        shard: &Shard,
        room: u64,
        persisted: LogIndex,
    ) -> Option<ReadBack> {
        let Self { wanted, closed, .. } = self;
        wanted.retain(now, |to| shard.range(to).is_some() && closed.get(to).is_none());
        let size = |to| shard.range(to).map_or(0, |range| range.record_bytes);
        let to = wanted
            .take_turn(|to| closed.shrink_to(now, room.saturating_sub(size(to)), Need::Reader))?;
        let read_back =
            ReadBack::of(shard, shard.range(to).filter(|_| to <= persisted)?, &self.alive)?;
        self.reserved = size(to);
        Some(read_back)
    }
}

impl Runs for Tail {
    fn growing(&mut self) -> (&Contents, &mut Scraps) {
        (&self.open, &mut self.scraps)
    }

    fn find(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
    ) -> Result<Whereabouts<'_>, Loading> {
        let holds = |contents: &Contents| contents.run_holding(partition, offset).is_some();
        let run = if holds(&self.open) {
            self.open.run(partition)
        } else if self.inherited().any(holds) {
            self.inherited().find_map(|it| it.run_holding(partition, offset))
        } else {
            let in_memory = self.closed.iter().find(|range| holds(&range.contents)).map(|r| r.to);
            match in_memory.or_else(|| shard.span_holding(partition, offset)?.0) {
                Some(to) => self.run_in(now, Some(to), partition).or(Err(Loading))?,
                None => None,
            }
        };
        Ok(run.map_or(Whereabouts::Bucket, Whereabouts::Memory))
    }
}
