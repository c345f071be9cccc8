//! A cluster that was founded small, and a disk from that time.

use std::rc::Rc;
use std::time::Duration;

use weir_bucket::Faults;

use super::{recovery, storm};
use crate::faults::Strike;
use crate::world::{World, healthy};

/// The cluster grows through a storm. Then a founder's disk goes back to before the others joined,
/// while those are in reach. The bucket may not be.
pub async fn grow_and_roll_back(world: &Rc<World>) {
    let cluster = world.cluster();
    let founder = world.eventually("a founder serves", async || cluster.serving().next()).await;
    let machine = cluster.machine(founder.id).clone();
    drop(founder);
    world.rest(0..=3000).await;
    let image = machine.disk.image();
    storm(world, world.dice.millis(0..=6000)).await;
    recovery::settle(world).await;
    world.rest(1000..=3000).await;

    if world.dice.chance(0.5) {
        world.bucket.store.set_faults(Faults { down: true, ..healthy() });
    }
    let (founder, lasts) = (machine.id, Duration::from_millis(100));
    Strike { world, cluster, machine, lasts }.harm_disk(false, |strike| {
        if strike.machine.id == founder {
            strike.machine.is_losing_power.set(true);
            strike.kill();
            strike.machine.disk.roll_back(&image);
        }
    });
    world.rest(7000..=9000).await;
    recovery::recover(world).await;
}
