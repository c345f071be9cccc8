//! A restore from a copy of the bucket has what had arrived there.

use weir_archive::{Arrived, check_has_checkpoints, restore_what_has_arrived, verify};
use weir_bucket::download_checkpoint;
use weir_catalog::{ArchiveError, Command};
use weir_index::ObjectKey;
use weir_shard::Shard;
use weir_types::{BootId, Generation, LogIndex, Offset, PartitionId};

use crate::cluster::{Cluster, SHARD, settle};
use crate::disaster::sealed;

/// Of the keys that contain `part`, the one that is so far from the last.
fn lose(cluster: &Cluster, part: &str, from_the_last: usize) {
    let mut keys = cluster.keys(part);
    keys.sort_by_key(|key| ObjectKey::parse(key).map(|it| it.range.to));
    cluster.bucket.replace(&keys[keys.len() - 1 - from_the_last], None);
}

async fn restored(old: &Cluster) -> Cluster {
    let arrived = Arrived::find(&old.bucket).await.unwrap();
    let by = BootId(old.draw());
    old.succeeded_by(restore_what_has_arrived(&old.bucket, &arrived, 3, by).await.unwrap())
}

async fn sealed_without_checkpoints(ranges: usize) -> (Cluster, PartitionId) {
    let mut old = Cluster::found(1);
    // Whatever is late is then newer than the last snapshot but one, as it is with the default.
    old.config.segments_per_snapshot = 20;
    let scans = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    let _maintenance = old.maintenance();
    old.seal(SHARD, ranges).await;
    settle().await;
    old.keys(".checkpoint").iter().for_each(|key| old.bucket.replace(key, None));
    (old, scans)
}

#[tokio::test(start_paused = true)]
async fn a_late_object_costs_only_what_came_after_it_and_the_cluster_goes_on() {
    for ranges in 6..48 {
        for part in ["slots/", ".data"] {
            let (old, scans) = sealed_without_checkpoints(ranges).await;
            let before = old.read(scans).await;
            lose(&old, part, 2);
            let new = restored(&old).await;

            let kept = new.read(scans).await;
            assert!(kept.len() >= ranges - 3, "{} of {ranges}, without {part}", kept.len());
            assert!(kept.iter().eq(before.iter().take(kept.len())));
            let checkpoint = new.now().history().checkpoint(SHARD).unwrap();
            let state = download_checkpoint(&new.bucket, &checkpoint).await.unwrap();
            let bounds = Shard::restore(LogIndex(0), state).unwrap().bounds(scans).unwrap();
            assert_eq!(bounds.end, Offset(kept.len() as u64));

            let _maintenance = new.maintenance();
            new.apply(Command::Resume).unwrap();
            settle().await;
            assert!(verify(&new.bucket).await.is_sound());
            new.seal(SHARD, 1).await;
            settle().await;
            assert_eq!(new.restored().await.read(scans).await.len(), kept.len() + 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn it_fences_the_old_cluster_and_can_be_run_again_if_it_ends_after_its_claim() {
    let (old, scans) = sealed_without_checkpoints(5).await;
    assert!(matches!(check_has_checkpoints(&old.bucket).await, Err(ArchiveError::Missing { .. })));
    lose(&old, ".data", 1);
    restored(&old).await;
    lose(&old, "snapshots/", 0);
    let new = restored(&old).await;
    assert_eq!((new.now().generation(), new.read(scans).await.len()), (Generation(2), 3));

    let _maintenance = old.maintenance();
    settle().await;
    assert_eq!(old.now().fenced_by(), Some(Generation(1)));
}

#[tokio::test(start_paused = true)]
async fn records_that_were_deleted_on_purpose_are_not_taken_for_late() {
    let (old, scans) = sealed(0).await;
    old.topic("brief", 1, &[("retention.ms", "1000")]);
    let maintenance = old.maintenance();
    old.seal(SHARD, 2).await;
    old.apply(Command::DeleteTopic { name: "brief".into() }).unwrap();
    old.seal(SHARD, 1).await;
    settle().await;
    drop(maintenance);
    assert_eq!(Arrived::find(&old.bucket).await.unwrap().segments_given_up, 0);
    assert_eq!(restored(&old).await.read(scans).await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_resumption_is_never_given_up() {
    let (old, _) = sealed(2).await;
    let new = old.restored().await;
    let maintenance = new.maintenance();
    settle().await;
    new.apply(Command::Resume).unwrap();
    settle().await;
    drop(maintenance);
    new.keys("snapshots/").iter().for_each(|key| new.bucket.replace(key, None));
    lose(&new, ".data", 0);
    assert!(matches!(Arrived::find(&new.bucket).await, Err(ArchiveError::Missing { .. })));
}
