//! What the catalog can be asked to do, and what it answers.

use std::collections::BTreeSet;
use std::ops::Range;

use weir_access::{Acl, BadChange};
use weir_index::{Fold, HistoryRejection, Seal, Swept};
use weir_types::{
    BrokerId, CatalogVersion, ClusterVersion, Generation, Incarnation, Offset, PartitionId,
    ShardId, TopicId,
};

use crate::backlog::Urgency;
use crate::shards::MAX_SHARDS;
use crate::topics::{MAX_PARTITIONS, MAX_PARTITIONS_PER_TOPIC, MAX_TOPICS};
use crate::{
    ArchiveSegmentNumber, BadSetting, BrokerInfo, FinalSeals, HandOver, MAX_MOVES, MoveId,
    TopicOutline,
};

/// The archive keeps these for good, so what one does may change only with the cluster version.
#[derive(Clone, Debug)]
pub enum Command {
    /// Adds a broker, or changes its addresses. The last of the founding brokers places the shards.
    Register {
        broker: BrokerId,
        info: BrokerInfo,
    },
    /// Asks permission to start a replica of a brand-new log. It is granted once ever: a broker
    /// that seeded twice would forget its votes.
    ClaimSeed {
        shard: ShardId,
        incarnation: Incarnation,
        broker: BrokerId,
    },
    /// Says where a shard's replicas should be, preferred leader first.
    Place {
        shard: ShardId,
        replicas: Vec<BrokerId>,
    },
    CreateTopic {
        name: String,
        partitions: u32,
        settings: Vec<(String, String)>,
        validate_only: bool,
    },
    DeleteTopic {
        name: String,
    },
    /// `partitions` is the new total.
    GrowTopic {
        name: String,
        partitions: u32,
        validate_only: bool,
    },
    AlterTopic {
        name: String,
        /// `None` puts a setting back to its default.
        changes: Vec<(String, Option<String>)>,
        /// Puts every setting that `changes` does not name back to its default.
        replace: bool,
        validate_only: bool,
    },
    /// A start that is already higher stays, and a partition that is gone is passed over. The
    /// proposer checks that no start is beyond its partition's end.
    RaiseStart(Vec<(PartitionId, Offset)>),
    /// Gives a broker a block of ids to hand out.
    ReserveProducerIds,
    /// Records an uploaded range, if it starts where its shard's history ends.
    Seal(Seal),
    /// Lets a restored cluster take records, past a hole in every partition.
    Resume,
    /// Gives up on a shard's log, and starts a new one from what was sealed, past a hole in each of
    /// its partitions.
    Revive {
        shard: ShardId,
        /// The one that is given up, so that asking twice revives once.
        incarnation: Incarnation,
        /// The catalog chooses the replicas from these, or from all brokers if there are none.
        among: BTreeSet<BrokerId>,
        salvage: Box<FinalSeals>,
    },
    /// From maintenance: this segment holds the commands up to `through`.
    Archived {
        segment: ArchiveSegmentNumber,
        through: CatalogVersion,
    },
    /// From maintenance: a later generation has claimed the archive.
    Fence {
        by: Generation,
    },
    /// From maintenance: an index object takes the place of the roots that it was made from.
    Fold(Fold),
    /// From maintenance: what a sweep found has been deleted, and may be forgotten.
    Swept(Swept),
    /// The planner's: who should vote in the catalog's own log.
    ChooseVoters(BTreeSet<BrokerId>),
    /// Has the planner take everything off a broker, and then retire it.
    Drain(BrokerId),
    /// Takes a broker back, whether it is draining or already retired.
    Undrain(BrokerId),
    /// The planner's: this drained broker is no longer one of the cluster's.
    Retire(BrokerId),
    /// Raises the cluster version, if every broker's build knows it.
    Upgrade {
        to: ClusterVersion,
    },
    AddShards {
        /// So that asking twice adds them once.
        total: u16,
        /// As in `Revive`.
        among: BTreeSet<BrokerId>,
    },
    /// Begins to move these partitions. One that is already there, or on its way, is passed over.
    Move {
        partitions: Vec<PartitionId>,
        to: ShardId,
    },
    /// Too late once the partition has been handed over.
    CancelMove {
        partition: PartitionId,
        id: MoveId,
    },
    HandOver(HandOver),
    /// The target has the partition, and its producers, in its own log.
    Arrived {
        partition: PartitionId,
        id: MoveId,
    },
    Access(weir_access::AccessChange),
    /// Never takes a later topic of the same name. One that is gone already is passed over.
    DeleteTopicById(TopicId),
    /// The leader's: every shard has logged the deletions up to this version, so their names may be
    /// used again.
    FreeNames {
        through: CatalogVersion,
    },
    /// A shard's: it has logged this topic, or its deletion, from a catalog that was then lost.
    RecoverTopic {
        id: TopicId,
        outline: Option<TopicOutline>,
    },
    /// From maintenance: this incarnation of the catalog has lost the archive to a later one.
    Supersede {
        incarnation: Incarnation,
    },
    /// From maintenance: how far its search of the bucket has come, or with `None`, that it is over.
    SearchedForOrphans {
        position: Option<String>,
    },
    /// A shard's: its log has passed on the names of groups to shards that were added.
    SplitGroups {
        incarnation: Incarnation,
        split: weir_group::Split,
    },
}

