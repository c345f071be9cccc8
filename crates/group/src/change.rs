//! What a coordinator puts in its shard's log, and what comes of it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_records::PartitionId;

use crate::{Committed, GroupRefusal, Roster};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupChange {
    Commit { group: String, from_member: bool, offsets: Vec<(PartitionId, Committed)> },
    Roster { group: String, roster: Arc<Roster> },
    Delete { group: String },
    DeleteOffsets { group: String, partitions: Vec<PartitionId> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupOutcome {
    Done,
    /// One result a partition, in the change's order.
    Each(Vec<Result<(), GroupRefusal>>),
    Refused(GroupRefusal),
}

/// Names one proposal of one coordinator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChangeId(pub u64);
