//! All that a shard needs from the catalog.
//!
//! Local copies of the catalog lag, each by its own amount, so a shard's state machine never looks
//! at one. Its leader copies the assignment into the shard's log whenever it changes (I1).

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_types::{
    CatalogVersion, Generation, Incarnation, LogIndex, Offset, PartitionId, ShardId, TopicId,
};

use crate::{
    Catalog, Move, MoveId, Opening, PlacementEpoch, Topic, UnarchivedArrivals, UnarchivedTopics,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardAssignment {
    /// When it last changed.
    pub version: CatalogVersion,
    /// An assignment holds for this incarnation alone. A shard that was seeded from a checkpoint
    /// finds its predecessor's assignment there, and must take no records until it has one of its
    /// own.
    pub incarnation: Incarnation,
    /// How far the shard's log is recorded and archived.
    pub sealed: LogIndex,
    /// A partition that was frozen up to here may be handed over, though that is not yet archived.
    pub recorded: LogIndex,
    pub writable: bool,
    /// Every live topic, sorted: a shard's groups commit offsets for partitions of any shard.
    pub topics: Vec<TopicId>,
    /// Those that can still be brought back, sorted. Their partitions stay, but serve no client.
    pub deleted_topics: Vec<TopicId>,
    /// See [`Catalog::last_undeletion`].
    pub last_undeletion: CatalogVersion,
    /// This shard's partitions, sorted.
    pub partitions: Vec<PartitionAssignment>,
    /// Those of them that are moving.
    pub move_roles: BTreeMap<PartitionId, MoveRole>,
    /// What the shard would have to give back if the catalog were lost now. Nearly always empty.
    pub unarchived: UnarchivedTopics,
    /// Likewise.
    pub unarchived_arrivals: UnarchivedArrivals,
    /// The catalog has been revived or restored. A partition that was given back after an upgrade, or
    /// restored from a copy, may have higher leader epochs than before, and is the same for all that.
    pub may_shift_epochs: bool,
    /// From here on the shard keeps a digest of its log, which its seals repeat. Since cluster version 4.
    pub keeps_log_digest: bool,
    /// From here on the shard keeps its producers in a table from which none is evicted.
    pub has_producer_table: bool,
    /// It was made before cluster version 6, so no log may begin with it.
    pub is_too_old: bool,
    /// From here on the shard applies its log by the rules of cluster version 7.
    pub is_at_version_7: bool,
    /// Likewise for cluster version 8.
    pub is_at_version_8: bool,
    /// `None` for a whole one, as the catalog gives them. Since cluster version 4.
    pub amends: Option<Amendment>,
}

/// What an assignment takes away from the one before. It lists only what is new or has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Amendment {
    /// The version of the one before.
    pub of: CatalogVersion,
    /// Sorted. Their partitions go with them.
    pub purged_topics: Vec<TopicId>,
    /// Sorted. Those of other topics that are no longer this shard's.
    pub lost_partitions: Vec<PartitionId>,
    /// Those that are no longer among the unarchived.
    pub archived_topics: Vec<TopicId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MoveRole {
    Leaving(MoveId),
    /// With the producers that the source knew.
    Arriving(Bytes),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartitionAssignment {
    pub id: PartitionId,
    /// The log start.
    pub start: Offset,
    /// The next offset is at least this: the end of the last archived hole.
    pub floor: Offset,
    pub placement_epoch: PlacementEpoch,
}

impl Catalog {
    pub fn assignment(&self, shard: ShardId) -> ShardAssignment {
        let all = Vec::from_iter(self.stored_topics());
        self.assignment_among(shard, &all, self.outlines_of(self.backlog.changed_topics()))
    }

    /// What it would be if there were no other topics than these, which are sorted.
    pub(crate) fn assignment_among(
        &self,
        shard: ShardId,
        among: &[&Topic],
        unarchived: UnarchivedTopics,
    ) -> ShardAssignment {
        let archived = self.archive.through;
        let progress = self.progress(shard);
        let ids = |is_live| among.iter().filter(move |it| it.is_live() == is_live).map(|it| it.id);
        ShardAssignment {
            version: self.assignment_version(shard),
            incarnation: progress.incarnation,
            sealed: progress.sealed,
            recorded: self.recorded_for_moves(shard),
            writable: self.is_writable() && progress.began <= archived,
            topics: ids(true).collect(),
            deleted_topics: ids(false).collect(),
            last_undeletion: self.last_undeletion(),
            partitions: self.partition_assignments(shard, among),
            move_roles: self.move_roles(shard),
            unarchived,
            unarchived_arrivals: self.unarchived_arrivals(shard),
            may_shift_epochs: self.revival.is_some() || self.generation > Generation(0),
            keeps_log_digest: true,
            has_producer_table: true,
            is_too_old: false,
            is_at_version_7: self.cluster_version.has_seventh_ledger_rules(),
            is_at_version_8: self.cluster_version.has_eighth_ledger_rules(),
            amends: None,
        }
    }

    /// How far the log of this incarnation is recorded and archived, as its assignment would say.
    pub fn sealed_through(&self, shard: ShardId, incarnation: Incarnation) -> Option<LogIndex> {
        let progress = self.progress(shard);
        (progress.incarnation == incarnation).then_some(progress.sealed)
    }

    /// Until then a revival of the shard can be lost with the catalog.
    pub fn is_incarnation_archived(&self, shard: ShardId) -> bool {
        self.progress(shard).began <= self.archive.through
    }

    /// When that shard's assignment last changed, without building it.
    pub fn assignment_version(&self, shard: ShardId) -> CatalogVersion {
        self.progress(shard).assignment_version.max(self.assignments_version)
    }

    /// Notes that this shard's assignment has changed, so that its leader copies it again.
    pub(crate) fn rebrief(&mut self, shard: ShardId, version: CatalogVersion) {
        if let Some(progress) = self.progress_mut(shard) {
            progress.assignment_version = version;
        }
    }

    fn partition_assignments(&self, shard: ShardId, among: &[&Topic]) -> Vec<PartitionAssignment> {
        let mut assignments = Vec::new();
        for topic in among {
            for (id, (&on, &placement_epoch)) in
                topic.partitions().zip(topic.shards.iter().zip(&topic.placement_epochs))
            {
                let (on, placement_epoch) =
                    self.untold_hand_over(id, shard).unwrap_or((on, placement_epoch));
                if on != shard {
                    continue;
                }
                let numbering = &topic.numberings[id.index as usize];
                assignments.push(PartitionAssignment {
                    id,
                    start: numbering.start,
                    floor: numbering.floor(self.archive.through),
                    placement_epoch,
                });
            }
        }
        assignments
    }

    /// Where the partition was, if that shard is not yet to hear of its hand-over.
    fn untold_hand_over(
        &self,
        partition: PartitionId,
        shard: ShardId,
    ) -> Option<(ShardId, PlacementEpoch)> {
        self.unarchived_hand_over(partition).filter(|_| !self.opens_at_once(partition, shard))
    }

    /// The source hears of a move once it is archived.
    fn move_roles(&self, shard: ShardId) -> BTreeMap<PartitionId, MoveRole> {
        let mut move_roles = BTreeMap::new();
        for (&partition, Move { id, from, to, producers, opening, .. }) in self.moves.iter() {
            let is_told = id.0 <= self.archive.through && *opening != Opening::Queued;
            let role = match producers
                .as_ref()
                .filter(|_| self.untold_hand_over(partition, shard).is_none())
            {
                None if *from == shard && is_told => MoveRole::Leaving(*id),
                Some(producers) if *to == shard => MoveRole::Arriving(producers.clone()),
                _ => continue,
            };
            move_roles.insert(partition, role);
        }
        move_roles
    }
}
