//! The operator's changes to a cluster's shape. None is a fault, but each strikes among them.

use std::collections::BTreeSet;
use std::rc::Rc;

use tokio::task::spawn_local;
use weir_catalog::{Catalog, Command};
use weir_node::Request;
use weir_types::{BrokerId, ShardId};

use crate::world::World;

const MOST_SHARDS: usize = 5;

pub fn move_replicas(world: &World) {
    order(world, |catalog| {
        let mut replicas = world.dice.shuffled(catalog.brokers().keys().copied());
        replicas.truncate(3);
        Some(Command::Place { shard: any_shard(world, catalog), replicas })
    });
}

pub fn move_partitions(world: &World) {
    order(world, |catalog| {
        if let Some((&partition, moving)) = catalog.moves().iter().next()
            && world.dice.chance(0.3)
        {
            return Some(Command::CancelMove { partition, id: moving.id });
        }
        let mut partitions = world.dice.shuffled(catalog.topics().flat_map(|t| t.partitions()));
        partitions.truncate(world.dice.within(1..=3));
        Some(Command::Move { partitions, to: any_shard(world, catalog) })
    });
}

pub fn add_shard(world: &World) {
    order(world, |catalog| {
        let total = MOST_SHARDS.min(catalog.shards().len() + 1) as u16;
        Some(Command::AddShards { total, among: BTreeSet::new() })
    });
}

pub fn drain(world: &Rc<World>) {
    order(world, |_| Some(Command::Drain(world.dice.pick(&world.cluster().machines).id)));
    world.after(world.dice.millis(1000..=10_000), |world| undrain(world));
}

/// Takes back one broker that is draining or retired, if there is any.
pub fn undrain(world: &World) {
    order(world, |catalog| take_back(world, catalog, None));
}

/// Only what the operator did is undone, so a broker that goes out by itself fails the run.
pub fn take_back(world: &World, catalog: &Catalog, except: Option<BrokerId>) -> Option<Command> {
    let is_out = |&broker: &_| catalog.is_draining(broker) || catalog.is_retired(broker);
    let (cluster, drains) = (world.cluster(), world.drains.borrow());
    let brokers = cluster.machines.iter().map(|machine| machine.id);
    let mut ordered = brokers.filter(|&it| drains.cover(it) && Some(it) != except);
    ordered.find(is_out).map(Command::Undrain)
}

fn any_shard(world: &World, catalog: &Catalog) -> ShardId {
    world.dice.pick(&Vec::from_iter(catalog.shards().keys().copied()))
}

/// Nobody waits for the outcome.
pub fn order(world: &World, command: impl FnOnce(&Catalog) -> Option<Command>) {
    let cluster = world.cluster();
    let command = cluster.catalog().and_then(|catalog| command(&catalog));
    if let Some((command, broker)) = command.zip(world.dice.shuffled(cluster.serving()).pop()) {
        world.note(format_args!("ORDER {command:?}"));
        let (drains, is_drain) = (world.drains.clone(), matches!(command, Command::Drain(_)));
        let orders = drains.borrow_mut().order(&command);
        let reply = broker.node_client.ask(Request::Catalog(command));
        spawn_local(async move {
            let Some(reply) = reply.await else { return };
            orders.into_iter().for_each(|it| drains.borrow_mut().settle(it, is_drain, &reply));
        });
    }
}
