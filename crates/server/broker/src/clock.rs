//! The real clocks, read as the state machines' plain numbers.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use weir_types::{Moment, Timestamp};

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    start: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { start: Instant::now() }
    }

    pub fn now(self) -> Moment {
        Moment::START + self.start.elapsed()
    }

    /// Just before a moment that has passed, however long the thread has stood still since.
    pub fn wall_before(self, moment: Moment) -> Timestamp {
        // This span is cut to whole milliseconds, and so is the one that a seal counts back.
        wall() - (self.now() - moment + Duration::from_millis(2))
    }

    pub fn moment(self, at: Instant) -> Moment {
        Moment::START + at.duration_since(self.start)
    }

    pub fn instant(self, moment: Moment) -> Instant {
        self.start + (moment - Moment::START)
    }
}

pub(crate) fn wall() -> Timestamp {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Timestamp(since_1970.as_millis() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_that_stood_still_is_dated_by_its_beginning() {
        let clock = Clock::start();
        let (began, soon_after) = (clock.now(), wall());
        std::thread::sleep(Duration::from_millis(20));
        assert!(clock.wall_before(began) <= soon_after);
    }
}
