//! Consumers, which follow the tail or replay from the start, and a client that searches by time.
//!
//! Like the wire, they step over holes and finish cold reads with the serving broker's own view.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_cold::{ConsumerId, UserId};
use weir_node::{
    Fetch, FetchPace, FetchPartition, Fetched, Found, Lookup, Records, Refusal, Reply, Request,
};
use weir_types::{Offset, PartitionId, Since, Timestamp};

use super::{leader_of, named_leader_of, next_turn, patiently, replica_of, some_partitions};
use crate::oracle::{Era, Expected, Stay};
use crate::plan::groups;
use crate::world::{Process, World};

pub struct Reader {
    world: Rc<World>,
    id: ConsumerId,
    places: BTreeMap<PartitionId, Place>,
    follows_the_tail: bool,
    may_follow: bool,
}

#[derive(Clone, Copy)]
enum Place {
    Unknown,
    At { offset: Offset, is_at_the_end: bool },
    OutOfRange(Offset, Era),
}

pub async fn run(world: Rc<World>) {
    consume(world, false).await;
}

/// It asks replicas that no leader would send it to, since P6 must not rest on any view.
pub async fn run_at_any_replica(world: Rc<World>) {
    consume(world, true).await;
}

async fn consume(world: Rc<World>, may_follow: bool) {
    while next_turn(&world).await {
        let Some(partitions) = some_partitions(&world, &world.cluster(), 3) else { continue };
        let follows_the_tail = world.dice.chance(0.5);
        let mut consumer =
            Reader { follows_the_tail, may_follow, ..Reader::new(&world, partitions) };
        while next_turn(&world).await && world.dice.chance(0.97) {
            consumer.advance().await;
        }
    }
}

pub async fn search(world: Rc<World>) {
    while next_turn(&world).await {
        let Some(partitions) = some_partitions(&world, &world.cluster(), 1) else { continue };
        let ago = world.dice.millis_of_any_scale(20_000);
        let time = Timestamp(world.wall().0 + 300) - ago;
        let lookup =
            world.dice.pick(&[Lookup::Bounds, Lookup::Time(Since::Dated(time)), Lookup::Newest]);
        look_up(&world, partitions[0], lookup).await;
    }
}

pub async fn look_up(world: &Rc<World>, partition: PartitionId, lookup: Lookup) -> Option<Found> {
    let broker = named_leader_of(world, &world.cluster(), partition)?;
    let expected = world.oracle.borrow_mut().records.expect(partition);
    let watch_groups = watch_groups(world, &broker, expected);
    world.note(format_args!("{} is asked for {lookup:?} of {expected:?}", broker.id));
    let request = if world.plan.has_zones { Request::LookupAnywhere } else { Request::Lookup };
    let (world, reply) =
        (world.clone(), broker.node_client.ask(request(vec![(partition, lookup)])));
    patiently(async move {
        let reply = reply.await?;
        let Reply::Found(found) = reply else { panic!("a lookup got {reply:?}") };
        let found = found[0].clone().ok()?;
        let unsealed = found.record(lookup);
        take_bounds(&world, &broker, expected, found.start..found.end);
        world.oracle.borrow_mut().records.leader_epoch(expected, found.epoch);
        watch_groups(&found);
        if found.archived_end > found.start {
            world.oracle.borrow_mut().records.sealed(expected, found.archived_end);
        }

        let catalog = broker.node_client.view().catalog.clone();
        let (history, sealed) = (catalog.history().clone(), found.start..found.sealed_end);
        let user = UserId::default();
        let record = match lookup {
            Lookup::Bounds => return Some(found),
            _ if sealed.is_empty() => unsealed,
            Lookup::Time(time) => broker
                .cold
                .find_time(history, user, partition, sealed, time)
                .await
                .ok()?
                .or(unsealed),
            Lookup::Newest => {
                let cold = broker.cold.newest(history, user, partition, sealed).await.ok()?;
                unsealed.into_iter().chain(cold).max_by_key(|record| record.timestamp)
            }
        };
        // The broker's catalog may have dropped records that the shard still counts.
        let start = found.start.max(catalog.start(partition)?);
        world.oracle.borrow().records.searched(expected, start, lookup, record);
        world.counts.borrow_mut().searches += 1;
        Some(found)
    })
    .await
}

