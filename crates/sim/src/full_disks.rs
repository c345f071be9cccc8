//! Disks that someone else has filled, and that stay full. A shard with a majority and a bucket must
//! drain all the same (I11).

use std::rc::Rc;

use weir_tier::Faults;

use crate::bucket::healthy;
use crate::world::World;
use crate::{faults, lasting};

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
pub async fn need_a_full_voter(world: &Rc<World>) {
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
    lasting::demand_progress(world).await;
    faults::calm(world);
}
