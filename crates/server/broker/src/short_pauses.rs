//! Notices that the process has just stood still for a moment, too short a one for `pauses`.
//!
//! The kernel dates only a socket's last bytes. A request with another behind it may so look new, though
//! it has lain there all through a pause.
//!
//! Invariant: a pause shows from its very end, whichever thread wakes first. A busy machine may pass for one.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(40);
/// By then the last bytes that came in the pause are old themselves.
const DOUBT_LASTS: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub(crate) struct ShortPauses(Arc<Mutex<Looks>>);

impl ShortPauses {
    pub async fn watch(self) {
        loop {
            self.has_just_ended();
            sleep(LOOK_EVERY).await;
        }
    }

    pub fn has_just_ended(&self) -> bool {
        self.0.lock().expect("a panic ends the process").add(Instant::now())
    }
}

#[derive(Default)]
struct Looks {
    last: Option<Instant>,
    woke_at: Option<Instant>,
}

impl Looks {
    fn add(&mut self, now: Instant) -> bool {
        if self.last.replace(now).is_some_and(|last| now - last > SHORTEST_PAUSE) {
            self.woke_at = Some(now);
        }
        self.woke_at.is_some_and(|woke_at| now - woke_at < DOUBT_LASTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_pause_shows_at_the_first_look_and_for_a_moment() {
        let (start, mut looks) = (Instant::now(), Looks::default());
        let times = [0, 10, 40, 140, 180, 220, 250].map(|it| start + Duration::from_millis(it));
        assert_eq!(times.map(|now| looks.add(now)), [false, false, false, true, true, true, false]);
    }
}
