//! Finds where a partition's readers stand, so that compaction can spare what they have not read.
//!
//! Kafka Streams needs each key's value as of its group's offset, to join by time and to restore a table. On Kafka
//! the active segment keeps those. Here the groups' offsets are read from the shards' latest checkpoints.
//!
//! Invariant: what was sealed after the last look counts as unread, and so does everything once that look is old.
//! A look runs by itself, and only while some partition is due, so it holds up no topic that has a short deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use weir_bucket::{Bucket, download_checkpoint};
use weir_catalog::{Catalog, Topic};
use weir_index::{ObjectKey, ObjectRef, ReadFailure};
use weir_shard::Shard;
use weir_types::{Offset, PartitionId, TopicId};

use crate::LocalBroker;

const DOWNLOADS_AT_ONCE: usize = 4;
/// A checkpoint can be large, and a busy shard has a new one every few seconds.
const BYTES_PER_S: f64 = 2e6;
/// MirrorMaker has no group. It reads this topic whole whenever a task starts, and needs each key's earlier values.
const OFFSET_SYNCS: &str = "mm2-offset-syncs";

#[derive(Default)]
pub(super) struct Unread {
    seen: Mutex<Seen>,
    is_wanted: Notify,
    pub has_changed: Notify,
}

#[derive(Default)]
struct Seen {
    partitions: BTreeMap<PartitionId, Readers>,
    outage: Option<ReadFailure>,
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct Readers {
    /// The partition's sealed end at the last look.
    pub known_below: Offset,
    /// Those below that, in order.
    pub offsets: Vec<Offset>,
}

/// The groups' offsets in the compacted topics, as some checkpoints have them.
#[derive(Default)]
struct Checkpoints {
    topics: BTreeSet<TopicId>,
    offsets: BTreeMap<ObjectKey, BTreeSet<(PartitionId, Offset)>>,
}

impl Unread {
    pub fn readers(&self, partition: PartitionId) -> Readers {
        self.seen().partitions.get(&partition).cloned().unwrap_or_default()
    }

    /// Asks for another look, and says why the last one has failed.
    pub fn look_again(&self) -> Option<ReadFailure> {
        self.is_wanted.notify_one();
        self.seen().outage.clone()
    }

    /// It never returns. A look is forgotten unless another is asked for within `good_for`.
    pub async fn watch(&self, bucket: &dyn Bucket, broker: &dyn LocalBroker, good_for: Duration) {
        let mut checkpoints = Checkpoints::default();
        loop {
            if timeout(good_for, self.is_wanted.notified()).await.is_err() {
                // Groups may come, or be rewound, before the next.
                *self.seen() = Seen::default();
                self.is_wanted.notified().await;
            }
            let (catalog, mut bytes) = (broker.catalog(), 0);
            let read = checkpoints.read(bucket, broker, &catalog, &mut bytes).await;
            if read.is_ok() {
                let (readers, seen) = (checkpoints.readers(&catalog), &mut *self.seen());
                if std::mem::replace(&mut seen.partitions, readers) != seen.partitions {
                    self.has_changed.notify_waiters();
                }
            }
            self.seen().outage = read.err().filter(|it| matches!(it, ReadFailure::Bucket(..)));
            sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_S)).await;
        }
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("no holder panics")
    }
}

impl Checkpoints {
    /// Downloads those of the catalog's that are new, and adds their size to `bytes`.
    async fn read(
        &mut self,
        bucket: &dyn Bucket,
        broker: &dyn LocalBroker,
        catalog: &Catalog,
        bytes: &mut usize,
    ) -> Result<(), ReadFailure> {
        let (topics, mut wanted) = (compacted(catalog).map(|it| it.id).collect(), latest(catalog));
        if self.topics != topics {
            *self = Self { topics, ..Self::default() };
        }
        self.offsets.retain(|key, _| wanted.iter().any(|it| it.key == *key));
        wanted.retain(|it| !self.offsets.contains_key(&it.key));
        let download = |it| async move { (it, download_checkpoint(bucket, &it).await) };
        let downloads = Vec::from_iter(wanted.into_iter().map(download));
        let mut downloads = stream::iter(downloads).buffer_unordered(DOWNLOADS_AT_ONCE);
        while let Some((checkpoint, state)) = downloads.next().await {
            let shard = match state {
                Ok(state) => {
                    *bytes += state.len();
                    Shard::restore(checkpoint.key.range.to, state).ok()
                }
                Err(why @ ReadFailure::Bucket(..)) => return Err(why),
                Err(why) if !latest(&broker.catalog()).contains(&checkpoint) => return Err(why),
                // An idle shard's damaged checkpoint must not stop the compaction of every topic.
                Err(_) => None,
            };
            let offsets = shard.map(|it| self.offsets_in(&it)).unwrap_or_default();
            self.offsets.insert(checkpoint.key, offsets);
        }
        Ok(())
    }

    fn offsets_in(&self, shard: &Shard) -> BTreeSet<(PartitionId, Offset)> {
        let offsets = shard.groups().names().flat_map(|group| shard.groups().offsets(group));
        let offsets = offsets.filter(|(partition, _)| self.topics.contains(&partition.topic));
        offsets.map(|(partition, committed)| (partition, committed.offset)).collect()
    }

    fn readers(&self, catalog: &Catalog) -> BTreeMap<PartitionId, Readers> {
        let mut readers = BTreeMap::new();
        for topic in compacted(catalog) {
            let reads_it_whole = topic.name.starts_with(OFFSET_SYNCS).then_some(Offset(0));
            for partition in topic.partitions() {
                let known_below = catalog.history().sealed_end(partition);
                let below = (partition, Offset(0))..(partition, known_below);
                let groups = self.offsets.values().flat_map(|it| it.range(below.clone()));
                let offsets = BTreeSet::from_iter(groups.map(|it| it.1).chain(reads_it_whole));
                let offsets = Vec::from_iter(offsets);
                readers.insert(partition, Readers { known_below, offsets });
            }
        }
        readers
    }
}

fn compacted(catalog: &Catalog) -> impl Iterator<Item = &Topic> {
    catalog.stored_topics().filter(|topic| topic.settings.cleaning().is_some())
}

fn latest(catalog: &Catalog) -> Vec<ObjectRef> {
    catalog.shards().keys().filter_map(|&shard| catalog.history().checkpoint(shard)).collect()
}
