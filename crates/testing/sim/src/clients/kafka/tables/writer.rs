//! Writes values and tombstones, plainly or in transactions. It never retries, and starts anew after any failure.

use std::rc::Rc;

use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    EndTxnRequest, FindCoordinatorRequest, InitProducerIdRequest, ProduceRequest, TransactionalId,
};
use kafka_protocol::protocol::StrBytes;
use weir_types::{BatchBuilder, Offset, PartitionId, ProducerId, Sequence};

use super::super::{Client, Connection};
use super::partitions;
use crate::clients::next_turn;
use crate::oracle::{Ending, KEYS, RowId};
use crate::world::World;

pub struct Writer {
    client: Client,
    session: Option<Session>,
}

struct Session {
    name: TransactionalId,
    coordinator: Connection,
    producer: i64,
    epoch: i16,
}

pub async fn run(world: Rc<World>, name: Option<&'static str>) {
    while next_turn(&world).await {
        if let Some(mut writer) = Writer::start(&world, name).await {
            while next_turn(&world).await && writer.write().await.is_some() {}
        }
    }
}

impl Writer {
    pub async fn start(world: &Rc<World>, name: Option<&'static str>) -> Option<Self> {
        let client = Client::new(world);
        let Some(name) = name.map(StrBytes::from_static_str) else {
            return Some(Self { client, session: None });
        };
        let find = FindCoordinatorRequest::default().with_key_type(1).with_key(name.clone());
        let mut coordinator =
            client.connect_to(client.connect_to_any()?.ask(3, &find).await?.node_id.0)?;
        let init =
            InitProducerIdRequest::default().with_transactional_id(Some(name.clone().into()));
        let given = coordinator.ask(5, &init.with_transaction_timeout_ms(5000)).await?;
        let (producer, epoch) = (given.producer_id.0, given.producer_epoch);
        let session = Some(Session { name: name.into(), coordinator, producer, epoch });
        (given.error_code == 0).then_some(Self { client, session })
    }

    async fn write(&mut self) -> Option<()> {
        let Client { world, era, .. } = self.client.clone();
        let (partition, mut rows) = (world.dice.pick(&partitions(&world)?), Vec::new());
        self.produce(partition, &mut rows).await?;
        if self.session.is_some() {
            // So that it lies across seals, and across the end of a round.
            world.rest(0..=world.dice.pick(&[0, 0, 100, 2000])).await;
            self.produce(partition, &mut rows).await?;
        }
        if let Some(Session { name, coordinator, producer, epoch }) = &mut self.session {
            let commits = world.dice.chance(0.6);
            rows.retain(|_| commits);
            world.oracle.borrow_mut().tables.end(&rows, Ending::Unknown);
            let request = EndTxnRequest::default()
                .with_transactional_id(name.clone())
                .with_producer_id((*producer).into())
                .with_producer_epoch(*epoch)
                .with_committed(commits);
            let next = coordinator.ask(5, &request).await.filter(|it| it.error_code == 0)?;
            (*producer, *epoch) = (next.producer_id.0, next.producer_epoch);
        }
        self.client
            .is_current()
            .then(|| world.oracle.borrow_mut().tables.end(&rows, Ending::Committed(era)))
    }

    /// Adds one batch's records to `rows`.
    async fn produce(&self, partition: PartitionId, rows: &mut Vec<RowId>) -> Option<()> {
        let (world, first) = (&self.client.world, rows.len());
        let mut leader = self.client.leader_of(partition).await?;
        let mut batch = self.session.as_ref().map_or_else(BatchBuilder::default, |it| {
            let sequence = Sequence {
                producer: ProducerId(it.producer as u64),
                epoch: it.epoch,
                first: first as i32,
            };
            BatchBuilder::default().sequence(sequence).transactional()
        });
        for _ in 0..world.dice.within(1..=4) {
            let value = world.dice.chance(0.6).then(|| world.dice.within(0..100));
            let (row, tables) = (
                (partition, world.dice.within(0..KEYS), value),
                &mut world.oracle.borrow_mut().tables,
            );
            rows.push(tables.compose(&mut batch, row, world.wall(), self.session.is_some()));
        }
        let records = Some(batch.build().bytes().clone());
        let partition = PartitionProduceData::default()
            .with_index(partition.index as i32)
            .with_records(records);
        let topic = TopicProduceData::default()
            .with_topic_id(leader.topic_id)
            .with_partition_data(vec![partition]);
        let request = ProduceRequest::default()
            .with_transactional_id(self.session.as_ref().map(|it| it.name.clone()))
            .with_acks(-1)
            .with_topic_data(vec![topic]);
        let answer = leader
            .connection
            .ask(13, &request)
            .await?
            .responses
            .pop()?
            .partition_responses
            .pop()?;
        (answer.error_code == 0 && self.client.is_current()).then_some(())?;
        for (&id, offset) in rows[first..].iter().zip(answer.base_offset as u64..) {
            world.oracle.borrow_mut().tables.is_at(id, Offset(offset));
        }
        Some(())
    }
}
