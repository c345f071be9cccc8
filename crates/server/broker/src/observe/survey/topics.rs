//! The page's answers about topics and partitions.

use std::collections::HashMap;

use serde::Serialize;
use weir_catalog::Topic;
use weir_types::{BrokerId, Offset, PartitionId, ShardId, TopicId};

use super::listing::{Asked, Listing, Row};
use super::{Rates, Survey};

#[derive(Serialize)]
pub(super) struct TopicRow {
    name: String,
    partitions: usize,
    leaderless: usize,
    retention_s: Option<u64>,
    records: u64,
    sealed_bytes: u64,
    records_per_s: Option<f64>,
    produced_per_s: Option<f64>,
    fetched_per_s: Option<f64>,
}

#[derive(Serialize)]
pub(super) struct TopicPage {
    #[serde(flatten)]
    row: TopicRow,
    /// Those that have an effect, and those that somebody has set.
    settings: Vec<SettingRow>,
}

#[derive(Serialize)]
struct SettingRow {
    name: &'static str,
    value: String,
    is_default: bool,
    has_effect: bool,
}

#[derive(Serialize)]
pub(super) struct PartitionRow {
    topic: String,
    index: u32,
    shard: ShardId,
    start: Offset,
    /// Its records below this have been compacted.
    compacted_end: Offset,
    sealed_end: Offset,
    /// `None` if its leader has not answered.
    end: Option<Offset>,
    records: u64,
    unsealed_records: u64,
    sealed_bytes: u64,
    records_per_s: Option<f64>,
}

impl Survey {
    pub(super) fn topics(&self, asked: &Asked) -> Listing<TopicRow> {
        let topics = self.topics_by_name().into_iter().filter(|topic| asked.matches(&topic.name));
        asked.list(topics.map(|topic| self.topic_row(topic)).collect())
    }

    pub(super) fn topic(&self, asked: &Asked) -> Option<TopicPage> {
        let topic = self.view.catalog.topic(asked.topic.as_ref()?)?;
        let settings = topic.settings.describe(self.view.catalog.cluster_version());
        let settings = settings.filter(|it| it.has_effect || !it.is_default).map(|it| SettingRow {
            name: it.name,
            value: it.value.into(),
            is_default: it.is_default,
            has_effect: it.has_effect,
        });
        Some(TopicPage { row: self.topic_row(topic), settings: settings.collect() })
    }

    /// A partition is searched for as `topic/index`.
    pub(super) fn partitions(&self, asked: &Asked) -> Listing<PartitionRow> {
        let is = |wanted: Option<BrokerId>, shard| {
            wanted
                .is_none_or(|it| self.view.leader(shard).is_some_and(|leader| leader.broker == it))
        };
        let mut rows = Vec::new();
        for topic in self.topics_by_name() {
            if asked.topic.as_ref().is_some_and(|name| *name != topic.name) {
                continue;
            }
            let wanted =
                topic.partitions().zip(topic.shards.iter().copied()).filter(|&(id, shard)| {
                    asked.partition.is_none_or(|index| index == id.index)
                        && asked.shard.is_none_or(|it| it == shard)
                        && is(asked.broker, shard)
                        && asked.matches(&format!("{}/{}", topic.name, id.index))
                });
            rows.extend(wanted.map(|(id, shard)| self.partition_row(topic, id, shard)));
        }
        asked.list(rows)
    }

    fn topics_by_name(&self) -> Vec<&Topic> {
        let mut topics = Vec::from_iter(self.view.catalog.topics());
        topics.sort_unstable_by_key(|topic| &topic.name);
        topics
    }

    fn topic_row(&self, topic: &Topic) -> TopicRow {
        let rate = |of: fn(&Rates) -> &HashMap<TopicId, f64>| {
            Some(of(self.rates.as_ref()?).get(&topic.id).copied().unwrap_or(0.0))
        };
        let records = topic.partitions().map(|id| self.ends.after(id, Offset(0)));
        TopicRow {
            name: topic.name.clone(),
            partitions: topic.shards.len(),
            leaderless: topic.shards.iter().filter(|&&it| self.view.leader(it).is_none()).count(),
            retention_s: topic.settings.retention.map(|kept| kept.as_secs()),
            records: records.fold(0, u64::saturating_add),
            sealed_bytes: self.sealed.by_topic.get(&topic.id).copied().unwrap_or(0),
            records_per_s: topic
                .partitions()
                .filter_map(|id| self.records_per_s(id))
                .reduce(|a, b| a + b),
            produced_per_s: rate(|it| &it.produced_bytes),
            fetched_per_s: rate(|it| &it.fetched_bytes),
        }
    }

    fn partition_row(&self, topic: &Topic, id: PartitionId, shard: ShardId) -> PartitionRow {
        let sealed_end = self.view.catalog.history().sealed_end(id);
        PartitionRow {
            topic: topic.name.clone(),
            index: id.index,
            shard,
            start: self.view.catalog.start(id).unwrap_or_default(),
            compacted_end: self.view.catalog.history().compacted_end(id),
            sealed_end,
            end: self.ends.heard(id),
            records: self.ends.after(id, Offset(0)),
            unsealed_records: self.ends.after(id, sealed_end),
            sealed_bytes: self.sealed.by_partition.get(&id).copied().unwrap_or(0),
            records_per_s: self.records_per_s(id),
        }
    }

    fn records_per_s(&self, partition: PartitionId) -> Option<f64> {
        self.rates.as_ref()?.records.get(&partition).copied()
    }
}

impl Row for TopicRow {
    fn figure(&self, column: &str) -> Option<f64> {
        match column {
            "partitions" => Some(self.partitions as f64),
            "retention_s" => Some(self.retention_s.unwrap_or(u64::MAX) as f64),
            "records" => Some(self.records as f64),
            "sealed_bytes" => Some(self.sealed_bytes as f64),
            "records_per_s" => self.records_per_s,
            "produced_per_s" => self.produced_per_s,
            "fetched_per_s" => self.fetched_per_s,
            _ => None,
        }
    }
}

impl Row for PartitionRow {
    fn figure(&self, column: &str) -> Option<f64> {
        match column {
            "shard" => Some(self.shard.0.into()),
            "records" => Some(self.records as f64),
            "sealed_bytes" => Some(self.sealed_bytes as f64),
            "records_per_s" => self.records_per_s,
            _ => None,
        }
    }
}
