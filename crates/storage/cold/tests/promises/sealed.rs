//! A history in a bucket, whose every record follows from its partition and offset.

use std::sync::Arc;

use bytes::Bytes;
use weir_bucket::{Bucket, fold, upload};
use weir_index::{Attempt, Chunk, FinishedRun, History, Layout, RangeName};
use weir_types::*;

pub const RECORDS_A_BATCH: u64 = 2;
/// Roughly.
const BATCH_BYTES: u64 = 330;
const BATCHES_A_CHUNK: usize = 768;

pub struct Sealed {
    pub history: Arc<History>,
    /// Whether the next range's extents are packed, as they are since cluster version 2.
    pub packs: bool,
    /// Whether the second batch of each run claims to be the third, as only a bug could make it.
    pub misnumbers: bool,
    /// Those of the next run.
    pub aborted: Vec<Aborted>,
    bucket: Arc<dyn Bucket>,
    fanout: usize,
}

impl Sealed {
    pub fn new(bucket: Arc<dyn Bucket>, fanout: usize) -> Self {
        Self {
            history: Arc::default(),
            packs: false,
            misnumbers: false,
            aborted: Vec::new(),
            bucket,
            fanout,
        }
    }

    /// Seals one range with about so many bytes of each partition, after a hole of `skip` offsets.
    pub async fn seal(&mut self, sizes: &[(PartitionId, u64)], skip: u64) {
        let (history, shard) = (Arc::make_mut(&mut self.history), ShardId(0));
        let runs = sizes.iter().map(|&(partition, bytes)| {
            let first = history.sealed_end(partition) + skip;
            let number = |n| n + u64::from(self.misnumbers && n == 1);
            let bases: Vec<_> = (0..bytes.div_ceil(BATCH_BYTES))
                .map(|n| first + number(n) * RECORDS_A_BATCH)
                .collect();
            let chunks = bases.chunks(BATCHES_A_CHUNK).map(|bases| chunk(partition, bases));
            FinishedRun {
                partition,
                retention_class: Default::default(),
                chunks: chunks.collect(),
                aborted: std::mem::take(&mut self.aborted),
            }
        });
        let from = history.recorded_end(shard);
        let (generation, incarnation, attempt) = (Generation(0), Incarnation(0), Attempt(from.0));
        let range = RangeName {
            cluster: ClusterId(1),
            generation,
            shard,
            incarnation,
            from,
            to: from.next(),
        };
        let seal = upload(
            &*self.bucket,
            range,
            attempt,
            match Layout::new(Vec::from_iter(runs), None) {
                layout if self.packs => layout.packed(),
                layout => layout,
            },
            Bytes::new(),
        )
        .await;
        history.record(seal.unwrap(), |_, end| Some(end + skip)).unwrap();
        while let Some(folded) = fold(
            &*self.bucket,
            history,
            shard,
            self.fanout,
            weir_types::ClusterVersion::NEWEST,
            generation,
            attempt,
        )
        .await
        .unwrap()
        {
            history.fold(folded).unwrap();
        }
    }
}

pub const fn partition(topic: u32, index: u32) -> PartitionId {
    PartitionId::new(TopicId(topic), index)
}

/// Rising on the whole, but out of order nearby, and with ties.
pub fn time_of(offset: Offset) -> Timestamp {
    Timestamp((offset.0 + offset.0 * 7919 % 23) as i64 / 2 * 10)
}

pub fn batch(partition: PartitionId, base: Offset) -> Vec<u8> {
    let value = [(partition.topic.0 * 16 + partition.index) as u8; 126];
    let times = (0..RECORDS_A_BATCH).map(|delta| time_of(base + delta));
    let builder = times.fold(BatchBuilder::default(), |builder, time| builder.record(time, &value));
    let mut bytes = builder.build().bytes().to_vec();
    stamp(&mut bytes, base, LeaderEpoch(1));
    bytes
}

fn chunk(partition: PartitionId, bases: &[Offset]) -> Chunk {
    let bytes = bases.iter().map(|&base| batch(partition, base)).collect::<Vec<_>>().concat();
    let max_timestamp = batches(&bytes).map(BatchView::max_timestamp).max().unwrap();
    let (base, end) = (bases[0], bases[bases.len() - 1] + RECORDS_A_BATCH);
    Chunk { bytes: bytes.into(), base, end, max_timestamp, arrival: None }
}
