//! When records fall due, and on which stream: a Poisson process that nothing can slow down.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;

use super::routes::RouteNo;
use crate::clock::{Schedule, Time};

pub struct Arrivals {
    next: Time,
    mean_gap_nanos: f64,
    /// Until then, only this share of the rate falls due.
    warmup: (Time, f64),
    /// `None` if no stream has a rate.
    streams: Option<WeightedAliasIndex<f64>>,
    random: SmallRng,
}

impl Arrivals {
    /// `rates` holds each stream's records per second. Nothing falls due until `start`.
    pub fn new(rates: Vec<f64>) -> Result<Arrivals> {
        let mean_gap_nanos = 1e9 / rates.iter().sum::<f64>();
        let streams =
            mean_gap_nanos.is_finite().then(|| WeightedAliasIndex::new(rates)).transpose()?;
        Ok(Arrivals {
            next: Time::NEVER,
            mean_gap_nanos,
            warmup: (Time(0), 1.0),
            streams,
            random: SmallRng::from_os_rng(),
        })
    }

    pub fn start(&mut self, schedule: Schedule, warmup_share: f64) {
        self.warmup = (schedule.measure_from, warmup_share);
        if self.streams.is_some() {
            self.next = schedule.start;
        }
    }

    pub fn next(&self) -> Time {
        self.next
    }

    /// The next record's time and stream, if it is due by `until`.
    pub fn take(&mut self, until: Time) -> Option<(Time, RouteNo)> {
        let due = self.next;
        if due > until {
            return None;
        }
        let share = if due < self.warmup.0 { self.warmup.1 } else { 1.0 };
        let gap = self.mean_gap_nanos / share * self.random.sample::<f64, _>(Exp1);
        self.next = due + Duration::from_nanos((gap + 0.5) as u64);
        Some((due, RouteNo(self.random.sample(self.streams.as_ref()?) as u32)))
    }

    /// The random length of a spell that lasts `mean` on average.
    pub fn spell(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(self.random.sample(Exp1))
    }
}
