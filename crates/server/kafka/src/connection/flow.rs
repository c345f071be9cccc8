//! Chooses the flow in which a connection's batches wait at their shards. It is a part of its machine.
//!
//! A connection is heavy if its user is, or if it has had a backlog within the last second. The latter
//! catches a flood before any rate shows it, and tells it from a light producer of the same user.
//!
//! Invariant: a connection's batches keep their order. It leaves a heavy line only once all of them are
//! answered. Nothing overtakes the light line, so it leaves that at once.

use std::time::{Duration, Instant};

use weir_types::{Flow, UserKey};

const BACKLOG_BYTES: usize = 256 << 10;
const BACKLOG_COUNTS_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FlowChoice {
    flow: Flow,
    had_backlog_at: Option<Instant>,
    is_changing_line: bool,
}

impl FlowChoice {
    /// For a produce behind `unanswered` bytes. If there is none yet, ask again once it no longer
    /// [`waits`](Self::waits).
    #[inline]
    pub fn choose(
        &mut self,
        now: Instant,
        user: UserKey,
        is_heavy: bool,
        unanswered: usize,
    ) -> Option<Flow> {
        if unanswered > BACKLOG_BYTES {
            self.had_backlog_at = Some(now);
        }
        self.had_backlog_at.take_if(|at| now - *at > BACKLOG_COUNTS_FOR);
        let has_backlog = self.had_backlog_at.is_some();
        let wanted =
            if is_heavy || has_backlog { Flow::heavy(user, has_backlog) } else { Flow::LIGHT };
        self.is_changing_line = wanted.line() != self.flow.line() && !self.flow.is_light();
        if self.waits(unanswered) {
            return None;
        }
        (self.flow, self.is_changing_line) = (wanted, false);
        Some(wanted)
    }

    #[inline]
    pub fn waits(&self, unanswered: usize) -> bool {
        self.is_changing_line && unanswered > 0
    }
}
