//! librdkafka sends a commit three times within half a second, and only once if some of its partitions
//! succeed. Its application then gets the error. So if a partition's end cannot be learned just now, the
//! broker tries again on its behalf.
//!
//! Invariant: a connection's commits are held only at the beginning of an outage, and for a third of its
//! session in all. Its heartbeats wait behind them, and its application does not read its other partitions.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

pub const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// A third of librdkafka's default session.
const LONGEST_HOLD: Duration = Duration::from_secs(15);
/// The coordinator takes up to this long over each attempt.
const ATTEMPT: Duration = Duration::from_secs(1);
/// Refusals that are closer together belong to one outage.
const OUTAGE_ENDS_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct HeldCommits {
    /// Unknown until a member has joined on this connection, or sent a heartbeat of KIP-848's.
    session: Cell<Option<Duration>>,
    /// When a commit was first refused, and when last.
    outage: Cell<Option<(Instant, Instant)>>,
}

impl HeldCommits {
    pub fn note_session(&self, at_least: Duration) {
        self.session.set(Some(at_least));
    }

    pub fn has_session(&self) -> bool {
        self.session.get().is_some()
    }

    /// Call after each refusal.
    pub fn may_try_again(&self, is_member: bool) -> bool {
        let now = Instant::now();
        let outage = self.outage.get().filter(|&(_, last)| now - last < OUTAGE_ENDS_AFTER);
        let first = outage.map_or(now, |(first, _)| first);
        self.outage.set(Some((first, now)));
        let session =
            if is_member { self.session.get().unwrap_or_default() } else { Duration::MAX };
        now - first + ATTEMPT + TRY_AGAIN_AFTER < LONGEST_HOLD.min(session / 3)
    }
}
