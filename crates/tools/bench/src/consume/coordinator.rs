//! One member's side of the classic group protocol, with the range assignor.
//!
//! A call fails with a `ResponseError` if the coordinator refused it, and with anything else if the
//! connection did. Either way the next call finds the coordinator again if it needs to.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::{Buf, Bytes};
use kafka_protocol::ResponseError;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    ConsumerProtocolAssignment, ConsumerProtocolSubscription, FindCoordinatorRequest, GroupId,
    HeartbeatRequest, JoinGroupRequest, LeaveGroupRequest, OffsetCommitRequest, OffsetFetchRequest,
    SyncGroupRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, Request, StrBytes};
use rand::seq::IndexedRandom;
use tokio::time::timeout;

use crate::bench::Bench;
use crate::check::Offset;
use crate::client::{Connection, REQUEST_TIMEOUT, connect, unless_refused};
use crate::layout::{Group, GroupNo, Partition};

const SESSION_TIMEOUT: Duration = Duration::from_secs(45);
const REBALANCE_TIMEOUT: Duration = Duration::from_secs(300);
const FIND_TIMEOUT: Duration = Duration::from_secs(5);
const PROTOCOL_TYPE: StrBytes = StrBytes::from_static_str("consumer");
const ASSIGNOR: StrBytes = StrBytes::from_static_str("range");
/// The leader puts this in each assignment once every member has joined. It is how the parts of a
/// run on different machines know that they can all start.
const FULL: &[u8] = b"full";

pub struct Coordinator {
    bench: Arc<Bench>,
    group: GroupNo,
    group_id: GroupId,
    member_id: StrBytes,
    generation: i32,
    connection: Option<Connection>,
}

pub struct Assignment {
    /// Sorted.
    pub partitions: Vec<Partition>,
    pub group_is_full: bool,
}

impl Coordinator {
    pub fn new(bench: Arc<Bench>, group: GroupNo) -> Coordinator {
        let group_id = GroupId(bench.group(group).name.clone().into());
        let member_id = StrBytes::new();
        Coordinator { bench, group, group_id, member_id, generation: -1, connection: None }
    }

    pub async fn join(&mut self) -> Result<Assignment> {
        let bench = self.bench.clone();
        let (group, topics) = (bench.group(self.group), &bench.layout.topics);
        let names = group.topics.iter().map(|&topic| topics.kafka_name(topic).0);
        let subscription = ConsumerProtocolSubscription::default().with_topics(names.collect());
        let protocol = JoinGroupRequestProtocol::default()
            .with_name(ASSIGNOR)
            .with_metadata(embed(&subscription)?);
        let mut request = JoinGroupRequest::default()
            .with_group_id(self.group_id.clone())
            .with_session_timeout_ms(SESSION_TIMEOUT.as_millis() as i32)
            .with_rebalance_timeout_ms(REBALANCE_TIMEOUT.as_millis() as i32)
            .with_protocol_type(PROTOCOL_TYPE)
            .with_protocols(vec![protocol]);
        let joined = loop {
            request.member_id = self.member_id.clone();
            let response = self.call(&request, SESSION_TIMEOUT + REQUEST_TIMEOUT).await?;
            if response.error_code.err() != Some(ResponseError::MemberIdRequired) {
                break response;
            }
            self.member_id = response.member_id;
        };
        self.heed(joined.error_code)?;
        self.member_id = joined.member_id;
        self.generation = joined.generation_id;

        let members = joined.members.into_iter().map(|member| member.member_id).collect();
        self.sync(assign(&bench, group, members)?).await
    }

    async fn sync(&mut self, assignments: Vec<SyncGroupRequestAssignment>) -> Result<Assignment> {
        let request = SyncGroupRequest::default()
            .with_group_id(self.group_id.clone())
            .with_generation_id(self.generation)
            .with_member_id(self.member_id.clone())
            .with_protocol_type(Some(PROTOCOL_TYPE))
            .with_protocol_name(Some(ASSIGNOR))
            .with_assignments(assignments);
        let mut synced = self.call(&request, REQUEST_TIMEOUT).await?;
        self.heed(synced.error_code)?;

        let version = synced.assignment.try_get_i16()?;
        let assignment = ConsumerProtocolAssignment::decode(&mut synced.assignment, version)?;
        let topics = &self.bench.layout.topics;
        let mut partitions = Vec::new();
        for topic in &assignment.assigned_partitions {
            let found = topic.partitions.iter().map(|&i| topics.find(topic.topic.as_bytes(), i));
            partitions.extend(found.flatten());
        }
        partitions.sort();
        Ok(Assignment { partitions, group_is_full: assignment.user_data.as_deref() == Some(FULL) })
    }

    pub async fn heartbeat(&mut self) -> Result<()> {
        let request = HeartbeatRequest::default()
            .with_group_id(self.group_id.clone())
            .with_generation_id(self.generation)
            .with_member_id(self.member_id.clone());
        let response = self.call(&request, REQUEST_TIMEOUT).await?;
        self.heed(response.error_code)
    }

