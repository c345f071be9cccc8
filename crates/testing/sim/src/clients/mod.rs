//! The clients. They ask the node what the wire would, and tell the oracle what came of it.
//! Those in `kafka` go through the wire itself.
//!
//! Each finds its leader in the view of any broker that serves, a paused or cut-off one included,
//! just as a real client acts on old metadata.

pub mod admin;
pub mod consumer;
pub mod consumer_group;
pub mod kafka;
pub mod member;
pub mod operator;
pub mod producer;
mod rewind;
mod stock_producer;
pub mod subscriber;
pub mod undelete;
mod uplink;

use std::rc::Rc;
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_local};
use tokio::time::timeout;
use weir_catalog::Catalog;
use weir_types::{PartitionId, ShardId};

use self::stock_producer::Link;
use crate::plan::WITH_MEMBERS;
use crate::world::{Cluster, Process, World};

const GIVE_UP_AFTER: Duration = Duration::from_millis(1500);

/// Returns those that commit offsets.
pub fn start(world: &Rc<World>) -> Vec<JoinHandle<()>> {
    world.oracle.borrow_mut().offsets.expiry = world.plan.group_expiry;
    world.oracle.borrow_mut().records.producers.retry_window = world.plan.retry_window();
    spawn_local(admin::run(world.clone()));
    spawn_local(producer::plain(world.clone()));
    spawn_local(consumer::search(world.clone()));
    for _ in 0..world.dice.within(1..=2) {
        spawn_local(producer::idempotent(world.clone()));
        spawn_local(stock_producer::run(world.clone(), Link::Quick));
        spawn_local(consumer::run(world.clone()));
    }
    if world.plan.has_zones {
        spawn_local(producer::in_order(world.clone()));
    }
    if world.plan.undeletes {
        spawn_local(undelete::run(world.clone()));
    }
    if world.plan.rewinds {
        spawn_local(rewind::run(world.clone()));
    }
    if world.plan.reads_from_followers {
        spawn_local(consumer::run_at_any_replica(world.clone()));
    }
    for _ in 0..world.plan.slow_producers {
        spawn_local(stock_producer::run(world.clone(), Link::Slow));
    }
    for _ in 0..world.plan.more_stock_producers {
        spawn_local(stock_producer::run(world.clone(), Link::Quick));
    }
    let member = |_| spawn_local(member::run(world.clone(), world.dice.pick(&WITH_MEMBERS)));
    let outsider = spawn_local(member::run_outsider(world.clone()));
    let consumer = |number| spawn_local(consumer_group::run(world.clone(), number));
    let consumers = (0..world.plan.consumer_group_members).map(consumer);
    let kafka = world.plan.speaks_kafka.then(|| kafka::start(world));
    (0..world.dice.within(1..=3))
        .map(member)
        .chain([outsider])
        .chain(consumers)
        .chain(kafka)
        .chain(world.plan.compacts.then(|| kafka::tables::start(world)))
        .chain(world.plan.has_transactions.then(|| kafka::transactions::start(world)))
        .collect()
}

/// A producer that nobody has told about the restore.
pub fn start_stray(world: &Rc<World>, survivors: Rc<Cluster>) {
    spawn_local(producer::stray(world.clone(), survivors));
}

/// Rests, and says whether to go on.
async fn next_turn(world: &World) -> bool {
    world.rest(1..=world.plan.client_rest_ms).await;
    !world.is_closing.get()
}

/// Sends the request at once. The client may give up, but the oracle still hears the reply.
fn patiently<T: 'static, F: Future<Output = Option<T>> + 'static>(
    request: F,
) -> impl Future<Output = Option<T>> + use<T, F> {
    let answer = timeout(GIVE_UP_AFTER, spawn_local(request));
    async { answer.await.ok()?.ok()? }
}

/// A client stops asking a broker that has long been silent.
fn any_broker(world: &World, cluster: &Cluster) -> Option<Rc<Process>> {
    world.dice.shuffled(cluster.serving().filter(|process| !process.is_long_gone())).pop()
}

/// Now and then it is any broker at all.
fn leader(
    world: &World,
    cluster: &Cluster,
    shard: impl Fn(&Catalog) -> Option<ShardId>,
) -> Option<Rc<Process>> {
    let asked = any_broker(world, cluster)?;
    let view = asked.node_client.view();
    match view.leader(shard(&view.catalog)?).filter(|_| world.dice.chance(0.95)) {
        Some(leader) => cluster.serving().find(|process| process.id == leader.broker),
        None => Some(asked),
    }
}

fn leader_of(world: &World, cluster: &Cluster, partition: PartitionId) -> Option<Rc<Process>> {
    leader(world, cluster, |catalog| catalog.shard_of(partition))
}

/// For a client that may be in any zone.
fn named_leader_of(
    world: &World,
    cluster: &Cluster,
    partition: PartitionId,
) -> Option<Rc<Process>> {
    let is_in_a_zone = world.plan.has_zones && world.dice.chance(0.9);
    (if is_in_a_zone { replica_of } else { leader_of })(world, cluster, partition)
}

/// Where a new client is, if the plan has zones.
fn some_zone(world: &World) -> Option<String> {
    world.plan.has_zones.then(|| format!("rack-{}", world.dice.within(0..=world.plan.brokers - 1)))
}

/// Any broker that some view takes for one of the partition's replicas, in sync or not.
fn replica_of(world: &World, cluster: &Cluster, partition: PartitionId) -> Option<Rc<Process>> {
    let view = any_broker(world, cluster)?.node_client.view();
    let replicas = view.replicas(view.catalog.shard_of(partition)?);
    let serving = cluster.serving().filter(|it| replicas.contains(&it.id) && !it.is_long_gone());
    world.dice.shuffled(serving).pop()
}

/// Between one and `most`, if there are any.
fn some_partitions(world: &World, cluster: &Cluster, most: usize) -> Option<Vec<PartitionId>> {
    let view = any_broker(world, cluster)?.node_client.view();
    let mut all = world
        .dice
        .shuffled(admin::common_topics(&view.catalog).flat_map(|topic| topic.partitions()));
    all.truncate(world.dice.within(1..=most));
    (!all.is_empty()).then_some(all)
}
