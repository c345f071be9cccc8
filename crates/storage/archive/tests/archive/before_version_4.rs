//! No claim of these versions can say that the bucket is a copy, so a restore acts out the disasters
//! that the copy may have no trace of.

use weir_archive::{Arrived, archived_catalog, restore_what_has_arrived, verify};
use weir_bucket::MemoryBucket;
use weir_catalog::{ArchiveError, Catalog, Command, Founding};
use weir_types::{BootId, ClusterVersion, Generation, Offset, PartitionId, UNSEALED_OFFSET_LIMIT};

use crate::cluster::{Cluster, SHARD, founding, grow, settle};
use crate::incomplete::{HOLE_OF_A_COPY, apply_and_archive, archive, lose, restored};
use crate::unseen::{copy, floor, resumed};

async fn sealed_at(version: ClusterVersion, ranges: usize) -> (Cluster, PartitionId) {
    let founding = Founding { version, ..founding(1, 3, 1) };
    let mut old = Cluster::start(MemoryBucket::new(1), Catalog::found(founding), 1);
    old.config.segments_per_snapshot = 1000;
    let scans = PartitionId::new(old.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    for _ in 0..ranges {
        old.seal(SHARD, 1).await;
        archive(&old).await;
    }
    (old, scans)
}

#[tokio::test(start_paused = true)]
async fn no_offset_or_epoch_is_used_again_after_revivals_of_which_nothing_has_arrived() {
    for version in [ClusterVersion::FIRST, ClusterVersion::SECOND, ClusterVersion::THIRD] {
        for revivals in 1..8 {
            let (old, scans) = sealed_at(version, 2).await;
            let put_back = copy(&old);
            for _ in 0..revivals {
                let (incarnation, among, salvage) =
                    (old.now().shards()[&SHARD].incarnation, [].into(), Box::default());
                let revive = Command::Revive { shard: SHARD, incarnation, among, salvage };
                apply_and_archive(&old, revive).await;
            }
            apply_and_archive(&old, grow("scans", 2)).await;
            put_back(&old);

            let rehearsed = Arrived::find(&old.bucket).await.unwrap().rehearse(3);
            let new = restored(&old).await;
            assert!(!new.now().is_writable() && new.now().cluster_version() == version);
            assert_eq!(rehearsed.generation(), new.now().generation());
            let new = resumed(new).await;
            apply_and_archive(&new, grow("scans", 2)).await;
            assert_eq!(floor(&new, 0), Offset(2) + HOLE_OF_A_COPY);
            assert_eq!(new.read(scans).await.len(), 2);
            for index in 0..2 {
                assert!(floor(&new, index) >= floor(&old, index) + UNSEALED_OFFSET_LIMIT);
                let partition = PartitionId::new(scans.topic, index as u32);
                assert!(new.first_epoch(partition) > old.first_epoch(partition));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_old_cluster_is_fenced_and_the_archive_can_be_replayed_without_the_snapshot() {
    let (old, scans) = sealed_at(ClusterVersion::THIRD, 2).await;
    let mut new = restored(&old).await;
    new.config.segments_per_snapshot = 1000;
    let new = resumed(new).await;
    new.seal(SHARD, 1).await;
    archive(&new).await;
    lose(&new, "snapshots/", 0);
    let replayed = archived_catalog(&new.bucket).await.unwrap();
    assert_eq!(replayed.history().sealed_end(scans), Offset(3) + HOLE_OF_A_COPY);

    let _maintenance = old.maintenance();
    settle().await;
    assert_eq!(old.now().fenced_by(), Some(Generation(1)));
}

#[tokio::test(start_paused = true)]
async fn it_can_be_run_again_if_it_ends_after_any_of_its_segments() {
    for late in [None, Some("slots/"), Some(".data")] {
        for unwritten in 0..15 {
            let (old, scans) = sealed_at(ClusterVersion::THIRD, 4).await;
            late.iter().for_each(|part| lose(&old, part, 1));
            let kept = restored(&old).await.read(scans).await;
            assert!(kept.len() >= 2 && (kept.len() < 4) == late.is_some());
            lose(&old, "snapshots/", 0);
            (0..unwritten).for_each(|_| lose(&old, "slots/", 0));

            let new = resumed(restored(&old).await).await;
            assert!(new.read(scans).await == kept, "without {late:?}, and {unwritten} unwritten");
            assert!(floor(&new, 0) >= Offset(2) + HOLE_OF_A_COPY);
            assert!(new.first_epoch(scans).0 <= 17 << 20, "each try uses up eight incarnations");
            new.seal(SHARD, 1).await;
            archive(&new).await;
            assert!(verify(&new.bucket).await.is_sound());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_claims_the_place_of_a_resumption_ends_the_restore() {
    let (old, _) = sealed_at(ClusterVersion::THIRD, 2).await;
    let (arrived, put_back) = (Arrived::find(&old.bucket).await.unwrap(), copy(&old));
    old.restored().await;
    old.restored().await;
    let rival = old.keys("slots/").pop().unwrap();
    let bytes = old.bucket.peek(&rival);
    put_back(&old);
    old.bucket.replace(&rival, bytes);

    let outcome = restore_what_has_arrived(&old.bucket, &arrived, 3, BootId(1)).await;
    assert_eq!(outcome.err(), Some(ArchiveError::GrewMeanwhile));
    assert_eq!(archived_catalog(&old.bucket).await.unwrap().generation(), Generation(2));
}

/// A known issue, so it is expected to fail.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lies past a hole")]
async fn the_latest_offset_says_where_the_records_end_until_a_copy_of_version_3_is_resumed() {
    let new = restored(&sealed_at(ClusterVersion::THIRD, 2).await.0).await;
    assert!(floor(&new, 0) <= Offset(2), "it lies past a hole");
}
