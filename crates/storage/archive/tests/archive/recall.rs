//! What a restore reads of the records, to learn of their producers.

use std::time::Duration;

use weir_archive::Arrived;
use weir_bucket::{Backward, Uncached};
use weir_types::Offset;

use crate::cluster::{SHARD, settle};
use crate::disaster::sealed;
use crate::incomplete::{NO_WINDOW, restored};

#[tokio::test(start_paused = true)]
async fn a_backward_walk_goes_through_every_level_of_the_index() {
    let (cluster, scans) = sealed(40).await;
    assert!(cluster.now().history().roots(SHARD).iter().any(|it| it.name.level > 1));
    for from in [0, 7, 39, 40] {
        let mut walk = Backward::new(cluster.now().history(), scans, Offset(from));
        let mut bases = Vec::new();
        while let Some(extent) = walk.next(&Uncached(&cluster.bucket)).await.unwrap() {
            bases.push(extent.base.0);
        }
        assert_eq!(bases, Vec::from_iter((from..40).rev()));
    }
}

#[tokio::test(start_paused = true)]
async fn with_no_checkpoint_it_reads_the_last_ten_minutes_but_not_all_history() {
    let (mut old, _) = sealed(0).await;
    let maintenance = old.maintenance();
    old.records_are_late_by = Duration::from_secs(3600);
    old.seal(SHARD, 100).await;
    old.records_are_late_by = Duration::ZERO;
    old.seal(SHARD, 100).await;
    settle().await;
    drop(maintenance);
    old.keys(".checkpoint").iter().for_each(|key| old.bucket.replace(key, None));

    let before = old.bucket.counts().gets;
    Arrived::find(&old.bucket, NO_WINDOW).await.unwrap();
    let to_find = old.bucket.counts().gets - before;
    restored(&old).await;
    let to_recall = old.bucket.counts().gets - before - 2 * to_find;
    assert!((100..200).contains(&to_recall), "{to_recall}");
}
