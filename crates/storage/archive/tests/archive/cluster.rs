//! A cluster cut down to one catalog and a bucket: the test plays Raft and the shards.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use weir_archive::{
    CompactingBroker, CompactionConfig, LocalBroker, MaintenanceConfig, RegroupingConfig,
    RegroupingStats, compact, maintain, regroup, restore,
};
use weir_bucket::{MemoryBucket, Uncached, locate, read_extent, upload};
use weir_catalog::{BrokerInfo, Catalog, Command, Era, Founding, Outcome, Rejection};
use weir_index::{Attempt, Chunk, Filling, FinishedRun, Layout, RangeName, Seal};
use weir_types::{
    Batch, BatchBuilder, BootId, BrokerId, CatalogVersion, ClusterId, ClusterVersion, LeaderEpoch,
    Offset, PartitionId, ShardId, Timestamp, TopicId, batches, stamp,
};

pub const SHARD: ShardId = ShardId(0);
pub const RECORD_BYTES: usize = 1000;

#[derive(Clone)]
pub struct Cluster {
    pub bucket: MemoryBucket,
    pub config: MaintenanceConfig,
    catalog: Arc<Mutex<Arc<Catalog>>>,
    /// Not a `watch` channel: that wakes its waiters in a random order, and a seed would not replay.
    change: Arc<Notify>,
    alarms: Arc<Mutex<BTreeMap<&'static str, String>>>,
    /// Every one that was ever raised.
    pub raised: Arc<Mutex<Vec<String>>>,
    random: Arc<Mutex<StdRng>>,
    began: Instant,
    /// The operator's record, which its successors share.
    last_era: Arc<Mutex<Era>>,
    /// Each of one record.
    pub batches_per_run: u64,
    /// As if its ranges filled quickly, so that even a few topics share an object.
    pub shares_objects: bool,
    pub regrouping: RegroupingConfig,
    pub regrouped: Arc<Mutex<RegroupingStats>>,
    /// So many offsets, as those do that a revival saves beyond its hole.
    pub records_skip: u64,
    /// Records have one of so many keys, and every eighth is a tombstone.
    pub key_count: Option<u64>,
    pub records_are_late_by: Duration,
    pub clock_is_off_by_ms: i64,
    pub knows_the_time: bool,
    /// No consumer can read anything.
    pub is_down: Arc<std::sync::atomic::AtomicBool>,
    /// The share of proposals whose fate is unknown. Half of those are applied.
    pub doubt: f64,
    /// What a deposed leader still sees. Its proposals reach the true catalog all the same.
    pub stale_view: Option<Arc<Catalog>>,
    /// The upgrade is finished just before the next sweep is recorded.
    pub upgrades_before_a_sweep: Arc<std::sync::atomic::AtomicBool>,
}

/// Dropping it is a crash.
pub struct RunningMaintenance(JoinHandle<()>);

impl Drop for RunningMaintenance {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub fn founding(cluster: u64, brokers: u16, shards: u16) -> Founding {
    Founding {
        cluster: ClusterId(cluster),
        brokers,
        shards,
        replicas: 3,
        version: ClusterVersion::NEWEST,
    }
}

pub fn register(broker: u16, rack: Option<String>) -> Command {
    Command::Register { broker: BrokerId(broker), info: BrokerInfo { rack, ..Default::default() } }
}

pub fn create(name: &str, partitions: u32, settings: &[(&str, &str)]) -> Command {
    let settings = settings.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    Command::CreateTopic { name: name.into(), partitions, settings, validate_only: false }
}

pub fn grow(name: &str, partitions: u32) -> Command {
    Command::GrowTopic { name: name.into(), partitions, validate_only: false }
}

/// The batch at its place in a partition.
pub fn chunk(batch: &Batch, base: Offset) -> Chunk {
    let mut bytes = batch.bytes().to_vec();
    stamp(&mut bytes, base, LeaderEpoch(1));
    let (view, arrival) = (batch.view(), batch.strip().header.arrival);
    let end = base + (view.end_offset().0 - view.base_offset().0);
    Chunk { bytes: bytes.into(), base, end, max_timestamp: view.max_timestamp(), arrival }
}

/// Long enough for every task to have had several turns.
pub async fn settle() {
    sleep(Duration::from_secs(200)).await;
}

impl Cluster {
    /// Three brokers, and a bucket of its own.
    pub fn found(shards: u16) -> Self {
        Self::start(MemoryBucket::new(1), Catalog::found(founding(1, 3, shards)), 1)
    }

