//! Notices that a thread has just stood still for a moment, too short a one for `pauses`.
//!
//! The kernel dates only a socket's last bytes. A request with another behind it may so look new, though
//! it has lain there all through a pause.
//!
//! Invariant: a pause shows from its very end, whichever task runs first. A busy machine may pass for one.

use std::collections::VecDeque;
use std::iter::zip;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_types::assert_ascending;

const LOOK_EVERY: Duration = Duration::from_millis(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(40);
assert_ascending!(LOOK_EVERY, SHORTEST_PAUSE);
/// A thread turns to its sockets between any two, so by then it has found what came in a pause.
const LOOKS_KEPT: usize = 5;

#[derive(Clone, Default)]
pub(crate) struct ShortPauses(Arc<Mutex<Looks>>);

impl ShortPauses {
    /// Watches the thread that runs it.
    pub async fn watch(self) {
        loop {
            self.0.lock().expect("a panic ends the process").add(Instant::now());
            sleep(LOOK_EVERY).await;
        }
    }

    pub fn has_just_ended(&self) -> bool {
        self.0.lock().expect("a panic ends the process").show_a_pause(Instant::now())
    }
}

#[derive(Default)]
struct Looks(VecDeque<Instant>);

impl Looks {
    fn add(&mut self, now: Instant) {
        if self.0.len() == LOOKS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(now);
    }

    fn show_a_pause(&self, now: Instant) -> bool {
        let ends = self.0.iter().skip(1).copied().chain([now]);
        zip(&self.0, ends).any(|(&at, end)| end - at > SHORTEST_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_pause_shows_at_once_and_for_a_few_looks() {
        let (start, mut looks) = (Instant::now(), Looks::default());
        let shown = [0, 10, 140, 150, 900, 910, 920, 930, 940, 950].map(|millis| {
            let now = start + Duration::from_millis(millis);
            let shows = looks.show_a_pause(now);
            looks.add(now);
            u8::from(shows)
        });
        assert_eq!(shown, [0, 0, 1, 1, 1, 1, 1, 1, 1, 0]);
    }
}
