//! The time of day, as the brokers' clocks have it together.

use std::time::Duration;

use weir_types::{Moment, Timestamp};

/// Where clocks differ, records are dated by the later time and expire by the earlier one. So a
/// wrong clock can only keep a record for longer.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterTime {
    /// A time that most clocks have reached.
    pub reached: Option<Timestamp>,
    /// This broker's own time, without any jump or stop that is in doubt. Its next process goes on from it.
    pub reached_here: Option<Timestamp>,
    /// What the middle clock showed, and when. Of two middle clocks it is the later.
    pub median: Option<(Moment, Timestamp)>,
    /// How far that is ahead of what most clocks show now, if they are far apart. Either may be the true time.
    pub may_be_ahead_by: Duration,
    /// The time that overrules a clock which is far ahead of it, if most clocks or the bucket vouch for one.
    pub sound: Option<(Moment, Timestamp)>,
    /// Another broker's clock agrees, or the bucket answers, which it would not to one that is far off.
    pub has_a_witness: bool,
    /// There are other brokers, but this one hears none of their clocks, as just after it has started.
    pub is_uncompared: bool,
    /// The bucket refuses the only time that this broker knows, so it can date no record.
    pub is_unknown: bool,
}

impl ClusterTime {
    /// Of two clocks that differ by this much, one is wrong.
    pub const FAR_APART: Duration = Duration::from_secs(60);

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
        let latest = self.median.map_or(wall, |(at, median)| wall.max(median + (now - at)));
        let sound = self.sound.map(|(at, sound)| sound + (now - at));
        sound.filter(|&it| it + Self::FAR_APART <= latest).unwrap_or(latest)
    }

    /// How far ahead a `date` from [`Self::for_records`] may be. It may be behind the median already.
    pub fn doubt_of(self, date: Timestamp) -> Duration {
        let behind = self.median.map_or(0, |(_, median)| median.0.saturating_sub(date.0).max(0));
        self.may_be_ahead_by.saturating_sub(Duration::from_millis(behind as u64))
    }
}
