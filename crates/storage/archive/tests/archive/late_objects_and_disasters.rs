//! An object that a copy of the bucket lacks may lie among revivals and earlier restores.

use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{Arrived, LocalBroker, restore_what_has_arrived, verify};
use weir_catalog::{Command, FinalSeals};
use weir_index::Seal;
use weir_types::BootId;

use crate::cluster::{Cluster, SHARD, settle};
use crate::disaster::sealed;
use crate::incomplete::{apply_and_archive, lose, restored, snapshot};

async fn fold(cluster: &Cluster) {
    let _maintenance = cluster.maintenance();
    settle().await;
    assert_eq!(cluster.keys(".index").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_late_index_object_over_what_a_revival_salvaged_costs_nothing() {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = 1000;
    old.seal(SHARD, 1).await;
    let salvage = FinalSeals { committed: Some(old.upload(SHARD).await), ..Default::default() };
    let (incarnation, among) = (old.now().shards()[&SHARD].incarnation, [].into());
    let revive = Command::Revive { shard: SHARD, incarnation, among, salvage: salvage.into() };
    apply_and_archive(&old, revive).await;
    old.seal(SHARD, 1).await;
    fold(&old).await;
    let before = old.read(scans).await;
    lose(&old, ".index", 0);

    let new = restored(&old).await;
    assert!(before.len() == 3 && new.read(scans).await == before);
    assert_eq!(verify(&new.bucket).await.problems, [""; 0]);
}

/// The first restore undoes a fold, so the second looks for objects from before its older snapshot.
#[tokio::test(start_paused = true)]
async fn the_time_is_before_a_late_object_that_is_older_than_both_snapshots() {
    let (mut old, scans) = sealed(0).await;
    old.config.segments_per_snapshot = 1000;
    let oldest = Seal { cut_at: old.wall(), ..old.upload(SHARD).await };
    apply_and_archive(&old, Command::Seal(oldest.clone())).await;
    old.seal(SHARD, 2).await;
    fold(&old).await;
    snapshot(&mut old).await;
    lose(&old, ".index", 0);
    let first = restored(&old).await;
    lose(&first, &oldest.objects()[0].key.to_string(), 0);

    let second = restored(&first).await;
    assert_eq!(second.read(scans).await.len(), 2);
    let (_, until) = second.now().recorded_until().next().unwrap();
    assert!(until < oldest.cut_at, "records from before that time are lost");
}

#[tokio::test(start_paused = true)]
async fn a_late_object_is_noticed_though_it_was_folded_in_an_earlier_era() {
    for (late, records) in [(".data", 2), (".index", 3)] {
        let (mut old, scans) = sealed(0).await;
        old.config.segments_per_snapshot = 1000;
        let mut times = Vec::new();
        for _ in 0..3 {
            let seal = Seal { cut_at: old.wall(), ..old.upload(SHARD).await };
            times.push(seal.cut_at);
            old.apply(Command::Seal(seal)).unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        fold(&old).await;
        let first = restored(&old).await;
        lose(&first, late, 0);

        let arrived = Arrived::find(&first.bucket, Duration::from_secs(7200)).await.unwrap();
        assert_eq!(arrived.missing.len(), 3 - records);
        assert_eq!(arrived.has_records_until(SHARD), times[records - 1]);
        let second =
            restore_what_has_arrived(&first.bucket, &arrived, first.next_era(), 3, BootId(9));
        let second = first.succeeded_by(second.await.unwrap());
        assert_eq!(second.read(scans).await.len(), records);
        assert_eq!(verify(&second.bucket).await.problems, [""; 0]);
    }
}
