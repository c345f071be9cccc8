//! The records that a follower has in memory: those of the partitions that have readers there.
//!
//! A partition is kept from its first fetch on. What came before that is read back from the log, for
//! that partition alone. A follower uploads nothing, so what it holds need not be whole ranges.
//!
//! Invariant (I9): an offset that exists is served, sent to the bucket or waited for. A run has no
//! gap, since a partition is given up only when the newest portion ends.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_types::{LogIndex, Moment, Offset, PartitionId, Stripped, Term};

use super::reading::Runs;
use super::run::{Run, Scraps};
use super::{RANGES_IN_A_BUDGET, READ_BACK_AGAIN_AFTER};
use crate::{AppendOutcome, Contents, Loading, ReadBack, Shard, Slab, SlabOrder};

/// Longer than a fetch can wait, and than most rebalances take.
const READER_IS_GONE_AFTER: Duration = Duration::from_secs(60);
/// A sealed portion stays for this long after it was last read, to spare its readers the bucket.
const READERS_RETURN_WITHIN: Duration = Duration::from_secs(1);
/// However small they are, since a read looks into each.
const MOST_PORTIONS: usize = 64;

pub struct FollowerTail {
    /// The most memory that all its records may take.
    pub budget: u64,
    readers: FxHashMap<PartitionId, Readers>,
    last_fetch: Moment,
    applied: LogIndex,
    /// What the entries after `newest_from` have brought.
    newest: Contents,
    newest_from: LogIndex,
    earlier: Vec<Portion>,
    /// By where the range begins.
    wanted: BTreeMap<LogIndex, Wanted>,
    disk: Disk,
    /// Tells a read-back that this tail is still there.
    alive: Arc<()>,
    scraps: Scraps,
}

/// Of one partition.
struct Readers {
    kept_from: LogIndex,
    last_fetch: Moment,
}

/// Some partitions' records from some entries of one range.
struct Portion {
    through: LogIndex,
    contents: Contents,
    last_read: Moment,
}

#[derive(Default)]
struct Wanted {
    through: LogIndex,
    partitions: FxHashSet<PartitionId>,
}

enum Disk {
    FreeFrom(Moment),
    Reading { since: Moment, from: LogIndex, partitions: FxHashSet<PartitionId> },
}

impl FollowerTail {
    pub fn new(now: Moment, budget: u64, applied: LogIndex) -> Self {
        let (readers, newest, earlier, wanted, alive, scraps) = Default::default();
        Self {
            budget,
            readers,
            last_fetch: now,
            applied,
            newest,
            newest_from: applied,
            earlier,
            wanted,
            disk: Disk::FreeFrom(now),
            alive,
            scraps,
        }
    }

    /// Call for each partition of each fetch, before it is read.
    #[inline]
    pub fn note_fetch(&mut self, now: Moment, partition: PartitionId) {
        let first = Readers { kept_from: self.applied, last_fetch: now };
        self.readers.entry(partition).or_insert(first).last_fetch = now;
        self.last_fetch = now;
    }

    pub fn has_readers(&self, now: Moment) -> bool {
        now - self.last_fetch < READER_IS_GONE_AFTER
    }

    pub fn memory(&self) -> u64 {
        self.newest.memory() + self.earlier.iter().map(|it| it.contents.memory()).sum::<u64>()
    }

    #[inline]
    pub fn keep(
        &mut self,
        partition: PartitionId,
        batch: &Stripped,
        outcome: AppendOutcome,
        term: Term,
    ) {
        if self.readers.contains_key(&partition) {
            self.newest.keep(partition, batch, outcome, term);
        }
    }

    /// Call after each entry.
    pub fn applied(&mut self, now: Moment, shard: &Shard, index: LogIndex) {
        self.applied = index;
        // The leader cuts ranges to fit its own memory, which may be larger.
        if shard.last_cut() == index || self.newest.memory() > self.largest_portion() {
            let mut contents = std::mem::take(&mut self.newest).finish();
            self.newest.stock = std::mem::take(&mut contents.stock);
            self.newest_from = index;
            self.add(now, index, contents);
            self.readers.retain(|_, readers| now - readers.last_fetch < READER_IS_GONE_AFTER);
        }
    }

    /// An order, if a [`Slab`] should be made now and given to `add_slab`.
    pub fn order_slab(&mut self, seal_size: u64) -> Option<SlabOrder> {
        self.newest.stock.order(self.memory().min(self.largest_portion().min(seal_size) / 16))
    }

