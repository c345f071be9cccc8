//! Consumer groups and their members, of the classic protocol and of the newer one (KIP-848).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{
    ApiVersionsRequest, BrokerId, ConsumerGroupDescribeRequest, DeleteGroupsRequest,
    DeleteGroupsResponse, DescribeGroupsRequest, FindCoordinatorRequest, GroupId,
    ListGroupsRequest, MetadataRequest, OffsetDeleteRequest,
};
use kafka_protocol::protocol::Request;
use serde::Serialize;

use crate::admin::rewind::{REWIND_TAG, Rewinding};
use crate::primitives::{Encoding, Input};
use crate::refusal::{check, check_explained};
use crate::{Broker, Client, Partition, topic_name};

/// Weir's own field: how many shards there are, and then which of them a broker has listed.
pub(crate) const LISTED_SHARDS_TAG: i32 = 119;
const OFFSETS_TOPIC: &str = "__consumer_offsets";
/// Kafka's default, for a user who may not describe that topic.
const USUAL_OFFSETS_PARTITIONS: usize = 50;
const UNLISTED: &str = "some groups have no coordinator that answers";

#[derive(Serialize)]
pub struct GroupListing {
    pub name: String,
    pub state: String,
    /// `classic` or `consumer`.
    pub protocol: String,
}

#[derive(Serialize)]
pub struct Group {
    #[serde(flatten)]
    pub listing: GroupListing,
    pub assignor: String,
    pub members: Vec<Member>,
    /// Kafka does not say, and nor does a cluster at version 6.
    #[serde(flatten)]
    pub rewinding: Option<Rewinding>,
}

#[derive(Serialize)]
pub struct Member {
    pub id: String,
    pub instance: Option<String>,
    pub client: String,
    pub host: String,
    pub assigned: Vec<Partition>,
}

impl Client {
    /// All that this user may see, by name. Each broker lists those that it coordinates.
    pub async fn groups(&self) -> Result<Vec<GroupListing>> {
        let request = ListGroupsRequest::default()
            .with_unknown_tagged_field(LISTED_SHARDS_TAG, Default::default());
        self.persist(async |_| {
            self.learn_brokers().await?;
            let (brokers, mut groups) = (self.known.borrow().brokers.clone(), BTreeMap::new());
            let responses =
                try_join_all(brokers.values().map(|it| self.call(it, &request))).await?;
            responses.iter().try_for_each(|response| check(response.error_code))?;
            ensure!(
                is_whole(responses.iter().map(|it| &it.unknown_tagged_fields)),
                "{UNLISTED}; see `weir status`"
            );
            if responses.iter().all(|it| !it.unknown_tagged_fields.contains_key(&LISTED_SHARDS_TAG))
            {
                self.check_coordinators_are_among(&brokers).await?;
            }
            for response in responses {
                groups.extend(response.groups.into_iter().map(|it| (it.group_id.clone(), it)));
            }
            let listings = groups.into_values().map(|it| GroupListing {
                name: it.group_id.to_string(),
                state: it.group_state.to_string(),
                protocol: it.group_type.to_lowercase(),
            });
            Ok(listings.collect())
        })
        .await
    }

    /// Kafka does not say what a list lacks. Each partition of its topic of offsets has some of the groups.
    async fn check_coordinators_are_among(&self, asked: &BTreeMap<BrokerId, Broker>) -> Result<()> {
        let topic = MetadataRequestTopic::default().with_name(Some(topic_name(OFFSETS_TOPIC)));
        let request = MetadataRequest::default()
            .with_topics(Some(vec![topic]))
            .with_allow_auto_topic_creation(false);
        let topic = self.call_any(&request).await?.topics.pop().context("the answer is empty")?;
        let is_whole = match check(topic.error_code) {
            Err(it) if it.code == ResponseError::UnknownTopicOrPartition => true,
            // Names that differ by one in their last character belong to partitions that follow each other.
            Err(it) if it.code == ResponseError::TopicAuthorizationFailed => {
                let mut is_whole = true;
                for last in ('0'..).take(USUAL_OFFSETS_PARTITIONS) {
                    let request =
                        FindCoordinatorRequest::default().with_key(format!("weir-{last}").into());
                    let found = self.call_any(&request).await?;
                    is_whole &= found.error_code == ResponseError::GroupAuthorizationFailed.code()
                        || (found.error_code == 0 && asked.contains_key(&found.node_id));
                }
                is_whole
            }
            outcome => {
                outcome.is_ok()
                    && topic.partitions.iter().all(|it| asked.contains_key(&it.leader_id))
            }
        };
        ensure!(is_whole, "{UNLISTED}, since a partition of {OFFSETS_TOPIC} has no leader");
        Ok(())
    }

