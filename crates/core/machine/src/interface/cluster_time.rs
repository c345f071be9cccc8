//! The time of day, as the brokers' clocks have it together.

use weir_types::{Moment, Timestamp};

/// Where clocks differ, records are dated by the later time and expire by the earlier one. So a
/// wrong clock can only keep a record for longer.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterTime {
    /// A time that most clocks have reached.
    pub reached: Option<Timestamp>,
    /// What the middle clock showed, and when. Of two middle clocks it is the later.
    pub median: Option<(Moment, Timestamp)>,
    /// Another broker's clock is among them, or the bucket answers, which it would not to one that is far off.
    pub has_a_witness: bool,
    /// There are other brokers, but this one hears none of their clocks, as just after it has started.
    pub is_uncompared: bool,
}

impl ClusterTime {
    /// The time by which retention measures age. `None` while too few clocks are heard.
    pub fn for_expiry(self) -> Option<Timestamp> {
        self.reached
    }

    /// A time that no one clock holds back, and no jump that is still in doubt.
    pub fn at_the_latest(self) -> Option<Timestamp> {
        self.reached.and(self.median).map(|(_, median)| median)
    }

    /// For dating deletions and purging them: no time at all, if it rests on one clock alone.
    pub fn witnessed(self) -> Self {
        if self.has_a_witness { self } else { Self::default() }
    }

    /// The time to give a record, where this broker's own clock shows `wall`.
    pub fn for_records(self, now: Moment, wall: Timestamp) -> Timestamp {
        // The monotonic clock carries the median on, since the wall clock may have jumped since.
        self.median.map_or(wall, |(at, median)| wall.max(median + (now - at)))
    }
}
