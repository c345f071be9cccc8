//! Whose bucket it is, whether its cluster is running, and what may be deleted from it.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_archive::{
    BucketHeartbeat, LATELY, RollCall, check_holds_archive, check_not_lately_running,
    check_not_running, claim_unused, newest_segment_beyond, rehearse_restore, restore, verify,
};
use weir_bucket::{Faults, MemoryBucket};
use weir_catalog::{
    ANSWER_ROLL_CALL_EVERY, ArchiveError, BrokerInfo, Catalog, Command, Founding, HEARTBEAT_EVERY,
};
use weir_index::{Attempt, Kind, ObjectKey, RangeName, Seal};
use weir_types::{
    BootId, BrokerId, ClusterId, ClusterVersion, Generation, LogIndex, ShardId, Timestamp,
};

use crate::cluster::{Cluster, SHARD, founding, settle};
use crate::disaster::sealed;

fn copy_of(bucket: &MemoryBucket) -> MemoryBucket {
    let copy = MemoryBucket::new(1);
    bucket.keys().iter().for_each(|key| copy.replace(key, bucket.peek(key)));
    copy
}

#[tokio::test(start_paused = true)]
async fn an_empty_listing_alone_does_not_show_that_a_catalog_has_the_archives_end() {
    let (mut cluster, _) = sealed(2).await;
    cluster.config.segments_per_snapshot = 1000;
    let (old, _maintenance) = (cluster.now(), cluster.maintenance());
    cluster.seal(SHARD, 60).await;
    settle().await;
    let bucket = copy_of(&cluster.bucket);
    assert!(matches!(newest_segment_beyond(&bucket, &old).await, Ok(Some(_))));

    bucket.set_faults(Faults { lists_nothing: true, ..Faults::default() });
    assert!(newest_segment_beyond(&bucket, &old).await.is_err());
    assert!(matches!(newest_segment_beyond(&bucket, &cluster.now()).await, Ok(None)));
}

