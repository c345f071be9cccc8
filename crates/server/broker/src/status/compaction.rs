//! How far compaction has come in the whole cluster, by the catalog alone.

use serde::{Deserialize, Serialize};
use weir_bucket::top_extents;
use weir_catalog::Catalog;

const NAMED_TOPICS: usize = 5;

/// Sizes are those of sealed batches, as a fetch returns them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CompactionStatus {
    pub topics: usize,
    pub compacted_bytes: u64,
    /// The rest, whether or not it is due. It is an estimate.
    pub dirty_bytes: u64,
    /// The topic that has most of that.
    pub dirtiest_topic: Option<String>,
    /// How many others have had `compact` since before cluster version 7, and still keep every record.
    pub exempt_topics: usize,
    /// The first few of those.
    pub exempt_names: Vec<String>,
}

impl CompactionStatus {
    /// `None` if no topic is compacted, or could be.
    pub(crate) fn of(catalog: &Catalog) -> Option<Self> {
        let (mut all, mut most) = (Self::default(), 0);
        for topic in catalog.topics().filter(|it| it.settings.cleaning().is_some()) {
            let mut dirty = 0;
            for partition in topic.partitions() {
                let from = catalog.uncompacted_start(partition).unwrap_or_default();
                for extent in top_extents(catalog.history(), partition) {
                    if extent.is_compacted() {
                        all.compacted_bytes += extent.bytes;
                    } else {
                        let offsets = (extent.end.0 - extent.base.0) as f64;
                        let share = extent.end.0.saturating_sub(from.0) as f64 / offsets;
                        dirty += (extent.bytes as f64 * share.min(1.0)).ceil() as u64;
                    }
                }
            }
            (all.topics, all.dirty_bytes) = (all.topics + 1, all.dirty_bytes + dirty);
            if dirty > most {
                (most, all.dirtiest_topic) = (dirty, Some(topic.name.to_string()));
            }
        }
        let mut exempt = catalog.topics().filter(|it| {
            let asks = it.settings.batch_rules().needs_keys;
            asks && it.settings.cleaning().is_none() && catalog.cluster_version().has_compaction()
        });
        all.exempt_names.extend(exempt.by_ref().take(NAMED_TOPICS).map(|it| it.name.to_string()));
        all.exempt_topics = all.exempt_names.len() + exempt.count();
        (all.topics + all.exempt_topics > 0).then_some(all)
    }
}
