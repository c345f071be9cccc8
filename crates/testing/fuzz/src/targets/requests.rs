//! A valid request of each kind that Weir serves, in every version that can say it.

use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Encodable, Request, StrBytes};
use weir_types::{BatchBuilder, Compression, Sequence, Timestamp};

use crate::sealed::batch;

/// A message with these fields set. Its type cannot be built in one expression.
macro_rules! with {
    ($kind:ty { $($field:ident: $value:expr),* $(,)? }) => {{
        let mut message = <$kind>::default();
        $(message.$field = $value;)*
        message
    }};
}

/// Without their sizes.
#[derive(Default)]
struct Frames(Vec<Vec<u8>>);

pub fn every_kind() -> Vec<Vec<u8>> {
    let mut frames = Frames::default();
    frames.partitions();
    frames.groups();
    frames.transactions();
    frames.admin();
    frames.by_id();
    frames.own_fields();
    frames.unsupported();
    frames.0
}

fn name<T: From<StrBytes>>(name: &'static str) -> T {
    StrBytes::from_static_str(name).into()
}

#[rustfmt::skip]
impl Frames {
    fn add<R: Request>(&mut self, request: R) {
        let before = self.0.len();
        for version in R::VERSIONS.min..=R::VERSIONS.max {
            let header = with!(RequestHeader { request_api_key: R::KEY, request_api_version: version });
            let mut frame = Vec::new();
            let head = header.encode(&mut frame, R::header_version(version));
            self.0.extend(head.and(request.encode(&mut frame, version)).ok().map(|()| frame));
        }
        assert!(self.0.len() > before, "no version of request {} can say this", R::KEY);
    }

    fn partitions(&mut self) {
        use {fetch_request::*, list_offsets_request::*, metadata_request::*, produce_request::*};
        use offset_for_leader_epoch_request::*;

        self.add(ApiVersionsRequest::default());
        self.add(with!(InitProducerIdRequest { transactional_id: None }));
        self.add(with!(MetadataRequest { topics: Some(vec![with!(MetadataRequestTopic { name: Some(name("scans")) })]) }));
        let data = with!(PartitionProduceData { records: Some(batch(Compression::None, 0).bytes().clone()) });
        let topic = with!(TopicProduceData { name: name("scans"), partition_data: vec![data] });
        self.add(with!(ProduceRequest { acks: -1, topic_data: vec![topic] }));
        let partitions = vec![with!(FetchPartition { partition_max_bytes: 1000 })];
        let topics = vec![with!(FetchTopic { topic: name("scans"), partitions: partitions })];
        self.add(with!(FetchRequest { topics: topics.clone() }));
        self.add(with!(FetchRequest { topics: topics, session_epoch: 0, min_bytes: 1, max_wait_ms: 9 }));
        let topic = with!(ListOffsetsTopic { name: name("scans"), partitions: vec![Default::default()] });
        self.add(with!(ListOffsetsRequest { topics: vec![topic] }));
        let topic = with!(OffsetForLeaderTopic { topic: name("scans"), partitions: vec![Default::default()] });
        self.add(with!(OffsetForLeaderEpochRequest { topics: vec![topic] }));
    }

