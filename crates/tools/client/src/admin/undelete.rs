//! Deleted topics and offsets, which Weir keeps for a time. PROTOCOL.md describes the request.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::DeleteTopicsRequest;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::client::WORK_WITHIN_MS;
use crate::refusal::{Final, Refusal, check_explained};
use crate::{Broker, Client, Topic};

const UNDELETE_TAG: i32 = 120;

/// A name can be deleted many times, and each time has its own id.
#[derive(Serialize, Deserialize)]
pub struct Deletion<T> {
    pub id: u64,
    pub name: String,
    /// `None` for the first moment.
    pub deleted_at_ms: Option<i64>,
    #[serde(flatten)]
    pub of: T,
}

#[derive(Serialize, Deserialize)]
pub struct DeletedTopic {
    topic_id: String,
    pub partitions: usize,
}

#[derive(Serialize, Deserialize)]
pub struct DeletedGroup {
    pub offsets: usize,
    pub topics: Vec<String>,
}

#[derive(Deserialize)]
struct Answer {
    error_code: i16,
    error_message: String,
    topics: Vec<Deletion<DeletedTopic>>,
    groups: Vec<Deletion<DeletedGroup>>,
    shard_count: u16,
    listed_shards: Vec<u16>,
}

impl DeletedTopic {
    fn is(&self, topic: &Topic) -> bool {
        self.topic_id.parse().is_ok_and(|id| lasting_part(id) == lasting_part(topic.id))
    }
}

/// Under another name, a topic keeps only the first 64 bits of its id and the last 32.
fn lasting_part(id: uuid::Uuid) -> (u64, u32) {
    (id.as_u64_pair().0, id.as_u128() as u32)
}

impl Client {
    /// All that this user may see, oldest first.
    pub async fn deleted_topics(&self) -> Result<Vec<Deletion<DeletedTopic>>> {
        let list = async |_| self.ask(&self.responsive().await?, &json!("list_topics")).await;
        Ok(self.persist(list).await?.topics)
    }

    pub async fn undelete_topic(
        &self,
        deletion: &Deletion<DeletedTopic>,
        name: &str,
        consumers_stopped: bool,
    ) -> Result<()> {
        let mut asked = json!({"undelete_topic": {"id": deletion.id, "name": name}});
        if consumers_stopped {
            asked["undelete_topic"]["consumers_stopped"] = true.into();
        }
        let is_back = |it: &Topic| it.name == name && deletion.of.is(it);
        let is_done = async || Ok(self.topics().await?.iter().any(is_back));
        self.settle(async || self.responsive().await, &asked, is_done).await
    }

    pub async fn purge_topic(&self, deletion: &Deletion<DeletedTopic>) -> Result<()> {
        let asked = json!({"purge_topic": {"id": deletion.id}});
        let is_done = async || Ok(!self.topics().await?.iter().any(|it| deletion.of.is(it)));
        self.settle(async || self.responsive().await, &asked, is_done).await
    }

    /// All that this user may see, by name and then oldest first.
    pub async fn deleted_groups(&self) -> Result<Vec<Deletion<DeletedGroup>>> {
        let asked = json!("list_groups");
        self.persist(async |_| {
            self.learn_brokers().await?;
            let brokers = self.known.borrow().brokers.clone();
            let answers = try_join_all(brokers.values().map(|it| self.ask(it, &asked))).await?;
            let listed = BTreeSet::from_iter(answers.iter().flat_map(|it| &it.listed_shards));
            ensure!(
                answers.iter().flat_map(|it| 0..it.shard_count).all(|it| listed.contains(&it)),
                "some groups have no coordinator that answers; see `weir status`"
            );
            let all = answers.into_iter().flat_map(|it| it.groups);
            let by_name = BTreeMap::from_iter(all.map(|it| ((it.name.clone(), it.id), it)));
            Ok(by_name.into_values().collect())
        })
        .await
    }

    pub async fn undelete_group(&self, deletion: &Deletion<DeletedGroup>) -> Result<()> {
        self.settle_group("undelete_group", deletion).await
    }

    pub async fn purge_group(&self, deletion: &Deletion<DeletedGroup>) -> Result<()> {
        self.settle_group("purge_group", deletion).await
    }

    async fn settle_group(
        &self,
        verb: &str,
        Deletion { id, name, .. }: &Deletion<DeletedGroup>,
    ) -> Result<()> {
        let asked = json!({verb: {"id": id, "name": name}});
        self.settle(async || self.coordinator(name).await, &asked, async || Ok(false)).await
    }

    /// A deletion is undone or purged only once, so it is safe to ask again. If it is gone by then,
    /// `is_done` says whether the earlier attempt is known to have done that.
    async fn settle(
        &self,
        broker: impl AsyncFn() -> Result<Broker>,
        asked: &Value,
        is_done: impl AsyncFn() -> Result<bool>,
    ) -> Result<()> {
        let is_gone = |it: &Refusal| it.code == ResponseError::ResourceNotFound;
        self.persist(async |is_retry| match self.ask(&broker().await?, asked).await {
            Err(error) if is_retry && error.downcast_ref().is_some_and(is_gone) => {
                if !is_done().await? {
                    bail!(Final("an answer was lost, and it is no longer among the deleted; look whether it is back".into()));
                }
                Ok(())
            }
            outcome => outcome.map(drop),
        })
        .await
    }

    async fn ask(&self, broker: &Broker, asked: &Value) -> Result<Answer> {
        let request = DeleteTopicsRequest::default()
            .with_timeout_ms(WORK_WITHIN_MS)
            .with_unknown_tagged_field(UNDELETE_TAG, asked.to_string().into());
        let response = self.call(broker, &request).await?;
        let Some(field) = response.unknown_tagged_fields.get(&UNDELETE_TAG) else {
            bail!(Final(format!(
                "{broker} keeps nothing that is deleted; it is Kafka, or an older Weir"
            )));
        };
        let answer: Answer = serde_json::from_slice(field)?;
        check_explained(answer.error_code, &Some(answer.error_message.clone().into()))?;
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use uuid::Uuid;

    use super::*;

    #[test]
    fn a_deleted_topic_is_known_again_under_another_name() {
        let id = |naming: u64, topic: u64| Uuid::from_u64_pair(7, naming << 32 | topic);
        assert_eq!(lasting_part(id(0, 3)), lasting_part(id(9, 3)));
        assert_ne!(lasting_part(id(0, 3)), lasting_part(id(0, 4)));
    }
}
