//! A catalog and a bucket with a little of everything in them: ranges, folds, segments and snapshots.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::sleep;
use weir_archive::*;
use weir_bucket::{MemoryBucket, upload};
use weir_catalog::*;
use weir_index::{Attempt, Chunk, FinishedRun, Layout, RangeName};
use weir_types::*;

use crate::brokers::SCANS;

pub const SHARD: ShardId = ShardId(0);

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
        let founding = Founding {
            cluster: ClusterId(1),
            brokers: 3,
            shards: 1,
            replicas: 3,
            version: ClusterVersion::NEWEST,
        };
        Self::kept_during(Catalog::found(founding), FakeBroker::live).await
    }

    /// A bucket to which maintenance has just archived that catalog.
    pub async fn archive_of(catalog: Catalog) -> MemoryBucket {
        Self::kept_during(catalog, async |_, _| sleep(Duration::from_secs(1)).await).await.bucket
    }

    async fn kept_during(
        catalog: Catalog,
        life: impl AsyncFnOnce(&FakeBroker, &MemoryBucket),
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
            let (generation, incarnation) = Default::default();
            let range = RangeName {
                cluster: ClusterId(1),
                generation,
                shard: SHARD,
                incarnation,
                from,
                to: from.next(),
            };
            let layout = Layout::new(runs, None);
            let layout = if number % 2 == 0 { layout.packed() } else { layout };
            let seal = upload(bucket, range, Attempt(1), layout, "state".into()).await;
            self.propose(Command::Seal(seal.expect("the bucket is perfect"))).await;
            sleep(Duration::from_secs(2)).await;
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
