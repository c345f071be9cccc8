//! How a sender waits for less than a millisecond, which `poll` cannot.
//!
//! Invariant: a nap errs against the cluster. A record that falls due in one is sent late and
//! timed from when it was due, and an answer that arrives in one is timed at its end.

use std::time::Duration;

use crate::clock::Time;

const SHORTEST: Duration = Duration::from_micros(100);
const LONGEST: Duration = Duration::from_micros(250);
/// Waking costs as much as a request or two, so a nap is as long as it can be and still stay small
/// beside the linger that every latency includes.
const NAPS_IN_A_LINGER: u32 = 20;
const SHORTEST_POLL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct Nap(Duration);

impl Nap {
    /// For a thread whose producers have these lingers.
    pub fn within(lingers: impl Iterator<Item = Duration>) -> Nap {
        Nap((lingers.min().unwrap_or_default() / NAPS_IN_A_LINGER).clamp(SHORTEST, LONGEST))
    }

    /// Naps if something is due too soon for `poll`, and returns how long that may then wait.
    pub fn take(self, pass_began: Time, next_due: Time) -> Duration {
        let now = Time::now();
        if next_due >= now + SHORTEST_POLL {
            return SHORTEST_POLL;
        }
        std::thread::sleep(pass_began + self.0 - now);
        Duration::ZERO
    }
}
