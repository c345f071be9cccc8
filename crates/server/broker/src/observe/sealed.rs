//! How much the bucket holds, by the catalog's roots of the index. Nothing is listed or read.

use std::collections::HashMap;
use std::sync::Arc;

use weir_catalog::Catalog;
use weir_types::{PartitionId, TopicId};

use crate::costly_sum::CostlySum;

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

#[derive(Default)]
pub(super) struct SealedCache(CostlySum<Sealed>);

impl SealedCache {
    pub fn get(&self, catalog: &Catalog) -> Arc<Sealed> {
        self.0.get(|| Sealed::of(catalog))
    }
}

impl Sealed {
    fn of(catalog: &Catalog) -> Self {
        let (history, mut sealed) = (catalog.history(), Self::default());
        let (mut stored, mut unfolded) = (0, 0);
        let roots = history.shards().flat_map(|shard| history.roots(shard));
        let tables = roots.map(|root| &*root.table).chain(history.prefixes().map(|it| &it.table));
        for extent in tables.flat_map(|table| table.extents()) {
            let start = match extent.is_compacted() {
                true => catalog.start(extent.partition),
                false => catalog.uncompacted_start(extent.partition),
            };
            if start.is_some_and(|start| extent.end > start) {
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
