//! Notices that a thread has just stood still for a moment, too short a one for `pauses`.
//!
//! The kernel dates only a socket's last bytes. A request with another behind it may so look new, though
//! it has lain there all through a pause.
//!
//! Invariant: a pause shows from its very end, whichever task runs first. A busy machine may pass for one,
//! and so does a time in which nobody watched.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::iter::zip;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep};
use weir_types::assert_ascending;

const LOOK_EVERY: Duration = Duration::from_millis(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(40);
assert_ascending!(LOOK_EVERY, SHORTEST_PAUSE);
/// A thread turns to its sockets between any two, so by then it has found what came in a pause.
const LOOKS_KEPT: usize = 5;

/// Of one thread.
pub(crate) struct ShortPauses {
    looks: Rc<RefCell<Looks>>,
    watch: RefCell<Weak<Watch>>,
}

/// Wakes its thread a hundred times a second, until it is dropped.
pub(crate) struct Watch(JoinHandle<()>);

impl ShortPauses {
    pub fn new() -> Self {
        let looks = Looks([Instant::now()].into());
        Self { looks: Rc::new(looks.into()), watch: RefCell::default() }
    }

    /// All who hold one at the same time share it.
    pub fn watch(&self) -> Rc<Watch> {
        let running = self.watch.borrow().upgrade();
        running.unwrap_or_else(|| {
            let looks = self.looks.clone();
            let watch = Rc::new(Watch(spawn_local(async move {
                loop {
                    looks.borrow_mut().add(Instant::now());
                    sleep(LOOK_EVERY).await;
                }
            })));
            self.watch.replace(Rc::downgrade(&watch));
            watch
        })
    }

    pub fn has_just_ended(&self) -> bool {
        self.looks.borrow().show_a_pause(Instant::now())
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.0.abort();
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

    #[tokio::test(start_paused = true)]
    async fn a_thread_looks_only_while_a_watch_is_held_and_the_time_between_passes_for_a_pause() {
        let test = async {
            let (pauses, a_while) = (ShortPauses::new(), Duration::from_secs(1));
            let (first, second) = (pauses.watch(), pauses.watch());
            drop(first);
            sleep(a_while).await;
            assert!(!pauses.has_just_ended());
            drop(second);
            sleep(a_while).await;
            let _again = pauses.watch();
            assert!(pauses.has_just_ended());
            sleep(a_while).await;
            assert!(!pauses.has_just_ended());
        };
        tokio::task::LocalSet::new().run_until(test).await;
    }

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
