//! Says for how long a partition's dirty records have been gathering, which `segment.ms` bounds.
//!
//! Kafka goes by the span of their timestamps, so that records which are written with old dates are spared too.
//! It never compacts the end of an idle partition. Here the time for which this broker has seen them wait also counts.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use weir_catalog::Catalog;
use weir_types::{Offset, PartitionId, Timestamp};

/// When this broker first saw a partition's dirty records that begin at that offset.
#[derive(Default)]
pub(super) struct Gathering(BTreeMap<(PartitionId, Offset), Instant>);

impl Gathering {
    /// Of the dirty records that begin at `from`, and are dated from `oldest` to `newest`.
    pub fn time(
        &mut self,
        partition: PartitionId,
        from: Offset,
        [oldest, newest]: [Timestamp; 2],
    ) -> Duration {
        let span = newest.0.saturating_sub(oldest.0).try_into().unwrap_or(0);
        let seen_at = self.0.entry((partition, from)).or_insert_with(Instant::now);
        seen_at.elapsed().max(Duration::from_millis(span))
    }

    pub fn forget_gone(&mut self, catalog: &Catalog) {
        self.0.retain(|&(partition, from), _| catalog.uncompacted_start(partition) == Some(from));
    }
}
