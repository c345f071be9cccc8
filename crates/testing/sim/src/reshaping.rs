//! The operator's changes to a cluster's shape. None is a fault, but each strikes among them.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tokio::task::spawn_local;
use weir_catalog::{Catalog, Command};
use weir_node::{Refusal, Reply, Request};
use weir_types::{BrokerId, ShardId};

use crate::harm::Victim;
use crate::storm;
use crate::world::World;

const MOST_SHARDS: usize = 5;

/// The operator's orders to drain that may be in force, or may yet come into it. No other broker
/// may need taking back.
#[derive(Default)]
pub struct Drains {
    ordered: u64,
    /// By the order's number: whom it drains, and whether it is known to have been applied.
    standing: BTreeMap<u64, (BrokerId, bool)>,
}

impl Drains {
    fn cover(&self, broker: BrokerId) -> bool {
        self.standing.values().any(|&(drained, _)| drained == broker)
    }

    /// A catalog that was lost may have taken the order that undid a drain with it.
    pub fn lose_track_of(&mut self, brokers: impl Iterator<Item = BrokerId>) {
        brokers.for_each(|broker| drop(self.order(&Command::Drain(broker))));
    }

    /// The orders on which the command's outcome will bear.
    fn order(&mut self, command: &Command) -> Vec<u64> {
        match *command {
            Command::Drain(broker) => {
                self.ordered += 1;
                self.standing.insert(self.ordered, (broker, false));
                vec![self.ordered]
            }
            Command::Undrain(broker) => {
                let applied = self.standing.iter().filter(|(_, it)| **it == (broker, true));
                applied.map(|(&number, _)| number).collect()
            }
            _ => Vec::new(),
        }
    }

    fn settle(&mut self, number: u64, is_drain: bool, reply: &Reply) {
        match (is_drain, reply) {
            (true, Reply::Catalog(Ok(Ok(_)))) => {
                self.standing.entry(number).and_modify(|(_, is_applied)| *is_applied = true);
            }
            (true, Reply::Catalog(Err(Refusal::FateUnknown))) => {}
            (true, _) | (false, Reply::Catalog(Ok(Ok(_)))) => drop(self.standing.remove(&number)),
            (false, _) => {}
        }
    }
}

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
fn take_back(world: &World, catalog: &Catalog, except: Option<BrokerId>) -> Option<Command> {
    let is_out = |&broker: &_| catalog.is_draining(broker) || catalog.is_retired(broker);
    let (cluster, drains) = (world.cluster(), world.drains.borrow());
    let brokers = cluster.machines.iter().map(|machine| machine.id);
    let mut ordered = brokers.filter(|&it| drains.cover(it) && Some(it) != except);
    ordered.find(is_out).map(Command::Undrain)
}

/// One broker goes, and the cluster must come to do without it.
pub async fn lose_a_broker(world: &Rc<World>, is_drained: bool) {
    storm::settle(world).await;
    let cluster = world.cluster();
    if cluster.machines.len() <= 3 {
        return;
    }
    let any = world.dice.pick(&cluster.machines);
    // Rot may come to light at any time, and its replica then rightly waits for the dead one (P9).
    let rotten = cluster.victim.get().and_then(Victim::rotten).filter(|_| !is_drained);
    let lost = rotten.map_or(any, |broker| cluster.machine(broker).clone());
    if !is_drained {
        lost.kill(world, &cluster);
    }
    let is_done = async || {
        // Each time, since a drain that was ordered or undone in a storm may take effect late.
        order(world, |catalog| {
            let stray = take_back(world, catalog, Some(lost.id));
            stray.or(is_drained.then_some(Command::Drain(lost.id)))
        });
        let catalog = cluster.catalog().filter(|it| !is_drained || it.is_retired(lost.id))?;
        (!catalog.relies_on(lost.id) && cluster.has_what_it_wants(&catalog)).then_some(())
    };
    world.eventually("the cluster does without a broker", is_done).await;
    world.counts.borrow_mut().brokers_replaced += 1;
}

fn any_shard(world: &World, catalog: &Catalog) -> ShardId {
    world.dice.pick(&Vec::from_iter(catalog.shards().keys().copied()))
}

/// Nobody waits for the outcome.
fn order(world: &World, command: impl FnOnce(&Catalog) -> Option<Command>) {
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
