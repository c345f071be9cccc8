//! Tells from the kernel's queues that this broker's own link is full, long before acknowledgements show it.
//!
//! A late acknowledgement may be anybody's hiccup, so it must recur for a third of a second to mean anything.
//! By then a full link has a queue that takes as long again to drain. But bytes that TCP holds back,
//! while their receiver has room and keeps acknowledging, wait for the network alone.
//!
//! Invariant: one peer's bad link, pause or death is never taken for ours.

use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use weir_process::sockets::{Sending, sending};

/// TCP holds a burst back for a moment, to pace it.
const STANDS_FOR: Duration = Duration::from_millis(25);
const LONG_QUEUE: Duration = Duration::from_millis(6);
/// In so many, slow start widens a window from ten packets to over 4 MiB, and then empties the queue.
const ROUND_TRIPS: u32 = 12;
const FEWEST_PEERS: usize = 2;

/// The sockets that carry entries to the other brokers.
#[derive(Clone, Default)]
pub(crate) struct Congestion(Arc<Mutex<BTreeMap<RawFd, Queue>>>);

/// A socket is looked at until this is dropped.
pub(crate) struct Watched(Congestion, RawFd);

pub(crate) struct Look {
    pub is_full: bool,
    /// What the peers have taken since the last look.
    pub replicated_bytes: u64,
}

#[derive(Default)]
struct Queue {
    last: Sending,
    /// Since when it has had unsent bytes at every look, and the figures of that time.
    standing: Option<(Instant, Sending)>,
}

impl Congestion {
    pub fn watch(&self, socket: RawFd) -> Watched {
        self.lock().insert(socket, Queue::default());
        Watched(self.clone(), socket)
    }

    /// Call it every few milliseconds.
    pub fn look(&self) -> Look {
        let (now, mut standing, mut replicated_bytes) = (Instant::now(), 0, 0);
        for (&socket, queue) in self.lock().iter_mut() {
            let seen = sending(socket);
            replicated_bytes += seen.acknowledged.saturating_sub(queue.last.acknowledged);
            standing += usize::from(queue.stands(now, seen));
        }
        Look { is_full: standing >= FEWEST_PEERS, replicated_bytes }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<RawFd, Queue>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Queue {
    /// Takes a look. True if bytes have long been waiting for the network.
    fn stands(&mut self, now: Instant, seen: Sending) -> bool {
        let last = std::mem::replace(&mut self.last, seen);
        if seen.unsent == 0 || seen.waited_for_receiver != last.waited_for_receiver {
            self.standing = None;
            return false;
        }
        let (since, first) = *self.standing.get_or_insert((now, seen));
        let (lasted, moved) = (now - since, seen.acknowledged.saturating_sub(first.acknowledged));
        let seconds_to_drain = lasted.as_secs_f64() * seen.unsent as f64 / moved as f64;
        let is_long = moved > 0 && seconds_to_drain > LONG_QUEUE.as_secs_f64();
        is_long && lasted >= STANDS_FOR.max(seen.round_trip * ROUND_TRIPS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `at` gives the socket's figures after so many milliseconds.
    fn full_after_ms(at: impl Fn(u64) -> Sending) -> Option<u64> {
        let (mut queue, start) = (Queue::default(), Instant::now());
        (0..2000).step_by(10).find(|&ms| queue.stands(start + Duration::from_millis(ms), at(ms)))
    }

    /// It is offered 45 MB/s, and carries 30.
    fn overloaded(ms: u64) -> Sending {
        Sending { unsent: 15_000 * ms, acknowledged: 30_000 * ms, ..Sending::default() }
    }

    #[test]
    fn a_link_that_carries_too_little_is_noticed_at_once_or_after_slow_start() {
        assert_eq!(full_after_ms(overloaded), Some(40));
        let round_trip = Duration::from_millis(10);
        assert_eq!(full_after_ms(|ms| Sending { round_trip, ..overloaded(ms) }), Some(130));
    }

    #[test]
    fn bursts_pacing_and_slow_or_dead_receivers_are_no_full_link() {
        let bursts = |ms| Sending { unsent: 1_000_000 * (ms % 30), ..overloaded(ms) };
        let paced = |ms| Sending { unsent: 50_000, ..overloaded(ms) };
        let slow =
            |ms| Sending { waited_for_receiver: Duration::from_micros(ms), ..overloaded(ms) };
        let dead = |ms| Sending { acknowledged: 7, ..overloaded(ms) };
        let cases: [fn(u64) -> Sending; 4] = [bursts, paced, slow, dead];
        assert_eq!(cases.map(full_after_ms), [None; 4]);
    }
}
