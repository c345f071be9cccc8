//! How much is produced to a shard, and to its busiest partitions, for the planner to even out.
//!
//! A batch costs one addition to its partition's count. The rest is done once in a window.

use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_shard::Shard;
use weir_types::{Moment, PartitionId};

pub(crate) const WINDOW: Duration = Duration::from_secs(3);
/// Every broker is told of this many, five times a second, at about seven bytes each.
const BUSIEST: usize = 24;

/// In bytes a second, over the last window.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    pub rate: u64,
    pub busiest: Vec<(PartitionId, u64)>,
}

pub(crate) struct TrafficGauge {
    /// `None` during the first window.
    pub traffic: Option<Traffic>,
    since: Moment,
    counts: FxHashMap<PartitionId, u64>,
}

impl TrafficGauge {
    pub fn new(now: Moment, shard: &Shard) -> Self {
        Self { traffic: None, since: now, counts: shard.bytes_taken().collect() }
    }

    pub fn poll(&mut self, now: Moment, shard: &Shard) {
        let window = now - self.since;
        if window < WINDOW {
            return;
        }
        let before = std::mem::replace(self, Self::new(now, shard)).counts;
        let rate = |(&partition, count): (&PartitionId, &u64)| {
            let bytes = count.saturating_sub(before.get(&partition).copied().unwrap_or(0));
            (bytes > 0).then(|| (partition, bytes * 1000 / window.as_millis() as u64))
        };
        let mut busiest: Vec<_> = self.counts.iter().filter_map(rate).collect();
        let rate = busiest.iter().map(|(_, rate)| rate).sum();
        busiest.sort_unstable_by_key(|&(partition, rate)| (std::cmp::Reverse(rate), partition));
        busiest.truncate(BUSIEST);
        self.traffic = Some(Traffic { rate, busiest });
    }
}
