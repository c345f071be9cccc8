//! The ways in which the local bucket can be told to misbehave, and the dice that decide when.

use std::str::FromStr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hyper::{Method, Uri};
use rand::seq::IteratorRandom;
use rand_distr::{Distribution, LogNormal};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::odd_answers::OddAnswer;

const MAX_LATENCY_MS: f64 = 3_600_000.0;
/// A capped PUT looks again this often, so that lifting the cap frees it at once.
const LONGEST_PAUSE_S: f64 = 0.05;
/// A capped PUT is charged this much at a time, since nobody waits for its last overdraft.
const PACED_BYTES: usize = 64 << 10;

/// What goes wrong. The default is nothing; each rate is a share of requests, from 0 to 1.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Delay each request by a log-normal time with this median and 99th percentile
    #[arg(long, value_name = "P50,P99")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub latency_ms: Option<Latency>,
    /// Take in no more than this, over all PUTs together
    #[arg(long, value_name = "MB")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub put_mb_per_s: Option<f64>,
    /// Answer 503 SlowDown to requests over this rate
    #[arg(long, value_name = "N")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requests_per_s: Option<f64>,
    /// The share of requests that do nothing and answer 500
    #[arg(long, value_name = "RATE", default_value_t)]
    pub error_rate: f64,
    /// The share of requests that do their work and answer 500
    #[arg(long, value_name = "RATE", default_value_t)]
    pub lost_reply_rate: f64,
    /// The share of PUTs that answer 500 and land seconds later
    #[arg(long, value_name = "RATE", default_value_t)]
    pub late_put_rate: f64,
    /// The share of GETs that come back with one bit flipped
    #[arg(long, value_name = "RATE", default_value_t)]
    pub corrupt_get_rate: f64,
    /// The share of requests that do nothing and get an answer such as a proxy might give
    #[arg(long, value_name = "RATE", default_value_t)]
    pub odd_answer_rate: f64,
    /// Which answer they get. By default one is drawn each time, from all but silence
    #[arg(long, value_name = "KIND")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub odd_answer: Option<OddAnswer>,
    /// Give odd answers only to requests whose method and URL, as in "PUT /weir/a", contain this
    #[arg(long, value_name = "TEXT")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub odd_answers_to: Option<String>,
    /// Answer 503 ServiceUnavailable to every S3 request
    #[arg(long)]
    pub down: bool,
    /// Let a create-only PUT overwrite, as some S3 look-alikes do
    #[arg(long)]
    pub ignore_create_only: bool,
}

/// Two points of a log-normal distribution, in milliseconds.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Latency {
    pub p50: f64,
    pub p99: f64,
}

impl Faults {
    pub(crate) fn odd_answer_to(&self, method: &Method, uri: &Uri) -> Option<OddAnswer> {
        let is_spared = |text: &String| !format!("{method} {uri}").contains(text);
        if !rand::random_bool(self.odd_answer_rate)
            || self.odd_answers_to.as_ref().is_some_and(is_spared)
        {
            return None;
        }
        let prompt = OddAnswer::all().iter().copied().filter(|&it| it != OddAnswer::Silence);
        self.odd_answer.or_else(|| prompt.choose(&mut rand::rng()))
    }

    fn validate(&self) -> anyhow::Result<()> {
        for (name, rate) in [
            ("error_rate", self.error_rate),
            ("lost_reply_rate", self.lost_reply_rate),
            ("late_put_rate", self.late_put_rate),
            ("corrupt_get_rate", self.corrupt_get_rate),
            ("odd_answer_rate", self.odd_answer_rate),
        ] {
            ensure!((0.0..=1.0).contains(&rate), "{name} is {rate}; give a share from 0 to 1");
        }
        for (name, cap) in
            [("put_mb_per_s", self.put_mb_per_s), ("requests_per_s", self.requests_per_s)]
        {
            let sound = cap.is_none_or(|cap| cap.is_finite() && cap > 0.0);
            ensure!(sound, "{name} must be above 0; leave it out for no cap");
        }
        if let Some(Latency { p50, p99 }) = self.latency_ms {
            let sound = 0.0 <= p50 && p50 <= p99 && p99 <= MAX_LATENCY_MS;
            ensure!(sound, "latency_ms needs 0 <= p50 <= p99 <= {MAX_LATENCY_MS}");
        }
        Ok(())
    }
}

