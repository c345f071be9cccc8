//! The records that a follower's readers have asked for and its tail lacks, and how it gets them.
//!
//! A reader that has just come from the leader is a moment behind, and its records are among the
//! recent entries. Any other's are read back from the log, which takes as long as the disk needs for a
//! whole range. So the two have a queue each, and neither waits for the other.
//!
//! Invariant: each queue knows since when a partition has waited in it, so no reader waits unnoticed.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_types::{LogIndex, Moment, Offset, PartitionId};

use crate::tail::READ_BACK_AGAIN_AFTER;
use crate::tail::read_back::Start;
use crate::{ReadBack, RecentEntries, Shard};

/// What is to be unpacked from the recent entries.
#[derive(Default)]
pub(super) struct FromRecent {
    wanted: Option<Unpacking>,
    under_way: Option<Unpacking>,
}

struct Unpacking {
    since: Moment,
    from: FxHashMap<PartitionId, Offset>,
}

impl FromRecent {
    pub fn want(&mut self, now: Moment, partition: PartitionId, offset: Offset) {
        let first = || Unpacking { since: now, from: FxHashMap::default() };
        let from = self.wanted.get_or_insert_with(first).from.entry(partition).or_insert(offset);
        *from = offset.min(*from);
    }

    /// `None` if it is not coming.
    pub fn awaited_since(&self, partition: PartitionId, offset: Offset) -> Option<Moment> {
        let brings = |it: &&Unpacking| it.from.get(&partition).is_some_and(|&from| from <= offset);
        self.under_way.iter().chain(&self.wanted).find(brings).map(|it| it.since)
    }

    pub fn start(&mut self, recent: &RecentEntries, tail: &Arc<()>) -> Option<ReadBack> {
        let next = self.wanted.take_if(|_| self.under_way.is_none())?;
        let only = self.under_way.insert(next).from.clone();
        Some(ReadBack::of_recent(recent.clone(), Some(only), tail))
    }

    pub fn finished(&mut self) {
        self.under_way = None;
    }
}

/// What is to be read back from the log.
#[derive(Default)]
pub(super) struct FromLog {
    /// By where the range begins.
    wanted: BTreeMap<LogIndex, Wanted>,
    under_way: Option<UnderWay>,
    rests_until: Moment,
}

struct Wanted {
    since: Moment,
    through: LogIndex,
    partitions: FxHashSet<PartitionId>,
}

struct UnderWay {
    began: Moment,
    from: LogIndex,
    wanted: Wanted,
}

impl FromLog {
    /// Asks for the partition's records in the entries after `from`, where a range begins. Returns
    /// since when they have been awaited.
    pub fn want(
        &mut self,
        now: Moment,
        partition: PartitionId,
        from: LogIndex,
        through: LogIndex,
    ) -> Moment {
        let brings = |it: &&UnderWay| it.from == from && it.wanted.partitions.contains(&partition);
        if let Some(under_way) = self.under_way.as_ref().filter(brings) {
            return under_way.wanted.since;
        }
        let first = Wanted { since: now, through, partitions: FxHashSet::default() };
        let wanted = self.wanted.entry(from).or_insert(first);
        wanted.through = wanted.through.max(through);
        wanted.partitions.insert(partition);
        wanted.since
    }

    /// The disk has the log as far as `persisted`. Beyond that it may still have entries that were
    /// replaced.
    pub fn start(
        &mut self,
        now: Moment,
        shard: &Shard,
        persisted: LogIndex,
        tail: &Arc<()>,
    ) -> Option<ReadBack> {
        self.wanted.retain(|&from, _| from >= shard.sealed_through());
        if self.under_way.is_some() || now < self.rests_until {
            return None;
        }
        // The newest first, since readers at the tail are in the greatest hurry.
        let next = self.wanted.last_entry().filter(|it| it.get().through <= persisted)?;
        let from = *next.key();
        let start = Start::of(shard, from)?;
        let UnderWay { wanted, .. } =
            self.under_way.insert(UnderWay { began: now, from, wanted: next.remove() });
        Some(ReadBack::of_some(start, wanted.through, wanted.partitions.clone(), tail))
    }

    pub fn finished(&mut self, now: Moment, has_failed: bool) {
        if let Some(UnderWay { began, .. }) = self.under_way.take() {
            // New readers can come all day, and must leave the disk to the log for half of it.
            self.rests_until = now + if has_failed { READ_BACK_AGAIN_AFTER } else { now - began };
        }
    }
}