    pub async fn group(&self, name: &str) -> Result<Option<Group>> {
        self.persist(async |_| {
            let coordinator = self.coordinator(name).await?;
            match self.consumer_group(&coordinator, name).await? {
                None => self.classic_group(&coordinator, name).await,
                found => Ok(found),
            }
        })
        .await
    }

    pub async fn delete_group(&self, name: &str) -> Result<()> {
        let request = DeleteGroupsRequest::default().with_groups_names(vec![group_id(name)]);
        let codes = |it: DeleteGroupsResponse| it.results.iter().map(|it| it.error_code).collect();
        self.delete_once(name, &request, codes, async || Ok(self.group(name).await?.is_none()))
            .await
    }

    /// Sends a deletion to the group's coordinator, and again only if that surely did nothing.
    /// Groups have no version, so a second deletion would take whatever was committed in between.
    pub(crate) async fn delete_once<R: Request>(
        &self,
        group: &str,
        request: &R,
        codes: impl Fn(R::Response) -> Vec<i16>,
        is_done: impl AsyncFnOnce() -> Result<bool>,
    ) -> Result<()> {
        let mut has_timed_out = false;
        let is_answered = self.persist(async |_| {
            let coordinator = self.coordinator(group).await?;
            // This fails, or else the broker has just answered on the connection.
            self.call(&coordinator, &ApiVersionsRequest::default()).await?;
            let Ok(codes) = self.call(&coordinator, request).await.map(&codes) else {
                return Ok(false);
            };
            if codes.contains(&ResponseError::RequestTimedOut.code()) {
                has_timed_out = true;
                return Ok(false);
            }
            codes.into_iter().try_for_each(check)?;
            Ok(true)
        });
        let advice = "the answer was lost, and the outcome is unknown; see `weir group describe`";
        if is_answered.await? {
            return Ok(());
        }
        ensure!(is_done().await?, advice);
        let advice = "the deletion is in force, but a restore may still undo it";
        ensure!(!has_timed_out && self.wait_for_deletions(group).await.context(advice)?, advice);
        Ok(())
    }

    /// Whether the bucket has what was deleted of the group. To delete no offsets waits for that too.
    async fn wait_for_deletions(&self, group: &str) -> Result<bool> {
        let request = OffsetDeleteRequest::default().with_group_id(group_id(group));
        self.persist(async |_| {
            let code = self.call(&self.coordinator(group).await?, &request).await?.error_code;
            match ResponseError::try_from_code(code) {
                Some(ResponseError::RequestTimedOut) => Ok(false),
                Some(ResponseError::GroupIdNotFound) => Ok(true),
                _ => Ok(check(code).map(|()| true)?),
            }
        })
        .await
    }

    pub async fn coordinator(&self, group: &str) -> Result<Broker> {
        self.coordinator_of(0, group).await
    }

    pub(crate) async fn coordinator_of(&self, kind: i8, key: &str) -> Result<Broker> {
        let request = FindCoordinatorRequest::default().with_key(key.to_owned().into());
        let found = self.call_any(&request.with_key_type(kind)).await?;
        check(found.error_code)?;
        Ok(Broker::new(&found.host, found.port))
    }

