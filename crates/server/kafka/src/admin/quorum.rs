//! DescribeQuorum. The catalog stands for Kafka's metadata log, and its versions for that log's offsets.

use kafka_protocol::messages::describe_quorum_response::{
    Node, PartitionData, ReplicaState, TopicData,
};
use kafka_protocol::messages::{DescribeQuorumRequest, DescribeQuorumResponse};
use weir_access::{Operation, Resource};
use weir_node::View;
use weir_types::{BrokerId, LogId};

use crate::Backend;
use crate::call::Call;
use crate::codes::Code;

const METADATA_TOPIC: &str = "__cluster_metadata";

pub async fn describe<B: Backend>(
    call: &Call<'_, B>,
    request: DescribeQuorumRequest,
) -> DescribeQuorumResponse {
    let (response, view) = (DescribeQuorumResponse::default(), call.view());
    if let Err(code) = call.may(Operation::Describe, Resource::Cluster) {
        return response.with_error_code(code.code());
    }
    let count: usize = request.topics.iter().map(|topic| topic.partitions.len()).sum();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().map(|asked| {
            let found = match (count, topic.topic_name.as_str(), asked.partition_index) {
                (1, METADATA_TOPIC, 0) => quorum(&view).ok_or(Code::NotLeaderOrFollower),
                _ => Err(Code::UnknownTopicOrPartition),
            };
            found
                .unwrap_or_else(|code| PartitionData::default().with_error_code(code.code()))
                .with_partition_index(asked.partition_index)
        });
        TopicData::default().with_partitions(partitions.collect()).with_topic_name(topic.topic_name)
    });
    let voters = view.catalog.voters().into_iter().filter(|_| call.version() >= 2);
    let nodes = voters.map(|id| Node::default().with_node_id(i32::from(id.0).into()));
    response.with_topics(topics.collect()).with_nodes(nodes.collect())
}

/// `None` while the catalog has no leader. A broker that is down has the offset -1.
fn quorum(view: &View) -> Option<PartitionData> {
    let (log, voters) = (view.logs.get(&LogId::Catalog)?, view.catalog.voters());
    let leader = log.leader?;
    let versions = view.brokers.values().map(|report| report.catalog_version);
    let committed = versions.fold(view.catalog.version(), Ord::max);
    let replica = |&id: &BrokerId| {
        let reported = view.brokers.get(&id).map(|report| report.catalog_version);
        let version = if id == leader { Some(committed) } else { reported };
        ReplicaState::default()
            .with_replica_id(i32::from(id.0).into())
            .with_log_end_offset(version.map_or(-1, |it| it.0 as i64))
    };
    let brokers = view.catalog.brokers().keys();
    let observers = brokers.filter(|&&id| !voters.contains(&id) && !view.catalog.is_retired(id));
    let quorum = PartitionData::default()
        .with_leader_id(i32::from(leader.0).into())
        .with_leader_epoch(log.term.0.try_into().unwrap_or(i32::MAX))
        .with_high_watermark(committed.0 as i64)
        .with_current_voters(voters.iter().map(replica).collect());
    Some(quorum.with_observers(observers.map(replica).collect()))
}
