//! Applications that consume, transform and produce, in either protocol.
//!
//! They stand still in the middle of a transaction, so that it times out or another instance fences
//! them. Their requests arrive late, and again. But like stock clients they commit only what has been
//! acknowledged, and in the classic protocol they take a new epoch where a request may still be under way,
//! unless that is stranded on a connection from before their abort.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::rc::Rc;

use futures::future::join_all;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddPartitionsToTxnRequest, ApiVersionsRequest, EndTxnRequest,
    FindCoordinatorRequest, InitProducerIdRequest, OffsetFetchRequest, ProduceRequest,
    TxnOffsetCommitRequest,
};
use kafka_protocol::protocol::{Request, StrBytes};
use tokio::task::spawn_local;
use weir_types::{
    Batch, Decision, Offset, PartitionId, ProducerEpoch, ProducerId, Sequence, TransactionProtocol,
};

use super::super::{Client, Connection, Leader};
use super::{allow_rewinds, partitions};
use crate::clients::admin::TRANSACTIONAL_TOPIC;
use crate::clients::next_turn;
use crate::oracle::{Consumption, Padding, REPLAYING_GROUP, TransactionId, WriteId};
use crate::world::World;

/// The kinds of key that have a coordinator.
const GROUP: i8 = 0;
const TRANSACTION: i8 = 1;
const ATTEMPTS: usize = 12;

/// Its name is its transactional id, and its group's.
#[derive(Clone, Copy, Debug)]
pub struct Application {
    pub name: &'static str,
    pub protocol: TransactionProtocol,
}

pub struct Instance {
    client: Client,
    application: Application,
    /// The first is also its input.
    partitions: Vec<PartitionId>,
    identity: ProducerEpoch,
    sequences: BTreeMap<PartitionId, i32>,
    /// With the transaction that took it there.
    position: Option<(Offset, TransactionId)>,
    /// The positions that it has committed. The replayer seeks back to these, or to the start.
    history: Vec<(Offset, TransactionId)>,
    /// By the kind of key.
    coordinators: [Option<Connection>; 2],
    /// A request of its transaction has had no answer, or none that says what became of it.
    is_in_doubt: bool,
}

pub async fn run(world: Rc<World>, application: Application) {
    while next_turn(&world).await {
        if application.name == REPLAYING_GROUP {
            allow_rewinds(&world).await;
        }
        if let Some(mut instance) = Instance::start(&world, application).await {
            // The replayer hardly rests, so that a disaster is likely to find a seek that is not sealed.
            if instance.is_replayer() {
                while !world.is_closing.get() && instance.replay().await.is_some() {
                    world.rest(0..=100).await;
                }
                continue;
            }
            while next_turn(&world).await && instance.transact().await.is_some() {}
            world.rest(0..=3000).await;
        }
    }
}

/// As a member does that takes over in a rebalance, while a marker may be on its way.
pub async fn watch_offsets(world: Rc<World>, application: Application) {
    while next_turn(&world).await {
        let Some(mut watcher) = Instance::new(&world, application) else { continue };
        while !world.is_closing.get() && watcher.fetch_position().await.is_some() {
            world.rest(0..=100).await;
        }
    }
}

/// Such records too must wait behind an open transaction.
pub async fn write_plainly(world: Rc<World>) {
    while next_turn(&world).await {
        let Some(all) = partitions(&world) else { continue };
        let (to, padding) = (world.dice.pick(&all), Padding::default());
        let (id, batch) =
            world.oracle.borrow_mut().transactions.compose(None, to, world.wall(), padding);
        produce(&Client::new(&world), &mut None, None, id, to, &batch).await;
        world.rest(0..=500).await;
    }
}

impl Instance {
    pub async fn start(world: &Rc<World>, application: Application) -> Option<Self> {
        let mut instance = Self::new(world, application)?;
        instance.init(None).await?;
        instance.fetch_position().await?;
        Some(instance)
    }

