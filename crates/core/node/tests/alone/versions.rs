//! When the catalog, the disk and the build disagree about the cluster version.

use weir_catalog::{Catalog, Command, Founding};
use weir_log::Change;
use weir_node::*;
use weir_types::*;
use weir_wal::MemoryDisk;

use crate::broker::*;

const OLD: ClusterVersion = ClusterVersion::OLDEST;
const NEW: ClusterVersion = ClusterVersion::NEWEST;

fn disk_with(changes: impl IntoIterator<Item = (LogId, Change)>) -> MemoryDisk {
    let (disk, mut changes) = (MemoryDisk::new(1), Vec::from_iter(changes));
    changes.retain(|(_, change)| !matches!(change, Change::Upgrade(_)));
    open(&disk, BootId(1)).0.write(&changes).unwrap();
    disk
}

fn founded_at_old_version() -> Vec<(LogId, Change)> {
    let founding =
        Founding { cluster: ClusterId(1), brokers: 1, shards: 1, replicas: 1, version: OLD };
    first_changes(ME, &Catalog::found(founding))
}

/// A broker that is rolled back just as the upgrade is finished can have the upgrade in its log,
/// though no message has told it of the new version.
#[tokio::test(start_paused = true)]
async fn an_old_build_applies_nothing_after_the_upgrade_and_does_nothing_more() {
    let founded = founded_at_old_version();
    let mut new = Broker::start(disk_with(founded.clone()), BootId(2)).await;
    new.create("before", 1).await;
    new.ask(Request::Catalog(Command::Upgrade { to: NEW })).await;
    new.create("after", 1).await;

    let mut old =
        Broker::knowing(OLD, disk_with(founded.into_iter().chain(new.written)), BootId(3));
    for _ in 0..500 {
        if old.view.as_ref().is_none_or(|view| view.too_old_for.is_none()) {
            old.turn().await;
        }
    }
    let written = old.written.len();
    old.run().await;

    // It might apply a later command in the old way, and keep the result in a checkpoint.
    let view = old.view.unwrap();
    assert_eq!(view.too_old_for, Some(NEW));
    assert_eq!(view.catalog.topics().count(), 1);
    assert_eq!(old.written.len(), written);
}

#[tokio::test(start_paused = true)]
async fn after_an_upgrade_every_log_starts_from_a_checkpoint_of_the_new_version_though_it_is_idle()
{
    let mut broker = Broker::start(disk_with(founded_at_old_version()), BootId(2)).await;
    broker.bucket = Some(weir_bucket::MemoryBucket::new(1).into());
    broker.create("scans", 1).await;
    broker.ask(Request::Catalog(Command::Upgrade { to: NEW })).await;
    broker.run_and_archive().await;

    let (_, logs) = open(&broker.disk.duplicate(), BootId(3));
    let state = |log| logs[&log].checkpoint.state.clone();
    assert_eq!(Catalog::decode(&state(LogId::Catalog)).unwrap().cluster_version(), NEW);
    let shard = weir_shard::Shard::restore(LogIndex(0), state(LogId::Shard(SHARD, Incarnation(0))));
    assert!(shard.unwrap().is_at_version_7());
}

/// A revival can lose an upgrade that was not archived, after the shards have begun to act on it.
#[tokio::test(start_paused = true)]
async fn a_catalog_that_has_lost_the_upgrade_is_raised_to_the_version_of_the_disks() {
    let disk = disk_with(founded_at_old_version());
    open(&disk, BootId(2)).0.write(&[(LogId::Catalog, Change::Upgrade(NEW))]).unwrap();
    let broker = Broker::start(disk, BootId(3)).await;
    assert_eq!(broker.view.unwrap().catalog.cluster_version(), NEW);
}
