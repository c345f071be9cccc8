//! What clients ask of a coordinator.
//!
//! Kafka's `-1` and its empty member id are `None` here, and partitions are named by id.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_records::{Offset, PartitionId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupRequest {
    Join(Join),
    Sync(SyncGroup),
    Heartbeat(Heartbeat),
    Leave(Leave),
    Commit(Commit),
    /// Without `partitions`, asks for every offset that the group has.
    FetchOffsets {
        group: String,
        partitions: Option<Vec<PartitionId>>,
    },
    Describe {
        group: String,
    },
    List,
    Delete {
        group: String,
    },
    /// Each partition comes with its topic's name, because subscriptions are by name.
    DeleteOffsets {
        group: String,
        partitions: Vec<(String, PartitionId)>,
    },
}

impl GroupRequest {
    pub fn group(&self) -> Option<&str> {
        match self {
            Self::Join(Join { group, .. })
            | Self::Sync(SyncGroup { group, .. })
            | Self::Heartbeat(Heartbeat { group, .. })
            | Self::Leave(Leave { group, .. })
            | Self::Commit(Commit { group, .. })
            | Self::FetchOffsets { group, .. }
            | Self::Describe { group }
            | Self::Delete { group }
            | Self::DeleteOffsets { group, .. } => Some(group),
            Self::List => None,
        }
    }

    /// Whether the answer can come from the leader's memory alone, so that the leader has to be
    /// confirmed first (I4). A refusal to delete can: "the group has members".
    pub fn is_read(&self) -> bool {
        match self {
            Self::FetchOffsets { .. }
            | Self::Describe { .. }
            | Self::List
            | Self::Delete { .. }
            | Self::DeleteOffsets { .. } => true,
            Self::Join(_)
            | Self::Sync(_)
            | Self::Heartbeat(_)
            | Self::Leave(_)
            | Self::Commit(_) => false,
        }
    }
}

/// Counts a group's rebalances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GroupGeneration(pub i32);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Join {
    pub group: String,
    /// `None` from a newcomer, and from a static member that has restarted.
    pub member: Option<String>,
    /// Makes the member static.
    pub instance: Option<String>,
    /// The client understands [`crate::GroupRefusal::MemberIdRequired`]: JoinGroup v4 and later.
    pub member_id_required: bool,
    pub client_id: String,
    pub client_host: String,
    pub session_timeout: Duration,
    /// JoinGroup v0 has none: pass the session timeout.
    pub rebalance_timeout: Duration,
    pub protocol_type: String,
    /// Most preferred first.
    pub protocols: Vec<Protocol>,
}

/// An assignor that a member offers, with the member's subscription in that assignor's terms.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protocol {
    pub name: String,
    pub metadata: Bytes,
}

/// Who a request says it is from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    pub member: String,
    pub instance: Option<String>,
    pub generation: GroupGeneration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncGroup {
    pub group: String,
    pub caller: Caller,
    pub protocol_type: Option<String>,
    pub protocol: Option<String>,
    /// By member id. Only the group's leader sends any.
    pub assignments: Vec<(String, Bytes)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heartbeat {
    pub group: String,
    pub caller: Caller,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leave {
    pub group: String,
    pub members: Vec<Leaver>,
}

/// An operator removes a static member by its instance id alone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leaver {
    pub member: Option<String>,
    pub instance: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    pub group: String,
    /// `None` from outside the group (generation -1): a tool, or a consumer that assigns itself.
    pub caller: Option<Caller>,
    pub offsets: Vec<(PartitionId, Committed)>,
}

/// Where a group will resume in one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    pub offset: Offset,
    /// The client's own note of the last record's leader epoch, handed back as it came.
    pub leader_epoch: Option<i32>,
    pub metadata: String,
}
