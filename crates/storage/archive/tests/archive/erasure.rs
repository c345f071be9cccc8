//! Released records leave the objects that they share with live ones, and no live record is harmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep};
use weir_archive::{
    Arrived, LocalBroker, Plan, Round, Verification, has_segment, maintain,
    restore_what_has_arrived, verify,
};
use weir_bucket::{Bucket, Faults, Listed, MemoryBucket};
use weir_catalog::{ArchiveSegmentNumber, Catalog, Command, Era, Outcome, Rejection};
use weir_index::{BucketError, Extent, ObjectKey, ObjectRef, Parts};
use weir_types::{BootId, CatalogVersion, ClusterVersion, Offset, PartitionId, Timestamp};

use crate::cluster::{Cluster, SHARD, founding, settle};

/// More than get objects of their own, so the last ones share.
const TOPICS: usize = 68;
pub const FOR_EVER: (&str, &str) = ("retention.ms", "-1");
pub const WINDOW: Duration = Duration::from_secs(600);
/// Only in the keys of revisions.
const REVISED: &str = "-r";

type Records = Vec<BTreeMap<Offset, Vec<u8>>>;

/// Creates the topics, and returns the partitions of the four that share an object: t64 to t67.
fn crowd(cluster: &Cluster) -> Vec<PartitionId> {
    let create = |number| PartitionId::new(cluster.topic(&format!("t{number}"), 1, &[FOR_EVER]), 0);
    Vec::from_iter((0..TOPICS).map(create)).split_off(TOPICS - 4)
}

pub fn purge(cluster: &Cluster, name: &str) {
    cluster.apply(Command::DeleteTopic { name: name.into() }).unwrap();
}

pub async fn read(cluster: &Cluster, partitions: &[PartitionId]) -> Records {
    futures::future::join_all(partitions.iter().map(|&it| cluster.read(it))).await
}

/// The extents in the bucket that have a released record, by the objects' own contents.
fn leaked(cluster: &Cluster) -> Vec<Extent> {
    let extents = |name: String| {
        let (key, bytes) = (ObjectKey::parse(&name).unwrap(), cluster.bucket.peek(&name).unwrap());
        let object = ObjectRef::from_trailer(key, &bytes).unwrap();
        let Ok(Parts::Data(extents)) = object.contents_in(&bytes) else { panic!("{name}") };
        assert_eq!(extents.iter().map(|it| it.place.length).sum::<u32>(), object.contents.position);
        extents
    };
    let catalog = cluster.now();
    let is_released = |it: &Extent| catalog.start(it.partition).is_none_or(|start| it.base < start);
    let keys = [cluster.keys(".data-"), cluster.keys(".topic-")].concat();
    keys.into_iter().flat_map(extents).filter(is_released).collect()
}

pub async fn assert_tidy(cluster: &Cluster) {
    assert_eq!(leaked(cluster).first(), None);
    let report = verify(&cluster.bucket).await;
    assert!(report.is_sound(), "{report:?}");
    let strays = report.strays.unwrap();
    assert_eq!((strays.orphan_keys, strays.pending, cluster.bucket.overwrites()), (vec![], 0, 0));
}

/// The cluster as it is, with a bucket of its own that has only these keys.
pub fn copy(cluster: &Cluster, keys: impl IntoIterator<Item = String>) -> Cluster {
    let mut copy = cluster.clone();
    copy.bucket = MemoryBucket::new(0);
    keys.into_iter().for_each(|key| copy.bucket.replace(&key, cluster.bucket.peek(&key)));
    copy
}

#[tokio::test(start_paused = true)]
async fn a_purged_topic_leaves_every_level_of_the_index_but_a_deleted_one_stays() {
    let cluster = Cluster::found(1);
    let (sharing, _maintenance) = (crowd(&cluster), cluster.maintenance());
    cluster.seal(SHARD, 27 + 9 + 3 + 1).await;
    let before = read(&cluster, &sharing[..3]).await;
    cluster.apply_only(Command::DeleteTopic { name: "t66".into() }).unwrap();
    purge(&cluster, "t67");
    assert_eq!(leaked(&cluster).len(), 40);
    settle().await;

    assert_tidy(&cluster).await;
    assert!(read(&cluster, &sharing[..3]).await == before);
    assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);
    let version = cluster.now().version();
    settle().await;
    assert_eq!(cluster.now().version(), version, "erasure never ends");
}

