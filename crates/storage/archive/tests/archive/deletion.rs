use std::time::Duration;

use futures::future::join_all;
use tokio::time::{interval, sleep};
use weir_archive::{Absence, verify};
use weir_bucket::{Bucket, Faults};
use weir_catalog::{Catalog, Command};
use weir_index::ObjectKey;
use weir_types::{Offset, PartitionId, ShardId};

use crate::cluster::{Cluster, RECORD_BYTES, SHARD, settle};

#[tokio::test(start_paused = true)]
async fn expired_records_leave_the_bucket_and_pin_no_others() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    let assignment = PartitionId::new(cluster.topic("brief", 1, &[("retention.ms", "1000000")]), 0);
    let lasting = PartitionId::new(cluster.topic("lasting", 1, &[]), 0);
    cluster.seal(SHARD, 20).await;
    sleep(Duration::from_secs(700)).await;
    cluster.seal(SHARD, 5).await;
    settle().await;
    assert_eq!(
        (cluster.now().start(assignment), cluster.keys(".data").len()),
        (Some(Offset(0)), 50)
    );

    settle().await;
    assert_eq!(
        (cluster.now().start(assignment), cluster.keys(".data").len()),
        (Some(Offset(20)), 30)
    );
    assert_eq!((cluster.read(assignment).await.len(), cluster.read(lasting).await.len()), (5, 25));
    assert_eq!(cluster.keys(".checkpoint").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_trimmed_to_its_size_as_it_grows() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    let limit = (RECORD_BYTES * 5).to_string();
    let scans = PartitionId::new(cluster.topic("scans", 1, &[("retention.bytes", &limit)]), 0);
    for end in [20, 30] {
        cluster.seal(SHARD, end - cluster.now().history().sealed_end(scans).0 as usize).await;
        settle().await;
        assert_eq!(cluster.now().start(scans), Some(Offset(end as u64 - 5)));
        assert_eq!(cluster.keys(".data").len(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_were_never_recorded_count_for_nothing_in_a_partitions_size() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    let limit = (RECORD_BYTES * 5).to_string();
    let scans = PartitionId::new(cluster.topic("scans", 1, &[("retention.bytes", &limit)]), 0);
    cluster.seal(SHARD, 4).await;
    for _ in 0..10 {
        cluster.upload(SHARD).await;
    }
    settle().await;
    assert_eq!(cluster.keys(".data").len(), 14);
    assert_eq!(cluster.read(scans).await.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_retention_has_emptied_seals_on_from_its_end() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    let scans = PartitionId::new(cluster.topic("scans", 1, &[("retention.ms", "20000")]), 0);
    cluster.seal(SHARD, 7).await;
    settle().await;
    assert!(cluster.keys(".data").is_empty());
    cluster.seal(SHARD, 1).await;
    assert_eq!(Vec::from_iter(cluster.read(scans).await.into_keys()), [Offset(7)]);
}

#[tokio::test(start_paused = true)]
async fn retention_reads_nothing_while_nothing_is_due() {
    let mut cluster = Cluster::found(1);
    cluster.config.orphan_interval = Duration::from_secs(3600);
    let _maintenance = cluster.maintenance();
    cluster.topic("scans", 8, &[]);
    cluster.seal(SHARD, 30).await;
    settle().await;
    let before = cluster.bucket.counts();
    settle().await;
    assert_eq!(cluster.bucket.counts(), before);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_topic_stays_in_the_bucket_until_its_deletion_is_archived() {
    let cluster = Cluster::found(1);
    let maintenance = cluster.maintenance();
    cluster.topic("scans", 2, &[]);
    cluster.seal(SHARD, 12).await;
    settle().await;
    drop(maintenance);
    let objects = cluster.keys("objects/");

    // This leader sees the deletion, and never sees it archived.
    cluster.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    let mut cut_off = cluster.clone();
    cut_off.stale_view = Some(cluster.now());
    let maintenance = cut_off.maintenance();
    settle().await;
    drop(maintenance);
    assert_eq!(cluster.keys("objects/"), objects);

    let _maintenance = cluster.maintenance();
    settle().await;
    assert_eq!(cluster.keys("objects/"), cluster.keys(".checkpoint"));
    assert_eq!(cluster.keys(".checkpoint").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_kept_however_old_until_its_range_is_sealed_under_other_names() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    cluster.topic("scans", 1, &[]);
    let key = cluster.upload(SHARD).await.objects()[0].key.to_string();
    sleep(Duration::from_secs(24 * 3600)).await;
    let bytes = cluster.bucket.peek(&key).expect("it could still be recorded");

    cluster.seal(SHARD, 1).await;
    settle().await;
    assert_eq!(cluster.bucket.peek(&key), None);

    cluster.bucket.replace(&key, Some(bytes)); // A PUT that was given up lands at last.
    cluster.bucket.replace("objects/notes.txt", Some("not Weir's".into()));
    settle().await;
    assert_eq!(cluster.bucket.peek(&key), None);
    assert_eq!(cluster.keys("objects/").len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_stale_or_empty_catalog_deletes_nothing() {
    let cluster = Cluster::found(1);
    let empty = Catalog::found(cluster.now().founding());
    let maintenance = cluster.maintenance();
    cluster.topic("scans", 1, &[]);
    cluster.seal(SHARD, 2).await;
    let stale = Catalog::clone(&cluster.now());
    cluster.seal(SHARD, 3).await;
    drop(maintenance);

    let before = cluster.keys("objects/");
    for catalog in [empty, stale] {
        let impostor = Cluster::start(cluster.bucket.clone(), catalog, 2);
        let _ = impostor.apply(Command::DeleteTopic { name: "scans".into() });
        let _maintenance = impostor.maintenance();
        settle().await;
        assert_eq!(cluster.keys("objects/"), before);
        assert_ne!(impostor.trouble("archive"), "");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_of_the_bucket_that_is_put_back_under_running_maintenance_loses_nothing() {
    let mut cluster = Cluster::found(1);
    cluster.config.orphan_interval = Duration::from_secs(10);
    let _maintenance = cluster.maintenance();
    cluster.topic("scans", 1, &[]);
    cluster.seal(SHARD, 2).await;
    settle().await;
    let (keys, mut copy) = (cluster.bucket.keys(), Vec::new());
    for key in &keys {
        copy.push((key, cluster.bucket.get(key, None).await.unwrap()));
    }
    cluster.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    settle().await;
    assert!(cluster.keys(".data").is_empty());

    // The catalog can prove these dead, but the archive that comes back with them names them.
    cluster.bucket.delete(&cluster.bucket.keys()).await.unwrap();
    for (key, bytes) in copy {
        cluster.bucket.create(key, vec![bytes]).await.unwrap();
    }
    settle().await;
    assert_eq!(cluster.bucket.keys(), keys);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_index_deletes_nothing_below_it_and_does_not_stop_sealing() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    cluster.topic("scans", 1, &[]);
    cluster.seal(SHARD, 9).await;
    settle().await;
    let index = cluster.keys(".index-2").remove(0);
    let sound = cluster.bucket.peek(&index);
    cluster.bucket.replace(&index, Some("rubbish".into()));
    cluster.seal(SHARD, 1).await;
    settle().await;
    assert!(cluster.trouble("orphans").contains(&index));
    assert!(cluster.now().is_archived());

    cluster.bucket.replace(&index, sound);
    assert_eq!(verify(&cluster.bucket).await.counts.records, 10);
}

#[tokio::test(start_paused = true)]
async fn deletion_keeps_to_its_rate() {
    let mut cluster = Cluster::found(1);
    (cluster.config.deletes_per_second, cluster.config.fanout) = (1, 64);
    let _maintenance = cluster.maintenance();
    cluster.topic("scans", 1, &[]);
    cluster.seal(SHARD, 400).await;
    settle().await;
    cluster.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    sleep(Duration::from_secs(150)).await;
    assert!((200..400).contains(&cluster.keys(".data").len()));
    sleep(Duration::from_secs(400)).await;
    assert!(cluster.keys(".data").is_empty());
}

#[tokio::test(start_paused = true)]
async fn deletion_keeps_up_with_eighteen_busy_shards_of_five_hundred_topics() {
    assert_eighteen_busy_shards_hold_less_than(120, Faults::default()).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_keeps_up_with_eighteen_busy_shards_in_a_bucket_that_takes_seconds() {
    let (latency_p50, latency_p99) = (Duration::from_millis(500), Duration::from_secs(2));
    let faults = Faults { latency_p50, latency_p99, ..Faults::default() };
    assert_eighteen_busy_shards_hold_less_than(240, faults).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_keeps_up_with_eighteen_busy_shards_though_every_request_takes_two_seconds() {
    assert_eighteen_busy_shards_hold_less_than(240, two_seconds_each()).await;
}

fn two_seconds_each() -> Faults {
    let latency = Duration::from_secs(2);
    Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() }
}

#[tokio::test(start_paused = true)]
async fn records_expire_though_no_leader_lasts_for_a_look_at_every_partition() {
    let (cluster, half) = (Cluster::found(1), Duration::from_secs(50_000));
    let brief = cluster.topic("brief", 2000, &[("retention.ms", "100000000")]);
    cluster.seal(SHARD, 1).await;
    sleep(half).await;
    cluster.seal(SHARD, 5).await;
    // Once the ranges are folded, each look reads the index.
    let folding = cluster.maintenance();
    settle().await;
    drop(folding);
    sleep(half).await;
    cluster.bucket.set_faults(two_seconds_each());
    for _ in 0..20 {
        let _maintenance = cluster.maintenance();
        sleep(Duration::from_secs(120)).await;
    }
    let catalog = cluster.now();
    let is_trimmed = |&index: &u32| catalog.start(PartitionId::new(brief, index)) > Some(Offset(0));
    assert_eq!((0..2000).filter(is_trimmed).count(), 2000);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_topics_long_history_holds_up_no_other_topics_retention() {
    let mut cluster = Cluster::found(1);
    cluster.config.orphan_interval = Duration::from_secs(86_400);
    let _maintenance = cluster.maintenance();
    cluster.topic("old", 1, &[]);
    cluster.seal(SHARD, 1000).await;
    settle().await;
    let of_the_old = cluster.keys(".data");
    cluster.apply(Command::DeleteTopic { name: "old".into() }).unwrap();
    cluster.bucket.set_faults(two_seconds_each());
    cluster.topic("brief", 1, &[("retention.ms", "1000")]);
    cluster.seal(SHARD, 3).await;

    sleep(Duration::from_secs(400)).await;
    let left = cluster.keys(".data");
    assert!((1..of_the_old.len()).contains(&left.len()), "the deletion is under way");
    assert!(left.iter().all(|key| of_the_old.contains(key)), "expired objects wait for it");
    sleep(Duration::from_secs(7200)).await;
    assert_eq!((cluster.keys(".data"), cluster.keys(".index")), (vec![], vec![]));
    assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);
}

/// Each shard makes 500 objects every 8 s. Both that and the rate of deletion are scaled down.
async fn assert_eighteen_busy_shards_hold_less_than(seconds: usize, faults: Faults) {
    const SCALE: u32 = 50;
    let (shards, topics, range_takes_s) = (18, 500 / SCALE as usize, 8);
    let mut cluster = Cluster::found(shards);
    cluster.config.deletes_per_second /= SCALE;
    cluster.config.fanout = 64;
    cluster.bucket.set_faults(faults);
    let _maintenance = cluster.maintenance();
    for topic in 0..topics {
        cluster.topic(&format!("scans-{topic}"), shards.into(), &[("retention.ms", "60000")]);
    }

    let mut ticks = interval(Duration::from_secs(range_takes_s as u64));
    let (per_range, mut seconds_held) = (usize::from(shards) * topics, Vec::new());
    for _ in 0..100 {
        ticks.tick().await;
        for seal in join_all((0..shards).map(|shard| cluster.upload(ShardId(shard)))).await {
            assert_eq!(seal.objects().len(), topics);
            cluster.apply(Command::Seal(seal)).unwrap();
        }
        seconds_held.push(cluster.keys(".data").len() * range_takes_s / per_range);
    }
    let most = Vec::from_iter(seconds_held.chunks(20).map(|part| *part.iter().max().unwrap()));
    println!("the bucket held at most {most:?} seconds of objects");
    assert!(most.iter().all(|&held| held < seconds), "expired records pile up: {most:?}");
}

#[tokio::test(start_paused = true)]
async fn starts_inside_extents_become_exact_in_turn_at_32_reads_a_second() {
    let mut cluster = Cluster::found(1);
    (cluster.config.orphan_interval, cluster.batches_per_run) = (Duration::from_secs(3600), 5);
    let limit = (RECORD_BYTES * 2).to_string();
    let scans = cluster.topic("scans", 4000, &[("retention.bytes", &limit)]);
    cluster.seal(SHARD, 1).await;
    let exact = || {
        let catalog = cluster.now();
        (0..4000).filter(|&n| catalog.start(PartitionId::new(scans, n)) == Some(Offset(3))).count()
    };
    let _maintenance = cluster.maintenance();
    sleep(Duration::from_secs(55)).await;
    assert_eq!(exact(), 6 * 320);
    sleep(Duration::from_secs(70)).await;
    assert_eq!(exact(), 4000);

    settle().await;
    let before = cluster.bucket.counts();
    settle().await;
    assert!(before.gets < 4200 && cluster.bucket.counts() == before);
}

/// Peak is ten shards, each with a range of 40 topics every 9 s. Here they come twice as often.
#[tokio::test(start_paused = true)]
async fn deletion_keeps_up_with_twice_the_objects_of_peak_in_a_bucket_that_takes_seconds() {
    const RANGE_EVERY: Duration = Duration::from_millis(4500);
    const OBJECTS_PER_SECOND: usize = 90;
    let mut cluster = Cluster::found(10);
    cluster.config.fanout = 8;
    let (latency_p50, latency_p99) = (Duration::from_millis(500), Duration::from_secs(2));
    cluster.bucket.set_faults(Faults { latency_p50, latency_p99, ..Faults::default() });
    let _maintenance = cluster.maintenance();
    for topic in 0..40 {
        cluster.topic(&format!("scans-{topic}"), 10, &[("retention.ms", "60000")]);
    }

    let (mut ticks, mut seconds_held) = (interval(RANGE_EVERY), Vec::new());
    for _ in 0..240 {
        ticks.tick().await;
        for seal in join_all((0..10).map(|shard| cluster.upload(ShardId(shard)))).await {
            cluster.apply(Command::Seal(seal)).unwrap();
        }
        seconds_held.push(cluster.keys(".data").len() / OBJECTS_PER_SECOND);
    }
    // Of 1,080 seconds that were written. The rounds of retention and deletion add to the 60.
    let most = Vec::from_iter(seconds_held.chunks(40).map(|part| *part.iter().max().unwrap()));
    println!("the bucket held at most {most:?} seconds of objects");
    assert!(most.iter().all(|&seconds| seconds < 240), "{most:?}");
}

/// The index is several levels deep, and its objects are shared with a topic that stays.
#[tokio::test(start_paused = true)]
async fn an_object_is_called_missing_only_while_a_current_catalog_needs_it() {
    let mut cluster = Cluster::found(1);
    let maintenance = cluster.maintenance();
    let scans = PartitionId::new(cluster.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    cluster.topic("lasting", 1, &[]);
    cluster.seal(SHARD, 20).await;
    settle().await;
    let (before, keys) = (cluster.now(), [cluster.keys(".data"), cluster.keys(".index")].concat());
    cluster.apply(Command::RaiseStart(vec![(scans, Offset(11))])).unwrap();
    settle().await;
    drop(maintenance);
    assert_eq!(cluster.keys(".data").len(), 29);

    for name in &keys {
        let (key, is_kept) = (ObjectKey::parse(name).unwrap(), !cluster.keys(name).is_empty());
        let expected = if is_kept { Absence::Missing(key) } else { Absence::Deleted };
        assert_eq!(Absence::of(key, &cluster.bucket, &cluster).await, expected);
    }
    cluster = cluster.succeeded_by(Catalog::clone(&cluster.now()));
    cluster.stale_view = Some(before);
    for key in keys.iter().filter_map(|name| ObjectKey::parse(name)) {
        assert_eq!(Absence::of(key, &cluster.bucket, &cluster).await, Absence::Unexplained(key));
    }
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_has_yet_to_hear_of_a_restore_calls_no_object_missing() {
    let old = Cluster::found(1);
    let maintenance = old.maintenance();
    old.topic("scans", 1, &[]);
    old.seal(SHARD, 1).await;
    settle().await;
    drop(maintenance);
    let key = ObjectKey::parse(&old.keys(".data")[0]).unwrap();
    assert_eq!(Absence::of(key, &old.bucket, &old).await, Absence::Missing(key));
    old.restored().await;
    assert_eq!(Absence::of(key, &old.bucket, &old).await, Absence::Unexplained(key));
}

/// A leader lasts for ten minutes, and there are more checkpoints than the history remembers.
#[tokio::test(start_paused = true)]
async fn objects_stay_for_the_backup_window_and_then_go_however_often_the_leader_changes() {
    const TERM: Duration = Duration::from_secs(600);
    let mut cluster = Cluster::found(1);
    cluster.config.backup_window = 12 * TERM;
    let scans = PartitionId::new(cluster.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    let lead = async |terms| {
        for _ in 0..terms {
            let _maintenance = cluster.maintenance();
            sleep(TERM).await;
        }
    };
    lead(14).await;
    let maintenance = cluster.maintenance();
    cluster.topic("brief", 1, &[("retention.ms", "1000")]);
    cluster.seal(SHARD, 300).await;
    cluster.apply(Command::RaiseStart(vec![(scans, Offset(298))])).unwrap();
    drop(maintenance);
    let counts = || [".data", ".checkpoint"].map(|part| cluster.keys(part).len());

    lead(11).await;
    assert_eq!(counts(), [600, 300]);
    assert_eq!(cluster.keys("slots/").len() as u64, cluster.now().archive_end().next_segment.0);
    lead(3).await;
    assert_eq!(counts(), [2, 1]);
    assert_eq!(cluster.read(scans).await.len(), 2);

    let _maintenance = cluster.maintenance();
    cluster.seal(SHARD, 20).await;
    assert!(cluster.keys("slots/").len() < 100 && cluster.keys("horizons/").len() < 5);
    assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_rivals_checkpoint_goes_though_an_idle_shard_builds_on_another_of_the_same_cut() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    let (base, _rival) = (cluster.upload(SHARD).await, cluster.upload(SHARD).await);
    cluster.apply(Command::Seal(base.clone())).unwrap();
    let delta = weir_index::Seal { base: Some(base.checkpoint), ..cluster.upload(SHARD).await };
    cluster.apply(Command::Seal(delta.clone())).unwrap();
    settle().await;
    let mut needed = [base, delta].map(|it| it.checkpoint.key.to_string());
    needed.sort();
    assert_eq!(cluster.keys(".checkpoint"), needed);
}
