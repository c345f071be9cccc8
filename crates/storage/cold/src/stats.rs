//! Counters, and the objects that consumers have lately found missing or damaged.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;
use weir_index::ReadFailure;

/// A consumer that is stuck on an object asks for it every second or so, which keeps the alarm up.
/// After a passing fault, it lasts long enough for a monitor to see it, and then lets `weir status --wait` go.
const ALARM_LASTS: Duration = Duration::from_secs(60);
/// Several, so that reads which deletion has overtaken do not hide an object that is lost.
const FAILURES_KEPT: usize = 64;
/// A replay is starved once it has lacked memory for this long, and no longer once it has had it for twice that.
pub(crate) const STARVED_AFTER: Duration = Duration::from_secs(5);

/// Totals since the start, except where a field says "now".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ColdStats {
    pub served_bytes: u64,
    /// GETs of records, retries and hedges included.
    pub gets: u64,
    pub get_bytes: u64,
    pub hedges: u64,
    pub retries: u64,
    /// Pages of the index that were not in the cache.
    pub page_reads: u64,
    pub failed_reads: u64,
    /// Now: cached, on its way, or held by a response.
    pub memory_bytes: u64,
    /// Now, to within a second: partitions being read, summed over consumers.
    pub cursors: u64,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Relaxed);
    }

    pub fn set(&self, count: u64) {
        self.0.store(count, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct ColdMetrics {
    pub served_bytes: Counter,
    pub gets: Counter,
    pub get_bytes: Counter,
    pub hedges: Counter,
    pub retries: Counter,
    pub failed_reads: Counter,
    pub cursors: Counter,
    pub cursor_bytes: Counter,
    /// The newest first.
    damage: Mutex<VecDeque<(Instant, ReadFailure)>>,
    /// When reads first lacked memory, and when they last did.
    shortage: Mutex<Option<(Instant, Instant)>>,
}

impl ColdMetrics {
    /// Only for failures that a consumer met. Reading ahead may run into what has expired.
    pub fn note_failure(&self, now: Instant, failure: &ReadFailure) {
        match failure {
            ReadFailure::Missing(_) | ReadFailure::Corrupt(_) | ReadFailure::Unreadable(..) => {
                // Whoever holds the lock, the consumer will be back to raise the alarm again.
                if let Ok(mut damage) = self.damage.try_lock() {
                    damage.retain(|(_, earlier)| earlier != failure);
                    damage.push_front((now, failure.clone()));
                    damage.truncate(FAILURES_KEPT);
                }
            }
            ReadFailure::Bucket(..) | ReadFailure::Released(..) => {}
        }
    }

    /// A read was refused for want of memory, or has long been waiting for it.
    pub fn note_shortage(&self, now: Instant) {
        // Whoever holds the lock, a shortage that matters will be noted again.
        if let Ok(mut shortage) = self.shortage.try_lock() {
            let lasting = shortage.filter(|&(_, last)| now - last < 2 * STARVED_AFTER);
            *shortage = Some((lasting.map_or(now, |(since, _)| since), now));
        }
    }

    pub fn is_starved(&self, now: Instant) -> bool {
        let shortage = *self.shortage.lock().unwrap_or_else(PoisonError::into_inner);
        shortage.is_some_and(|(since, last)| {
            last - since >= STARVED_AFTER && now - last < 2 * STARVED_AFTER
        })
    }

    pub fn failures(&self, now: Instant) -> Vec<ReadFailure> {
        let damage = self.damage.lock().unwrap_or_else(PoisonError::into_inner);
        let recent = damage.iter().filter(|(at, _)| now - *at < ALARM_LASTS);
        recent.map(|(_, failure)| failure.clone()).collect()
    }
}
