//! Small topics get objects of their own, and no record is harmed by that, whatever meets it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use weir_archive::{Arrived, Plan, Round, Verification, restore_what_has_arrived, verify};
use weir_bucket::{Faults, MemoryBucket, sweep};
use weir_catalog::{BrokerInfo, Catalog, Command, Era, Founding};
use weir_index::ObjectKey;
use weir_types::{BootId, BrokerId, ClusterVersion, LogIndex, Offset, PartitionId};

use crate::cluster::{Cluster, SHARD, founding, settle};
use crate::erasure::{FOR_EVER, WINDOW, assert_tidy, copy, purge, read};

const REGROUPED: &str = ".topic-";
const SHARED: &str = ".data-";

/// Topics t0, t1 and so on, which share objects. Returns all their partitions.
fn crowd(cluster: &mut Cluster, topics: usize, partitions: u32) -> Vec<PartitionId> {
    cluster.shares_objects = true;
    let topics = (0..topics).map(|it| cluster.topic(&format!("t{it}"), partitions, &[FOR_EVER]));
    topics.flat_map(|id| (0..partitions).map(move |index| PartitionId::new(id, index))).collect()
}

/// Has sealed and folded so many ranges, and regrouped none.
async fn sealed(topics: usize, ranges: usize, window: Duration) -> (Cluster, Vec<PartitionId>) {
    let mut cluster = Cluster::found(1);
    cluster.config.backup_window = window;
    let (partitions, _maintenance) = (crowd(&mut cluster, topics, 2), cluster.maintenance());
    cluster.seal(SHARD, ranges).await;
    settle().await;
    (cluster, partitions)
}

fn behind(cluster: &Cluster) -> u64 {
    cluster.now().history().bytes_to_regroup(SHARD)
}

#[tokio::test(start_paused = true)]
async fn a_history_of_version_6_is_regrouped_at_every_level_once_the_upgrade_is_finished() {
    let old = Founding { version: ClusterVersion::SIXTH, ..founding(1, 3, 1) };
    let mut cluster = Cluster::start(MemoryBucket::new(1), Catalog::found(old), 1);
    let partitions = crowd(&mut cluster, 5, 2);
    let _running = [cluster.maintenance(), cluster.regrouper()];
    cluster.seal(SHARD, 27 + 9 + 3 + 1).await;
    settle().await;
    let before = read(&cluster, &partitions).await;
    assert_eq!(
        (cluster.keys(REGROUPED).len(), cluster.now().history().erasure(SHARD).steps),
        (0, 0)
    );

    for broker in (0..3).map(BrokerId) {
        let info = BrokerInfo { knows: ClusterVersion::NEWEST, ..Default::default() };
        cluster.apply(Command::Register { broker, info }).unwrap();
    }
    cluster.apply(Command::Upgrade { to: ClusterVersion::SEVENTH }).unwrap();
    settle().await;
    assert_eq!((cluster.keys(REGROUPED).len(), cluster.keys(SHARED).len()), (13 * 5, 1));
    assert!(read(&cluster, &partitions).await == before);
    assert_tidy(&cluster).await;
    assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);
    let version = cluster.now().version();
    settle().await;
    assert_eq!(cluster.now().version(), version, "regrouping never ends");
}

