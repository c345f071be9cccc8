//! What clients ask of a coordinator.
//!
//! Kafka's `-1` and its empty member id are `None` here, and partitions are named by id.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use weir_types::{Offset, PartitionId};

use crate::{Commit, ConsumerHeartbeat, Deletion, DeletionId, GroupRefusal, limits};

/// Roughly what an item of a list takes in memory, besides its strings.
const ITEM_BYTES: usize = 64;

/// A request, and whose turn it takes if it has to wait for one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupCall {
    /// Who has logged in, or else the client's address.
    pub user: String,
    pub request: GroupRequest,
}

impl From<GroupRequest> for GroupCall {
    fn from(request: GroupRequest) -> Self {
        Self { user: request.founder().unwrap_or_default().into(), request }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupRequest {
    Join(Join),
    Sync(SyncGroup),
    Heartbeat(Heartbeat),
    Leave(Leave),
    ConsumerHeartbeat(Box<ConsumerHeartbeat>),
    Commit(Commit),
    /// Without `partitions`, asks for the group's first [`limits::PARTITIONS_AT_ONCE`] offsets.
    /// Those in deleted topics are among them, since the asker's catalog may be newer or older than the log.
    FetchOffsets {
        group: String,
        partitions: Option<Vec<PartitionId>>,
        /// Only a member of a consumer group says who it is.
        caller: Option<Caller>,
    },
    /// Asks for as many again.
    FetchOffsetsAfter {
        group: String,
        after: PartitionId,
    },
    /// In which of these partitions, or without a list of any, a transaction has an offset pending.
    Unstable {
        group: String,
        partitions: Option<Vec<PartitionId>>,
    },
    Describe {
        group: String,
    },
    /// The groups whose names follow this one.
    List {
        after: Option<String>,
    },
    Delete {
        group: String,
        /// For a client that may send it again by itself. Since cluster version 4.
        once: Option<Deletion>,
    },
    /// Each partition comes with its topic's name, because subscriptions are by name.
    DeleteOffsets {
        group: String,
        partitions: Vec<(String, PartitionId)>,
        once: Option<Deletion>,
    },
    /// The deletions that follow this one, and can be undone.
    ListDeleted {
        after: DeletionId,
    },
    /// Brings back the offsets that one deletion took.
    Undelete {
        group: String,
        id: DeletionId,
    },
    /// Gives them up for good.
    Purge {
        group: String,
        id: DeletionId,
    },
    /// A broker's: is refused if such a deletion would find anything. It is answered at once, from what
    /// has been applied, so it never sees a commit that was sent after it.
    Peek {
        group: String,
        partitions: Option<Vec<PartitionId>>,
    },
    /// A broker's: their clients will not send these again.
    DeletionsAnswered(Vec<Deletion>),
    /// A broker's: all that the shard has applied is to be sealed soon, since a client waits for that.
    Seal,
    /// A broker's, before a trim: the offsets below these starts that a disaster may make a group read again.
    StillNeeded(BTreeMap<PartitionId, Offset>),
    /// A broker that does not lead the group's shard passes this on to the one that does. Since cluster version 6.
    Forward(OffsetQuery),
}

/// A request for offsets that names no member.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OffsetQuery {
    pub group: String,
    pub partitions: Option<Vec<PartitionId>>,
    pub after: Option<PartitionId>,
    pub only_unstable: bool,
    /// With this it stands for [`GroupRequest::StillNeeded`], and the rest is empty.
    pub trim: Option<BTreeMap<PartitionId, Offset>>,
}

impl OffsetQuery {
    pub fn of(request: &GroupRequest) -> Option<Self> {
        let (group, partitions, after) = match request {
            GroupRequest::FetchOffsets { group, partitions, caller: None }
            | GroupRequest::Unstable { group, partitions } => (group, partitions.clone(), None),
            GroupRequest::FetchOffsetsAfter { group, after } => (group, None, Some(*after)),
            _ => return None,
        };
        let only_unstable = matches!(request, GroupRequest::Unstable { .. });
        Some(Self { group: group.clone(), partitions, after, only_unstable, trim: None })
    }

