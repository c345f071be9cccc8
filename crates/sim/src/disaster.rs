//! The losses that P1 does not cover, and the operator's way on from each.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tokio::task::spawn_local;
use tokio::time::sleep;
use weir_catalog::Command;
use weir_log::Change;
use weir_records::{Life, LogId};

use crate::bucket::ARCHIVE;
use crate::clients::{self, admin};
use crate::cluster::Cluster;
use crate::world::World;
use crate::{Fault, faults, reshaping, storm};

/// Survivors go on acknowledging, sealing and deleting for as long as they can.
pub async fn restore(world: &Rc<World>, with_survivors: bool) {
    let old = world.cluster();
    // A cluster that has archived nothing has left nothing to restore.
    if !world.bucket.store.keys().iter().any(|key| key.starts_with(ARCHIVE)) {
        return;
    }
    world.counts.borrow_mut().disasters += 1;
    match with_survivors {
        true => clients::start_stray(world, old),
        false => old.destroy(world),
    }
    replace_cluster(world).await;
    world.oracle.borrow_mut().lose_the_cluster();
    resume_soon(world);
}

pub async fn replace_cluster(world: &Rc<World>) {
    let (brokers, life) = (world.dice.within(3..=5), Life(world.dice.number()));
    let mut is_first_try = true;
    let restore = async || {
        if !std::mem::take(&mut is_first_try) {
            faults::calm(world);
        }
        let restored = weir_catalog::restore(&*world.bucket, brokers, life).await;
        restored.inspect_err(|error| world.note(format_args!("restore fails: {error}"))).ok()
    };
    let catalog = world.eventually("P2: the cluster is restored", restore).await;
    world.note(format_args!("RESTORED generation {}", catalog.generation()));
    Cluster::begin(world, &catalog);
}

/// The operator keeps trying, through whatever faults come next.
fn resume_soon(world: &Rc<World>) {
    let (world, cluster) = (world.clone(), world.cluster());
    spawn_local(async move {
        world.rest(0..=2000).await;
        while !cluster.is_destroyed.get()
            && admin::command(&world, &cluster, Command::Resume).await.is_none_or(|r| r.is_err())
        {
            sleep(Duration::from_millis(100)).await;
        }
    });
}

pub async fn revive(world: &Rc<World>) {
    // The operator must know who the shard's members are, so no replica may be moving.
    faults::calm(world);
    sleep(Duration::from_secs(1)).await;
    storm::recover(world).await;
    if world.plan.faults.contains(&Fault::MovePartitions) {
        reshaping::move_partitions(world);
        sleep(world.dice.millis_of_any_scale(400)).await;
        storm::recover(world).await;
    }
    let (cluster, dice) = (world.cluster(), &world.dice);
    let catalog = cluster.catalog().expect("the cluster is whole");
    let (&shard, info) = dice.pick(&Vec::from_iter(catalog.shards()));
    let incarnation = info.incarnation;
    world.counts.borrow_mut().disasters += 1;

    for broker in dice.shuffled(info.replicas.clone()).into_iter().take(dice.within(2..=3)) {
        world.note(format_args!("{broker} loses shard {shard}"));
        let machine = cluster.machine(broker);
        machine.kill(world, &cluster);
        let (mut log, _) = machine.open_log(world).expect("the disk is sound");
        let loss = (LogId::Shard(shard, incarnation), Change::Remove);
        log.write(&[loss]).expect("the disk is sound");
        machine.start(world, &cluster);
    }
    // Until it is revived the shard must stop, and not go on with less than it had.
    world.rest(500..=2000).await;
    world.oracle.borrow_mut().lose_shard(&cluster.catalog().unwrap_or(catalog.clone()), shard);

    let revive = async || {
        let revive = Command::Revive { shard, incarnation, among: BTreeSet::new() };
        admin::command(world, &cluster, revive).await.map(drop)
    };
    world.eventually("the shard is revived", revive).await;
}
