//! Who is in the groups that this broker coordinates.
//!
//! The coordinator is asked as a Kafka tool would ask it, so the page takes its turn like one.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use weir_group::limits::LISTED_AT_ONCE;
use weir_group::{DescribedConsumer, GroupReply, GroupRequest, GroupState};
use weir_kafka::assigned_partitions;
use weir_node::{Reply, Request};
use weir_types::{PartitionId, ShardId};

use crate::node_handle::NodeHandle;

/// A leader that has lost its majority takes seconds to say so, and the page is needed most then.
const WAIT_FOR_A_COORDINATOR: Duration = Duration::from_millis(400);
/// These two keep an answer within about a megabyte, whatever the members say of themselves.
const MOST_MEMBERS: usize = 500;
const MOST_PARTITIONS: usize = 10_000;

#[derive(Serialize, Deserialize)]
pub(super) struct Membership {
    pub state: String,
    pub protocol: String,
    pub member_count: usize,
    pub members: Vec<Member>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Member {
    pub id: String,
    pub client_id: String,
    pub host: String,
    pub partitions: Vec<PartitionId>,
}

impl Membership {
    pub const PATH: &str = "/reading/membership";

    /// `None` unless this broker coordinates the group.
    pub async fn of(node: &NodeHandle, group: &str) -> Option<Self> {
        let catalog = node.view().catalog.clone();
        let request = GroupRequest::Describe { group: group.into() };
        request.check().ok()?;
        match ask(node, catalog.shard_of_group(group)?, request).await? {
            GroupReply::Described(it) => {
                let members = it.members.iter().map(|it| {
                    let assigned = assigned_partitions(&it.assignment).into_iter();
                    let known = assigned.filter_map(|(topic, index)| {
                        Some(PartitionId::new(catalog.topic(topic)?.id, index))
                    });
                    ([&*it.member, &it.client_id, &it.client_host], known)
                });
                Some(Self::new(it.state, &it.protocol, members))
            }
            GroupReply::DescribedConsumers(it) => {
                let members =
                    it.members.iter().map(|DescribedConsumer { member, consumer, .. }| {
                        (
                            [&**member, &consumer.client_id, &consumer.client_host],
                            consumer.assigned.iter(),
                        )
                    });
                Some(Self::new(it.state, it.assignor.name(), members))
            }
            _ => None,
        }
    }

    /// Each member is its id, client id and host, and its partitions.
    fn new<'a>(
        state: GroupState,
        protocol: &str,
        members: impl ExactSizeIterator<Item = ([&'a str; 3], impl Iterator<Item = PartitionId>)>,
    ) -> Self {
        let (member_count, mut room) = (members.len(), MOST_PARTITIONS);
        let members = members.take(MOST_MEMBERS).map(|(names, partitions)| {
            let partitions = Vec::from_iter(partitions.take(room));
            room -= partitions.len();
            let [id, client_id, host] = names.map(String::from);
            Member { id, client_id, host, partitions }
        });
        let (state, protocol) = (state.name().into(), protocol.into());
        Self { state, protocol, member_count, members: members.collect() }
    }
}

/// By the groups' names.
pub(super) async fn states(node: &NodeHandle) -> BTreeMap<String, String> {
    let view = node.view();
    let shards = view.catalog.shards().keys();
    let led = shards.filter(|&&id| view.leader(id).is_some_and(|it| it.broker == node.me));
    let of_shard = async |&shard| {
        let (mut states, mut after) = (Vec::new(), None);
        while let Some(GroupReply::Listed(page)) =
            ask(node, shard, GroupRequest::List { after }).await
        {
            after = page.get(LISTED_AT_ONCE - 1).map(|last| last.group.clone());
            states.extend(page.into_iter().map(|it| (it.group, it.state.name().to_owned())));
            if after.is_none() {
                break;
            }
        }
        states
    };
    futures::future::join_all(led.map(of_shard)).await.into_iter().flatten().collect()
}

async fn ask(node: &NodeHandle, shard: ShardId, request: GroupRequest) -> Option<GroupReply> {
    match timeout(WAIT_FOR_A_COORDINATOR, node.ask(Request::Group(shard, request.into()))).await {
        Ok(Reply::Group(reply)) => reply.ok(),
        _ => None,
    }
}
