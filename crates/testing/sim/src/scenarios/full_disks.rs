//! Disks that someone else has filled, and that stay full. A shard with a majority and a bucket must
//! drain all the same (I11).

use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use weir_bucket::Faults;
use weir_types::ShardId;

use super::lasting;
use crate::faults;
use crate::faults::{FOR_GOOD, Strike};
use crate::world::{World, healthy};

pub fn fill_all(world: &World) {
    world.cluster().machines.iter().for_each(|machine| machine.disk.set_full(true));
}

/// Every other fault ends.
pub async fn drain(world: &Rc<World>) {
    faults::calm(world);
    fill_all(world);
    lasting::demand_progress(world).await;
    faults::calm(world);
}

/// One broker's disk is full while the others' logs grow. Then one of those dies for good, and the
/// rest restart, so that no leader can commit anything until its log has been emptied.
pub async fn need_a_full_voter(world: &Rc<World>, archive_is_late_by: Option<Duration>) {
    let (cluster, dead) = (world.cluster(), lasting::choose_a_minority(world).await);
    let others = Vec::from_iter(cluster.machines.iter().filter(|it| it.id != dead.id).cloned());
    world.dice.pick(&others).disk.set_full(true);
    world.bucket.store.set_faults(Faults { down: true, ..healthy() });
    world.rest(3000..=15_000).await;

    dead.kill(world, &cluster);
    for machine in others.iter().filter(|_| world.dice.chance(0.7)) {
        machine.kill(world, &cluster);
        machine.start(world, &cluster);
    }
    world.rest(0..=3000).await;
    world.bucket.heal();
    if let Some(lag) = archive_is_late_by {
        world.bucket.refuses_the_archive.store(true, Ordering::Relaxed);
        world.after(lag, |world| world.bucket.heal());
    }
    lasting::demand_progress(world).await;
    faults::calm(world);
}

/// A shard's preferred leader has a full disk, and is the only one that both the other voters reach.
pub async fn link_voters_by_a_full_one(world: &Rc<World>) {
    let (cluster, machine) = (world.cluster(), lasting::choose_a_minority(world).await);
    let catalog = world.eventually("a broker serves", async || cluster.catalog()).await;
    let (preferred, others) = catalog.shards()[&ShardId(0)].replicas.split_first().expect("three");
    cluster.machine(*preferred).disk.set_full(true);
    let strike = Strike { world, cluster, machine, lasts: FOR_GOOD };
    strike.sever(|from, to| others.contains(&from) && others.contains(&to));
    world.rest(3000..=3000).await;
    lasting::wait_for_leaders_to_rest(world, *preferred).await;
    lasting::demand_progress(world).await;
    faults::calm(world);
}
