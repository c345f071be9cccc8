use std::collections::BTreeSet;

use bytes::Buf;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Request};

use crate::admin::{create, delete_records, describe, metadata, set, topic};
use crate::client::{Client, SCANS, fetch, frame, name, produce};
use crate::fake::{Fake, batch};
use crate::groups::{commit, offset_fetch};
use crate::offsets::list_offsets;

/// Calls with a valid request of each API at each version, and keeps the frames.
pub struct Tour {
    client: Client,
    visited: BTreeSet<(i16, i16)>,
    pub frames: Vec<Vec<u8>>,
}

impl Tour {
    pub async fn take() -> Self {
        let mut tour =
            Self { client: Client::of(&Fake::new()), visited: BTreeSet::new(), frames: Vec::new() };
        tour.partitions().await;
        tour.groups().await;
        tour.admin().await;
        tour.consoles().await;
        tour.quotas().await;
        tour.refusals().await;
        tour
    }

    async fn visit<R: Request>(
        &mut self,
        versions: impl IntoIterator<Item = i16>,
        request: R,
        holds: impl Fn(R::Response) -> bool,
    ) {
        for version in versions {
            assert!(holds(self.client.call(&request, version).await), "API {} v{version}", R::KEY);
            self.visited.insert((R::KEY, version));
            self.frames.push(frame(&request, version, 0));
        }
    }

    async fn partitions(&mut self) {
        use offset_for_leader_epoch_request::{OffsetForLeaderPartition, OffsetForLeaderTopic};

        self.visit(0..=3, ApiVersionsRequest::default(), |r| r.error_code == 0).await;
        self.visit(0..=13, metadata(&["scans", "other"]), |r| {
            r.topics[0].partitions[3].leader_id == 0
        })
        .await;
        self.visit(0..=0, metadata(&[]), |r| r.topics.len() == 1).await;
        self.visit(1..=13, metadata(&[]), |r| r.topics.is_empty() && r.brokers.len() == 3).await;
        self.visit(3..=13, produce(&[("scans", 0, batch(5))]), |r| {
            r.responses[0].partition_responses[0].error_code == 0
        })
        .await;
        self.visit(4..=17, fetch(&[(0, 90)]), |r| {
            r.responses[0].partitions[0].high_watermark == 90
        })
        .await;
        self.visit(7..=17, fetch(&[(0, 90)]).with_session_epoch(0), |r| r.session_id != 0).await;
        self.visit(1..=11, list_offsets(-1), |r| r.topics[0].partitions[0].offset == 90).await;
        self.visit(0..=4, InitProducerIdRequest::default().with_transactional_id(None), |r| {
            r.producer_id == 5
        })
        .await;

        let partitions = vec![OffsetForLeaderPartition::default().with_leader_epoch(2)];
        let topic =
            OffsetForLeaderTopic::default().with_topic(name("scans")).with_partitions(partitions);
        self.visit(2..=4, OffsetForLeaderEpochRequest::default().with_topics(vec![topic]), |r| {
            (r.topics[0].partitions[0].leader_epoch, r.topics[0].partitions[0].end_offset)
                == (2, 90)
        })
        .await;
    }

