//! All that a run, or a part of one, measured and saw. The outcomes of parts merge into the whole.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::args::Args;
use crate::check::{BlockSize, Evidence};
use crate::tally::{Flow, Percentiles, Tally};
use crate::workload::Workload;

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub name: String,
    pub scale: f64,
    pub run_id: String,
    /// With the scale and every setting applied.
    pub workload: Workload,
    parts: BTreeSet<usize>,
    part_count: usize,
    /// Flow is of the measured seconds; timings are of those and the drain, so that the slowest
    /// records count; errors and retries are of the whole run.
    pub tally: Tally,
    pub seconds: Vec<Second>,
    /// The growth of the bucket's counters over the measured seconds.
    pub bucket: Option<BTreeMap<String, u64>>,
    pub slowest_replay: Option<f64>,
    pub evidence: Evidence,
}

/// Latencies are in milliseconds, and belong to the second in which they ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Second {
    #[serde(flatten)]
    pub flow: Flow,
    pub ack_ms: Option<Percentiles>,
    pub end_to_end_ms: Option<Percentiles>,
    pub lag_ms: Option<Percentiles>,
    pub longest_gap_ms: f64,
    pub errors: u64,
    pub broker_cores: Option<f64>,
    pub broker_rss_bytes: Option<u64>,
    pub bucket_cores: Option<f64>,
    pub generator_cores: Option<f64>,
    pub generator_rss_bytes: Option<u64>,
    pub unsealed_bytes: Option<u64>,
}

impl Outcome {
    pub fn new(args: &Args, run_id: &str, workload: Workload) -> Outcome {
        Outcome {
            name: args.workload.clone(),
            scale: args.scale,
            run_id: run_id.to_owned(),
            workload,
            parts: [args.part.map_or(0, |part| part.index)].into(),
            part_count: args.part.map_or(1, |part| part.of),
            tally: Tally::default(),
            seconds: Vec::new(),
            bucket: None,
            slowest_replay: None,
            evidence: Evidence::default(),
        }
    }

    pub fn block_size(&self) -> BlockSize {
        let seconds = (self.workload.warmup + self.workload.duration).as_secs_f64();
        BlockSize::for_run_of((self.workload.records_per_s() * seconds).round())
    }

    pub fn is_whole(&self) -> bool {
        self.parts.len() == self.part_count
    }

    pub fn measured_seconds(&self) -> impl Iterator<Item = &Second> + Clone {
        let Workload { warmup, duration, .. } = self.workload;
        self.seconds.iter().skip(warmup.as_secs() as usize).take(duration.as_secs() as usize)
    }

    /// For each measured second.
    pub fn rate(&self, count: u64) -> f64 {
        count as f64 / self.workload.duration.as_secs_f64()
    }

    /// Over the measured seconds that have a value.
    pub fn mean(&self, pick: fn(&Second) -> Option<f64>) -> Option<f64> {
        let values = self.measured_seconds().filter_map(pick);
        Some(values.clone().reduce(|a, b| a + b)? / values.count() as f64)
    }

    pub fn merge(&mut self, other: Outcome) -> Result<()> {
        ensure!(
            (&self.run_id, &self.workload, self.part_count)
                == (&other.run_id, &other.workload, other.part_count),
            "these are parts of different runs; every part needs the same id, workload and flags"
        );
        ensure!(self.parts.is_disjoint(&other.parts), "a part is given twice");
        self.parts.extend(other.parts);
        self.tally.merge(&other.tally);
        self.seconds.resize(self.seconds.len().max(other.seconds.len()), Second::default());
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(ours, theirs)| ours.merge(theirs));
        self.bucket = self.bucket.take().or(other.bucket);
        self.slowest_replay = combine(self.slowest_replay, other.slowest_replay, f64::min);
        self.evidence.merge(other.evidence);
        Ok(())
    }
}

impl Second {
    /// A second's percentiles are those of the worst part. Broker CPU adds up, so each broker must
    /// be watched by one part only.
    fn merge(&mut self, other: &Second) {
        let sum = |a, b| a + b;
        let worst = |a: Percentiles, b: Percentiles| Percentiles {
            p50: a.p50.max(b.p50),
            p99: a.p99.max(b.p99),
            p999: a.p999.max(b.p999),
            max: a.max.max(b.max),
        };
        self.flow.merge(&other.flow);
        self.ack_ms = combine(self.ack_ms, other.ack_ms, worst);
        self.end_to_end_ms = combine(self.end_to_end_ms, other.end_to_end_ms, worst);
        self.lag_ms = combine(self.lag_ms, other.lag_ms, worst);
        self.longest_gap_ms = self.longest_gap_ms.max(other.longest_gap_ms);
        self.errors += other.errors;
        self.broker_cores = combine(self.broker_cores, other.broker_cores, sum);
        self.broker_rss_bytes = self.broker_rss_bytes.max(other.broker_rss_bytes);
        self.bucket_cores = self.bucket_cores.or(other.bucket_cores);
        self.generator_cores = combine(self.generator_cores, other.generator_cores, sum);
        self.generator_rss_bytes = self.generator_rss_bytes.max(other.generator_rss_bytes);
        self.unsealed_bytes = self.unsealed_bytes.max(other.unsealed_bytes);
    }
}

fn combine<T>(ours: Option<T>, theirs: Option<T>, both: impl Fn(T, T) -> T) -> Option<T> {
    ours.into_iter().chain(theirs).reduce(both)
}
