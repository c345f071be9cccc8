//! The real clocks, read as the state machines' plain numbers.

use std::time::{Instant, SystemTime, UNIX_EPOCH};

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

    pub fn instant(self, moment: Moment) -> Instant {
        self.start + (moment - Moment::START)
    }
}

pub(crate) fn wall() -> Timestamp {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Timestamp(since_1970.as_millis() as i64)
}
