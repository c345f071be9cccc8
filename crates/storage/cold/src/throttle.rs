//! How fast GETs may start, how many may run, and when a slow one deserves a second.
//!
//! Two things can be full. The link carries bytes, so a *window* bounds the bytes on their way, as in
//! TCP. The bucket counts requests, so their number starts low and grows while it refuses none.
//!
//! At most 1,152 run at once. There are fewer with under 720 MiB of memory or under 24,576 open files, and behind a
//! proxy, where a connection takes eight times the memory.

use std::time::Duration;

use tokio::time::Instant;
use weir_index::{BucketError, ReadFailure};

use crate::ColdConfig;
use crate::retry::TIMEOUT;

/// Bandwidth that went unused is kept this long, so that a late timer loses none.
const BURST: Duration = Duration::from_millis(50);
/// The share of GETs that count as slow, and of bytes that hedges may add.
const SLOW_SHARE: f64 = 0.05;
/// The same while there is no memory to read further ahead. Then only hedges can hide a long tail.
const SLOW_SHARE_WHEN_SHORT: f64 = 0.25;
/// A GET that has taken less than so many medians is never hedged for that reason.
const SLOW_MEDIANS: u32 = 3;
const MOST_HEDGE_CREDIT: f64 = (16 << 20) as f64;
const EARLIEST_HEDGE: Duration = Duration::from_millis(20);
/// A link of 1 MB/s carries this much before a GET runs out of time.
const FIRST_WINDOW: u64 = 16 << 20;
/// However narrow the window is. The bucket may be slow for another reason.
const FEWEST_DOWNLOADS: usize = 8;
/// Until the bucket has proved itself.
const FIRST_DOWNLOADS: usize = 128;
/// While sealing is behind, downloads get one part in so many of both limits.
const PARTS_BESIDE_SEALING: usize = 8;
/// Each SlowDown allows fewer GETs at once, and each answer more. The two balance when one GET in nine is refused.
/// Larger steps swing wildly if the bucket counts requests by the second, and refuses them in bursts.
const NARROWS_BY: f64 = 1.0 / 4.0;
const WIDENS_BY: f64 = 1.0 / 32.0;
/// More than one, so that a GET that hangs does not stop all others.
const FEWEST_ALLOWED: f64 = 2.0;
/// Even so few are too many for a quick bucket with a low limit. So the count goes on below them,
/// and each such step makes a refused GET rest longer.
const REST_FOR_A_STEP: Duration = Duration::from_millis(500);

/// So many successes. A bucket with a low limit on requests refuses one sooner.
const PROVEN_BY: usize = 512;
/// A success counts once for each such time that it took: a slow bucket is asked seldom by many GETs at once.
const USUAL_LATENCY: Duration = Duration::from_millis(50);
/// So many successes are taken back for a GET that fails. A refusal takes back all.
const FAILURE_COSTS: usize = 16;

pub(crate) struct Throttle {
    bytes_per_s: Option<u64>,
    /// When the GETs made so far will have been paid for.
    paid_at: Instant,
    /// Follows the latency that `SLOW_SHARE` of GETs exceed.
    patience: Duration,
    median: Duration,
    hedge_credit: f64,
    /// Whether reading ahead has all the memory that it may have.
    pub is_short_of_memory: bool,
    running: Downloads,
    /// How many bytes may be on their way at once.
    window: u64,
    most_downloads: usize,
    /// How many GETs the bucket takes at once. `None` until it says SlowDown, and once that is past.
    allowed: Option<f64>,
    successes: usize,
}

#[derive(Clone, Copy, Default)]
struct Downloads {
    count: usize,
    bytes: u64,
}

/// Which downloads may start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    None,
    /// The last quarter of each limit is kept for consumers that are waiting.
    ForTheWaiting,
    ForAny,
}