    fn new(world: &Rc<World>, application: Application) -> Option<Self> {
        Some(Self {
            client: Client::new(world),
            application,
            partitions: partitions(world)?,
            identity: ProducerEpoch::default(),
            sequences: BTreeMap::new(),
            position: None,
            history: Vec::new(),
            coordinators: [None, None],
            is_in_doubt: false,
        })
    }

    /// Writes to every partition, and has no mishap of its own making.
    pub async fn commit_one(&mut self) -> Option<()> {
        let id = self.begin();
        self.write(id, self.partitions.clone()).await?;
        self.commit_offset(id).await?;
        self.end(id, Decision::Commit).await?;
        let last = self.position.map(|it| it.1);
        self.client.world.oracle.borrow_mut().transactions.owe_all_output_up_to(last);
        Some(())
    }

    /// `None` if the process ends.
    async fn transact(&mut self) -> Option<()> {
        if self.is_classic() && self.client.world.dice.chance(0.03) {
            return self.strand_a_write().await;
        }
        let (world, id, from) = (self.client.world.clone(), self.begin(), self.position);
        let mut is_whole = true;
        for _ in 0..world.dice.within(1..=2) {
            let mut some = world.dice.shuffled(self.partitions.clone());
            some.truncate(world.dice.within(1..=some.len()));
            is_whole = is_whole && self.write(id, some).await.is_some();
            self.dawdle().await;
        }
        is_whole = is_whole && (world.dice.chance(0.3) || self.commit_offset(id).await.is_some());
        self.dawdle().await;
        // It crashes, and leaves its transaction open.
        (!world.dice.chance(0.03)).then_some(())?;
        if is_whole && world.dice.chance(0.75) {
            self.is_in_doubt = false;
            self.end(id, Decision::Commit).await?;
        } else {
            self.position = from;
            self.end(id, Decision::Abort).await?;
        }
        if self.is_classic() && (self.is_in_doubt || !is_whole) {
            self.init(Some(self.identity)).await?;
        }
        if world.dice.chance(0.2) {
            self.fetch_position().await?;
        }
        Some(())
    }

    /// One transaction, which as often as not takes its group back.
    async fn replay(&mut self) -> Option<()> {
        let (world, id) = (self.client.world.clone(), self.begin());
        let output = world.dice.pick(&self.partitions[1..]);
        self.write(id, vec![self.partitions[0], output]).await?;
        match self.position.filter(|it| it.0 > Offset(1) && world.dice.chance(0.5)) {
            Some((was, _)) => {
                let earlier = self.history.iter().filter(|it| it.0.next() < was).copied().map(Some);
                self.position = world.dice.pick(&Vec::from_iter(earlier.chain([None])));
                let from = self.position.map_or(0, |it| it.0.0);
                self.commit_offset_of(id, Offset(world.dice.within(from + 1..was.0))).await?;
                self.end(id, Decision::Commit).await?;
                world.counts.borrow_mut().rewinds_in_transactions += 1;
            }
            None => {
                self.commit_offset(id).await?;
                self.end(id, Decision::Commit).await?;
            }
        }
        self.history.extend(self.position);
        // Its next seek may leave all of this behind.
        world.oracle.borrow_mut().transactions.owe_all_output_up_to(self.position.map(|it| it.1));
        if world.dice.chance(0.2) { self.fetch_position().await } else { Some(()) }
    }

    fn begin(&mut self) -> TransactionId {
        self.is_in_doubt = false;
        self.client.world.oracle.borrow_mut().transactions.begin(self.client.era)
    }

    async fn dawdle(&self) {
        let world = &self.client.world;
        world.rest(0..=if world.dice.chance(0.03) { 4000 } else { 5 }).await;
    }

    fn is_replayer(&self) -> bool {
        self.application.name == REPLAYING_GROUP
    }

