//! The evidence against one peer: it gathers in the ticks in which the peer is late, and leaks away
//! in the others.
//!
//! The worse the delay, the sooner there is enough. A stall takes about 400 ms, as an election
//! timeout does, and a delay that is just over the limit takes over a second. One hiccup is never enough.

use std::time::Duration;

/// For a late tick, and again for each doubling of the delay beyond the limit.
const LATE: u32 = 10;
/// More for the first of a run of late ticks. Lost packets show as many short runs.
const RELAPSE: u32 = 30;
const LEAK: u32 = 1;
const ENOUGH: u32 = 280;
/// So many ticks on time wipe the slate.
const CLEARED_AFTER: u32 = 40;

#[derive(Default)]
pub(crate) struct SlowScore {
    evidence: u32,
    ticks_on_time: u32,
    is_suspect: bool,
}

impl SlowScore {
    /// Call once in each tick. Returns whether the peer was late.
    pub fn weigh(&mut self, delay: Duration, limit: Duration) -> bool {
        if delay <= limit {
            self.evidence = self.evidence.saturating_sub(LEAK);
            self.ticks_on_time += 1;
            if self.ticks_on_time >= CLEARED_AFTER {
                *self = Self { ticks_on_time: CLEARED_AFTER, ..Self::default() };
            }
            return false;
        }
        let doublings = (delay.as_micros() / limit.as_micros().max(1)).max(1).ilog2().min(5);
        let relapse = if std::mem::take(&mut self.ticks_on_time) > 0 { RELAPSE } else { 0 };
        self.evidence = ENOUGH.min(self.evidence + LATE * (1 + doublings) + relapse);
        self.is_suspect |= self.evidence == ENOUGH;
        true
    }

    pub fn is_suspect(&self) -> bool {
        self.is_suspect
    }
}
