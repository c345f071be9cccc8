//! Wall-clock time that never steps, so that a record's stamp means the same in every process.

use std::ops::{Add, Sub};
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

/// Nanoseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Time = Time(u64::MAX);

    pub fn now() -> Time {
        static ORIGIN: LazyLock<(Time, Instant)> = LazyLock::new(|| {
            (Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now())
        });
        let (wall, monotonic) = *ORIGIN;
        wall + monotonic.elapsed()
    }

    /// As a Kafka timestamp.
    pub fn millis(self) -> i64 {
        (self.0 / 1_000_000) as i64
    }

    pub async fn reached(self) {
        tokio::time::sleep(self - Time::now()).await;
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is later, as another machine's stamp can be.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// When a run offers load, and the part of that which it measures.
#[derive(Clone, Copy)]
pub struct Schedule {
    pub start: Time,
    pub measure_from: Time,
    pub stop: Time,
    /// When producers give up on records that are still unacknowledged.
    pub give_up: Time,
}
