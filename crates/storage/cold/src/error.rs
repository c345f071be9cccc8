//! Why a cold read failed. None of these says that the offsets do not exist: ask again (I9).

use weir_index::ReadFailure;
use weir_types::{Offset, PartitionId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ColdError {
    #[error(transparent)]
    Read(#[from] ReadFailure),
    #[error("this broker's catalog does not reach offset {1} of partition {0} yet; ask again")]
    NotSealed(PartitionId, Offset),
    #[error("too many partitions are being read from the bucket at once; raise cold.memory")]
    Crowded,
    #[error("the broker is stopping; ask another")]
    Stopped,
}
