//! At version 6 KafkaJS's backward commit succeeds, as any member's does. After a seek back it would then
//! be given the higher offset, so that question is refused.

use std::cell::RefCell;
use std::collections::HashSet;
use std::hash::BuildHasher;

use weir_group::limits;
use weir_types::PartitionId;

use crate::budget::hash_table_bytes;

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
