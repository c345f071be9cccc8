//! Works out when each request of a connection came. `received` says why that matters.
//!
//! The evidence is what the thread knows of its own pauses, and what the kernel knows of the socket.
//! A delay in the network shows in neither.
//!
//! Invariant: in doubt, a request is dated too early and never too late.

use std::cell::Cell;

use tokio::time::Instant;
use weir_types::CatalogVersion;

use crate::{Backend, Kernel, Received};

/// Of one connection. It goes with the connection from thread to thread.
#[derive(Default)]
pub struct Dating {
    /// The client had not connected yet at this time.
    pub connected_after: Option<Instant>,
    pub kernel: Option<Box<dyn Kernel>>,
    /// The socket was empty when the catalog had this version, so no later request came before that.
    was_empty_on: Cell<CatalogVersion>,
    /// The socket has had bytes ever since, on this thread or on an earlier one.
    has_had_bytes: Cell<bool>,
    /// Since when this thread may have had bytes to read or to admit. `None` while it waits for a request.
    unread_since: Cell<Option<Received>>,
    last_change_was_read_late: Cell<bool>,
    /// When a change of the connection's was last made promptly.
    progress: Cell<Received>,
}

/// How a request that changes something lies among the others of its connection.
pub struct Surroundings {
    /// Bytes of a later request have been read.
    pub has_more_behind: bool,
    /// It was read only to its end, and not beyond.
    pub is_long: bool,
    pub has_tls: bool,
    pub is_behind_a_change: bool,
}

impl Dating {
    pub fn arrive_at_a_thread(&self) {
        self.unread_since.set(None);
        self.last_change_was_read_late.set(false);
    }

    /// A read has found the socket empty, and no part of a request is held.
    pub fn note_idle(&self) {
        self.unread_since.set(None);
        self.has_had_bytes.set(false);
    }

    /// A read has found bytes, or there was no room to read.
    #[inline]
    pub fn note_busy(&self, backend: &impl Backend) {
        if self.unread_since.get().is_none() {
            self.unread_since.set(Some(backend.received(self.connected_after)));
            self.note_bytes(backend);
        }
    }

    /// From here on, that the thread looks at its sockets does not show that this one is empty.
    pub fn note_bytes(&self, backend: &impl Backend) {
        if !self.has_had_bytes.replace(true) {
            self.was_empty_on.update(|it| it.max(backend.read_through()));
        }
    }

    /// A request has been answered, and no part of the next is held. So a client that waits for an answer
    /// is never dated before it, whatever pause there has been.
    pub fn note_answered(&self, backend: &impl Backend) {
        let version = backend.view().catalog.version();
        if self.kernel.as_ref().is_some_and(|it| !it.has_unread_bytes()) {
            self.was_empty_on.set(version);
        }
    }

    /// A change is settled, so those behind it do not wait in vain.
    pub fn note_progress(&self, present: Received) {
        self.progress.set(present);
    }

    /// Since when the client of a request that came at `received` has seen nothing happen.
    pub fn waits_since(&self, received: Received) -> Received {
        received.max(self.progress.get())
    }

    pub fn date(&self, backend: &impl Backend) -> Received {
        self.unread_since.get().unwrap_or_else(|| backend.received(self.connected_after))
    }

    /// With whether the change was read late, having lain in the socket while the broker stood still.
    pub fn date_change(&self, backend: &impl Backend, around: Surroundings) -> (Received, bool) {
        let Surroundings { has_more_behind, is_long, has_tls, is_behind_a_change } = around;
        let Some(kernel) = &self.kernel else { return (self.date(backend), false) };
        let mut received = self.date(backend).no_later_than(kernel.last_bytes());
        // The kernel has dated whatever came behind it.
        let may_be_older = (has_more_behind || is_long) && backend.has_just_paused();
        // TLS takes more from the kernel than it is asked for.
        if has_more_behind || kernel.has_unread_bytes() || (is_long && has_tls) {
            received.seen = received.seen.min(self.was_empty_on.get());
        }
        // One that is behind other changes has waited for those, unless they were all read late.
        let was_read_late = (may_be_older || !received.is_just_now())
            && (self.last_change_was_read_late.get() || !is_behind_a_change);
        self.last_change_was_read_late.set(was_read_late);
        (received, was_read_late)
    }
}
