//! A sealed history in a bucket with 50 ms of latency, and consumers that check what they get.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::runtime::Handle;
use weir_bucket::{Faults, MemoryBucket};
use weir_cold::{ColdConfig, ColdError, ColdReader, ConsumerId, UserId};
use weir_index::{History, Kind, ObjectKey};
use weir_types::{Offset, PartitionId, batches};

use crate::sealed::{RECORDS_A_BATCH, Sealed, batch, partition};

pub const SCANS: PartitionId = partition(1, 0);
pub const MIB: usize = 1 << 20;

pub struct Stage {
    pub bucket: MemoryBucket,
    pub history: Arc<History>,
    pub cold: ColdReader,
}

pub fn slow() -> Faults {
    let (latency_p50, latency_p99) = (Duration::from_millis(50), Duration::from_millis(200));
    Faults { latency_p50, latency_p99, ..Faults::default() }
}

pub fn memory(bytes: usize) -> ColdConfig {
    ColdConfig { memory: bytes as u64, ..ColdConfig::default() }
}

impl Stage {
    /// Every three ranges are folded, so that lookups meet each level of the index.
    pub async fn new(ranges: usize, sizes: &[(PartitionId, u64)], config: ColdConfig) -> Self {
        Self::folded_by(3, ranges, sizes, config).await
    }

    pub async fn folded_by(
        fanout: usize,
        ranges: usize,
        sizes: &[(PartitionId, u64)],
        config: ColdConfig,
    ) -> Self {
        let bucket = MemoryBucket::new(1);
        let mut sealed = Sealed::new(Arc::new(bucket.clone()), fanout);
        for _ in 0..ranges {
            sealed.seal(sizes, 0).await;
        }
        Self::over(bucket, sealed, config)
    }

    pub fn over(bucket: MemoryBucket, sealed: Sealed, config: ColdConfig) -> Self {
        bucket.set_faults(slow());
        let cold = ColdReader::new(Arc::new(bucket.clone()), Handle::current(), config);
        Self { bucket, history: sealed.history, cold }
    }

    pub fn read(
        &self,
        consumer: u64,
        partition: PartitionId,
        offset: u64,
        max_bytes: usize,
    ) -> impl Future<Output = Result<Vec<Bytes>, ColdError>> + use<> {
        self.cold.read(
            self.history.clone(),
            ConsumerId { connection: consumer, user: UserId::of("") },
            partition,
            Offset(offset),
            max_bytes,
        )
    }

    /// Reads the whole partition, asking again after errors.
    pub async fn replay(&self, consumer: u64, partition: PartitionId, max_bytes: usize) {
        let mut offset = 0;
        while offset < self.history.sealed_end(partition).0 {
            if let Ok(served) = self.read(consumer, partition, offset, max_bytes).await {
                offset = check(partition, offset, &served);
            }
        }
    }

    /// The keys of the data objects, oldest first.
    pub fn data_objects(&self) -> Vec<String> {
        let keys = self.bucket.keys().into_iter().filter_map(|key| ObjectKey::parse(&key));
        let mut keys: Vec<_> = keys.filter(|key| matches!(key.kind, Kind::Data(_))).collect();
        keys.sort();
        keys.iter().map(ToString::to_string).collect()
    }
}

/// Panics unless these are exactly the batches from the one that holds `offset`. Returns their end.
#[track_caller]
pub fn check(partition: PartitionId, offset: u64, served: &[Bytes]) -> u64 {
    let mut next = offset - offset % RECORDS_A_BATCH;
    for bytes in served {
        let mut length = 0;
        for found in batches(bytes) {
            assert!(found.bytes() == batch(partition, Offset(next)), "wrong batch at {next}");
            next += RECORDS_A_BATCH;
            length += found.bytes().len();
        }
        assert_eq!(length, bytes.len(), "a torn batch");
    }
    assert!(next > offset, "no progress");
    next
}
