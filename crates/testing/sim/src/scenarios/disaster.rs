//! The loss of every broker, and the operator's way on from it.

use std::rc::Rc;
use std::time::Duration;

use tokio::task::spawn_local;
use tokio::time::sleep;
use weir_archive::{Arrived, restore_what_has_arrived};
use weir_catalog::{ArchiveError, Catalog, Command, Era};
use weir_types::BootId;

use crate::clients::admin;
use crate::world::{ARCHIVE, Cluster, World};
use crate::{clients, faults};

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
    restore_on(world, world.dice.within(3..=5)).await;
}

pub async fn restore_on(world: &Rc<World>, brokers: u16) {
    let boot_id = BootId(world.dice.number());
    let mut is_first_try = true;
    let restore = async || {
        if !std::mem::take(&mut is_first_try) {
            faults::calm(world);
        }
        let (bucket, is_gone) = (&*world.bucket, world.cluster().is_destroyed.get());
        let restored = match world.plan.backup_window.filter(|_| is_gone) {
            None => weir_archive::restore(bucket, brokers, boot_id).await,
            Some(window) => restore_into_an_era(world, window, brokers).await,
        };
        restored.inspect_err(|error| world.note(format_args!("restore fails: {error}"))).ok()
    };
    let catalog = world.eventually("P2: the cluster is restored", restore).await;
    world.note(format_args!("RESTORED generation {}", catalog.generation()));
    Cluster::begin(world, &catalog);
}

async fn restore_into_an_era(
    world: &World,
    window: Duration,
    brokers: u16,
) -> Result<Catalog, ArchiveError> {
    let arrived = Arrived::find(&*world.bucket, window).await?;
    // This bucket is the original, so it shows every era.
    let era = (1..).map(Era).find(|&it| arrived.check_era(it).is_ok()).expect("one is free");
    restore_what_has_arrived(&*world.bucket, &arrived, era, brokers, BootId(world.dice.number()))
        .await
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
