use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;
use weir_archive::{check_unused, maintain};
use weir_bucket::{Bucket, Faults, Listed, MemoryBucket};
use weir_catalog::{ArchiveError, Catalog, Command, Rejection};
use weir_index::{BucketError, HistoryRejection};
use weir_types::{LogIndex, PartitionId, ShardId};

use crate::cluster::{Cluster, SHARD, create, founding, register, settle};

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Every request takes effect after exactly one round trip.
struct Steady(MemoryBucket);

#[async_trait]
impl Bucket for Steady {
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError> {
        sleep(ROUND_TRIP).await;
        self.0.create(key, parts).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        sleep(ROUND_TRIP).await;
        self.0.get(key, range).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError> {
        sleep(ROUND_TRIP).await;
        self.0.list(prefix, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_is_sealed_three_round_trips_after_it_is_recorded_also_during_a_move() {
    // The listings, PUTs and GETs that have been served after each round trip.
    let rounds = [(2, 0, 0), (2, 1, 0), (4, 1, 0)];
    for is_moving in [false, true] {
        let cluster = Cluster::found(2);
        let (bucket, broker) =
            (Arc::new(Steady(cluster.bucket.clone())), Arc::new(cluster.clone()));
        let maintenance = tokio::spawn(maintain(bucket, broker, cluster.config.clone()));
        let partition = PartitionId::new(cluster.topic("scans", 1, &[]), 0);
        if is_moving {
            let to = ShardId(1 - cluster.now().shard_of(partition).unwrap().0);
            cluster.apply(Command::Move { partitions: vec![partition], to }).unwrap();
        }
        settle().await;
        sleep(Duration::from_secs(3)).await; // Between two turns of the tasks.
        let seal = cluster.upload(SHARD).await;
        let before = cluster.bucket.counts();
        cluster.apply(Command::Seal(seal)).unwrap();
        let recorded = cluster.now().assignment(SHARD);
        sleep(Duration::from_millis(4)).await;
        for served in rounds {
            sleep(ROUND_TRIP - Duration::from_millis(8)).await;
            assert_eq!(cluster.now().assignment(SHARD).sealed, LogIndex(0));
            sleep(Duration::from_millis(8)).await;
            let now = cluster.bucket.counts();
            assert_eq!(
                (now.lists - before.lists, now.puts - before.puts, now.gets - before.gets),
                served
            );
        }
        assert_eq!(cluster.now().assignment(SHARD).sealed, LogIndex(10));
        assert!(cluster.now().assignment_version(SHARD) > recorded.version);
        maintenance.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_is_recorded_once_and_even_if_its_topic_was_deleted_meanwhile() {
    let cluster = Cluster::found(1);
    cluster.topic("scans", 1, &[]);
    let (first, rival) = (cluster.upload(SHARD).await, cluster.upload(SHARD).await);
    cluster.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    cluster.apply(Command::Seal(first)).unwrap();
    let refusal = HistoryRejection::NotAtEnd { end: LogIndex(10) };
    assert_eq!(cluster.apply(Command::Seal(rival)), Err(Rejection::History(refusal)));
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_writes_nothing() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    cluster.topic("scans", 4, &[]);
    cluster.seal(SHARD, 20).await;
    settle().await;
    let before = cluster.bucket.counts();
    settle().await;
    let after = cluster.bucket.counts();
    assert_eq!((after.puts, after.deletes), (before.puts, before.deletes));
}

#[tokio::test(start_paused = true)]
async fn a_full_backlog_refuses_retriably_keeps_room_for_seals_and_drains() {
    let (mut catalog, bucket) = (Catalog::clone(&Cluster::found(1).now()), MemoryBucket::new(1));
    catalog.apply(create("scans", 1, &[])).unwrap();
    let refusal = (0..1_000_000).find_map(|_| catalog.apply(Command::ReserveProducerIds).err());
    assert_eq!(refusal, Some(Rejection::BacklogFull));
    let cluster = Cluster::start(bucket, catalog, 1);
    cluster.apply(register(3, None)).unwrap();
    cluster.seal(SHARD, 1).await;
    let _maintenance = cluster.maintenance();
    settle().await;
    assert!(cluster.now().is_archived());
    cluster.apply(Command::ReserveProducerIds).unwrap();
}

#[tokio::test(start_paused = true)]
async fn producers_still_start_when_the_backlog_takes_no_more_changes() {
    let mut catalog = Catalog::clone(&Cluster::found(1).now());
    let delete = || Command::DeleteTopic { name: "scans".into() };
    let mut churn = || {
        catalog.apply(create("scans", 1, &[]))?;
        catalog.apply(delete())?;
        catalog.apply(Command::FreeNames { through: catalog.version() })
    };
    assert_eq!((0..1_000_000).find_map(|_| churn().err()), Some(Rejection::BacklogFull));
    for _ in 0..30_000 {
        catalog.apply(Command::ReserveProducerIds).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_goes_on_from_the_less_that_a_deposed_one_put_in_its_segment() {
    let cluster = Cluster::found(1);
    let first = cluster.maintenance();
    settle().await;
    drop(first);
    cluster.topic("scans", 1, &[]);
    let deposed = Cluster::start(cluster.bucket.clone(), Catalog::clone(&cluster.now()), 2);
    cluster.topic("vans", 1, &[]);
    let unheard = deposed.maintenance();
    settle().await;
    drop(unheard);

    let _maintenance = cluster.maintenance();
    settle().await;
    assert_eq!(cluster.restored().await.now().topics().count(), 2);
    assert_eq!(cluster.bucket.overwrites(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_pruned_segment_that_a_paused_leader_fills_again_fools_nobody() {
    let cluster = Cluster::found(1);
    let _maintenance = cluster.maintenance();
    let scans = PartitionId::new(cluster.topic("scans", 1, &[]), 0);
    settle().await;
    // It has passed its checks, and is idle.
    let paused = Cluster::start(cluster.bucket.clone(), Catalog::clone(&cluster.now()), 2);
    let _paused_maintenance = paused.maintenance();
    sleep(Duration::from_secs(1)).await;
    cluster.seal(SHARD, 60).await;
    settle().await;
    let segments = cluster.keys("archive/slots");
    assert!(segments.len() < 40 && cluster.keys("archive/snapshots").len() == 2);

    paused.apply(Command::DeleteTopic { name: "scans".into() }).unwrap();
    settle().await;
    assert_eq!(cluster.keys("archive/slots").len(), segments.len() + 1);
    assert!(!paused.now().is_archived());
    assert!(paused.trouble("archive").contains("without this catalog"));
    assert_eq!(cluster.restored().await.read(scans).await.len(), 60);
}

#[tokio::test(start_paused = true)]
async fn another_clusters_bucket_is_neither_founded_over_nor_written_to() {
    let owner = Cluster::found(1);
    check_unused(&owner.bucket).await.unwrap();
    let maintenance = owner.maintenance();
    owner.topic("scans", 1, &[]);
    owner.seal(SHARD, 3).await;
    drop(maintenance);
    assert!(matches!(check_unused(&owner.bucket).await, Err(ArchiveError::InUse { .. })));

    let before = owner.bucket.keys();
    let other = Cluster::start(owner.bucket.clone(), Catalog::found(founding(2, 3, 1)), 2);
    let _maintenance = other.maintenance();
    settle().await;
    assert!(other.trouble("archive").contains("belongs to cluster 1"));
    assert_eq!(owner.bucket.keys(), before);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sealed_to_a_bucket_that_has_lost_its_archive() {
    let cluster = Cluster::found(1);
    let maintenance = cluster.maintenance();
    settle().await;
    drop(maintenance);
    let moved = Cluster::start(MemoryBucket::new(2), Catalog::clone(&cluster.now()), 2);
    let _maintenance = moved.maintenance();
    moved.seal(SHARD, 1).await;
    settle().await;
    assert!(moved.trouble("archive").contains("holds no archive"));
    assert_eq!(moved.now().assignment(SHARD).sealed, LogIndex(0));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sealed_to_a_bucket_that_ignores_create_only() {
    let cluster = Cluster::found(1);
    cluster.bucket.set_faults(Faults { ignores_create_only: true, ..Faults::default() });
    let _maintenance = cluster.maintenance();
    cluster.seal(SHARD, 1).await;
    settle().await;
    assert!(cluster.keys("archive/").is_empty());
    assert!(cluster.trouble("archive").contains("If-None-Match"));

    cluster.bucket.set_faults(Faults::default());
    settle().await;
    assert_eq!(cluster.now().assignment(SHARD).sealed, LogIndex(10));
    assert_eq!(cluster.trouble("archive"), "");
}

#[tokio::test(start_paused = true)]
async fn sealing_stops_while_a_bucket_that_honoured_create_only_ignores_it() {
    for latency in [Duration::ZERO, Duration::from_secs(2)] {
        let cluster = Cluster::found(1);
        let honours = || Faults { latency_p50: latency, latency_p99: latency, ..Faults::default() };
        cluster.bucket.set_faults(honours());
        let _maintenance = cluster.maintenance();
        cluster.seal(SHARD, 1).await;
        settle().await;
        assert_eq!(*cluster.raised.lock().unwrap(), [""; 0]);

        cluster.bucket.set_faults(Faults { ignores_create_only: true, ..honours() });
        cluster.seal(SHARD, 1).await;
        sleep(Duration::from_secs(40)).await;
        assert!(cluster.trouble("archive").contains("versioning"));
        let segments = cluster.keys("slots/");
        cluster.seal(SHARD, 1).await;
        settle().await;
        assert_eq!(cluster.keys("slots/"), segments);

        cluster.bucket.set_faults(honours());
        settle().await;
        assert_eq!(cluster.now().assignment(SHARD).sealed, LogIndex(30));
        assert_eq!(cluster.trouble("archive"), "");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_leader_whose_commands_are_answered_calls_its_disks_old() {
    let cluster = Cluster::found(1);
    let maintenance = cluster.maintenance();
    settle().await;
    let before = cluster.now();
    cluster.topic("scans", 1, &[]);
    settle().await;
    drop(maintenance);

    for is_cut_off in [true, false] {
        let mut behind = cluster.succeeded_by(Catalog::clone(&before));
        behind.stale_view = is_cut_off.then(|| before.clone());
        let _maintenance = behind.maintenance();
        settle().await;
        let said = behind.trouble("archive");
        assert!(said.contains(if is_cut_off { "cannot confirm" } else { "old copies" }), "{said}");
        assert_eq!(behind.now().version(), before.version());
    }
}

#[tokio::test(start_paused = true)]
async fn a_root_with_a_row_for_each_of_a_million_partitions_is_recorded_and_crowds_out_no_change() {
    let cluster = Cluster::found(1);
    cluster.topic("scans", 1, &[]);
    cluster.seal(SHARD, 1).await;
    let mut catalog = weir_catalog::Catalog::clone(&cluster.now());
    let old = catalog.history().roots(SHARD)[0].clone();
    let extent = old.table.extents().next().unwrap();
    let row = |index| weir_index::Extent {
        partition: weir_types::PartitionId { index, ..extent.partition },
        ..extent
    };
    let table =
        weir_index::Table::new(old.table.objects().to_vec(), (0..1_000_000).map(row).collect());
    let name = weir_index::RootName { attempt: weir_index::Attempt(1), ..old.name };
    let step = weir_index::ErasureStep {
        shard: SHARD,
        generation: catalog.generation(),
        number: 1,
        through: Default::default(),
        skipped: Default::default(),
        replaces: Some((old.name, weir_index::Root { name, table: table.unwrap().into() })),
        regrouped: None,
    };
    catalog.apply(Command::Erase(step)).unwrap();
    let mut catalog = weir_catalog::Catalog::decode(&catalog.encode()).unwrap();
    catalog.apply(crate::cluster::create("routes", 1, &[])).unwrap();
}
