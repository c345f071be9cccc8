//! Makes sure that a client is still there before a request of its changes anything.
//!
//! TCP goes on sending what a closed socket has left, so a request can arrive half a minute after its client has
//! given it up and had it done elsewhere. The end of the stream only follows once that request is acknowledged.
//! But a closed socket acknowledges no new data: it answers with a reset. So a client was there when we wrote
//! something, if its kernel has acknowledged that.
//!
//! If we have written nothing lately, the first byte of the next response is sent ahead as a *probe*. That byte
//! is 0 in every response under 16 MiB, so the client notices nothing (journal/late-requests.md).
//!
//! Invariant: a request that changes state begins only if its client had the connection open within
//! [`PROMPT_WITHIN`], or within a round trip where that is longer.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::time::{Sleep, sleep};

use super::response_queue::ResponseQueue;
use crate::received::PROMPT_WITHIN;
use crate::{Closed, Kernel};

/// The kernel does not announce an acknowledgement, so it is asked. The pause grows with the wait.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// Of one connection. It goes with the connection from thread to thread.
#[derive(Default)]
pub struct Liveness {
    /// No later than when the newest bytes were written.
    wrote_at: Option<Instant>,
    /// The client's socket was still open at this time.
    was_open_at: Option<Instant>,
    /// How many segments TCP had sent again before the oldest request had a probe.
    retransmissions_before_probe: Option<u32>,
    oldest_has_begun: bool,
    next_look: Option<Pin<Box<Sleep>>>,
}

#[derive(Debug, PartialEq)]
enum Next {
    Begin,
    Wait,
    Probe,
    /// With the second byte, which is 0 in every response under 64 KiB.
    ProbeAgain,
    Close,
}

impl Liveness {
    #[inline]
    pub fn note_written(&mut self, at: Instant) {
        self.wrote_at = Some(at);
    }

    #[inline]
    pub fn note_answered(&mut self) {
        self.oldest_has_begun = false;
    }

    /// Ready once the oldest request may begin, and until it has been answered.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        kernel: &dyn Kernel,
        responses: &mut ResponseQueue,
    ) -> Poll<Result<(), Closed>> {
        while !self.oldest_has_begun {
            let now = Instant::now();
            let next = self.next(now, kernel, responses.has_sent_all_that_may_leave());
            match next {
                Next::Begin => {
                    self.oldest_has_begun = true;
                    (self.retransmissions_before_probe, self.next_look) = (None, None);
                    break;
                }
                Next::Probe | Next::ProbeAgain
                    if responses.send_a_byte_ahead(if next == Next::Probe { 1 } else { 2 }) =>
                {
                    self.retransmissions_before_probe = Some(kernel.retransmissions());
                    self.next_look = Some(Box::pin(sleep(SHORTEST_PAUSE)));
                }
                Next::Close | Next::ProbeAgain => return Poll::Ready(Err(Closed::GivenUp)),
                // The byte has gone ahead of an earlier response, which is held. That will serve.
                Next::Probe | Next::Wait => {}
            }
            let waited = self.wrote_at.map_or(Duration::ZERO, |it| now - it);
            let pause = (waited / 8).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            let next_look = self.next_look.get_or_insert_with(|| Box::pin(sleep(pause)));
            std::task::ready!(next_look.poll_unpin(cx));
            self.next_look = None;
        }
        Poll::Ready(Ok(()))
    }

    fn next(&mut self, now: Instant, kernel: &dyn Kernel, has_sent_all: bool) -> Next {
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| now - at < PROMPT_WITHIN);
        if is_recent(self.was_open_at) {
            return Next::Begin;
        }
        let is_acknowledged = has_sent_all && kernel.has_acknowledged_all();
        // A proxy may close only its own direction, and then acknowledges data too.
        if kernel.has_hung_up() {
            return Next::Close;
        } else if !is_acknowledged {
            return Next::Wait;
        }
        self.was_open_at = self.wrote_at;
        match self.retransmissions_before_probe {
            _ if is_recent(self.was_open_at) => Next::Begin,
            None => Next::Probe,
            // The client is far away.
            Some(before) if before == kernel.retransmissions() => Next::Begin,
            // A closed socket does acknowledge a second copy.
            Some(_) => Next::ProbeAgain,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Received;

    #[derive(Clone, Copy)]
    struct Socket {
        is_acknowledged: bool,
        has_hung_up: bool,
        retransmissions: u32,
    }

    const WELL: Socket = Socket { is_acknowledged: true, has_hung_up: false, retransmissions: 3 };
    const SILENT: Socket = Socket { is_acknowledged: false, ..WELL };

    impl Kernel for Socket {
        fn last_bytes(&self) -> Option<Received> {
            None
        }

        fn has_unread_bytes(&self) -> bool {
            false
        }

        fn has_hung_up(&self) -> bool {
            self.has_hung_up
        }

        fn has_acknowledged_all(&self) -> bool {
            self.is_acknowledged
        }

        fn retransmissions(&self) -> u32 {
            self.retransmissions
        }
    }

    fn written_at(at: Instant) -> Liveness {
        Liveness { wrote_at: Some(at), ..Liveness::default() }
    }

    #[test]
    fn a_client_that_has_just_acknowledged_a_response_needs_no_probe() {
        let (start, soon) = (Instant::now(), PROMPT_WITHIN / 2);
        let mut liveness = written_at(start);
        assert_eq!(liveness.next(start, &SILENT, true), Next::Wait);
        assert_eq!(liveness.next(start, &WELL, false), Next::Wait);
        assert_eq!(liveness.next(start, &WELL, true), Next::Begin);
        // Requests that were sent together do not each wait for the answer before.
        liveness.note_written(start + soon);
        assert_eq!(liveness.next(start + soon, &SILENT, true), Next::Begin);
        assert_eq!(liveness.next(start + PROMPT_WITHIN, &SILENT, true), Next::Wait);
    }

    #[test]
    fn an_old_acknowledgement_or_a_new_connection_shows_nothing() {
        let start = Instant::now();
        assert_eq!(written_at(start).next(start + PROMPT_WITHIN, &WELL, true), Next::Probe);
        assert_eq!(Liveness::default().next(start, &WELL, true), Next::Probe);
    }

    #[test]
    fn a_client_that_has_hung_up_is_gone_though_it_acknowledges() {
        let (start, closed) = (Instant::now(), Socket { has_hung_up: true, ..WELL });
        assert_eq!(written_at(start).next(start, &closed, true), Next::Close);
    }

    #[test]
    fn a_slow_acknowledgement_of_a_probe_counts_unless_that_was_sent_again() {
        let start = Instant::now();
        let probed = || Liveness { retransmissions_before_probe: Some(3), ..written_at(start) };
        let (lossy, late) = (Socket { retransmissions: 4, ..WELL }, start + 5 * PROMPT_WITHIN);
        assert_eq!(probed().next(late, &WELL, true), Next::Begin);
        assert_eq!(probed().next(late, &lossy, true), Next::ProbeAgain);
        assert_eq!(probed().next(start + PROMPT_WITHIN / 2, &lossy, true), Next::Begin);
    }
}
