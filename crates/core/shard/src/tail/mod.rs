//! The records that a leader has in memory: the open range, the one that is next to be sealed, and a
//! few that were lately cut or read back from the log.
//!
//! Invariant (I9): an offset that exists is served, sent to the bucket or waited for. It is never
//! skipped, and never called out of range.

pub(crate) mod contents;
pub(crate) mod read_back;
mod run;
pub(crate) mod stock;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use weir_types::{
    BatchView, Limit, LogIndex, Moment, Offset, PartitionId, Stripped, Term, Timestamp,
};

use self::run::{Run, Scraps};
use crate::{AppendOutcome, Contents, ReadBack, Records, Shard, Slab, SlabOrder};

/// A closed range is dropped once nobody has read it for this long. Until then, consumers that
/// were a little behind at the cut need not go to the disk or the bucket.
const IDLE_STAY: Duration = Duration::from_secs(1);
/// Readers of a long backlog take turns. Each range stays for long enough to have been worth it,
/// and no longer: small ranges come many to a second.
const STAY_PER_MIB: Duration = Duration::from_millis(1);
/// Long enough for whoever asked for the range to look again.
const LEAST_STAY: Duration = Duration::from_millis(15);
const READ_BACK_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub struct Tail {
    open: Contents,
    /// In order of arrival.
    closed: VecDeque<Closed>,
    /// No range is read back for a reader while closed ones that could be dropped take this much.
    budget: u64,
    /// The ranges to read back, by their cuts.
    wanted: VecDeque<LogIndex>,
    /// The range that the sealer last asked for.
    to_upload: Option<LogIndex>,
    /// `NEVER` while a range is being read back.
    read_back_at: Moment,
    scraps: Scraps,
}

struct Closed {
    to: LogIndex,
    contents: Contents,
    arrived: Moment,
    last_read: Moment,
}

impl Closed {
    /// Its upload holds the same buffers for seconds. Dropping it would free nothing, and its next
    /// reader would wait for a second copy from the log.
    fn is_next_to_seal(&self, shard: &Shard) -> bool {
        shard.unsealed().front().is_some_and(|oldest| oldest.to.index == self.to)
    }

    fn has_had_its_turn(&self, now: Moment) -> bool {
        now - self.arrived >= LEAST_STAY + STAY_PER_MIB * (self.contents.bytes() >> 20) as u32
    }
}

/// The range is being read back from the log. Ask again when it has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loading;

