//! A group's committed offsets, as a tool sees them: it is no member, so it may change them only
//! while there is none.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use kafka_protocol::messages::{
    OffsetCommitRequest, OffsetDeleteRequest, OffsetDeleteResponse, OffsetFetchRequest,
};

use crate::admin::groups::group_id;
use crate::partition::by_topic;
use crate::refusal::check;
use crate::{Client, Offsets, Partition, Topic};

/// From this version a commit names its topics by their ids.
const TOPIC_IDS_FROM: i16 = 10;
/// The metadata by which Weir knows an offset that follows its partition's start.
pub(crate) const LOG_START: &str = "weir:log-start";

impl Client {
    pub async fn committed(&self, group: &str) -> Result<Offsets> {
        let request =
            OffsetFetchRequest::default().with_group_id(group_id(group)).with_topics(None);
        self.persist(async |_| {
            let response = self.call(&self.coordinator(group).await?, &request).await?;
            check(response.error_code)?;
            let mut offsets = Offsets::new();
            for topic in response.topics {
                for it in topic.partitions {
                    check(it.error_code)?;
                    let partition = Partition::new(&topic.name, it.partition_index);
                    offsets.insert(partition, it.committed_offset);
                }
            }
            offsets.retain(|_, offset| *offset >= 0);
            Ok(offsets)
        })
        .await
    }

    /// The offsets are of `topics`, and do not count for later topics of the same names.
    pub async fn commit(&self, group: &str, topics: &[Topic], offsets: &Offsets) -> Result<()> {
        self.persist(async |_| self.commit_once(group, topics, offsets, "", [].into()).await).await
    }

    /// Likewise for offsets that no consumer has reached. If a log start passes one, Weir reads it as that start.
    pub async fn place(&self, group: &str, topics: &[Topic], offsets: &Offsets) -> Result<()> {
        self.persist(async |_| self.commit_once(group, topics, offsets, LOG_START, [].into()).await)
            .await
    }

    pub(crate) async fn commit_once(
        &self,
        group: &str,
        topics: &[Topic],
        offsets: &Offsets,
        metadata: &'static str,
        tagged_fields: BTreeMap<i32, Bytes>,
    ) -> Result<()> {
        let entry = |index, &offset| {
            OffsetCommitRequestPartition::default()
                .with_partition_index(index)
                .with_committed_offset(offset)
                .with_committed_metadata(Some(metadata.into()))
        };
        let named = |name: &str| topics.iter().find(|topic| topic.name == name);
        let entries = by_topic(offsets, entry).map(|(name, partitions)| {
            OffsetCommitRequestTopic::default()
                .with_topic_id(named(&name).map(|topic| topic.id).unwrap_or_default())
                .with_name(name)
                .with_partitions(partitions)
        });
        let request = OffsetCommitRequest::default()
            .with_group_id(group_id(group))
            .with_topics(entries.collect())
            .with_unknown_tagged_fields(tagged_fields);
        let (at, by_id) = (self.coordinator(group).await?, Some(TOPIC_IDS_FROM));
        let is_served = self.serves::<OffsetCommitRequest>(&at, by_id).await?;
        for answer in self.call_at(&at, &request, by_id.filter(|_| is_served)).await?.topics {
            let topic = topics.iter().find(|it| is_served && it.id == answer.topic_id);
            let name = topic.map_or(answer.name.as_str(), |topic| &topic.name);
            for it in &answer.partitions {
                let partition = Partition::new(name, it.partition_index);
                if it.error_code == ResponseError::UnknownTopicId.code()
                    && let Some(topic) = topic
                {
                    self.check_is_same(topic).await?;
                }
                check(it.error_code).with_context(|| format!("cannot commit {partition}"))?;
            }
        }
        Ok(())
    }

    pub async fn delete_commits(&self, group: &str, partitions: &[Partition]) -> Result<()> {
        let entry = |index, ()| OffsetDeleteRequestPartition::default().with_partition_index(index);
        let topics = by_topic(partitions.iter().map(|it| (it, ())), entry).map(|(name, it)| {
            OffsetDeleteRequestTopic::default().with_name(name).with_partitions(it)
        });
        let request = OffsetDeleteRequest::default()
            .with_group_id(group_id(group))
            .with_topics(topics.collect());
        let codes = |response: OffsetDeleteResponse| {
            let results = response.topics.iter().flat_map(|topic| &topic.partitions);
            results.map(|it| it.error_code).chain([response.error_code]).collect()
        };
        let is_done = async || {
            let left = self.committed(group).await?;
            Ok(!partitions.iter().any(|partition| left.contains_key(partition)))
        };
        self.delete_once(group, &request, codes, is_done).await
    }
}
