//! Which topics there are, and which broker leads each partition.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{BrokerId, MetadataRequest, MetadataResponse};
use serde::Serialize;
use uuid::Uuid;

use crate::partition::topic_name;
use crate::refusal::{Final, check};
use crate::{Broker, Client, Partition};

/// Weir's own field. A broker then hangs up sooner than answer from a catalog that it knows to be old.
pub const CURRENT_TAG: i32 = 119;

pub struct Topic {
    pub name: String,
    /// Tells it from another of its name.
    pub(crate) id: Uuid,
    pub partitions: BTreeMap<Partition, Placement>,
}

#[derive(Serialize)]
pub struct Placement {
    pub leader: Option<i32>,
    pub replicas: Vec<i32>,
    pub in_sync: Vec<i32>,
}

impl Client {
    /// All that this user may see, by name.
    pub async fn topics(&self) -> Result<Vec<Topic>> {
        let mut topics = self.persist(async |_| self.metadata(None, false).await).await?;
        topics.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(topics)
    }

    pub async fn topic(&self, name: &str) -> Result<Topic> {
        self.one_topic(name, false).await
    }

    /// Fails if the topic has been deleted, even if another has its name.
    pub async fn check_is_same(&self, Topic { name, id, .. }: &Topic) -> Result<()> {
        if self.topic(name).await?.id != *id {
            bail!(Final(format!("{name} has been deleted and created again; nothing was changed")));
        }
        Ok(())
    }

    /// Has the topic created, if the cluster does that on first use.
    pub async fn topic_to_write(&self, name: &str) -> Result<Topic> {
        self.one_topic(name, true).await
    }

    async fn one_topic(&self, name: &str, may_create: bool) -> Result<Topic> {
        let topics = self.persist(async |_| self.metadata(Some(vec![name]), may_create).await);
        topics.await?.pop().context("the broker's answer left the topic out")
    }

    pub(crate) async fn learn_brokers(&self) -> Result<()> {
        self.metadata(Some(Vec::new()), false).await.map(drop)
    }

    /// Sorts `wanted` by the broker to ask.
    pub(crate) async fn by_leader<'a, T>(
        &self,
        wanted: impl Iterator<Item = (&'a Partition, T)>,
    ) -> Result<BTreeMap<Broker, Vec<(&'a Partition, T)>>> {
        let wanted = Vec::from_iter(wanted);
        let is_unknown = |it: &&Partition| !self.known.borrow().leaders.contains_key(it);
        let unknown = wanted.iter().map(|(partition, _)| *partition).filter(is_unknown);
        let mut unknown = Vec::from_iter(unknown.map(|partition| &*partition.topic));
        unknown.dedup();
        if !unknown.is_empty() {
            self.metadata(Some(unknown), false).await?;
        }
        let (known, mut sorted) = (self.known.borrow(), BTreeMap::<_, Vec<_>>::new());
        for (partition, item) in wanted {
            let leader = known.leaders.get(partition).and_then(|id| known.brokers.get(id));
            let leader =
                leader.with_context(|| format!("{partition} has no leader; see `weir status`"))?;
            sorted.entry(leader.clone()).or_default().push((partition, item));
        }
        Ok(sorted)
    }

    async fn metadata(&self, names: Option<Vec<&str>>, may_create: bool) -> Result<Vec<Topic>> {
        let ask = |name| MetadataRequestTopic::default().with_name(Some(topic_name(name)));
        let wants_topics = names.as_ref().is_none_or(|names| !names.is_empty());
        let tag = wants_topics.then(|| (CURRENT_TAG, Default::default()));
        let request = MetadataRequest::default()
            .with_unknown_tagged_fields(tag.into_iter().collect())
            .with_topics(names.map(|names| names.into_iter().map(ask).collect()))
            .with_allow_auto_topic_creation(may_create);
        let response = self.ask_for_metadata(&request).await?;
        let (known, mut topics) = (&mut *self.known.borrow_mut(), Vec::new());
        for topic in response.topics {
            let name = topic.name.unwrap_or_default().to_string();
            if topic.error_code == ResponseError::UnknownTopicOrPartition.code() {
                bail!(Final(format!("there is no topic {name}; see `weir topic list`")));
            }
            check(topic.error_code).with_context(|| format!("topic {name}"))?;
            let numbers = |ids: Vec<BrokerId>| ids.into_iter().map(|id| id.0).collect();
            let mut partitions = BTreeMap::new();
            for it in topic.partitions {
                let partition = Partition::new(&name, it.partition_index);
                let leader = Some(it.leader_id.0).filter(|&id| id >= 0);
                known.leaders.extend(leader.map(|id| (partition.clone(), BrokerId(id))));
                let (replicas, in_sync) = (numbers(it.replica_nodes), numbers(it.isr_nodes));
                partitions.insert(partition, Placement { leader, replicas, in_sync });
            }
            topics.push(Topic { name, id: topic.topic_id, partitions });
        }
        Ok(topics)
    }

    /// Once, of any broker. From then on, the brokers that the answer lists may be asked too.
    pub async fn ask_for_metadata(&self, request: &MetadataRequest) -> Result<MetadataResponse> {
        let response = self.call_any(request).await?;
        let known = &mut *self.known.borrow_mut();
        let listed = response.brokers.iter().map(|it| (it.node_id, Broker::new(&it.host, it.port)));
        known.brokers = listed.collect();
        for broker in known.brokers.values() {
            if !known.candidates.contains(broker) {
                known.candidates.push(broker.clone());
            }
        }
        Ok(response)
    }
}

impl Topic {
    /// These, or all if none is named.
    pub fn select(&self, indexes: &[i32]) -> Result<Vec<Partition>> {
        if indexes.is_empty() {
            return Ok(self.partitions.keys().cloned().collect());
        }
        let (name, last) = (&self.name, self.partitions.len() - 1);
        let select = |&index| {
            let partition = Some(Partition::new(name, index));
            let partition = partition.filter(|it| self.partitions.contains_key(it));
            partition.with_context(|| format!("{name} has only partitions 0 to {last}"))
        };
        indexes.iter().map(select).collect()
    }

    /// The partitions that can be asked anything.
    pub fn led(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter().filter(|(_, it)| it.leader.is_some()).map(|(partition, _)| partition)
    }
}
