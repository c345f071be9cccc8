//! What a thread counted in a second. Tallies add up, across threads, seconds and processes.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use kafka_protocol::ResponseError;
use serde::{Deserialize, Serialize};

use crate::check::Acked;
use crate::layout::Partition;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub flow: Flow,
    pub ack: Latencies,
    pub end_to_end: Latencies,
    /// How late the generator took up each record.
    pub lag: Latencies,
    /// Of a sample of the records, the part of `ack` before their request left.
    pub unsent: Latencies,
    /// Of the same records, the rest of it, by the broker that answered.
    pub round_trips: BTreeMap<i32, Latencies>,
    /// The longest that a producer's record waited with no acknowledgement on its partition.
    pub longest_gap: Duration,
    /// What a stock client would have handed to the application, by cause.
    pub errors: BTreeMap<String, u64>,
    /// What a stock client would have dealt with by itself, by cause.
    pub retries: BTreeMap<String, u64>,
    /// On its way to the run's evidence, so that each block is kept once and not by every thread.
    #[serde(skip)]
    pub acked: Vec<(Partition, Acked)>,
}

/// The counts that become rates. Bytes are of keys and values.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Flow {
    pub offered_records: u64,
    pub offered_bytes: u64,
    /// Offered while their producer's buffer was full, and so never sent.
    pub shed_records: u64,
    pub acked_records: u64,
    pub acked_bytes: u64,
    pub batches: u64,
    pub produce_requests: u64,
    pub fetch_requests: u64,
    pub read_bytes: u64,
    pub replayed_bytes: u64,
    /// Whole batches, as they were fetched by members that stand in a rack; and from another one.
    pub fetched_bytes_in_racks: u64,
    pub fetched_bytes_across_racks: u64,
    /// Likewise, of producers' requests.
    #[serde(default)]
    pub produced_bytes_in_racks: u64,
    #[serde(default)]
    pub produced_bytes_across_racks: u64,
}

impl Flow {
    pub fn merge(&mut self, other: &Flow) {
        self.offered_records += other.offered_records;
        self.offered_bytes += other.offered_bytes;
        self.shed_records += other.shed_records;
        self.acked_records += other.acked_records;
        self.acked_bytes += other.acked_bytes;
        self.batches += other.batches;
        self.produce_requests += other.produce_requests;
        self.fetch_requests += other.fetch_requests;
        self.read_bytes += other.read_bytes;
        self.replayed_bytes += other.replayed_bytes;
        self.produced_bytes_in_racks += other.produced_bytes_in_racks;
        self.produced_bytes_across_racks += other.produced_bytes_across_racks;
        self.fetched_bytes_in_racks += other.fetched_bytes_in_racks;
        self.fetched_bytes_across_racks += other.fetched_bytes_across_racks;
    }
}

impl Tally {
    pub fn error(&mut self, cause: &str, count: u64) {
        *self.errors.entry(cause.to_owned()).or_default() += count;
    }

    pub fn retry(&mut self, cause: &str) {
        *self.retries.entry(cause.to_owned()).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Tally) {
        self.flow.merge(&other.flow);
        self.merge_timings(other);
        self.merge_troubles(other);
    }

    pub fn merge_timings(&mut self, other: &Tally) {
        self.ack.merge(&other.ack);
        self.end_to_end.merge(&other.end_to_end);
        self.lag.merge(&other.lag);
        self.unsent.merge(&other.unsent);
        for (&broker, theirs) in &other.round_trips {
            self.round_trips.entry(broker).or_default().merge(theirs);
        }
        self.longest_gap = self.longest_gap.max(other.longest_gap);
    }

    pub fn merge_troubles(&mut self, other: &Tally) {
        for (ours, theirs) in
            [(&mut self.errors, &other.errors), (&mut self.retries, &other.retries)]
        {
            theirs.iter().for_each(|(cause, n)| *ours.entry(cause.clone()).or_default() += n);
        }
    }
}

/// Names a broker's refusal, as in `produce: NotLeaderOrFollower`.
pub fn cause(request: &str, error: ResponseError) -> String {
    format!("{request}: {error:?}")
}

const COUNTED_AT_ONCE: usize = 256;

/// Microseconds, to three digits, up to 71 minutes.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies {
    histogram: Histogram<u64>,
    /// Not yet in the histogram. Its counts are seldom in the cache, and the misses overlap only
    /// when many are counted at once.
    recent: Vec<u32>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Latencies {
    #[inline]
    pub fn record(&mut self, latency: Duration) {
        self.recent.push(latency.as_micros().try_into().unwrap_or(u32::MAX));
        if self.recent.len() == COUNTED_AT_ONCE {
            count(&mut self.histogram, &self.recent);
            self.recent.clear();
        }
    }

    pub fn merge(&mut self, other: &Latencies) {
        self.histogram.add(&other.histogram).expect("the histogram grows");
        count(&mut self.histogram, &other.recent);
    }

    fn whole(&self) -> Histogram<u64> {
        let mut histogram = self.histogram.clone();
        count(&mut histogram, &self.recent);
        histogram
    }

    /// `None` if nothing was measured, which is not the same as no latency.
    pub fn millis(&self) -> Option<Percentiles> {
        let histogram = self.whole();
        let at = |quantile| histogram.value_at_quantile(quantile) as f64 / 1e3;
        (!histogram.is_empty()).then(|| Percentiles {
            p50: at(0.5),
            p99: at(0.99),
            p999: at(0.999),
            max: at(1.0),
        })
    }
}

fn count(histogram: &mut Histogram<u64>, micros: &[u32]) {
    for &value in micros {
        histogram.record(value.into()).expect("the histogram grows");
    }
}

impl Default for Latencies {
    fn default() -> Self {
        let histogram = Histogram::new(3).expect("three digits are allowed");
        Latencies { histogram, recent: Vec::new() }
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut latencies = Latencies::default();
        for (value, count) in counts {
            let value = value.min(u32::MAX.into());
            latencies.histogram.record_n(value, count).expect("the histogram grows");
        }
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        let histogram = latencies.whole();
        histogram.iter_recorded().map(|v| (v.value_iterated_to(), v.count_at_value())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_latency_is_dropped_by_merging_or_saving() {
        let (mut thread, mut run) = (Latencies::default(), Latencies::default());
        (1..1000).for_each(|micros| thread.record(Duration::from_micros(micros)));
        thread.record(Duration::from_secs(100));
        run.merge(&thread);
        run.merge(&Vec::from(thread).into());
        assert_eq!(run.whole().len(), 2000);
        let Percentiles { p50, max, .. } = run.millis().unwrap();
        assert_eq!((p50, (max / 1e3).round()), (0.5, 100.0));
    }
}
