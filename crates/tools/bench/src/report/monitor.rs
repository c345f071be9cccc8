//! Once a second, gathers the threads' tallies, looks at the cluster, and prints a line.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anstream::eprintln;
use tokio::sync::watch;

use crate::bench::Bench;
use crate::clock::{Schedule, Time};
use crate::observe::{Observer, Sample};
use crate::outcome::{Outcome, Second};
use crate::tally::{Percentiles, Tally};

/// How long after a second's end the threads have to hand it in. A later tally joins the next.
const GRACE: Duration = Duration::from_millis(150);

pub struct Monitor {
    bench: Arc<Bench>,
    observer: Observer,
    tallies: mpsc::Receiver<Tally>,
}

impl Monitor {
    pub fn new(bench: Arc<Bench>, observer: Observer, tallies: mpsc::Receiver<Tally>) -> Monitor {
        Monitor { bench, observer, tallies }
    }

    /// Fills in `outcome`'s figures, until `is_done` says that every thread has handed in its last.
    pub async fn watch(
        &mut self,
        schedule: Schedule,
        mut is_done: watch::Receiver<bool>,
        outcome: &mut Outcome,
    ) {
        schedule.start.reached().await;
        let mut before = self.observer.sample().await;
        let mut before_at = schedule.start;
        let mut bucket_before = before.bucket.clone();
        for number in 1.. {
            let end = schedule.start + Duration::from_secs(number);
            tokio::select! {
                () = end.reached() => {}
                _ = is_done.wait_for(|done| *done), if end > schedule.stop => {}
            }
            let (was_done, now) = (*is_done.borrow(), Time::now());
            let (sample, ()) = tokio::join!(self.observer.sample(), (now + GRACE).reached());
            let tally = self.gather();
            let phase = Phase::of_second_to(end, schedule);
            phase.count(&tally, &mut outcome.tally);
            match phase {
                Phase::Warm => bucket_before = sample.bucket.clone().or(bucket_before),
                Phase::Run => {
                    if let (Some(from), Some(to)) = (&bucket_before, &sample.bucket) {
                        outcome.bucket = Some(growth(from, to));
                    }
                }
                Phase::Drain => {}
            }

            let second = second(&tally, &before, &sample, now - before_at);
            let violations = self.bench.evidence().violations.len();
            eprintln!("{number:>4}s {:<5} {}", phase.name(), line(&second, violations));
            outcome.seconds.push(second);
            before = sample;
            before_at = now;
            if was_done && end > schedule.stop {
                return;
            }
        }
    }

    /// Adds up what the threads have handed in, and passes their sums on to the evidence.
    fn gather(&self) -> Tally {
        let mut tally = Tally::default();
        for more in self.tallies.try_iter() {
            tally.merge(&more);
            self.bench.evidence().add_acked(more.acked);
        }
        tally
    }
}

#[derive(Clone, Copy)]
pub enum Phase {
    Warm,
    Run,
    Drain,
}

impl Phase {
    fn of_second_to(end: Time, schedule: Schedule) -> Phase {
        match end {
            _ if end <= schedule.measure_from => Phase::Warm,
            _ if end <= schedule.stop => Phase::Run,
            _ => Phase::Drain,
        }
    }

    /// Adds to a run's tally as much of a second's as counts in this phase.
    fn count(self, second: &Tally, run: &mut Tally) {
        match self {
            Phase::Warm => run.merge_troubles(second),
            Phase::Run => run.merge(second),
            Phase::Drain => {
                run.merge_troubles(second);
                run.merge_timings(second);
            }
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Phase::Warm => "warm",
            Phase::Run => "run",
            Phase::Drain => "drain",
        }
    }
}

fn growth(from: &BTreeMap<String, u64>, to: &BTreeMap<String, u64>) -> BTreeMap<String, u64> {
    to.iter().map(|(name, count)| (name.clone(), count.saturating_sub(from[name]))).collect()
}

fn second(tally: &Tally, before: &Sample, after: &Sample, span: Duration) -> Second {
    let cores = |cpu_s: fn(&Sample) -> Option<f64>| {
        Some((cpu_s(after)? - cpu_s(before)?) / span.as_secs_f64().max(0.01))
    };
    Second {
        flow: tally.flow,
        ack_ms: tally.ack.millis(),
        end_to_end_ms: tally.end_to_end.millis(),
        lag_ms: tally.lag.millis(),
        longest_gap_ms: tally.longest_gap.as_secs_f64() * 1e3,
        errors: tally.errors.values().sum(),
        broker_cores: cores(|sample| sample.broker_cpu_s),
        broker_rss_bytes: after.broker_rss_bytes,
        bucket_cores: cores(|sample| sample.bucket_cpu_s),
        generator_cores: cores(|sample| sample.own_cpu_s),
        generator_rss_bytes: after.own_rss_bytes,
        unsealed_bytes: after.unsealed_bytes,
    }
}

fn line(second: &Second, violations: usize) -> String {
    let megabytes = |bytes: u64| bytes as f64 / 1e6;
    let show = |ms: Option<Percentiles>, pick: fn(Percentiles) -> f64| {
        ms.map_or("-".to_owned(), |ms| format!("{:.1}", pick(ms)))
    };
    let mut line = format!(
        "{:6.1} MB/s {:>6} req/s  ack p50 {:>5} p99 {:>5}  e2e p99 {:>5}  lag p99 {} ms",
        megabytes(second.flow.acked_bytes),
        second.flow.produce_requests,
        show(second.ack_ms, |ms| ms.p50),
        show(second.ack_ms, |ms| ms.p99),
        show(second.end_to_end_ms, |ms| ms.p99),
        show(second.lag_ms, |ms| ms.p99),
    );
    let if_any = |count: u64| (count > 0).then_some(count as f64);
    let extras = [
        ("cores", second.broker_cores, 1),
        ("unsealed MB", second.unsealed_bytes.map(megabytes), 0),
        ("replay MB/s", if_any(second.flow.replayed_bytes).map(|bytes| bytes / 1e6), 0),
        ("shed", if_any(second.flow.shed_records), 0),
        ("errors", if_any(second.errors), 0),
        ("VIOLATIONS", if_any(violations as u64), 0),
    ];
    for (name, value, decimals) in extras {
        if let Some(value) = value {
            let _ = write!(line, "  {name} {value:.decimals$}");
        }
    }
    line
}