impl Throttle {
    pub fn new(config: &ColdConfig, now: Instant) -> Self {
        Self {
            bytes_per_s: config.bytes_per_s,
            paid_at: now,
            patience: SLOW_MEDIANS * USUAL_LATENCY,
            median: USUAL_LATENCY,
            hedge_credit: 0.0,
            is_short_of_memory: false,
            running: Downloads::default(),
            window: FIRST_WINDOW,
            most_downloads: config.downloads,
            allowed: None,
            successes: 0,
        }
    }

    pub fn room(&self, now: Instant, is_sealing_behind: bool) -> Room {
        let parts = if is_sealing_behind { PARTS_BESIDE_SEALING } else { 1 };
        let earned = FIRST_DOWNLOADS + self.successes.saturating_sub(PROVEN_BY);
        let most = (earned.min(self.most_downloads) / parts).max(1).min(self.allowed());
        let (Downloads { count, bytes }, window) = (self.running, self.window / parts as u64);
        let is_under = |most, window| count < most && (bytes < window || count < FEWEST_DOWNLOADS);
        if self.paid_at > now || !is_under(most, window) {
            Room::None
        } else if is_under(most - most / 4, window - window / 4) {
            Room::ForAny
        } else {
            Room::ForTheWaiting
        }
    }

    pub fn note_started(&mut self, now: Instant, bytes: u64) {
        self.running.count += 1;
        self.running.bytes += bytes;
        self.charge(now, bytes);
    }

    pub fn note_ended(&mut self, bytes: u64) {
        self.running.count -= 1;
        self.running.bytes -= bytes;
    }

    /// From then on each success earns one more download, as in TCP's slow start.
    pub fn has_proved_itself(&self) -> bool {
        self.successes > PROVEN_BY
    }

    pub fn allowed(&self) -> usize {
        self.allowed.map_or(usize::MAX, |it| it.max(FEWEST_ALLOWED) as usize)
    }

    /// A refused GET keeps its place while it pauses, so fewer places ask less often.
    /// Gives the time that the GET must add to that pause.
    pub fn note_outcome(&mut self, failure: Option<&ReadFailure>, took: Duration) -> Duration {
        self.successes = match failure {
            None => self.successes + (took.div_duration_f64(USUAL_LATENCY) as usize).max(1),
            Some(ReadFailure::Bucket(_, BucketError::Throttled)) => 0,
            Some(_) => self.successes.saturating_sub(FAILURE_COSTS),
        }
        .min(PROVEN_BY + self.most_downloads);
        let widest = FIRST_DOWNLOADS.min(self.most_downloads) as f64;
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
    ///
    /// A window that is not in use shows nothing of the link, and so does not grow (RFC 7661).
    pub fn note_duration(&mut self, bytes: u64, took: Duration) {
        if took > TIMEOUT / 4 {
            self.window = self.window.saturating_sub(bytes.max(self.window / 64));
        } else if self.running.bytes >= self.window / 2 {
            self.window += bytes;
        }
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
        match self.is_short_of_memory {
            true => self.patience.min(SLOW_MEDIANS * self.median).max(EARLIEST_HEDGE),
            false => self.patience,
        }
    }

    pub fn note_answer(&mut self, bytes: u64, latency: Duration) {
        self.patience = follow(self.patience, latency, SLOW_SHARE).max(EARLIEST_HEDGE);
        self.median = follow(self.median, latency, 0.5).max(EARLIEST_HEDGE / SLOW_MEDIANS);
        let share = if self.is_short_of_memory { SLOW_SHARE_WHEN_SHORT } else { SLOW_SHARE };
        self.hedge_credit = (self.hedge_credit + bytes as f64 * share).min(MOST_HEDGE_CREDIT);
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

/// Moves an estimate of the latency that this share of GETs exceed. The steps up and down are in the ratio
/// that balances there.
fn follow(estimate: Duration, latency: Duration, share: f64) -> Duration {
    let step = if latency > estimate { 1.0 - share } else { -share };
    estimate.mul_f64(1.0 + step / 10.0)
}
