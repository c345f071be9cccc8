//! Released records leave the bucket whatever they share an object with, and nothing else does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::sleep;
use weir_archive::{Absence, verify};
use weir_bucket::{Faults, MemoryBucket};
use weir_catalog::{BrokerInfo, Catalog, Command, Founding};
use weir_index::{Role, StoredKey};
use weir_types::{BrokerId, ClusterVersion, Offset, PartitionId};

use crate::cluster::{Cluster, SHARD, founding, settle};
use crate::incomplete::restored;

const WINDOW: Duration = Duration::from_secs(7200);
const MINUTE: Duration = Duration::from_secs(60);
const WEEK: Duration = Duration::from_secs(7 * 86_400);

/// The last bytes of a record, which are random.
type Trace = [u8; 12];

/// Topics of one partition, which share an object in each range.
struct Sharing {
    cluster: Cluster,
    partitions: Vec<PartitionId>,
    records: BTreeMap<Trace, (PartitionId, Offset)>,
}

impl Sharing {
    async fn new(mut cluster: Cluster, topics: u32, ranges: usize) -> Self {
        cluster.topics_share_objects = true;
        let topic = |it| {
            PartitionId::new(
                cluster.topic(&format!("t{it}"), 1, &[("retention.ms", "604800000")]),
                0,
            )
        };
        let (partitions, mut records) = (Vec::from_iter((0..topics).map(topic)), BTreeMap::new());
        cluster.seal(SHARD, ranges).await;
        assert_eq!(cluster.keys(".data-").len(), ranges);
        for &partition in &partitions {
            for (offset, batch) in cluster.read(partition).await {
                records.insert(*batch.last_chunk().unwrap(), (partition, offset));
            }
        }
        Self { cluster, partitions, records }
    }

    fn release(&self, topic: usize, before: u64) {
        let command = Command::RaiseStart(vec![(self.partitions[topic], Offset(before))]);
        self.cluster.apply(command).unwrap();
    }

    /// Searches every byte of the bucket.
    fn released_but_stored(&self) -> usize {
        let (catalog, mut found) = (self.cluster.now(), BTreeSet::new());
        for bytes in self.cluster.keys("").iter().filter_map(|key| self.cluster.bucket.peek(key)) {
            found.extend(bytes.windows(size_of::<Trace>()).filter_map(|it| self.records.get(it)));
        }
        found.retain(|&&(partition, offset)| catalog.start(partition).is_none_or(|it| offset < it));
        found.len()
    }

    async fn check_the_rest_is_read(&self) {
        let catalog = self.cluster.now();
        let (mut expected, mut read) = (self.records.clone(), BTreeMap::new());
        expected.retain(|_, (partition, offset)| catalog.start(*partition) <= Some(*offset));
        for &partition in &self.partitions {
            for (offset, batch) in self.cluster.read(partition).await {
                read.insert(*batch.last_chunk().unwrap(), (partition, offset));
            }
        }
        assert_eq!(read, expected);
        assert_eq!(verify(&self.cluster.bucket).await.problems, [""; 0]);
    }

    fn stored(&self, role: Role) -> Vec<StoredKey> {
        let parse =
            |key: &String| StoredKey::parse(key, self.cluster.bucket.peek(key)?.len() as u64);
        self.cluster.keys(".data-").iter().filter_map(parse).filter(|it| it.role == role).collect()
    }

    fn rewritten(&self) -> u64 {
        *self.cluster.rewritten_bytes.lock().unwrap()
    }
}

fn with_window(window: Duration) -> Cluster {
    let mut cluster = Cluster::found(1);
    cluster.config.backup_window = window;
    cluster
}

