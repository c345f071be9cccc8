//! A bucket, a history, and a record of all that was put into them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use weir_bucket::*;
use weir_index::*;
use weir_types::*;

pub const CLUSTER: ClusterId = ClusterId(1);
pub const NOW: Generation = Generation(1);
pub const SHARD: ShardId = ShardId(0);

pub fn partition(topic: u32) -> PartitionId {
    PartitionId::new(TopicId(topic), 0)
}

/// One batch of two records, whose values say where they belong.
pub fn chunk(partition: PartitionId, base: Offset, time: i64) -> Chunk {
    let value = format!("{partition}@{base}");
    let batch = BatchBuilder::default()
        .record(Timestamp(time), value.as_bytes())
        .record(Timestamp(time - 1), value.as_bytes());
    let mut bytes = batch.build().bytes().to_vec();
    stamp(&mut bytes, base, LeaderEpoch(1));
    Chunk {
        bytes: bytes.into(),
        base,
        end: base + 2,
        max_timestamp: Timestamp(time),
        arrival: None,
    }
}

pub struct World {
    pub bucket: MemoryBucket,
    pub history: History,
    pub starts: BTreeMap<PartitionId, Offset>,
    pub deleted: BTreeSet<PartitionId>,
    /// Every extent ever recorded, in order.
    pub sealed: Vec<Extent>,
    attempts: u64,
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self {
            bucket: MemoryBucket::new(seed),
            history: History::default(),
            starts: BTreeMap::new(),
            deleted: BTreeSet::new(),
            sealed: Vec::new(),
            attempts: 0,
        }
    }

    pub fn start(&self, partition: PartitionId) -> Option<Offset> {
        let start = self.starts.get(&partition).copied().unwrap_or_default();
        (!self.deleted.contains(&partition)).then_some(start)
    }

    pub fn end(&self, partition: PartitionId) -> Offset {
        let last = self.sealed.iter().rfind(|extent| extent.partition == partition);
        last.map_or(Offset(0), |extent| extent.end)
    }

    /// The extents of a partition that end after its log start.
    pub fn live(&self, partition: PartitionId) -> Vec<Extent> {
        let is_live = |extent: &Extent| self.start(partition).is_some_and(|s| extent.end > s);
        self.sealed.iter().copied().filter(|e| e.partition == partition && is_live(e)).collect()
    }

    pub fn attempt(&mut self) -> Attempt {
        self.attempts += 1;
        Attempt(self.attempts)
    }

    pub fn next_range(&self, shard: ShardId) -> RangeName {
        let from = self.history.recorded_end(shard);
        RangeName {
            cluster: CLUSTER,
            generation: NOW,
            shard,
            incarnation: Incarnation(1),
            from,
            to: from + 10,
        }
    }

    /// Uploads one chunk for each (topic, time). Odd and even topics differ in retention.
    pub async fn upload(&mut self, shard: ShardId, records: &[(u32, i64)]) -> Seal {
        let run = |&(topic, time): &(u32, i64)| FinishedRun {
            partition: partition(topic),
            retention_class: weir_index::RetentionClass {
                time: None,
                bytes: Some((topic % 2).into()),
                is_compacted: false,
            },
            chunks: vec![chunk(partition(topic), self.end(partition(topic)), time)],
            aborted: Vec::new(),
        };
        let runs: Vec<FinishedRun> = records.iter().map(run).collect();
        loop {
            let (range, attempt) = (self.next_range(shard), self.attempt());
            let state = Bytes::from(format!("state at {}", range.to));
            if let Ok(seal) =
                upload(&self.bucket, range, attempt, Layout::new(runs.clone(), None), state).await
            {
                return seal;
            }
        }
    }

    pub fn record(&mut self, seal: Seal) -> Result<(), HistoryRejection> {
        let next = |partition, end| (!self.deleted.contains(&partition)).then_some(end);
        self.history.record(seal.clone(), next)?;
        self.sealed.extend(seal.extents());
        Ok(())
    }

    pub async fn next_fold(&mut self, shard: ShardId) -> Option<Fold> {
        let attempt = self.attempt();
        fold(
            &self.bucket,
            &self.history,
            shard,
            2,
            weir_types::ClusterVersion::NEWEST,
            NOW,
            attempt,
        )
        .await
        .ok()?
    }

    /// Seals `ranges` ranges of these topics, the n-th at time n, and folds them two by two.
    pub async fn fill(&mut self, ranges: i64, topics: &[u32]) {
        for time in 0..ranges {
            let records: Vec<_> = topics.iter().map(|&topic| (topic, time)).collect();
            let seal = self.upload(SHARD, &records).await;
            self.record(seal).unwrap();
            while let Some(fold) = self.next_fold(SHARD).await {
                self.history.fold(fold).unwrap();
            }
        }
    }

    pub async fn next_sweep(&self, shard: ShardId) -> Result<Option<Sweep>, ReadFailure> {
        let kept = self.history.recorded_end(shard);
        sweep(&self.bucket, &self.history, shard, &|partition| self.start(partition), kept, 1).await
    }

    pub fn delete<'a>(&self, keys: impl IntoIterator<Item = &'a ObjectKey>) {
        keys.into_iter().for_each(|key| self.bucket.replace(&key.to_string(), None));
    }

    pub async fn sweep_all(&mut self) {
        for shard in self.history.shards().collect::<Vec<_>>() {
            while let Some(sweep) = self.next_sweep(shard).await.unwrap() {
                self.delete(sweep.doomed.iter().flatten());
                self.history.forget(&sweep.swept);
            }
        }
    }

    pub fn keys(&self) -> Vec<ObjectKey> {
        self.bucket.keys().iter().map(|key| ObjectKey::parse(key).unwrap()).collect()
    }

    pub fn data_keys(&self) -> BTreeSet<ObjectKey> {
        self.keys().into_iter().filter(|key| matches!(key.kind, Kind::Data(_))).collect()
    }

    pub async fn status(&self, key: &ObjectKey) -> Result<ObjectStatus, ReadFailure> {
        Judge::new(&self.bucket, &self.history, CLUSTER, NOW).status(key, Incarnation(1)).await
    }

    pub async fn audit(&self) -> Findings {
        let starts = |partition| self.start(partition);
        audit(&self.bucket, &self.history, &starts, &|_, offset| offset).await
    }
}