/// Call as a lookup is sent, and give the result its reply: that tells which commits are sealed.
fn watch_groups(
    world: &Rc<World>,
    broker: &Rc<Process>,
    Expected { partition, era, .. }: Expected,
) -> impl FnOnce(&Found) + use<> {
    let (world, broker) = (world.clone(), broker.clone());
    let before = broker.node_client.view().catalog.clone();
    let neighbours = groups()
        .filter(|group| before.shard_of_group(group) == before.shard_of(partition))
        // A stale catalog may not know that the group's name was passed on.
        .filter(|group| world.oracle.borrow().offsets.is_only_on(group, before.shard_of(partition)))
        .map(|group| (group, world.oracle.borrow().offsets.floors(group)));
    let (neighbours, placement_epoch) =
        (Vec::from_iter(neighbours), before.placement_epoch(partition));
    move |found| {
        let mut oracle = world.oracle.borrow_mut();
        let is_same = era == oracle.era()
            && placement_epoch == broker.node_client.view().catalog.placement_epoch(partition);
        let Some(placement_epoch) = placement_epoch.filter(|_| is_same) else { return };
        let stay = Stay(partition, placement_epoch.moves);
        if found.sealed_end > found.start {
            oracle.offsets.sealed(stay, found.sealed_end);
        }
        for (group, floors) in neighbours {
            oracle.offsets.came_before(group, floors, stay, found.end);
        }
    }
}

impl Reader {
    /// Reads from the start.
    pub fn new(world: &Rc<World>, partitions: Vec<PartitionId>) -> Self {
        let places = partitions.into_iter().map(|id| (id, Place::Unknown)).collect();
        let connection = world.dice.within(0..1000);
        let id = ConsumerId { connection, user: UserId::of(&(connection % 3).to_string()) };
        Self { world: world.clone(), id, places, follows_the_tail: false, may_follow: false }
    }

    pub fn has_read_everything(&self) -> bool {
        self.places.values().all(|place| matches!(place, Place::At { is_at_the_end: true, .. }))
    }

    /// Makes one request, and says whether it got anywhere.
    pub async fn advance(&mut self) -> bool {
        let (&partition, &place) = self.world.dice.pick(&Vec::from_iter(&self.places));
        match place {
            Place::At { .. } => self.fetch(partition).await,
            Place::Unknown | Place::OutOfRange(..) => self.find_place(partition, place).await,
        }
        .is_some()
    }

    async fn find_place(&mut self, id: PartitionId, last: Place) -> Option<()> {
        let Found { start, end, .. } = look_up(&self.world, id, Lookup::Bounds).await?;
        if let Place::OutOfRange(offset, era) = last
            && era == self.world.oracle.borrow().era()
        {
            assert!(offset < start, "I9: {offset} is out of range, and {id} has {start}..{end}");
        }
        let offset = if self.follows_the_tail { end } else { start };
        self.places.insert(id, Place::At { offset, is_at_the_end: false });
        Some(())
    }

