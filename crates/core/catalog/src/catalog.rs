//! The catalog's state, and what can be read from it.
//!
//! A copy is made after every command, for other threads to read. So every large part is behind
//! an `Arc`, and a command copies only the parts that it changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use immutable_chunkmap::map::Map;
use weir_access::Access;
use weir_group::Split;
use weir_index::{History, RetentionClass};
use weir_types::format::{self, Decoded};
use weir_types::{
    BootId, BrokerId, CatalogVersion, ClusterId, ClusterVersion, Generation, Incarnation,
    LeaderEpoch, LogEnd, LogIndex, Offset, PartitionId, ProducerId, ShardId, Timestamp, TopicId,
};

use crate::Place;
use crate::backlog::Backlog;
use crate::broker::Roles;
use crate::holds::{Holds, TransactionalInputs};
use crate::recent_changes::RecentChanges;
use crate::shards::Progress;
use crate::topics::Topics;
use crate::topics::numbering::Numbering;
use crate::unarchived::Revival;
use crate::{ArchiveSegmentNumber, BrokerInfo, Move, Retention, Revocations, ShardInfo, Topic};

#[derive(Clone, Debug)]
pub struct Catalog {
    pub(crate) founding: Founding,
    /// As it was before any restore: the content of the archive's first segment.
    pub(crate) first_founding: Founding,
    pub(crate) cluster_version: ClusterVersion,
    pub(crate) generation: Generation,
    pub(crate) restored_by: Option<BootId>,
    /// How many disasters' offsets the resumption skips, besides its own. Only version 4 set it.
    pub(crate) unseen_disasters: u32,
    pub(crate) incarnation: Incarnation,
    /// A later incarnation has claimed the archive, so whatever this one did would be lost.
    pub(crate) is_superseded: bool,
    pub(crate) revival: Option<Arc<Revival>>,
    pub(crate) version: CatalogVersion,
    pub(crate) brokers: Arc<BTreeMap<BrokerId, BrokerInfo>>,
    pub(crate) roles: Arc<Roles>,
    pub(crate) shards: Arc<BTreeMap<ShardId, ShardInfo>>,
    /// By shard, placed or not.
    pub(crate) progress: Arc<Vec<Progress>>,
    /// For each restore or revival of a shard, the time after which it may have lost records.
    pub(crate) losses: Arc<BTreeMap<ShardId, BTreeSet<Timestamp>>>,
    /// Oldest first.
    pub(crate) log_ends: Arc<Vec<LogEnd>>,
    pub(crate) topics: Arc<Topics>,
    /// Each with the version that deleted it, until every shard has logged that.
    pub(crate) deleted_names: Map<Arc<str>, CatalogVersion, 32>,
    pub(crate) moves: Arc<BTreeMap<PartitionId, Move>>,
    pub(crate) group_splits: Arc<BTreeMap<ShardId, Split>>,
    pub(crate) history: Arc<History>,
    /// Where the next leader goes on with the search for orphans.
    pub(crate) orphan_search: Option<String>,
    pub(crate) next_producer: ProducerId,
    /// The lower ids were reserved before cluster version 4.
    pub(crate) old_producers_end: ProducerId,
    /// When something last changed that is in every shard's assignment.
    pub(crate) assignments_version: CatalogVersion,
    pub(crate) writes: Writes,
    pub(crate) holds: Holds,
    pub(crate) transactional_inputs: Arc<TransactionalInputs>,
    pub(crate) archive: ArchiveEnd,
    pub(crate) backlog: Arc<Backlog>,
    pub(crate) access: Arc<Access>,
    pub(crate) client_quotas: Arc<crate::ClientQuotas>,
    pub(crate) group_settings: Arc<crate::group_settings::GroupSettings>,
    pub(crate) recent_changes: Arc<RecentChanges>,
    /// Apart, so that no flood of other changes, and no name chosen for its hash, outdates a revocation.
    pub(crate) recent_access_changes: Arc<RecentChanges>,
    pub(crate) revocations: Revocations,
    /// Those that no link may bring back.
    pub(crate) removed_acls: Arc<RecentChanges>,
    pub(crate) unanswered: weir_group::Unanswered,
    pub(crate) clock_step_back: std::time::Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Founding {
    pub cluster: ClusterId,
    /// How many must register before the shards are placed.
    pub brokers: u16,
    /// More may be added.
    pub shards: u16,
    /// The fewest that a shard should have. See [`Catalog::replicas_wanted`].
    pub replicas: u8,
    /// The cluster version that it began with.
    pub version: ClusterVersion,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Writes {
    /// Once that version is archived.
    Allowed(CatalogVersion),
    /// Topics below `first_new` were restored, and need holes.
    AwaitResume {
        first_new: TopicId,
    },
    Fenced {
        by: Generation,
    },
}

/// How far the archive is known to go.
#[derive(Clone, Copy, Debug, Default)]
pub struct ArchiveEnd {
    pub next_segment: ArchiveSegmentNumber,
    pub through: CatalogVersion,
    /// The segment that began this generation, or this incarnation of the catalog.
    pub claim: ArchiveSegmentNumber,
}

impl Catalog {
    pub fn found(founding: Founding) -> Self {
        Self {
            founding,
            first_founding: founding,
            cluster_version: founding.version,
            generation: Generation(0),
            restored_by: None,
            unseen_disasters: 0,
            incarnation: Incarnation(0),
            is_superseded: false,
            revival: None,
            version: CatalogVersion(0),
            brokers: Arc::default(),
            roles: Arc::default(),
            shards: Arc::default(),
            progress: Arc::new(vec![Progress::default(); founding.shards.into()]),
            losses: Arc::default(),
            log_ends: Arc::default(),
            topics: Arc::default(),
            deleted_names: Map::new(),
            moves: Arc::default(),
            group_splits: Arc::default(),
            history: Arc::default(),
            orphan_search: None,
            next_producer: ProducerId(0),
            old_producers_end: ProducerId(0),
            assignments_version: CatalogVersion(0),
            writes: Writes::Allowed(CatalogVersion(0)),
            holds: Holds::default(),
            transactional_inputs: Arc::default(),
            archive: ArchiveEnd::default(),
            backlog: Arc::default(),
            access: Arc::default(),
            client_quotas: Arc::default(),
            group_settings: Arc::default(),
            recent_changes: Arc::default(),
            recent_access_changes: Arc::default(),
            revocations: Revocations::default(),
            removed_acls: Arc::default(),
            unanswered: Default::default(),
            clock_step_back: Default::default(),
        }
    }

    pub fn encode(&self) -> Bytes {
        format::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Decoded<Self> {
        format::decode(bytes)
    }

    /// Rises with every command that changes something.
    pub fn version(&self) -> CatalogVersion {
        self.version
    }

    pub fn cluster(&self) -> ClusterId {
        self.founding.cluster
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// The claim that began this generation, since cluster version 4. Two restores of one archive,
    /// one of them from a copy of the bucket, differ in nothing else.
    pub fn restored_by(&self) -> Option<BootId> {
        self.restored_by
    }

    pub fn founding(&self) -> Founding {
        self.founding
    }

    pub fn brokers(&self) -> &BTreeMap<BrokerId, BrokerInfo> {
        &self.brokers
    }

    /// Empty until the founding number of brokers has registered, after a restore too.
    pub fn shards(&self) -> &BTreeMap<ShardId, ShardInfo> {
        &self.shards
    }

    pub fn topic(&self, name: &str) -> Option<&Topic> {
        self.topics.named(name)
    }

    pub fn next_topic_id(&self) -> TopicId {
        self.topics.next_id
    }

    #[inline]
    pub fn topic_by_id(&self, id: TopicId) -> Option<&Topic> {
        self.stored_topic(id).filter(|it| it.is_live())
    }

    /// The live ones, in order of id.
    pub fn topics(&self) -> impl Iterator<Item = &Topic> {
        self.stored_topics().filter(|it| it.is_live())
    }

    #[inline]
    pub fn shard_of(&self, partition: PartitionId) -> Option<ShardId> {
        self.topic_by_id(partition.topic)?.shards.get(partition.index as usize).copied()
    }

    /// Clients see only the live topics. Whatever keeps records goes by the stored ones, which include
    /// those that are deleted and can still be brought back.
    pub fn stored_topics(&self) -> impl Iterator<Item = &Topic> {
        self.topics.iter()
    }

    #[inline]
    pub fn stored_topic(&self, id: TopicId) -> Option<&Topic> {
        self.topics.get(id)
    }

    pub fn stored_shard_of(&self, partition: PartitionId) -> Option<ShardId> {
        self.topics.get(partition.topic)?.shards.get(partition.index as usize).copied()
    }

    pub fn retention_class(&self, topic: TopicId) -> RetentionClass {
        self.topics.get(topic).map(|it| it.settings.retention_class()).unwrap_or_default()
    }

    /// `None` if the topic is purged.
    pub fn retention(&self, partition: PartitionId) -> Option<Retention> {
        let settings = &self.topics.get(partition.topic)?.settings;
        Some(Retention { age: settings.retention, bytes: settings.retention_bytes })
    }

    /// The log start.
    pub fn start(&self, partition: PartitionId) -> Option<Offset> {
        self.numbering(partition).map(|numbering| numbering.start)
    }

    /// `offset` itself, or the end of the archived hole that it is in.
    pub fn past_holes(&self, partition: PartitionId, offset: Offset) -> Offset {
        self.numbering(partition)
            .map_or(offset, |numbering| numbering.past_holes(offset, self.archive.through))
    }

    /// The lowest offset from which holes lead to the same record as from `offset`.
    pub fn before_holes(&self, partition: PartitionId, offset: Offset) -> Offset {
        let holes =
            self.numbering(partition).into_iter().flat_map(|it| it.shown(self.archive.through));
        let holes = Vec::from_iter(holes);
        holes.iter().rfold(
            offset,
            |at, hole| if (hole.from..=hole.to).contains(&at) { hole.from } else { at },
        )
    }

    /// The partition's archived holes, in order.
    pub fn holes(&self, partition: PartitionId) -> impl Iterator<Item = Range<Offset>> {
        let holes =
            self.numbering(partition).into_iter().flat_map(|it| it.shown(self.archive.through));
        holes.map(|hole| hole.from..hole.to)
    }

    /// Where the first disaster since that leader epoch may have begun to lose the partition's records.
    pub fn first_loss_after(&self, partition: PartitionId, epoch: LeaderEpoch) -> Option<Offset> {
        let mut holes = self.numbering(partition)?.holes.iter();
        holes.find(|hole| hole.next_epoch > epoch).map(|hole| hole.from)
    }

    /// Offsets below this may have been read from a log that is lost, so no end below it is true.
    /// A restored cluster says where its records end until it is resumed.
    pub fn lowest_end(&self, partition: PartitionId) -> Offset {
        self.place_of(partition).map_or(Offset(0), |place| place.lowest_end)
    }

    /// All that a shard checks before each read of the partition. `None` unless its topic is live.
    #[inline]
    pub fn place_of(&self, partition: PartitionId) -> Option<Place> {
        let (topic, index) = (self.topic_by_id(partition.topic)?, partition.index as usize);
        let shard = *topic.shards.get(index)?;
        let floor = self.is_writable().then(|| topic.numberings[index].floor(self.version()));
        let lowest_end = floor.unwrap_or(Offset(0));
        Some(Place { shard, epoch: topic.placement_epochs[index], lowest_end })
    }

    /// Brings into the processor's cache what [`Self::place_of`] will need.
    #[inline]
    pub fn prefetch_place_of(&self, partition: PartitionId) {
        if let Some(topic) = self.stored_topic(partition.topic) {
            let index = partition.index as usize;
            topic.shards.get(index).into_iter().for_each(weir_types::prefetch_whole);
            topic.numberings.get(index).into_iter().for_each(weir_types::prefetch_whole);
            topic.placement_epochs.get(index).into_iter().for_each(weir_types::prefetch_whole);
        }
    }

    /// How many records there are among `offsets`, which must not run past the partition's end.
    pub fn count_records(&self, partition: PartitionId, offsets: Range<Offset>) -> u64 {
        self.numbering(partition)
            .map_or(0, |numbering| numbering.count(offsets, self.archive.through))
    }

    /// The users and the ACLs.
    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn history(&self) -> &Arc<History> {
        &self.history
    }

    /// Where the shard's next `Seal` must start.
    pub fn recorded_end(&self, shard: ShardId) -> LogIndex {
        self.history.recorded_end(shard)
    }

    /// For each shard, a time until which all that it acknowledged is recorded.
    pub fn recorded_until(&self) -> impl Iterator<Item = (ShardId, Option<Timestamp>)> {
        (0..).map(ShardId).zip(self.progress.iter().map(|progress| progress.recorded_until))
    }

    /// False from a restore until `Resume` is archived, and for good once fenced.
    pub fn is_writable(&self) -> bool {
        matches!(self.writes, Writes::Allowed(since) if since <= self.archive.through)
    }

    /// The generation that has taken this cluster's bucket over, if one has.
    pub fn fenced_by(&self) -> Option<Generation> {
        match self.writes {
            Writes::Fenced { by } => Some(by),
            Writes::Allowed(_) | Writes::AwaitResume { .. } => None,
        }
    }

    /// Whether no command waits to be archived.
    pub fn is_archived(&self) -> bool {
        self.backlog.newest().is_none()
    }

    /// The version of the newest command that waits to be archived.
    pub fn newest_unarchived(&self) -> Option<CatalogVersion> {
        self.backlog.newest()
    }

    /// The last change that concerned every shard, such as a topic's creation, growth or deletion.
    pub fn assignments_version(&self) -> CatalogVersion {
        self.assignments_version
    }

    /// The size of the partition's sealed batches, as a fetch returns them. It counts whole roots of
    /// the index, so the oldest of those may have some that retention has released.
    pub fn sealed_bytes(&self, partition: PartitionId) -> u64 {
        let (history, start) = (self.history(), self.start(partition).unwrap_or_default());
        let roots = history.holdings_of(partition).iter().flat_map(|it| history.roots(it.shard));
        let extents = roots.flat_map(|root| root.table.extents_of(partition));
        let compacted_end = history.compacted_end(partition);
        let compacted = history.prefix(partition).into_iter().flat_map(|it| it.table.extents());
        let extents = extents.filter(|extent| extent.end > compacted_end).chain(compacted);
        extents.filter(|extent| extent.end > start).map(|extent| extent.bytes).sum()
    }

    /// What the commands that wait to be archived are charged.
    pub fn unarchived_bytes(&self) -> u64 {
        self.backlog.bytes() as u64
    }

    pub fn archive_end(&self) -> ArchiveEnd {
        self.archive
    }

    /// Where the search for orphans goes on. `None` between two passes.
    pub fn orphan_search(&self) -> Option<&String> {
        self.orphan_search.as_ref()
    }

    /// Also of a shard that is not placed yet.
    pub fn shard_incarnation(&self, shard: ShardId) -> Incarnation {
        self.progress(shard).incarnation
    }

    pub(crate) fn numbering(&self, partition: PartitionId) -> Option<&Numbering> {
        self.topics.numbering(partition)
    }

    pub(crate) fn progress(&self, shard: ShardId) -> Progress {
        self.progress.get(usize::from(shard.0)).copied().unwrap_or_default()
    }

    pub(crate) fn progress_mut(&mut self, shard: ShardId) -> Option<&mut Progress> {
        Arc::make_mut(&mut self.progress).get_mut(usize::from(shard.0))
    }
}
