//! What a connection has to show about its last deletions: see `admin::repeated_deletions`.

use std::collections::BTreeMap;

use tokio::sync::oneshot;
use weir_group::Deletion;
use weir_types::ShardId;

/// Whose log remembers a deletion.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keeper {
    Catalog,
    Shard(ShardId),
}

pub type Deletions = BTreeMap<Keeper, Vec<Deletion>>;

#[derive(Default)]
pub struct Answered {
    /// Those whose answer is about to leave.
    pub leaving: Deletions,
    /// Their client may have stopped waiting for it.
    pub is_late: bool,
    /// Those of each answer that has left, and the task that waits to tell their keepers of it.
    pub left: Vec<(Deletions, oneshot::Sender<()>)>,
}
