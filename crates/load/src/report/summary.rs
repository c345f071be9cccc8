//! The report as text. The figures that matter most come last, where `tail` finds them.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use super::{Finding, Report};
use crate::tally::Percentiles;

const VIOLATIONS_SHOWN: usize = 10;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let mut row = |name: &str, text: String| writeln!(f, "{name:<11}{text}");
        let Report { workload, scale, run_id, warmup_s, duration_s, generator, .. } = self;
        row(
            "workload",
            format!("{workload} x{scale}, {duration_s} s after {warmup_s} s, run {run_id}"),
        )?;
        for violation in self.check.violations.iter().take(VIOLATIONS_SHOWN) {
            row("VIOLATION", violation.clone())?;
        }
        row("retries", causes(&self.retries))?;
        row("errors", format!("{}; {} records shed", causes(&self.errors), self.shed_records))?;
        let (cores, rss) = (figure(generator.cores, 1), figure(generator.rss_mb, 0));
        row("generator", format!("{cores} cores, {rss} MB; lag {}", latency(generator.lag_ms)))?;
        if let Some(sealing) = &self.sealing {
            let first = figure(sealing.first_half_peak_mb, 0);
            let (second, last) = (figure(sealing.second_half_peak_mb, 0), sealing.last_mb);
            row(
                "unsealed",
                format!(
                    "peak {first} MB in the first half, {second} in the second; last {last:.0}"
                ),
            )?;
        }
        if let Some(bucket) = &self.bucket {
            let (puts, gets, cores) =
                (bucket["puts"], bucket["gets"], figure(self.bucket_cores, 1));
            let (put, got) = (bucket["put_bytes"] / 1_000_000, bucket["get_bytes"] / 1_000_000);
            row(
                "bucket",
                format!("{puts} PUTs of {put} MB, {gets} GETs of {got} MB; {cores} cores"),
            )?;
        }
        if let Some(replay) = &self.replay {
            let (rate, pace) = (replay.mb_per_s, replay.slowest_pace * 100.0);
            row(
                "replay",
                format!("{rate:.1} MB/s; the slowest group kept {pace:.0}% of its pace"),
            )?;
        }
        let Report { produce_requests_per_s: produces, fetch_requests_per_s: fetches, .. } = self;
        let batches = self.batches_per_s;
        row(
            "requests",
            format!("{produces:.0} produces/s with {batches:.0} batches/s, {fetches:.0} fetches/s"),
        )?;
        if let Some(brokers) = &self.brokers {
            let (cores, each) = (brokers.cores, brokers.mb_per_s_per_core);
            let (cpu, rss) = (brokers.cpu_us_per_produce, figure(brokers.rss_mb, 0));
            row(
                "brokers",
                format!(
                    "{cores:.2} cores, {each:.1} MB/s a core, {cpu:.1} us a produce; largest {rss} MB"
                ),
            )?;
        }
        let Report { acked_mb_per_s: acked, offered_mb_per_s: offered, .. } = self;
        let (records, read) = (self.acked_records_per_s, self.read_mb_per_s);
        row(
            "acked",
            format!("{acked:.1} of {offered:.1} MB/s, {records:.0} records/s; read {read:.1} MB/s"),
        )?;
        row("end to end", latency(self.end_to_end_ms))?;
        row("ack", format!("{}; longest gap {:.0} ms", latency(self.ack_ms), self.longest_gap_ms))?;
        row("check", self.finding())
    }
}

impl Report {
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
