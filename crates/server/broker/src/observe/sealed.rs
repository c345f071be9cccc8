//! How much the bucket holds, by the catalog's roots of the index. Nothing is listed or read.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use weir_catalog::Catalog;
use weir_types::{PartitionId, TopicId};

/// The sum walks every root, which for an old catalog of many partitions takes a good part of a second.
const REST_PER_WORK: u32 = 50;
const LEAST_REST: Duration = Duration::from_millis(500);

/// Sizes are those of batches as a fetch returns them, like [`Catalog::sealed_bytes`].
#[derive(Default)]
pub(super) struct Sealed {
    pub bytes: u64,
    pub by_topic: HashMap<TopicId, u64>,
    pub by_partition: HashMap<PartitionId, u64>,
    /// The bucket's bytes for each of those, in the ranges that are not yet folded. The index's
    /// pointers do not say what their records take, so older ones are assumed to be alike.
    pub stored_ratio: Option<f64>,
}

/// The latest sum, and until when it is good.
#[derive(Default)]
pub(super) struct SealedCache(Mutex<Option<(Instant, Arc<Sealed>)>>);

impl SealedCache {
    pub fn get(&self, catalog: &Catalog) -> Arc<Sealed> {
        let mut latest = self.0.lock().expect("a panic ends the process");
        let began = Instant::now();
        let (until, sealed) = latest.get_or_insert_with(|| (began, Arc::default()));
        if began >= *until {
            *sealed = Arc::new(Sealed::of(catalog));
            *until = began + LEAST_REST.max(began.elapsed() * REST_PER_WORK);
        }
        sealed.clone()
    }
}

impl Sealed {
    fn of(catalog: &Catalog) -> Self {
        let (history, mut sealed) = (catalog.history(), Self::default());
        let (mut stored, mut unfolded) = (0, 0);
        let roots = history.shards().flat_map(|shard| history.roots(shard));
        for extent in roots.flat_map(|root| root.table.extents()) {
            if catalog.start(extent.partition).is_some_and(|start| extent.end > start) {
                sealed.bytes += extent.bytes;
                *sealed.by_topic.entry(extent.partition.topic).or_default() += extent.bytes;
                *sealed.by_partition.entry(extent.partition).or_default() += extent.bytes;
            }
            if !extent.is_pointer() {
                stored += u64::from(extent.place.length);
                unfolded += extent.bytes;
            }
        }
        Self { stored_ratio: (unfolded > 0).then(|| stored as f64 / unfolded as f64), ..sealed }
    }

    /// An estimate.
    pub fn stored_bytes(&self) -> u64 {
        (self.bytes as f64 * self.stored_ratio.unwrap_or(1.0)) as u64
    }
}
