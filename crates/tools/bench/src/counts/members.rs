//! Forms one large group, whose topic has a partition for each member. Each has its own connection.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::consumer_group_heartbeat_request::TopicPartitions;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    ConsumerGroupHeartbeatRequest, ConsumerProtocolAssignment, ConsumerProtocolSubscription,
    FindCoordinatorRequest, HeartbeatRequest, JoinGroupRequest, SyncGroupRequest,
    consumer_protocol_assignment,
};
use kafka_protocol::protocol::{Decodable, Encodable, StrBytes};
use tokio::sync::Notify;
use tokio::time::sleep;
use weir_client::{Address, Connection};

use super::probe::{create, timed};
use super::run::{Run, accepted};
use crate::client::security;
use crate::small_client::{PATIENCE, connect};

// As stock clients have them.
const HEARTBEAT: Duration = Duration::from_secs(3);
const BACKOFF: Duration = Duration::from_millis(100);

struct Group {
    /// Also of its topic.
    name: StrBytes,
    size: usize,
    ownership: RefCell<Ownership>,
    formed: Notify,
}

#[derive(Default)]
struct Ownership {
    owners: BTreeMap<i32, usize>,
    /// Of the members that have any.
    partitions: BTreeMap<usize, Vec<i32>>,
}

pub fn measure(run: &Run) -> Result<()> {
    let shape = &run.shape;
    for (kind, size) in [("classic", shape.classic_members), ("consumer", shape.consumer_members)] {
        if size == 0 || shape.only_check {
            continue;
        }
        let group = Group {
            name: run.name(kind).into(),
            size,
            ownership: RefCell::default(),
            formed: Notify::new(),
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let connections = runtime.block_on(group.connect(run))?;
        let member = async |(number, connection)| match kind {
            "classic" => group.classic_member(number, connection).await,
            _ => group.consumer_member(number, connection).await,
        };
        let mut members =
            FuturesUnordered::from_iter(connections.into_iter().enumerate().map(member));
        let form = async {
            tokio::select! {
                () = group.formed.notified() => Ok("each has a partition of its own".into()),
                () = sleep(PATIENCE) => anyhow::bail!("the group has not formed"),
                Some(Err(error)) = members.next() => Err(error),
            }
        };
        timed(run, &format!("form a {kind} group of {size}"), || runtime.block_on(form))?;
    }
    Ok(())
}

impl Group {
    async fn connect(&self, run: &Run) -> Result<Vec<Connection>> {
        create(&connect(&run.bootstrap).await?, &self.name, self.size as i32).await?;
        let request = FindCoordinatorRequest::default().with_key(self.name.clone());
        let found = security::connect(&run.brokers[0]).await?.call(&request).await?;
        accepted(found.error_code, &found.error_message)?;
        let address = Address::look_up(&found.host, found.port as u16).await;
        let (address, mut connections) =
            (address.context("cannot find the coordinator")?, Vec::new());
        for _ in 0..self.size {
            connections.push(security::connect(&address).await?);
        }
        Ok(connections)
    }

    fn note(&self, member: usize, now_owned: Vec<i32>) -> Result<()> {
        let Ownership { owners, partitions } = &mut *self.ownership.borrow_mut();
        partitions.remove(&member).iter().flatten().for_each(|it| _ = owners.remove(it));
        for &partition in &now_owned {
            ensure!(
                owners.insert(partition, member).is_none(),
                "partition {partition} has two owners"
            );
        }
        partitions.extend((!now_owned.is_empty()).then_some((member, now_owned)));
        if partitions.len() == self.size {
            self.formed.notify_one();
        }
        Ok(())
    }

    /// It ends only with an error.
    async fn classic_member(&self, number: usize, mut connection: Connection) -> Result<()> {
        let subscription =
            encode(ConsumerProtocolSubscription::default().with_topics(vec![self.name.clone()]));
        let protocols = ["range", "cooperative-sticky"].map(|name| {
            JoinGroupRequestProtocol::default()
                .with_name(name.into())
                .with_metadata(subscription.clone())
        });
        let mut join = JoinGroupRequest::default()
            .with_group_id(self.name.clone().into())
            .with_session_timeout_ms(45_000)
            .with_rebalance_timeout_ms(300_000)
            .with_protocol_type("consumer".into())
            .with_protocols(protocols.into());
        loop {
            self.note(number, Vec::new())?;
            let joined = connection.call(&join).await?;
            if joined.error_code == ResponseError::MemberIdRequired.code() {
                join.member_id = joined.member_id;
                continue;
            } else if must_repeat(joined.error_code).await? {
                continue;
            }
            let assignments = joined.members.iter().zip(0..).map(|(member, partition)| {
                let own = consumer_protocol_assignment::TopicPartition::default()
                    .with_topic(self.name.clone().into())
                    .with_partitions(vec![partition]);
                let own = ConsumerProtocolAssignment::default().with_assigned_partitions(vec![own]);
                SyncGroupRequestAssignment::default()
                    .with_member_id(member.member_id.clone())
                    .with_assignment(encode(own))
            });
            let sync = SyncGroupRequest::default()
                .with_group_id(join.group_id.clone())
                .with_generation_id(joined.generation_id)
                .with_member_id(joined.member_id.clone())
                .with_assignments(assignments.collect());
            let synced = connection.call(&sync).await?;
            if must_repeat(synced.error_code).await? {
                continue;
            }
            let mut assignment =
                synced.assignment.get(2..).context("a member got no assignment")?;
            let topics =
                ConsumerProtocolAssignment::decode(&mut assignment, 0)?.assigned_partitions;
            self.note(number, topics.into_iter().flat_map(|it| it.partitions).collect())?;
            let heartbeat = HeartbeatRequest::default()
                .with_group_id(sync.group_id)
                .with_generation_id(sync.generation_id)
                .with_member_id(sync.member_id);
            sleep(HEARTBEAT).await;
            while !must_repeat(connection.call(&heartbeat).await?.error_code).await? {
                sleep(HEARTBEAT).await;
            }
        }
    }

    /// Likewise.
    async fn consumer_member(&self, number: usize, mut connection: Connection) -> Result<()> {
        let mut heartbeat = ConsumerGroupHeartbeatRequest::default()
            .with_group_id(self.name.clone().into())
            .with_member_id(format!("{:032x}", rand::random::<u128>()).into())
            .with_rebalance_timeout_ms(300_000)
            .with_subscribed_topic_names(Some(vec![self.name.clone().into()]))
            .with_topic_partitions(Some(Vec::new()));
        loop {
            let answer = connection.call(&heartbeat).await?;
            if must_repeat(answer.error_code).await? {
                continue;
            }
            (heartbeat.member_epoch, heartbeat.rebalance_timeout_ms) = (answer.member_epoch, -1);
            (heartbeat.subscribed_topic_names, heartbeat.topic_partitions) = (None, None);
            let Some(topics) = answer.assignment.map(|it| it.topic_partitions) else {
                sleep(Duration::from_millis(answer.heartbeat_interval_ms as u64)).await;
                continue;
            };
            self.note(number, topics.iter().flat_map(|it| it.partitions.clone()).collect())?;
            let owned = topics.into_iter().map(|it| {
                TopicPartitions::default().with_topic_id(it.topic_id).with_partitions(it.partitions)
            });
            heartbeat.topic_partitions = Some(owned.collect());
        }
    }
}

async fn must_repeat(code: i16) -> Result<bool> {
    match ResponseError::try_from_code(code) {
        None => return Ok(false),
        Some(ResponseError::RebalanceInProgress) => {}
        Some(error) if error.is_retriable() => sleep(BACKOFF).await,
        Some(error) => return Err(error.into()),
    }
    Ok(true)
}

/// In the consumer protocol's first version.
fn encode(message: impl Encodable) -> Bytes {
    let mut out = vec![0, 0];
    message.encode(&mut out, 0).expect("that version has every field that is set");
    out.into()
}
