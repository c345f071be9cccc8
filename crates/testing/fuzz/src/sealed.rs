//! A catalog and a bucket with a little of everything in them: ranges, folds, segments and snapshots.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::sleep;
use weir_archive::*;
use weir_bucket::{MemoryBucket, upload};
use weir_catalog::*;
use weir_index::{Attempt, Chunk, Filling, FinishedRun, Layout, RangeName};
use weir_types::*;

use crate::brokers::SCANS;

pub const SHARD: ShardId = ShardId(0);
const FOUNDING: Founding = Founding {
    cluster: ClusterId(1),
    brokers: 3,
    shards: 1,
    replicas: 3,
    version: ClusterVersion::NEWEST,
};

pub struct Sealed {
    pub bucket: MemoryBucket,
    /// Every command that was proposed, and the catalog as it was before.
    pub past: Vec<(Catalog, Command)>,
    pub catalog: Catalog,
}

struct FakeBroker(Mutex<Sealed>);

pub fn batch(compression: Compression, first: i32) -> Batch {
    let sequence = Sequence { producer: ProducerId(7), epoch: 0, first };
    let builder = BatchBuilder::default().compression(compression).sequence(sequence);
    builder.record(Timestamp(20), &b"scan ".repeat(12)).record(Timestamp(10), b"").build()
}

impl Sealed {
    pub async fn new() -> Self {
        Self::kept_during(Catalog::found(FOUNDING), async |it, bucket| it.live(bucket).await).await
    }

    /// By turns that one, one whose topics share objects, and that after regrouping and compaction.
    pub async fn of_round(round: u64) -> Self {
        let is_rewritten = match round % 3 {
            0 => return Self::new().await,
            kind => kind == 2,
        };
        let life = async |broker: &Arc<FakeBroker>, bucket: &MemoryBucket| {
            broker.share_objects(bucket).await;
            if is_rewritten {
                broker.rewrite(bucket).await;
            }
        };
        Self::kept_during(Catalog::found(FOUNDING), life).await
    }

    /// A bucket to which maintenance has just archived that catalog.
    pub async fn archive_of(catalog: Catalog) -> MemoryBucket {
        Self::kept_during(catalog, async |_, _| sleep(Duration::from_secs(1)).await).await.bucket
    }

    async fn kept_during(
        catalog: Catalog,
        life: impl AsyncFnOnce(&Arc<FakeBroker>, &MemoryBucket),
    ) -> Self {
        let bucket = MemoryBucket::new(1);
        let broker = Arc::new(FakeBroker(Mutex::new(Self {
            bucket: bucket.clone(),
            past: vec![],
            catalog,
        })));
        let (chore_interval, orphan_interval) = (Duration::from_secs(1), Duration::from_secs(600));
        let config = MaintenanceConfig {
            chore_interval,
            orphan_interval,
            fanout: 2,
            segments_per_snapshot: 5,
            backup_window: Duration::ZERO,
            ..MaintenanceConfig::default()
        };
        tokio::select! {
            biased;
            () = life(&broker, &bucket) => {}
            () = maintain(Arc::new(bucket.clone()), broker.clone(), config) => {}
        }
        let broker = Arc::into_inner(broker).expect("maintenance has been dropped");
        broker.0.into_inner().expect("nothing has panicked")
    }
}

impl FakeBroker {
    async fn live(&self, bucket: &MemoryBucket) {
        let (name, broker) = (|| "scans".to_owned(), BrokerId(0));
        let settings = vec![("retention.ms".into(), "-1".into())];
        let changes = vec![("retention.bytes".into(), Some("100000".into()))];
        let validate_only = false;
        for command in [
            Command::Register { broker, info: BrokerInfo::default() },
            Command::Register { broker: BrokerId(2), info: BrokerInfo::default() },
            Command::Register { broker: BrokerId(3), info: BrokerInfo::default() },
            Command::CreateTopic { name: name(), partitions: 1, settings, validate_only },
            Command::GrowTopic { name: name(), partitions: 2, validate_only },
            Command::AlterTopic { name: name(), changes, replace: false, validate_only },
            Command::ClaimSeed {
                shard: SHARD,
                incarnation: Incarnation(0),
                broker,
                seeded_by: None,
            },
            Command::ReserveProducerIds,
        ] {
            self.propose(command).await;
        }
        for number in 0..5 {
            let (base, from) = (Offset(number * 2), LogIndex(number));
            let mut bytes = batch(Compression::None, 0).bytes().to_vec();
            stamp(&mut bytes, base, LeaderEpoch(1));
            let chunk = Chunk {
                bytes: bytes.into(),
                base,
                end: base + 2,
                max_timestamp: Timestamp(20),
                arrival: None,
            };
            let runs = vec![FinishedRun {
                partition: SCANS,
                retention_class: Default::default(),
                chunks: vec![chunk],
                aborted: Vec::new(),
            }];
            self.seal(bucket, from, Layout::new(runs, None)).await;
        }
        let (incarnation, among) = Default::default();
        self.propose(Command::RaiseStart(vec![(SCANS, Offset(1))])).await;
        self.propose(Command::Revive { shard: SHARD, incarnation, among, salvage: Box::default() })
            .await;
        self.propose(Command::AddShards { total: 2, among: [].into() }).await;
        let partition = PartitionId { index: 1, ..SCANS };
        self.propose(Command::Move { partitions: vec![partition], to: ShardId(1) }).await;
        sleep(Duration::from_secs(2)).await;
        let (id, end) = (self.catalog().moves()[&partition].id, Offset(UNSEALED_OFFSET_LIMIT));
        let hand_over = HandOver { partition, id, end, term: Term(1), producers: "".into() };
        for command in [
            Command::HandOver(hand_over),
            Command::Arrived { partition, id },
            Command::Register { broker: BrokerId(1), info: BrokerInfo::default() },
            Command::ChooseVoters([broker].into()),
            Command::Drain(BrokerId(1)),
            Command::Retire(BrokerId(1)),
        ] {
            assert!(matches!(self.propose(command).await, Some(Ok(_))));
        }
        sleep(Duration::from_secs(5)).await;
    }