    pub fn add_slab(&mut self, slab: Slab) {
        self.newest.stock.deliver(slab);
    }

    /// Drops what is sealed, and names what to read back next. The disk has the log as far as
    /// `persisted`. Beyond that it may still have entries that were replaced.
    pub fn poll(&mut self, now: Moment, shard: &Shard, persisted: LogIndex) -> Option<ReadBack> {
        let sealed = shard.sealed_through();
        self.earlier.retain(|it| it.through > sealed || now - it.last_read < READERS_RETURN_WITHIN);
        self.wanted.retain(|&from, _| from >= sealed);
        if !matches!(self.disk, Disk::FreeFrom(at) if at <= now) {
            return None;
        }
        // The newest first, since readers at the tail are in the greatest hurry.
        let next = self.wanted.last_entry().filter(|it| it.get().through <= persisted)?;
        let from = *next.key();
        let before = shard.checkpoint_at(from)?;
        let Wanted { through, partitions } = next.remove();
        let read_back = ReadBack::of_some(from, before, through, partitions.clone(), &self.alive);
        self.disk = Disk::Reading { since: now, from, partitions };
        Some(read_back)
    }

    /// `contents` is `None` if the log could not be read. Whoever still wants it will ask again.
    pub fn read_back(&mut self, now: Moment, through: LogIndex, contents: Option<Contents>) {
        if let Disk::Reading { since, .. } = self.disk {
            // New readers can come all day, and must leave the disk to the log for half of it.
            let rest = if contents.is_some() { now - since } else { READ_BACK_AGAIN_AFTER };
            self.disk = Disk::FreeFrom(now + rest);
        }
        if let Some(contents) = contents {
            self.add(now, through, contents);
        }
    }

    /// For the leader that this follower has become. What is likeliest to be read comes first.
    pub(super) fn into_contents(mut self) -> impl Iterator<Item = Contents> {
        self.earlier.sort_by_key(|portion| Reverse(portion.last_read));
        self.newest.stock = Default::default();
        [self.newest.finish()].into_iter().chain(self.earlier.into_iter().map(|it| it.contents))
    }

    /// Asks for the partition's part of the range that ends at `cut`, or of the open one.
    fn want(&mut self, shard: &Shard, partition: PartitionId, cut: Option<LogIndex>) {
        let kept_from = self.readers.get(&partition).map_or(self.applied, |it| it.kept_from);
        let (from, through) = match cut.and_then(|cut| shard.range(cut)) {
            Some(range) => (range.from, range.to.index),
            None => (shard.last_cut(), kept_from.max(self.newest_from)),
        };
        assert!(from < through, "what is not in the newest portion came before it");
        let is_coming = matches!(&self.disk, Disk::Reading { from: reading, partitions, .. }
            if *reading == from && partitions.contains(&partition));
        if !is_coming {
            let wanted = self.wanted.entry(from).or_default();
            wanted.through = wanted.through.max(through);
            wanted.partitions.insert(partition);
        }
    }

    /// Drops the portions that were read longest ago, to leave room for the newest and a read-back.
    fn add(&mut self, now: Moment, through: LogIndex, contents: Contents) {
        if contents.memory() == 0 {
            return;
        }
        let room = self.budget.saturating_sub(2 * self.largest_portion() + contents.memory());
        self.earlier.sort_by_key(|portion| portion.last_read);
        while self.memory() - self.newest.memory() > room || self.earlier.len() >= MOST_PORTIONS {
            self.earlier.remove(0);
        }
        self.earlier.push(Portion { through, contents, last_read: now });
    }

    fn largest_portion(&self) -> u64 {
        self.budget / RANGES_IN_A_BUDGET
    }
}

impl Runs for FollowerTail {
    fn growing(&self) -> &Contents {
        &self.newest
    }

    fn scraps(&mut self) -> &mut Scraps {
        &mut self.scraps
    }

    fn run_holding(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
    ) -> Result<Option<&Run>, Loading> {
        if self.newest.run_holding(partition, offset).is_some() {
            return Ok(self.newest.run(partition));
        }
        let holds = |it: &Portion| it.contents.run_holding(partition, offset).is_some();
        if let Some(place) = self.earlier.iter().rposition(holds) {
            self.earlier[place].last_read = now;
            return Ok(self.earlier[place].contents.run(partition));
        }
        match shard.spans(partition).find(|(_, span)| (span.base..span.end).contains(&offset)) {
            Some((cut, _)) => {
                self.want(shard, partition, cut);
                Err(Loading)
            }
            None => Ok(None),
        }
    }
}
