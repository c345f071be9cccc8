//! The records that a follower has in memory: those of the partitions that have readers there.
//!
//! A partition is kept from its first fetch on. What came before that is `missing`, and is got for
//! that partition alone. A follower uploads nothing, so what it holds need not be whole ranges.
//!
//! Invariant (I9): an offset that exists is served, sent to the bucket or the leader, or waited
//! for. A run has no gap, since a partition is given up only when the newest portion ends.

mod missing;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_types::{LogIndex, Moment, Offset, PartitionId, Stripped, Term, assert_ascending, timing};

use self::missing::{FromLog, FromRecent};
use super::RANGES_IN_A_BUDGET;
use super::reading::{Runs, Whereabouts};
use super::run::Scraps;
use crate::{AppendOutcome, Contents, Loading, ReadBack, RecentEntries, Shard, Slab, SlabOrder};

/// Longer than a fetch can wait, and than most rebalances take.
const READER_IS_GONE_AFTER: Duration = Duration::from_secs(60);
assert_ascending!(timing::LONGEST_FETCH_WAIT, READER_IS_GONE_AFTER);
/// A sealed portion stays for this long after it was last read, to spare its readers the bucket.
const READERS_RETURN_WITHIN: Duration = Duration::from_secs(1);
/// However small they are, since a read looks into each.
const MOST_PORTIONS: usize = 64;
/// Then a reader whose records have not come is sent to the leader. That can cost librdkafka as long.
const WAIT_FOR_THE_MISSING: Duration = Duration::from_millis(500);

pub struct FollowerTail {
    /// The most memory that all its records may take.
    pub budget: u64,
    /// The reader that it now serves takes this replica for the leader, and so waits as it would there.
    pub stands_in: bool,
    readers: FxHashMap<PartitionId, Readers>,
    last_fetch: Moment,
    applied: LogIndex,
    /// What the entries after `newest_from` have brought.
    newest: Contents,
    newest_from: LogIndex,
    earlier: Vec<Portion>,
    from_recent: FromRecent,
    from_log: FromLog,
    /// Tells a read-back that this tail is still there.
    alive: Arc<()>,
    scraps: Scraps,
}

/// Of one partition.
struct Readers {
    kept_from: LogIndex,
    /// The recent entries have been asked for the records from this offset on.
    unpacked_from: Offset,
    last_fetch: Moment,
}

/// Some partitions' records from some entries of one range.
struct Portion {
    through: LogIndex,
    contents: Contents,
    last_read: Moment,
}

impl FollowerTail {
    pub fn new(now: Moment, budget: u64, applied: LogIndex) -> Self {
        let (readers, newest, earlier, from_recent, from_log, alive, scraps) = Default::default();
        Self {
            budget,
            stands_in: false,
            readers,
            last_fetch: now,
            applied,
            newest,
            newest_from: applied,
            earlier,
            from_recent,
            from_log,
            alive,
            scraps,
        }
    }

    /// Call for each partition of each fetch, before it is read.
    #[inline]
    pub fn note_fetch(&mut self, now: Moment, partition: PartitionId) {
        let first =
            Readers { kept_from: self.applied, unpacked_from: Offset(u64::MAX), last_fetch: now };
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
    pub fn is_read(&self, partition: PartitionId) -> bool {
        self.readers.contains_key(&partition)
    }

    /// Brings into the processor's cache what `keep` will need for these.
    pub fn warm_up(&self, batches: &[crate::BatchRow]) {
        self.newest.warm_up(batches);
    }

    /// Call for each batch of a partition that `is_read`.
    #[inline]
    pub fn keep(
        &mut self,
        partition: PartitionId,
        batch: &Stripped,
        outcome: AppendOutcome,
        term: Term,
    ) {
        self.newest.keep(partition, batch, outcome, term);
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

    /// Drops what is sealed, and names what to read back next. The disk has the log as far as `persisted`.
    pub fn poll(
        &mut self,
        now: Moment,
        shard: &Shard,
        recent: &RecentEntries,
        persisted: LogIndex,
    ) -> impl Iterator<Item = ReadBack> + use<> {
        let sealed = shard.sealed_through();
        self.earlier.retain(|it| it.through > sealed || now - it.last_read < READERS_RETURN_WITHIN);
        let from_log = self.from_log.start(now, shard, persisted, &self.alive);
        self.from_recent.start(recent, &self.alive).into_iter().chain(from_log)
    }

    /// `contents` is `None` if the log could not be read. Whoever still wants it will ask again.
    pub fn read_back(&mut self, now: Moment, to: LogIndex, contents: Option<Contents>) {
        let through = if to == ReadBack::RECENT {
            self.from_recent.finished();
            self.applied
        } else {
            self.from_log.finished(now, contents.is_none());
            to
        };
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

    /// Asks for an offset in the range that ends at `cut`, or in the open one. Returns since when it
    /// has been awaited.
    fn want(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
        cut: Option<LogIndex>,
    ) -> Moment {
        if let Some(readers) = self.readers.get_mut(&partition)
            && offset < readers.unpacked_from
        {
            readers.unpacked_from = offset;
            self.from_recent.want(now, partition, offset);
        }
        if let Some(since) = self.from_recent.awaited_since(partition, offset) {
            return since;
        }
        let kept_from = self.readers.get(&partition).map_or(self.applied, |it| it.kept_from);
        let (from, through) = match cut.and_then(|cut| shard.range(cut)) {
            Some(range) => (range.from, range.to.index),
            None => (shard.last_cut(), kept_from.max(self.newest_from)),
        };
        assert!(from < through, "what is not in the newest portion came before it");
        self.from_log.want(now, partition, from, through)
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
    fn growing(&mut self) -> (&Contents, &mut Scraps) {
        (&self.newest, &mut self.scraps)
    }

    fn find(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
    ) -> Result<Whereabouts<'_>, Loading> {
        let holds = |contents: &Contents| contents.run_holding(partition, offset).is_some();
        let contents = if holds(&self.newest) {
            &self.newest
        } else if let Some(place) = self.earlier.iter().rposition(|it| holds(&it.contents)) {
            self.earlier[place].last_read = now;
            &self.earlier[place].contents
        } else if let Some((cut, _)) = shard.span_holding(partition, offset) {
            let waited = now - self.want(now, shard, partition, offset, cut);
            return if self.stands_in || waited < WAIT_FOR_THE_MISSING {
                Err(Loading)
            } else {
                Ok(Whereabouts::Leader)
            };
        } else {
            return Ok(Whereabouts::Bucket);
        };
        Ok(Whereabouts::Memory(contents.run(partition).expect("it holds the offset")))
    }
}
