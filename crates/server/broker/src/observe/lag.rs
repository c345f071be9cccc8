//! How far each consumer group is behind.
//!
//! Where a partition's leader has not answered, its sealed end stands in, so lag is then too low
//! rather than missing.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use serde::Serialize;
use weir_catalog::Catalog;
use weir_types::{Offset, PartitionId};

use super::reading::{Offsets, Reading};

pub(super) struct Ends<'a> {
    catalog: &'a Catalog,
    heard: HashMap<PartitionId, Offset>,
}

#[derive(Serialize)]
pub(super) struct Lag {
    pub group: String,
    pub topics: BTreeSet<String>,
    /// Records still to be read, over the partitions for which the group has committed.
    pub lag: u64,
}

impl<'a> Ends<'a> {
    pub fn new<'r>(catalog: &'a Catalog, readings: impl IntoIterator<Item = &'r Reading>) -> Self {
        let heard = readings.into_iter().flat_map(|reading| &reading.ends).copied().collect();
        Self { catalog, heard }
    }

    /// How many records the partition has from `offset` on.
    pub fn after(&self, partition: PartitionId, offset: Offset) -> u64 {
        let sealed = || self.catalog.history().sealed_end(partition);
        let end = self.heard.get(&partition).copied().unwrap_or_else(sealed);
        self.catalog.count_records(partition, offset..end)
    }

    /// The `most` groups that are furthest behind.
    pub fn worst<'g>(
        &self,
        groups: impl IntoIterator<Item = &'g (String, Offsets)>,
        most: usize,
    ) -> Vec<Lag> {
        let mut ranked = Vec::new();
        for (group, offsets) in groups {
            ranked.push((self.after_all(offsets), group, offsets));
        }
        ranked.sort_unstable_by_key(|&(lag, group, _)| (Reverse(lag), group));
        let lags = ranked.into_iter().take(most).map(|(lag, group, offsets)| {
            let topics = offsets.iter().filter_map(|(id, _)| self.catalog.topic_by_id(id.topic));
            let topics = topics.map(|topic| topic.name.clone()).collect();
            Lag { group: group.clone(), topics, lag }
        });
        lags.collect()
    }

    fn after_all(&self, offsets: &Offsets) -> u64 {
        offsets.iter().map(|&(id, offset)| self.after(id, offset)).fold(0, u64::saturating_add)
    }
}
