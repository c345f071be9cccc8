//! A cluster that had fewer than three voters, and a disk from that time.

use std::rc::Rc;
use std::time::Duration;

use weir_bucket::Faults;
use weir_node::Event;
use weir_types::LogId;
use weir_wal::DiskImage;

use super::{recovery, storm};
use crate::faults::{self, Strike};
use crate::plan::Fault;
use crate::world::{Machine, World, healthy};

/// The cluster grows through a storm. Then a founder's disk goes back to before the others joined,
/// while those are in reach. The bucket may not be.
pub async fn grow_and_roll_back(world: &Rc<World>) {
    let cluster = world.cluster();
    let founder = world.eventually("a founder serves", async || cluster.serving().next()).await;
    let machine = cluster.machine(founder.id).clone();
    let mut is_fenced = founder.node_client.view().catalog.is_single();
    drop(founder);
    world.rest(0..=3000).await;
    let mut image = machine.disk.image();
    if is_fenced {
        storm(world, world.dice.millis(0..=3000)).await;
        grow_offline(world, &machine).await;
        if world.dice.chance(0.5) {
            (image, is_fenced) = (machine.disk.image(), false);
        }
        machine.start(world, &cluster);
    }
    storm(world, world.dice.millis(0..=6000)).await;
    roll_back(world, &machine, &image, is_fenced).await;
}

/// Every catalog begins with one voter, whose disk later goes back to that time.
pub async fn roll_back_to_the_founding(world: &Rc<World>) {
    let cluster = world.cluster();
    let founder = &cluster.machines[0];
    let leads = || cluster.report(LogId::Catalog).is_some();
    while !leads() {
        world.rest(1..=1).await;
    }
    roll_back(world, founder, &founder.disk.image(), false).await;
}

/// After the loss of the catalog: the disk that it was revived on goes back to when it was the only one.
pub async fn roll_back_the_last_survivor(world: &Rc<World>) {
    let cluster = world.cluster();
    let (survivor, image) = cluster.losses.last_survivor.take().expect("one broker was left");
    roll_back(world, cluster.machine(survivor), &image, false).await;
}

/// What `weir grow` does, through errors of the bucket. The broker is left stopped.
async fn grow_offline(world: &Rc<World>, machine: &Rc<Machine>) {
    let cluster = world.cluster();
    faults::calm(world);
    let publish = async || {
        let process = machine.process()?;
        let view = process.node_client.view();
        let is_archived = view.catalog.archive_end().next_segment.previous().is_some();
        (view.caught_up && is_archived).then_some(())?;
        view.brokers[&machine.id].catching_up.is_empty().then_some(())?;
        faults::identity::publish(world, machine, &process).await
    };
    let stop = world.eventually("the single broker leaves a proof", publish).await;
    machine.is_scrapped.set(true);
    machine.kill(world, &cluster);
    machine.open_log(world).and_then(|(log, _)| log.close(stop)).expect("the disk is sound");
    if world.dice.chance(0.5) {
        Fault::BucketErrors.strike(world);
    }
    let grow = async || {
        machine.disk.restart();
        let (mut log, found) = machine.open_log(world).expect("the disk is sound");
        let growing = weir_jobs::grow(
            &*world.bucket,
            machine.id,
            &mut log,
            &found,
            world.plan.brokers,
            || Ok(()),
        );
        // The operator may interrupt it at any step.
        let grown = tokio::time::timeout(world.dice.millis(0..=5000), growing).await.ok()?;
        grown.inspect_err(|error| world.note(format_args!("growth fails: {error}"))).ok()
    };
    world.eventually("the single broker is grown", grow).await;
    machine.is_losing_power.set(world.dice.chance(0.5));
    machine.kill(world, &cluster);
    machine.is_scrapped.set(false);
    // They are fenced now, and only `roll_back` wipes such a disk.
    machine.backups.take();
}

/// A disk that `is_fenced` must serve nobody until it is wiped. Any other must catch up by itself, though
/// the operator vouches for it.
async fn roll_back(world: &Rc<World>, machine: &Rc<Machine>, image: &DiskImage, is_fenced: bool) {
    let cluster = world.cluster();
    recovery::settle(world).await;
    world.rest(1000..=3000).await;
    if world.dice.chance(0.5) {
        world.bucket.store.set_faults(Faults { down: true, ..healthy() });
    }
    let (lasts, mut is_old) = (Duration::from_millis(100), false);
    let strike = || Strike { world, cluster: cluster.clone(), machine: machine.clone(), lasts };
    strike().harm_disk(false, |strike| {
        is_old = strike.machine.id == machine.id;
        if is_old {
            machine.is_losing_power.set(true);
            strike.kill();
            machine.disk.roll_back(image);
        }
    });
    if is_old && !is_fenced && world.plan.founded_with != Some(2) {
        // With nobody to tell it better.
        let id = machine.id;
        Strike { lasts: Duration::from_secs(5), ..strike() }.cut(|from, to| from == id || to == id);
        world.rest(500..=3000).await;
        machine.process().inspect(|it| it.node_client.tell(Event::Vouch(None)));
    }
    world.rest(7000..=9000).await;
    if is_old && is_fenced {
        assert!(cluster.serving().all(|it| it.id != machine.id), "P9: a fenced disk serves");
        strike().wipe();
    }
    recovery::recover(world).await;
}
