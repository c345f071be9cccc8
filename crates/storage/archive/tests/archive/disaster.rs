use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep, sleep_until};
use weir_archive::restore;
use weir_bucket::{Bucket, Faults, Listed, MemoryBucket, download_checkpoint};
use weir_catalog::{ArchiveError, Command, Outcome, Rejection};
use weir_index::BucketError;
use weir_types::{
    BootId, BrokerId, Generation, Incarnation, LogIndex, Offset, PartitionId, ShardId,
    UNSEALED_OFFSET_LIMIT as HOLE,
};

use crate::cluster::{Cluster, SHARD, grow, register, settle};

/// One partition with some sealed records, all archived, and no maintenance running.
pub async fn sealed(records: usize) -> (Cluster, PartitionId) {
    let cluster = Cluster::found(1);
    let scans = PartitionId::new(cluster.topic("scans", 1, &[("retention.ms", "-1")]), 0);
    let _maintenance = cluster.maintenance();
    cluster.seal(SHARD, records).await;
    settle().await;
    (cluster, scans)
}

async fn archive(cluster: &Cluster) {
    let _maintenance = cluster.maintenance();
    settle().await;
}

async fn resume(cluster: &Cluster) {
    cluster.apply(Command::Resume).unwrap();
    archive(cluster).await;
}

fn floor(cluster: &Cluster, index: usize) -> u64 {
    cluster.now().assignment(SHARD).partitions[index].floor.0
}

fn revive(incarnation: u32, among: &[u16]) -> Command {
    let among = among.iter().copied().map(BrokerId).collect();
    Command::Revive {
        shard: SHARD,
        incarnation: Incarnation(incarnation),
        among,
        salvage: Box::default(),
    }
}

