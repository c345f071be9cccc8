//! An object that a copy of the bucket lacks may lie among revivals and earlier restores.

use weir_archive::verify;
use weir_catalog::{Command, FinalSeals};

use crate::cluster::{Cluster, SHARD, settle};
use crate::disaster::sealed;
use crate::incomplete::{apply_and_archive, lose, restored};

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
