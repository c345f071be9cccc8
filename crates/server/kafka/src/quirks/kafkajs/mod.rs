//! KafkaJS moves its consumer by way of the coordinator: it commits where it wants to be, asks where
//! the group is, and goes on from the answer.
//!
//! An offset never moves backward (P7), so after a seek back it would be given the higher offset, and
//! skip what it meant to read again. That question is therefore refused, and the application gets
//! an error. The commit itself is not: KafkaJS also commits backward to no harm, and a refusal ends
//! its consumer. Other clients keep their own position, and may ask what they like.

mod admin_moves;
mod reconnects;

use std::cell::RefCell;
use std::collections::HashSet;
use std::hash::BuildHasher;

use weir_group::{Reset, limits};
use weir_types::PartitionId;

pub use self::admin_moves::AdminMoves;
pub use self::reconnects::{Presence, RecentRewinds};
use crate::budget::hash_table_bytes;

/// KafkaJS stops at this version of OffsetCommit. No release of Kafka did, so neither does any client
/// that goes by Kafka's releases.
pub const COMMIT_VERSION: i16 = 5;

/// And at this one of OffsetFetch.
pub const OFFSET_FETCH_VERSION: i16 = 4;

/// What it means by a negative offset. These are the numbers of ListOffsets.
pub fn reset(offset: i64) -> Reset {
    if offset == -1 { Reset::Latest } else { Reset::Earliest }
}

/// The partitions, each with a hash of its group, in which the last commit on this connection went
/// backward.
#[derive(Default)]
pub struct Rewinds(RefCell<HashSet<(u64, PartitionId)>>);

impl Rewinds {
    pub fn note(&self, group: &str, partition: PartitionId, is_backward: bool) {
        let mut rewinds = self.0.borrow_mut();
        let key = (rewinds.hasher().hash_one(group), partition);
        if !is_backward {
            rewinds.remove(&key);
            return;
        }
        // A seek is followed at once by its question, so the newest is the one to keep.
        if rewinds.len() >= limits::PARTITIONS_AT_ONCE {
            rewinds.clear();
        }
        rewinds.insert(key);
    }

    pub fn bytes(&self) -> usize {
        hash_table_bytes::<(u64, PartitionId)>(self.0.borrow().capacity())
    }

    /// After a join, a member asks where the group is because it has been given partitions.
    pub fn forget(&self) {
        self.0.take();
    }

    pub fn include(&self, group: &str, mut partitions: impl Iterator<Item = PartitionId>) -> bool {
        let rewinds = self.0.borrow();
        let group = rewinds.hasher().hash_one(group);
        !rewinds.is_empty() && partitions.any(|it| rewinds.contains(&(group, it)))
    }
}