    fn is_classic(&self) -> bool {
        self.application.protocol == TransactionProtocol::Classic
    }

    fn name<T: From<StrBytes>>(&self) -> T {
        StrBytes::from_static_str(self.application.name).into()
    }

    fn on_the_wire(&self) -> (kafka_protocol::messages::ProducerId, i16) {
        ((self.identity.producer.0 as i64).into(), self.identity.epoch)
    }

    async fn init(&mut self, was: Option<ProducerEpoch>) -> Option<()> {
        let (producer, epoch) = was.map_or((-1, -1), |it| (it.producer.0 as i64, it.epoch));
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(self.name()))
            .with_transaction_timeout_ms(self.client.world.dice.pick(&[1500, 3000, 10_000]))
            .with_producer_id(producer.into())
            .with_producer_epoch(epoch);
        let given = self.ask(TRANSACTION, 5, &request, |it| it.error_code).await?;
        self.take_identity(given.producer_id.0, given.producer_epoch);
        Some(())
    }

    fn take_identity(&mut self, producer: i64, epoch: i16) {
        let identity = ProducerEpoch { producer: ProducerId(producer as u64), epoch };
        let before = std::mem::replace(&mut self.identity, identity);
        assert!(
            before.producer != identity.producer || before.epoch <= epoch,
            "{before:?} fell to {epoch}"
        );
        if before != identity {
            self.sequences.clear();
        }
    }

    async fn fetch_position(&mut self) -> Option<()> {
        let world = self.client.world.clone();
        let input =
            OffsetFetchRequestTopic::default().with_name(topic()).with_partition_indexes(vec![0]);
        let request = OffsetFetchRequest::default()
            .with_group_id(self.name())
            .with_topics(Some(vec![input]))
            .with_require_stable(true);
        let expected = world.oracle.borrow().transactions.expect_offset(self.application.name);
        let response =
            self.ask(GROUP, 7, &request, |it| it.topics[0].partitions[0].error_code).await?;
        let found = &response.topics[0].partitions[0];
        // The leader epoch has room for the transaction's number. The log start, to which a restore takes
        // back a group's first offset, has none.
        let by = usize::try_from(found.committed_leader_epoch).ok().map(TransactionId);
        let found = u64::try_from(found.committed_offset).ok().map(Offset).zip(by);
        world.oracle.borrow_mut().transactions.fetched_offset(expected, found);
        let last = self.history.last();
        assert!(
            found.map(|it| it.1) >= last.map(|it| it.1),
            "lost offset: the replayer committed {last:?}, and it is {found:?}"
        );
        self.position = found;
        Some(())
    }

    async fn add(&mut self, to: &[PartitionId]) -> Option<()> {
        let (producer, epoch) = self.on_the_wire();
        let indexes = to.iter().map(|it| it.index as i32).collect();
        let added = AddPartitionsToTxnTopic::default().with_name(topic()).with_partitions(indexes);
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(self.name())
            .with_v3_and_below_producer_id(producer)
            .with_v3_and_below_producer_epoch(epoch)
            .with_v3_and_below_topics(vec![added]);
        self.ask(TRANSACTION, 3, &request, |it| {
            it.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code
        })
        .await
        .map(drop)
    }

    /// It leaves a write on a stalled connection, aborts, and keeps its epoch. The write comes in its next transaction.
    async fn strand_a_write(&mut self) -> Option<()> {
        let (world, aborted) = (self.client.world.clone(), self.begin());
        let to = world.dice.pick(&self.partitions);
        let mut stalled = self.client.leader_of(to).await?;
        stalled.connection.ask(0, &ApiVersionsRequest::default()).await?;
        self.add(&[to]).await?;
        let ProducerEpoch { producer, epoch } = self.identity;
        let sequence = Sequence { producer, epoch, first: *self.sequences.entry(to).or_default() };
        let of = Some((aborted, sequence));
        let (id, batch) = world.oracle.borrow_mut().transactions.compose(
            of,
            to,
            world.wall(),
            Padding::default(),
        );
        world.rest(1..=5).await;
        self.end(aborted, Decision::Abort).await?;
        (!self.is_in_doubt).then_some(())?;
        // Long enough for an election or a move.
        world.rest(0..=2000).await;
        let next = self.begin();
        self.add(&[to]).await?;
        world.counts.borrow_mut().transactions.late_requests += 1;
        produce(&self.client, &mut Some(stalled), Some(self.application), id, to, &batch).await;
        self.end(next, Decision::Commit).await?;
        (!self.is_in_doubt).then_some(())
    }

    /// One batch to each, all at once.
    async fn write(&mut self, of: TransactionId, to: Vec<PartitionId>) -> Option<()> {
        let (world, epoch) = (self.client.world.clone(), self.identity.epoch);
        if self.is_classic() {
            self.add(&to).await?;
        }
        let mut writes = Vec::new();
        for to in to {
            let next = self.sequences.entry(to).or_default();
            let sequence = Sequence { producer: self.identity.producer, epoch, first: *next };
            *next += 1;
            let padding = Padding {
                bytes: world.dice.within(0..=world.plan.largest_record),
                ..Padding::default()
            };
            let transactions = &mut world.oracle.borrow_mut().transactions;
            let (id, batch) = transactions.compose(Some((of, sequence)), to, world.wall(), padding);
            writes.push(write_until_answered(self.client.clone(), self.application, id, to, batch));
        }
        join_all(writes).await.into_iter().collect()
    }

    /// It has consumed its input as far as that is known to reach.
    async fn commit_offset(&mut self, of: TransactionId) -> Option<()> {
        let to = self.client.world.oracle.borrow().transactions.reached(self.partitions[0]);
        self.commit_offset_of(of, to).await
    }

    async fn commit_offset_of(&mut self, of: TransactionId, to: Offset) -> Option<()> {
        let (world, (producer, epoch)) = (self.client.world.clone(), self.on_the_wire());
        let from = self.position.map_or(Offset(0), |it| it.0);
        if to <= from {
            return Some(());
        }
        if self.is_classic() {
            let request = AddOffsetsToTxnRequest::default()
                .with_transactional_id(self.name())
                .with_producer_id(producer)
                .with_producer_epoch(epoch)
                .with_group_id(self.name());
            self.ask(TRANSACTION, 3, &request, |it| it.error_code).await?;
        }
        let consumption = Consumption {
            group: self.application.name,
            from,
            to,
            after: self.position.map(|it| it.1),
        };
        world.oracle.borrow_mut().transactions.consumes(of, consumption);
        let offset = TxnOffsetCommitRequestPartition::default()
            .with_committed_offset(to.0 as i64)
            .with_committed_leader_epoch(of.0 as i32);
        let input =
            TxnOffsetCommitRequestTopic::default().with_name(topic()).with_partitions(vec![offset]);
        let request = TxnOffsetCommitRequest::default()
            .with_transactional_id(self.name())
            .with_group_id(self.name())
            .with_producer_id(producer)
            .with_producer_epoch(epoch)
            .with_topics(vec![input]);
        let version = if self.is_classic() { 3 } else { 5 };
        self.repeat_later(GROUP, version, &request);
        self.ask(GROUP, version, &request, |it| it.topics[0].partitions[0].error_code).await?;
        world.oracle.borrow_mut().transactions.offset_acknowledged(of, self.application.name);
        self.position = Some((to, of));
        Some(())
    }

    async fn end(&mut self, id: TransactionId, decision: Decision) -> Option<()> {
        let (world, (producer, epoch)) = (self.client.world.clone(), self.on_the_wire());
        if decision == Decision::Commit {
            world.oracle.borrow_mut().transactions.ask_to_commit(id);
        }
        let request = EndTxnRequest::default()
            .with_transactional_id(self.name())
            .with_producer_id(producer)
            .with_producer_epoch(epoch)
            .with_committed(decision == Decision::Commit);
        let version = if self.is_classic() { 3 } else { 5 };
        self.repeat_later(TRANSACTION, version, &request);
        let next = self.ask(TRANSACTION, version, &request, |it| it.error_code).await?;
        world.oracle.borrow_mut().transactions.ended(id, decision);
        let counts = &mut world.counts.borrow_mut().transactions;
        *(if decision == Decision::Commit {
            &mut counts.committed
        } else {
            &mut counts.aborted
        }) += 1;
        if !self.is_classic() {
            assert_ne!((next.producer_id, next.producer_epoch), (producer, epoch), "KIP-890");
            self.take_identity(next.producer_id.0, next.producer_epoch);
        }
        Some(())
    }

    /// Now and then a copy of the request turns up, when its transaction may be long over. Only KIP-890
    /// is safe from that.
    fn repeat_later<R>(&self, kind: i8, version: i16, request: &R)
    where
        R: Request<Response: Debug> + Debug + Clone + 'static,
    {
        let (client, key, request) = (self.client.clone(), self.name(), request.clone());
        if !self.is_classic() && is_repeated(&client.world) {
            spawn_local(async move {
                client.world.rest(0..=1000).await;
                coordinator(&client, kind, key).await?.ask(version, &request).await.map(drop)
            });
        }
    }

    /// Asks a coordinator until it agrees. `None` if it refuses, or the producer runs out of patience.
    async fn ask<R>(
        &mut self,
        kind: i8,
        version: i16,
        request: &R,
        code: impl Fn(&R::Response) -> i16,
    ) -> Option<R::Response>
    where
        R: Request<Response: Debug> + Debug,
    {
        let world = self.client.world.clone();
        for attempt in 0..ATTEMPTS {
            world.rest(0..=20 * attempt as u64).await;
            self.client.is_current().then_some(())?;
            let connection = match self.coordinators[kind as usize].take() {
                Some(connection) => Some(connection),
                None => coordinator(&self.client, kind, self.name()).await,
            };
            let Some(mut connection) = connection else { continue };
            let response = connection.ask(version, request).await;
            self.client.is_current().then_some(())?;
            match response.as_ref().map(|it| Code::try_from_code(code(it))) {
                Some(None) => {
                    self.coordinators[kind as usize] = Some(connection);
                    return response;
                }
                Some(Some(Code::ConcurrentTransactions | Code::UnstableOffsetCommit)) => {
                    self.coordinators[kind as usize] = Some(connection);
                }
                Some(Some(code)) if !code.is_retriable() => return note_refusal(&world, code),
                _ => self.is_in_doubt = true,
            }
        }
        None
    }
}