fn claim(incarnation: u32) -> Command {
    Command::ClaimSeed {
        shard: SHARD,
        incarnation: Incarnation(incarnation),
        broker: BrokerId(1),
        seeded_by: None,
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_has_every_sealed_record_and_is_read_only_until_its_hole_is_archived() {
    let (old, scans) = sealed(30).await;
    let records = old.read(scans).await;
    old.seal(SHARD, 1).await; // Recorded, and never archived.

    let new = old.restored().await;
    assert_eq!(new.read(scans).await, records);
    let shown = |cluster: &Cluster| {
        let topic = cluster.now().topic("scans").unwrap().clone();
        (topic.id, topic.shards, topic.settings, cluster.now().start(scans))
    };
    assert_eq!(shown(&new), shown(&old));
    assert_eq!(new.now().topic("scans").unwrap().settings.retention, None);
    let shard = new.now().shards()[&SHARD].clone();
    assert_eq!((shard.incarnation, shard.seed.index), (Incarnation(1), LogIndex(300)));
    let state = download_checkpoint(&new.bucket, &shard.seed.checkpoint.unwrap()).await;
    assert_eq!(state.unwrap(), "300");
    assert_eq!(new.apply(claim(1)), Ok(Outcome::SeedGranted));

    new.apply(Command::Resume).unwrap();
    let before = new.now().assignment(SHARD);
    assert_eq!((before.writable, before.sealed, floor(&new, 0)), (false, LogIndex(300), 0));
    assert_eq!(new.now().past_holes(scans, Offset(30)), Offset(30));
    archive(&new).await;
    let after = new.now().assignment(SHARD);
    assert!(after.writable && after.version > before.version);
    assert_eq!(floor(&new, 0), 30 + HOLE);
    assert_eq!(new.now().past_holes(scans, Offset(31)), Offset(30 + HOLE));

    new.apply(Command::Resume).unwrap(); // Asked twice.
    new.seal(SHARD, 1).await;
    assert_eq!(new.read(scans).await.pop_last().unwrap().0, Offset(30 + HOLE));
}

#[tokio::test(start_paused = true)]
async fn each_disaster_skips_past_all_that_the_one_before_may_have_used() {
    let (first, scans) = sealed(3).await;
    let never_resumed = first.restored().await;
    let never_sealed = never_resumed.restored().await;
    resume(&never_sealed).await;
    assert_eq!(floor(&never_sealed, 0), 3 + HOLE);

    let sealed_more = never_sealed.restored().await;
    resume(&sealed_more).await;
    sealed_more.seal(SHARD, 2).await;
    archive(&sealed_more).await;

    let last = sealed_more.restored().await;
    resume(&last).await;
    assert_eq!(floor(&last, 0), 5 + 3 * HOLE);
    let offsets: Vec<_> = last.read(scans).await.into_keys().map(|offset| offset.0).collect();
    assert_eq!(offsets, [0, 1, 2, 3 + 2 * HOLE, 4 + 2 * HOLE]);
    assert_eq!(last.now().shards()[&SHARD].incarnation, Incarnation(4));
}

#[tokio::test(start_paused = true)]
async fn ids_and_partitions_that_were_used_and_never_archived_are_not_used_again() {
    let (mut cluster, _) = sealed(1).await;
    let (mut topics, mut next_producer) = (BTreeSet::new(), 0);
    for disasters in 0..3 {
        for n in 0..50 {
            assert!(topics.insert(cluster.topic(&format!("lost-{n}"), 1, &[])));
            let Ok(Outcome::ProducerIds(ids)) = cluster.apply(Command::ReserveProducerIds) else {
                panic!("no producer ids");
            };
            assert!(ids.start >= next_producer);
            next_producer = ids.end;
        }
        cluster.apply(grow("scans", 2)).unwrap();
        assert_eq!(floor(&cluster, 1), disasters * HOLE);
        cluster.seal(SHARD, 1).await;
        cluster = cluster.restored().await;
        resume(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_partition_does_not_start_past_its_end() {
    let (old, scans) = sealed(3).await;
    old.apply(Command::RaiseStart(vec![(scans, Offset(50))])).unwrap();
    archive(&old).await;
    assert_eq!(old.restored().await.now().start(scans), Some(Offset(3)));
}

#[tokio::test(start_paused = true)]
async fn a_survivor_is_fenced_for_good_and_changes_nothing_that_its_successor_reads() {
    let (old, scans) = sealed(10).await;
    let _survivor = old.maintenance();
    settle().await;
    let new = old.restored().await;
    let _maintenance = new.maintenance();
    new.apply(Command::Resume).unwrap();
    settle().await;
    new.seal(SHARD, 60).await; // Enough for the new generation to prune.
    let records = new.read(scans).await;

    let sealed = old.now().assignment(SHARD).sealed;
    old.apply(Command::Seal(old.upload(SHARD).await)).unwrap();
    old.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    settle().await;
    let assignment = old.now().assignment(SHARD);
    assert_eq!((assignment.sealed, assignment.writable), (sealed, false));
    assert!(old.trouble("archive").contains("read them out, then stop those"));
    let refusal = old.apply(Command::Seal(old.upload(SHARD).await));
    assert_eq!(refusal, Err(Rejection::Fenced { by: Generation(1) }));
    assert_eq!(new.read(scans).await, records);
    assert_eq!(new.restored().await.read(scans).await, records);
}

#[tokio::test(start_paused = true)]
async fn of_two_restores_at_once_only_one_can_seal() {
    let (old, _) = sealed(3).await;
    old.bucket.set_faults(Faults { lost_reply_rate: 0.3, ..Faults::default() });
    let (one, other) = tokio::join!(old.restored(), old.restored());
    assert_ne!(one.now().generation(), other.now().generation());
    resume(&one).await;
    resume(&other).await;
    assert_ne!(one.now().is_writable(), other.now().is_writable());
}

#[tokio::test(start_paused = true)]
async fn a_restore_refuses_an_archive_with_a_gap_and_gets_round_a_damaged_snapshot() {
    let nothing = restore(&MemoryBucket::new(1), 3, BootId(1)).await;
    assert_eq!(nothing.unwrap_err(), ArchiveError::Empty);

    let (old, scans) = sealed(40).await;
    old.bucket.replace(old.keys("archive/snapshots").last().unwrap(), Some("rubbish".into()));
    let key = old.keys("archive/slots").into_iter().nth_back(1).unwrap();
    let segment = old.bucket.peek(&key);
    old.bucket.replace(&key, None);
    let refusal = restore(&old.bucket, 3, BootId(1)).await.unwrap_err();
    assert_eq!(refusal, ArchiveError::Missing { key: key.clone() });

    old.bucket.replace(&key, segment);
    assert_eq!(old.restored().await.read(scans).await.len(), 40);
}

#[tokio::test(start_paused = true)]
async fn a_revived_shard_starts_past_a_hole_once_that_is_archived_and_spares_the_others() {
    let cluster = Cluster::found(2);
    cluster.topic("scans", 2, &[]);
    cluster.apply(register(3, None)).unwrap();
    cluster.seal(SHARD, 2).await;
    let late = cluster.upload(SHARD).await;

    cluster.apply(revive(0, &[1, 2, 3])).unwrap();
    let stale = Err(Rejection::WrongIncarnation { shard: SHARD, current: Incarnation(1) });
    assert_eq!(cluster.apply(revive(0, &[])), stale);
    assert_eq!(cluster.apply(Command::Seal(late)), stale);
    assert_eq!(cluster.apply(claim(1)), Err(Rejection::NotArchivedYet));
    assert!(!cluster.now().assignment(SHARD).writable);

    let _maintenance = cluster.maintenance();
    settle().await;
    assert_eq!(cluster.apply(claim(1)), Ok(Outcome::SeedGranted));
    assert_eq!(floor(&cluster, 0), 2 + HOLE);
    assert_eq!(cluster.now().assignment(ShardId(1)).partitions[0].floor, Offset(0));
    let seed = cluster.now().shards()[&SHARD].seed.clone();
    assert_eq!(seed.voters, [1, 2, 3].map(BrokerId).into());

    cluster.seal(SHARD, 2).await;
    settle().await;
    download_checkpoint(&cluster.bucket, &seed.checkpoint.unwrap()).await.unwrap();
    assert_eq!(cluster.restored().await.now().shards()[&SHARD].incarnation, Incarnation(2));
}

#[tokio::test(start_paused = true)]
async fn a_partition_lost_with_a_revived_shard_has_a_higher_epoch_wherever_it_is_added_again() {
    let old = Cluster::found(2);
    let added = PartitionId::new(old.topic("scans", 2, &[]), 2);
    old.apply(revive(0, &[])).unwrap();
    archive(&old).await;
    old.apply(claim(1)).unwrap();
    old.apply(grow("scans", 3)).unwrap();
    assert_eq!(old.now().shard_of(added), Some(SHARD));

    let new = old.restored().await;
    new.topic("other", 1, &[]);
    new.apply(grow("scans", 3)).unwrap();
    assert_eq!(new.now().shard_of(added), Some(ShardId(1)));
    assert!(new.first_epoch(added) > old.first_epoch(added));
}

#[tokio::test(start_paused = true)]
async fn a_lost_partition_has_a_higher_epoch_on_a_shard_that_was_added_after_the_restore() {
    let (old, scans) = sealed(1).await;
    let added = PartitionId::new(scans.topic, 1);
    old.apply(grow("scans", 2)).unwrap();

    let new = old.restored().await;
    new.apply(Command::AddShards { total: 2, among: BTreeSet::new() }).unwrap();
    resume(&new).await;
    let (shard, broker) = (ShardId(1), BrokerId(1));
    let incarnation = new.now().shards()[&shard].incarnation;
    new.apply(Command::ClaimSeed { shard, incarnation, broker, seeded_by: None }).unwrap();
    new.apply(grow("scans", 2)).unwrap();
    assert_eq!(new.now().shard_of(added), Some(shard));
    assert!(new.first_epoch(added) > old.first_epoch(added));
}

/// Holds every write back until a given time.
struct Paused(MemoryBucket, Instant);

#[async_trait]
impl Bucket for Paused {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        sleep_until(self.1).await;
        self.0.create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.0.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        self.0.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_pauses_while_its_segment_is_filled_and_pruned_loses_nothing() {
    let (old, scans) = sealed(3).await;
    let _survivor = old.maintenance();
    let paused = Paused(old.bucket.clone(), Instant::now() + Duration::from_secs(300));
    let (restored, ()) = tokio::join!(restore(&paused, 3, BootId(1)), old.seal(SHARD, 60));
    assert_eq!(old.succeeded_by(restored.unwrap()).read(scans).await.len(), 63);
    old.seal(SHARD, 1).await;
    assert_eq!(old.now().fenced_by(), Some(Generation(1)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_overtakes_a_survivor_that_never_stops_archiving() {
    for head_start in 1..=20 {
        let (mut old, scans) = sealed(3).await;
        old.config.segments_per_snapshot = 1000;
        let (latency_p50, latency_p99) = (Duration::from_millis(50), Duration::from_millis(100));
        old.bucket.set_faults(Faults { latency_p50, latency_p99, ..Faults::default() });
        let _survivor = old.maintenance();
        let stay_busy = async {
            for turn in 0..2000 {
                drop(old.apply(register(0, Some(format!("rack-{turn}")))));
                sleep(Duration::from_millis(10)).await;
            }
        };
        let restore_soon = async {
            sleep(Duration::from_millis(100) * head_start).await;
            old.restored().await
        };
        tokio::select! {
            biased;
            () = stay_busy => panic!("the restore waits for the old cluster to fall silent"),
            new = restore_soon => assert_eq!(new.read(scans).await.len(), 3),
        }
    }
}

/// Each request takes this long to get there.
struct Distant(MemoryBucket, Duration);

#[async_trait]
impl Bucket for Distant {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        sleep(self.1).await;
        self.0.create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        sleep(self.1).await;
        self.0.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        sleep(self.1).await;
        self.0.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        sleep(self.1).await;
        self.0.delete(keys).await
    }
}

async fn stay_busy(cluster: &Cluster, seconds: u32) {
    for turn in 0..seconds * 50 {
        drop(cluster.apply(register(0, Some(format!("rack-{turn}")))));
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_survivor_that_would_win_every_race_gives_way_and_its_successor_does_not() {
    // With the second, the survivor also writes snapshots faster than the archive can be read.
    for segments_per_snapshot in [100_000, 8] {
        let (mut old, scans) = sealed(3).await;
        old.config.segments_per_snapshot = segments_per_snapshot;
        old.config.chore_interval = Duration::from_millis(200);
        let _survivor = old.maintenance();
        let distant = Distant(old.bucket.clone(), Duration::from_millis(100));
        let new = tokio::select! {
            biased;
            () = stay_busy(&old, 10) => panic!("the restore waits for the old cluster to fall silent"),
            new = restore(&distant, 3, BootId(1)) => old.succeeded_by(new.unwrap()),
        };
        let _maintenance = new.maintenance();
        new.apply(Command::Resume).unwrap();
        settle().await;
        assert_eq!(old.now().fenced_by(), Some(Generation(1)));
        new.seal(SHARD, 40).await;
        assert_eq!(new.restored().await.read(scans).await.len(), 43);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_goes_on_once_the_notice_of_an_abandoned_restore_is_deleted() {
    let (cluster, scans) = sealed(3).await;
    let _maintenance = cluster.maintenance();
    let distant = Distant(cluster.bucket.clone(), Duration::from_millis(100));
    let notice_is_given = async {
        while cluster.keys("archive/notices").is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        () = notice_is_given => {}
        _ = restore(&distant, 3, BootId(1)) => panic!("the restore met no rival"),
        () = stay_busy(&cluster, 10) => panic!("the restore gave no notice"),
    }
    cluster.seal(SHARD, 20).await;
    assert!(cluster.trouble("archive").contains("archive/notices/"));

    cluster.bucket.delete(&cluster.keys("archive/notices")).await.unwrap();
    settle().await;
    assert_eq!(cluster.trouble("archive"), "");
    assert_eq!(cluster.restored().await.read(scans).await.len(), 23);
}
