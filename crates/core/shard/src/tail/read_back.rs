//! Recovers the records of a range that is not in memory, by applying its entries a second time.
//!
//! The log holds batches without offsets, duplicates and refused ones among them. Because the
//! ledger is a pure function of the log (I1), starting from the checkpoint before the range gives
//! exactly the records that were served the first time.

use bytes::Bytes;
use std::sync::{Arc, Weak};
use weir_log::Entry;

use weir_types::LogIndex;
use weir_types::format::Undecodable;

use crate::{Contents, Range, RecentEntries, Shard};

#[derive(Debug)]
pub struct ReadBack {
    pub to: LogIndex,
    source: Source,
    tail: Weak<()>,
}

#[derive(Debug)]
enum Source {
    Log { from: LogIndex, before: Bytes },
    Recent(RecentEntries),
}

impl ReadBack {
    /// It is wanted for as long as `tail` lives. `None` until the checkpoint before the range has been
    /// encoded.
    pub(super) fn of(range: &Range, tail: &Arc<()>) -> Option<Self> {
        let source = Source::Log { from: range.from, before: range.before.clone()? };
        Some(Self { to: range.to.index, source, tail: Arc::downgrade(tail) })
    }

    pub(super) fn of_recent(recent: RecentEntries, tail: &Arc<()>) -> Self {
        Self { to: LogIndex(0), source: Source::Recent(recent), tail: Arc::downgrade(tail) }
    }

    /// `read` gives one or more entries of the log, from an index on and no further than `to`.
    /// `None` if the leader that wanted the range has gone, and the disk is better left to others.
    pub fn run<E: From<Undecodable>>(
        self,
        mut read: impl FnMut(LogIndex) -> Result<Vec<Entry>, E>,
    ) -> Result<Option<Contents>, E> {
        let (from, before) = match self.source {
            Source::Log { from, before } => (from, before),
            Source::Recent(recent) => return Ok(Some(recent.into_contents()?)),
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
                shard
                    .apply(&entry, |id, batch, outcome| contents.keep(id, batch, outcome, term))?;
                done = entry.position.index;
            }
        }
        assert_eq!(shard.last_cut(), self.to, "a range ends in its cut, as it did the first time");
        Ok(Some(contents.finish()))
    }
}
