//! Turns a client's names for topics and partitions into ours, and back.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use uuid::Uuid;
use weir_catalog::Topic;
use weir_node::View;
use weir_types::{LeaderEpoch, PartitionId, ShardId, TopicId};

use crate::codes::Code;

/// A topic, in the client's words. An id is never taken for a later topic of the same name.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum TopicKey {
    Name(Arc<str>),
    Id(Uuid),
}

impl TopicKey {
    pub fn find<'a>(&self, view: &'a View) -> Option<&'a Topic> {
        match self {
            Self::Name(name) => view.catalog.topic(name),
            Self::Id(id) => topic_by_uuid(view, *id),
        }
    }

    /// The deleted topic that it means, unless the name has meant another since.
    pub fn find_deleted<'a>(&self, view: &'a View) -> Option<&'a Topic> {
        let topic = match self {
            Self::Name(_) if self.find(view).is_some() => None,
            Self::Name(name) => {
                view.catalog.deleted_topics().map(|(_, it)| it).rfind(|it| it.name == **name)
            }
            Self::Id(id) => {
                let topic = view.catalog.stored_topic(topic_id(view, *id)?);
                topic.filter(|it| topic_uuid(view, it.id) == *id)
            }
        };
        topic.filter(|it| it.is_deleted_without_heir())
    }

    /// The name, or the id's bytes.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Name(name) => name.as_bytes(),
            Self::Id(id) => id.as_bytes(),
        }
    }

    pub fn digest(&self) -> u32 {
        digest(self.as_bytes())
    }

    /// What it takes on the wire or in memory, beyond a fixed amount.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Name(name) => name.len(),
            Self::Id(_) => 0,
        }
    }
}

/// Tells most topics apart. A client can choose names that have the same.
#[inline]
pub fn digest(name_or_id: &[u8]) -> u32 {
    FxBuildHasher.hash_one(name_or_id) as u32
}

/// A topic that a request names, or the code for a client that may not use it. That comes first,
/// since whether a name is taken is itself not for everybody to know.
pub struct NamedTopic<'a> {
    pub view: &'a View,
    pub topic: Result<Option<&'a Topic>, Code>,
}

impl NamedTopic<'_> {
    /// `in_doubt` is said in place of "unknown" by a broker that may have missed its creation.
    pub fn partition(&self, index: i32, in_doubt: Code) -> Result<PartitionId, Code> {
        let partition = self.topic.and_then(|topic| locate_at(self.view, topic, index, -1));
        partition.map_err(|code| if is_in_doubt(self.view, code) { in_doubt } else { code })
    }

    /// For a request to the partition's leader, which says what epoch its client believes in.
    pub fn partition_at(&self, index: i32, believed: i32) -> Result<PartitionId, Code> {
        locate_at(self.view, self.topic?, index, believed)
            .map_err(|code| unless_in_doubt(self.view, code))
    }
}

/// For a request to a leader. Some clients give up on a topic that is unknown, so a broker that is not
/// sure sends them to look for its leader.
pub fn unless_in_doubt(view: &View, code: Code) -> Code {
    if is_in_doubt(view, code) { Code::NotLeaderOrFollower } else { code }
}

fn is_in_doubt(view: &View, code: Code) -> bool {
    matches!(code, Code::UnknownTopicOrPartition | Code::UnknownTopicId) && view.may_lack_topics()
}

/// The partition of a topic, if this view knows both.
#[inline]
pub fn locate(topic: Option<&Topic>, index: i32) -> Option<(PartitionId, ShardId)> {
    let (topic, index) = (topic?, u32::try_from(index).ok()?);
    Some((PartitionId::new(topic.id, index), *topic.shards.get(index as usize)?))
}

/// Like [`locate`], for a request that says which leader epoch its client believes in.
pub fn locate_at(
    view: &View,
    topic: Option<&Topic>,
    index: i32,
    believed: i32,
) -> Result<PartitionId, Code> {
    let (partition, shard) = locate(topic, index).ok_or(Code::UnknownTopicOrPartition)?;
    if believed < 0 {
        return Ok(partition);
    }
    let shift = topic.expect("it has the partition").placement_epochs[index as usize].shift;
    match believed.cmp(&epoch(shift.epoch(view.term(shard)))) {
        std::cmp::Ordering::Less => Err(Code::FencedLeaderEpoch),
        std::cmp::Ordering::Equal => Ok(partition),
        std::cmp::Ordering::Greater => Err(Code::UnknownLeaderEpoch),
    }
}

/// A leader epoch must never go back, so it stops at the top rather than wrap.
pub fn epoch(epoch: LeaderEpoch) -> i32 {
    epoch.0.try_into().unwrap_or(i32::MAX)
}

/// Differs between clusters, between a topic and a later one of the same name, and between the names
/// that one topic has had. Clients remember a name's id for as long as that id is accepted.
pub fn topic_uuid(view: &View, topic: TopicId) -> Uuid {
    uuid_of(view, topic, view.catalog.stored_topic(topic).and_then(|it| it.renamed_at))
}

fn uuid_of(view: &View, topic: TopicId, renamed_at: Option<TopicId>) -> Uuid {
    let naming = u64::from(renamed_at.map_or(0, |it| it.0)) << 32;
    // The top bit keeps it clear of the small ids that Kafka reserves.
    Uuid::from_u64_pair(view.catalog.cluster().0, (1 << 63 ^ naming) | u64::from(topic.0))
}

pub fn topic_by_uuid(view: &View, uuid: Uuid) -> Option<&Topic> {
    let topic = view.catalog.topic_by_id(topic_id(view, uuid)?);
    topic.filter(|it| uuid_of(view, it.id, it.renamed_at) == uuid)
}

/// Whether its topic is known to have been deleted or renamed. An id that is newer than the view is not.
pub fn is_former_id(view: &View, uuid: Uuid) -> bool {
    let renamed_at = TopicId(((uuid.as_u64_pair().1 ^ 1 << 63) >> 32) as u32);
    let is_known = |id: TopicId| id.max(renamed_at) < view.catalog.next_topic_id();
    topic_id(view, uuid).is_some_and(is_known)
        && topic_by_uuid(view, uuid).is_none()
        && !view.may_lack_topics()
}

/// `None` if it is another cluster's. The topic may have been deleted, or have another name and id by now.
pub fn topic_id(view: &View, uuid: Uuid) -> Option<TopicId> {
    let (cluster, topic) = uuid.as_u64_pair();
    (cluster == view.catalog.cluster().0).then_some(TopicId(topic as u32))
}

pub fn cluster_id(view: &View) -> String {
    format!("weir-{:016x}", view.catalog.cluster().0)
}
