//! Holds a coordinator to its word: a committed offset never moves backward.

use rustc_hash::FxHashMap;

use super::{Offset, Violation, Wrong};
use crate::layout::Partition;

/// The highest offsets that one member has been told are committed.
#[derive(Default)]
pub struct Commits(FxHashMap<Partition, Offset>);

impl Commits {
    pub fn highest(&self, partition: Partition) -> Option<Offset> {
        self.0.get(&partition).copied()
    }

    pub fn acknowledged(&mut self, partition: Partition, offset: Offset) {
        let highest = self.0.entry(partition).or_default();
        *highest = offset.max(*highest);
    }

    /// Checks the answer to an OffsetFetch that was sent after every earlier answer came in.
    pub fn fetched(&mut self, partition: Partition, told: Option<Offset>) -> Result<(), Violation> {
        match (self.highest(partition), told) {
            (Some(offset), _) if told < Some(offset) => {
                return Err(Violation { partition, offset, wrong: Wrong::CommitWentBackward });
            }
            (_, Some(told)) => self.acknowledged(partition, told),
            (_, None) => {}
        }
        Ok(())
    }
}
