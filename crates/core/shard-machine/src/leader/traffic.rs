//! How much is produced to a shard and its busiest partitions, and how long it waits, for the planner.
//!
//! A batch costs one addition to its partition's count. The rest is done once in a window.

use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_machine::Traffic;
use weir_machine::interface::traffic::WINDOW;
use weir_shard::Shard;
use weir_types::{Moment, PartitionId};

/// Every broker is told of this many, five times a second, at about seven bytes each.
const BUSIEST: usize = 24;

pub(crate) struct TrafficGauge {
    /// `None` during the first window.
    pub traffic: Option<Traffic>,
    since: Moment,
    counts: FxHashMap<PartitionId, u64>,
    committed_bytes: u64,
    /// Each entry's wait, times its bytes.
    byte_seconds: f64,
    entry_bytes: u64,
}

impl TrafficGauge {
    pub fn new(now: Moment, shard: &Shard) -> Self {
        let (counts, entry_bytes) =
            (shard.bytes_taken().filter(|&(_, bytes)| bytes > 0).collect(), shard.entry_bytes());
        Self {
            traffic: None,
            since: now,
            counts,
            entry_bytes,
            committed_bytes: 0,
            byte_seconds: 0.0,
        }
    }

    pub fn committed(&mut self, bytes: u64, waited: Duration) {
        self.committed_bytes += bytes;
        self.byte_seconds += waited.as_secs_f64() * bytes as f64;
    }

    pub fn poll(&mut self, now: Moment, shard: &Shard) {
        let window = now - self.since;
        if window < WINDOW {
            return;
        }
        let ack_wait =
            Duration::from_secs_f64(self.byte_seconds / self.committed_bytes.max(1) as f64);
        let log_rate = (shard.entry_bytes() - self.entry_bytes) * 1000 / window.as_millis() as u64;
        let before = std::mem::replace(self, Self::new(now, shard)).counts;
        let rate = |(&partition, count): (&PartitionId, &u64)| {
            let bytes = count.saturating_sub(before.get(&partition).copied().unwrap_or(0));
            (bytes > 0).then(|| (partition, bytes * 1000 / window.as_millis() as u64))
        };
        let mut busiest: Vec<_> = self.counts.iter().filter_map(rate).collect();
        let rate = busiest.iter().map(|(_, rate)| rate).sum();
        let rank = |&(partition, rate): &(PartitionId, u64)| (std::cmp::Reverse(rate), partition);
        if busiest.len() > BUSIEST {
            busiest.select_nth_unstable_by_key(BUSIEST, rank);
            busiest.truncate(BUSIEST);
        }
        busiest.sort_unstable_by_key(rank);
        self.traffic = Some(Traffic { rate, log_rate, busiest, ack_wait });
    }
}