    pub fn request(self) -> GroupRequest {
        let Self { group, partitions, after, only_unstable, trim } = self;
        if let Some(starts) = trim {
            return GroupRequest::StillNeeded(starts);
        }
        match after {
            _ if only_unstable => GroupRequest::Unstable { group, partitions },
            Some(after) => GroupRequest::FetchOffsetsAfter { group, after },
            None => GroupRequest::FetchOffsets { group, partitions, caller: None },
        }
    }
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
            | Self::FetchOffsetsAfter { group, .. }
            | Self::Unstable { group, .. }
            | Self::Describe { group }
            | Self::Forward(OffsetQuery { group, .. })
            | Self::Delete { group, .. }
            | Self::Peek { group, .. }
            | Self::Undelete { group, .. }
            | Self::Purge { group, .. }
            | Self::DeleteOffsets { group, .. } => Some(group),
            Self::ConsumerHeartbeat(heartbeat) => Some(&heartbeat.group),
            Self::List { .. }
            | Self::ListDeleted { .. }
            | Self::DeletionsAnswered(_)
            | Self::StillNeeded(_)
            | Self::Seal => None,
        }
    }

    /// Whether the answer can come from the leader's memory alone, so that the leader has to be
    /// confirmed first (I4). A refusal to delete can: "the group has members".
    pub fn is_read(&self) -> bool {
        match self {
            Self::FetchOffsets { .. }
            | Self::Unstable { .. }
            | Self::FetchOffsetsAfter { .. }
            | Self::Describe { .. }
            | Self::List { .. }
            | Self::ListDeleted { .. }
            | Self::Undelete { .. }
            | Self::Purge { .. }
            | Self::Delete { .. }
            | Self::DeleteOffsets { .. } => true,
            Self::Join(_)
            | Self::Sync(_)
            | Self::Heartbeat(_)
            | Self::Leave(_)
            | Self::ConsumerHeartbeat(_)
            | Self::DeletionsAnswered(_)
            | Self::StillNeeded(_)
            | Self::Seal
            | Self::Forward(_)
            | Self::Peek { .. }
            | Self::Commit(_) => false,
        }
    }

    /// Bounds every string that a coordinator may keep or repeat, and every list that it walks.
    pub fn check(&self) -> Result<(), GroupRefusal> {
        let require = |holds: bool, refusal| if holds { Ok(()) } else { Err(refusal) };
        let is_name = |name: &String| name.len() <= limits::NAME_BYTES;
        let is_id = |id: &String| id.len() <= limits::ID_BYTES;
        let group_bytes = self.group().map_or(0, str::len);
        require(group_bytes <= limits::ID_BYTES, GroupRefusal::InvalidGroupId)?;
        match self {
            Self::Join(join) => {
                require(join.member.iter().all(is_id), GroupRefusal::UnknownMember)?;
                require(join.instance.iter().all(is_name), GroupRefusal::TooLong)?;
                let fits = is_name(&join.protocol_type)
                    && join.protocols.len() <= limits::PROTOCOLS
                    && join.protocols.iter().all(|protocol| is_name(&protocol.name));
                require(fits, GroupRefusal::InconsistentProtocol)
            }
            Self::ConsumerHeartbeat(heartbeat) => heartbeat.check(),
            Self::Sync(SyncGroup { caller, .. })
            | Self::FetchOffsets { caller: Some(caller), .. }
            | Self::Heartbeat(Heartbeat { caller, .. })
            | Self::Commit(Commit { caller: Some(caller), .. })
                if !is_id(&caller.member) || !caller.instance.iter().all(is_name) =>
            {
                Err(GroupRefusal::UnknownMember)
            }
            Self::Sync(_) => require(self.items() <= limits::MEMBERS, GroupRefusal::TooLong),
            Self::Leave(Leave { members, .. }) => {
                let fits =
                    |it: &Leaver| it.member.iter().all(is_id) && it.instance.iter().all(is_name);
                let fits = members.len() <= limits::MEMBERS && members.iter().all(fits);
                require(fits, GroupRefusal::TooLong)
            }
            Self::Commit(_)
            | Self::FetchOffsets { .. }
            | Self::Unstable { .. }
            | Self::DeleteOffsets { .. }
            | Self::Peek { .. }
            | Self::DeletionsAnswered(_) => {
                require(self.items() <= limits::PARTITIONS_AT_ONCE, GroupRefusal::TooLong)
            }
            Self::Heartbeat(_)
            | Self::FetchOffsetsAfter { .. }
            | Self::Describe { .. }
            | Self::List { .. }
            | Self::ListDeleted { .. }
            | Self::Undelete { .. }
            | Self::Purge { .. }
            | Self::StillNeeded(_)
            | Self::Seal
            | Self::Forward(_)
            | Self::Delete { .. } => Ok(()),
        }
    }

    /// Who would own the group, if this request can begin one.
    pub(crate) fn founder(&self) -> Option<&str> {
        match self {
            Self::Join(Join { user, .. }) | Self::Commit(Commit { user, .. }) => Some(user),
            Self::ConsumerHeartbeat(heartbeat) => Some(&heartbeat.user),
            _ => None,
        }
    }

    /// The length of its list.
    pub(crate) fn items(&self) -> usize {
        match self {
            Self::Join(join) => join.protocols.len(),
            Self::Sync(sync) => sync.assignments.len(),
            Self::Leave(leave) => leave.members.len(),
            Self::ConsumerHeartbeat(heartbeat) => heartbeat.items(),
            Self::Commit(commit) => commit.offsets.len() + commit.resets.len(),
            Self::FetchOffsets { partitions, .. }
            | Self::Unstable { partitions, .. }
            | Self::Peek { partitions, .. } => partitions.as_ref().map_or(0, Vec::len),
            Self::DeleteOffsets { partitions, .. } => partitions.len(),
            Self::DeletionsAnswered(deletions) => deletions.len(),
            Self::Heartbeat(_)
            | Self::FetchOffsetsAfter { .. }
            | Self::Describe { .. }
            | Self::List { .. }
            | Self::ListDeleted { .. }
            | Self::Undelete { .. }
            | Self::Purge { .. }
            | Self::StillNeeded(_)
            | Self::Seal
            | Self::Forward(_)
            | Self::Delete { .. } => 0,
        }
    }

    /// Roughly what it takes in memory.
    pub fn bytes(&self) -> usize {
        let length = |text: &Option<String>| text.as_ref().map_or(0, String::len);
        let strings: usize = match self {
            Self::Join(join) => {
                join.protocols.iter().map(|p| p.name.len() + p.metadata.len()).sum()
            }
            Self::Sync(sync) => {
                let assignments = sync.assignments.iter().map(|(id, it)| id.len() + it.len());
                length(&sync.protocol_type) + length(&sync.protocol) + assignments.sum::<usize>()
            }
            Self::Leave(leave) => {
                leave.members.iter().map(|it| length(&it.member) + length(&it.instance)).sum()
            }
            Self::Commit(commit) => commit.offsets.iter().map(|(_, it)| it.metadata.len()).sum(),
            Self::DeleteOffsets { partitions, .. } => partitions.iter().map(|it| it.0.len()).sum(),
            Self::ConsumerHeartbeat(heartbeat) => heartbeat.string_bytes(),
            _ => 0,
        };
        2 * limits::ID_BYTES + self.items() * ITEM_BYTES + strings
    }
}

