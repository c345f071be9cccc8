//! What a group's coordinator may ask of the catalog.

use weir_group::KnownTopics;
use weir_types::{CatalogVersion, Offset, PartitionId, TopicId};

use crate::{Catalog, Topic};

impl KnownTopics for Catalog {
    fn named(&self, name: &str) -> Option<TopicId> {
        Some(self.topic(name)?.id)
    }

    fn name_of(&self, topic: TopicId) -> Option<&str> {
        Some(&self.topic_by_id(topic)?.name)
    }

    fn last_name_of(&self, topic: TopicId) -> Option<&str> {
        Some(&self.stored_topic(topic)?.name)
    }

    fn partition_count(&self, topic: TopicId) -> Option<u32> {
        Some(self.topic_by_id(topic)?.shards.len() as u32)
    }

    fn topics_version(&self) -> CatalogVersion {
        self.assignments_version
    }

    fn catalog_version(&self) -> CatalogVersion {
        self.version
    }

    /// After a revival, a shard may yet give back a topic that only the lost catalog knew.
    fn is_purged(&self, topic: TopicId) -> bool {
        topic < self.next_topic_id() && self.stored_topic(topic).is_none() && self.revival.is_none()
    }

    fn can_be_undeleted(&self, topic: TopicId) -> bool {
        self.stored_topic(topic).is_some_and(|it| !it.is_live())
    }

    fn each_deleted(&self, visit: &mut dyn FnMut(&str, TopicId, u32)) {
        self.deleted_topics().for_each(|(_, it)| visit(&it.name, it.id, it.shards.len() as u32));
    }

    fn as_new_as(&self, topic: TopicId) -> TopicId {
        self.stored_topic(topic).map_or(topic, Topic::as_new_as)
    }

    fn named_at(&self, topic: TopicId) -> TopicId {
        self.stored_topic(topic).map_or(topic, Topic::named_at)
    }

    /// A disaster raises the name's floor, since it may have lost a later topic of that name.
    fn continues_from(&self, topic: TopicId) -> Option<Offset> {
        let topic = self.topic_by_id(topic).filter(|it| it.as_new_as() == it.id)?;
        (self.topics.used_names.get(&topic.name)?.floor <= topic.name_floor)
            .then_some(topic.name_floor)
    }

    fn log_start(&self, partition: PartitionId) -> Offset {
        self.start(partition).unwrap_or_default()
    }

    fn allows_rewind(&self, group: &str) -> bool {
        self.rewind_setting(group).or_else(|| self.rewind_setting(crate::EVERY_GROUP)) == Some(true)
    }

    fn next_id(&self) -> TopicId {
        self.next_topic_id()
    }
}