    pub fn start(bucket: MemoryBucket, catalog: Catalog, seed: u64) -> Self {
        let cluster = Self {
            bucket,
            config: MaintenanceConfig {
                fanout: 3,
                segments_per_snapshot: 8,
                backup_window: Duration::ZERO,
                ..MaintenanceConfig::default()
            },
            catalog: Arc::new(Mutex::new(Arc::new(catalog))),
            change: Arc::default(),
            alarms: Arc::default(),
            raised: Arc::default(),
            random: Arc::new(Mutex::new(StdRng::seed_from_u64(seed))),
            began: Instant::now(),
            last_era: Arc::default(),
            batches_per_run: 1,
            shares_objects: false,
            regrouping: RegroupingConfig { least_topics: 2, ..RegroupingConfig::default() },
            regrouped: Arc::default(),
            records_skip: 0,
            key_count: None,
            upgrades_before_a_sweep: Arc::default(),
            records_are_late_by: Duration::ZERO,
            clock_is_off_by_ms: 0,
            knows_the_time: true,
            is_down: Arc::default(),
            doubt: 0.0,
            stale_view: None,
        };
        (0..3).for_each(|broker| drop(cluster.apply(register(broker, None))));
        cluster
    }

    /// The next generation, from the bucket alone. This one is left as it is.
    pub async fn restored(&self) -> Self {
        self.succeeded_by(restore(&self.bucket, 3, BootId(self.draw())).await.unwrap())
    }

    pub fn succeeded_by(&self, catalog: Catalog) -> Self {
        Self {
            began: self.began,
            last_era: self.last_era.clone(),
            ..Self::start(self.bucket.clone(), catalog, self.draw())
        }
    }

    pub fn next_era(&self) -> Era {
        let mut last = self.last_era.lock().unwrap();
        last.0 += 1;
        *last
    }

    pub fn maintenance(&self) -> RunningMaintenance {
        let config = MaintenanceConfig { seed: self.draw(), ..self.config.clone() };
        let (bucket, broker) = (Arc::new(self.bucket.clone()), Arc::new(self.clone()));
        RunningMaintenance(tokio::spawn(maintain(bucket, broker, config)))
    }

    /// Each takes all the work for its own.
    pub fn compactor(&self) -> RunningMaintenance {
        let config = CompactionConfig {
            interval: Duration::from_secs(3),
            object_bytes: 1 << 10,
            seed: self.random.lock().unwrap().random(),
            ..CompactionConfig::default()
        };
        let (bucket, broker) = (Arc::new(self.bucket.clone()), Arc::new(self.clone()));
        RunningMaintenance(tokio::spawn(compact(bucket, broker, config, Arc::default())))
    }

    /// Likewise.
    pub fn regrouper(&self) -> RunningMaintenance {
        let config = RegroupingConfig { seed: self.draw(), ..self.regrouping.clone() };
        let (bucket, broker) = (Arc::new(self.bucket.clone()), Arc::new(self.clone()));
        RunningMaintenance(tokio::spawn(regroup(bucket, broker, config, self.regrouped.clone())))
    }

    /// As a broker does that hears of a revival.
    pub fn follow(&self, revived: Catalog) {
        *self.catalog.lock().unwrap() = Arc::new(revived);
        self.change.notify_waiters();
    }

    pub fn now(&self) -> Arc<Catalog> {
        self.catalog.lock().unwrap().clone()
    }

    /// A topic that it deletes is purged at once, as where `undelete.window` is 0.
    pub fn apply(&self, command: Command) -> Result<Outcome, Rejection> {
        let is_deletion = matches!(command, Command::DeleteTopic { .. });
        let outcome = self.apply_only(command)?;
        if is_deletion && let Some((deletion, _)) = self.now().deleted_topics().next_back() {
            // A revived catalog takes no purge yet.
            let _ = self.apply_only(Command::PurgeTopic(deletion));
        }
        Ok(outcome)
    }

    pub fn apply_only(&self, command: Command) -> Result<Outcome, Rejection> {
        let mut catalog = Catalog::clone(&self.now());
        let result = catalog.apply(command);
        // As a broker does that restarts from a checkpoint.
        *self.catalog.lock().unwrap() = Arc::new(Catalog::decode(&catalog.encode()).unwrap());
        self.change.notify_waiters();
        result
    }

    pub fn topic(&self, name: &str, partitions: u32, settings: &[(&str, &str)]) -> TopicId {
        match self.apply(create(name, partitions, settings)) {
            Ok(Outcome::Created(id)) => id,
            other => panic!("{other:?}"),
        }
    }

    pub fn first_epoch(&self, partition: PartitionId) -> LeaderEpoch {
        let catalog = self.now();
        let shard = &catalog.shards()[&catalog.shard_of(partition).unwrap()];
        catalog.placement_epoch(partition).unwrap().shift.epoch(shard.incarnation.first_term())
    }

    pub fn trouble(&self, task: &str) -> String {
        self.alarms.lock().unwrap().get(task).cloned().unwrap_or_default()
    }

    pub fn draw(&self) -> u64 {
        self.random.lock().unwrap().random()
    }

    pub fn keys(&self, part: &str) -> Vec<String> {
        self.bucket.keys().into_iter().filter(|key| key.contains(part)).collect()
    }

