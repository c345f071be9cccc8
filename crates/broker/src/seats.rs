//! A limit on connections, at which a newcomer takes the place of the one that has been idle longest.
//!
//! Stock clients open several connections for each that they use. If newcomers were turned away, the
//! idle ones would keep out those with records to send.
//!
//! Invariant: a connection's own thread takes no lock here. It only notes when it last heard anything.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout};
use weir_wire::ConnectionId;

pub(crate) struct Seats {
    pub limit: usize,
    /// Nobody is put out who has been idle for less. The newcomer waits instead.
    grace: Duration,
    free: Arc<Semaphore>,
    /// By when each was last heard, as far as anybody has looked. Some have ended.
    occupants: Mutex<BTreeMap<(Duration, ConnectionId), Occupant>>,
    evictions: AtomicU64,
}

struct Occupant {
    last_heard: LastHeard,
    /// Dropping this ends the connection.
    stay: oneshot::Sender<()>,
}

/// Counts toward the limit until it is dropped.
pub(crate) struct Seat {
    pub last_heard: LastHeard,
    evicted: oneshot::Receiver<()>,
    _permit: OwnedSemaphorePermit,
}

/// In microseconds of [`uptime`].
#[derive(Clone, Default)]
pub(crate) struct LastHeard(Arc<AtomicU64>);

impl Seats {
    pub fn new(limit: usize, grace: Duration) -> Self {
        let free = Arc::new(Semaphore::new(limit));
        Self { limit, grace, free, occupants: Mutex::default(), evictions: AtomicU64::new(0) }
    }

    pub fn evictions(&self) -> u64 {
        self.evictions.load(Relaxed)
    }

    pub async fn take(&self, id: ConnectionId) -> Seat {
        let permit = self.permit().await;
        let ((stay, evicted), last_heard) = (oneshot::channel(), LastHeard::default());
        last_heard.is_now();
        let mut occupants = self.occupants.lock().expect("nothing panics while it is locked");
        if occupants.len() > 2 * (self.limit - self.free.available_permits()) {
            occupants.retain(|_, occupant| !occupant.stay.is_closed());
        }
        occupants.insert((last_heard.get(), id), Occupant { last_heard: last_heard.clone(), stay });
        Seat { last_heard, evicted, _permit: permit }
    }

    async fn permit(&self) -> OwnedSemaphorePermit {
        if let Ok(permit) = self.free.clone().try_acquire_owned() {
            return permit;
        }
        let mut freed = std::pin::pin!(self.free.clone().acquire_owned());
        loop {
            // A seat that is freed may go to another newcomer, so this never waits for good.
            let wait = self.evict_the_idlest().err().unwrap_or(Duration::from_secs(1));
            if let Ok(permit) = timeout(wait, &mut freed).await {
                return permit.expect("it is never closed");
            }
        }
    }

    /// Fails with how much of its grace that one has left.
    fn evict_the_idlest(&self) -> Result<(), Duration> {
        let mut occupants = self.occupants.lock().expect("nothing panics while it is locked");
        let began = uptime();
        while let Some(((filed_at, id), occupant)) = occupants.pop_first() {
            let heard = occupant.last_heard.get();
            let idle = began.saturating_sub(heard);
            if occupant.stay.is_closed() {
                continue;
            }
            // Without the second condition, connections that are all busy could keep this going.
            if heard > filed_at && filed_at < began {
                occupants.insert((heard, id), occupant);
            } else if idle < self.grace {
                occupants.insert((heard, id), occupant);
                return Err(self.grace - idle);
            } else {
                self.evictions.fetch_add(1, Relaxed);
                break;
            }
        }
        Ok(())
    }
}

impl Seat {
    /// `None` if the seat is given to another first. The connection must then be closed.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.evicted => None,
            outcome = work => Some(outcome),
        }
    }
}

impl LastHeard {
    pub fn is_now(&self) {
        self.0.store(uptime().as_micros() as u64, Relaxed);
    }

    fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

fn uptime() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_newcomer_takes_the_seat_of_the_idlest_and_not_of_the_oldest() {
        let seats = Seats::new(3, Duration::ZERO);
        let mut seated = Vec::new();
        for id in 0..3 {
            let mut seat = seats.take(ConnectionId(id)).await;
            let last_heard = seat.last_heard.clone();
            seated.push((
                last_heard,
                tokio::spawn(async move { seat.during(pending::<()>()).await }),
            ));
        }
        sleep(Duration::from_millis(2)).await;
        seated[0].0.is_now();
        let _newcomer = seats.take(ConnectionId(3)).await;
        let has_ended = seated.iter().map(|(_, task)| task.is_finished());
        assert!(has_ended.eq([false, true, false]));
    }

    #[tokio::test]
    async fn connections_that_come_and_go_leave_nothing_behind() {
        let seats = Seats::new(1000, Duration::ZERO);
        for id in 0..10_000 {
            seats.take(ConnectionId(id)).await;
        }
        assert!(seats.occupants.lock().unwrap().len() < 10 && seats.evictions() == 0);
    }
}
