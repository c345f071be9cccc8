//! Decides whether a cluster's answers were right. No I/O, clock or threads here.
//!
//! What one reader can tell alone (bytes, dense offsets, producer order) a `Reading` tells at once.
//! What needs both sides, which may be on different machines, waits for the end: producers and
//! readers each sum a hash of (offset, record) over blocks of offsets, and `Evidence::judge`
//! compares the sums. So a record that is lost, added, moved or swapped changes a sum, and nobody
//! keeps a list of records.

mod commits;
mod evidence;
mod reading;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use commits::Commits;
pub use evidence::{Acked, BlockSize, Evidence, Stretch, Verdict};
pub use reading::Reading;

use crate::layout::Partition;

/// A record's place in its partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offset(pub u64);

impl Offset {
    /// `None` for Kafka's -1.
    pub fn from_wire(offset: i64) -> Option<Offset> {
        offset.try_into().ok().map(Offset)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub partition: Partition,
    pub offset: Offset,
    pub wrong: Wrong,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Wrong {
    #[error("the batch is malformed or fails its checksum")]
    Damaged,
    #[error("the record is not as it was sent to this partition")]
    Altered,
    #[error("offsets are not dense: offset {0} came in its place")]
    NotDense(i64),
    #[error("the record repeats its producer's last one")]
    Duplicate,
    #[error("the record comes after a later one from the same producer")]
    OutOfOrder,
    #[error("the partition ends here, but records were acknowledged or read beyond")]
    Lost,
    #[error("the block of offsets from here does not hold the records acknowledged at them")]
    NotAsAcknowledged,
    #[error("the block of offsets from here holds records that were never acknowledged at them")]
    Unacknowledged,
    #[error("a produce was acknowledged with no offset, or with one below an earlier produce's")]
    AckedBackward,
    #[error("a group had committed this offset, and now its offset is lower or gone")]
    CommitWentBackward,
    #[error("a seek by time led to this record, which is older than the time asked for")]
    SoughtTooEarly,
}