    async fn seal(&self, bucket: &MemoryBucket, from: LogIndex, layout: Layout) {
        let (cluster, (generation, incarnation)) = (FOUNDING.cluster, Default::default());
        let range =
            RangeName { cluster, generation, shard: SHARD, incarnation, from, to: from.next() };
        let layout = if from.0.is_multiple_of(2) { layout.packed() } else { layout };
        let seal = upload(bucket, range, Attempt(1), layout, "state".into()).await;
        self.propose(Command::Seal(seal.expect("the bucket is perfect"))).await;
        sleep(Duration::from_secs(2)).await;
    }

    async fn share_objects(&self, bucket: &MemoryBucket) {
        for broker in (0..3).map(BrokerId) {
            self.propose(Command::Register { broker, info: BrokerInfo::default() }).await;
        }
        for (name, key, value) in [
            ("scans", "retention.ms", "-1"),
            ("vans", "retention.ms", "-1"),
            ("table", "cleanup.policy", "compact"),
        ] {
            let settings = [(key, value), ("max.compaction.lag.ms", "1")];
            let (name, settings) =
                (name.into(), settings.map(|it| (it.0.into(), it.1.into())).into());
            let create =
                Command::CreateTopic { name, partitions: 1, settings, validate_only: false };
            assert!(matches!(self.propose(create).await, Some(Ok(_))));
        }
        let (incarnation, broker) = (Incarnation(0), BrokerId(0));
        self.propose(Command::ClaimSeed { shard: SHARD, incarnation, broker, seeded_by: None })
            .await;
        for number in 0..5 {
            let (base, max_timestamp) = (Offset(number * 2), Timestamp(20));
            let batch = [9, number as u8].iter().fold(BatchBuilder::default(), |it, &key| {
                it.keyed_record(max_timestamp, Some(&[key]), Some(&b"scan ".repeat(12)), &[])
            });
            let mut bytes = batch.build().bytes().to_vec();
            stamp(&mut bytes, base, LeaderEpoch(1));
            let chunk =
                Chunk { bytes: bytes.into(), base, end: base + 2, max_timestamp, arrival: None };
            let runs = (0..3).map(|topic| FinishedRun {
                partition: PartitionId::new(TopicId(topic), 0),
                retention_class: Default::default(),
                chunks: vec![chunk.clone()],
                aborted: Vec::new(),
            });
            let quickly = Filling { age: Duration::ZERO, interval: Duration::from_secs(10) };
            self.seal(bucket, LogIndex(number), Layout::shared(runs.collect(), Some(quickly)))
                .await;
        }
    }

    async fn rewrite(self: &Arc<Self>, bucket: &MemoryBucket) {
        let (bucket, interval) = (Arc::new(bucket.clone()), Duration::from_secs(1));
        let regrouping = RegroupingConfig {
            interval,
            least_topics: 2,
            least_life: Duration::ZERO,
            ..RegroupingConfig::default()
        };
        let compaction =
            CompactionConfig { interval, memory_bytes: 1 << 20, ..CompactionConfig::default() };
        tokio::select! {
            biased;
            () = sleep(Duration::from_secs(15)) => {}
            () = regroup(bucket.clone(), self.clone(), regrouping, Arc::default()) => {}
            () = compact(bucket.clone(), self.clone(), compaction, Arc::default()) => {}
        }
        let catalog = self.catalog();
        assert!(catalog.history().prefixes().next().is_some(), "nothing was compacted");
        assert!(
            catalog.history().erasure(SHARD).last_regrouped > LogIndex(0),
            "nothing was regrouped"
        );
    }
}

impl CompactingBroker for FakeBroker {
    fn id(&self) -> BrokerId {
        BrokerId(0)
    }

    fn compactors(&self) -> Vec<BrokerId> {
        vec![self.id()]
    }

    fn has_the_bucket(&self) -> bool {
        true
    }
}

#[async_trait]
impl LocalBroker for FakeBroker {
    fn catalog(&self) -> Arc<Catalog> {
        Arc::new(self.0.lock().expect("nothing has panicked").catalog.clone())
    }

    async fn changed(&self, since: CatalogVersion) {
        while self.catalog().version() <= since {
            sleep(Duration::from_millis(300)).await;
        }
    }

    async fn propose(&self, command: Command) -> Option<Result<Outcome, Rejection>> {
        let Sealed { past, catalog, .. } = &mut *self.0.lock().expect("nothing has panicked");
        past.push((catalog.clone(), command.clone()));
        Some(catalog.apply(command))
    }

    fn wall(&self) -> Option<Timestamp> {
        Some(Timestamp(30))
    }

    fn alarm(&self, _: &'static str, _: Option<String>) {}
}
