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
use weir_types::CatalogVersion;

use crate::node_handle::NodeHandle;

const LOOK_EVERY: Duration = Duration::from_millis(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(40);
/// A thread turns to its sockets between any two, so by then it has found what came in a pause.
const LOOKS_KEPT: usize = 5;

#[derive(Clone, Default)]
pub(crate) struct ShortPauses(Arc<Mutex<Looks>>);

impl ShortPauses {
    /// Watches the thread that runs it.
    pub async fn watch(self, node: NodeHandle) {
        loop {
            // The version first, so that none from after a pause passes for one from before it.
            let version = node.view().catalog.version();
            self.0.lock().expect("a panic ends the process").add(Instant::now(), version);
            sleep(LOOK_EVERY).await;
        }
    }

    /// `None` unless one has just ended.
    pub fn version_before(&self) -> Option<CatalogVersion> {
        self.0.lock().expect("a panic ends the process").before_pause(Instant::now())
    }
}

#[derive(Default)]
struct Looks(VecDeque<(Instant, CatalogVersion)>);

impl Looks {
    fn add(&mut self, now: Instant, version: CatalogVersion) {
        if self.0.len() == LOOKS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back((now, version));
    }

    fn before_pause(&self, now: Instant) -> Option<CatalogVersion> {
        let ends = self.0.iter().skip(1).map(|&(at, _)| at).chain([now]);
        zip(&self.0, ends)
            .find_map(|(&(at, version), end)| (end - at > SHORTEST_PAUSE).then_some(version))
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
            let before = looks.before_pause(now);
            looks.add(now, CatalogVersion(millis));
            before.map_or(0, |it| it.0)
        });
        assert_eq!(shown, [0, 0, 10, 10, 10, 10, 10, 150, 150, 0]);
    }
}
