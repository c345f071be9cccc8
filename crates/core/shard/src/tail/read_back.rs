//! Recovers the records of a range that is not in memory, by applying its entries a second time.
//!
//! The log holds batches without offsets, duplicates and refused ones among them. Because the
//! ledger is a pure function of the log (I1), starting from the checkpoint before the range gives
//! exactly the records that were served the first time.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use weir_log::Entry;
use weir_types::format::Undecodable;
use weir_types::{LogIndex, Offset, PartitionId};

use crate::{Contents, Range, RecentEntries, Shard};

#[derive(Debug)]
pub struct ReadBack {
    pub to: LogIndex,
    source: Source,
    tail: Weak<()>,
}

#[derive(Debug)]
enum Source {
    /// With `only`, it is a follower's, and may end before its range does.
    Log {
        from: LogIndex,
        before: Bytes,
        only: Option<FxHashSet<PartitionId>>,
    },
    Recent(RecentEntries, Option<FxHashMap<PartitionId, Offset>>),
}

impl ReadBack {
    /// The `to` of one that reads no log. No range ends there.
    pub(super) const RECENT: LogIndex = LogIndex(0);

    /// It is wanted for as long as `tail` lives. `None` until the checkpoint before the range has been
    /// encoded.
    pub(super) fn of(range: &Range, tail: &Arc<()>) -> Option<Self> {
        let source = Source::Log { from: range.from, before: range.before.clone()?, only: None };
        Some(Self { to: range.to.index, source, tail: Arc::downgrade(tail) })
    }

    /// Some partitions' records, from the start of a range through the entry at `to`.
    pub(super) fn of_some(
        from: LogIndex,
        before: Bytes,
        to: LogIndex,
        only: FxHashSet<PartitionId>,
        tail: &Arc<()>,
    ) -> Self {
        let source = Source::Log { from, before, only: Some(only) };
        Self { to, source, tail: Arc::downgrade(tail) }
    }

    /// With `only`, just those partitions' records, from those offsets on.
    pub(super) fn of_recent(
        recent: RecentEntries,
        only: Option<FxHashMap<PartitionId, Offset>>,
        tail: &Arc<()>,
    ) -> Self {
        Self { to: Self::RECENT, source: Source::Recent(recent, only), tail: Arc::downgrade(tail) }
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
        let (from, before, only) = match self.source {
            Source::Log { from, before, only } => (from, before, only),
            Source::Recent(recent, only) => return Ok(Some(recent.into_contents(only)?)),
        };
        let mut shard = Shard::restore(from, before)?;
        let mut contents = Contents::default();
        let mut done = from;
        while done < self.to {
            if self.tail.strong_count() == 0 {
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
        Ok(Some(contents.finish()))
    }
}