    fn transactions(&mut self) {
        use {add_partitions_to_txn_request::*, describe_producers_request::*, produce_request::*, txn_offset_commit_request::*};

        self.add(with!(FindCoordinatorRequest { key: name("t"), key_type: 1 }));
        self.add(with!(InitProducerIdRequest { transactional_id: Some(name("t")), transaction_timeout_ms: 9 }));
        let topic = with!(AddPartitionsToTxnTopic { name: name("scans"), partitions: vec![0] });
        self.add(with!(AddPartitionsToTxnRequest { v3_and_below_transactional_id: name("t"), v3_and_below_topics: vec![topic] }));
        self.add(with!(AddOffsetsToTxnRequest { transactional_id: name("t"), group_id: name("g") }));
        let sequence = Sequence { producer: weir_types::ProducerId(0), epoch: 0, first: 0 };
        let batch = BatchBuilder::default().sequence(sequence).transactional().record(Timestamp(30), b"x").build();
        let data = with!(PartitionProduceData { records: Some(batch.bytes().clone()) });
        let topic = with!(TopicProduceData { name: name("scans"), partition_data: vec![data] });
        self.add(with!(ProduceRequest { transactional_id: Some(name("t")), acks: -1, topic_data: vec![topic] }));
        let topic = with!(TxnOffsetCommitRequestTopic { name: name("scans"), partitions: vec![Default::default()] });
        self.add(with!(TxnOffsetCommitRequest { transactional_id: name("t"), group_id: name("g"), topics: vec![topic] }));
        self.add(with!(EndTxnRequest { transactional_id: name("t"), committed: true }));
        self.add(with!(DescribeTransactionsRequest { transactional_ids: vec![name("t")] }));
        self.add(with!(ListTransactionsRequest { state_filters: vec![name("Ongoing")] }));
        let topic = with!(TopicRequest { name: name("scans"), partition_indexes: vec![0] });
        self.add(with!(DescribeProducersRequest { topics: vec![topic] }));
    }

    fn groups(&mut self) {
        use {join_group_request::*, offset_commit_request::*, offset_delete_request::*};
        use {offset_fetch_request::*, sync_group_request::*};

        self.add(with!(FindCoordinatorRequest { key: name("g") }));
        self.add(with!(FindCoordinatorRequest { coordinator_keys: vec![name("g")] }));
        let subscription = b"\0\0\0\0\0\x01\0\x05scans\xff\xff\xff\xff";
        let protocol = with!(JoinGroupRequestProtocol { name: name("range"), metadata: subscription[..].into() });
        let join = with!(JoinGroupRequest {
            group_id: name("g"), session_timeout_ms: 6000, protocol_type: name("consumer"), protocols: vec![protocol],
        });
        self.add(join.clone().with_group_instance_id(Some(name("i"))));
        self.add(join);
        let assignments = vec![with!(SyncGroupRequestAssignment { member_id: name("m") })];
        self.add(with!(SyncGroupRequest { group_id: name("g"), member_id: name("m"), assignments: assignments }));
        self.add(with!(HeartbeatRequest { group_id: name("g"), member_id: name("m") }));
        let join = with!(ConsumerGroupHeartbeatRequest {
            group_id: name("c"), member_id: name("m"), rebalance_timeout_ms: 6000, rack_id: Some(name("r")),
            subscribed_topic_names: Some(vec![name("scans")]), server_assignor: Some(name("range")),
        });
        self.add(join.clone().with_member_id(name("s")).with_instance_id(Some(name("i"))));
        self.add(join.clone().with_subscribed_topic_regex(Some(name(r"(\Qsc\E|x{2,3})[a-z]*\b"))));
        for epoch in -2..4 {
            let owned = with!(consumer_group_heartbeat_request::TopicPartitions { partitions: vec![0] });
            let owned = Some(vec![owned]);
            self.add(join.clone().with_member_epoch(epoch).with_topic_partitions(owned));
        }
        self.add(with!(ConsumerGroupDescribeRequest { group_ids: vec![name("c"), name("g")] }));
        self.add(with!(DescribeGroupsRequest { groups: vec![name("c")] }));
        self.add(with!(LeaveGroupRequest { group_id: name("g"), member_id: name("m") }));
        let member = with!(leave_group_request::MemberIdentity { group_instance_id: Some(name("i")) });
        self.add(with!(LeaveGroupRequest { group_id: name("g"), members: vec![member] }));
        let topic = with!(OffsetCommitRequestTopic { name: name("scans"), partitions: vec![Default::default()] });
        self.add(with!(OffsetCommitRequest { group_id: name("h"), topics: vec![topic] }));
        let topic = with!(OffsetFetchRequestTopic { name: name("scans"), partition_indexes: vec![0] });
        self.add(with!(OffsetFetchRequest { group_id: name("h"), topics: Some(vec![topic]) }));
        self.add(with!(OffsetFetchRequest { groups: vec![with!(OffsetFetchRequestGroup { group_id: name("h"), topics: None })] }));
        let topic = with!(OffsetDeleteRequestTopic { name: name("scans"), partitions: vec![Default::default()] });
        self.add(with!(OffsetDeleteRequest { group_id: name("h"), topics: vec![topic] }));
        self.add(ListGroupsRequest::default());
        self.add(with!(DescribeGroupsRequest { groups: vec![name("g")] }));
        self.add(with!(DeleteGroupsRequest { groups_names: vec![name("h")] }));
    }

