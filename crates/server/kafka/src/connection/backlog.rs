//! Keeps watch over a connection that the broker has stopped reading, as it does for a quota, a full log or a pause.
//!
//! Its client may give up meanwhile, and the end of the stream then lies behind requests that are unread.
//!
//! Invariant: until the socket is found empty, every request counts as having waited since reading stopped.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A quota holds produces for so long at most.
const LONGEST_HOLD: Duration = Duration::from_secs(15);
/// That of sarama, franz-go and kafka-go.
const SHORTEST_DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// A stock client has at most four requests behind the one that is held, of a megabyte unless it is told otherwise.
/// librdkafka has as much as the sockets take, but waits for four such holds.
const MOST_IN_FLIGHT: usize = 4_250_000;
/// A client that has sent more at once may have others in its own socket.
const USUALLY_IN_FLIGHT: usize = 5;
/// Those take a round trip to come, once this broker reads again.
const REFILLS_WITHIN: Duration = Duration::from_millis(500);

pub struct Backlog {
    since: Instant,
    last_stopped: Instant,
    /// That were read meanwhile, under a quota.
    produces: usize,
    /// A quota takes the requests that are unread to have been sent then.
    held_since: Instant,
    /// The produces that have been read since that hold ran out.
    overdue: usize,
    overdue_bytes: usize,
    next_look: Option<Pin<Box<Sleep>>>,
}

impl Backlog {
    pub fn begin() -> Self {
        let since = Instant::now();
        Self {
            since,
            last_stopped: since,
            produces: 0,
            held_since: since,
            overdue: 0,
            overdue_bytes: 0,
            next_look: None,
        }
    }

    /// How long a quota may hold the produce that has just been read. Requests that are in flight together share
    /// one hold. A client that never lets the socket run empty is then held anew. The hold takes half of the
    /// `timeout`. One that is shorter than any client's default would let its client write at any rate, so it counts
    /// only from the end of the wait that the client was told of. Kafka reads nothing until then either.
    pub fn patience(
        &mut self,
        bytes: usize,
        timeout: Duration,
        told_until: Option<Instant>,
    ) -> Duration {
        self.produces += 1;
        if self.overdue + 1 >= USUALLY_IN_FLIGHT && self.overdue_bytes + bytes > MOST_IN_FLIGHT {
            (self.held_since, self.overdue, self.overdue_bytes) = (Instant::now(), 0, 0);
        }
        let told = told_until.filter(|_| timeout < SHORTEST_DEFAULT_TIMEOUT);
        let told = told.map_or(Duration::ZERO, |until| until - self.held_since);
        let left = (told + timeout / 2).min(LONGEST_HOLD).saturating_sub(self.held_since.elapsed());
        if left.is_zero() {
            self.overdue += 1;
            self.overdue_bytes += bytes;
        }
        left
    }

    /// Reading has stopped, or was stopped until now.
    pub fn note_stop(&mut self) {
        self.last_stopped = Instant::now();
    }

    /// Ask when the socket is empty.
    pub fn is_over(&self) -> bool {
        self.produces < USUALLY_IN_FLIGHT || self.last_stopped.elapsed() >= REFILLS_WITHIN
    }

    pub fn since(&self) -> Instant {
        self.since
    }

    /// A hang-up wakes nobody who is not reading.
    pub fn wake_to_look_again(&mut self, cx: &mut Context) {
        let timer = self.next_look.get_or_insert_with(|| Box::pin(sleep(LOOK_EVERY)));
        while timer.as_mut().poll(cx).is_ready() {
            timer.as_mut().reset(Instant::now() + LOOK_EVERY);
        }
    }
}