impl Command {
    pub(crate) fn urgency(&self) -> Urgency {
        match self {
            Self::ReserveProducerIds => Urgency::StartsProducers,
            Self::Register { .. }
            | Self::ClaimSeed { .. }
            | Self::Place { .. }
            | Self::Seal(_)
            | Self::Resume
            | Self::Revive { .. }
            | Self::RecoverTopic { .. }
            | Self::ChooseVoters(_)
            | Self::SplitGroups { .. }
            | Self::CancelMove { .. }
            | Self::HandOver(_) => Urgency::DigsOut,
            _ => Urgency::Ordinary,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Done, or already so, or (under `validate_only`) it could be done.
    Done,
    SeedGranted,
    Created(TopicId),
    ProducerIds(Range<u64>),
    /// With the ACLs that were removed.
    AccessChanged(Vec<Acl>),
}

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
         take writes again; it still serves the records that it had not sealed, and has the only \
         copy: read them out, then stop this cluster's brokers"
    )]
    Fenced { by: Generation },

    #[error("topic {0} already exists")]
    TopicExists(String),
    #[error("there is no topic {0}")]
    UnknownTopic(String),
    #[error("{0:?} cannot name a topic; use 1 to 249 of a-z A-Z 0-9 . _ - (but not . or ..)")]
    BadTopicName(String),
    #[error(
        "cannot go from {has} to {wanted} partitions; ask for more than {has}, and at most \
         {MAX_PARTITIONS_PER_TOPIC}"
    )]
    BadPartitionCount { has: u32, wanted: u32 },
    #[error("a cluster holds {MAX_TOPICS} topics and {MAX_PARTITIONS} partitions; delete some")]
    ClusterFull,
    #[error(transparent)]
    BadSetting(#[from] BadSetting),
    #[error("offset {start} is beyond the end of partition {partition}")]
    StartBeyondEnd { partition: PartitionId, start: Offset },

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
        "a shard has yet to log that the last topic named {0} was deleted; use another name, or \
         see in `weir status` that every shard has a leader that hears the catalog's"
    )]
    NameHeldBack(String),
    #[error(
        "a shard has yet to log the last {MAX_TOPICS} deletions of topics; see in `weir status` \
         that every shard has a leader that hears the catalog's"
    )]
    TooManyNamesHeldBack,

    #[error("the catalog was revived on other brokers; connect these to them, and they follow it")]
    Superseded,
    #[error(
        "a shard has yet to tell the revived catalog of its newest partitions; see in `weir status` \
         that every shard has a leader that hears the catalog's"
    )]
    AwaitsShards,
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
                | Self::TooManyNamesHeldBack
                | Self::Superseded
                | Self::AwaitsShards
        )
    }
}
