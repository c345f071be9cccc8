//! What consoles ask about the cluster as a whole. All of it comes from the local view.

use std::collections::BTreeSet;

use kafka_protocol::messages::describe_cluster_response::DescribeClusterBroker;
use kafka_protocol::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use kafka_protocol::messages::{
    DescribeClusterRequest, DescribeClusterResponse, DescribeLogDirsRequest,
    DescribeLogDirsResponse, ListPartitionReassignmentsRequest, ListPartitionReassignmentsResponse,
};
use tokio::task::yield_now;
use weir_access::{Operation, Resource};
use weir_catalog::Topic;
use weir_node::View;
use weir_types::{BrokerId, PartitionId};

use super::acls::authorized;
use super::{authorize, code_and_message};
use crate::call::{Call, ITEM_BYTES, text};
use crate::codes::Code;
use crate::listener::Endpoint;
use crate::{Backend, leaders, names};

/// The other kind of endpoint is a controller's.
const BROKERS: i8 = 1;
/// A partition's records are in one place, whichever broker is asked.
pub(super) const LOG_DIR: &str = "/weir";
const SIZES_IN_A_TURN: usize = 64;

pub async fn describe<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeClusterRequest,
) -> DescribeClusterResponse {
    let response = DescribeClusterResponse::default().with_endpoint_type(BROKERS);
    if request.endpoint_type != BROKERS {
        return response.with_error_code(Code::MismatchedEndpointType.code()).with_error_message(
            Some(text("Weir has no controllers; every broker serves every call")),
        );
    }
    let (view, me) = (call.view(), call.wire.config.me);
    let listener = &call.client.listener;
    let known = listener.endpoints(&view).filter(|it| !view.catalog.is_retired(it.id));
    let brokers = known.map(|Endpoint { id, address, rack }| {
        DescribeClusterBroker::default()
            .with_broker_id(i32::from(id.0).into())
            .with_host(text(address.host))
            .with_port(address.port.into())
            .with_rack(rack.map(text))
            .with_is_fenced(id != me && !view.is_up(id))
    });
    let brokers = brokers.filter(|it| request.include_fenced_brokers || !it.is_fenced);
    let is_asked = request.include_cluster_authorized_operations;
    response
        .with_cluster_id(text(names::cluster_id(&view)))
        .with_controller_id(i32::from(leaders::controller(call.wire, &view, listener).0).into())
        .with_brokers(brokers.collect())
        .with_cluster_authorized_operations(authorized(call, is_asked, Resource::Cluster))
}

/// Weir moves replicas and partitions by itself, and never at a client's request.
pub async fn list_reassignments<B: Backend>(
    call: &Call<'_, B>,
    _: ListPartitionReassignmentsRequest,
) -> ListPartitionReassignmentsResponse {
    let (code, message) =
        code_and_message(&authorize(call, Operation::Describe, Resource::Cluster));
    ListPartitionReassignmentsResponse::default().with_error_code(code).with_error_message(message)
}

pub async fn describe_log_dirs<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeLogDirsRequest,
) -> DescribeLogDirsResponse {
    if let Err(code) = call.may(Operation::Describe, Resource::Cluster) {
        return DescribeLogDirsResponse::default().with_error_code(code.code());
    }
    let view = call.view();
    let asked = request.topics.map(|topics| {
        let known = topics.iter().filter_map(|it| Some((view.catalog.topic(&it.topic)?.id, it)));
        let ids = known.flat_map(|(id, it)| it.partitions.iter().map(move |&index| (id, index)));
        BTreeSet::from_iter(ids.map(|(id, index)| PartitionId::new(id, index as u32)))
    });
    let all = || view.catalog.topics().map(|topic| topic.shards.len()).sum();
    call.account.reserve(ITEM_BYTES * asked.as_ref().map_or_else(all, BTreeSet::len)).await;
    let mut topics = Vec::new();
    for topic in view.catalog.topics() {
        let held = held_by(&view, call.wire.config.me, topic);
        let wanted = held.filter(|id| asked.as_ref().is_none_or(|asked| asked.contains(id)));
        let mut partitions = Vec::new();
        for id in wanted {
            if partitions.len() % SIZES_IN_A_TURN == 0 {
                yield_now().await;
            }
            let size = view.catalog.sealed_bytes(id) as i64;
            let partition = DescribeLogDirsPartition::default().with_partition_size(size);
            partitions.push(partition.with_partition_index(id.index as i32));
        }
        if !partitions.is_empty() {
            let named = DescribeLogDirsTopic::default().with_name(text(&topic.name).into());
            topics.push(named.with_partitions(partitions));
        }
    }
    let dir = DescribeLogDirsResult::default().with_log_dir(LOG_DIR.into()).with_topics(topics);
    DescribeLogDirsResponse::default().with_results(vec![dir])
}

/// The partitions of which Metadata calls this broker a replica.
fn held_by(view: &View, me: BrokerId, topic: &Topic) -> impl Iterator<Item = PartitionId> {
    let is_held = move |id: &PartitionId| {
        let shard = topic.shards[id.index as usize];
        leaders::listed_replicas(view, shard, None, topic.settings.replication_factor).contains(&me)
    };
    topic.partitions().filter(is_held)
}
