//! What compaction needs from the broker that it runs in, and what it tells that broker.

use std::error::Error;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_bucket::Bucket;
use weir_catalog::Catalog;
use weir_index::ReadFailure;
use weir_types::{BrokerId, PartitionId};

use super::pages::Pages;
use super::stopwatches::Stopwatches;
use super::unread::Unread;
use crate::{Absence, LocalBroker};

pub(super) type Trouble = Box<dyn Error + Send + Sync>;

pub trait CompactingBroker: LocalBroker {
    fn id(&self) -> BrokerId;

    /// The brokers that share the work, as far as this one knows.
    fn compactors(&self) -> Vec<BrokerId>;

    /// Whether its bucket is known to be the cluster's (I13).
    fn has_the_bucket(&self) -> bool;

    /// Whether a consumer can now read the partition's history, as far as this broker knows.
    fn is_served(&self, _: PartitionId) -> bool {
        true
    }

    /// While this holds, compaction leaves the bucket to the uploads that producers depend on.
    fn is_sealing_behind(&self) -> bool {
        false
    }
}

#[derive(Clone, Debug)]
pub struct CompactionConfig {
    /// How often it looks for work.
    pub interval: Duration,
    /// For the keys of all the jobs that run at once.
    pub memory_bytes: usize,
    pub object_bytes: usize,
    /// Prefixes up to this size share an object.
    pub shared_bytes: u64,
    /// Of each of the three PUTs that a job may have under way.
    pub put_bytes_per_s: u64,
    /// A prefix whose first records have been released is rewritten once it is this old.
    pub trim_after: Duration,
    /// Names objects, and keeps the hashes of keys secret. Draw it at random for each call of `compact`.
    pub seed: [u8; 32],
}

impl Default for CompactionConfig {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(10),
            memory_bytes: 256 << 20,
            object_bytes: 8 << 20,
            shared_bytes: 256 << 10,
            put_bytes_per_s: 40_000_000,
            trim_after: Duration::from_secs(24 * 3600),
            seed: [0; _],
        }
    }
}

/// Of one broker's share.
#[derive(Clone, Copy, Debug, Default)]
pub struct CompactionStats {
    /// The sealed batches that are old enough to be compacted.
    pub dirty_bytes: u64,
    pub due_partitions: u64,
    /// The longest that any of those has gone without progress.
    pub behind: Duration,
    /// The prefixes that have been rewritten and recorded.
    pub rounds: u64,
    pub failures: u64,
    /// As they are stored, like the next.
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub removed_records: u64,
}

pub(super) struct Context<'a> {
    pub bucket: &'a dyn Bucket,
    pub broker: &'a dyn CompactingBroker,
    pub pages: Pages<'a>,
    pub config: CompactionConfig,
    pub unread: Unread,
    stats: &'a Mutex<CompactionStats>,
    random: Mutex<StdRng>,
    stopwatches: Mutex<Stopwatches>,
}

impl<'a> Context<'a> {
    pub fn new(
        bucket: &'a dyn Bucket,
        broker: &'a dyn CompactingBroker,
        config: CompactionConfig,
        stats: &'a Mutex<CompactionStats>,
    ) -> Self {
        let random = StdRng::from_seed(config.seed).into();
        let pages = Pages::new(bucket);
        let stopwatches = Stopwatches::new(config.interval).into();
        Self {
            bucket,
            broker,
            pages,
            stats,
            random,
            config,
            unread: Unread::default(),
            stopwatches,
        }
    }

    pub fn stats(&self) -> MutexGuard<'_, CompactionStats> {
        self.stats.lock().expect("no holder panics")
    }

    pub fn stopwatches(&self) -> MutexGuard<'_, Stopwatches> {
        self.stopwatches.lock().expect("no holder panics")
    }

    pub fn draw<const N: usize>(&self) -> [u8; N] {
        self.random.lock().expect("no holder panics").random()
    }

    /// Whether the catalog would now refuse a prefix that is made by `then`.
    pub fn is_outdated(&self, then: &Catalog, partition: PartitionId) -> bool {
        let now = self.broker.catalog();
        let [was, is] =
            [then, &now].map(|it| it.stored_topic(partition.topic).map(|it| &it.settings));
        was != is || now.history().revision(partition) != then.history().revision(partition)
    }

    /// In words for the operator. Nothing is wrong if another broker, or retention, has overtaken the work.
    pub async fn explain(
        &self,
        then: &Catalog,
        partition: PartitionId,
        mut trouble: Trouble,
    ) -> Option<String> {
        if self.is_outdated(then, partition) {
            return None;
        }
        if let Some(&ReadFailure::Missing(key)) = trouble.downcast_ref() {
            match Absence::of(key, self.bucket, self.broker).await {
                Absence::Deleted => return None,
                absence => trouble = absence.to_string().into(),
            }
        }
        self.stats().failures += 1;
        let (index, topic) = (partition.index, &then.stored_topic(partition.topic)?.name);
        Some(format!("partition {index} of {topic} stays as it is for now: {trouble}"))
    }
}