impl Latency {
    pub(crate) fn sample(self, dice: &mut impl rand::Rng) -> Duration {
        /// A normal distribution's 99th percentile, in standard deviations.
        const Z_99: f64 = 2.326_348;
        // Zero has no logarithm; a microsecond is as good.
        let [median, tail] = [self.p50, self.p99].map(|ms| ms.max(0.001).ln());
        let ms = LogNormal::new(median, (tail - median) / Z_99).map_or(0.0, |d| d.sample(dice));
        Duration::from_secs_f64(ms.min(MAX_LATENCY_MS) / 1e3)
    }
}

impl FromStr for Latency {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (p50, p99) = text.split_once(',').context("write P50,P99, such as 50,2000")?;
        Ok(Self { p50: p50.trim().parse()?, p99: p99.trim().parse()? })
    }
}

/// Holds the faults in force, which are always valid, and enforces their caps.
#[derive(Default)]
pub(crate) struct Injector {
    in_force: Mutex<InForce>,
    /// PUTs take turns at the cap, as connections do at a link. If they raced for it, some would lose for seconds.
    put_line: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct InForce {
    faults: Faults,
    requests: Allowance,
    put_bytes: Allowance,
}

impl Injector {
    pub fn faults(&self) -> Faults {
        self.in_force().faults.clone()
    }

    pub fn replace(&self, faults: Faults) -> anyhow::Result<()> {
        faults.validate()?;
        *self.in_force() = InForce { faults, ..InForce::default() };
        Ok(())
    }

    /// Whether one more request fits under `requests_per_s`, which allows a second's burst.
    pub fn admit_request(&self) -> bool {
        let mut in_force = self.in_force();
        let Some(rate) = in_force.faults.requests_per_s else { return true };
        let balance = in_force.requests.refill(rate, rate.max(1.0));
        let admitted = *balance >= 1.0;
        if admitted {
            *balance -= 1.0;
        }
        admitted
    }

    /// Waits until `bytes` more fit under `put_mb_per_s`.
    pub async fn pace_put(&self, bytes: usize) {
        if self.in_force().faults.put_mb_per_s.is_none() {
            return;
        }
        for paced in (0..bytes).step_by(PACED_BYTES) {
            let _turn = self.put_line.lock().await;
            while let Some(pause) = self.charge_put(PACED_BYTES.min(bytes - paced)) {
                sleep(pause).await;
            }
        }
    }

    /// A piece may overdraw the allowance, or one larger than the burst would never pass.
    fn charge_put(&self, bytes: usize) -> Option<Duration> {
        let mut in_force = self.in_force();
        let rate = in_force.faults.put_mb_per_s? * 1e6;
        let balance = in_force.put_bytes.refill(rate, rate * LONGEST_PAUSE_S);
        if *balance < 0.0 {
            return Some(Duration::from_secs_f64((-*balance / rate).min(LONGEST_PAUSE_S)));
        }
        *balance -= bytes as f64;
        None
    }

    fn in_force(&self) -> MutexGuard<'_, InForce> {
        self.in_force.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A balance that starts full and grows back at a steady rate.
#[derive(Default)]
struct Allowance {
    balance: f64,
    refilled: Option<Instant>,
}

impl Allowance {
    fn refill(&mut self, per_s: f64, full: f64) -> &mut f64 {
        let now = Instant::now();
        self.balance = match self.refilled.replace(now) {
            Some(then) => full.min(self.balance + (now - then).as_secs_f64() * per_s),
            None => full,
        };
        &mut self.balance
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn latency_has_the_percentiles_that_were_asked_for() {
        let mut dice = rand::rngs::StdRng::seed_from_u64(1);
        let latency = Latency { p50: 50.0, p99: 2000.0 };
        let mut ms: Vec<_> = (0..100_000).map(|_| latency.sample(&mut dice).as_millis()).collect();
        ms.sort();
        assert!((47..53).contains(&ms[50_000]), "p50 is {}", ms[50_000]);
        assert!((1800..2200).contains(&ms[99_000]), "p99 is {}", ms[99_000]);
    }
}