fn topic<T: From<StrBytes>>() -> T {
    StrBytes::from_static_str(TRANSACTIONAL_TOPIC).into()
}

fn is_repeated(world: &World) -> bool {
    let is_repeated = !world.is_closing.get() && world.dice.chance(0.1);
    world.counts.borrow_mut().transactions.late_requests += u64::from(is_repeated);
    is_repeated
}

fn note_refusal<T>(world: &World, code: Code) -> Option<T> {
    let had_a_disaster = world.oracle.borrow().era() != Default::default();
    let was_restored = || world.cluster().catalog().is_some_and(|it| it.generation().0 > 0);
    let shards = || world.cluster().catalog().map_or(0, |it| it.shards().len());
    let has_added_shards = || shards() > world.plan.shards as usize;
    match code {
        Code::ProducerFenced | Code::InvalidProducerEpoch => {
            world.counts.borrow_mut().transactions.fenced += 1;
        }
        // Its transaction has timed out, or a late request of an earlier one has ended it.
        Code::InvalidTxnState => {}
        // Groups fill only the smallest log, or one in which that operator has left hundreds behind.
        Code::GroupMaxSizeReached if world.plan.log_capacity <= 1 << 20 || world.plan.undeletes => {
        }
        // Split among added shards, that log leaves room for a dozen participants.
        Code::PolicyViolation if world.plan.log_capacity <= 1 << 20 && has_added_shards() => {}
        // Another instance has taken the group further.
        Code::TransactionAbortable | Code::IllegalGeneration => {}
        Code::InvalidProducerIdMapping | Code::OutOfOrderSequenceNumber if had_a_disaster => {}
        // The operator has yet to resume transactions. A restore holds them even if it has lost nothing.
        Code::UnknownMemberId if had_a_disaster || was_restored() => {}
        Code::InvalidTimestamp
            if world.oracle.borrow().records.skews.may_be_believed_when_behind() => {}
        _ => panic!("a stock producer would end at {code:?}"),
    }
    None
}

