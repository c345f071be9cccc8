//! Counts durations, in the form that Prometheus takes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// One for each of `BOUNDS_US`, and a last one for all that took longer.
    pub counts: [u64; Histogram::BOUNDS_US.len() + 1],
    pub seconds: f64,
}

impl Histogram {
    /// Closest together below 20 ms, the target for an acknowledgement.
    pub const BOUNDS_US: [u64; 23] = [
        100, 250, 500, 750, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 7_500, 10_000, 15_000,
        20_000, 30_000, 50_000, 75_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000, 5_000_000,
    ];

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn add(&mut self, other: Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.seconds += other.seconds;
    }

    pub fn record(&mut self, took: Duration, weight: u64) {
        let place = Self::BOUNDS_US.partition_point(|&bound| Duration::from_micros(bound) < took);
        self.counts[place] += weight;
        self.seconds += took.as_secs_f64() * weight as f64;
    }
}
