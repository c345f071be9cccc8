//! What a coordinator answers. Kafka's error codes are chosen at the wire, not here.

use std::sync::Arc;

use bytes::Bytes;
use weir_types::{Incarnation, LogIndex, PartitionId, TransactionRefusal};

use crate::{
    Assignor, ChangeCount, Committed, Consumer, DeletedOffsets, Deletion, GroupGeneration,
    HeartbeatAnswer, MemberEpoch, PartitionSet,
};

/// The variant with the request's name, or `Refused` for the request as a whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupReply {
    Refused(GroupRefusal),
    Joined(Joined),
    Synced(Synced),
    /// To a consumer group's heartbeat.
    Heartbeat(HeartbeatAnswer),
    /// To a classic heartbeat, and to deleting, undeleting or purging a group.
    Done,
    /// To leaving, committing and deleting offsets: one result an item, in the request's order.
    Each(Vec<Result<(), GroupRefusal>>),
    /// Likewise, for an outsider's commit that took the group back. A disaster would undo that until it is sealed.
    Lowered(Vec<Result<(), GroupRefusal>>),
    /// In the request's order; sorted by partition if it asked for all.
    Offsets(Vec<(PartitionId, Option<Committed>)>),
    /// Sorted.
    Unstable(Vec<PartitionId>),
    Described(Description),
    DescribedConsumers(ConsumerDescription),
    /// Sorted. If there are [`crate::limits::LISTED_AT_ONCE`], more may follow.
    Listed(Vec<GroupListing>),
    /// Oldest first, and likewise.
    ListedDeleted(Vec<Arc<DeletedOffsets>>),
    /// All that it has applied is in the bucket once this log is sealed so far.
    Sealing(Incarnation, LogIndex),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GroupRefusal {
    #[error("the group id is empty or too long")]
    InvalidGroupId,
    #[error("the session timeout must be between 1 second and 30 minutes")]
    InvalidSessionTimeout,
    #[error("the member shares no protocol with the rest of the group")]
    InconsistentProtocol,
    #[error("join again as member {0}")]
    MemberIdRequired(String),
    #[error("the group has no such member; join it, or commit once it is empty")]
    UnknownMember,
    #[error("the group has moved to another generation; join it again")]
    IllegalGeneration,
    #[error("the group is rebalancing; join it again")]
    RebalanceInProgress,
    #[error("another member has taken this instance id; give each consumer its own")]
    FencedInstance,
    #[error("a running member has this instance id; stop it, or wait for its session to end")]
    UnreleasedInstance,
    #[error("the member's epoch is not the one that it was given; join again")]
    FencedEpoch,
    #[error("the member's epoch has changed; try again with the new one")]
    StaleEpoch,
    #[error("the heartbeat is invalid: {0}")]
    InvalidHeartbeat(&'static str),
    #[error("the group has members with group.protocol=classic; stop them all first")]
    HasClassicMembers,
    #[error("topics or ACLs have changed; ask again with what this pattern now matches: {0}")]
    MatchAgain(Arc<str>),
    #[error("an earlier change of the group is still being saved; try again")]
    Busy,
    #[error("there is no such group")]
    UnknownGroup,
    #[error("those offsets have been brought back or purged; see `weir group list --deleted`")]
    UnknownDeletion,
    #[error("the group has members, or an open transaction; stop them first")]
    NotEmpty,
    #[error("this client has deleted it before, and may not have heard so; ask again to confirm")]
    MayBeRepeated(Deletion),
    #[error("a member subscribes to this topic; stop it first")]
    Subscribed,
    #[error("the offset's metadata is longer than 4096 bytes")]
    MetadataTooLarge,
    #[error(
        "no commit lowers this group's offsets; use `weir group rewind`, or `weir group alter --allow-rewind`"
    )]
    Backward,
    #[error("the group has changed since its offsets were read; look, and ask again")]
    Changed,
    #[error("an open transaction may yet commit offsets of the group; wait for it, or abort it")]
    InTransaction,
    #[error("the offset is beyond the end of its partition")]
    BeyondEnd,
    #[error("the partition's leader could not be asked where it ends; try again")]
    EndUnknown,
    #[error("a name or a list in the request is too long")]
    TooLong,
    #[error("the group belongs to a shard that was added; look its coordinator up again")]
    OnAnotherShard,
    #[error(
        "this group, or its owner's groups on this shard, are at their size limit; delete some"
    )]
    Full,
    #[error("the shard's log cannot take the change now; try again")]
    Unavailable,
    #[error(transparent)]
    Transaction(TransactionRefusal),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Joined {
    pub generation: GroupGeneration,
    pub protocol_type: String,
    pub protocol: String,
    pub leader: String,
    pub member: String,
    /// Empty except to the leader.
    pub members: Vec<JoinedMember>,
    /// To a static leader that has come back to a stable group. An older client that cannot be
    /// told this assigns anyway, and its assignment is ignored.
    pub skip_assignment: bool,
}