    /// The newest versions have no names of topics.
    fn by_id(&mut self) {
        use {fetch_request::*, metadata_request::*, offset_commit_request::*, offset_fetch_request::*, produce_request::*};

        let id = uuid::Uuid::from_u64_pair(1, 1 << 63);
        self.add(with!(MetadataRequest { topics: Some(vec![with!(MetadataRequestTopic { topic_id: id, name: None })]) }));
        let data = with!(PartitionProduceData { records: Some(batch(Compression::Lz4, 0).bytes().clone()) });
        let topic = with!(TopicProduceData { name: name("scans"), topic_id: id, partition_data: vec![data] });
        self.add(with!(ProduceRequest { acks: -1, topic_data: vec![topic] }));
        let partitions = vec![with!(FetchPartition { partition_max_bytes: 1000 })];
        let topics = vec![with!(FetchTopic { topic: name("scans"), topic_id: id, partitions: partitions })];
        self.add(with!(FetchRequest { topics: topics, isolation_level: 1, rack_id: name("r") }));
        let topic = with!(OffsetCommitRequestTopic { topic_id: id, partitions: vec![Default::default()] });
        self.add(with!(OffsetCommitRequest { group_id: name("h"), topics: vec![topic] }));
        let topics = Some(vec![with!(OffsetFetchRequestTopics { topic_id: id, partition_indexes: vec![0] })]);
        self.add(with!(OffsetFetchRequest { groups: vec![with!(OffsetFetchRequestGroup { group_id: name("h"), topics: topics })] }));
    }

    /// What the `weir` command and a link send.
    fn own_fields(&mut self) {
        use {create_topics_request::*, list_offsets_request::*, offset_commit_request::*, produce_request::*};
        use incremental_alter_configs_request::*;

        let topic = with!(OffsetCommitRequestTopic { name: name("scans"), partitions: vec![Default::default()] });
        self.add(with!(OffsetCommitRequest { group_id: name("h"), topics: vec![topic] }).with_unknown_tagged_field(121, vec![0; 8].into()));
        self.add(with!(DescribeGroupsRequest { groups: vec![name("h")] }).with_unknown_tagged_field(121, Default::default()));
        self.add(MetadataRequest::default().with_unknown_tagged_field(119, Default::default()));
        for tag in [119, 120] {
            let topic = with!(ListOffsetsTopic { name: name("scans"), partitions: vec![Default::default()] });
            self.add(with!(ListOffsetsRequest { topics: vec![topic] }).with_unknown_tagged_field(tag, Default::default()));
        }
        for (topic, key, value) in [("linked", "weir.link.source", "a"), ("table", "cleanup.policy", "compact,delete")] {
            let configs = vec![with!(CreatableTopicConfig { name: name(key), value: Some(name(value)) })];
            let topic = with!(CreatableTopic { name: name(topic), num_partitions: 1, replication_factor: -1, configs: configs });
            self.add(with!(CreateTopicsRequest { topics: vec![topic.with_unknown_tagged_field(119, Default::default())] }));
        }
        let mut batch = weir_types::Batch::linked(weir_types::Offset(0), &[weir_types::Offset(3)]).expect("it is sound").bytes().to_vec();
        batch[12..16].copy_from_slice(&(-119_i32).to_be_bytes());
        let data = with!(PartitionProduceData { records: Some(batch.into()) });
        let topic = with!(TopicProduceData { name: name("linked"), partition_data: vec![data] });
        self.add(with!(ProduceRequest { acks: -1, topic_data: vec![topic] }));
        let configs = vec![with!(AlterableConfig { name: name("allow.rewind"), value: Some(name("true")) })];
        let resource = with!(AlterConfigsResource { resource_type: 32, resource_name: name("h"), configs: configs });
        self.add(with!(IncrementalAlterConfigsRequest { resources: vec![resource] }));
    }

