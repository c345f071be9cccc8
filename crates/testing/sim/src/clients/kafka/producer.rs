//! Producers that pipeline their requests. An idempotent one sends a batch until it is acknowledged.
//! A plain one sends it again only after an error that says it was not written.

use std::collections::VecDeque;
use std::rc::Rc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{InitProducerIdRequest, ProduceRequest};
use weir_node::Refusal;
use weir_types::{Offset, PartitionId, ProducerId, Sequence};

use super::{Client, Leader};
use crate::clients::producer::{MOST_IN_FLIGHT, compose};
use crate::clients::{next_turn, some_partitions};
use crate::oracle::BatchId;
use crate::world::World;

/// The first version that names a topic by its id, so that no batch can reach a new topic of that name.
const PRODUCE: i16 = 13;

struct Producer {
    client: Client,
    partition: PartitionId,
    /// Of its next batch. `None` for a plain producer.
    sequence: Option<Sequence>,
    unacknowledged: VecDeque<BatchId>,
    last_base: Option<Offset>,
}

pub async fn run(world: Rc<World>) {
    while next_turn(&world).await {
        let Some(mut producer) = Producer::start(&world).await else { continue };
        let mut leader = None;
        while next_turn(&world).await && world.dice.chance(0.97) && producer.client.is_current() {
            leader = match leader {
                None => producer.client.leader_of(producer.partition).await,
                Some(mut leader) => producer.write(&mut leader).await.map(|()| leader),
            };
        }
    }
}

impl Producer {
    async fn start(world: &Rc<World>) -> Option<Self> {
        let client = Client::new(world);
        let partition = some_partitions(world, &client.cluster, 1)?[0];
        let mut sequence = None;
        if world.dice.chance(0.7) {
            let request = InitProducerIdRequest::default().with_transactional_id(None);
            let issued = client.connect_to_any()?.ask(4, &request).await?;
            let producer = ProducerId(issued.producer_id.0.try_into().ok()?);
            world.oracle.borrow_mut().records.producers.issued(producer);
            sequence = Some(Sequence { producer, epoch: issued.producer_epoch, first: 0 });
        }
        Some(Self { client, partition, sequence, unacknowledged: VecDeque::new(), last_base: None })
    }

    /// Sends all that is unacknowledged, and some more. `None` if it must look for the leader again.
    async fn write(&mut self, leader: &mut Leader) -> Option<()> {
        let world = self.client.world.clone();
        for _ in 0..world.dice.within(1..=3).min(MOST_IN_FLIGHT - self.unacknowledged.len()) {
            let count = world.dice.within(1..=3);
            self.unacknowledged.push_back(compose(&world, self.partition, self.sequence, count));
            self.sequence.iter_mut().for_each(|next| next.first += count as i32);
        }
        let sent = match self.sequence {
            Some(_) => self.unacknowledged.clone(),
            None => std::mem::take(&mut self.unacknowledged),
        };
        for &id in &sent {
            let (_, batch) = world.oracle.borrow_mut().records.attempt(id);
            let partition = PartitionProduceData::default()
                .with_index(self.partition.index as i32)
                .with_records(Some(batch.bytes().to_vec().into()));
            let topic = TopicProduceData::default()
                .with_topic_id(leader.topic_id)
                .with_partition_data(vec![partition]);
            let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000);
            leader.connection.send(PRODUCE, &request.with_topic_data(vec![topic])).await?;
        }
        let mut stays = true;
        for id in sent {
            let response = leader.connection.receive::<ProduceRequest>().await?;
            let answer = &response.responses[0].partition_responses[0];
            match Code::try_from_code(answer.error_code) {
                None => self.acknowledged(id, Offset(answer.base_offset as u64)),
                Some(code) => self.refused(id, code),
            }
            // An unknown producer's attempts add up only on one connection, which stock clients keep.
            stays &= [0, Code::NotEnoughReplicas.code(), Code::NotEnoughReplicasAfterAppend.code()]
                .contains(&answer.error_code);
        }
        stays.then_some(())
    }

    fn acknowledged(&mut self, id: BatchId, base: Offset) {
        let Client { world, era, .. } = &self.client;
        world.oracle.borrow_mut().records.acknowledged(id, base, Some(*era));
        world.counts.borrow_mut().kafka.acknowledged += 1;
        let was_oldest = self.unacknowledged.pop_front_if(|it| *it == id).is_some();
        if (was_oldest || self.sequence.is_none()) && self.client.is_current() {
            let before = self.last_base.replace(base);
            assert!(before < Some(base), "I2: {id:?} is at {base}, after a batch at {before:?}");
        }
    }

    fn refused(&mut self, id: BatchId, code: Code) {
        let is_oldest = self.unacknowledged.front() == Some(&id);
        let clocks_are_behind =
            self.client.world.oracle.borrow().records.skews.may_be_believed_when_behind();
        match code {
            // To a client, these leave the batch's fate open.
            Code::RequestTimedOut | Code::NotEnoughReplicasAfterAppend => return,
            Code::NotLeaderOrFollower
            | Code::NotEnoughReplicas
            | Code::UnknownTopicId
            | Code::UnknownTopicOrPartition => {}
            Code::OutOfOrderSequenceNumber if !is_oldest || !self.client.is_current() => {}
            Code::InvalidTimestamp if clocks_are_behind => {}
            _ => panic!("I2: a stock producer would give up on {id:?}, which got {code:?}"),
        }
        self.client.world.oracle.borrow_mut().records.refused(id, Refusal::NotLeader);
        self.unacknowledged.extend(self.sequence.is_none().then_some(id));
    }
}
