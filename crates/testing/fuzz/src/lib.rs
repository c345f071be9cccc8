//! Feeds every decoder valid inputs that have been changed a little, and then uses what it decoded.
//!
//! Checksums are repaired after the change, so these are inputs that only a bug or a forger could
//! make. None may cause a panic, a hang, or an allocation out of proportion.
//!
//! A *round* is a fresh target and up to [`ROUND`] inputs, all made from the round's number.

mod brokers;
mod meter;
mod mutation;
mod samples;
mod sealed;
mod targets;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use targets::TARGETS;

pub const ROUND: u64 = 2000;
pub static ROUND_UNDER_WAY: AtomicU64 = AtomicU64::new(0);
/// A batch may inflate to 64 MiB, in a buffer that doubles, beside zstd's window of 128 MiB.
const MOST_BYTES: usize = 320 << 20;
/// Inputs that were accepted are changed further, up to this many of them.
const MOST_KEPT: usize = 256;

pub trait Target {
    /// Valid inputs.
    fn seeds(&self) -> Vec<Vec<u8>>;

    /// Takes a descendant of the seed with that number, and says whether it got past the decoder.
    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool;

    /// Whether this panic is the broker stopping on purpose.
    fn is_deliberate(&self, _message: &str) -> bool {
        false
    }
}

pub type Start = fn(round: u64) -> Box<dyn Target>;

#[derive(Debug, Default)]
pub struct Tally {
    pub inputs: u64,
    pub accepted: u64,
    pub deliberate_stops: u64,
    pub most_bytes: usize,
    pub slowest: Duration,
    /// Each with the first round that showed it.
    pub failures: BTreeMap<String, u64>,
}

/// Runs rounds from `first_round` on, until at least that many inputs have been tried.
pub fn fuzz(start: Start, first_round: u64, inputs: u64) -> Tally {
    let mut tally = Tally::default();
    for round in first_round.. {
        if tally.inputs >= inputs {
            break;
        }
        ROUND_UNDER_WAY.store(round, Ordering::Relaxed);
        tally.play(&mut *start(round), round);
    }
    tally
}

impl Tally {
    fn play(&mut self, target: &mut dyn Target, round: u64) {
        let mut rng = SmallRng::seed_from_u64(round);
        let mut pool: Vec<_> = target.seeds().into_iter().enumerate().collect();
        let seeds = pool.len();
        for _ in 0..ROUND {
            let among = if rng.random() { seeds } else { pool.len() };
            let (seed, parent) = &pool[rng.random_range(0..among)];
            let donor = &pool[rng.random_range(0..seeds)].1;
            let (seed, input) = (*seed, mutation::mutate(&mut rng, parent, donor));

            let (began, copy) = (Instant::now(), input.clone());
            let feed = AssertUnwindSafe(|| target.feed(seed, copy));
            let (outcome, bytes) = meter::measure(|| catch_unwind(feed));
            self.inputs += 1;
            self.slowest = self.slowest.max(began.elapsed());
            self.most_bytes = self.most_bytes.max(bytes);
            if bytes > MOST_BYTES {
                self.failures.entry("too much memory".into()).or_insert(round);
            }
            match outcome {
                Ok(false) => {}
                Ok(true) => {
                    self.accepted += 1;
                    pool.extend((pool.len() < seeds + MOST_KEPT).then_some((seed, input)));
                }
                Err(panic) => {
                    let fixed = panic.downcast_ref::<&str>().map(ToString::to_string);
                    let message = fixed.or(panic.downcast_ref().cloned()).unwrap_or_default();
                    if target.is_deliberate(&message) {
                        self.deliberate_stops += 1;
                    } else {
                        self.failures.entry(message.replace(char::is_numeric, "")).or_insert(round);
                    }
                    return;
                }
            }
        }
    }
}

/// Its clock is paused, so retries and timeouts cost no time.
fn runtime() -> tokio::runtime::Runtime {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().expect("a runtime needs nothing")
}
