//! Recovers the records of a range that is not in memory, by applying its entries a second time.
//!
//! The log holds batches without offsets, duplicates and refused ones among them. Because the
//! ledger is a pure function of the log (I1), starting from any checkpoint before the range gives
//! exactly the records that were served the first time.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use weir_log::Entry;
use weir_types::format::Undecodable;
use weir_types::{LogIndex, Moment, Offset, PartitionId};

use crate::{Contents, Range, RecentEntries, Shard};

#[derive(Debug)]
pub struct ReadBack {
    pub to: LogIndex,
    source: Source,
    tail: Weak<()>,
    /// How many of its reads have returned.
    reads: Arc<AtomicU64>,
}

#[derive(Debug)]
enum Source {
    /// With `only`, it is a follower's, and may end before its range does.
    Log {
        start: Start,
        only: Option<FxHashSet<PartitionId>>,
        gives_checkpoint: bool,
    },
    Recent(RecentEntries, Option<FxHashMap<PartitionId, Offset>>),
}

impl ReadBack {
    /// The `to` of one that reads no log. No range ends there.
    pub(super) const RECENT: LogIndex = LogIndex(0);

    /// It is wanted for as long as `tail` lives. `None` while the checkpoint before the range is being
    /// encoded.
    pub(super) fn of(shard: &Shard, range: &Range, tail: &Arc<()>) -> Option<Self> {
        let gives_checkpoint = shard.checkpoints.lacks(range.to.index);
        let source =
            Source::Log { start: Start::of(shard, range.from)?, only: None, gives_checkpoint };
        Some(Self { to: range.to.index, source, tail: Arc::downgrade(tail), reads: Arc::default() })
    }

    /// Some partitions' records, from the start of a range through the entry at `to`.
    pub(super) fn of_some(
        start: Start,
        to: LogIndex,
        only: FxHashSet<PartitionId>,
        tail: &Arc<()>,
    ) -> Self {
        let source = Source::Log { start, only: Some(only), gives_checkpoint: false };
        Self { to, source, tail: Arc::downgrade(tail), reads: Arc::default() }
    }

    /// With `only`, just those partitions' records, from those offsets on.
    pub(super) fn of_recent(
        recent: RecentEntries,
        only: Option<FxHashMap<PartitionId, Offset>>,
        tail: &Arc<()>,
    ) -> Self {
        Self {
            to: Self::RECENT,
            source: Source::Recent(recent, only),
            tail: Arc::downgrade(tail),
            reads: Arc::default(),
        }
    }

    pub fn reads_the_log(&self) -> bool {
        matches!(self.source, Source::Log { .. })
    }

    /// `read` gives one or more entries of the log, from an index on and no further than `to`.
    /// `None` if the tail that wanted the range has gone, and the disk is better left to others.
    pub fn run<E: From<Undecodable>>(
        self,
        mut read: impl FnMut(LogIndex) -> Result<Vec<Entry>, E>,
    ) -> Result<Option<Contents>, E> {
        let (start, only, gives_checkpoint) = match self.source {
            Source::Log { start, only, gives_checkpoint } => (start, only, gives_checkpoint),
            Source::Recent(recent, only) => return Ok(Some(recent.into_contents(only)?)),
        };
        let mut read = |from| {
            let entries = read(from);
            self.reads.fetch_add(1, Ordering::Relaxed);
            entries
        };
        let mut done = start.cut;
        let is_wanted = || self.tail.strong_count() > 0;
        let Some(mut shard) = start.reach(&mut read, is_wanted)? else { return Ok(None) };
        let mut contents = Contents::default();
        while done < self.to {
            if !is_wanted() {
                return Ok(None);
            }
            for entry in read(done.next())? {
                assert_eq!(entry.position.index, done.next(), "the log is read without gaps");
                let term = entry.position.term;
                shard.apply(&entry, |id, batch, outcome| {
                    if only.as_ref().is_none_or(|only| only.contains(&id)) {
                        contents.keep(id, batch, outcome, term);
                    }
                })?;
                done = entry.position.index;
            }
        }
        let ends_right = only.is_some() || shard.last_cut() == self.to;
        assert!(ends_right, "a range ends in its cut, as it did the first time");
        let mut contents = contents.finish();
        contents.checkpoint = gives_checkpoint.then(|| shard.copy_ledger().encode());
        Ok(Some(contents))
    }
}

/// Notices that a read-back's disk has stopped answering.
#[derive(Default)]
pub struct ReadWatch {
    reads: Weak<AtomicU64>,
    /// Their count, and when it last rose.
    seen: (u64, Moment),
}

impl ReadWatch {
    /// Far longer than one read takes on a disk that is merely busy.
    const HANGS_AFTER: Duration = Duration::from_secs(10);

    pub fn watch(&mut self, now: Moment, range: &ReadBack) {
        if range.reads_the_log() {
            *self = Self { reads: Arc::downgrade(&range.reads), seen: (0, now) };
        }
    }

    pub fn hangs_for(&mut self, now: Moment) -> Option<Duration> {
        let reads = self.reads.upgrade()?.load(Ordering::Relaxed);
        if reads != self.seen.0 {
            self.seen = (reads, now);
        }
        Some(now - self.seen.1).filter(|&it| it >= Self::HANGS_AFTER)
    }
}

/// A cut, and the nearest checkpoint at or before it.
#[derive(Debug)]
pub(super) struct Start {
    cut: LogIndex,
    from: LogIndex,
    state: Bytes,
}

impl Start {
    pub fn of(shard: &Shard, cut: LogIndex) -> Option<Self> {
        let (from, state) = shard.checkpoints.start_for(cut)?;
        Some(Self { cut, from, state })
    }

    /// The shard as it was at the cut. `None` if that is no longer wanted.
    fn reach<E: From<Undecodable>>(
        self,
        mut read: impl FnMut(LogIndex) -> Result<Vec<Entry>, E>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Shard>, E> {
        let (mut shard, mut done) = (Shard::restore(self.from, self.state)?, self.from);
        while done < self.cut {
            if !is_wanted() {
                return Ok(None);
            }
            for entry in read(done.next())?.iter().filter(|it| it.position.index <= self.cut) {
                assert_eq!(entry.position.index, done.next(), "the log is read without gaps");
                shard.follow(entry, |_, _, _| {})?;
                done = entry.position.index;
            }
            // Nothing would count the ranges on the way.
            shard.release(done);
        }
        assert_eq!(shard.last_cut(), self.cut, "a cut is where it was the first time");
        Ok(Some(shard))
    }
}

/// Works out a checkpoint that was not kept, from an earlier one and the log.
#[derive(Debug)]
pub struct CheckpointRebuild(Start);

impl CheckpointRebuild {
    /// `None` if the checkpoint is at hand, on its way, or beyond reach.
    pub fn of(shard: &Shard, cut: LogIndex) -> Option<Self> {
        shard.checkpoints.lacks(cut).then(|| Start::of(shard, cut))?.map(Self)
    }

    /// `read` gives one or more entries of the log, from an index on.
    pub fn run<E: From<Undecodable>>(
        self,
        read: impl FnMut(LogIndex) -> Result<Vec<Entry>, E>,
    ) -> Result<Bytes, E> {
        Ok(self.0.reach(read, || true)?.expect("it is wanted").copy_ledger().encode())
    }
}
