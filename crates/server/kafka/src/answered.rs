//! What a connection has to show about its last deletions: see `admin::repeated_deletions`.

use std::sync::Arc;

use tokio::sync::oneshot;
use weir_group::Deletion;
use weir_types::{PartitionId, ShardId};

#[derive(Default)]
pub struct Answered {
    /// Those that are about to leave.
    pub leaving: Vec<Answer>,
    /// Their client may have stopped waiting for them.
    pub is_late: bool,
    /// Those of each response that has left, and the task that waits to tell their keepers of it.
    pub left: Vec<(Arc<[Answer]>, oneshot::Sender<()>)>,
}

/// It says that this deletion was made, or that the client's may be a repeat of it.
pub struct Answer {
    pub deletion: Deletion,
    pub keeper: Keeper,
    /// `None` for a refusal.
    pub deleted: Option<Deleted>,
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