    async fn groups(&mut self) {
        use offset_delete_request::{OffsetDeleteRequestPartition, OffsetDeleteRequestTopic};
        use offset_fetch_request::{OffsetFetchRequestGroup, OffsetFetchRequestTopics};

        self.visit(0..=3, FindCoordinatorRequest::default().with_key(name("billing")), |r| {
            r.port == 9092
        })
        .await;
        let keys = vec![name("billing"), name("audit")];
        self.visit([4], FindCoordinatorRequest::default().with_coordinator_keys(keys), |r| {
            r.coordinators[1].port == 9092
        })
        .await;
        let protocols = vec![
            join_group_request::JoinGroupRequestProtocol::default().with_metadata(batch(100_000)),
        ];
        self.client.call(&JoinGroupRequest::default().with_protocols(protocols), 5).await;
        self.visit(0..=9, JoinGroupRequest::default(), |r| &*r.member_id == "m").await;
        self.visit(0..=5, SyncGroupRequest::default(), |r| r.assignment == "yours").await;
        self.visit(0..=4, HeartbeatRequest::default(), |r| r.error_code == 0).await;
        let join = ConsumerGroupHeartbeatRequest::default()
            .with_group_id(name("billing"))
            .with_rebalance_timeout_ms(1000)
            .with_subscribed_topic_names(Some(vec![name("scans")]));
        assert!(self.client.call(&join, 0).await.member_id.is_some_and(|id| !id.is_empty()));
        let join = join.with_member_id(name("m"));
        self.visit([0], join.clone(), |r| r.error_code == 0).await;
        let join = join.with_subscribed_topic_regex(Some(name("sc.*")));
        self.visit([1], join, |r| r.assignment.as_ref().unwrap().topic_partitions.len() == 1).await;
        let describe =
            ConsumerGroupDescribeRequest::default().with_group_ids(vec![name("billing")]);
        self.visit(0..=1, describe, |r| r.groups[0].error_code == 69).await;
        self.visit(0..=2, LeaveGroupRequest::default(), |r| r.error_code == 0).await;
        self.visit(
            3..=5,
            LeaveGroupRequest::default().with_members(vec![Default::default()]),
            |r| r.members.len() == 1,
        )
        .await;
        let mut by_id = commit(&[(0, 5)]);
        by_id.topics[0].topic_id = SCANS;
        self.visit(2..=10, by_id, |r| r.topics[0].partitions[0].error_code == 0).await;
        self.visit(1..=7, offset_fetch("scans"), |r| {
            r.topics[0].partitions[0].committed_offset == 42
        })
        .await;
        let topic = OffsetFetchRequestTopics::default()
            .with_name(name("scans"))
            .with_topic_id(SCANS)
            .with_partition_indexes(vec![0]);
        let groups = vec![OffsetFetchRequestGroup::default().with_topics(Some(vec![topic]))];
        self.visit(8..=10, OffsetFetchRequest::default().with_groups(groups), |r| {
            r.groups[0].topics[0].partitions[0].committed_offset == 42
        })
        .await;
        let partitions = vec![OffsetDeleteRequestPartition::default()];
        let topic = OffsetDeleteRequestTopic::default()
            .with_name(name("scans"))
            .with_partitions(partitions);
        self.visit([0], OffsetDeleteRequest::default().with_topics(vec![topic]), |r| {
            r.topics[0].partitions[0].error_code == 0
        })
        .await;
        self.visit(0..=5, ListGroupsRequest::default(), |r| r.groups.len() == 2).await;
        self.visit(
            0..=6,
            DescribeGroupsRequest::default().with_groups(vec![name("billing")]),
            |r| &*r.groups[0].group_state == "Dead",
        )
        .await;
        self.visit(
            0..=2,
            DeleteGroupsRequest::default().with_groups_names(vec![name("billing")]),
            |r| r.results[0].error_code == 0,
        )
        .await;
    }

    async fn quotas(&mut self) {
        use alter_client_quotas_request::{EntityData, EntryData, OpData};
        let user = EntityData::default().with_entity_type("user".into());
        let rate = OpData::default().with_key("producer_byte_rate".into()).with_value(1e9);
        let entry = EntryData::default().with_entity(vec![user]).with_ops(vec![rate]);
        let request = AlterClientQuotasRequest::default().with_entries(vec![entry]);
        self.visit(0..=1, request, |r| r.entries[0].error_code == 0).await;
        self.visit(0..=1, DescribeClientQuotasRequest::default(), |r| {
            r.entries.unwrap()[0].values[0].value == 1e9
        })
        .await;
    }

    async fn refusals(&mut self) {
        let topic = elect_leaders_request::TopicPartitions::default().with_partitions(vec![0]);
        let election = ElectLeadersRequest::default().with_topic_partitions(Some(vec![topic]));
        self.visit(0..=2, election, |r| {
            r.replica_election_results[0].partition_result[0].error_code == 35
        })
        .await;
        self.visit(0..=1, AlterPartitionReassignmentsRequest::default(), |r| r.error_code == 35)
            .await;
        self.visit([1], ShareGroupHeartbeatRequest::default(), |r| r.error_code == 35).await;
        let user =
            describe_user_scram_credentials_request::UserName::default().with_name("x".into());
        self.visit(
            [0],
            DescribeUserScramCredentialsRequest::default().with_users(Some(vec![user])),
            |r| r.error_code == 0 && r.results[0].error_code == 91,
        )
        .await;
    }

