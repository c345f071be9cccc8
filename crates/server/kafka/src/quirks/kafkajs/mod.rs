//! KafkaJS moves its consumer by way of the coordinator: it commits where it wants to be, asks where
//! the group is, and goes on from the answer.
//!
//! Where an offset cannot move backward (P7), a seek back would be given the higher offset, and skip what
//! it meant to read again. So its backward commit is refused, and the application gets an error. Other
//! clients keep their own position, and a member of theirs is told that such a commit has succeeded.

mod admin_moves;

use weir_group::Reset;

pub use self::admin_moves::AdminMoves;

/// KafkaJS stops at this version of OffsetCommit. No release of Kafka did, so neither does any client
/// that goes by Kafka's releases.
pub const COMMIT_VERSION: i16 = 5;

/// And at this one of OffsetFetch.
pub const OFFSET_FETCH_VERSION: i16 = 4;

/// What it means by a negative offset. These are the numbers of ListOffsets.
pub fn reset(offset: i64) -> Reset {
    if offset == -1 { Reset::Latest } else { Reset::Earliest }
}