    fn unsupported(&mut self) {
        let topic = with!(elect_leaders_request::TopicPartitions { topic: name("scans"), partitions: vec![0] });
        self.add(with!(ElectLeadersRequest { topic_partitions: Some(vec![topic]) }));
        self.add(AlterPartitionReassignmentsRequest::default());
        let entry = with!(alter_client_quotas_request::EntryData { entity: vec![Default::default()] });
        self.add(with!(AlterClientQuotasRequest { entries: vec![entry] }));
        self.add(ShareGroupHeartbeatRequest::default());
        // Produce v2, Fetch v3 and ListOffsets v0, each for partition 0 of "scans".
        for (key, version, head) in [(0, 2, 6), (1, 3, 16), (2, 0, 4)] {
            let topics = b"\0\0\0\x01\0\x05scans\0\0\0\x01";
            self.0.push([&[0, key, 0, version, 0, 0, 0, 0, 0, 0], &vec![1; head][..], topics, &[0; 16]].concat());
        }
    }

    fn admin(&mut self) {
        use {create_partitions_request::*, create_topics_request::*, delete_records_request::*};
        use {alter_configs_request as whole, incremental_alter_configs_request as partial};

        let (key, value) = (name::<StrBytes>("retention.ms"), Some(name::<StrBytes>("1000")));
        let configs = vec![with!(CreatableTopicConfig { name: key.clone(), value: value.clone() })];
        let topic = with!(CreatableTopic { name: name("new"), num_partitions: 1, replication_factor: -1, configs: configs });
        self.add(with!(CreateTopicsRequest { topics: vec![topic] }));
        self.add(with!(DeleteTopicsRequest { topic_names: vec![name("new")] }));
        self.add(with!(DeleteTopicsRequest { topics: vec![Default::default()] }));
        for asked in [r#""list_topics""#, r#""list_groups""#, r#"{"purge_topic":{"id":9}}"#, r#"{"undelete_group":{"id":1,"name":"g"}}"#] {
            self.add(DeleteTopicsRequest::default().with_unknown_tagged_field(120, asked.into()));
        }
        let topic = with!(CreatePartitionsTopic { name: name("new"), count: 2, assignments: None });
        self.add(with!(CreatePartitionsRequest { topics: vec![topic] }));
        let topic = with!(DeleteRecordsTopic { name: name("scans"), partitions: vec![Default::default()] });
        self.add(with!(DeleteRecordsRequest { topics: vec![topic] }));
        let resource = with!(describe_configs_request::DescribeConfigsResource {
            resource_type: 2, resource_name: name("scans"), configuration_keys: None,
        });
        self.add(with!(DescribeConfigsRequest { resources: vec![resource] }));
        let configs = vec![with!(whole::AlterableConfig { name: key.clone(), value: value.clone() })];
        let resource = with!(whole::AlterConfigsResource { resource_type: 2, resource_name: name("scans"), configs: configs });
        self.add(with!(AlterConfigsRequest { resources: vec![resource] }));
        let configs = vec![with!(partial::AlterableConfig { name: key, value: value })];
        let resource = with!(partial::AlterConfigsResource { resource_type: 2, resource_name: name("scans"), configs: configs });
        self.add(with!(IncrementalAlterConfigsRequest { resources: vec![resource] }));
    }
}