    async fn consoles(&mut self) {
        self.visit(0..=2, DescribeClusterRequest::default(), |r| r.brokers.len() == 3).await;
        let log = describe_quorum_request::TopicData::default()
            .with_topic_name(name("__cluster_metadata"))
            .with_partitions(vec![Default::default()]);
        let quorum = DescribeQuorumRequest::default().with_topics(vec![log]);
        self.visit(0..=2, quorum, |r| r.topics[0].partitions.len() == 1).await;
        let resources = ListConfigResourcesRequest::default();
        self.visit([0], resources.clone(), |r| r.config_resources.is_empty()).await;
        self.visit([1], resources, |r| &*r.config_resources[0].resource_name == "scans").await;
        let every_partition = DescribeLogDirsRequest::default().with_topics(None);
        self.visit(1..=4, every_partition, |r| r.results[0].topics.len() == 1).await;
        self.visit([0], ListPartitionReassignmentsRequest::default(), |r| r.error_code == 0).await;

        const SECURITY_DISABLED: i16 = 54;
        self.visit(1..=3, DescribeAclsRequest::default(), |r| r.error_code == SECURITY_DISABLED)
            .await;
        let creation = CreateAclsRequest::default().with_creations(vec![Default::default()]);
        self.visit(1..=3, creation, |r| r.results[0].error_code == SECURITY_DISABLED).await;
        let deletion = DeleteAclsRequest::default().with_filters(vec![Default::default()]);
        self.visit(1..=3, deletion, |r| r.filter_results[0].error_code == SECURITY_DISABLED).await;
    }

    async fn admin(&mut self) {
        self.visit(2..=7, create(topic("new")).with_validate_only(true), |r| {
            r.topics[0].error_code == 0
        })
        .await;
        self.visit(
            1..=5,
            DeleteTopicsRequest::default().with_topic_names(vec![name("new")]),
            |r| r.responses[0].error_code == 3,
        )
        .await;
        let named = delete_topics_request::DeleteTopicState::default().with_name(Some(name("new")));
        self.visit(6..=6, DeleteTopicsRequest::default().with_topics(vec![named]), |r| {
            r.responses[0].error_code == 3
        })
        .await;
        let grown = create_partitions_request::CreatePartitionsTopic::default()
            .with_name(name("scans"))
            .with_count(9);
        let grow =
            CreatePartitionsRequest::default().with_topics(vec![grown]).with_validate_only(true);
        self.visit(0..=3, grow, |r| r.results[0].error_code == 0).await;
        self.visit(0..=2, delete_records(10), |r| r.topics[0].partitions[0].low_watermark == 10)
            .await;
        self.visit(1..=4, describe(), |r| !r.results[0].configs.is_empty()).await;
        self.visit(0..=1, set("retention.ms", "1"), |r| r.responses[0].error_code == 0).await;
        let resource = alter_configs_request::AlterConfigsResource::default()
            .with_resource_type(2)
            .with_resource_name(name("scans"));
        self.visit(0..=2, AlterConfigsRequest::default().with_resources(vec![resource]), |r| {
            r.responses[0].error_code == 0
        })
        .await;
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn every_version_that_is_advertised_is_served() {
    let mut tour = Tour::take().await;
    let ranges = tour.client.call(&ApiVersionsRequest::default(), 3).await.api_keys;
    let advertised = ranges.iter().flat_map(|range| {
        (range.min_version..=range.max_version).map(|version| (range.api_key, version))
    });
    // Except these, which librdkafka has to see before it compresses.
    tour.visited.extend([(0, 0), (0, 1), (0, 2)]);
    assert_eq!(advertised.collect::<BTreeSet<_>>(), tour.visited);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_client_from_the_future_is_told_how_to_ask_for_versions() {
    let mut client = Client::of(&Fake::new());
    client.write(&frame(&ApiVersionsRequest::default(), 5, 77)).await;
    let mut frame = client.read_frame().await.unwrap();
    assert_eq!(frame.get_i32(), 77);
    let response = ApiVersionsResponse::decode(&mut frame, 0).unwrap();
    assert!(frame.is_empty());
    assert_eq!(
        (response.error_code, response.api_keys[0].api_key, response.api_keys[0].max_version),
        (35, 18, 3)
    );
    assert_eq!(client.call(&ApiVersionsRequest::default(), 3).await.error_code, 0);
}