    async fn fetch(&mut self, first: PartitionId) -> Option<()> {
        let (world, dice) = (&self.world, &self.world.dice);
        let source = if self.may_follow { replica_of } else { leader_of };
        let broker = source(world, &world.cluster(), first)?;
        let view = broker.node_client.view();
        let is_served = |shard| match self.may_follow {
            true => view.replicas(shard).contains(&broker.id),
            false => view.leader(shard).is_some_and(|leader| leader.broker == broker.id),
        };
        let (mut partitions, mut expectations) = (Vec::new(), Vec::new());
        for (&partition, &place) in &self.places {
            let Place::At { offset: from, .. } = place else { continue };
            if partition == first || view.catalog.shard_of(partition).is_some_and(is_served) {
                let offset = view.catalog.past_holes(partition, from);
                let records = &mut world.oracle.borrow_mut().records;
                records.skip(partition, from..offset);
                expectations.push(records.expect(partition));
                let max_bytes = dice.pick(&[1, 2000, 1 << 20, 1 << 20]);
                partitions.push(FetchPartition { partition, offset, max_bytes });
            }
        }
        let fetch = Fetch {
            committed_only: false,
            is_at_its_limit: partitions.first().is_some_and(|it| it.max_bytes == 1),
            partitions,
            min_bytes: dice.pick(&[0, 1, 1, 3000]),
            max_bytes: dice.pick(&[1, 5000, 1 << 20, 1 << 20]),
            max_wait: if world.is_closing.get() { Duration::ZERO } else { dice.millis(0..=300) },
            pace: FetchPace {
                tick: dice.millis(0..=2),
                ticks: dice.pick(&[0, 4, 4, 16]),
                ticks_in_use: 16,
            },
            keeps_up: dice.pick(&[false, true]),
            expects_records: dice.pick(&[false, true]),
            may_follow: self.may_follow,
            takes_it_for_the_leader: self.may_follow && self.world.plan.has_zones,
            subscriptions: Vec::new(),
        };
        world.note(format_args!("{} is asked {fetch:?}", broker.id));
        let reply = broker.node_client.ask(Request::Fetch(fetch.clone()));

        let (world, consumer) = (world.clone(), self.id);
        let places = patiently(async move {
            let reply = reply.await?;
            let Reply::Fetched(results) = reply else { panic!("a fetch got {reply:?}") };
            assert_eq!(results.len(), expectations.len(), "P8: each partition has one result");
            let mut places = Vec::new();
            for ((asked, expected), result) in
                fetch.partitions.into_iter().zip(expectations).zip(results)
            {
                let place = match result {
                    Ok(fetched) => {
                        take(&world, (&broker, consumer), asked, expected, fetched).await
                    }
                    Err(Refusal::OutOfRange) => Some(Place::OutOfRange(asked.offset, expected.era)),
                    Err(_) => None,
                };
                places.extend(place.map(|place| (asked.partition, place)));
            }
            Some(places)
        });
        let places = places.await.filter(|places| !places.is_empty())?;
        self.places.extend(places);
        Some(())
    }
}

/// `None` if the fetch brought the consumer no nearer to the end.
async fn take(
    world: &World,
    (broker, consumer): (&Process, ConsumerId),
    asked: FetchPartition,
    expected: Expected,
    Fetched { start, end, records, .. }: Fetched,
) -> Option<Place> {
    let FetchPartition { partition, offset, max_bytes } = asked;
    take_bounds(world, broker, expected, start..end);
    let pieces = match records {
        Records::Tail(pieces) => {
            world.counts.borrow_mut().tail_reads += u64::from(!pieces.is_empty());
            let view = broker.node_client.view();
            let leader = view.catalog.shard_of(partition).and_then(|shard| view.leader(shard));
            let follows = leader.is_some_and(|leader| leader.broker != broker.id);
            world.counts.borrow_mut().follower_reads += u64::from(follows && !pieces.is_empty());
            pieces.into_vec()
        }
        Records::AtLeader => return None,
        Records::Cold => {
            let history = broker.node_client.view().history_of(partition)?;
            let read = broker.cold.read(history, consumer, partition, offset, max_bytes).await;
            world.counts.borrow_mut().cold_reads += u64::from(read.is_ok());
            read.inspect_err(|why| world.note(format_args!("a cold read fails: {why}"))).ok()?
        }
    };
    let next = world.oracle.borrow_mut().records.read(expected, offset, &pieces);
    (next > offset || next == end).then_some(Place::At { offset: next, is_at_the_end: next >= end })
}

fn take_bounds(
    world: &World,
    broker: &Process,
    expected: Expected,
    bounds: std::ops::Range<Offset>,
) {
    check_start(world, &broker.node_client.view().catalog, expected.partition, bounds.start);
    world.oracle.borrow_mut().records.bounds(expected, bounds);
}

pub(super) fn check_start(
    world: &World,
    catalog: &weir_catalog::Catalog,
    id: PartitionId,
    start: Offset,
) {
    let settings = catalog.topic_by_id(id.topic).map(|topic| &topic.settings);
    if let Some(settings) = settings.filter(|settings| settings.retention_bytes.is_none()) {
        world.oracle.borrow_mut().records.check_start(id, start, settings.retention, world.wall());
    }
}
