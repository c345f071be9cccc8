//! Turns what a run measured into figures and a verdict: as text, as JSON, and as a plot.
//!
//! MB are a million bytes of keys and values. The JSON is `Report`, field for field.

mod finding;
mod monitor;
mod plot;
mod summary;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::outcome::{Outcome, Second};
pub use finding::Check;
use finding::Finding;
pub use monitor::{Monitor, Phase};

use crate::data::Data;
use crate::tally::{Latencies, Percentiles};

const MB: f64 = 1e6;

#[derive(Serialize)]
pub struct Report {
    workload: String,
    data: Data,
    scale: f64,
    run_id: String,
    warmup_s: u64,
    duration_s: u64,
    /// From the start of the warm-up to the end of the drain.
    seconds: Vec<Second>,
    retries: BTreeMap<String, u64>,
    errors: BTreeMap<String, u64>,
    offered_mb_per_s: f64,
    acked_mb_per_s: f64,
    acked_records_per_s: f64,
    shed_records: u64,
    read_mb_per_s: f64,
    /// Of the fetched bytes, if the brokers have racks.
    share_across_racks: Option<f64>,
    /// Likewise, of the produced bytes.
    produced_share_across_racks: Option<f64>,
    produce_requests_per_s: f64,
    batches_per_s: f64,
    fetch_requests_per_s: f64,
    replay: Option<Replay>,
    generator: Generator,
    brokers: Option<Brokers>,
    sealing: Option<Sealing>,
    bucket: Option<BTreeMap<String, u64>>,
    bucket_cores: Option<f64>,
    ack_ms: Option<Percentiles>,
    /// The two parts of `ack_ms`: until a record's request leaves, and from then on.
    unsent_ms: Option<Percentiles>,
    round_trip_ms: Option<Percentiles>,
    round_trip_ms_by_broker: BTreeMap<i32, Option<Percentiles>>,
    end_to_end_ms: Option<Percentiles>,
    longest_gap_ms: f64,
    pub check: Check,
}

#[derive(Serialize)]
struct Replay {
    mb_per_s: f64,
    /// 1 if every group kept its full pace.
    slowest_pace: f64,
}

#[derive(Serialize)]
struct Generator {
    cores: Option<f64>,
    rss_mb: Option<f64>,
    lag_ms: Option<Percentiles>,
}

#[derive(Serialize)]
struct Brokers {
    cores: f64,
    mb_per_s_per_core: f64,
    /// All the brokers' CPU, fetches included, over the produce requests.
    cpu_us_per_produce: f64,
    /// The most that any one broker held.
    rss_mb: Option<f64>,
}

/// Unsealed bytes rise and fall with each range, so it takes the peaks to show a trend.
#[derive(Serialize)]
struct Sealing {
    first_half_peak_mb: Option<f64>,
    second_half_peak_mb: Option<f64>,
    last_mb: f64,
}

impl Report {
    pub fn new(outcome: &Outcome) -> Report {
        let (tally, flow) = (&outcome.tally, outcome.tally.flow);
        let mut round_trips = Latencies::default();
        tally.round_trips.values().for_each(|it| round_trips.merge(it));
        let by_broker = tally.round_trips.iter().map(|(&broker, it)| (broker, it.millis()));
        Report {
            workload: outcome.name.clone(),
            data: outcome.workload.data,
            scale: outcome.scale,
            run_id: outcome.run_id.clone(),
            warmup_s: outcome.workload.warmup.as_secs(),
            duration_s: outcome.workload.duration.as_secs(),
            seconds: outcome.seconds.clone(),
            retries: tally.retries.clone(),
            errors: tally.errors.clone(),
            offered_mb_per_s: outcome.rate(flow.offered_bytes) / MB,
            acked_mb_per_s: outcome.rate(flow.acked_bytes) / MB,
            acked_records_per_s: outcome.rate(flow.acked_records),
            shed_records: outcome.seconds.iter().map(|second| second.flow.shed_records).sum(),
            read_mb_per_s: outcome.rate(flow.read_bytes) / MB,
            share_across_racks: (flow.fetched_bytes_in_racks > 0).then(|| {
                flow.fetched_bytes_across_racks as f64 / flow.fetched_bytes_in_racks as f64
            }),
            produced_share_across_racks: (flow.produced_bytes_in_racks > 0).then(|| {
                flow.produced_bytes_across_racks as f64 / flow.produced_bytes_in_racks as f64
            }),
            produce_requests_per_s: outcome.rate(flow.produce_requests),
            batches_per_s: outcome.rate(flow.batches),
            fetch_requests_per_s: outcome.rate(flow.fetch_requests),
            replay: Replay::of(outcome),
            generator: Generator::of(outcome),
            brokers: Brokers::of(outcome),
            sealing: Sealing::of(outcome),
            bucket: outcome.bucket.clone(),
            bucket_cores: outcome.mean(|second| second.bucket_cores),
            ack_ms: tally.ack.millis(),
            unsent_ms: tally.unsent.millis(),
            round_trip_ms: round_trips.millis(),
            round_trip_ms_by_broker: by_broker.collect(),
            end_to_end_ms: tally.end_to_end.millis(),
            longest_gap_ms: tally.longest_gap.as_secs_f64() * 1e3,
            check: Check::new(outcome),
        }
    }
}

impl Replay {
    fn of(outcome: &Outcome) -> Option<Replay> {
        let mb_per_s = outcome.rate(outcome.tally.flow.replayed_bytes) / MB;
        Some(Replay { mb_per_s, slowest_pace: outcome.slowest_replay? })
    }
}

impl Generator {
    fn of(outcome: &Outcome) -> Generator {
        Generator {
            cores: outcome.mean(|second| second.generator_cores),
            rss_mb: peak_mb(outcome.measured_seconds().map(|second| second.generator_rss_bytes)),
            lag_ms: outcome.tally.lag.millis(),
        }
    }
}

impl Brokers {
    fn of(outcome: &Outcome) -> Option<Brokers> {
        let (cores, flow) = (outcome.mean(|second| second.broker_cores)?, outcome.tally.flow);
        Some(Brokers {
            cores,
            mb_per_s_per_core: outcome.rate(flow.acked_bytes) / MB / cores,
            cpu_us_per_produce: cores * 1e6 / outcome.rate(flow.produce_requests),
            rss_mb: peak_mb(outcome.measured_seconds().map(|second| second.broker_rss_bytes)),
        })
    }
}

impl Sealing {
    fn of(outcome: &Outcome) -> Option<Sealing> {
        let unsealed = || outcome.measured_seconds().map(|second| second.unsealed_bytes);
        let half = outcome.workload.duration.as_secs() as usize / 2;
        Some(Sealing {
            first_half_peak_mb: peak_mb(unsealed().take(half)),
            second_half_peak_mb: peak_mb(unsealed().skip(half)),
            last_mb: unsealed().flatten().last()? as f64 / MB,
        })
    }
}

fn peak_mb(bytes: impl Iterator<Item = Option<u64>>) -> Option<f64> {
    Some(bytes.flatten().max()? as f64 / MB)
}
