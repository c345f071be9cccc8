//! Archiving keeps up over a bucket that is slow, or lists nothing, and its looks prove no less for that.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_archive::maintenance_tasks;
use weir_bucket::{Faults, MemoryBucket};
use weir_catalog::Command;
use weir_index::Seal;
use weir_types::ShardId;

use crate::cluster::{Cluster, RunningMaintenance, SHARD, settle};

async fn running(shards: u16) -> (Cluster, RunningMaintenance) {
    let cluster = Cluster::found(shards);
    let maintenance = cluster.maintenance();
    cluster.topic("scans", shards.into(), &[]);
    settle().await;
    (cluster, maintenance)
}

async fn a_seal_of_each_shard(cluster: &Cluster) -> Vec<Seal> {
    let shards = Vec::<ShardId>::from_iter(cluster.now().shards().keys().copied());
    futures::future::join_all(shards.into_iter().map(|it| cluster.upload(it))).await
}

fn slow_down(cluster: &Cluster) {
    let [latency_p50, latency_p99] = [Duration::from_secs(2); 2];
    cluster.bucket.set_faults(Faults { latency_p50, latency_p99, ..Faults::default() });
}

#[tokio::test(start_paused = true)]
async fn a_busy_archive_takes_two_round_trips_for_a_segment() {
    let (cluster, _maintenance) = running(30).await;
    let seals = a_seal_of_each_shard(&cluster).await;
    slow_down(&cluster);
    let (first, began) = (cluster.now().archive_end().next_segment.0, Instant::now());
    for seal in seals {
        cluster.apply(Command::Seal(seal)).unwrap();
        sleep(Duration::from_secs(2)).await;
    }
    let segments = cluster.now().archive_end().next_segment.0 - first;
    assert!(segments >= 13, "{segments} in {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn no_segment_names_a_missing_object_whenever_its_seal_comes() {
    for delay in 0..12 {
        let (cluster, _maintenance) = running(3).await;
        let [first, second, lost]: [_; 3] =
            a_seal_of_each_shard(&cluster).await.try_into().unwrap();
        let (key, shard) = (lost.objects()[0].key.to_string(), lost.range.shard);
        cluster.bucket.replace(&key, None);
        slow_down(&cluster);
        for (seal, pause) in [(first, 500), (second, delay * 1000), (lost, 100_000)] {
            cluster.apply(Command::Seal(seal)).unwrap();
            sleep(Duration::from_millis(pause)).await;
        }
        assert!(cluster.trouble("archive").contains(&key));
        let archived = weir_archive::archived_catalog(&cluster.bucket).await.unwrap();
        assert_eq!(archived.recorded_end(shard).0, 0, "after {delay} s");
    }
}

#[tokio::test(start_paused = true)]
async fn seals_are_archived_while_every_listing_fails_unless_an_object_is_missing() {
    let (cluster, _maintenance) = running(1).await;
    cluster.bucket.set_faults(Faults { fails_listings: true, ..Faults::default() });
    for _ in 0..40 {
        cluster.seal(SHARD, 1).await;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(cluster.now().unarchived_seals().count(), 0);
    }
    let seal = cluster.upload(SHARD).await;
    cluster.bucket.replace(&seal.objects()[0].key.to_string(), None);
    cluster.apply(Command::Seal(seal)).unwrap();
    settle().await;
    assert_eq!(cluster.now().unarchived_seals().count(), 1);
}

#[tokio::test(start_paused = true)]
async fn archiving_goes_on_while_the_chores_get_no_turn() {
    let cluster = Cluster::found(1);
    let (bucket, broker) = (Arc::new(cluster.bucket.clone()), Arc::new(cluster.clone()));
    let [archiving, _chores] = maintenance_tasks(bucket, broker, cluster.config.clone());
    tokio::spawn(archiving);
    cluster.topic("scans", 1, &[]);
    cluster.seal(SHARD, 3).await;
    assert!(cluster.now().is_archived());
}

#[tokio::test(start_paused = true)]
async fn the_rows_of_many_seals_take_no_room_from_other_changes_and_go_into_one_segment() {
    let mut cluster = Cluster::found(1);
    let maintenance = cluster.maintenance();
    cluster.topic("scans", 10_000, &[]);
    settle().await;
    drop(maintenance);
    while cluster.now().unarchived_bytes() < 9 << 20 {
        // The records would take gigabytes.
        cluster.bucket = MemoryBucket::new(1);
        cluster.seal(SHARD, 1).await;
    }
    cluster.topic("vans", 1, &[]);
    assert_eq!(cluster.now().segment_to_write().unwrap().through(), cluster.now().version());
}
