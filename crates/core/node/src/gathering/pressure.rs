//! Tells a broker that has too much to do from one that has met a hiccup.
//!
//! As in CoDel (Nichols and Jacobson, 2012), the sign is a queue that does not go away. A full link, a
//! full thread and a full disk all make one, so none of their capacities needs to be known.

use std::time::Duration;

/// A tick in which some batch or write waited this much longer than it would at a peer is late.
const QUEUE: Duration = Duration::from_millis(15);
/// A late tick adds its wait in units of `QUEUE`, but no more than this.
const MOST_IN_A_TICK: u32 = 4;
/// What a tick adds in which something outside the machines is saturated.
const SATURATED: u32 = 2;
/// What any other tick takes away.
const EASES_BY: u32 = 2;
/// That is 0.35 s of a long queue, or 1.4 s of a short one. A false alarm costs only what gathering gains.
const TOO_MUCH: u32 = 28;

#[derive(Default)]
pub(crate) struct Pressure {
    level: u32,
    /// Since the last tick.
    has_filled_link: bool,
    /// What the broker's threads say is nearly used up.
    pub saturated: Option<&'static str>,
}

impl Pressure {
    /// Call once in each tick, with the longest wait that a peer would have been spared.
    pub fn tick(&mut self, queueing: Duration) {
        self.has_filled_link = false;
        let late = MOST_IN_A_TICK.min(queueing.div_duration_f32(QUEUE) as u32);
        self.level = match late.max(self.saturated.map_or(0, |_| SATURATED)) {
            0 => self.level.saturating_sub(EASES_BY),
            rise => TOO_MUCH.min(self.level + rise),
        };
    }

    /// That is no hiccup, and its queue grows with every moment that the leads stay.
    pub fn link_is_full(&mut self) {
        self.has_filled_link = true;
    }

    /// Its cause, if the broker has too much to do.
    pub fn too_much(&self) -> Option<&'static str> {
        if self.has_filled_link {
            return Some("its link is full");
        }
        (self.level == TOO_MUCH).then(|| self.saturated.unwrap_or("producers wait in a queue"))
    }
}