impl Joined {
    /// Roughly what its members take in a response.
    pub fn bytes(&self) -> usize {
        let instance = |it: &JoinedMember| it.instance.as_ref().map_or(0, String::len);
        self.members.iter().map(|it| it.member.len() + instance(it) + it.metadata.len()).sum()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JoinedMember {
    pub member: String,
    pub instance: Option<String>,
    pub metadata: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Synced {
    pub protocol_type: String,
    pub protocol: String,
    pub assignment: Bytes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GroupState {
    Empty,
    PreparingRebalance,
    CompletingRebalance,
    /// A consumer group waits for its targets.
    Assigning,
    /// A consumer group's members are on their way to their targets.
    Reconciling,
    Stable,
    /// There is no such group.
    #[default]
    Dead,
}

impl GroupState {
    /// As Kafka's tools spell it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Empty => "Empty",
            Self::PreparingRebalance => "PreparingRebalance",
            Self::CompletingRebalance => "CompletingRebalance",
            Self::Assigning => "Assigning",
            Self::Reconciling => "Reconciling",
            Self::Stable => "Stable",
            Self::Dead => "Dead",
        }
    }
}

/// The protocol, metadata and assignments are empty unless the group is stable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Description {
    pub state: GroupState,
    pub protocol_type: String,
    pub protocol: String,
    pub members: Vec<DescribedMember>,
    pub counters: GroupCounters,
}

/// What the log has counted for one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupCounters {
    /// A rewind must name it.
    pub last_change: ChangeCount,
    /// The commits of which some offset was not taken, for being lower.
    pub ignored_commits: u64,
}

impl Description {
    /// Roughly what its members take in a response.
    pub fn bytes(&self) -> usize {
        let bytes = |it: &DescribedMember| {
            let names = it.member.len() + it.client_id.len() + it.client_host.len();
            names
                + it.instance.as_ref().map_or(0, String::len)
                + it.metadata.len()
                + it.assignment.len()
        };
        self.members.iter().map(bytes).sum()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DescribedMember {
    pub member: String,
    pub instance: Option<String>,
    pub client_id: String,
    pub client_host: String,
    pub metadata: Bytes,
    pub assignment: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConsumerDescription {
    pub state: GroupState,
    pub epoch: MemberEpoch,
    pub assignor: Assignor,
    pub members: Vec<DescribedConsumer>,
    pub counters: GroupCounters,
}

impl ConsumerDescription {
    /// Roughly what its members take in a response, which lists every partition and names its topic.
    pub fn bytes(&self) -> usize {
        let listed = |set: &PartitionSet| 64 * set.runs().len() + 4 * set.count();
        let bytes = |it: &DescribedConsumer| {
            it.consumer.bytes(&it.member) + listed(&it.consumer.assigned) + listed(&it.target)
        };
        self.members.iter().map(bytes).sum()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DescribedConsumer {
    pub member: Arc<str>,
    pub consumer: Arc<Consumer>,
    pub target: PartitionSet,
}

/// Which protocol a group's members speak, or its last members spoke.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GroupType {
    #[default]
    Classic,
    Consumer,
}

impl GroupType {
    /// As Kafka's tools spell it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Classic => "classic",
            Self::Consumer => "consumer",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupListing {
    pub group: String,
    pub group_type: GroupType,
    pub protocol_type: String,
    pub state: GroupState,
}
