//! When a request came, which decides what its client can have known.
//!
//! A client that gets no answer has its change made elsewhere, and may then undo it. So a request that
//! has had to wait is judged by the catalog as it was when the request came, and not as it is now.
//!
//! If its client has hung up, it does nothing (`connection/liveness`). A client or a proxy may stay connected, though.
//! These rules keep its request from taking effect late:
//!
//! 1. It is dated with the version of the catalog that its broker had when it arrived (`dating`).
//! 2. Its command carries that version, and the catalog rejects it if its *subject* has changed since. That is a
//!    topic's name or settings, a user, a user's ACLs, a broker's role or a partition's place.
//! 3. The broker retries a rejected change on the newer catalog only if the request is *prompt*: it is under a
//!    second old, or its connection's changes are succeeding steadily (`admin/submit`).
//! 4. A proposal lasts only as long as its client waits, and is never made twice.
//! 5. The `weir` command names the version that it looked at, so its retries are checked too.
//!
//! Groups have no version, so a group is deleted only while the request is prompt.

use std::time::Duration;

use tokio::time::Instant;
use weir_types::CatalogVersion;

/// No stock client gives up on a request so soon, unless it is told to.
pub(crate) const PROMPT_WITHIN: Duration = Duration::from_secs(1);
/// A thread that runs finds a request sooner than this.
const READ_WITHIN: Duration = Duration::from_millis(20);

/// No later than the first byte of a request can have reached this machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Received {
    /// The version that this broker's copy of the catalog had.
    pub seen: CatalogVersion,
    /// `None` if the broker has been paused since.
    pub at: Option<Instant>,
}

impl Received {
    pub(crate) fn no_later_than(self, other: Option<Self>) -> Self {
        other.map_or(self, |it| Self { seen: self.seen.min(it.seen), at: self.at.min(it.at) })
    }

    pub(crate) fn is_just_now(&self) -> bool {
        self.at.is_some_and(|at| at.elapsed() < READ_WITHIN)
    }

    pub fn is_recent(&self) -> bool {
        self.at.is_some_and(|at| at.elapsed() < PROMPT_WITHIN)
    }
}
