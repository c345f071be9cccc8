//! How much is produced to a shard and its busiest partitions, and how long it waits, for the planner.
//!
//! A batch costs one addition to its partition's count. The rest is done once in a window.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_shard::Shard;
use weir_types::{BrokerId, LogId, Moment, PartitionId};

use crate::LogReport;

pub(crate) const WINDOW: Duration = Duration::from_secs(2);
/// Every broker is told of this many, five times a second, at about seven bytes each.
const BUSIEST: usize = 24;

/// In bytes a second, over the last window.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    pub rate: u64,
    /// What that takes in the log. An older build says 0.
    pub log_rate: u64,
    pub busiest: Vec<(PartitionId, u64)>,
    /// The mean time from an entry's oldest batch's arrival to its commit, weighted by bytes.
    pub ack_wait: Duration,
}

impl Traffic {
    /// The log's bytes for each byte of batches. `None` if there were none.
    pub fn log_ratio(&self) -> Option<f64> {
        (self.rate > 0 && self.log_rate > 0).then(|| self.log_rate as f64 / self.rate as f64)
    }
}

/// How well a broker keeps up, by the mean wait of its producers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Strain {
    #[default]
    Coping,
    /// Over 50 ms. It has little to spare, or else a slow disk.
    Strained,
    /// Over 150 ms, which is a queue.
    Behind,
}

impl Strain {
    /// The broker's shards count by their bytes, so that one slow batch in an idle one counts for nothing.
    pub fn of(logs: &BTreeMap<LogId, LogReport>, broker: BrokerId) -> Self {
        let led = logs.values().filter(|report| report.leader == Some(broker));
        let shards = led.filter_map(|report| report.traffic.as_ref());
        let bytes: f64 = shards.clone().map(|it| it.rate as f64).sum();
        let waits: f64 = shards.map(|it| it.ack_wait.as_secs_f64() * it.rate as f64).sum();
        match waits / bytes.max(1.0) {
            ..=0.05 => Self::Coping,
            ..=0.15 => Self::Strained,
            _ => Self::Behind,
        }
    }
}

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
        let (counts, entry_bytes) = (shard.bytes_taken().collect(), shard.entry_bytes());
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
        busiest.sort_unstable_by_key(|&(partition, rate)| (std::cmp::Reverse(rate), partition));
        busiest.truncate(BUSIEST);
        self.traffic = Some(Traffic { rate, log_rate, busiest, ack_wait });
    }
}
