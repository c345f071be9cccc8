//! A broker that dies for good or is drained, and is replaced.

use std::rc::Rc;

use weir_catalog::Command;
use weir_types::BrokerId;

use super::recovery;
use crate::faults::reshaping::{order, take_back};
use crate::world::{Victim, World};

/// One broker goes, and the cluster must come to do without it.
pub async fn lose_a_broker(world: &Rc<World>, is_drained: bool) {
    recovery::settle(world).await;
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

/// The shard is on brokers 1 to 3 of five. Broker 5 has room, whether or not broker 4 has.
pub async fn repair_with_a_disk_of(world: &Rc<World>, size: u64) {
    let (cluster, lost) = (world.cluster(), BrokerId(3));
    cluster.machine(BrokerId(4)).disk.set_size(size);
    // Meanwhile the log grows, if sealing is slower than the clients.
    world.rest(10_000..=10_000).await;
    cluster.machine(lost).kill(world, &cluster);
    let is_done = async || {
        cluster.catalog().filter(|it| !it.relies_on(lost) && cluster.has_what_it_wants(it))
    };
    world.eventually("the shard has three replicas again", is_done).await;
}
