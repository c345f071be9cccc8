use std::pin::pin;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::sleep;
use weir_archive::verify;
use weir_bucket::{Faults, MemoryBucket};
use weir_catalog::Command;

use crate::cluster::{Cluster, SHARD, settle};
use crate::disaster::sealed;

#[tokio::test(start_paused = true)]
async fn a_sound_bucket_is_counted_with_its_orphans_and_left_unchanged() {
    let (cluster, _) = sealed(10).await;
    let (winner, loser) = (cluster.upload(SHARD).await, cluster.upload(SHARD).await);
    assert_eq!(verify(&cluster.bucket, |_| ()).await.pending, 4);
    cluster.apply(Command::Seal(winner)).unwrap();
    let maintenance = cluster.maintenance();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    drop(maintenance);

    let (before, mut calls) = (cluster.bucket.counts(), 0);
    let report = verify(&cluster.bucket, |_| calls += 1).await;
    assert!(report.is_sound() && calls > 10, "{report:?}");
    assert_eq!((report.records, report.orphans, report.pending), (11, 2, 0));
    assert!(report.orphan_keys.contains(&loser.checkpoint.key.to_string()));
    let after = cluster.bucket.counts();
    assert_eq!((after.puts, after.deletes), (before.puts, before.deletes));
}

#[tokio::test(start_paused = true)]
async fn every_object_that_matters_is_named_when_it_is_damaged() {
    let (cluster, _) = sealed(30).await;
    let mut keys = cluster.keys("objects/");
    keys.extend(cluster.keys("archive/snapshots").pop());
    keys.extend(cluster.keys("archive/slots").into_iter().take(1));
    for key in keys {
        let sound = cluster.bucket.peek(&key).unwrap();
        let mut flipped = sound.to_vec();
        flipped[sound.len() / 2] ^= 1;
        let lost = key.starts_with("objects/").then_some(None);
        for damaged in [Some(flipped.into())].into_iter().chain(lost) {
            cluster.bucket.replace(&key, damaged);
            let problems = verify(&cluster.bucket, |_| ()).await.problems;
            assert!(problems.iter().any(|problem| problem.contains(&key)), "{key}: {problems:?}");
        }
        cluster.bucket.replace(&key, Some(sound));
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_bucket_is_not_sound() {
    assert!(!verify(&MemoryBucket::new(1), |_| ()).await.is_sound());
}

#[tokio::test(start_paused = true)]
async fn an_index_object_that_a_sweep_has_deleted_and_not_yet_recorded_is_not_missed() {
    let (cluster, _) = sealed(10).await;
    let maintenance = cluster.maintenance();
    sleep(Duration::from_secs(1)).await;
    cluster.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    sleep(Duration::from_secs(1)).await;
    drop(maintenance);

    // What is left under them stands for orphans, and for PUTs that landed late.
    let swept = cluster.keys(".index");
    assert!(!swept.is_empty());
    swept.iter().for_each(|key| cluster.bucket.replace(key, None));
    assert_eq!(verify(&cluster.bucket, |_| {}).await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn what_a_running_cluster_deletes_meanwhile_is_not_missed_but_what_is_lost_still_is() {
    let cluster = Cluster::found(1);
    let (latency_p50, latency_p99) = (Duration::from_millis(1), Duration::from_millis(1));
    cluster.bucket.set_faults(Faults { latency_p50, latency_p99, ..Faults::default() });
    let _maintenance = cluster.maintenance();
    for (topic, loses_one) in [("scans", false), ("labels", true)] {
        cluster.topic(topic, 1, &[]);
        cluster.seal(SHARD, 3).await;
        settle().await;
        let objects = cluster.keys(".data");

        // It reads the archive, and is then held up while the cluster goes on.
        let has_read_the_archive = Notify::new();
        let mut verifying = pin!(verify(&cluster.bucket, |_| has_read_the_archive.notify_one()));
        tokio::select! {
            _ = &mut verifying => panic!("the bucket never made it wait"),
            () = has_read_the_archive.notified() => {}
        }
        if loses_one {
            cluster.bucket.replace(&objects[0], None);
        } else {
            cluster.apply(Command::DeleteTopic { name: topic.into() }).unwrap();
        }
        cluster.seal(SHARD, 1).await;
        settle().await;
        assert!(cluster.bucket.peek(&objects[0]).is_none());

        let problems = verifying.await.problems;
        assert_eq!(problems.iter().any(|it| it.contains(&objects[0])), loses_one, "{problems:?}");
        assert_eq!(problems.is_empty(), !loses_one, "{problems:?}");
    }
}