#[tokio::test(start_paused = true)]
async fn expired_records_leave_within_the_grace_though_one_of_600_neighbours_is_lengthened() {
    let mut cluster = with_window(WINDOW);
    cluster.records_are_late_by = WEEK - 30 * MINUTE;
    let it = Sharing::new(cluster, 600, 2).await;
    let _maintenance = it.cluster.maintenance();
    let changes = vec![("retention.ms".into(), Some("-1".into()))];
    let name = "t300".into();
    it.cluster
        .apply(Command::AlterTopic { name, changes, replace: false, validate_only: false })
        .unwrap();
    sleep(30 * MINUTE + WEEK / 1000 + WINDOW * 9 / 8).await;
    assert_eq!(it.cluster.now().start(it.partitions[0]), Some(Offset(2)));
    assert_eq!(it.released_but_stored(), 0);
    it.check_the_rest_is_read().await;
    assert_eq!(it.cluster.keys(".data-").len(), 2, "a remnant for each range, and no note");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_copied_out_of_an_object_whose_records_expire_within_a_minute() {
    for minutes in 20..32 {
        let mut cluster = with_window(WINDOW);
        cluster.records_are_late_by = WEEK - minutes * MINUTE;
        cluster.runs_are_apart_by = Duration::from_secs(3);
        let it = Sharing::new(cluster, 20, 4).await;
        let _maintenance = it.cluster.maintenance();
        sleep(minutes * MINUTE + WEEK / 1000 + WINDOW * 9 / 8).await;
        assert_eq!((it.cluster.keys(".data-"), it.rewritten()), (vec![], 0), "{minutes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_bucket_that_takes_a_whole_window_has_every_record_that_was_not_released() {
    let it = Sharing::new(with_window(WINDOW), 6, 4).await;
    let _maintenance = it.cluster.maintenance();
    let copy = async |after| {
        sleep(after).await;
        let (listed, copy) = (it.cluster.keys(""), MemoryBucket::new(0));
        sleep(WINDOW).await;
        listed.iter().for_each(|key| copy.replace(key, it.cluster.bucket.peek(key)));
        assert_eq!(verify(&copy).await.problems, [""; 0], "begun after {after:?}");
    };
    let release = async {
        for topic in [2, 0, 5, 3] {
            sleep(50 * MINUTE).await;
            it.release(topic, 3);
        }
    };
    futures::join!(release, futures::future::join_all((1..400).map(|it| copy(it * MINUTE))));
    assert_eq!(it.released_but_stored(), 0);
}

#[tokio::test(start_paused = true)]
async fn whatever_the_order_in_which_64_neighbours_go_a_byte_is_copied_at_most_six_times() {
    for stride in [1, 63, 27] {
        let it = Sharing::new(Cluster::found(1), 64, 1).await;
        let (_maintenance, stored) =
            (it.cluster.maintenance(), it.stored(Role::Original)[0].length());
        for topic in (0..64).map(|turn| turn * stride % 64) {
            it.release(topic, 1);
            sleep(MINUTE / 2).await;
            assert_eq!(it.released_but_stored(), 0);
        }
        println!("stride {stride}: {:.2} bytes for each", it.rewritten() as f64 / stored as f64);
        assert!((stored..6 * stored).contains(&it.rewritten()));
        assert_eq!(it.cluster.keys(".data-"), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_with_a_damaged_record_is_kept_and_named_and_holds_up_no_other() {
    let it = Sharing::new(Cluster::found(1), 2, 3).await;
    let key = it.stored(Role::Original).iter().map(|it| it.object).min().unwrap().to_string();
    let whole = it.cluster.bucket.peek(&key).unwrap();
    let mut damaged = whole.to_vec();
    damaged[1500] ^= 1;
    it.cluster.bucket.replace(&key, Some(damaged.into()));
    let _maintenance = it.cluster.maintenance();
    it.release(0, 3);
    settle().await;
    assert!(it.cluster.trouble("erasing").contains(&key));
    assert_eq!(it.released_but_stored(), 1);

    it.cluster.bucket.replace(&key, Some(whole));
    settle().await;
    assert_eq!((it.released_but_stored(), it.cluster.trouble("erasing")), (0, String::new()));
    it.check_the_rest_is_read().await;
}

#[tokio::test(start_paused = true)]
async fn an_original_stays_if_the_bucket_has_stored_its_remnant_wrongly() {
    let it = Sharing::new(Cluster::found(1), 2, 1).await;
    let kept = it.cluster.now().history().roots(SHARD)[0].table.extents().last().unwrap();
    let remnant = StoredKey { object: kept.object, bytes: kept.range(), role: Role::Remnant };
    it.cluster
        .bucket
        .replace(&remnant.to_string(), Some(vec![7; remnant.length() as usize].into()));
    let _maintenance = it.cluster.maintenance();
    it.release(0, 1);
    settle().await;
    assert!(it.cluster.trouble("erasing").contains("checksum"));
    it.check_the_rest_is_read().await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_remnant_is_named_and_costs_a_restore_only_its_own_records() {
    let mut cluster = Cluster::found(1);
    cluster.config.segments_per_snapshot = 1000;
    let it = Sharing::new(cluster, 3, 1).await;
    let maintenance = it.cluster.maintenance();
    it.release(1, 1);
    settle().await;
    drop(maintenance);
    let (bucket, lost) = (&it.cluster.bucket, &it.stored(Role::Remnant)[0]);
    assert_eq!(Absence::of(lost.object, bucket, &it.cluster).await, Absence::Deleted);

    bucket.replace(&lost.to_string(), None);
    assert_eq!(Absence::of(lost.object, bucket, &it.cluster).await, Absence::Missing(lost.object));
    assert!(verify(bucket).await.problems[0].contains(&lost.object.to_string()));
    let new = restored(&it.cluster).await;
    assert_eq!(new.read(it.partitions[0]).await.len(), 0);
    assert_eq!(new.read(it.partitions[2]).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn keys_that_late_puts_bring_back_are_erased_again() {
    let it = Sharing::new(Cluster::found(1), 8, 10).await;
    let (_maintenance, bucket) = (it.cluster.maintenance(), &it.cluster.bucket);
    let mut ever = BTreeMap::new();
    for topic in [3, 6, 0] {
        ever.extend(
            it.cluster.keys(".data-").into_iter().map(|key| (key.clone(), bucket.peek(&key))),
        );
        it.release(topic, 10);
        settle().await;
    }
    let left = it.cluster.keys(".data-");
    ever.into_iter().for_each(|(key, bytes)| bucket.replace(&key, bytes));
    assert_eq!(it.released_but_stored(), 30);
    settle().await;
    assert_eq!(it.cluster.keys(".data-"), left);
}

#[tokio::test(start_paused = true)]
async fn records_that_were_released_at_version_4_are_erased_after_the_upgrade_and_not_before() {
    let catalog = Catalog::found(Founding { version: ClusterVersion::FOURTH, ..founding(1, 3, 1) });
    let it = Sharing::new(Cluster::start(MemoryBucket::new(1), catalog, 1), 3, 10).await;
    let _maintenance = it.cluster.maintenance();
    it.release(1, 10);
    settle().await;
    assert_eq!((it.released_but_stored(), it.cluster.keys(".data-").len()), (10, 10));

    for broker in (0..3).map(BrokerId) {
        let info = BrokerInfo { knows: ClusterVersion::FIFTH, ..BrokerInfo::default() };
        it.cluster.apply(Command::Register { broker, info }).unwrap();
    }
    it.cluster.apply(Command::Upgrade { to: ClusterVersion::FIFTH }).unwrap();
    settle().await;
    assert_eq!(it.released_but_stored(), 0);
    it.check_the_rest_is_read().await;
}

#[tokio::test(start_paused = true)]
async fn erasure_survives_crashes_deposed_leaders_and_a_failing_bucket() {
    for seed in 0..30 {
        let mut cluster =
            Cluster::start(MemoryBucket::new(seed), Catalog::found(founding(1, 3, 1)), seed);
        cluster.config.backup_window = Duration::from_secs(seed % 2 * 20);
        cluster.config.chore_interval = Duration::from_secs(2);
        cluster.doubt = 0.1;
        let it = Sharing::new(cluster, 8, 11).await;
        let (cluster, bucket) = (&it.cluster, &it.cluster.bucket);
        bucket.set_faults(Faults {
            latency_p50: Duration::from_millis(100),
            latency_p99: Duration::from_secs(3),
            error_rate: 0.05,
            lost_reply_rate: 0.05,
            late_put_rate: 0.05,
            corrupt_get_rate: 0.01,
            ..Faults::default()
        });
        let mut leaders = [(); 3].map(|()| cluster.maintenance());
        for turn in 0..40 {
            let before = cluster.now();
            it.release(cluster.draw() as usize % 7, cluster.draw() % (2 + turn / 4));
            let mut leader = cluster.clone();
            leader.stale_view = cluster.draw().is_multiple_of(3).then_some(before);
            leaders[cluster.draw() as usize % 3] = leader.maintenance();
            sleep(Duration::from_millis(cluster.draw() % 20_000)).await;
        }
        bucket.set_faults(Faults::default());
        it.check_the_rest_is_read().await;
        drop(leaders);
        let _maintenance = cluster.maintenance();
        settle().await;
        bucket.land_late_puts();
        settle().await;
        assert_eq!(it.released_but_stored(), 0, "seed {seed}");
        assert_eq!(cluster.keys(".copied-"), [""; 0], "seed {seed}");
        it.check_the_rest_is_read().await;

        (0..8).for_each(|topic| it.release(topic, 11));
        sleep(MINUTE / 2).await;
        assert_eq!((cluster.keys(".data-"), bucket.overwrites()), (vec![], 0), "seed {seed}");
    }
}

/// A known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the extent stays whole")]
async fn records_below_a_start_that_lies_inside_an_extent_leave_the_bucket() {
    let mut cluster = Cluster::found(1);
    cluster.batches_per_run = 2;
    let it = Sharing::new(cluster, 1, 1).await;
    let _maintenance = it.cluster.maintenance();
    it.release(0, 1);
    settle().await;
    assert_eq!(it.released_but_stored(), 0, "the extent stays whole");
}

#[tokio::test(start_paused = true)]
async fn one_shards_backlog_of_deletions_holds_up_no_other_shard() {
    let mut cluster = Cluster::found(2);
    (cluster.config.deletes_per_second, cluster.config.fanout) = (1, 2);
    cluster.config.chore_interval = Duration::from_millis(500);
    let partitions = ["a", "b"].map(|name| PartitionId::new(cluster.topic(name, 1, &[]), 0));
    let [busy, late] = partitions.map(|it| cluster.now().shard_of(it).unwrap());
    let _maintenance = cluster.maintenance();
    cluster.seal(busy, 300).await;
    cluster.apply(Command::RaiseStart(vec![(partitions[0], Offset(300))])).unwrap();
    sleep(MINUTE).await;
    cluster.seal(late, 1).await;
    cluster.apply(Command::RaiseStart(vec![(partitions[1], Offset(1))])).unwrap();
    settle().await;
    let has_records =
        |shard| cluster.keys(&format!("-s{shard}-")).iter().any(|it| it.contains(".data-"));
    assert_eq!([busy, late].map(has_records), [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_lookup_skips_no_released_range_while_the_sweep_waits_at_a_shared_object_before_it() {
    let mut it = Sharing::new(Cluster::found(1), 2, 1).await;
    it.cluster.config.fanout = 64;
    it.cluster.quiet_partition = Some(it.partitions[1]);
    let (partition, index) = (it.partitions[0], weir_bucket::Uncached(&it.cluster.bucket));
    it.cluster.seal(SHARD, 2).await;
    it.release(0, 2);
    // So that deletion comes to the shared object before its remnant is written.
    it.cluster.bucket.set_faults(Faults { put_bytes_per_s: Some(1000), ..Faults::default() });
    let _maintenance = it.cluster.maintenance();
    let is_swept = async {
        loop {
            sleep(Duration::from_millis(1)).await;
            let catalog = it.cluster.now();
            match weir_bucket::locate(catalog.history(), &index, partition, Offset(1)).await {
                Ok(found) => assert_eq!(found[0].base, Offset(1)),
                Err(failure) => return failure,
            }
        }
    };
    let failure = tokio::time::timeout(10 * MINUTE, is_swept).await;
    assert_eq!(failure, Ok(weir_index::ReadFailure::Released(partition, Offset(1))));
}