    async fn consumer_group(&self, coordinator: &Broker, name: &str) -> Result<Option<Group>> {
        if !self.serves::<ConsumerGroupDescribeRequest>(coordinator, None).await? {
            return Ok(None);
        }
        let request = ConsumerGroupDescribeRequest::default()
            .with_group_ids(vec![group_id(name)])
            .with_unknown_tagged_field(REWIND_TAG, Bytes::new());
        let group = self.call(coordinator, &request).await?.groups.pop().unwrap_or_default();
        match check_explained(group.error_code, &group.error_message) {
            Err(refusal) if is_of_another_protocol(refusal.code) => return Ok(None),
            outcome => outcome?,
        }
        let members = group.members.into_iter().map(|member| {
            let assigned = member.assignment.topic_partitions.iter().flat_map(|topic| {
                topic.partitions.iter().map(|&index| Partition::new(&topic.topic_name, index))
            });
            Member {
                id: member.member_id.to_string(),
                instance: member.instance_id.as_ref().map(ToString::to_string),
                client: member.client_id.to_string(),
                host: member.client_host.to_string(),
                assigned: assigned.collect(),
            }
        });
        let (name, state) = (name.into(), group.group_state.to_string());
        let listing = GroupListing { name, state, protocol: "consumer".into() };
        let assignor = group.assignor_name.to_string();
        let rewinding = Rewinding::of(&group.unknown_tagged_fields);
        Ok(Some(Group { listing, assignor, members: members.collect(), rewinding }))
    }

    async fn classic_group(&self, coordinator: &Broker, name: &str) -> Result<Option<Group>> {
        let request = DescribeGroupsRequest::default()
            .with_groups(vec![group_id(name)])
            .with_unknown_tagged_field(REWIND_TAG, Bytes::new());
        let group = self.call(coordinator, &request).await?.groups.pop().unwrap_or_default();
        check(group.error_code)?;
        // Connect's workers, for one, are assigned other things than partitions.
        let has_consumers = &*group.protocol_type == "consumer";
        let members = group.members.into_iter().map(|member| Member {
            id: member.member_id.to_string(),
            instance: member.group_instance_id.as_ref().map(ToString::to_string),
            client: member.client_id.to_string(),
            host: member.client_host.to_string(),
            assigned: assigned(&member.member_assignment)
                .filter(|_| has_consumers)
                .unwrap_or_default(),
        });
        let (name, state) = (name.into(), group.group_state.to_string());
        let listing = GroupListing { name, state, protocol: "classic".into() };
        let (assignor, members) = (group.protocol_data.to_string(), members.collect());
        let rewinding = Rewinding::of(&group.unknown_tagged_fields);
        Ok((listing.state != "Dead").then_some(Group { listing, assignor, members, rewinding }))
    }
}

/// Whether some broker has listed each shard. Kafka and older builds do not say, and pass.
pub(crate) fn is_whole<'a>(responses: impl Iterator<Item = &'a BTreeMap<i32, Bytes>>) -> bool {
    let (mut total, mut listed) = (0, BTreeSet::new());
    for tagged_fields in responses {
        let Some(field) = tagged_fields.get(&LISTED_SHARDS_TAG) else {
            return true;
        };
        let mut numbers = field.as_chunks().0.iter().map(|&it| u16::from_be_bytes(it));
        total = total.max(numbers.next().unwrap_or(0));
        listed.extend(numbers);
    }
    (0..total).all(|shard| listed.contains(&shard))
}

fn is_of_another_protocol(code: ResponseError) -> bool {
    matches!(code, ResponseError::GroupIdNotFound | ResponseError::UnsupportedVersion)
}

/// What a classic group's leader gave a member. Every version begins the same.
fn assigned(assignment: &[u8]) -> Option<Vec<Partition>> {
    let (mut input, encoding) = (Input(assignment), Encoding { is_flexible: false });
    let (_version, mut partitions) = (input.i16()?, Vec::new());
    for _ in 0..encoding.count(&mut input)? {
        let topic = str::from_utf8(encoding.string(&mut input)?).ok()?;
        for _ in 0..encoding.count(&mut input)? {
            partitions.push(Partition::new(topic, input.i32()?));
        }
    }
    Some(partitions)
}

pub(crate) fn group_id(name: &str) -> GroupId {
    GroupId(name.to_owned().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_whole_only_if_every_shard_that_any_broker_knows_was_listed() {
        let says = |numbers: &[u16]| {
            let field = numbers.iter().flat_map(|it| it.to_be_bytes()).collect();
            BTreeMap::from([(LISTED_SHARDS_TAG, field)])
        };
        assert!(is_whole([says(&[3, 0, 2]), says(&[3, 1]), says(&[3])].iter()));
        assert!(!is_whole([says(&[3, 0, 2]), says(&[3, 2]), says(&[3])].iter()));
        assert!(!is_whole([says(&[2, 0]), says(&[3, 1])].iter()));
    }
}
