//! When a busy shard's next entry is due.
//!
//! That is halfway between two ticks, unless the client threads say sooner that a tick's requests are
//! here ([`ShardEvent::Tick`](weir_machine::ShardEvent::Tick)).
//!
//! Invariant: while the pace stays the same, one entry falls due for each tick.

use std::time::Duration;

use weir_machine::interface::fetch_pace::next_multiple;
use weir_types::Moment;

/// After a `Tick`, its pace replaces the configured one for so long.
const HOLDS_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Pace {
    /// Of the last `Tick`, and until when it holds.
    told: (Duration, Moment),
    /// When the last entry that a `Tick` brought forward had been due.
    brought_forward: Moment,
}

impl Pace {
    pub fn tick(&mut self, now: Moment, pace: Duration, next_entry_at: &mut Moment) {
        self.told = (pace, now + HOLDS_FOR);
        if (now..now.next_tick(pace)).contains(next_entry_at) {
            self.brought_forward = std::mem::replace(next_entry_at, now);
        }
    }

    pub fn next_entry_at(&self, now: Moment, configured: Duration) -> Moment {
        let pace = if now < self.told.1 { self.told.0 } else { configured };
        next_multiple(now.max(self.brought_forward), pace, pace / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_tick_has_one_entry_whether_it_is_told_early_or_late_or_never() {
        let (mut pace, mut due, mut entries) = (Pace::default(), Moment::START, Vec::new());
        let period = Duration::from_millis(1);
        for micros in (600..6000).step_by(100) {
            let now = Moment::START + Duration::from_micros(micros);
            if [1100, 1200, 2700, 4300].contains(&micros) {
                pace.tick(now, period, &mut due);
            }
            if now >= due {
                entries.push(micros);
                due = pace.next_entry_at(now, period);
            }
        }
        assert_eq!(entries, [600, 1100, 2500, 3500, 4300, 5500]);
    }
}