/// Counts a group's rebalances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupGeneration(pub i32);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Join {
    pub group: String,
    /// Who has logged in, if anybody.
    pub user: String,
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
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Protocol {
    pub name: String,
    pub metadata: Bytes,
}

/// Who a request says it is from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    pub member: String,
    pub instance: Option<String>,
    /// In a consumer group, the member's epoch.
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

/// Where a group will resume in one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Committed {
    pub offset: Offset,
    /// The client's own note of the last record's leader epoch, handed back as it came.
    pub leader_epoch: Option<i32>,
    pub metadata: String,
    /// A rewind or a disaster has put the group here. Since cluster version 8. See [`Self::follows_start`].
    pub was_taken_back: bool,
}

impl Committed {
    const LOG_START: &str = "weir:log-start";

    /// Stands for wherever the partition starts, which the group's shard does not know.
    pub fn log_start() -> Self {
        Self { metadata: Self::LOG_START.into(), ..Self::default() }
    }

    /// Likewise, for a partition that is known to start no earlier. Older brokers go by that number.
    pub fn log_start_from(offset: Offset) -> Self {
        Self { offset, ..Self::log_start() }
    }

    pub fn is_log_start(&self) -> bool {
        self.metadata == Self::LOG_START
    }

    /// No consumer chose it, so it must never be out of range: `auto.offset.reset` could skip the backlog.
    pub fn follows_start(&self) -> bool {
        self.was_taken_back || self.is_log_start()
    }

    /// What a client is told of it, while its partition has this `start`.
    pub fn as_read(self, start: Offset) -> Self {
        if self.is_log_start() || self.was_taken_back && self.offset < start {
            return Self { offset: self.offset.max(start), ..Self::default() };
        }
        self
    }

    /// At least the bytes that it takes in a checkpoint.
    pub fn weight(&self) -> usize {
        32 + self.metadata.len()
    }
}
