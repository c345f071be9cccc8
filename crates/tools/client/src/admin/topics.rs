//! Creating, changing and deleting topics.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use futures::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DeleteRecordsRequest, DeleteTopicsRequest,
    DescribeConfigsRequest, IncrementalAlterConfigsRequest,
};
use serde::Serialize;

use crate::client::WORK_WITHIN_MS;
use crate::partition::{by_topic, topic_name};
use crate::refusal::check_explained;
use crate::{Client, Offsets, Topic};

/// Kafka's numbers for kinds of resource, a setting's sources, and two changes to a setting.
const TOPIC: i8 = 2;
pub(crate) const BROKER: i8 = 4;
pub(crate) const GROUP: i8 = 32;
const SET_ON_TOPIC: i8 = 1;
const SET_ON_ALL_BROKERS: i8 = 3;
const SET_ON_GROUP: i8 = 8;
const SET: i8 = 0;
const DELETE: i8 = 1;

#[derive(Serialize)]
pub struct Setting {
    pub name: String,
    pub value: String,
    pub is_default: bool,
}

impl Client {
    /// False if the topic was there already, and is left as it was.
    pub async fn create_topic(
        &self,
        name: &str,
        partitions: Option<i32>,
        settings: &[(String, String)],
    ) -> Result<bool> {
        let setting = |(name, value): (String, String)| {
            CreatableTopicConfig::default().with_name(name.into()).with_value(Some(value.into()))
        };
        let topic = CreatableTopic::default()
            .with_name(topic_name(name))
            .with_num_partitions(partitions.unwrap_or(-1))
            .with_replication_factor(-1)
            .with_configs(settings.iter().cloned().map(setting).collect());
        let request =
            CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(WORK_WITHIN_MS);
        // Asked first, so that a retry can tell its own topic from one that was there before.
        let exists = async || Ok(self.topics().await?.iter().any(|topic| topic.name == name));
        let existed = exists().await?;
        let mut is_new = true;
        let attempt = async |is_retry| {
            for it in self.call_any(&request).await?.topics {
                if it.error_code == ResponseError::TopicAlreadyExists.code() {
                    is_new = is_retry && !existed;
                } else {
                    check_explained(it.error_code, &it.error_message)?;
                }
            }
            Ok(())
        };
        self.change(attempt, exists).await?;
        Ok(is_new)
    }

    /// Never takes a later topic of the same name.
    pub async fn delete_topic(&self, topic: &Topic) -> Result<()> {
        let by_id = DeleteTopicState::default().with_name(None).with_topic_id(topic.id);
        let request =
            DeleteTopicsRequest::default().with_topics(vec![by_id]).with_timeout_ms(WORK_WITHIN_MS);
        let attempt = async |is_retry: bool| {
            for it in self.call_any(&request).await?.responses {
                match check_explained(it.error_code, &it.error_message) {
                    Err(refusal) if refusal.code != ResponseError::UnknownTopicId => bail!(refusal),
                    Err(_) if !is_retry => self.check_is_gone(topic).await?,
                    _ => {}
                }
            }
            Ok(())
        };
        let is_gone = async || Ok(self.topics().await?.iter().all(|it| it.id != topic.id));
        self.change(attempt, is_gone).await
    }

    /// Somebody else has deleted it. That is as good, unless they have created it again.
    async fn check_is_gone(&self, topic: &Topic) -> Result<()> {
        let is_named = self.topics().await?.iter().any(|it| it.name == topic.name);
        if is_named { self.check_is_same(topic).await } else { Ok(()) }
    }

    pub async fn grow_topic(&self, name: &str, partitions: i32) -> Result<()> {
        self.create_partitions(name, partitions, false).await
    }

    /// Fails as [`Self::grow_topic`] would, and changes nothing.
    pub async fn check_growth(&self, name: &str, partitions: i32) -> Result<()> {
        self.create_partitions(name, partitions, true).await
    }

    async fn create_partitions(
        &self,
        name: &str,
        partitions: i32,
        validate_only: bool,
    ) -> Result<()> {
        let topic = CreatePartitionsTopic::default()
            .with_name(topic_name(name))
            .with_count(partitions)
            .with_assignments(None);
        let request = CreatePartitionsRequest::default()
            .with_validate_only(validate_only)
            .with_topics(vec![topic])
            .with_timeout_ms(WORK_WITHIN_MS);
        let attempt = async |_| {
            if self.topic(name).await?.partitions.len() != partitions as usize {
                for it in self.call_any(&request).await?.results {
                    check_explained(it.error_code, &it.error_message)?;
                }
            }
            Ok(())
        };
        self.change(attempt, async || Ok(false)).await
    }

