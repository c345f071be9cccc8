//! What a coordinator puts in its shard's log, and what comes of it.

use std::sync::Arc;
use std::time::Duration;

use weir_types::{CatalogVersion, PartitionId, ProducerEpoch, ShardId, Timestamp, TopicId};

use crate::{
    Committed, ConsumersChange, Deletion, DeletionId, GroupMetadata, GroupRefusal, PersistentMap,
    Split,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupChange {
    Commit {
        group: String,
        charge: Charge,
        from_member: bool,
        lower: LowerCommits,
        offsets: Vec<(PartitionId, Committed)>,
    },
    /// They are pending until this producer's transaction ends. Since cluster version 5.
    CommitInTransaction {
        group: String,
        charge: Charge,
        instance: ProducerEpoch,
        lower: LowerCommits,
        offsets: Vec<(PartitionId, Committed)>,
    },
    /// Lowers all of these offsets, or none if the group has changed since `as_of`. Since cluster version 7.
    Rewind {
        group: String,
        as_of: ChangeCount,
        offsets: Vec<(PartitionId, Committed)>,
    },
    GroupMetadata {
        group: String,
        charge: Charge,
        group_metadata: Arc<GroupMetadata>,
    },
    Consumers {
        group: String,
        charge: Charge,
        change: ConsumersChange,
    },
    Delete {
        group: String,
    },
    DeleteOffsets {
        group: String,
        partitions: Vec<PartitionId>,
    },
    /// Deletes these offsets, or without a list the group, unless that may be a repeat.
    DeleteOnce {
        group: String,
        partitions: Option<Vec<PartitionId>>,
        deletion: Deletion,
        /// How many deletions may be unanswered.
        most: usize,
    },
    /// Deletes these offsets, or without a list the group, so that they can be brought back. Like the
    /// next four, since cluster version 5.
    DeleteAndKeep {
        group: String,
        partitions: Option<Vec<PartitionId>>,
        /// These two are as in `DeleteOnce`, for a client that may send it again by itself.
        once: Option<Deletion>,
        most: usize,
        /// The leader's. It is 0 before cluster version 6.
        catalog_version: CatalogVersion,
    },
    /// Keeps the group's offsets in a deleted topic until that is back, or is purged.
    SetAside {
        group: String,
        topic: TopicId,
    },
    Undelete {
        group: String,
        id: DeletionId,
    },
    Purge(Vec<DeletionId>),
    /// The deletions up to this one had been made by that time.
    DateDeletions {
        through: DeletionId,
        at: Timestamp,
    },
    /// Their clients will not repeat these.
    DeletionsAnswered(Vec<Deletion>),
    /// Drops these offsets, or without a list all, unless the group has been used after `as_of`.
    /// Only earlier builds propose a list.
    Expire {
        group: String,
        as_of: ChangeCount,
        partitions: Option<Vec<PartitionId>>,
    },
    /// At least this long has passed since the last tick. It is the groups' only clock (I1).
    Tick(Duration),
    /// The cluster has grown to so many shards. This one keeps its groups, and passes other names on.
    Split {
        shard: ShardId,
        shards: u16,
    },
    /// The catalog has this split from a log that was lost before the split was sealed.
    AdoptSplit(Split),
    /// The groups have grown too large to lose a deleted topic's offsets in one step. From here on
    /// the leader proposes that, a few at a time.
    KeepDeletedTopics,
    /// The groups that exist may grow to this weight from now on, even if their limit falls.
    KeepRoom(usize),
    /// Replaces those that the group had.
    Absences {
        group: String,
        absences: Absences,
    },
    /// Likewise.
    Delays {
        group: String,
        delays: Delays,
        in_assigning: Delays,
    },
}

/// What becomes of an offset that is below the group's own. The leader decides by its catalog, and
/// puts that in the entry (I1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LowerCommits {
    /// For an offset that no client has sent, such as a partition's start. The only choice at cluster version 6.
    #[default]
    Refused,
    /// The group does not allow rewinds.
    RefusedAndCounted,
    /// The group allows rewinds. Of two commits the later in the log wins, as in Kafka.
    Taken,
}

/// The members that have been told to act, and for how long in all.
pub type Delays = PersistentMap<Arc<str>, Duration>;

/// The members that have not been heard since a change of coordinator, and what is left of their
/// sessions.
pub type Absences = PersistentMap<Arc<str>, Duration>;

/// Who pays for a change that may take room, and how much there is. The leader puts the limit in
/// the log, so that replicas with unlike disks refuse the same changes (I1).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Charge {
    /// Becomes the group's owner, if the group is new.
    pub user: String,
    /// What the groups of this shard may weigh together.
    pub limit: usize,
}

/// How many commits and metadata writes a shard's groups had taken at some point of its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChangeCount(pub u64);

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

impl GroupChange {
    /// Whether a client has asked to commit, delete or bring back offsets.
    pub fn changes_offsets(&self) -> bool {
        matches!(
            self,
            Self::Commit { .. }
                | Self::CommitInTransaction { .. }
                | Self::Rewind { .. }
                | Self::Delete { .. }
                | Self::DeleteOffsets { .. }
                | Self::DeleteOnce { .. }
                | Self::DeleteAndKeep { .. }
                | Self::Undelete { .. }
                | Self::Purge(_)
        )
    }

    /// Whether it may take milliseconds to encode.
    pub fn is_large(&self) -> bool {
        matches!(self, Self::GroupMetadata { group_metadata, .. } if group_metadata.weight() > 128 << 10)
    }
}

impl Default for Charge {
    fn default() -> Self {
        Self { user: String::new(), limit: crate::limits::stored_bytes(u64::MAX) }
    }
}
