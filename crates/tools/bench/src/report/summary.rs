//! The report as text. The figures that matter most come last, where `tail` finds them.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use super::{Brokers, Finding, Generator, Replay, Report, Sealing};
use crate::data::Data;
use crate::tally::Percentiles;

const VIOLATIONS_SHOWN: usize = 10;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let mut row = |name: &str, text: String| writeln!(f, "{name:<11}{text}");
        row("workload", self.what_ran())?;
        for violation in self.check.violations.iter().take(VIOLATIONS_SHOWN) {
            row("VIOLATION", violation.clone())?;
        }
        row("retries", causes(&self.retries))?;
        row("errors", format!("{}; {} records shed", causes(&self.errors), self.shed_records))?;
        row("generator", self.generator.in_words())?;
        if let Some(sealing) = &self.sealing {
            row("unsealed", sealing.in_words())?;
        }
        if let Some(counts) = &self.bucket {
            row("bucket", bucket(counts, self.bucket_cores))?;
        }
        if let Some(replay) = &self.replay {
            row("replay", replay.in_words())?;
        }
        if let Some(share) = self.share_across_racks {
            row("racks", format!("{:.2}% of fetched bytes came from another rack", share * 100.0))?;
        }
        if let Some(share) = self.produced_share_across_racks {
            row("racks", format!("{:.2}% of produced bytes went to another rack", share * 100.0))?;
        }
        row("requests", self.requests())?;
        if let Some(brokers) = &self.brokers {
            row("brokers", brokers.in_words())?;
        }
        row("acked", self.throughput())?;
        row("unsent", latency(self.unsent_ms))?;
        row("round trip", latency(self.round_trip_ms))?;
        row("end to end", latency(self.end_to_end_ms))?;
        row("ack", format!("{}; longest gap {:.0} ms", latency(self.ack_ms), self.longest_gap_ms))?;
        row("check", self.finding())
    }
}

impl Report {
    fn what_ran(&self) -> String {
        let Report { workload, scale, run_id, warmup_s, duration_s, .. } = self;
        let data = if self.data == Data::Events { " with events" } else { "" };
        format!("{workload}{data} x{scale}, {duration_s} s after {warmup_s} s, run {run_id}")
    }

    fn requests(&self) -> String {
        let produces = self.produce_requests_per_s;
        let batches = self.batches_per_s;
        let fetches = self.fetch_requests_per_s;
        format!("{produces:.0} produces/s with {batches:.0} batches/s, {fetches:.0} fetches/s")
    }

    fn throughput(&self) -> String {
        let (acked, offered) = (self.acked_mb_per_s, self.offered_mb_per_s);
        let records = self.acked_records_per_s;
        let read = self.read_mb_per_s;
        format!("{acked:.1} of {offered:.1} MB/s, {records:.0} records/s; read {read:.1} MB/s")
    }

    fn finding(&self) -> String {
        let verdict = &self.check.verdict;
        match self.check.result {
            Finding::Passed if verdict.beside_doubt > 0 => format!(
                "passed: {} records matched; {} more lay beside records in doubt",
                verdict.matched, verdict.beside_doubt
            ),
            Finding::Passed => format!("passed: {} records matched", verdict.matched),
            Finding::Violated => format!("FAILED: {} violations", self.check.violations.len()),
            Finding::Incomplete => {
                format!("FAILED: {} records matched, {} unread", verdict.matched, verdict.unread)
            }
            Finding::AwaitsMerge => "nothing wrong in this part; merge the parts to finish".into(),
            Finding::NotRead => "none: nothing was read back".into(),
        }
    }
}

impl Generator {
    fn in_words(&self) -> String {
        let cores = figure(self.cores, 1);
        let rss = figure(self.rss_mb, 0);
        format!("{cores} cores, {rss} MB; lag {}", latency(self.lag_ms))
    }
}

impl Sealing {
    fn in_words(&self) -> String {
        let first = figure(self.first_half_peak_mb, 0);
        let second = figure(self.second_half_peak_mb, 0);
        let last = self.last_mb;
        format!("peak {first} MB in the first half, {second} in the second; last {last:.0}")
    }
}

impl Replay {
    fn in_words(&self) -> String {
        let pace = self.slowest_pace * 100.0;
        format!("{:.1} MB/s; the slowest group kept {pace:.0}% of its pace", self.mb_per_s)
    }
}

impl Brokers {
    fn in_words(&self) -> String {
        let Brokers { cores, mb_per_s_per_core: each, cpu_us_per_produce: cpu, rss_mb } = self;
        let rss = figure(*rss_mb, 0);
        format!("{cores:.2} cores, {each:.1} MB/s a core, {cpu:.1} us a produce; largest {rss} MB")
    }
}

fn bucket(counts: &BTreeMap<String, u64>, cores: Option<f64>) -> String {
    let (puts, gets) = (counts["puts"], counts["gets"]);
    let (put, got) = (counts["put_bytes"] / 1_000_000, counts["get_bytes"] / 1_000_000);
    format!("{puts} PUTs of {put} MB, {gets} GETs of {got} MB; {} cores", figure(cores, 1))
}

fn latency(ms: Option<Percentiles>) -> String {
    ms.map_or("not measured".into(), |Percentiles { p50, p99, p999, max }| {
        format!("p50 {p50:.2}  p99 {p99:.2}  p99.9 {p999:.2}  max {max:.2} ms")
    })
}

fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("?".into(), |value| format!("{value:.decimals$}"))
}

fn causes(counts: &BTreeMap<String, u64>) -> String {
    let each: Vec<_> = counts.iter().map(|(cause, count)| format!("{cause} x{count}")).collect();
    if each.is_empty() { "none".into() } else { each.join(", ") }
}