impl Tail {
    pub fn new(budget: u64) -> Self {
        let (open, closed, wanted, to_upload, scraps) = Default::default();
        Self { open, closed, budget, wanted, to_upload, read_back_at: Moment::START, scraps }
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

    pub fn cut(&mut self, now: Moment, shard: &Shard, to: LogIndex) {
        self.make_room(shard, |_| true);
        let mut contents = std::mem::take(&mut self.open).finish();
        self.open.stock = std::mem::take(&mut contents.stock);
        self.closed.push_back(Closed { to, contents, arrived: now, last_read: now });
    }

    /// An order, if a [`Slab`] should be made now and given to `add_slab`.
    pub fn order_slab(&mut self) -> Option<SlabOrder> {
        let closed: u64 = self.closed.iter().map(|range| range.contents.bytes()).sum();
        // Slabs would be most of a small tail's memory, and it soon stops growing anyway.
        self.open.stock.order((self.open.bytes() + closed).min(self.budget / 8))
    }

    pub fn add_slab(&mut self, slab: Slab) {
        self.open.stock.deliver(slab);
    }

    /// Drops what nobody reads, and names the next range to read back, if there is room for one.
    pub fn poll(&mut self, now: Moment, shard: &Shard) -> Option<ReadBack> {
        self.closed
            .retain(|range| now - range.last_read < IDLE_STAY || range.is_next_to_seal(shard));
        if now < self.read_back_at {
            return None;
        }
        self.wanted.retain(|&to| shard.range(to).is_some());
        let range = shard.range(*self.wanted.front()?)?;
        let read_back = ReadBack::of(range)?;
        let has_room = self.make_room(shard, |range| range.has_had_its_turn(now));
        // The sealer has a bound of its own, and an upload shares the range's buffers.
        if !has_room && self.to_upload != Some(range.to.index) {
            return None;
        }
        self.read_back_at = Moment::NEVER;
        Some(read_back)
    }

    /// `contents` is `None` if the log could not be read. Whoever still wants it will ask again.
    pub fn read_back(&mut self, now: Moment, to: LogIndex, contents: Option<Contents>) {
        self.read_back_at = if contents.is_some() { now } else { now + READ_BACK_AGAIN_AFTER };
        self.wanted.retain(|&wanted| wanted != to);
        let closed = |contents| Closed { to, contents, arrived: now, last_read: now };
        self.closed.extend(contents.map(closed));
    }

    /// For the sealer, who goes first. Otherwise the more readers a backlog had, the slower it
    /// would drain.
    pub fn contents_to_upload(&mut self, now: Moment, to: LogIndex) -> Result<&Contents, Loading> {
        if !self.closed.iter().any(|range| range.to == to) && self.wanted.front() != Some(&to) {
            self.wanted.retain(|&wanted| wanted != to);
            self.wanted.push_front(to);
        }
        self.to_upload = Some(to);
        self.contents(now, to)
    }

    /// The records of the closed range that ends at `to`.
    fn contents(&mut self, now: Moment, to: LogIndex) -> Result<&Contents, Loading> {
        let Some(range) = self.closed.iter_mut().find(|range| range.to == to) else {
            if !self.wanted.contains(&to) {
                self.wanted.push_back(to);
            }
            return Err(Loading);
        };
        range.last_read = now;
        Ok(&range.contents)
    }

    /// About how many bytes wait for a reader at `offset`, which must exist. Whoever is behind the
    /// open range has `enough`.
    pub fn bytes_from(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
        enough: usize,
    ) -> Result<usize, Loading> {
        match self.open.run(partition) {
            Some(run) if run.holds(offset) => Ok(run.bytes_from(offset, enough)),
            _ => self.run_holding(now, shard, partition, offset).map(|_| enough),
        }
    }

    /// Reads from `offset`, which must exist, to the end of its range at most.
    pub fn read(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
        limit: Limit,
    ) -> Result<Records, Loading> {
        let mut scraps = std::mem::take(&mut self.scraps);
        let run = self.run_holding(now, shard, partition, offset)?;
        let slices = run.map(|run| run.read(offset, limit, &mut scraps));
        self.scraps = scraps;
        Ok(slices.map_or(Records::Cold, Records::Tail))
    }

    /// The batches, two at most, among which is the first unsealed record at or after `from` that is
    /// no older than `time`. Only their headers are read: opening one can take most of a second.
    pub fn batches_since(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        from: Offset,
        time: Timestamp,
    ) -> Result<Vec<Bytes>, Loading> {
        let mut found = Vec::new();
        for (cut, span) in shard.spans(partition) {
            if span.end > from
                && span.newest >= time
                && let Some(run) = self.run_in(now, cut, partition)?
            {
                // A batch that `from` cuts in two may have lost the records that its header tells of.
                let at_start = (span.base < from).then(|| run.batch_holding(from));
                let is_cut = |batch: BatchView| batch.base_offset() < from;
                found.extend(at_start.filter(|it| BatchView::first_of(it).is_some_and(is_cut)));
                if let Some(whole) = run.first_batch_since(from, time) {
                    found.push(whole);
                    break;
                }
            }
        }
        Ok(found)
    }

    /// Likewise, for the first unsealed record at or after `from` with the highest timestamp.
    pub fn newest_batches(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        from: Offset,
    ) -> Result<Vec<Bytes>, Loading> {
        let mut newest = Timestamp::MIN;
        for (cut, span) in shard.spans(partition).filter(|(_, span)| span.end > from) {
            if span.base >= from {
                newest = newest.max(span.newest);
            } else if let Some(run) = self.run_in(now, cut, partition)? {
                // Only a range that `from` cuts in two may have lost its newest record.
                newest = newest.max(run.newest(from));
            }
        }
        self.batches_since(now, shard, partition, from, newest)
    }

    /// `None` if the offset is sealed and no longer in memory.
    fn run_holding(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
    ) -> Result<Option<&Run>, Loading> {
        let holds = |contents: &Contents| contents.run(partition).is_some_and(|r| r.holds(offset));
        if holds(&self.open) {
            return Ok(self.open.run(partition));
        }
        let in_memory = self.closed.iter().find(|range| holds(&range.contents)).map(|r| r.to);
        let in_log = || shard.spans(partition).find(|(_, s)| (s.base..s.end).contains(&offset))?.0;
        match in_memory.or_else(in_log) {
            Some(to) => self.run_in(now, Some(to), partition),
            None => Ok(None),
        }
    }

    fn run_in(
        &mut self,
        now: Moment,
        cut: Option<LogIndex>,
        partition: PartitionId,
    ) -> Result<Option<&Run>, Loading> {
        Ok(match cut {
            Some(to) => self.contents(now, to)?.run(partition),
            None => self.open.run(partition),
        })
    }

    /// Drops ranges in order of arrival until the rest fit the budget. False if one may not go yet.
    fn make_room(&mut self, shard: &Shard, may_go: impl Fn(&Closed) -> bool) -> bool {
        loop {
            let mut counted =
                self.closed.iter().enumerate().filter(|(_, range)| !range.is_next_to_seal(shard));
            let bytes: u64 = counted.clone().map(|(_, range)| range.contents.bytes()).sum();
            match counted.next().filter(|_| bytes > self.budget) {
                Some((place, range)) if may_go(range) => self.closed.remove(place),
                Some(_) => return false,
                None => return true,
            };
        }
    }
}