    /// Uploads the shard's next range: a run for each of its partitions, made now.
    pub async fn upload(&self, shard: ShardId) -> Seal {
        let (catalog, time) = (self.now(), self.wall().unwrap() - self.records_are_late_by);
        let assignment = catalog.assignment(shard);
        let mut runs = Vec::new();
        for partition in &assignment.partitions {
            let base =
                catalog.history().sealed_end(partition.id).max(partition.floor) + self.records_skip;
            let make = |base: Offset| {
                let value = self.draw().to_be_bytes().repeat(RECORD_BYTES / 8);
                let key = self.key_count.map(|count| (self.draw() % count).to_be_bytes());
                let value = (key.is_none() || !self.draw().is_multiple_of(8)).then_some(&value[..]);
                let key = key.as_ref().map(|it| &it[..]);
                let batch = BatchBuilder::default().keyed_record(time, key, value, &[]);
                chunk(&batch.build(), base)
            };
            runs.push(FinishedRun {
                partition: partition.id,
                retention_class: catalog.retention_class(partition.id.topic),
                chunks: (0..self.batches_per_run).map(|n| make(base + n)).collect(),
                aborted: Vec::new(),
            });
        }
        let state = (catalog.recorded_end(shard) + 10).to_string();
        self.upload_runs(shard, runs, state.into()).await
    }

    /// Likewise, of these runs and this checkpoint.
    pub async fn upload_runs(&self, shard: ShardId, runs: Vec<FinishedRun>, state: Bytes) -> Seal {
        let catalog = self.now();
        let (from, incarnation) =
            (catalog.recorded_end(shard), catalog.shards()[&shard].incarnation);
        let range = RangeName {
            cluster: catalog.cluster(),
            generation: catalog.generation(),
            shard,
            incarnation,
            from,
            to: from + 10,
        };
        loop {
            let (attempt, state) = (Attempt(self.draw()), state.clone());
            let quickly = Filling { age: Duration::ZERO, interval: Duration::MAX };
            let layout = match self.shares_objects {
                true => Layout::shared(runs.clone(), Some(quickly)),
                false => Layout::new(runs.clone(), None),
            };
            if let Ok(seal) = upload(&self.bucket, range, attempt, layout, state).await {
                return seal;
            }
        }
    }

    /// Uploads and records ranges, one a second.
    pub async fn seal(&self, shard: ShardId, ranges: usize) {
        for _ in 0..ranges {
            self.apply(Command::Seal(self.upload(shard).await)).unwrap();
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Every sealed batch from the log start on.
    pub async fn read(&self, partition: PartitionId) -> BTreeMap<Offset, Vec<u8>> {
        let (catalog, index) = (self.now(), Uncached(&self.bucket));
        let (mut found, mut next) = (BTreeMap::new(), catalog.start(partition).unwrap());
        loop {
            let extents = locate(catalog.history(), &index, partition, next).await.unwrap();
            let Some(extent) = extents.first() else { return found };
            assert_eq!(extent.base, catalog.past_holes(partition, next));
            let bytes = read_extent(&self.bucket, extent).await.unwrap();
            found
                .extend(batches(&bytes).map(|batch| (batch.base_offset(), batch.bytes().to_vec())));
            next = extent.end;
        }
    }
}

#[async_trait]
impl LocalBroker for Cluster {
    fn catalog(&self) -> Arc<Catalog> {
        self.stale_view.clone().unwrap_or_else(|| self.now())
    }

    async fn changed(&self, since: CatalogVersion) {
        while self.catalog().version() <= since {
            self.change.notified().await;
        }
    }

    async fn propose(&self, command: Command) -> Option<Result<Outcome, Rejection>> {
        sleep(Duration::from_millis(2)).await;
        if matches!(&command, Command::Swept(it) if !it.reached.is_empty())
            && self.upgrades_before_a_sweep.swap(false, std::sync::atomic::Ordering::Relaxed)
        {
            self.apply(Command::Upgrade { to: ClusterVersion::NEWEST }).unwrap();
        }
        let luck: f64 = self.random.lock().unwrap().random();
        let result = (luck >= self.doubt / 2.0).then(|| self.apply(command));
        result.filter(|_| luck >= self.doubt && self.stale_view.is_none())
    }

    fn wall(&self) -> Option<Timestamp> {
        self.knows_the_time.then_some(Timestamp(
            1_800_000_000_000 + self.clock_is_off_by_ms + self.began.elapsed().as_millis() as i64,
        ))
    }

    fn alarm(&self, task: &'static str, trouble: Option<String>) {
        self.raised.lock().unwrap().extend(trouble.clone());
        let mut alarms = self.alarms.lock().unwrap();
        match trouble {
            Some(trouble) => alarms.insert(task, trouble),
            None => alarms.remove(task),
        };
    }
}

impl CompactingBroker for Cluster {
    fn id(&self) -> BrokerId {
        BrokerId(0)
    }

    fn compactors(&self) -> Vec<BrokerId> {
        vec![self.id()]
    }

    fn has_the_bucket(&self) -> bool {
        true
    }

    fn is_served(&self, _: PartitionId) -> bool {
        !self.is_down.load(std::sync::atomic::Ordering::Relaxed)
    }
}