#[tokio::test(start_paused = true)]
async fn the_archives_end_exposes_an_empty_bucket_another_clusters_and_an_old_copy() {
    let (cluster, _) = sealed(2).await;
    let (lagging, old_copy) = (cluster.now(), copy_of(&cluster.bucket));
    let _maintenance = cluster.maintenance();
    cluster.seal(SHARD, 60).await;
    settle().await;
    let (catalog, other) = (cluster.now(), Catalog::found(founding(2, 3, 1)));

    assert_eq!(check_holds_archive(&cluster.bucket, &catalog).await, Ok(()));
    assert_eq!(check_holds_archive(&cluster.bucket, &lagging).await, Ok(()));
    assert_eq!(
        check_holds_archive(&MemoryBucket::new(1), &catalog).await,
        Err(ArchiveError::Empty)
    );
    let foreign = Err(ArchiveError::Foreign { found: ClusterId(1) });
    assert_eq!(check_holds_archive(&cluster.bucket, &other).await, foreign);
    let refusal = check_holds_archive(&old_copy, &catalog).await;
    assert!(matches!(refusal, Err(ArchiveError::OldCopy { .. })), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_pruned_while_a_broker_stands_still_is_not_called_missing() {
    let (cluster, _) = sealed(2).await;
    let (bucket, lagging) = (&cluster.bucket, cluster.now());
    let go_on = async || {
        let _maintenance = cluster.maintenance();
        cluster.seal(SHARD, 60).await;
        settle().await;
    };
    go_on().await;

    let (mut check, gets) = (pin!(check_holds_archive(bucket, &lagging)), bucket.counts().gets);
    bucket.set_faults(Faults { latency_p50: Duration::from_secs(1), ..Faults::default() });
    // It looks for its own last segment and the first, lists the others, and then asks for the newest.
    while bucket.counts().gets < gets + 3 {
        assert!(timeout(Duration::from_millis(10), &mut check).await.is_err());
    }
    bucket.set_faults(Faults::default());
    go_on().await;
    assert_eq!(check.await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_newest_segment_that_is_lost_before_it_is_read_is_called_missing_at_once() {
    let (cluster, _) = sealed(2).await;
    let (bucket, newest) = (&cluster.bucket, cluster.keys("slots/").pop().unwrap());
    let (mut owner, gets) = (pin!(weir_archive::owner(bucket)), bucket.counts().gets);
    bucket.set_faults(Faults { latency_p50: Duration::from_secs(1), ..Faults::default() });
    // The first segment says whose keys to list.
    while bucket.counts().gets < gets + 2 {
        assert!(timeout(Duration::from_millis(10), &mut owner).await.is_err());
    }
    bucket.replace(&newest, None);
    assert_eq!(owner.await, Err(ArchiveError::Missing { key: newest }));
    assert_eq!(bucket.counts().gets, gets + 2);
}

#[tokio::test(start_paused = true)]
async fn of_two_clusters_that_are_founded_on_one_bucket_at_once_one_is_refused() {
    let (bucket, latency) = (MemoryBucket::new(1), Duration::from_millis(50));
    bucket.set_faults(Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() });
    let [one, other] = [1, 2].map(|cluster| Catalog::found(founding(cluster, 3, 1)));
    let (one, other) = tokio::join!(claim_unused(&bucket, &one), claim_unused(&bucket, &other));
    assert_ne!(one.is_ok(), other.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_later_cluster_version_is_refused_in_a_founding_a_segment_and_a_snapshot() {
    let later = ClusterVersion(ClusterVersion::NEWEST.0 + 1);
    let is_refused = async |bucket: &MemoryBucket| {
        let before = bucket.counts().puts;
        assert_eq!(restore(bucket, 3, BootId(1)).await.err(), Some(ArchiveError::TooNew(later)));
        assert_eq!(bucket.counts().puts, before);
    };
    let (bucket, founding) =
        (MemoryBucket::new(1), Founding { version: later, ..founding(1, 3, 1) });
    claim_unused(&bucket, &Catalog::found(founding)).await.unwrap();
    is_refused(&bucket).await;

    let (cluster, _) = sealed(2).await;
    let maintenance = cluster.maintenance();
    for broker in (0..3).map(BrokerId) {
        let info = BrokerInfo { knows: later, ..BrokerInfo::default() };
        cluster.apply(Command::Register { broker, info }).unwrap();
    }
    cluster.apply(Command::Upgrade { to: later }).unwrap();
    settle().await;
    let without_snapshots = copy_of(&cluster.bucket);
    cluster.keys("snapshots/").iter().for_each(|key| without_snapshots.replace(key, None));
    is_refused(&without_snapshots).await;

    cluster.seal(SHARD, 30).await;
    settle().await;
    drop(maintenance);
    assert!(!cluster.keys("snapshots/").is_empty());
    is_refused(&cluster.bucket).await;
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_deletes_nothing_until_it_is_resumed() {
    let (old, _) = sealed(30).await;
    let never_archived = old.upload(SHARD).await.objects()[0].key.to_string();
    let (before, new) = (old.bucket.counts().deletes, old.restored().await);
    let _maintenance = new.maintenance();
    // Enough segments for a snapshot to be due, and a whole topic for a sweep.
    for number in 0..40 {
        new.topic(&format!("topic-{number}"), 1, &[]);
        sleep(Duration::from_secs(1)).await;
    }
    new.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    settle().await;
    assert_eq!(new.bucket.counts().deletes, before);

    new.apply(Command::Resume).unwrap();
    settle().await;
    assert_eq!((new.bucket.peek(&never_archived), new.keys(".data").len()), (None, 0));
}

#[tokio::test(start_paused = true)]
async fn the_first_segment_is_not_needed_to_restore_resume_or_seal_and_is_written_again() {
    // Before the first snapshot, and after.
    for ranges in [1, 30] {
        let (old, scans) = sealed(ranges).await;
        let key = old.keys("archive/slots").remove(0);
        let founding = old.bucket.peek(&key);
        old.bucket.replace(&key, None);

        let new =
            old.succeeded_by(weir_archive::restore(&old.bucket, 2, <_>::default()).await.unwrap());
        let _maintenance = new.maintenance();
        new.apply(Command::Resume).unwrap();
        settle().await;
        new.seal(SHARD, 1).await;
        assert_eq!(new.bucket.peek(&key), founding);
        assert_eq!(new.restored().await.read(scans).await.len(), ranges + 1);
        assert!(verify(&new.bucket).await.is_sound());
    }
}

#[tokio::test(start_paused = true)]
async fn a_roll_call_finds_a_running_broker_but_not_a_dead_one_and_leaves_nothing_behind() {
    let (cluster, _) = sealed(2).await;
    let (bucket, before) = (&cluster.bucket, cluster.bucket.keys());
    let broker = async {
        loop {
            RollCall(cluster.now().cluster(), cluster.now().generation())
                .answer(bucket, BrokerId(2))
                .await
                .unwrap();
            sleep(ANSWER_ROLL_CALL_EVERY).await;
        }
    };
    let calls = async {
        let running = Err(ArchiveError::StillRunning { broker: BrokerId(2) });
        assert_eq!(check_not_running(bucket).await, running);
        assert_eq!(bucket.keys(), before);
        assert_eq!(check_not_running(&copy_of(bucket)).await, Ok(()));

        // One that is interrupted leaves its question, and gets an answer that outlives the broker.
        let _ = tokio::time::timeout(Duration::from_millis(100), check_not_running(bucket)).await;
        sleep(2 * ANSWER_ROLL_CALL_EVERY).await;
        assert_eq!(cluster.keys("roll-call/").len(), 2);
    };
    tokio::select! {
        () = calls => {}
        () = broker => {}
    }
    assert_eq!(check_not_running(bucket).await, Ok(()));
    assert_eq!(bucket.keys(), before);
}

#[tokio::test(start_paused = true)]
async fn heartbeats_show_that_a_generation_ran_lately_and_do_not_pile_up() {
    let (cluster, _) = sealed(2).await;
    let (bucket, broker) = (&cluster.bucket, BrokerId(2));
    let after = |time: Duration| Timestamp(1_800_000_000_000 + time.as_millis() as i64);
    assert_eq!(check_not_lately_running(bucket, after(Duration::ZERO)).await, Ok(()));
    for nth in 0..=100 {
        let at = after(nth * HEARTBEAT_EVERY);
        let heartbeat =
            BucketHeartbeat { cluster: ClusterId(1), generation: Generation(0), broker, at };
        heartbeat.write(bucket).await.unwrap();
        heartbeat.delete_expired(bucket).await.unwrap();
    }
    assert_eq!(cluster.keys("heartbeats/").len(), 16);

    let (last, second) = (100 * HEARTBEAT_EVERY, Duration::from_secs(1));
    let check = |time| check_not_lately_running(bucket, after(time));
    let lately = |ago| Err(ArchiveError::LatelyRunning { broker, ago });
    assert_eq!(check(last + LATELY - second).await, lately(LATELY - second));
    assert_eq!(check(last + LATELY + second).await, Ok(()));
    assert_eq!(check(Duration::ZERO).await, lately(Duration::ZERO), "the restore's clock is slow");
    // They say nothing of the next generation, which has taken no write yet.
    cluster.restored().await;
    assert_eq!(check(last).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_rehearsal_only_reads_and_tells_the_time_of_each_shards_last_archived_cut() {
    let cluster = Cluster::found(2);
    cluster.topic("scans", 2, &[]);
    let record = async |cut_at| {
        let mut seal: Seal = cluster.upload(SHARD).await;
        seal.cut_at = cut_at;
        cluster.apply(Command::Seal(seal)).unwrap();
    };
    let maintenance = cluster.maintenance();
    record(Some(Timestamp(7))).await;
    record(None).await;
    settle().await;
    drop(maintenance);
    record(Some(Timestamp(9))).await;

    let before = cluster.bucket.counts();
    let rehearsed = rehearse_restore(&cluster.bucket, 3).await.unwrap();
    let after = cluster.bucket.counts();
    assert_eq!((after.puts, after.deletes), (before.puts, before.deletes));
    for catalog in [&rehearsed, &cluster.restored().await.now()] {
        let times = Vec::from_iter(catalog.recorded_until());
        assert_eq!(times, [(SHARD, Some(Timestamp(7))), (ShardId(1), None)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_restore_still_tells_of_what_earlier_disasters_lost() {
    let record = async |cluster: &Cluster, cut_at| {
        let _maintenance = cluster.maintenance();
        settle().await;
        let seal = Seal { cut_at: Some(Timestamp(cut_at)), ..cluster.upload(SHARD).await };
        cluster.apply(Command::Seal(seal)).unwrap();
        settle().await;
    };
    let (first, _) = sealed(1).await;
    record(&first, 7).await;
    let second = first.restored().await;
    assert_eq!(second.now().earlier_losses(SHARD).count(), 0);
    second.apply(Command::Resume).unwrap();
    record(&second, 8).await;
    let (incarnation, among) = (second.now().shards()[&SHARD].incarnation, [BrokerId(0)].into());
    let revive = Command::Revive { shard: SHARD, incarnation, among, salvage: Box::default() };
    second.apply(revive).unwrap();
    record(&second, 9).await;

    let third = second.restored().await.now();
    assert_eq!(Vec::from_iter(third.earlier_losses(SHARD)), [7, 8].map(Timestamp));
}

/// Ninety days of peak are 350 million objects, which is under a day at 4,100 a second.
#[tokio::test(start_paused = true)]
async fn the_search_for_orphans_is_quick_and_goes_on_where_the_last_leader_left_it() {
    const OBJECTS: u64 = 240_000;
    let (cluster, _) = sealed(1).await;
    let orphan = cluster.upload(SHARD).await.objects()[0].key;
    cluster.seal(SHARD, 1).await;
    let plant = |key: ObjectKey| cluster.bucket.replace(&key.to_string(), Some("".into()));
    // Shard 1 has recorded nothing, so these stay. Another cluster's stays too.
    for number in 0..OBJECTS {
        let (from, kind) = (LogIndex(number / 40), Kind::Data((number % 40) as u32));
        let range = RangeName { shard: ShardId(1), from, to: from.next(), ..orphan.range };
        plant(ObjectKey::new(range, Attempt(from.0), kind));
    }
    let foreign = RangeName { cluster: ClusterId(2), ..orphan.range };
    plant(ObjectKey { range: foreign, ..orphan });
    let latency = Duration::from_millis(300);
    let faults = Faults { latency_p50: latency, latency_p99: 3 * latency, ..Faults::default() };
    cluster.bucket.set_faults(faults);

    // No leader lasts for a whole pass. The first deletes the orphan, which then lands again.
    let (mut searching, mut leaders) = (Duration::ZERO, 0);
    let is_there = || cluster.bucket.peek(&orphan.to_string()).is_some();
    while is_there() || leaders < 2 {
        let _maintenance = cluster.maintenance();
        sleep(cluster.config.orphan_interval).await;
        let began = Instant::now();
        sleep(Duration::from_secs(18)).await;
        (searching, leaders) = (searching + began.elapsed(), leaders + 1);
        match leaders {
            1 => assert!(!is_there()),
            2 => assert!(is_there(), "the second leader began at the beginning"),
            _ => assert!(leaders < 5, "the pass never ends"),
        }
        if leaders == 1 {
            plant(orphan);
        }
    }
    // The last leader began the next pass.
    let per_second = OBJECTS / (searching.as_secs() - 18);
    assert!(per_second > 4100, "{per_second} a second, under {leaders} leaders");
    assert_eq!((cluster.keys("-s1-").len() as u64, cluster.keys("/c2-").len()), (OBJECTS, 1));
}

#[tokio::test(start_paused = true)]
async fn a_seal_is_not_archived_in_a_copy_of_the_bucket_that_lacks_its_objects() {
    let cluster = Cluster::found(1);
    let maintenance = cluster.maintenance();
    cluster.topic("scans", 1, &[]);
    settle().await;
    drop(maintenance);

    let seal = cluster.upload(SHARD).await;
    let key = seal.objects()[0].key.to_string();
    let object = cluster.bucket.peek(&key);
    cluster.bucket.replace(&key, None);
    cluster.apply(Command::Seal(seal)).unwrap();
    let _maintenance = cluster.maintenance();
    settle().await;
    assert_eq!(cluster.now().unarchived_seals().count(), 1);
    assert!(cluster.trouble("archive").contains(&key));

    cluster.bucket.replace(&key, object);
    settle().await;
    assert_eq!(cluster.now().unarchived_seals().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn on_a_slow_bucket_a_catalog_does_not_take_its_own_snapshots_for_a_strangers() {
    let mut cluster = Cluster::found(1);
    (cluster.config.chore_interval, cluster.config.segments_per_snapshot) =
        (Duration::from_millis(20), 4);
    cluster.topic("brief", 1, &[("retention.ms", "100")]);
    let (latency_p50, latency_p99) = (Duration::from_millis(5), Duration::from_secs(2));
    cluster.bucket.set_faults(Faults { latency_p50, latency_p99, ..Faults::default() });
    let _maintenance = cluster.maintenance();
    for _ in 0..300 {
        cluster.apply(Command::Seal(cluster.upload(SHARD).await)).unwrap();
    }
    assert!(cluster.now().archive_end().next_segment.0 > 40);
    assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_reads_no_object_of_the_seals_that_it_inherits() {
    const SEALS: u64 = 200;
    let cluster = Cluster::found(1);
    cluster.topic("scans", 1, &[]);
    for _ in 0..SEALS {
        cluster.apply(Command::Seal(cluster.upload(SHARD).await)).unwrap();
    }
    let (latency_p50, latency_p99) = (Duration::from_millis(50), Duration::from_secs(2));
    cluster.bucket.set_faults(Faults { latency_p50, latency_p99, ..Faults::default() });
    let _maintenance = cluster.maintenance();
    while cluster.now().unarchived_seals().next().is_some() {
        sleep(Duration::from_millis(100)).await;
    }
    assert!(cluster.bucket.counts().gets < SEALS / 2, "{:?}", cluster.bucket.counts());
}

#[tokio::test(start_paused = true)]
async fn a_running_leader_archives_no_seal_in_a_store_that_lacks_its_objects_or_the_archive() {
    for lacking in [".data-", ".checkpoint", "archive/slots/"] {
        let cluster = Cluster::found(1);
        let _maintenance = cluster.maintenance();
        settle().await;
        cluster.topic("scans", 1, &[]);
        settle().await;

        let seal = cluster.upload(SHARD).await;
        let key = cluster.keys(lacking).pop().unwrap();
        let object = cluster.bucket.peek(&key);
        cluster.bucket.replace(&key, None);
        cluster.apply(Command::Seal(seal)).unwrap();
        settle().await;
        assert_eq!(cluster.now().unarchived_seals().count(), 1, "without {key}");
        assert!(cluster.trouble("archive").contains(&key));

        cluster.bucket.replace(&key, object);
        settle().await;
        assert_eq!(cluster.now().unarchived_seals().count(), 0);
    }
}

/// The index object goes to a whole copy, and the endpoint returns before the next segment is written.
#[tokio::test(start_paused = true)]
async fn no_fold_is_recorded_whose_object_went_to_a_copy_of_the_bucket() {
    let cluster = Cluster::found(1);
    cluster.topic("scans", 1, &[]);
    cluster.seal(SHARD, 3).await;
    let latency = Duration::from_millis(100);
    cluster.bucket.set_faults(Faults { latency_p50: latency, ..Faults::default() });
    let _maintenance = cluster.maintenance();
    while cluster.keys(".index").is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    let (index, uploaded_at) = (cluster.keys(".index").remove(0), cluster.now().version());
    while cluster.now().newest_unarchived() <= Some(uploaded_at) {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.bucket.replace(&index, None);
    settle().await;
    assert_eq!(cluster.keys(".index").len(), 1);
    assert_eq!(weir_archive::verify(&cluster.bucket).await.problems, [""; 0]);
}
