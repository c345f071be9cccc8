//! Where a topic's partitions go if its name was used before.
//!
//! librdkafka ignores a leader epoch that is lower than it knows for the name. A shard's terms never
//! fall, so each new partition takes the shard and the epoch's shift that its namesake last had.

use std::sync::Arc;

use weir_types::{ShardId, TopicId, crc32c};

use crate::topics::PurgedTopic;
use crate::{Catalog, EpochShift, Topic};

/// The catalog remembers the latest purged topics within both bounds, which is some 50 KB.
const MOST_TOPICS: usize = 1000;
const MOST_PARTITIONS: usize = 10_000;

impl Catalog {
    /// For each partition that a deleted or purged topic of that name had, its place in the latest.
    pub(crate) fn places_of_namesakes(&self, name: &str) -> Vec<(ShardId, EpochShift)> {
        let checksum = crc32c(name.as_bytes());
        let deleted = self.topics.deleted_like(name).filter(|it| it.name == name);
        let purged = self.topics.purged.iter().filter(|it| it.name_checksum == checksum);
        let mut all = Vec::from_iter(deleted.map(remains).chain(purged.cloned()));
        all.sort_by_key(|it| it.id);
        let mut places = Vec::new();
        for namesake in all.iter().rev() {
            places.extend(namesake.places.iter().skip(places.len()));
        }
        places
    }

    pub(crate) fn remember_places(&mut self, id: TopicId) {
        let Some(topic) = self.topics.get(id).map(remains) else { return };
        let purged = Arc::make_mut(&mut Arc::make_mut(&mut self.topics).purged);
        purged.retain(|it| {
            it.name_checksum != topic.name_checksum
                || it.id > topic.id
                || it.places.len() > topic.places.len()
        });
        purged.push_back(topic);
        let mut partitions: usize = purged.iter().map(|it| it.places.len()).sum();
        while purged.len() > MOST_TOPICS || (partitions > MOST_PARTITIONS && purged.len() > 1) {
            partitions -= purged.pop_front().map_or(0, |it| it.places.len());
        }
    }
}

fn remains(topic: &Topic) -> PurgedTopic {
    let shifts = topic.placement_epochs.iter().map(|it| it.shift);
    let places = topic.shards.iter().copied().zip(shifts).collect();
    PurgedTopic { id: topic.named_at(), name_checksum: crc32c(topic.name.as_bytes()), places }
}
