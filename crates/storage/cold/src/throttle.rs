//! How fast GETs may start, how many may run, and when a slow one deserves a second.

use std::time::Duration;

use tokio::time::Instant;
use weir_index::{BucketError, ReadFailure};

use crate::ColdConfig;
use crate::retry::TIMEOUT;

/// Bandwidth that went unused is kept this long, so that a late timer loses none.
const BURST: Duration = Duration::from_millis(50);
/// The share of GETs that count as slow, and of bytes that hedges may add.
const SLOW_SHARE: f64 = 0.05;
const MOST_HEDGE_CREDIT: f64 = (16 << 20) as f64;
const EARLIEST_HEDGE: Duration = Duration::from_millis(20);
/// A bucket that is slow for another reason is still asked this much at once.
const NARROWEST_WINDOW: usize = 8;
/// Each SlowDown narrows the window, and each answer widens it. The two balance when one GET in nine is refused.
/// Larger steps swing wildly if the bucket counts requests by the second, and refuses them in bursts.
const NARROWS_BY: f64 = 1.0 / 4.0;
const WIDENS_BY: f64 = 1.0 / 32.0;
/// More than one, so that a GET that hangs does not stop all others.
const FEWEST_ALLOWED: f64 = 2.0;
/// Even so few are too many for a quick bucket with a low limit. So the window narrows on below them,
/// and each such step makes a refused GET rest longer.
const REST_FOR_A_STEP: Duration = Duration::from_millis(500);

/// So many successes in a row. A bucket with a low limit on requests refuses one sooner.
const PROVEN_BY: usize = 512;

pub(crate) struct Throttle {
    bytes_per_s: Option<u64>,
    /// When the GETs made so far will have been paid for.
    paid_at: Instant,
    /// Follows the latency that `SLOW_SHARE` of GETs exceed.
    patience: Duration,
    hedge_credit: f64,
    /// How many blocks may be fetched at once, and the most that it grows to.
    window: usize,
    widest_window: usize,
    /// How many GETs the bucket takes at once. `None` until it says SlowDown, and once that is past.
    allowed: Option<f64>,
    /// How many GETs in a row have succeeded.
    successes: usize,
}

impl Throttle {
    pub fn new(config: &ColdConfig, now: Instant) -> Self {
        Self {
            bytes_per_s: config.bytes_per_s,
            paid_at: now,
            patience: Duration::from_millis(150),
            hedge_credit: 0.0,
            window: config.downloads,
            widest_window: config.downloads,
            allowed: None,
            successes: 0,
        }
    }

    pub fn window(&self) -> usize {
        self.window.min(self.allowed())
    }

    /// How many small GETs may run beside a window that is wide open. Once the bucket has proved itself, each
    /// success earns one, as in TCP's slow start.
    pub fn earned_beside_the_window(&self) -> usize {
        self.successes.saturating_sub(PROVEN_BY)
    }

    pub fn allowed(&self) -> usize {
        self.allowed.map_or(usize::MAX, |it| it.max(FEWEST_ALLOWED) as usize)
    }

    /// A refused GET keeps its place in the window while it pauses, so a narrower window asks less often.
    /// Gives the time that the GET must add to that pause.
    pub fn note_outcome(&mut self, failure: Option<&ReadFailure>) -> Duration {
        self.successes = if failure.is_none() { self.successes + 1 } else { 0 };
        let widest = self.widest_window as f64;
        self.allowed = match failure {
            None => self.allowed.map(|it| it + WIDENS_BY).filter(|&it| it < widest),
            Some(ReadFailure::Bucket(_, BucketError::Throttled)) => {
                self.hedge_credit = 0.0;
                Some((self.allowed.unwrap_or(widest) - NARROWS_BY).max(0.0))
            }
            Some(_) => self.allowed,
        };
        let below = failure.and(self.allowed).map_or(0.0, |it| (FEWEST_ALLOWED - it).max(0.0));
        REST_FOR_A_STEP.mul_f64(below)
    }

    /// GETs share the link, so the more there are, the longer each takes. Left alone on a slow one they
    /// would all run out of time together, and so would their retries.
    pub fn note_duration(&mut self, took: Duration) {
        let window = if took > TIMEOUT / 4 { self.window * 7 / 8 } else { self.window + 1 };
        self.window = window.max(NARROWEST_WINDOW).min(self.widest_window);
    }

    /// No new GET starts before this.
    pub fn opens_at(&self) -> Instant {
        self.paid_at
    }

    pub fn charge(&mut self, now: Instant, bytes: u64) {
        if let Some(rate) = self.bytes_per_s {
            let unused = now.saturating_duration_since(self.paid_at).saturating_sub(BURST);
            self.paid_at += unused + Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
        }
    }

    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// The steps up and down are in the ratio that balances at the percentile wanted.
    pub fn note_answer(&mut self, bytes: u64, latency: Duration) {
        let step = if latency > self.patience { 1.0 - SLOW_SHARE } else { -SLOW_SHARE };
        self.patience = self.patience.mul_f64(1.0 + step / 10.0).max(EARLIEST_HEDGE);
        self.hedge_credit = (self.hedge_credit + bytes as f64 * SLOW_SHARE).min(MOST_HEDGE_CREDIT);
    }

    /// Credit is earned by answers, so a bucket that is slow for all is not asked twice as much.
    /// At the bandwidth cap a hedge would only take another consumer's turn.
    pub fn allows_hedge(&mut self, now: Instant, bytes: u64) -> bool {
        let is_allowed = self.hedge_credit >= bytes as f64 && self.paid_at <= now;
        if is_allowed {
            self.hedge_credit -= bytes as f64;
        }
        is_allowed
    }
}
