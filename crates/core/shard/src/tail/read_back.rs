//! Recovers the records of a range that is not in memory, by applying its entries a second time.
//!
//! The log holds batches without offsets, duplicates and refused ones among them. Because the
//! ledger is a pure function of the log (I1), starting from the checkpoint before the range gives
//! exactly the records that were served the first time.

use bytes::Bytes;
use weir_log::Entry;
use weir_types::LogIndex;
use weir_types::format::Undecodable;

use crate::{Contents, Range, Shard};

#[derive(Clone, Debug)]
pub struct ReadBack {
    pub from: LogIndex,
    pub to: LogIndex,
    before: Bytes,
}

impl ReadBack {
    /// `None` until the checkpoint before the range has been encoded.
    pub fn of(range: &Range) -> Option<Self> {
        Some(Self { from: range.from, to: range.to.index, before: range.before.clone()? })
    }

    /// `read` gives one or more entries of the log, from an index on and no further than `to`.
    pub fn run<E: From<Undecodable>>(
        self,
        mut read: impl FnMut(LogIndex) -> Result<Vec<Entry>, E>,
    ) -> Result<Contents, E> {
        let mut shard = Shard::restore(self.from, self.before)?;
        let mut contents = Contents::default();
        let mut done = self.from;
        while done < self.to {
            for entry in read(done.next())? {
                assert_eq!(entry.position.index, done.next(), "the log is read without gaps");
                let term = entry.position.term;
                shard
                    .apply(&entry, |id, batch, outcome| contents.keep(id, batch, outcome, term))?;
                done = entry.position.index;
            }
        }
        assert_eq!(shard.last_cut(), self.to, "a range ends in its cut, as it did the first time");
        Ok(contents.finish())
    }
}
