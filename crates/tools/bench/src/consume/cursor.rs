//! Where a member is in one partition, and how fast a replaying member may go.

use std::time::Duration;

use crate::check::{Offset, Reading};
use crate::clock::{Schedule, Time};
use crate::layout::Group;

/// Replaying groups start over this long, as they would not all start in the same instant.
const STAGGER: Duration = Duration::from_secs(5);

pub struct Cursor {
    pub reading: Reading,
    /// Records below this were delivered before a rebalance. They are checked again, not timed.
    pub fresh_from: Offset,
    /// How far into the partition's history it has read.
    pub reached: Time,
    /// It met a violation, and there is no right way to go on from there.
    pub is_stuck: bool,
}

impl Cursor {
    pub fn new(reading: Reading, fresh_from: Offset) -> Cursor {
        Cursor { reading, fresh_from, reached: Time(0), is_stuck: false }
    }

    /// The next offset to fetch.
    pub fn next(&self) -> Offset {
        self.reading.stretch.end
    }
}

/// A replaying member's clock, which runs through history faster than time passes. A partition
/// that has been read past it is paused.
#[derive(Clone, Copy)]
pub struct Pace {
    pub begins: Time,
    pub ends: Time,
    pub seek: Time,
    speed: f64,
}

impl Pace {
    pub fn of(group: &Group, schedule: Schedule) -> Option<Pace> {
        let replay = group.class.replay?;
        let first_begins = (schedule.measure_from + replay.after).min(schedule.stop);
        let ends = replay.lasts.map_or(schedule.stop, |it| schedule.stop.min(first_begins + it));
        let written = first_begins - schedule.start;
        let history = replay.history.map_or(written, |history| history.min(written));
        let oldest = schedule.start + (written - history);
        let stagger = STAGGER.min((ends - first_begins) / 10);
        Some(Pace {
            begins: first_begins + stagger.mul_f64(group.place),
            ends,
            seek: oldest + history.mul_f64(replay.seek_within * group.place),
            speed: replay.pace,
        })
    }

    pub fn target(&self, now: Time) -> Time {
        now.min(self.seek + (now - self.begins).mul_f64(self.speed))
    }

    /// The share of the history up to the target that a cursor has covered.
    pub fn kept(&self, cursor: &Cursor, now: Time) -> f64 {
        let target = self.target(now);
        if cursor.reached >= target {
            return 1.0;
        }
        (cursor.reached - self.seek).div_duration_f64(target - self.seek)
    }
}
