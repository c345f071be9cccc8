//! Keeps heavy producers from putting much ahead of light ones.
//!
//! Past this point everything is first come, first served: the proposal queue, the entries, the
//! links and the disks. So a small produce waits for all the bytes that were let in before it. A
//! connection is *heavy* while it has more than `LIGHT_BYTES` unanswered, and all of a broker's heavy
//! connections share `SHARED_BYTES`, in the order in which they asked. When commits slow down, they
//! are what is slowed. With no light producer to protect, nobody is held.
//!
//! Invariant: a light connection never waits here, and takes no lock.

use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::ConnectionId;

const LIGHT_BYTES: usize = 256 << 10;
/// One full entry. A larger request takes all of it, and so goes alone.
const SHARED_BYTES: usize = 1 << 20;

/// How long a light producer is protected after its last request, and how long a connection that
/// was heavy must have been light to count as one.
const MEMORY: Duration = Duration::from_secs(1);

/// Bytes that go unanswered for this long stop counting. Their shard is stuck or their client does
/// not read, and neither may stop the heavy producers of other shards.
const LONGEST_HOLD: Duration = Duration::from_millis(100);
/// A request goes without its turn after this long. Otherwise each connection to a stuck shard
/// would add `LONGEST_HOLD` to the wait of all behind it.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

const NOBODY: u64 = u64::MAX;

/// One for all the threads of a broker.
#[derive(Clone, Debug)]
pub struct AdmissionControl(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    bytes: Semaphore,
    /// The first light connection since a heavy one looked. That one reads the clock for it.
    light_passed: AtomicU64,
    /// The latest of those, and until when it is protected.
    protected: Mutex<Option<(ConnectionId, Instant)>>,
}

impl Default for AdmissionControl {
    fn default() -> Self {
        Self(Arc::new(Shared {
            bytes: Semaphore::new(SHARED_BYTES),
            light_passed: AtomicU64::new(NOBODY),
            protected: Mutex::default(),
        }))
    }
}

impl AdmissionControl {
    pub(super) fn permit(&self, connection: ConnectionId) -> AdmissionPermit<'_> {
        AdmissionPermit { shared: &self.0, connection, heavy: None }
    }
}

impl Shared {
    fn protects_from(&self, heavy: ConnectionId, now: Instant) -> bool {
        let mut protected = self.protected.lock().expect("nothing panics while it is locked");
        let light = self.light_passed.swap(NOBODY, Relaxed);
        if light != NOBODY {
            *protected = Some((ConnectionId(light), now + MEMORY));
        }
        // Producers that fall behind together were all light a moment ago, and must catch up freely.
        protected.take_if(|(light, until)| *light == heavy || *until <= now);
        protected.is_some()
    }
}

/// One connection, as admission control knows it.
pub(super) struct AdmissionPermit<'a> {
    shared: &'a Shared,
    connection: ConnectionId,
    heavy: Option<Box<Heavy<'a>>>,
}

struct Heavy<'a> {
    last_was: Instant,
    next: Next<'a>,
    /// For requests that have passed. Never more than is unanswered.
    held: Option<SemaphorePermit<'a>>,
    held_too_long: Pin<Box<Sleep>>,
}

/// `None` for a request that has waited too long.
type Turn<'a> = Option<SemaphorePermit<'a>>;

/// The request that waits for admission.
enum Next<'a> {
    None,
    Waiting { bytes: usize, turn: LocalBoxFuture<'a, Turn<'a>> },
    Granted(Turn<'a>),
}

impl<'a> AdmissionPermit<'a> {
    /// Whether a produce of `bytes` may go to the node. If not, ask again once the permit no longer
    /// [`waits`](Self::waits).
    #[inline]
    pub fn admits(&mut self, unanswered: usize, bytes: usize) -> bool {
        if self.heavy.is_some() || unanswered + bytes > LIGHT_BYTES {
            return self.admits_heavy(unanswered, bytes);
        }
        // A store each time would pull its cache line from thread to thread.
        if self.shared.light_passed.load(Relaxed) == NOBODY {
            self.shared.light_passed.store(self.connection.0, Relaxed);
        }
        true
    }

    pub fn waits(&self) -> bool {
        self.heavy.as_ref().is_some_and(|heavy| matches!(heavy.next, Next::Waiting { .. }))
    }

    /// Gives back what has been answered. True if that or anything else has ended the wait.
    #[inline]
    pub fn poll(&mut self, cx: &mut Context, unanswered: usize) -> bool {
        self.heavy.as_mut().is_some_and(|heavy| heavy.poll(cx, unanswered))
    }

    #[cold]
    fn admits_heavy(&mut self, unanswered: usize, bytes: usize) -> bool {
        let (shared, now) = (self.shared, Instant::now());
        if unanswered + bytes <= LIGHT_BYTES {
            self.heavy.take_if(|heavy| now - heavy.last_was > MEMORY);
            self.heavy.iter_mut().for_each(|heavy| heavy.next = Next::None);
            return true;
        }
        let heavy = self.heavy.get_or_insert_with(|| Box::new(Heavy::new(now)));
        heavy.last_was = now;
        if let Next::Granted(turn) = std::mem::replace(&mut heavy.next, Next::None) {
            heavy.hold(turn, now);
        } else if shared.protects_from(self.connection, now) {
            let turn = shared.bytes.acquire_many(bytes.min(SHARED_BYTES) as u32);
            let turn = timeout(LONGEST_WAIT, turn).map(|turn| turn.ok()?.ok()).boxed_local();
            heavy.next = Next::Waiting { bytes, turn };
            return false;
        }
        true
    }
}

impl<'a> Heavy<'a> {
    fn new(now: Instant) -> Self {
        let held_too_long = Box::pin(sleep(LONGEST_HOLD));
        Self { last_was: now, next: Next::None, held: None, held_too_long }
    }

    fn hold(&mut self, turn: Turn<'a>, now: Instant) {
        let Some(permit) = turn else { return };
        self.held_too_long.as_mut().reset(now + LONGEST_HOLD);
        match &mut self.held {
            Some(held) => held.merge(permit),
            None => self.held = Some(permit),
        }
    }

    fn poll(&mut self, cx: &mut Context, unanswered: usize) -> bool {
        if let Some(held) = &mut self.held {
            drop(held.split(held.num_permits().saturating_sub(unanswered)));
            if unanswered == 0 || self.held_too_long.poll_unpin(cx).is_ready() {
                self.held = None;
            }
        }
        let Next::Waiting { bytes, turn } = &mut self.next else { return false };
        self.next = match turn.poll_unpin(cx) {
            Poll::Ready(turn) => Next::Granted(turn),
            Poll::Pending if unanswered + *bytes <= LIGHT_BYTES => Next::None,
            Poll::Pending => return false,
        };
        true
    }
}
