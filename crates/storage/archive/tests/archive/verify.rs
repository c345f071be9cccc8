use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use weir_archive::{LocalBroker, Plan, Report, Round, Verification, verify};
use weir_bucket::{Faults, MemoryBucket, Scope};
use weir_catalog::Command;

use crate::cluster::{Cluster, SHARD, settle};
use crate::disaster::sealed;

#[tokio::test(start_paused = true)]
async fn a_sound_bucket_is_counted_with_its_orphans_and_left_unchanged() {
    let (cluster, _) = sealed(10).await;
    let (winner, loser) = (cluster.upload(SHARD).await, cluster.upload(SHARD).await);
    assert_eq!(verify(&cluster.bucket).await.strays.unwrap().pending, 4);
    cluster.apply(Command::Seal(winner)).unwrap();
    let maintenance = cluster.maintenance();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    drop(maintenance);

    let before = cluster.bucket.counts();
    let report = verify(&cluster.bucket).await;
    assert!(report.is_sound(), "{report:?}");
    let strays = report.strays.unwrap();
    assert_eq!((report.counts.records, strays.orphans, strays.pending), (11, 2, 0));
    assert!(strays.orphan_keys.contains(&loser.checkpoint.key.to_string()));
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
            let problems = verify(&cluster.bucket).await.problems;
            assert!(problems.iter().any(|problem| problem.contains(&key)), "{key}: {problems:?}");
        }
        cluster.bucket.replace(&key, Some(sound));
    }
}

