//! Where partitions end, and so how far each consumer group is behind.
//!
//! Where a partition's leader has not answered, its sealed end stands in, so lag is then too low
//! rather than missing.

use std::collections::HashMap;
use std::sync::Arc;

use weir_catalog::Catalog;
use weir_types::{Offset, PartitionId};

use super::reading::Reading;

pub(super) struct Ends {
    catalog: Arc<Catalog>,
    heard: HashMap<PartitionId, Offset>,
}

impl Ends {
    pub fn new<'r>(catalog: Arc<Catalog>, readings: impl IntoIterator<Item = &'r Reading>) -> Self {
        let heard = readings.into_iter().flat_map(|reading| &reading.ends).copied().collect();
        Self { catalog, heard }
    }

    /// By its leader's word.
    pub fn heard(&self, partition: PartitionId) -> Option<Offset> {
        self.heard.get(&partition).copied()
    }

    /// How many records the partition has from `offset` on.
    pub fn after(&self, partition: PartitionId, offset: Offset) -> u64 {
        let end =
            self.heard(partition).unwrap_or_else(|| self.catalog.history().sealed_end(partition));
        self.catalog.count_records(partition, offset..end)
    }

    /// Records still to be read, over the partitions for which a group has committed.
    pub fn lag(&self, committed: &[(PartitionId, Offset)]) -> u64 {
        committed.iter().map(|&(id, offset)| self.after(id, offset)).fold(0, u64::saturating_add)
    }
}
