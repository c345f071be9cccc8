//! How much is produced to a shard and fetched from it, where most is, and how long it waits, for the planner.
//!
//! A batch costs one addition to its partition's count, and fetched bytes are only sampled. The rest is
//! done once in a window.

use std::mem::{replace, take};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_machine::Traffic;
use weir_machine::interface::traffic::{SENDS_OF_A_PRODUCED_BYTE, WINDOW};
use weir_shard::{ProducerCount, Shard};
use weir_types::{Moment, PartitionId};

/// Every broker is told of this many, five times a second, at about seven bytes each.
const BUSIEST: usize = 24;
/// Of so many fetched bytes, all count for the partition that the last one came from.
const SAMPLE_BYTES: u64 = 32 << 10;

pub(crate) struct TrafficGauge {
    /// `None` during the first window.
    pub traffic: Option<Traffic>,
    since: Moment,
    counts: FxHashMap<PartitionId, u64>,
    committed_bytes: u64,
    /// Each entry's wait, times its bytes.
    byte_seconds: f64,
    entry_bytes: u64,
    fetched: FxHashMap<PartitionId, u64>,
    unsampled_bytes: u64,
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
            fetched: FxHashMap::default(),
            unsampled_bytes: 0,
        }
    }

    pub fn committed(&mut self, bytes: u64, waited: Duration) {
        self.committed_bytes += bytes;
        self.byte_seconds += waited.as_secs_f64() * bytes as f64;
    }

    #[inline]
    pub fn fetched(&mut self, partition: PartitionId, bytes: usize) {
        self.unsampled_bytes += bytes as u64;
        if self.unsampled_bytes >= SAMPLE_BYTES {
            *self.fetched.entry(partition).or_default() += take(&mut self.unsampled_bytes);
        }
    }

    pub fn poll(&mut self, now: Moment, shard: &Shard) {
        let window = now - self.since;
        if window < WINDOW {
            return;
        }
        let ack_wait =
            Duration::from_secs_f64(self.byte_seconds / self.committed_bytes.max(1) as f64);
        let per_second = |bytes: u64| bytes * 1000 / window.as_millis() as u64;
        let log_rate = per_second(shard.entry_bytes() - self.entry_bytes);
        let Self { counts: before, fetched: mut by_partition, .. } =
            replace(self, Self::new(now, shard));
        let fetched = per_second(by_partition.values().sum());
        let load_of = |fetched: u64| per_second(fetched) / SENDS_OF_A_PRODUCED_BYTE;
        let (mut rate, mut busiest) = (0, Vec::new());
        for (&partition, count) in &self.counts {
            let bytes = count.saturating_sub(before.get(&partition).copied().unwrap_or(0));
            if bytes > 0 {
                rate += per_second(bytes);
                let read = by_partition.remove(&partition).map_or(0, load_of);
                busiest.push((partition, per_second(bytes) + read));
            }
        }
        busiest.extend(by_partition.into_iter().map(|(id, bytes)| (id, load_of(bytes))));
        // An outage of the bucket or the catalog could catch their moves, and keep them down.
        let rows = shard.rows_by_partition();
        let crowded = rows.filter(|&(_, rows)| rows > ProducerCount::MOST_IN_A_HAND_OVER);
        let crowded = FxHashSet::from_iter(crowded.map(|(id, _)| id));
        busiest.retain(|(id, _)| !crowded.contains(id));
        let rank = |&(partition, rate): &(PartitionId, u64)| (std::cmp::Reverse(rate), partition);
        if busiest.len() > BUSIEST {
            busiest.select_nth_unstable_by_key(BUSIEST, rank);
            busiest.truncate(BUSIEST);
        }
        busiest.sort_unstable_by_key(rank);
        self.traffic = Some(Traffic { rate, log_rate, fetched, busiest, ack_wait });
    }
}