async fn coordinator(client: &Client, kind: i8, key: StrBytes) -> Option<Connection> {
    let request = FindCoordinatorRequest::default().with_key_type(kind).with_key(key);
    client.connect_to(client.connect_to_any()?.ask(3, &request).await?.node_id.0)
}

/// `None` if it is refused, or the producer runs out of patience.
async fn write_until_answered(
    client: Client,
    application: Application,
    id: WriteId,
    to: PartitionId,
    batch: Batch,
) -> Option<()> {
    let world = client.world.clone();
    if is_repeated(&world) {
        let (client, batch) = (client.clone(), batch.clone());
        spawn_local(async move {
            client.world.rest(0..=1000).await;
            produce(&client, &mut None, Some(application), id, to, &batch).await
        });
        // Or that is its only copy, and the producer gives up on it.
        world.dice.chance(0.7).then_some(())?;
    }
    let mut kept = None;
    for attempt in 0..ATTEMPTS {
        world.rest(0..=20 * attempt as u64).await;
        match produce(&client, &mut kept, Some(application), id, to, &batch).await {
            _ if !client.is_current() => return None,
            Some(Ok(())) => return Some(()),
            Some(Err(code)) if !code.is_retriable() => return note_refusal(&world, code),
            _ => {}
        }
    }
    None
}

