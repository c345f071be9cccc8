//! Clients that speak Kafka's protocol to the brokers' real Kafka layer, over sockets that stall and
//! break. They find leaders and coordinators as stock clients do, and answer to the same oracle.

mod committer;
mod connection;
mod consumer;
mod producer;
pub mod tables;
pub mod transactions;

use std::rc::Rc;

use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{MetadataRequest, TopicName};
use tokio::task::{JoinHandle, spawn_local};
use uuid::Uuid;
use weir_types::{PartitionId, TopicId};

use self::connection::Connection;
pub use self::consumer::read_every_partition;
use crate::oracle::Era;
use crate::world::{Cluster, World};

/// Returns the one that commits offsets.
pub fn start(world: &Rc<World>) -> JoinHandle<()> {
    for _ in 0..world.dice.within(1..=3) {
        spawn_local(producer::run(world.clone()));
        spawn_local(consumer::run(world.clone()));
    }
    spawn_local(committer::run(world.clone()))
}

/// A client of one cluster. It makes no request after a disaster, so that it is owed every promise.
#[derive(Clone)]
struct Client {
    world: Rc<World>,
    cluster: Rc<Cluster>,
    era: Era,
    zone: Option<String>,
}

/// A connection to the broker that Metadata names as a partition's leader.
struct Leader {
    connection: Connection,
    topic: TopicName,
    topic_id: Uuid,
    /// All that it leads of that topic.
    partitions: Vec<PartitionId>,
}

impl Client {
    fn new(world: &Rc<World>) -> Self {
        Self {
            world: world.clone(),
            cluster: world.cluster(),
            era: world.oracle.borrow().era(),
            zone: super::some_zone(world),
        }
    }

    fn is_current(&self) -> bool {
        self.era == self.world.oracle.borrow().era()
    }

    fn connect_to_any(&self) -> Option<Connection> {
        Some(Connection::open(
            &self.world,
            &super::any_broker(&self.world, &self.cluster)?,
            self.zone.as_deref(),
        ))
    }

    fn connect_to(&self, id: i32) -> Option<Connection> {
        let broker = self.cluster.serving().find(|it| i32::from(it.id.0) == id)?;
        Some(Connection::open(&self.world, &broker, self.zone.as_deref()))
    }

    /// An application knows its topics' names without asking.
    fn name_of(&self, topic: TopicId) -> Option<TopicName> {
        Some(TopicName(self.cluster.catalog()?.topic_by_id(topic)?.name.to_string().into()))
    }

    async fn leader_of(&self, partition: PartitionId) -> Option<Leader> {
        let topic = self.name_of(partition.topic)?;
        let asked = MetadataRequestTopic::default().with_name(Some(topic.clone()));
        let request = MetadataRequest::default().with_topics(Some(vec![asked]));
        let found = self.connect_to_any()?.ask(12, &request).await?.topics.pop()?;
        // The name may be a new topic's by now. Kafka's id for a topic ends in Weir's.
        (found.topic_id.as_u128() as u32 == partition.topic.0).then_some(())?;
        let leader = found.partitions.get(partition.index as usize)?.leader_id;
        let led = found.partitions.iter().filter(|it| it.leader_id == leader);
        Some(Leader {
            connection: self.connect_to(leader.0)?,
            topic,
            topic_id: found.topic_id,
            partitions: led
                .map(|it| PartitionId::new(partition.topic, it.partition_index as u32))
                .collect(),
        })
    }
}