    pub async fn commit(&mut self, offsets: &[(Partition, Offset)]) -> Result<()> {
        let topics = &self.bench.layout.topics;
        let entries = offsets.iter().map(|&(partition, offset)| {
            let entry = OffsetCommitRequestPartition::default()
                .with_partition_index(topics.index(partition))
                .with_committed_offset(offset.0 as i64);
            (partition, entry)
        });
        let nested = topics.nest(entries).map(|(name, partitions)| {
            OffsetCommitRequestTopic::default().with_name(name).with_partitions(partitions)
        });
        let request = OffsetCommitRequest::default()
            .with_group_id(self.group_id.clone())
            .with_generation_id_or_member_epoch(self.generation)
            .with_member_id(self.member_id.clone())
            .with_topics(nested.collect());
        let response = self.call(&request, REQUEST_TIMEOUT).await?;
        let mut entries = response.topics.iter().flat_map(|topic| &topic.partitions);
        entries.try_for_each(|entry| self.heed(entry.error_code))
    }

    /// The group's offset for each of `partitions`, in the same order.
    pub async fn committed(&mut self, partitions: &[Partition]) -> Result<Vec<Option<Offset>>> {
        let bench = self.bench.clone();
        let topics = &bench.layout.topics;
        let nested = topics.nest(partitions.iter().map(|&p| (p, topics.index(p))));
        let nested = nested.map(|(name, indexes)| {
            OffsetFetchRequestTopic::default().with_name(name).with_partition_indexes(indexes)
        });
        let request = OffsetFetchRequest::default()
            .with_group_id(self.group_id.clone())
            .with_topics(Some(nested.collect()));
        let response = self.call(&request, REQUEST_TIMEOUT).await?;
        self.heed(response.error_code)?;
        let mut offsets = vec![None; partitions.len()];
        for topic in &response.topics {
            for entry in &topic.partitions {
                self.heed(entry.error_code)?;
                let partition = topics.find(topic.name.as_bytes(), entry.partition_index);
                if let Some(at) = partition.and_then(|found| partitions.binary_search(&found).ok())
                {
                    offsets[at] = Offset::from_wire(entry.committed_offset);
                }
            }
        }
        Ok(offsets)
    }

    pub async fn leave(&mut self) -> Result<()> {
        let request = LeaveGroupRequest::default()
            .with_group_id(self.group_id.clone())
            .with_member_id(self.member_id.clone());
        self.call(&request, REQUEST_TIMEOUT).await.map(drop)
    }

    async fn call<R: Request>(&mut self, request: &R, limit: Duration) -> Result<R::Response> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => timeout(FIND_TIMEOUT, self.find()).await??,
        };
        let response = timeout(limit, connection.call(request)).await??;
        self.connection = Some(connection);
        Ok(response)
    }

    async fn find(&self) -> Result<Connection> {
        let brokers = self.bench.leaders.brokers();
        let any = brokers.choose(&mut rand::rng()).context("no brokers")?;
        let request = FindCoordinatorRequest::default().with_key(self.group_id.0.clone());
        let found = connect(any).await?.call(&request).await?;
        unless_refused(found.error_code)?;
        let address = self.bench.leaders.address(found.node_id);
        if address.is_none() {
            self.bench.leaders.doubt();
        }
        connect(&address.context("the coordinator is not in Metadata yet")?).await
    }

    /// Fails if there is an error, and first forgets whatever that shows to be stale.
    fn heed(&mut self, error_code: i16) -> Result<()> {
        let Some(code) = error_code.err() else { return Ok(()) };
        match code {
            ResponseError::NotCoordinator | ResponseError::CoordinatorNotAvailable => {
                self.connection = None;
            }
            ResponseError::UnknownMemberId => self.member_id = StrBytes::new(),
            _ => {}
        }
        bail!(code)
    }
}

/// Cuts each topic into one range for each member. Only the leader is told of any members.
fn assign(
    bench: &Bench,
    group: &Group,
    mut members: Vec<StrBytes>,
) -> Result<Vec<SyncGroupRequestAssignment>> {
    members.sort();
    let (count, partitions) = (members.len() as i32, bench.workload.topics.partitions as i32);
    let first_of = |rank: i32| partitions / count * rank + rank.min(partitions % count);
    let assignments = (0..).zip(members).map(|(rank, member_id)| {
        let ranges = group.topics.iter().map(|&topic| {
            TopicPartition::default()
                .with_topic(bench.layout.topics.kafka_name(topic))
                .with_partitions((first_of(rank)..first_of(rank + 1)).collect())
        });
        let assignment = ConsumerProtocolAssignment::default()
            .with_assigned_partitions(ranges.collect())
            .with_user_data((count as u32 >= group.class.members).then_some(FULL.into()));
        let entry = SyncGroupRequestAssignment::default().with_member_id(member_id);
        Ok(entry.with_assignment(embed(&assignment)?))
    });
    assignments.collect()
}

/// Version 0 of a message of the consumer protocol, behind its version.
fn embed(message: &impl Encodable) -> Result<Bytes> {
    let mut bytes = vec![0, 0];
    message.encode(&mut bytes, 0)?;
    Ok(bytes.into())
}
