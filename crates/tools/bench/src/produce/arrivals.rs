//! When records fall due, and on which stream: a Poisson process that nothing can slow down.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;

use super::routes::RouteNo;
use crate::clock::Time;

pub struct Arrivals {
    pub next: Time,
    mean_gap_nanos: f64,
    streams: WeightedAliasIndex<f64>,
    random: SmallRng,
}

impl Arrivals {
    /// `rates` holds each stream's records per second. Nothing falls due until `next` is set.
    pub fn new(rates: Vec<f64>) -> Result<Arrivals> {
        let mean_gap_nanos = 1e9 / rates.iter().sum::<f64>();
        let streams = WeightedAliasIndex::new(rates)?;
        Ok(Arrivals { next: Time::NEVER, mean_gap_nanos, streams, random: SmallRng::from_os_rng() })
    }

    /// The next record's time and stream, if it is due by `until`.
    pub fn take(&mut self, until: Time) -> Option<(Time, RouteNo)> {
        let due = self.next;
        if due > until {
            return None;
        }
        let gap = self.mean_gap_nanos * self.random.sample::<f64, _>(Exp1);
        self.next = due + Duration::from_nanos((gap + 0.5) as u64);
        Some((due, RouteNo(self.random.sample(&self.streams) as u32)))
    }

    /// The random length of a spell that lasts `mean` on average.
    pub fn spell(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(self.random.sample(Exp1))
    }
}