#[tokio::test(start_paused = true)]
async fn topics_that_are_few_or_expire_soon_or_are_compacted_stay_as_they_were_sealed() {
    let (hour, compact) = (("retention.ms", "3600000"), ("cleanup.policy", "compact"));
    for (topics, setting, is_regrouped) in
        [(3, FOR_EVER, false), (4, hour, false), (4, compact, false), (4, FOR_EVER, true)]
    {
        let mut cluster = Cluster::found(1);
        (cluster.shares_objects, cluster.regrouping.least_topics) = (true, 4);
        (0..topics).for_each(|it| _ = cluster.topic(&format!("t{it}"), 1, &[setting]));
        let _running = [cluster.maintenance(), cluster.regrouper()];
        cluster.seal(SHARD, 9).await;
        settle().await;
        assert_eq!(
            (cluster.keys(SHARED).is_empty(), behind(&cluster)),
            (is_regrouped, 0),
            "{setting:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn history_is_regrouped_while_the_clocks_agree_on_no_time() {
    let (mut cluster, partitions) = sealed(5, 9, Duration::ZERO).await;
    let before = read(&cluster, &partitions).await;
    cluster.knows_the_time = false;
    let _running = [cluster.maintenance(), cluster.regrouper()];
    settle().await;
    assert_eq!((cluster.keys(SHARED).len(), behind(&cluster)), (0, 0));
    assert!(read(&cluster, &partitions).await == before);
}

#[tokio::test(start_paused = true)]
async fn an_index_object_that_is_too_large_for_the_memory_is_passed_over_unread() {
    let (mut cluster, _) = sealed(40, 3, Duration::ZERO).await;
    let [index] = &cluster.keys(".index-")[..] else { panic!("three ranges make one") };
    cluster.regrouping.table_bytes = 20 * cluster.bucket.peek(index).unwrap().len() as u64;
    // To read it would raise an alarm.
    let sound = cluster.bucket.peek(index);
    cluster.bucket.replace(index, Some("damaged".into()));
    let regrouper = cluster.regrouper();
    sleep(Duration::from_secs(1)).await;
    cluster.bucket.replace(index, sound);
    let _running = [cluster.maintenance(), regrouper];
    settle().await;
    assert_eq!((cluster.keys(REGROUPED).len(), behind(&cluster)), (0, 0));
    assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);
}

/// Each trim is erased at once, in a step that would outdate regrouping's.
#[tokio::test(start_paused = true)]
async fn steady_erasure_over_a_slow_bucket_neither_starves_regrouping_nor_keeps_a_purged_topic() {
    let (cluster, partitions) = sealed(1000, 3, Duration::ZERO).await;
    let slow = Duration::from_secs(2);
    cluster.bucket.set_faults(Faults { latency_p50: slow, latency_p99: slow, ..Faults::default() });
    let (_maintenance, mut regrouper) = (cluster.maintenance(), None);
    let purged = format!("{REGROUPED}{}", partitions[0].topic);
    let is_there = || cluster.keys(REGROUPED).iter().any(|it| it.ends_with(&purged));
    for (turn, &partition) in partitions[2..].iter().enumerate().take(150) {
        cluster.apply(Command::RaiseStart(vec![(partition, Offset(1))])).unwrap();
        sleep(Duration::from_secs(5)).await;
        regrouper = regrouper.or_else(|| (turn == 12).then(|| cluster.regrouper()));
        if turn == 60 {
            assert!(is_there());
            purge(&cluster, "t0");
        }
    }
    assert_eq!((behind(&cluster), is_there()), (0, false), "{:?}", cluster.regrouped);
}

/// Regrouping's steps are the quicker here, and two brokers may both take the shard for their own.
#[tokio::test(start_paused = true)]
async fn a_pass_of_erasure_does_not_wait_for_regroupings_backlog() {
    for workers in [1, 2] {
        let (mut cluster, partitions) = sealed(4, 243, Duration::ZERO).await;
        cluster.regrouping.interval = Duration::from_millis(100);
        let (before, _maintenance) =
            (read(&cluster, &partitions[2..]).await, cluster.maintenance());
        let latency = Duration::from_millis(20);
        let faults = Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() };
        cluster.bucket.set_faults(faults);
        let erasure = || cluster.now().history().erasure(SHARD).clone();
        let until = async |has_pass: bool| {
            while erasure().pass.is_empty() == has_pass {
                sleep(latency).await;
            }
        };
        purge(&cluster, "t0");
        timeout(WINDOW, until(true)).await.unwrap();
        let _regroupers = Vec::from_iter((0..workers).map(|_| cluster.regrouper()));
        timeout(WINDOW, until(false)).await.unwrap();
        let regrouped = cluster.regrouped.lock().unwrap().steps;
        let erased = u64::from(erasure().steps) - regrouped;
        assert!((1..=erased).contains(&regrouped), "{regrouped} steps against erasure's {erased}");
        assert!(behind(&cluster) > 0);

        settle().await;
        assert_eq!(behind(&cluster), 0);
        assert!(read(&cluster, &partitions[2..]).await == before);
        assert_tidy(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn deleting_a_regrouped_topic_copies_nothing_and_reads_only_its_own_pages() {
    let (cluster, partitions) = sealed(40, 54, Duration::ZERO).await;
    let running = [cluster.maintenance(), cluster.regrouper()];
    settle().await;
    drop(running);
    let (before, catalog) = (read(&cluster, &partitions[2..]).await, cluster.now());
    let size = |key: &String| cluster.bucket.peek(key).unwrap().len() as u64;
    let index_bytes: u64 = cluster.keys(".index-").iter().map(size).sum();

    let starts = |it: PartitionId| catalog.start(it).filter(|_| it.topic != partitions[0].topic);
    let read_before = cluster.bucket.counts().get_bytes;
    let found = sweep(&cluster.bucket, catalog.history(), SHARD, &starts, LogIndex(0), 100).await;
    let found = found.unwrap().unwrap();
    assert!(cluster.bucket.counts().get_bytes - read_before <= index_bytes / 40);
    assert_eq!((found.doomed.concat().len(), found.swept.left.unwrap().is_empty()), (18, true));

    let (keys, _maintenance) =
        (BTreeSet::from_iter(cluster.keys("objects/")), cluster.maintenance());
    purge(&cluster, "t0");
    settle().await;
    let left = BTreeSet::from_iter(cluster.keys("objects/"));
    assert!(left.is_subset(&keys) && left.len() == keys.len() - 18);
    assert!(read(&cluster, &partitions[2..]).await == before);
    assert_tidy(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn deleting_a_topic_that_still_shares_objects_among_regrouped_ones_spares_its_neighbour() {
    let mut cluster = Cluster::found(1);
    crowd(&mut cluster, 20, 1);
    let brief = |name| PartitionId::new(cluster.topic(name, 1, &[("retention.ms", "3600000")]), 0);
    let [kept, _] = ["kept", "purged"].map(brief);
    let _running = [cluster.maintenance(), cluster.regrouper()];
    cluster.seal(SHARD, 9).await;
    settle().await;
    assert_eq!((cluster.keys(REGROUPED).len(), cluster.keys(SHARED).len()), (3 * 20, 9));
    let before = cluster.read(kept).await;
    purge(&cluster, "purged");
    settle().await;
    assert!(cluster.read(kept).await == before);
    assert_tidy(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn trimming_one_partition_of_a_regrouped_topic_spares_its_others() {
    let (cluster, partitions) = sealed(20, 27, Duration::ZERO).await;
    let _running = [cluster.maintenance(), cluster.regrouper()];
    settle().await;
    let mut before = read(&cluster, &partitions).await;
    for (at, start) in [(0, 10), (1, 4), (1, 27), (0, 27)] {
        cluster.apply(Command::RaiseStart(vec![(partitions[at], Offset(start))])).unwrap();
        settle().await;
        before[at] = before[at].split_off(&Offset(start));
        assert!(read(&cluster, &partitions).await == before);
        assert_tidy(&cluster).await;
    }
}

/// Each range's one object holds only released records once these are trimmed, so the sweep leaves nothing for
/// erasure. The regrouped objects then hold both those and live ones.
#[tokio::test(start_paused = true)]
async fn records_that_are_swept_while_they_are_copied_leave_the_new_objects_too() {
    for tenths in 0..100 {
        let (mut cluster, partitions) = sealed(2, 3, Duration::ZERO).await;
        cluster.config.chore_interval = Duration::from_millis(100);
        let latency = Duration::from_millis(300);
        cluster.bucket.set_faults(Faults {
            latency_p50: latency,
            latency_p99: 3 * latency,
            ..Faults::default()
        });
        let _maintenance = cluster.maintenance();
        sleep(Duration::from_secs(30)).await;
        let trim = async {
            sleep(Duration::from_millis(100 * tenths)).await;
            let starts = partitions.iter().map(|&it| (it, Offset(1))).collect();
            cluster.apply(Command::RaiseStart(starts)).unwrap();
        };
        let regroup = async {
            sleep(Duration::from_secs(3)).await;
            cluster.regrouper()
        };
        let _regrouper = futures::join!(trim, regroup);
        settle().await;
        assert_eq!(cluster.keys(SHARED), [""; 0]);
        assert_tidy(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn regrouping_keeps_its_progress_in_a_slow_bucket_though_no_broker_lasts() {
    let (mut cluster, partitions) = sealed(300, 3, Duration::ZERO).await;
    let before = read(&cluster, &partitions).await;
    // A slice is one object, so the copying takes 200 s.
    cluster.regrouping.memory_bytes = 0;
    let slow = Duration::from_secs(2);
    cluster.bucket.set_faults(Faults { latency_p50: slow, latency_p99: slow, ..Faults::default() });
    let mut lives = 0;
    while behind(&cluster) > 0 {
        let _running = [cluster.maintenance(), cluster.regrouper()];
        sleep(Duration::from_secs(90)).await;
        lives += 1;
        assert!(lives < 6, "{:?}", cluster.regrouped);
    }
    assert!(lives > 2, "one broker did nearly all");
    assert_eq!(cluster.keys(REGROUPED).len(), 300, "some were made twice");
    assert!(read(&cluster, &partitions).await == before);
}

#[tokio::test(start_paused = true)]
async fn racing_workers_beside_trims_and_a_purge_lose_nothing_and_leave_nothing() {
    for seed in 0..12 {
        let mut cluster =
            Cluster::start(MemoryBucket::new(seed), Catalog::found(founding(1, 3, 1)), seed);
        let partitions = crowd(&mut cluster, 6, 2);
        (cluster.doubt, cluster.batches_per_run) = (0.2, 2);
        cluster.bucket.set_faults(Faults {
            latency_p50: Duration::from_millis(50),
            latency_p99: Duration::from_secs(2),
            error_rate: 0.05,
            lost_reply_rate: 0.05,
            late_put_rate: 0.05,
            corrupt_get_rate: 0.02,
            ..Faults::default()
        });
        for round in 1..=8 {
            let _running = [cluster.maintenance(), cluster.regrouper(), cluster.regrouper()];
            cluster.seal(SHARD, 5).await;
            let trimmed = partitions[2 + cluster.draw() as usize % 10];
            let start = Offset(cluster.draw() % (10 * round));
            cluster.apply(Command::RaiseStart(vec![(trimmed, start)])).unwrap();
            if round == 5 {
                purge(&cluster, "t0");
            }
            sleep(Duration::from_secs(cluster.draw() % 40)).await;
        }
        cluster.bucket.set_faults(Faults::default());
        cluster.bucket.land_late_puts();
        let _running = [cluster.maintenance(), cluster.regrouper()];
        sleep(Duration::from_secs(900)).await;
        assert_eq!(behind(&cluster), 0, "seed {seed}");
        assert_tidy(&cluster).await;
        for &partition in &partitions[2..] {
            let start = cluster.now().start(partition).unwrap();
            assert_eq!(cluster.read(partition).await.len() as u64, 80 - start.0, "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_object_is_named_and_not_copied_and_holds_up_no_later_one() {
    for is_missing in [false, true] {
        let (cluster, _) = sealed(3, 9, Duration::ZERO).await;
        let key =
            cluster.keys(SHARED).into_iter().find(|it| it.contains("/00000000000040-")).unwrap();
        let mut damaged = cluster.bucket.peek(&key).unwrap().to_vec();
        damaged[10] ^= 1;
        cluster.bucket.replace(&key, (!is_missing).then(|| damaged.into()));
        let _running = [cluster.maintenance(), cluster.regrouper()];
        settle().await;
        assert_eq!((cluster.keys(REGROUPED).len(), behind(&cluster)), (2 * 3, 0));
        assert_eq!(cluster.keys(SHARED).len(), 3 - usize::from(is_missing));
        assert!(cluster.raised.lock().unwrap().iter().any(|it| it.contains(&key)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_loses_nothing_whichever_regrouped_objects_have_not_reached_the_copy() {
    for later_ranges in [0, 30] {
        let (old, partitions) = sealed(3, 14, WINDOW).await;
        let maintenance = old.maintenance();
        // With these, the first ranges are older than any snapshot that the restore reads.
        old.seal(SHARD, later_ranges).await;
        sleep(WINDOW * 3 / 2).await;
        old.seal(SHARD, later_ranges).await;
        // Erasure revises some of the new objects as soon as they are recorded.
        old.apply(Command::RaiseStart(vec![(partitions[0], Offset(5))])).unwrap();
        sleep(WINDOW * 3 / 4).await;
        let (earlier, regrouper) = (BTreeSet::from_iter(old.keys(SHARED)), old.regrouper());
        sleep(WINDOW * 3 / 4).await;
        drop((maintenance, regrouper));
        let before = read(&old, &partitions).await;
        assert!(behind(&old) == 0 && old.keys(REGROUPED).iter().any(|it| it.contains("-r")));
        assert!(earlier.is_subset(&BTreeSet::from_iter(old.keys(SHARED))));

        for in_eight in [0, 2, 4, 6, 7].repeat(4) {
            // This kit's checkpoints cannot be decoded.
            let has_arrived = |key: &String| {
                let is_new = key.contains(REGROUPED) || key.contains("-r");
                !key.contains(".checkpoint") && (!is_new || old.draw() % 8 < in_eight)
            };
            let copy = copy(&old, old.bucket.keys().into_iter().filter(has_arrived));
            let arrived = Arrived::find(&copy.bucket, WINDOW).await.unwrap();
            assert_eq!(arrived.missing, BTreeSet::new());
            let restored =
                restore_what_has_arrived(&copy.bucket, &arrived, Era(1), 3, BootId(old.draw()))
                    .await;
            let new = copy.succeeded_by(restored.unwrap());
            assert!(read(&new, &partitions).await == before);

            let _running = [new.maintenance(), new.regrouper()];
            new.apply(Command::Resume).unwrap();
            settle().await;
            settle().await;
            assert_tidy(&new).await;
            assert!(read(&new, &partitions).await == before);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_loses_only_the_records_that_it_has_in_neither_a_shared_nor_a_regrouped_object() {
    for archive_lags in [false, true] {
        let (old, partitions) = sealed(3, 3, WINDOW).await;
        let (maintenance, regrouper) = (old.maintenance(), old.regrouper());
        settle().await;
        drop(regrouper);
        old.seal(SHARD, 4).await;
        settle().await;
        let (archived, regrouper) = (BTreeSet::from_iter(old.keys("")), old.regrouper());
        settle().await;
        drop((maintenance, regrouper));
        let mut expected = Vec::new();
        for &partition in &partitions {
            expected.push(old.read(partition).await);
        }
        expected[..2].iter_mut().for_each(|it| drop(it.remove(&Offset(4))));

        // The fifth range's shared object is late, and so is the first topic's that has those records.
        let is_late = |key: &String| match ObjectKey::parse(key) {
            Some(it) if it.is_regrouped() => {
                it.range.to == LogIndex(60) && key.ends_with(".topic-0")
            }
            Some(it) => {
                key.contains(".checkpoint") || key.contains(SHARED) && it.range.to == LogIndex(50)
            }
            None => archive_lags && !archived.contains(key),
        };
        let copy = copy(&old, old.bucket.keys().into_iter().filter(|it| !is_late(it)));
        let arrived = Arrived::find(&copy.bucket, WINDOW).await.unwrap();
        let restored = restore_what_has_arrived(&copy.bucket, &arrived, Era(1), 3, BootId(1)).await;
        let new = copy.succeeded_by(restored.unwrap());
        let _running = [new.maintenance(), new.regrouper()];
        new.apply(Command::Resume).unwrap();
        for _ in 0..2 {
            for (&partition, expected) in partitions.iter().zip(&expected) {
                assert!(new.read(partition).await == *expected, "{partition}, {archive_lags}");
            }
            sleep(4 * WINDOW).await;
        }
        assert_tidy(&new).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_leaves_folded_what_is_whole_after_a_range_that_the_copy_lacks() {
    let mut old = Cluster::found(1);
    (old.config.backup_window, old.config.segments_per_snapshot) = (WINDOW, 1000);
    let (_, maintenance) = (crowd(&mut old, 3, 2), old.maintenance());
    old.seal(SHARD, 26).await;
    settle().await;
    drop(maintenance);
    let is_late = |key: &String| {
        key.contains(".checkpoint") || key.contains("/00000000000010-") && key.contains(SHARED)
    };
    let copy = copy(&old, old.bucket.keys().into_iter().filter(|it| !is_late(it)));
    let catalog = Arrived::find(&copy.bucket, WINDOW).await.unwrap().rehearse(3);
    assert_eq!(catalog.skipped_records().count(), 6);
    let ranges = catalog.history().roots(SHARD).iter().filter(|it| it.name.level == 0).count();
    assert!(ranges <= 9 + 2, "whole index objects are unfolded");
}

#[tokio::test(start_paused = true)]
async fn damaged_answers_make_regrouping_give_up_no_sound_history() {
    for (rate, seconds) in [(0.5, 600), (0.7, 100), (1.0, 600)] {
        let (cluster, _) = sealed(3, 27, Duration::ZERO).await;
        cluster.bucket.set_faults(Faults { corrupt_get_rate: rate, ..Faults::default() });
        let _running = [cluster.maintenance(), cluster.regrouper()];
        sleep(Duration::from_secs(seconds)).await;
        cluster.bucket.set_faults(Faults::default());
        settle().await;
        settle().await;
        assert_eq!((cluster.keys(SHARED).len(), behind(&cluster)), (0, 0), "at {rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_lost_clusters_regrouping_takes_no_record_from_a_resumed_copy_that_replication_still_reaches()
 {
    let (old, partitions) = sealed(3, 14, WINDOW).await;
    let (before, mut replicated) =
        (read(&old, &partitions).await, BTreeSet::from_iter(old.keys("objects/")));
    let has_arrived = old.bucket.keys().into_iter().filter(|key| !key.contains(".checkpoint"));
    let new = crate::incomplete::restored(&copy(&old, has_arrived)).await;
    let _running = [old.maintenance(), old.regrouper(), new.maintenance(), new.regrouper()];
    for tenth in 0..45 {
        if tenth == 3 {
            new.apply(Command::Resume).unwrap();
        }
        sleep(WINDOW / 10).await;
        let now = BTreeSet::from_iter(old.keys("objects/"));
        for key in now.symmetric_difference(&replicated) {
            new.bucket.replace(key, old.bucket.peek(key));
        }
        replicated = now;
    }
    assert_eq!(old.keys(SHARED).len(), 2);
    assert!(read(&new, &partitions).await == before);
    assert_tidy(&new).await;
}

/// The restore leaves one root that is not folded, so regrouping never comes by again.
#[tokio::test(start_paused = true)]
async fn a_restored_shard_that_stays_idle_keeps_no_released_record_in_regrouped_objects() {
    let (old, partitions) = sealed(3, 3, WINDOW).await;
    let running = [old.maintenance(), old.regrouper()];
    sleep(WINDOW * 3).await;
    old.apply(Command::RaiseStart(vec![(partitions[0], Offset(1))])).unwrap();
    sleep(WINDOW * 3 / 2).await;
    drop(running);
    let is_late =
        |key: &String| key.contains(".checkpoint") || key.contains(REGROUPED) && key.contains("-r");
    assert!(old.keys(REGROUPED).iter().any(is_late));
    let copy = copy(&old, old.bucket.keys().into_iter().filter(|it| !is_late(it)));
    let new = crate::incomplete::restored(&copy).await;
    let _running = [new.maintenance(), new.regrouper()];
    new.apply(Command::Resume).unwrap();
    sleep(WINDOW * 5).await;
    assert!(read(&new, &partitions).await == read(&old, &partitions).await);
    assert_tidy(&new).await;
}

/// Its first objects are in the copy, and the fold and the step that they were made for are not.
#[tokio::test(start_paused = true)]
async fn a_purge_after_a_restore_reaches_the_regrouped_objects_that_were_never_recorded() {
    let (old, partitions) = sealed(3, 2, WINDOW).await;
    let earlier = old.bucket.keys();
    let mut copy = copy(&old, earlier.into_iter().filter(|it| !it.contains(".checkpoint")));
    let before = read(&old, &partitions[2..]).await;
    let running = [old.maintenance(), old.regrouper()];
    old.seal(SHARD, 1).await;
    settle().await;
    drop(running);
    assert_eq!(old.keys(REGROUPED).len(), 3);
    old.keys(REGROUPED).iter().for_each(|key| copy.bucket.replace(key, old.bucket.peek(key)));
    copy = crate::incomplete::restored(&copy).await;
    let _running = [copy.maintenance(), copy.regrouper()];
    copy.apply(Command::Resume).unwrap();
    purge(&copy, "t0");
    sleep(WINDOW * 5).await;
    assert!(read(&copy, &partitions[2..]).await == before);
    assert_tidy(&copy).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_both_a_shared_object_and_what_was_made_of_it_loses_only_what_was_in_both()
 {
    let (old, partitions) = sealed(2, 9, WINDOW).await;
    let running = [old.maintenance(), old.regrouper()];
    settle().await;
    drop(running);
    let is_late = |key: &String| {
        key.contains(".checkpoint")
            || key.contains("/00000000000040-") && key.contains(SHARED)
            || key.contains("/00000000000030-")
                && key.ends_with(&format!("{REGROUPED}{}", partitions[0].topic))
    };
    let copy = copy(&old, old.bucket.keys().into_iter().filter(|it| !is_late(it)));
    let arrived = Arrived::find(&copy.bucket, WINDOW).await.unwrap();
    let skipped = Vec::from_iter(arrived.rehearse(3).skipped_records());
    assert_eq!(
        skipped,
        Vec::from_iter(partitions[..2].iter().map(|&it| (it, Offset(4)..Offset(5))))
    );
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_takes_a_window_is_whole_while_history_is_regrouped() {
    let (cluster, _) = sealed(3, 14, WINDOW).await;
    let (_maintenance, mut regrouper, mut listings) = (cluster.maintenance(), None, Vec::new());
    for tenth in 0..35 {
        listings.push(cluster.bucket.keys());
        regrouper = regrouper.or((tenth == 12).then(|| cluster.regrouper()));
        sleep(WINDOW / 10).await;
        if listings.len() == 10 {
            assert_eq!(verify(&copy(&cluster, listings.remove(0)).bucket).await.problems, [""; 0]);
        }
    }
    assert_eq!(cluster.keys(SHARED).len(), 2);
    assert_tidy(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_verification_that_regrouping_overtakes_counts_each_record_once() {
    let (cluster, _) = sealed(3, 5, Duration::ZERO).await;
    let work = |round: Arc<Round>| {
        let bucket = cluster.bucket.clone();
        async move { round.work(&bucket).await }
    };
    let first = Verification::new(Plan::default(), 4);
    first.run(&cluster.bucket, work).await;
    let _maintenance = cluster.maintenance();
    cluster.seal(SHARD, 4).await;
    settle().await;

    let regrouper = std::sync::OnceLock::new();
    let overtaken = |round| async {
        regrouper.get_or_init(|| cluster.regrouper());
        settle().await;
        work(round).await;
    };
    let report = Verification::new(first.saved(), 4).run(&cluster.bucket, overtaken).await;
    assert_eq!(cluster.keys(SHARED), [""; 0]);
    assert_eq!((report.problems, report.counts.records), (vec![], 9 * 6));
}
