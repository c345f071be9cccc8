//! What the callers' threads and the cold threads share, and how each may take its locks.
//!
//! Invariant: on a caller's thread a lock is only ever tried. Its holder may be a low-priority
//! thread that has lost its core, and the caller's thread has produces to acknowledge (I10).

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};
use weir_bucket::{Bucket, Turn, read_once};
use weir_index::{ObjectKey, ReadFailure};

use crate::ColdConfig;
use crate::budget::{Budget, Reservation};
use crate::cache::Cache;
use crate::pages::Pages;
use crate::retry::within_timeout;
use crate::schedule::{Lookup, Schedule, Searches};
use crate::stats::ColdMetrics;
use crate::throttle::Throttle;

/// Some tens of microseconds: longer than the schedule is held by a thread that is running.
const LOCK_TRIES: usize = 1000;

pub(crate) struct Shared {
    pub bucket: Arc<dyn Bucket>,
    pub pages: Pages,
    pub metrics: ColdMetrics,
    /// Wakes the driver.
    pub work: Arc<Notify>,
    pub budget: Arc<Budget>,
    /// The connections that hedges may take.
    pub hedges: Semaphore,
    schedule: Mutex<Schedule>,
    throttle: Mutex<Throttle>,
    is_sealing_behind: AtomicBool,
    /// A caller has given up on the schedule's lock, and a cold thread is waiting for it instead.
    is_jammed: AtomicBool,
    unjammed: Notify,
}

/// These never block, and are for any thread.
impl Shared {
    pub fn new(bucket: Arc<dyn Bucket>, config: ColdConfig, now: Instant) -> Self {
        let work = Arc::new(Notify::new());
        let budget = Budget::new(config.block_bytes(), work.clone());
        let searches = Searches::new(Budget::new(config.search_bytes(), work.clone()));
        Self {
            pages: Pages::new(config.page_bytes(), work.clone()),
            schedule: Mutex::new(Schedule::new(config, Cache::new(budget.clone()), searches)),
            throttle: Mutex::new(Throttle::new(&config, now)),
            hedges: Semaphore::new(config.hedges()),
            metrics: ColdMetrics::default(),
            is_sealing_behind: AtomicBool::new(false),
            is_jammed: AtomicBool::new(false),
            unjammed: Notify::new(),
            bucket,
            work,
            budget,
        }
    }

    /// `None` if the schedule is in other hands.
    pub fn try_schedule(&self) -> Option<MutexGuard<'_, Schedule>> {
        // A fetch asks for dozens of partitions, and should not spin again for each.
        let tries = if self.is_jammed.load(Relaxed) { 1 } else { LOCK_TRIES };
        (0..tries).find_map(|_| {
            std::hint::spin_loop();
            self.schedule.try_lock().ok()
        })
    }

    /// One task on the cold threads waits for the schedule's lock on behalf of all callers.
    pub async fn wait_out_a_jam(self: &Arc<Self>, cold_threads: &Handle) {
        let unjammed = self.unjammed.notified();
        if !self.is_jammed.swap(true, SeqCst) {
            let shared = self.clone();
            cold_threads.spawn(async move {
                drop(shared.schedule());
                shared.is_jammed.store(false, SeqCst);
                shared.unjammed.notify_waiters();
            });
        }
        unjammed.await;
    }

    pub fn is_sealing_behind(&self) -> bool {
        self.is_sealing_behind.load(Relaxed)
    }

    pub fn set_sealing_behind(&self, is_behind: bool) {
        if self.is_sealing_behind.swap(is_behind, Relaxed) != is_behind {
            self.work.notify_one();
        }
    }
}

/// These block, and are for the cold threads alone. None holds two locks.
impl Shared {
    pub fn schedule(&self) -> MutexGuard<'_, Schedule> {
        self.schedule.lock().expect("a panic has left the schedule half changed")
    }

    pub fn throttle(&self) -> MutexGuard<'_, Throttle> {
        self.throttle.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// One GET, of a block or of pages, once the link has room for it.
    pub async fn read(&self, object: ObjectKey, range: Range<u64>) -> Result<Bytes, ReadFailure> {
        self.read_in_turn(self.bucket.turn_to_get().await, object, range).await
    }

    /// The throttle learns how the bucket took it.
    pub async fn read_in_turn(
        &self,
        turn: Turn,
        object: ObjectKey,
        range: Range<u64>,
    ) -> Result<Bytes, ReadFailure> {
        let began = Instant::now();
        let outcome = within_timeout(object, read_once(&*self.bucket, turn, object, range)).await;
        let rest = self.throttle().note_outcome(outcome.as_ref().err(), began.elapsed());
        if !rest.is_zero() {
            sleep(rest).await;
        }
        outcome
    }

    pub fn reserve(&self, bytes: u64) -> Option<Reservation> {
        self.schedule().cache.reserve(bytes)
    }

    pub fn next_lookup(&self, free_places: usize) -> Option<Lookup> {
        self.schedule().next_lookup(free_places)
    }
}