    pub async fn settings(&self, topic: &str) -> Result<Vec<Setting>> {
        self.settings_of(TOPIC, topic).await
    }

    async fn settings_of(&self, kind: i8, name: &str) -> Result<Vec<Setting>> {
        let resource = DescribeConfigsResource::default()
            .with_resource_type(kind)
            .with_resource_name(name.to_owned().into())
            .with_configuration_keys(None);
        let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
        self.persist(async |_| {
            let result = self.call_any(&request).await?.results.pop().unwrap_or_default();
            check_explained(result.error_code, &result.error_message)?;
            let settings = result.configs.into_iter().map(|it| Setting {
                name: it.name.to_string(),
                value: it.value.unwrap_or_default().to_string(),
                is_default: ![SET_ON_TOPIC, SET_ON_ALL_BROKERS, SET_ON_GROUP]
                    .contains(&it.config_source),
            });
            Ok(settings.collect())
        })
        .await
    }

    /// All or none. A setting with no value goes back to its default.
    pub async fn change_settings(
        &self,
        topic: &str,
        changes: impl Iterator<Item = (String, Option<String>)>,
    ) -> Result<()> {
        self.change_settings_of(TOPIC, topic, changes.collect()).await
    }

    pub(crate) async fn change_settings_of(
        &self,
        kind: i8,
        name: &str,
        wanted: Vec<(String, Option<String>)>,
    ) -> Result<()> {
        let changes = wanted.iter().cloned().map(|(name, value)| {
            AlterableConfig::default()
                .with_name(name.into())
                .with_config_operation(if value.is_some() { SET } else { DELETE })
                .with_value(value.map(Into::into))
        });
        let resource = AlterConfigsResource::default()
            .with_resource_type(kind)
            .with_resource_name(name.to_owned().into())
            .with_configs(changes.collect());
        let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
        let attempt = async |_| {
            let result = self.call_any(&request).await?.responses.pop().unwrap_or_default();
            Ok(check_explained(result.error_code, &result.error_message)?)
        };
        let is_done = async || {
            let given = self.settings_of(kind, name).await?.into_iter().filter(|it| !it.is_default);
            let given = BTreeMap::from_iter(given.map(|it| (it.name, it.value)));
            Ok(wanted.iter().all(|(name, value)| given.get(name) == value.as_ref()))
        };
        self.change(attempt, is_done).await
    }

    /// Deletes each partition's records before its offset.
    pub async fn delete_records(&self, starts: &Offsets) -> Result<()> {
        const MESSAGE_TAG: i32 = 119;
        const HELD_BACK: &str = "a group may have to read some of these records again, since its \
            transaction is not yet sealed; ask again in a few minutes. After a restore or a revival, \
            first do what `weir status` says. At cluster version 6, restart the consumers of that \
            topic instead, and allow twenty minutes";
        let entry = |index, &offset| {
            DeleteRecordsPartition::default().with_partition_index(index).with_offset(offset)
        };
        let ask = async |(leader, starts)| {
            let topics = by_topic(starts, entry).map(|(name, it)| {
                DeleteRecordsTopic::default().with_name(name).with_partitions(it)
            });
            let request = DeleteRecordsRequest::default()
                .with_topics(topics.collect())
                .with_timeout_ms(WORK_WITHIN_MS);
            let topics = self.call(&leader, &request).await?.topics;
            let mut results = topics.iter().flat_map(|topic| &topic.partitions);
            anyhow::Ok(results.try_for_each(|it| {
                let is_held =
                    it.error_code == ResponseError::RequestTimedOut.code() && it.low_watermark >= 0;
                let said = it.unknown_tagged_fields.get(&MESSAGE_TAG);
                let said = said.map(|it| String::from_utf8_lossy(it).into_owned().into());
                check_explained(it.error_code, &said.or(is_held.then(|| HELD_BACK.into())))
            })?)
        };
        let ask_all = async |_| {
            join_all(self.by_leader(starts.iter()).await?.into_iter().map(ask))
                .await
                .into_iter()
                .collect()
        };
        self.change(ask_all, async || Ok(false)).await
    }
}