/// `None` if there is no answer. Like a stock client it has `kept` the connection of a leader that said to try again.
async fn produce(
    client: &Client,
    kept: &mut Option<Leader>,
    application: Option<Application>,
    id: WriteId,
    to: PartitionId,
    batch: &Batch,
) -> Option<Result<(), Code>> {
    let leader = if kept.is_some() { kept.take() } else { client.leader_of(to).await };
    let mut leader = leader.filter(|_| client.is_current())?;
    let records = Some(batch.bytes().clone());
    let partition =
        PartitionProduceData::default().with_index(to.index as i32).with_records(records);
    let topic = TopicProduceData::default()
        .with_name(leader.topic.clone())
        .with_topic_id(leader.topic_id)
        .with_partition_data(vec![partition]);
    let request = ProduceRequest::default()
        .with_transactional_id(application.map(|it| StrBytes::from_static_str(it.name).into()))
        .with_acks(-1)
        .with_topic_data(vec![topic]);
    let is_classic = application.is_some_and(|it| it.protocol == TransactionProtocol::Classic);
    let response = leader.connection.ask(if is_classic { 11 } else { 13 }, &request).await?;
    let answer = &response.responses[0].partition_responses[0];
    let again = [Code::NotEnoughReplicas, Code::NotEnoughReplicasAfterAppend].map(|it| it.code());
    *kept = Some(leader).filter(|_| again.contains(&answer.error_code));
    if answer.error_code == 0 && client.is_current() {
        let base = Offset(answer.base_offset as u64);
        client.world.oracle.borrow_mut().transactions.acknowledged(id, base);
    }
    Some(Code::try_from_code(answer.error_code).map_or(Ok(()), Err))
}
