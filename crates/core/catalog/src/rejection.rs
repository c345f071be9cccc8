//! Why the catalog refuses a command.

use weir_access::BadChange;
use weir_index::HistoryRejection;
use weir_types::{BrokerId, ClusterVersion, Generation, Incarnation, Offset, PartitionId, ShardId};

use crate::limits::{
    MAX_GROUP_SETTINGS, MAX_MOVES, MAX_NAMES_HELD_BACK, MAX_PARTITIONS_PER_TOPIC,
    MAX_QUOTA_ENTITIES, MAX_SHARDS, TopicLimits,
};
use crate::{ArchiveSegmentNumber, BadSetting};

/// A rejected command has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("only {registered} of the cluster's {wanted} brokers have started; start the rest")]
    NoShardsYet { registered: usize, wanted: u16 },
    #[error("too many changes wait to be archived; see that the brokers can write to the bucket")]
    BacklogFull,
    #[error(
        "a change to the shard is not archived yet; see that the brokers can write to the bucket"
    )]
    NotArchivedYet,
    #[error(
        "generation {by} was restored from this cluster's bucket, so this one can never seal or \
         take writes again; it has the only copy of the records that it had not sealed, and \
         serves them if most of its brokers run on their own disks: read them out, then stop those. \
         With fewer disks, use `weir read-out`"
    )]
    Fenced { by: Generation },
    #[error(
        "era {0} has no more offsets, epochs or ids for this; copy out what is not sealed, stop the \
         cluster, and run `weir restore --era N` with an N above every era that it has ever had"
    )]
    EraUsedUp(u32),

    #[error("it was changed after this was asked for, so nothing was done; look, and ask again")]
    Outdated,
    #[error(
        "this client has deleted an earlier topic named {0}, and may not have heard so; if you mean \
         the one that has been created since, ask again"
    )]
    MayBeRepeated(String),

    #[error(
        "too many deletions may have gone unanswered; ask again in a few minutes, or delete by id"
    )]
    TooManyUnanswered,

    #[error("topic {0} already exists")]
    TopicExists(String),
    #[error("there is no topic {0}")]
    UnknownTopic(String),
    #[error("that deleted topic has been brought back or purged; see `weir topic list --deleted`")]
    UnknownDeletion,
    #[error("{0:?} cannot name a topic; use 1 to 249 of a-z A-Z 0-9 . _ - (but not . or ..)")]
    BadTopicName(String),
    #[error(
        "{name} collides with topic {other}, since Kafka's tools take . and _ for the same; choose another name"
    )]
    TopicNameCollides { name: String, other: String },
    #[error(
        "cannot go from {has} to {wanted} partitions; ask for more than {has}, and at most \
         {MAX_PARTITIONS_PER_TOPIC}"
    )]
    BadPartitionCount { has: u32, wanted: u32 },
    #[error(
        "a cluster holds {} ({} before cluster version 7); delete some",
        TopicLimits::NEWEST,
        TopicLimits::VERSION_6
    )]
    ClusterFull,
    #[error(transparent)]
    BadSetting(#[from] BadSetting),
    #[error("offset {start} is beyond the end of partition {partition}")]
    StartBeyondEnd { partition: PartitionId, start: Offset },

    #[error("the topic is not linked any more, so a link may change nothing of it")]
    NotLinked,
    #[error(
        "it was removed on Weir, so no link brings it back; if it is meant, run `weir acl create`"
    )]
    AclWasRemoved,
    #[error("Weir cannot tell whether it was removed here; if it is meant, run `weir acl create`")]
    AclMayHaveBeenRemoved,

    #[error("there is no shard {0}")]
    UnknownShard(ShardId),
    #[error("broker {0} has not joined the cluster; start it first")]
    UnknownBroker(BrokerId),
    #[error("a shard needs at least one replica, and each on a broker of its own")]
    BadReplicas,
    #[error("this replica may have existed before, so it must be copied from the others")]
    SeedTaken,
    #[error("shard {shard} is now in incarnation {current}")]
    WrongIncarnation { shard: ShardId, current: Incarnation },
    #[error("the cluster is now in generation {current}")]
    WrongGeneration { current: Generation },
    #[error("the archive's next slot is {next}")]
    WrongSegment { next: ArchiveSegmentNumber },
    #[error(transparent)]
    History(#[from] HistoryRejection),

    #[error("broker {0} was drained and retired; stop it, or run `weir drain --broker {0} --undo`")]
    Retired(BrokerId),
    #[error(
        "broker {broker} runs a build that knows cluster version {knows} but not {needed}; start \
         it on the new build, or drain it if it is gone for good"
    )]
    BrokerTooOld { broker: BrokerId, knows: ClusterVersion, needed: ClusterVersion },
    #[error("broker {0} is not draining, or still holds something")]
    NotDrained(BrokerId),
    #[error("that would leave {staying} brokers for {needed} replicas; add a broker first")]
    TooFewBrokers { staying: usize, needed: usize },
    #[error("a cluster has at most {MAX_SHARDS} shards")]
    TooManyShards,
    #[error("the cluster is read-only after a restore; run `weir resume` first")]
    ReadOnly,
    #[error("there is no partition {0}")]
    UnknownPartition(PartitionId),
    #[error("partition {0} is on its way to another shard; wait for that, or cancel it")]
    AlreadyMoving(PartitionId),
    #[error("at most {MAX_MOVES} partitions move at a time; wait for some to arrive")]
    TooManyMoves,
    #[error("that move of partition {0} has been cancelled, or handed over")]
    NotLeaving(PartitionId),
    #[error(transparent)]
    Access(#[from] BadChange),
    #[error(
        "at most {MAX_QUOTA_ENTITIES} users and client ids have quotas; use a default for the rest"
    )]
    TooManyQuotas,
    #[error(
        "at most {MAX_GROUP_SETTINGS} groups can have a setting, and no user may take all of those; \
         run `weir group alter GROUP --reset` for groups that are gone"
    )]
    TooManyGroupSettings,
    #[error("rewinds can be allowed only after `weir upgrade finish`")]
    CannotRewindYet,

    #[error(
        "a shard has yet to log that the last topic named {0} was deleted; use another name, or \
         see in `weir status` that every shard has a leader that hears the catalog's"
    )]
    NameHeldBack(String),
    #[error(
        "the deletion of the last topic named {0} has yet to reach the bucket; use another name, \
         or see in `weir status` that the bucket answers"
    )]
    DeletionNotArchived(String),
    #[error(
        "another topic has had the name {0}, and its consumers would skip records of this one; \
         choose a new name with --as, or stop those consumers and give --consumers-stopped"
    )]
    NameWasAnothers(String),
    #[error(
        "a shard has yet to log the last {MAX_NAMES_HELD_BACK} deletions of topics; see in `weir status` \
         that every shard has a leader that hears the catalog's"
    )]
    TooManyNamesHeldBack,

    #[error("the catalog was revived on other brokers; connect these to them, and they follow it")]
    Superseded,
    #[error("the shard was reopened meanwhile, so this revival of it is void")]
    RevivalCalledOff,
    #[error(
        "a shard has yet to tell the revived catalog of its newest partitions; see in `weir status` \
         that every shard has a leader that hears the catalog's"
    )]
    AwaitsShards,
    #[error(
        "shard {0} has yet to say whether it took a partition from this one; if it has lost its \
         majority too, revive it first"
    )]
    AwaitsTarget(ShardId),
    #[error(
        "this cluster has a single broker, so broker {0} cannot join; stop broker {0}, or stop the \
         single one and run `weir grow`"
    )]
    SingleBroker(BrokerId),
    #[error("the catalog takes no change until it has 3 voters; see `weir status`")]
    TooFewVoters,
}

impl Rejection {
    /// Whether the same command may succeed later, with nobody doing anything about it.
    pub fn is_retriable(&self) -> bool {
        matches!(
            self,
            Self::NoShardsYet { .. }
                | Self::BacklogFull
                | Self::NotArchivedYet
                | Self::NameHeldBack(_)
                | Self::DeletionNotArchived(_)
                | Self::TooManyNamesHeldBack
                | Self::TooManyUnanswered
                | Self::Superseded
                | Self::RevivalCalledOff
                | Self::AwaitsShards
                | Self::AwaitsTarget(_)
                | Self::TooFewVoters
        )
    }
}
