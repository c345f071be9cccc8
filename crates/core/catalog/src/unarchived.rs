//! What a revival needs in order to get back the changes that were not yet archived.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::{CatalogVersion, Offset, ShardId, TopicId};

use crate::{EpochShift, Lifecycle, Topic, TopicSettings};

/// Kept from a revival until every shard has logged an assignment of the revived catalog.
#[derive(Clone, Debug)]
pub(crate) struct Revival {
    /// These differ if the catalog was revived again meanwhile.
    pub earliest: CatalogVersion,
    pub latest: CatalogVersion,
    /// A lost command may have created this topic, or any later one.
    pub first_lost: TopicId,
    /// Those of them that are known to be purged, and that a late shard must not bring back.
    pub deleted: BTreeSet<TopicId>,
}

/// The topics that were created, grown, deleted, brought back or purged (`None`) by commands that are
/// not yet archived.
pub type UnarchivedTopics = BTreeMap<TopicId, Option<TopicOutline>>;

/// Enough to create a topic again, around the records that its shards hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicOutline {
    pub(crate) name: String,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) renamed_at: Option<TopicId>,
    pub(crate) settings: TopicSettings,
    pub(crate) name_floor: Offset,
    /// Each partition's shard, and how far above that its first offset is.
    pub(crate) partitions: Vec<(ShardId, Offset)>,
    /// Each one's, which it may have from a namesake. Empty if all are 0, and before cluster version 6.
    pub(crate) shifts: Vec<EpochShift>,
}

impl TopicOutline {
    pub(crate) fn of(topic: &Topic) -> Self {
        let firsts = topic.numberings.iter().map(|numbering| numbering.first(topic.name_floor));
        let partitions = topic.shards.iter().copied().zip(firsts).collect();
        let (name, lifecycle) = (topic.name.clone(), topic.lifecycle.clone());
        Self {
            name,
            lifecycle,
            renamed_at: topic.renamed_at,
            settings: topic.settings.clone(),
            name_floor: topic.name_floor,
            partitions,
            shifts: Vec::new(),
        }
    }

    pub(crate) fn with_shifts(topic: &Topic) -> Self {
        let mut shifts = Vec::from_iter(topic.placement_epochs.iter().map(|it| it.shift));
        if shifts.iter().all(|&it| it == EpochShift(0)) {
            shifts.clear();
        }
        Self { shifts, ..Self::of(topic) }
    }
}
