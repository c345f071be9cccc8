//! What a shard is sent, and how well its leader copes.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{BrokerId, LogId, PartitionId};

use crate::LogReport;

/// A leader measures its traffic over this long.
pub const WINDOW: Duration = Duration::from_secs(2);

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
pub enum Strain {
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
