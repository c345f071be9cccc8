//! What a shard is sent, and how well its leader copes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_types::{BrokerId, LogId, PartitionId};

use crate::{BrokerReport, LogReport};

/// A leader measures its traffic over this long.
pub const WINDOW: Duration = Duration::from_secs(2);
/// A byte that is produced leaves its leader so many times: for two followers, and for the bucket.
pub const SENDS_OF_A_PRODUCED_BYTE: u64 = 3;

/// In bytes a second, over the last window.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    pub rate: u64,
    /// What that takes in the log. An older build says 0.
    pub log_rate: u64,
    /// From the leader's tail.
    pub fetched: u64,
    /// Of the partitions that the balancer may move, with the [load](Self::load) of each.
    pub busiest: Vec<(PartitionId, u64)>,
    /// The mean time from an entry's oldest batch's arrival to its commit, weighted by bytes.
    pub ack_wait: Duration,
}

impl Traffic {
    /// What its leader sends, as the bytes that would have to be produced to send as much.
    pub fn load(&self) -> u64 {
        self.rate + self.fetched / SENDS_OF_A_PRODUCED_BYTE
    }

    /// The log's bytes for each byte of batches. `None` if there were none.
    pub fn log_ratio(&self) -> Option<f64> {
        (self.rate > 0 && self.log_rate > 0).then(|| self.log_rate as f64 / self.rate as f64)
    }
}

/// Whether a broker's load has filled its link, and so would fill a successor's. A link that fills
/// under clearly less than the other leaders carry is faulty instead.
pub fn is_full(
    brokers: &BTreeMap<BrokerId, BrokerReport>,
    logs: &BTreeMap<LogId, LogReport>,
    broker: BrokerId,
) -> bool {
    if brokers.get(&broker).is_none_or(|it| it.full_link.is_none()) {
        return false;
    }
    let loads = loads(logs);
    let mean = loads.values().sum::<u64>() / loads.len().max(1) as u64;
    // A new leader has yet to measure its load.
    let load = loads.get(&broker).map(|&led| with_replays(brokers, broker, led));
    load.is_none_or(|load| load + load / 4 >= mean)
}

/// The strained leaders whose producers wait three times as long as is typical of the other leaders that
/// carry about as much, or more.
pub fn slow_leaders(
    brokers: &BTreeMap<BrokerId, BrokerReport>,
    logs: &BTreeMap<LogId, LogReport>,
) -> BTreeSet<BrokerId> {
    let loads = loads(logs);
    let is_slow = |&broker: &BrokerId| {
        let load = with_replays(brokers, broker, loads[&broker]);
        let like = loads.iter().filter(|&(&other, &it)| other != broker && it + it / 4 >= load);
        let mut waits = Vec::from_iter(like.map(|(&other, _)| mean_wait(logs, other)));
        waits.sort_unstable();
        let typical = waits.get(waits.len().saturating_sub(1) / 2);
        typical.is_some_and(|&it| mean_wait(logs, broker) / 3 > it)
    };
    let strained = loads.keys().copied().filter(|&it| Strain::of(logs, it) > Strain::Coping);
    strained.filter(is_slow).collect()
}

/// Of each broker that has measured a shard that it leads.
fn loads(logs: &BTreeMap<LogId, LogReport>) -> BTreeMap<BrokerId, u64> {
    let mut loads = BTreeMap::<_, u64>::new();
    for report in logs.values() {
        let (Some(leader), Some(traffic)) = (report.leader, &report.traffic) else { continue };
        *loads.entry(leader).or_default() += traffic.load();
    }
    loads
}

/// No shard counts replays, but a full link does.
fn with_replays(brokers: &BTreeMap<BrokerId, BrokerReport>, broker: BrokerId, led: u64) -> u64 {
    let carries = brokers.get(&broker).and_then(|it| it.full_link).unwrap_or(0);
    led.max(carries / SENDS_OF_A_PRODUCED_BYTE)
}

/// The broker's shards count by their bytes, so that one slow batch in an idle one counts for nothing.
fn mean_wait(logs: &BTreeMap<LogId, LogReport>, broker: BrokerId) -> Duration {
    let led = logs.values().filter(|report| report.leader == Some(broker));
    let shards = led.filter_map(|report| report.traffic.as_ref());
    let bytes: f64 = shards.clone().map(|it| it.rate as f64).sum();
    let waits: f64 = shards.map(|it| it.ack_wait.as_secs_f64() * it.rate as f64).sum();
    Duration::try_from_secs_f64(waits / bytes.max(1.0)).unwrap_or(Duration::MAX)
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
    pub fn of(logs: &BTreeMap<LogId, LogReport>, broker: BrokerId) -> Self {
        match mean_wait(logs, broker).as_secs_f64() {
            ..=0.05 => Self::Coping,
            ..=0.15 => Self::Strained,
            _ => Self::Behind,
        }
    }
}
