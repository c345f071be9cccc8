//! Readers at `read_committed`: through the wire from leaders and the bucket, and from followers.

use std::rc::Rc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use weir_node::{Fetch, Records, Reply, Request};
use weir_types::{Offset, PartitionId, ProducerId};

use super::super::{Client, Leader};
use super::partitions;
use crate::clients::{next_turn, patiently, replica_of};
use crate::oracle::CommittedRead;
use crate::world::World;

pub struct Reader {
    client: Client,
    partition: PartitionId,
    leader: Option<Leader>,
    offset: Offset,
}

pub async fn run(world: Rc<World>) {
    while next_turn(&world).await {
        let Some(all) = partitions(&world) else { continue };
        let mut reader = Reader::new(&world, world.dice.pick(&all));
        // A consumer may begin anywhere, even in the middle of a transaction.
        let stable = world.oracle.borrow().transactions.stable(reader.partition);
        reader.offset = Offset(stable.0.saturating_sub(world.dice.pick(&[0, 3, 10, 40, u64::MAX])));
        while next_turn(&world).await && world.dice.chance(0.9) && reader.client.is_current() {
            reader.fetch().await;
        }
    }
}

/// The simulated brokers have no racks, so this asks their nodes.
pub async fn run_at_any_replica(world: Rc<World>) {
    while next_turn(&world).await {
        read_at_any_replica(&world).await;
    }
}

async fn read_at_any_replica(world: &Rc<World>) -> Option<()> {
    let (partition, era) = (world.dice.pick(&partitions(world)?), world.oracle.borrow().era());
    let replica = replica_of(world, &world.cluster(), partition)?;
    let stable_before = world.oracle.borrow().transactions.stable(partition);
    let offset = Offset(stable_before.0.saturating_sub(world.dice.within(0..8)));
    let offset = replica.node_client.view().catalog.past_holes(partition, offset);
    let fetch = Fetch {
        partitions: vec![weir_node::FetchPartition { partition, offset, max_bytes: 1 << 20 }],
        min_bytes: 1,
        max_bytes: 1 << 20,
        max_wait: world.dice.millis(0..=300),
        may_follow: true,
        committed_only: true,
        ..Fetch::default()
    };
    let reply = patiently(replica.node_client.ask(Request::Fetch(fetch))).await?;
    let Reply::Fetched(mut answers) = reply else { panic!("a fetch got {reply:?}") };
    let fetched = answers.pop()?.ok()?;
    let Records::Tail(records) = &fetched.records else { return None };
    let aborted = fetched.isolation.iter().flat_map(|it| &it.aborted);
    let aborted = Vec::from_iter(aborted.map(|it| (it.first, it.producer)));
    let (stable, end, records) = (fetched.stable(), fetched.end, &records.concat());
    let read = CommittedRead {
        partition,
        era,
        stable_before,
        offset,
        stable,
        end,
        records,
        aborted,
        is_from_the_wire: false,
    };
    let next = world.oracle.borrow_mut().transactions.read(read);
    world.counts.borrow_mut().transactions.reads_at_any_replica += u64::from(next > offset);
    Some(())
}

impl Reader {
    pub fn new(world: &Rc<World>, partition: PartitionId) -> Self {
        Self { client: Client::new(world), partition, leader: None, offset: Offset(0) }
    }

    /// `None` unless it has got there.
    pub async fn read_to_the_end(&mut self) -> Option<()> {
        loop {
            let (from, end) = (self.offset, self.fetch().await?);
            if self.offset == from || self.offset >= end {
                return (self.offset >= end).then_some(());
            }
        }
    }

    /// Returns the high watermark.
    async fn fetch(&mut self) -> Option<Offset> {
        let (world, partition, offset) = (self.client.world.clone(), self.partition, self.offset);
        let mut leader = match self.leader.take() {
            Some(leader) => leader,
            None => self.client.leader_of(partition).await?,
        };
        let sizes = if world.is_closing.get() { &[4000, 1 << 20][..] } else { &[1, 500, 1 << 20] };
        let asked = FetchPartition::default()
            .with_partition(partition.index as i32)
            .with_fetch_offset(offset.0 as i64)
            .with_partition_max_bytes(world.dice.pick(sizes));
        let topic =
            FetchTopic::default().with_topic_id(leader.topic_id).with_partitions(vec![asked]);
        let request = FetchRequest::default()
            .with_isolation_level(1)
            .with_min_bytes(world.dice.pick(&[1, 1, 3000]))
            .with_max_wait_ms(world.dice.within(0..=100))
            .with_topics(vec![topic]);
        let stable_before = world.oracle.borrow().transactions.stable(partition);
        let part = leader.connection.ask(17, &request).await?.responses.pop()?.partitions.pop()?;
        match Code::try_from_code(part.error_code) {
            None => {}
            Some(Code::NotLeaderOrFollower | Code::UnknownTopicId) => return None,
            Some(Code::UnknownTopicOrPartition) if world.plan.undeletes => return None,
            // It began some offsets before one that follows a hole, or a disaster has lost them.
            Some(Code::OffsetOutOfRange) if self.client.era != Default::default() => return None,
            Some(_) if !self.client.is_current() => return None,
            Some(code) => panic!("some stock consumer would fail at {code:?} for {partition}"),
        }
        let aborted = part.aborted_transactions.iter().flatten();
        let aborted =
            aborted.map(|it| (Offset(it.first_offset as u64), ProducerId(it.producer_id.0 as u64)));
        let (era, aborted) = (self.client.era, Vec::from_iter(aborted));
        let (stable, end) =
            (Offset(part.last_stable_offset as u64), Offset(part.high_watermark as u64));
        let (records, has_aborts) = (&part.records.unwrap_or_default(), !aborted.is_empty());
        let read = CommittedRead {
            partition,
            era,
            stable_before,
            offset,
            stable,
            end,
            records,
            aborted,
            is_from_the_wire: true,
        };
        self.offset = world.oracle.borrow_mut().transactions.read(read);
        let counts = &mut world.counts.borrow_mut().transactions;
        counts.reads_with_aborts += u64::from(has_aborts);
        counts.reads_held_back += u64::from(stable < end);
        self.leader = Some(leader);
        Some(end)
    }
}
