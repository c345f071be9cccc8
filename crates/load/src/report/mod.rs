//! Turns what a run measured into figures and a verdict: as text, as JSON, and as a plot.
//!
//! MB are a million bytes of keys and values. The JSON is `Report`, field for field.

mod monitor;
mod outcome;
mod plot;
mod summary;

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde::Serialize;

pub use monitor::Monitor;
pub use outcome::Outcome;
use outcome::Second;

use crate::check::{Verdict, Violation};
use crate::layout::Layout;
use crate::tally::Percentiles;

#[derive(Serialize)]
pub struct Report {
    workload: String,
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

#[derive(Serialize)]
pub struct Check {
    result: Finding,
    #[serde(flatten)]
    verdict: Verdict,
    violations: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Finding {
    Passed,
    Violated,
    /// Nothing was seen to be wrong, but not everything was seen.
    Incomplete,
    /// Only the merged parts can be judged.
    AwaitsMerge,
    NotRead,
}

impl Report {
    pub fn new(outcome: &Outcome) -> Report {
        let (tally, flow) = (&outcome.tally, outcome.tally.flow);
        let duration_s = outcome.workload.duration.as_secs();
        let rate = |count: u64| count as f64 / duration_s as f64;
        let measured = || outcome.measured_seconds();
        let mean = |pick: fn(&Second) -> Option<f64>| {
            let values = measured().filter_map(pick);
            Some(values.clone().reduce(|a, b| a + b)? / values.count() as f64)
        };
        let megabytes = |bytes: u64| bytes as f64 / 1e6;
        let peak =
            |pick: fn(&Second) -> Option<u64>| measured().filter_map(pick).max().map(megabytes);
        let unsealed = || measured().map(|second| second.unsealed_bytes);
        let half = duration_s as usize / 2;

        Report {
            workload: outcome.name.clone(),
            scale: outcome.scale,
            run_id: outcome.run_id.clone(),
            warmup_s: outcome.workload.warmup.as_secs(),
            duration_s,
            seconds: outcome.seconds.clone(),
            retries: tally.retries.clone(),
            errors: tally.errors.clone(),
            offered_mb_per_s: rate(flow.offered_bytes) / 1e6,
            acked_mb_per_s: rate(flow.acked_bytes) / 1e6,
            acked_records_per_s: rate(flow.acked_records),
            shed_records: outcome.seconds.iter().map(|second| second.flow.shed_records).sum(),
            read_mb_per_s: rate(flow.read_bytes) / 1e6,
            produce_requests_per_s: rate(flow.produce_requests),
            batches_per_s: rate(flow.batches),
            fetch_requests_per_s: rate(flow.fetch_requests),
            replay: outcome.slowest_replay.map(|slowest_pace| Replay {
                mb_per_s: rate(flow.replayed_bytes) / 1e6,
                slowest_pace,
            }),
            generator: Generator {
                cores: mean(|second| second.generator_cores),
                rss_mb: peak(|second| second.generator_rss_bytes),
                lag_ms: tally.lag.millis(),
            },
            brokers: mean(|second| second.broker_cores).map(|cores| Brokers {
                cores,
                mb_per_s_per_core: rate(flow.acked_bytes) / 1e6 / cores,
                cpu_us_per_produce: cores * 1e6 / rate(flow.produce_requests),
                rss_mb: peak(|second| second.broker_rss_bytes),
            }),
            sealing: unsealed().flatten().last().map(|last| Sealing {
                first_half_peak_mb: unsealed().take(half).flatten().max().map(megabytes),
                second_half_peak_mb: unsealed().skip(half).flatten().max().map(megabytes),
                last_mb: megabytes(last),
            }),
            bucket: outcome.bucket.clone(),
            bucket_cores: mean(|second| second.bucket_cores),
            ack_ms: tally.ack.millis(),
            end_to_end_ms: tally.end_to_end.millis(),
            longest_gap_ms: tally.longest_gap.as_secs_f64() * 1e3,
            check: Check::new(outcome),
        }
    }
}

impl Check {
    fn new(outcome: &Outcome) -> Check {
        let layout = Layout::new(&outcome.workload, &outcome.run_id);
        let tails = || layout.groups.iter().filter(|group| group.class.replay.is_none());
        let verdict = if outcome.is_whole() {
            let duties =
                tails().flat_map(|g| layout.partitions_of(g).map(|partition| (g.no, partition)));
            outcome.evidence.judge(outcome.block_size(), duties)
        } else {
            Verdict { violations: outcome.evidence.violations.clone(), ..Verdict::default() }
        };
        let result = if !verdict.violations.is_empty() {
            Finding::Violated
        } else if !outcome.is_whole() {
            Finding::AwaitsMerge
        } else if tails().count() == 0 {
            Finding::NotRead
        } else if verdict.unread > 0 || verdict.matched == 0 {
            Finding::Incomplete
        } else {
            Finding::Passed
        };
        let topics = &layout.topics;
        let describe = |&Violation { partition, offset, wrong }: &Violation| {
            let (name, index) = (topics.name(topics.topic(partition)), topics.index(partition));
            format!("{name}/{index} at offset {}: {wrong}", offset.0)
        };
        Check { result, violations: verdict.violations.iter().map(describe).collect(), verdict }
    }

    pub fn as_result(&self) -> Result<()> {
        let Verdict { matched, unread, .. } = self.verdict;
        match self.result {
            Finding::Violated => bail!("the cluster gave a wrong answer: {}", self.violations[0]),
            Finding::Incomplete => bail!(
                "{matched} acknowledged records were read back and {unread} were not, so the run \
                 proves nothing; see that the cluster is up, or allow a longer --drain"
            ),
            Finding::Passed | Finding::AwaitsMerge | Finding::NotRead => Ok(()),
        }
    }
}