#[tokio::test(start_paused = true)]
async fn what_stands_in_for_the_newest_snapshot_is_checked_too() {
    let (cluster, _) = sealed(30).await;
    let older = cluster.keys("archive/snapshots").into_iter().nth_back(1).unwrap();
    let segment = older.replace("snapshots", "slots");
    let segment = cluster.keys("archive/slots").into_iter().find(|it| *it >= segment).unwrap();
    for key in [&older, &segment] {
        let sound = cluster.bucket.peek(key);
        cluster.bucket.replace(key, Some("junk".into()));
        let problems = verify(&cluster.bucket).await.problems;
        assert!(problems.iter().any(|problem| problem.contains(key)), "{key}: {problems:?}");
        cluster.bucket.replace(key, sound);
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_spare_is_reported_though_a_restore_would_succeed() {
    let (cluster, _) = sealed(30).await;
    assert!(!verify(&cluster.bucket).await.lacks_its_spare);
    let older = cluster.keys("archive/snapshots").into_iter().nth_back(1).unwrap();
    let segment = older.replace("snapshots", "slots");
    let segment = cluster.keys("archive/slots").into_iter().find(|it| *it >= segment).unwrap();
    for key in [&older, &segment] {
        let sound = cluster.bucket.peek(key);
        cluster.bucket.replace(key, None);
        let report = verify(&cluster.bucket).await;
        assert!(report.lacks_its_spare && report.is_sound(), "{key}: {report:?}");
        cluster.bucket.replace(key, sound);
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_segment_of_the_spare_hides_no_damaged_one() {
    let (cluster, _) = sealed(30).await;
    let older = cluster.keys("archive/snapshots").into_iter().nth_back(1).unwrap();
    let mut segments = cluster.keys("archive/slots");
    segments.retain(|it| *it >= older.replace("snapshots", "slots"));
    cluster.bucket.replace(&segments[0], None);
    cluster.bucket.replace(&segments[1], Some("junk".into()));
    let report = verify(&cluster.bucket).await;
    assert!(report.lacks_its_spare, "{report:?}");
    assert!(report.problems.iter().any(|it| it.contains(&segments[1])), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn an_empty_bucket_is_not_sound() {
    assert!(!verify(&MemoryBucket::new(1)).await.is_sound());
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
    assert_eq!(verify(&cluster.bucket).await.problems, [""; 0]);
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
        let work = async |round: Arc<Round>| {
            if loses_one {
                cluster.bucket.replace(&objects[0], None);
            } else {
                cluster.apply(Command::DeleteTopic { name: topic.into() }).unwrap();
            }
            cluster.seal(SHARD, 1).await;
            settle().await;
            assert!(cluster.bucket.peek(&objects[0]).is_none());
            round.work(&cluster.bucket).await;
        };
        let verification = Verification::new(Plan::default(), 4);
        let problems = verification.run(&cluster.bucket, work).await.problems;
        assert_eq!(problems.iter().any(|it| it.contains(&objects[0])), loses_one, "{problems:?}");
        assert_eq!(problems.is_empty(), !loses_one, "{problems:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_that_is_replaced_before_it_is_read_is_not_missed() {
    let (cluster, _) = sealed(3).await;
    let [checkpoint] = &cluster.keys(".checkpoint")[..] else { panic!("one is left") };
    let (latency_p50, latency_p99) = (Duration::from_millis(1), Duration::from_millis(1));
    cluster.bucket.set_faults(Faults { latency_p50, latency_p99, ..Faults::default() });
    let _maintenance = cluster.maintenance();
    // It is held up after each number of steps in turn, while the cluster goes on.
    for steps in 1..20 {
        let mut verifying = pin!(verify(&cluster.bucket));
        if timeout(steps * latency_p50, &mut verifying).await.is_err() {
            cluster.seal(SHARD, 1).await;
            settle().await;
            assert_eq!(verifying.await.problems, [""; 0]);
        }
    }
    assert!(cluster.bucket.peek(checkpoint).is_none());
}

const HOUR: Duration = Duration::from_secs(3600);
const INDEX_ONLY: Scope =
    Scope { share_read: 0.0, seed: 0, topics: BTreeSet::new(), since: None, until: None };

async fn run(verification: &Verification, bucket: &MemoryBucket) -> Report {
    let work = async |round: Arc<Round>| {
        tokio::join!(round.work(bucket), round.work(bucket));
    };
    verification.run(bucket, work).await
}

async fn check(bucket: &MemoryBucket, scope: Scope, topics: &[&str]) -> Report {
    let plan = Plan::new(scope, topics.iter().map(|&name| name.into()).collect());
    run(&Verification::new(plan, 2), bucket).await
}

#[tokio::test(start_paused = true)]
async fn the_index_alone_shows_any_object_that_is_lost_or_cut_and_reads_no_record() {
    let (cluster, _) = sealed(40).await;
    let (whole, quick) =
        (verify(&cluster.bucket).await, check(&cluster.bucket, INDEX_ONLY, &[]).await);
    assert!(quick.is_sound(), "{quick:?}");
    assert_eq!((quick.counts.records, quick.counts.objects), (40, whole.counts.objects));
    assert_eq!(quick.counts.objects - quick.counts.objects_read, 40);
    for key in cluster.keys("objects/") {
        let sound = cluster.bucket.peek(&key).unwrap();
        for damaged in [None, Some(sound.slice(1..))] {
            cluster.bucket.replace(&key, damaged);
            let problems = check(&cluster.bucket, INDEX_ONLY, &[]).await.problems;
            assert!(problems.iter().any(|problem| problem.contains(&key)), "{key}: {problems:?}");
        }
        cluster.bucket.replace(&key, Some(sound));
    }
}

#[tokio::test(start_paused = true)]
async fn a_sample_reads_its_share_and_other_seeds_read_other_objects() {
    let (cluster, _) = sealed(100).await;
    let index = check(&cluster.bucket, INDEX_ONLY, &[]).await.counts.objects_read;
    let key = &cluster.keys(".data")[50];
    let size = cluster.bucket.peek(key).unwrap().len();
    cluster.bucket.replace(key, Some(vec![0; size].into()));
    let (mut read, mut caught) = (0, 0);
    for _ in 0..100 {
        let scope = Scope { share_read: 0.25, seed: cluster.draw() as u32, ..INDEX_ONLY };
        let report = check(&cluster.bucket, scope, &[]).await;
        read += report.counts.objects_read - index;
        caught += u32::from(!report.is_sound());
    }
    assert!((2200..2800).contains(&read) && (10..40).contains(&caught), "{read}, {caught}");
}

#[tokio::test(start_paused = true)]
async fn a_topic_or_a_span_of_time_is_checked_alone() {
    let (cluster, _) = sealed(20).await;
    let _maintenance = cluster.maintenance();
    let (old, since) = (cluster.keys(".data"), Some(cluster.wall().unwrap()));
    cluster.topic("labels", 1, &[("retention.ms", "-1")]);
    cluster.seal(SHARD, 10).await;
    settle().await;
    let (later, earlier) =
        (Scope { since, ..Scope::default() }, Scope { until: since, ..INDEX_ONLY });
    assert_eq!(check(&cluster.bucket, earlier.clone(), &["scans"]).await.counts.records, 21);

    cluster.bucket.replace(&old[3], None);
    for (scope, topics, records) in [(later, &[][..], 20), (Scope::default(), &["labels"], 10)] {
        let report = check(&cluster.bucket, scope, topics).await;
        assert_eq!((report.counts.records, report.problems), (records, vec![]));
    }
    let problems = check(&cluster.bucket, earlier, &["scans"]).await.problems;
    assert!(problems[0].contains(&old[3]) && problems[1].contains("no readable"), "{problems:?}");
    assert!(!check(&cluster.bucket, INDEX_ONLY, &["lables"]).await.is_sound());
}

#[tokio::test(start_paused = true)]
async fn records_that_came_late_are_checked_with_the_time_that_they_bear() {
    let (mut cluster, _) = sealed(0).await;
    let (_maintenance, until) = (cluster.maintenance(), Some(cluster.wall().unwrap() - HOUR));
    cluster.seal(SHARD, 1).await;
    cluster.records_are_late_by = 2 * HOUR;
    cluster.seal(SHARD, 8).await;
    settle().await;
    let lost = &cluster.keys(".data")[1];
    let earlier = Scope { until, ..Scope::default() };
    assert_eq!(check(&cluster.bucket, earlier.clone(), &[]).await.counts.records, 8);
    cluster.bucket.replace(lost, None);
    assert!(!check(&cluster.bucket, earlier, &[]).await.is_sound());
}

#[tokio::test(start_paused = true)]
async fn a_check_that_is_stopped_again_and_again_goes_on_through_folds_and_forgets_no_problem() {
    let (cluster, _) = sealed(100).await;
    let (_maintenance, bucket) = (cluster.maintenance(), &cluster.bucket);
    let (lost, latency) = (&cluster.keys(".data")[7], Duration::from_millis(10));
    let sound = bucket.peek(lost);
    bucket.replace(lost, None);
    bucket.set_faults(Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() });

    let (mut plan, mut stops) = (Plan::new(Scope::default(), vec!["scans".into()]), 0);
    let report = loop {
        let verification = Verification::new(plan, 2);
        let outcome = timeout(30 * latency, run(&verification, bucket)).await;
        plan = verification.saved();
        match outcome {
            Ok(report) => break report,
            Err(_) => stops += 1,
        }
        assert!(stops < 50, "it gets nowhere");
        cluster.seal(SHARD, 2).await;
    };
    assert!(stops > 1 && report.problems[0].contains(lost), "{stops}: {report:?}");

    bucket.replace(lost, sound);
    settle().await;
    let (report, whole) = (run(&Verification::new(plan, 2), bucket).await, verify(bucket).await);
    assert_eq!((report.counts.records, report.problems), (whole.counts.records, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_check_does_not_go_on_from_before_a_restore() {
    let (old, _) = sealed(3).await;
    let before = Verification::new(Plan::default(), 2);
    assert!(run(&before, &old.bucket).await.is_sound());

    // A backup is put back under the same keys.
    let damaged = &old.keys(".data")[0];
    let zeros = vec![0; old.bucket.peek(damaged).unwrap().len()];
    old.bucket.replace(damaged, Some(zeros.into()));
    let new = old.restored().await;
    let report = run(&Verification::new(before.saved(), 2), &new.bucket).await;
    assert!(report.problems.iter().any(|it| it.contains(damaged)), "{report:?}");
}
