//! What a connection has to show about its last deletions: see `admin::repeated_deletions`.

use std::sync::Weak;

use tokio::sync::oneshot;
use weir_group::Deletion;
use weir_types::{PartitionId, ShardId};

#[derive(Default)]
pub struct Answered {
    /// Those that are about to leave.
    pub leaving: Vec<Answer>,
    /// Their client may have stopped waiting for them.
    pub is_late: bool,
    /// The end of their connection is to free their names only for clients with other correlation ids.
    pub goes_by_ids: bool,
    /// Those of each response that has left, and the task that holds them until it has told their keepers.
    pub left: Vec<(Weak<Vec<Answer>>, oneshot::Sender<()>)>,
}

impl Answered {
    /// Besides what the tasks hold.
    pub fn bytes(&self) -> usize {
        self.left.capacity() * 128
    }
}

/// It says that this deletion was made, or that the client's may be a repeat of it.
pub struct Answer {
    pub deletion: Deletion,
    pub keeper: Keeper,
    /// `None` for a refusal.
    pub deleted: Option<Deleted>,
}

impl Answer {
    pub fn bytes(&self) -> usize {
        let Some(Deleted { name, partitions }) = &self.deleted else { return size_of::<Self>() };
        size_of::<Self>() + name.len() + partitions.as_deref().map_or(0, size_of_val)
    }
}

/// Whose log remembers a deletion.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keeper {
    Catalog,
    Shard(ShardId),
}

pub struct Deleted {
    /// Of a topic if the catalog is the keeper, and otherwise of a group.
    pub name: String,
    /// If only these offsets of the group were.
    pub partitions: Option<Vec<PartitionId>>,
}
