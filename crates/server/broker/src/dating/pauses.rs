//! Notices that a thread has been stopped, as by a signal or with its virtual machine.
//!
//! Invariant: whatever the thread reads just after a pause is taken to have come before it. Those
//! requests may have lain in their sockets for hours, and their clients have gone elsewhere. Only a
//! connection that is known to be newer than the pause is spared.
//!
//! A shorter pause cannot be told from a busy machine. There the kernel says when a request came: see `versions`.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};
use weir_kafka::Received;
use weir_types::{CatalogVersion, Timestamp, assert_ascending};

use crate::clock;
use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
assert_ascending!(LOOK_EVERY, SHORTEST_PAUSE);
/// Time enough to have looked into every socket.
const DOUBT_LASTS: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct PauseWatch(Arc<Mutex<Looks>>);

impl PauseWatch {
    /// Watches the runtime whose sockets it is for.
    pub fn start(runtime: &Handle, node: NodeHandle) -> Self {
        let last = Look::now(node.view().catalog.version());
        let watch = Self(Arc::new(Mutex::new(Looks { last, doubt: None })));
        let looker = watch.clone();
        runtime.spawn(async move {
            loop {
                sleep(LOOK_EVERY).await;
                looker.received(node.view().catalog.version(), None);
            }
        });
        watch
    }

    /// For a request that is found now, when the catalog has this version.
    pub fn received(&self, version: CatalogVersion, not_before: Option<Instant>) -> Received {
        self.0.lock().expect("a panic ends the process").add(Look::now(version), not_before)
    }
}

#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    /// The other clock stands still while a machine is suspended.
    wall: Timestamp,
    version: CatalogVersion,
}

impl Look {
    fn now(version: CatalogVersion) -> Self {
        Self { at: Instant::now(), wall: clock::wall(), version }
    }
}

struct Looks {
    last: Look,
    /// The version before the pause, and when the pause was noticed.
    doubt: Option<(CatalogVersion, Instant)>,
}

impl Looks {
    fn add(&mut self, now: Look, not_before: Option<Instant>) -> Received {
        let last = std::mem::replace(&mut self.last, now);
        let by_wall = Duration::from_millis((now.wall.0 - last.wall.0).max(0).cast_unsigned());
        if by_wall.max(now.at - last.at) > SHORTEST_PAUSE {
            let before = self.doubt.map_or(last.version, |(before, _)| before);
            self.doubt = Some((before, now.at));
        }
        self.doubt.take_if(|&mut (_, woke)| now.at >= woke + DOUBT_LASTS);
        match self.doubt.filter(|&(_, woke)| not_before <= Some(woke)) {
            Some((seen, _)) => Received { seen, at: None },
            None => Received { seen: now.version, at: Some(now.at) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_read_after_a_pause_came_before_it_by_either_clock() {
        let start = Instant::now();
        let look = |millis, wall, version| Look {
            at: start + Duration::from_millis(millis),
            wall: Timestamp(wall),
            version: CatalogVersion(version),
        };
        let mut looks = Looks { last: look(0, 0, 1), doubt: None };
        let mut add = |millis, wall, version| {
            let Received { seen, at } = looks.add(look(millis, wall, version), None);
            (seen.0, at.is_some())
        };
        assert_eq!(add(250, 250, 2), (2, true));
        assert_eq!(add(5000, 5000, 3), (2, false));
        assert_eq!(add(5500, 5500, 4), (2, false));
        assert_eq!(add(9000, 9000, 5), (2, false), "it was paused again before it had read all");
        assert_eq!(add(9900, 9900, 6), (2, false));
        assert_eq!(add(10_100, 10_100, 7), (7, true));
        assert_eq!(add(10_200, 90_000, 8), (7, false));

        let mut of_one_who_came_after = |millis| {
            looks.add(look(10_400, 90_200, 9), Some(start + Duration::from_millis(millis))).seen.0
        };
        assert_eq!((of_one_who_came_after(10_150), of_one_who_came_after(10_300)), (7, 9));
    }
}