#[tokio::test(start_paused = true)]
async fn six_hundred_topics_expire_beside_one_whose_retention_was_lengthened() {
    let cluster = Cluster::found(1);
    let create = |number| cluster.topic(&format!("t{number}"), 1, &[("retention.ms", "60000")]);
    let kept = [PartitionId::new(Vec::from_iter((0..600).map(create))[599], 0)];
    let _maintenance = cluster.maintenance();
    cluster.seal(SHARD, 4).await;
    let before = read(&cluster, &kept).await;
    let (name, changes) = ("t599".into(), vec![(FOR_EVER.0.into(), Some(FOR_EVER.1.into()))]);
    cluster
        .apply(Command::AlterTopic { name, changes, replace: false, validate_only: false })
        .unwrap();
    settle().await;

    assert_tidy(&cluster).await;
    assert_eq!(cluster.keys(".data-").len(), 4);
    assert!(read(&cluster, &kept).await == before);
}

#[tokio::test(start_paused = true)]
async fn erasure_keeps_its_progress_in_a_slow_bucket_though_no_leader_lasts() {
    let mut cluster = Cluster::found(1);
    cluster.config.fanout = 16;
    let topic = cluster.topic("scans", 2, &[FOR_EVER]);
    let maintenance = cluster.maintenance();
    cluster.seal(SHARD, 600).await;
    settle().await;
    drop(maintenance);
    cluster.apply(Command::RaiseStart(vec![(PartitionId::new(topic, 1), Offset(600))])).unwrap();

    let slow = Duration::from_secs(2);
    cluster.bucket.set_faults(Faults { latency_p50: slow, latency_p99: slow, ..Faults::default() });
    let mut steps = BTreeSet::new();
    for _leader in 0..12 {
        let _maintenance = cluster.maintenance();
        sleep(Duration::from_secs(150)).await;
        steps.insert(cluster.now().history().erasure(SHARD).steps);
    }
    assert!(steps.len() > 2, "one leader did it all: {steps:?}");
    assert!(cluster.now().history().erasure(SHARD).pass.is_empty(), "{steps:?}");
    let _maintenance = cluster.maintenance();
    sleep(Duration::from_secs(1800)).await;
    assert_tidy(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_object_is_named_and_not_copied_and_holds_up_no_other() {
    let cluster = Cluster::found(1);
    let (_, _maintenance) = (crowd(&cluster), cluster.maintenance());
    cluster.seal(SHARD, 10).await;
    purge(&cluster, "t67");
    let first = leaked(&cluster).into_iter().min().unwrap();
    let key = first.object.to_string();
    let sound = cluster.bucket.peek(&key).unwrap();
    let mut damaged = sound.to_vec();
    damaged[100] ^= 1;
    cluster.bucket.replace(&key, Some(damaged.into()));
    settle().await;
    assert_eq!(leaked(&cluster), [first]);
    assert!(cluster.trouble("erasure").contains(&key));

    cluster.bucket.replace(&key, Some(sound));
    settle().await;
    assert_tidy(&cluster).await;
    assert_eq!(cluster.trouble("erasure"), "");
}

/// Leads to a whole copy of the bucket for five seconds, from the first PUT of a revision on.
struct StrayingLeader {
    cluster: Cluster,
    copy: OnceLock<(MemoryBucket, Instant)>,
}

impl StrayingLeader {
    fn store(&self) -> &MemoryBucket {
        let copy = self.copy.get().filter(|(_, since)| since.elapsed() < Duration::from_secs(5));
        copy.map_or(&self.cluster.bucket, |(copy, _)| copy)
    }
}

#[async_trait]
impl Bucket for StrayingLeader {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        if key.contains(REVISED) {
            let whole = || copy(&self.cluster, self.cluster.bucket.keys()).bucket;
            self.copy.get_or_init(|| (whole(), Instant::now()));
        }
        self.store().create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.store().get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.store().list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.store().delete(keys).await
    }
}

#[async_trait]
impl LocalBroker for StrayingLeader {
    fn catalog(&self) -> Arc<Catalog> {
        self.cluster.catalog()
    }

    async fn changed(&self, since: CatalogVersion) {
        self.cluster.changed(since).await;
    }

    async fn propose(&self, command: Command) -> Option<Result<Outcome, Rejection>> {
        self.cluster.propose(command).await
    }

    async fn seconded(&self, segment: ArchiveSegmentNumber, through: CatalogVersion) {
        while !has_segment(&self.cluster.bucket, self.catalog().founding(), segment, through).await
        {
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn wall(&self) -> Option<Timestamp> {
        self.cluster.wall()
    }

    fn alarm(&self, _: &'static str, _: Option<String>) {}
}

#[tokio::test(start_paused = true)]
async fn a_revision_that_went_to_a_whole_copy_of_the_bucket_replaces_nothing() {
    let cluster = Cluster::found(1);
    crowd(&cluster);
    let leader = Arc::new(StrayingLeader { cluster: cluster.clone(), copy: OnceLock::new() });
    tokio::spawn(maintain(leader.clone(), leader.clone(), cluster.config.clone()));
    cluster.seal(SHARD, 4).await;
    purge(&cluster, "t67");
    settle().await;
    assert!(leader.copy.get().is_some());
    assert_tidy(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_verification_that_erasure_overtakes_finds_every_record() {
    let cluster = Cluster::found(1);
    let (_, _maintenance) = (crowd(&cluster), cluster.maintenance());
    cluster.seal(SHARD, 10).await;
    settle().await;
    let work = |round: Arc<Round>| {
        let cluster = &cluster;
        async move {
            let _ = cluster.apply(Command::DeleteTopic { name: "t67".into() });
            settle().await;
            round.work(&cluster.bucket).await;
        }
    };
    let report = Verification::new(Plan::default(), 4).run(&cluster.bucket, work).await;
    assert_eq!((report.problems, report.counts.records), (vec![], 10 * (TOPICS as u64 - 1)));
}

/// Has sealed 14 ranges, each an object of three partitions. The first partition is never trimmed.
async fn backed_up() -> (Cluster, [PartitionId; 3]) {
    let mut cluster = Cluster::found(1);
    cluster.config.backup_window = WINDOW;
    let topic = cluster.topic("scans", 3, &[FOR_EVER]);
    let _maintenance = cluster.maintenance();
    cluster.seal(SHARD, 14).await;
    settle().await;
    (cluster, [0, 1, 2].map(|index| PartitionId::new(topic, index)))
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_takes_a_window_is_whole_though_objects_are_revised_again_and_again() {
    let (cluster, [_, trimmed @ ..]) = backed_up().await;
    let _maintenance = cluster.maintenance();
    let mut listings = Vec::new();
    for tenth in 0..35 {
        if let Some(&partition) = trimmed.get(tenth / 3) {
            cluster.apply(Command::RaiseStart(vec![(partition, Offset(14))])).unwrap();
        }
        listings.push(cluster.bucket.keys());
        sleep(WINDOW / 10).await;
        if listings.len() == 10 {
            assert_eq!(verify(&copy(&cluster, listings.remove(0)).bucket).await.problems, [""; 0]);
        }
    }
    assert_tidy(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_loses_nothing_whichever_revisions_have_not_reached_the_copy() {
    for later_ranges in [0, 30] {
        let (old, [kept, trimmed @ ..]) = backed_up().await;
        let maintenance = old.maintenance();
        // With these, the first ranges are older than any snapshot that the restore reads.
        old.seal(SHARD, later_ranges).await;
        for partition in trimmed {
            old.apply(Command::RaiseStart(vec![(partition, Offset(14))])).unwrap();
            sleep(WINDOW / 4).await;
        }
        sleep(WINDOW).await;
        old.seal(SHARD, later_ranges).await;
        sleep(Duration::from_secs(30)).await;
        drop(maintenance);
        let before = old.read(kept).await;
        assert!(old.keys(REVISED).len() >= 2 * 14);

        for in_four in [0, 1, 2, 3].repeat(5) {
            // This kit's checkpoints cannot be decoded.
            let has_arrived = |key: &String| {
                !key.contains(".checkpoint") && (!key.contains(REVISED) || old.draw() % 4 < in_four)
            };
            let copy = copy(&old, old.bucket.keys().into_iter().filter(has_arrived));
            let arrived = Arrived::find(&copy.bucket, WINDOW).await.unwrap();
            assert_eq!(arrived.missing, BTreeSet::new());
            let (era, by) = (Era(1), BootId(old.draw()));
            let restored = restore_what_has_arrived(&copy.bucket, &arrived, era, 3, by).await;
            let new = copy.succeeded_by(restored.unwrap());
            assert!(new.read(kept).await == before);

            let _maintenance = new.maintenance();
            new.apply(Command::Resume).unwrap();
            settle().await;
            assert_tidy(&new).await;
            assert!(new.read(kept).await == before);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_lost_clusters_erasure_takes_no_live_record_from_a_copy_that_replication_still_reaches()
{
    let (old, [kept, trimmed @ ..]) = backed_up().await;
    let (before, mut replicated) =
        (old.read(kept).await, BTreeSet::from_iter(old.keys("objects/")));
    let has_arrived = old.bucket.keys().into_iter().filter(|key| !key.contains(".checkpoint"));
    let new = crate::incomplete::restored(&copy(&old, has_arrived)).await;
    let _maintenance = [old.maintenance(), new.maintenance()];
    new.apply(Command::Resume).unwrap();
    for tenth in 0..35 {
        if let Some(&partition) = trimmed.get(tenth / 3) {
            old.apply(Command::RaiseStart(vec![(partition, Offset(14))])).unwrap();
        }
        sleep(WINDOW / 10).await;
        let now = BTreeSet::from_iter(old.keys("objects/"));
        for key in now.symmetric_difference(&replicated) {
            new.bucket.replace(key, old.bucket.peek(key));
        }
        replicated = now;
    }
    assert_tidy(&old).await;
    assert!(new.read(kept).await == before);
    assert_tidy(&new).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_loses_nothing_though_the_first_eras_revisions_have_not_arrived() {
    let (old, [kept, trimmed, _]) = backed_up().await;
    let (before, maintenance) = (old.read(kept).await, old.maintenance());
    old.apply(Command::RaiseStart(vec![(trimmed, Offset(14))])).unwrap();
    sleep(WINDOW * 3 / 2).await;
    drop(maintenance);
    let restore = async |cluster: &Cluster, late: &str| {
        let is_there = |key: &String| !key.contains(".checkpoint") && !key.contains(late);
        let keys = cluster.bucket.keys().into_iter().filter(is_there);
        crate::incomplete::restored(&copy(cluster, keys)).await
    };
    let first = restore(&old, "nothing").await;
    assert_eq!(first.keys(".data-0.g").len(), 14);
    assert!(restore(&first, ".data-0.g").await.read(kept).await == before);
}

/// Has sealed 14 ranges, each an object with an extent of four batches for each of two partitions.
async fn with_long_extents(version: ClusterVersion) -> (Cluster, [PartitionId; 2]) {
    let catalog = Catalog::found(weir_catalog::Founding { version, ..founding(1, 3, 1) });
    let mut cluster = Cluster::start(MemoryBucket::new(1), catalog, 1);
    (cluster.batches_per_run, cluster.config.backup_window) = (4, WINDOW);
    let (topic, _maintenance) = (cluster.topic("scans", 2, &[FOR_EVER]), cluster.maintenance());
    cluster.seal(SHARD, 14).await;
    settle().await;
    (cluster, [0, 1].map(|index| PartitionId::new(topic, index)))
}

#[tokio::test(start_paused = true)]
async fn the_records_just_below_a_start_leave_at_every_level_from_version_7_on() {
    let (cluster, [kept, trimmed]) = with_long_extents(ClusterVersion::SIXTH).await;
    let (mut before, _maintenance) =
        (read(&cluster, &[kept, trimmed]).await, cluster.maintenance());
    cluster.apply(Command::RaiseStart(vec![(trimmed, Offset(1))])).unwrap();
    sleep(3 * WINDOW).await;
    assert_eq!((leaked(&cluster).len(), cluster.keys(REVISED).len()), (1, 0));

    for broker in (0..3).map(weir_types::BrokerId) {
        let info = weir_catalog::BrokerInfo { knows: ClusterVersion::NEWEST, ..Default::default() };
        cluster.apply(Command::Register { broker, info }).unwrap();
    }
    cluster.apply(Command::Upgrade { to: ClusterVersion::SEVENTH }).unwrap();
    for start in [1, 3, 38, 55].map(Offset) {
        cluster.apply(Command::RaiseStart(vec![(trimmed, start)])).unwrap();
        sleep(3 * WINDOW).await;
        assert_tidy(&cluster).await;
        before[1] = before[1].split_off(&start);
        assert!(read(&cluster, &[kept, trimmed]).await == before);
    }
    assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);
    let version = cluster.now().version();
    sleep(3 * WINDOW).await;
    assert_eq!(cluster.now().version(), version, "erasure never ends");
}

#[tokio::test(start_paused = true)]
async fn the_records_just_below_a_start_leave_though_the_upgrade_overtakes_their_sweep() {
    let (mut cluster, [_, trimmed]) = with_long_extents(ClusterVersion::SIXTH).await;
    cluster.config.backup_window = Duration::ZERO;
    for broker in (0..3).map(weir_types::BrokerId) {
        let info = weir_catalog::BrokerInfo { knows: ClusterVersion::NEWEST, ..Default::default() };
        cluster.apply(Command::Register { broker, info }).unwrap();
    }
    let _maintenance = cluster.maintenance();
    cluster.apply(Command::RaiseStart(vec![(trimmed, Offset(15))])).unwrap();
    cluster.upgrades_before_a_sweep.store(true, std::sync::atomic::Ordering::Relaxed);
    sleep(3 * WINDOW).await;
    assert_eq!(cluster.now().cluster_version(), ClusterVersion::NEWEST);
    assert_eq!(leaked(&cluster).len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_start_that_keeps_moving_has_nothing_copied() {
    let (cluster, partitions) = with_long_extents(ClusterVersion::NEWEST).await;
    let _maintenance = cluster.maintenance();
    for start in (1..=56).map(Offset) {
        cluster.apply(Command::RaiseStart(partitions.map(|it| (it, start)).into())).unwrap();
        sleep(WINDOW / 5).await;
    }
    sleep(2 * WINDOW).await;
    assert_eq!((cluster.now().history().erasure(SHARD).steps, cluster.keys(".data-")), (0, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_restore_takes_the_untrimmed_extent_if_the_trimmed_one_has_not_arrived() {
    let (old, [kept, trimmed]) = with_long_extents(ClusterVersion::NEWEST).await;
    let (mut before, maintenance) = (read(&old, &[kept, trimmed]).await, old.maintenance());
    old.apply(Command::RaiseStart(vec![(trimmed, Offset(2))])).unwrap();
    sleep(WINDOW * 3 / 2).await;
    drop(maintenance);
    assert_eq!(old.keys(".data-0.g").len(), 1);
    before[1] = before[1].split_off(&Offset(2));
    for late in [".data-0.g", REVISED] {
        let is_there = |key: &String| !key.contains(".checkpoint") && !key.contains(late);
        let copy = copy(&old, old.bucket.keys().into_iter().filter(is_there));
        let new = crate::incomplete::restored(&copy).await;
        let _maintenance = new.maintenance();
        new.apply(Command::Resume).unwrap();
        settle().await;
        assert_tidy(&new).await;
        assert!(read(&new, &[kept, trimmed]).await == before);
    }
}

#[tokio::test(start_paused = true)]
async fn retention_by_size_goes_on_though_erasure_moves_the_extents_that_it_was_to_read() {
    let mut cluster = Cluster::found(1);
    cluster.batches_per_run = 4;
    cluster.config.chore_interval = Duration::from_millis(100);
    cluster.config.orphan_interval = Duration::from_millis(600);
    let (topic, _maintenance) = (cluster.topic("scans", 300, &[FOR_EVER]), cluster.maintenance());
    cluster.seal(SHARD, 1).await;
    let (name, changes) = ("scans".into(), vec![("retention.bytes".into(), Some("1000".into()))]);
    cluster
        .apply(Command::AlterTopic { name, changes, replace: false, validate_only: false })
        .unwrap();
    cluster.apply(Command::RaiseStart(vec![(PartitionId::new(topic, 0), Offset(4))])).unwrap();
    sleep(Duration::from_secs(60)).await;
    for index in 1..300 {
        assert_eq!(cluster.now().start(PartitionId::new(topic, index)), Some(Offset(3)));
    }
}

#[tokio::test(start_paused = true)]
async fn rival_and_deposed_leaders_erase_all_that_is_released_and_nothing_else() {
    for seed in 0..20 {
        let catalog = Catalog::found(founding(1, 3, 1));
        let mut cluster = Cluster::start(MemoryBucket::new(seed), catalog, seed);
        let topic = cluster.topic("scans", 4, &[FOR_EVER]);
        let partitions = [0, 1, 2, 3].map(|index| PartitionId::new(topic, index));
        let mut tasks = Vec::new();
        for _generation in 0..2 {
            cluster.doubt = 0.1;
            cluster.config.backup_window = Duration::from_secs(seed % 2 * 30);
            cluster.config.orphan_interval = Duration::from_secs(5);
            cluster.bucket.set_faults(crate::storm::faults());
            tasks.push(cluster.maintenance());
            while !cluster.now().is_writable() {
                sleep(Duration::from_secs(1)).await;
            }
            for _ in 0..60 {
                cluster.seal(SHARD, 1).await;
                let trimmed = partitions[1 + cluster.draw() as usize % 3];
                let end = cluster.now().history().sealed_end(trimmed);
                let start = Offset(end.0.saturating_sub(cluster.draw() % 30));
                cluster.apply(Command::RaiseStart(vec![(trimmed, start)])).unwrap();
                let mut leader = cluster.clone();
                match cluster.draw() % 16 {
                    0 => *tasks.last_mut().unwrap() = leader.maintenance(),
                    1 => tasks.push(leader.maintenance()),
                    2 => {
                        leader.stale_view = Some(cluster.now());
                        tasks.insert(0, leader.maintenance());
                    }
                    _ => sleep(Duration::from_millis(cluster.draw() % 8000)).await,
                }
            }
            cluster.bucket.set_faults(Faults::default());
            cluster = cluster.restored().await;
            cluster.apply(Command::Resume).unwrap();
        }
        tasks.push(cluster.maintenance());
        settle().await;
        settle().await;
        assert_tidy(&cluster).await;
        assert!(cluster.keys(REVISED).len() > 60, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_whose_uploads_were_deleted_for_a_rivals_raises_no_alarm() {
    let cluster = Cluster::found(1);
    let (_, _maintenance) = (crowd(&cluster), cluster.maintenance());
    cluster.seal(SHARD, 1).await;
    settle().await;
    let latency = Duration::from_millis(100);
    cluster.bucket.set_faults(Faults {
        latency_p50: latency,
        latency_p99: latency,
        ..Faults::default()
    });
    purge(&cluster, "t64");
    while cluster.keys(REVISED).is_empty() {
        sleep(latency / 10).await;
    }
    let (shard, generation, through, skipped, replaces, regrouped) = Default::default();
    let rivals = weir_index::ErasureStep {
        shard,
        generation,
        number: 1,
        through,
        skipped,
        replaces,
        regrouped,
    };
    cluster.apply(Command::Erase(rivals)).unwrap();
    cluster.keys(REVISED).iter().for_each(|key| cluster.bucket.replace(key, None));
    settle().await;
    assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);
    assert_tidy(&cluster).await;
}
