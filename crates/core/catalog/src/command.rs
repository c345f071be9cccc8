//! What the catalog can be asked to do, and what it answers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use weir_access::Acl;
use weir_index::{ErasureStep, Fold, Seal, Swept};
use weir_types::{
    BootId, BrokerId, CatalogVersion, ClusterVersion, Generation, Incarnation, Offset, PartitionId,
    ShardId, Timestamp, TopicId,
};

use crate::backlog::{Reveals, Urgency};
use crate::{
    ArchiveSegmentNumber, BrokerInfo, FirstCommit, FirstCommitId, HandOver, MoveId, QuotaEntity,
    QuotaKind, Retention, TopicDeletion, TopicOutline,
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
        /// The process that wrote the seed. Since cluster version 4.
        seeded_by: Option<BootId>,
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
    /// From maintenance: like `RaiseStart`, but it passes over a partition whose retention is no
    /// longer the one that its start was worked out by. Since cluster version 4.
    Expire(Vec<(PartitionId, Offset, Retention)>),
    /// Gives a broker a block of ids to hand out.
    ReserveProducerIds,
    /// Records an uploaded range, if it starts where its shard's history ends.
    Seal(Seal),
    /// Lets a restored cluster take records, past a hole in every partition, and a revived catalog
    /// expire them.
    Resume,
    /// The operator has stopped the transactional applications that ran through that disaster.
    ResumeTransactions {
        held_since: CatalogVersion,
    },
    /// The shard's groups commit offsets in these topics within transactions.
    ListTransactionalInputs {
        shard: ShardId,
        topics: BTreeSet<TopicId>,
        /// With these, it has listed all from before that version.
        completes: Option<CatalogVersion>,
    },
    /// Lists first commits that the shard is about to take, and forgets some that it has sealed.
    ChangeFirstCommits {
        shard: ShardId,
        listed: Vec<FirstCommit>,
        forgotten: Vec<FirstCommitId>,
    },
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
    /// A survivor's, before its `Revive`. Since cluster version 4.
    CloseShard {
        shard: ShardId,
        incarnation: Incarnation,
        by: BrokerId,
    },
    /// The leader's: the revival that closed the shard is called off, and its `Revive` is void.
    ReopenShard {
        shard: ShardId,
        closed_at: CatalogVersion,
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
    /// Since cluster version 6.
    Erase(ErasureStep),
    /// From any broker's compactor. Since cluster version 7.
    Compact(Box<Compaction>),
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
    /// Adds to the producers that go ahead of a hand-over, if there are just `after` chunks so far.
    CarryProducers {
        partition: PartitionId,
        id: MoveId,
        after: u32,
        chunks: Vec<bytes::Bytes>,
    },
    /// The target has the partition, and its producers, in its own log.
    Arrived {
        partition: PartitionId,
        id: MoveId,
    },
    /// A shard's word on a move that is in doubt. With no `arrival`, it is cancelled. Since cluster version 6.
    SettleMove {
        partition: PartitionId,
        id: MoveId,
        arrival: Option<crate::Arrival>,
    },
    Access(weir_access::AccessChange),
    /// Since cluster version 5.
    AlterQuotas {
        entity: QuotaEntity,
        /// `None` removes a quota.
        changes: BTreeMap<QuotaKind, Option<f64>>,
    },
    /// Since cluster version 7.
    AlterGroup {
        /// [`crate::EVERY_GROUP`] for the cluster's default.
        name: String,
        /// `None` removes the setting.
        allows_rewind: Option<bool>,
        /// Whose share a new setting takes. It is not in the envelope, since a revival drops that.
        user: String,
    },
    /// Never takes a later topic of the same name. One that is gone already is passed over.
    DeleteTopicById(TopicId),
    /// For a client that sends a deletion again by itself. It is rejected while the last such
    /// `deletion` is not known to have been answered. Only as `Requested`, so since cluster version 4.
    DeleteTopicOnce {
        name: String,
        deletion: weir_group::Deletion,
    },
    /// Brings a deleted topic back under this name. Like the next two, since cluster version 5.
    UndeleteTopic {
        deletion: TopicDeletion,
        name: String,
    },
    /// Gives a deleted topic up for good.
    PurgeTopic(TopicDeletion),
    /// The leader's: the deletions up to this version had been made by that time.
    DateDeletions {
        through: CatalogVersion,
        at: Timestamp,
    },
    /// The leader's: most clocks have stepped back this far from the highest time that they had reached.
    NoteClockStepBack(std::time::Duration),
    /// A broker's: their clients will not send these again.
    DeletionsAnswered(Vec<weir_group::Deletion>),
    /// Only cluster version 4 proposed it. It is still decoded, and does nothing.
    GrowsIn(BootId),
    /// The leader's: every shard has logged the deletions up to this version, so their names may be
    /// used again.
    FreeNames {
        through: CatalogVersion,
    },
    /// A shard's: it has logged these deletions, and none of its partitions of each topic ends any higher.
    NoteEnds {
        shard: ShardId,
        ends: Vec<(TopicDeletion, Offset)>,
    },
    /// A shard's: it has logged this topic, or its deletion, from a catalog that was then lost.
    RecoverTopic {
        id: TopicId,
        outline: Option<TopicOutline>,
        /// The version of the assignment that had it. Since cluster version 4.
        as_of: Option<CatalogVersion>,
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
    /// A client's or an operator's command, which is rejected if what it assumes has changed.
    Requested {
        /// The version on which it was decided.
        seen: CatalogVersion,
        command: Box<Command>,
        /// `None` for an operator, and where nobody logs in.
        by: Option<Box<weir_access::Requester>>,
        /// New partitions go to these shards only if there is no other.
        avoid: Vec<ShardId>,
        /// The topic that it creates or brings back may have offsets which its name has had before.
        reuses_offsets: bool,
        /// If there are any, it is a link's, and is rejected unless all of them are still linked.
        linked: Vec<TopicId>,
    },
}

impl Command {
    /// Whether the shards and the archive can do without it for a while, as they can without any
    /// client's change.
    pub fn can_wait(&self) -> bool {
        let is_upkeep = matches!(
            self,
            Self::Archived { .. }
                | Self::Fence { .. }
                | Self::Supersede { .. }
                | Self::FreeNames { .. }
                | Self::NoteEnds { .. }
        );
        matches!(self.urgency(), Urgency::Ordinary) && !is_upkeep
    }

    /// Whether it changes topics, users, ACLs or quotas for a client. An operator's command to reshape or mend
    /// the cluster does not.
    pub fn is_client_write(&self) -> bool {
        matches!(
            self.bare(),
            Self::CreateTopic { .. }
                | Self::DeleteTopic { .. }
                | Self::DeleteTopicById(_)
                | Self::DeleteTopicOnce { .. }
                | Self::GrowTopic { .. }
                | Self::AlterTopic { .. }
                | Self::UndeleteTopic { .. }
                | Self::PurgeTopic(_)
                | Self::Access(_)
                | Self::AlterQuotas { .. }
                | Self::AlterGroup { .. }
        ) || matches!((self, self.bare()), (Self::Requested { .. }, Self::RaiseStart(_)))
    }

    /// Who asked for it, unless that is an operator or a super user.
    pub fn limited_user(&self) -> Option<&str> {
        let Self::Requested { by: Some(by), .. } = self else { return None };
        (!by.principal.is_super).then_some(&by.principal.user)
    }

    /// The topic whose outline it may bring into every shard's log.
    pub(crate) fn outlined_topic(&self) -> Option<&str> {
        match self.bare() {
            Self::CreateTopic { name, .. }
            | Self::GrowTopic { name, .. }
            | Self::UndeleteTopic { name, .. }
            | Self::AlterTopic { name, .. } => Some(name),
            _ => None,
        }
    }

    pub(crate) fn urgency(&self) -> Urgency {
        match self.bare() {
            Self::ReserveProducerIds => Urgency::StartsProducers,
            Self::Register { .. }
            | Self::ClaimSeed { .. }
            | Self::Place { .. }
            | Self::Resume
            | Self::ResumeTransactions { .. }
            | Self::Revive { .. }
            | Self::CloseShard { .. }
            | Self::ReopenShard { .. }
            | Self::RecoverTopic { .. }
            | Self::ChooseVoters(_)
            | Self::SplitGroups { .. }
            | Self::CancelMove { .. }
            | Self::SettleMove { .. }
            | Self::HandOver(_) => Urgency::DigsOut,
            Self::Seal(_) => Urgency::Seals,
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

/// The end of a surviving replica's log, after its last cut, as uploaded for a `Revive`. The lost
/// replicas may have cut it elsewhere, so it is recorded only by the step that gives them up.
#[derive(Clone, Debug, Default)]
pub struct FinalSeals {
    /// What the survivor knew to be committed, at its own offsets.
    pub committed: Option<Seal>,
    /// The rest of its log. A later leader may have given those offsets to other records, so these
    /// go after the hole.
    pub uncertain: Option<Seal>,
    /// The closure under which the log ends there. Since cluster version 4.
    pub closed_at: Option<CatalogVersion>,
}

/// The next revisions of some of one topic's compacted prefixes, and what they assume.
#[derive(Clone, Debug)]
pub struct Compaction {
    pub generation: Generation,
    pub settings: crate::TopicSettings,
    /// Sorted by partition.
    pub prefixes: Vec<weir_index::Prefix>,
}

pub(crate) const PRODUCER_ID_BLOCK: u64 = 4096;

/// What an accepted command did.
pub(crate) enum Accepted {
    Unchanged,
    Changed(Outcome, Reveals),
}

impl Accepted {
    pub const DONE: Self = Self::Changed(Outcome::Done, Reveals::Nothing);
}
