//! What the broker calls.
//!
//! Invariant: on a caller's thread a lock is only ever tried. Its holder may be a low-priority
//! thread that has lost its core, and the caller's thread has produces to acknowledge (I10).

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;
use weir_records::{Offset, PartitionId, RecordTime, Timestamp};
use weir_tier::{Bucket, History};

use crate::budget::{Budget, Reservation};
use crate::cache::Cache;
use crate::pages::{CachedOnly, Pages};
use crate::schedule::{Locate, Read, Schedule, Served};
use crate::search::Search;
use crate::stats::Meters;
use crate::throttle::Throttle;
use crate::{ColdConfig, ColdError, ColdStats, driver};

/// Some tens of microseconds: longer than the schedule is held by a thread that is running.
const LOCK_TRIES: usize = 1000;

/// Reads sealed records. All its work stops when the last clone and future are dropped.
#[derive(Clone)]
pub struct ColdReader {
    shared: Arc<Shared>,
    runtime: Handle,
    _driver: Arc<JoinSet<()>>,
}

/// One connection. Readers get equal shares, however many partitions each reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReaderId(pub u64);

impl ReaderId {
    /// All searches by time together count as one reader, which never reads ahead.
    pub(crate) const SEARCHES: Self = Self(u64::MAX);
}

pub(crate) struct Shared {
    pub config: ColdConfig,
    pub bucket: Arc<dyn Bucket>,
    pub pages: Pages,
    pub meters: Meters,
    /// Wakes the driver.
    pub work: Arc<Notify>,
    budget: Arc<Budget>,
    schedule: Mutex<Schedule>,
    throttle: Mutex<Throttle>,
    is_uploading: AtomicBool,
    /// A caller has given up on the schedule's lock, and a cold thread is waiting for it instead.
    is_jammed: AtomicBool,
    unjammed: Notify,
}

impl ColdReader {
    /// Downloads, checksums and searches run on `runtime`.
    pub fn new(bucket: Arc<dyn Bucket>, runtime: Handle, config: ColdConfig) -> Self {
        let work = Arc::new(Notify::new());
        let budget = Budget::new(config.block_bytes(), work.clone());
        let shared = Arc::new(Shared {
            pages: Pages::new(bucket.clone(), config.page_bytes()),
            schedule: Mutex::new(Schedule::new(config, Cache::new(budget.clone()))),
            throttle: Mutex::new(Throttle::new(config.bytes_per_s, now(&runtime))),
            meters: Meters::default(),
            is_uploading: AtomicBool::new(false),
            is_jammed: AtomicBool::new(false),
            unjammed: Notify::new(),
            config,
            bucket,
            work,
            budget,
        });
        let mut driver = JoinSet::new();
        driver.spawn_on(driver::drive(shared.clone()), &runtime);
        Self { shared, runtime, _driver: Arc::new(driver) }
    }

    /// Whole batches from the one that holds `offset`: at least one, even past `max_bytes`.
    ///
    /// Ready at the first poll if they are cached. If not, that poll starts a download which
    /// outlives the future. The bytes count against the memory limit until they are dropped.
    pub fn read(
        &self,
        history: Arc<History>,
        reader: ReaderId,
        partition: PartitionId,
        offset: Offset,
        max_bytes: usize,
    ) -> impl Future<Output = Result<Vec<Bytes>, ColdError>> + Send + 'static + use<> {
        let (this, read) = (self.clone(), Read { history, reader, partition, offset, max_bytes });
        async move {
            let batches = this.wait_for(&read).await.inspect_err(|e| this.note_failure(e))?;
            this.shared.meters.served_bytes.add(batches.iter().map(|b| b.len() as u64).sum());
            Ok(batches)
        }
    }

    /// The first record among `offsets` whose timestamp is at least `time`.
    pub fn find_time(
        &self,
        history: Arc<History>,
        partition: PartitionId,
        offsets: Range<Offset>,
        time: Timestamp,
    ) -> impl Future<Output = Result<Option<RecordTime>, ColdError>> + Send + 'static + use<> {
        let search = Search { reader: self.clone(), history, partition, offsets };
        self.clone().run_search(search.find_time(time))
    }

    /// The first record among `offsets` that has their highest timestamp.
    pub fn newest(
        &self,
        history: Arc<History>,
        partition: PartitionId,
        offsets: Range<Offset>,
    ) -> impl Future<Output = Result<Option<RecordTime>, ColdError>> + Send + 'static + use<> {
        let search = Search { reader: self.clone(), history, partition, offsets };
        self.clone().run_search(search.newest())
    }

    /// While sealing is behind, fewer downloads run and none is hedged.
    pub fn set_uploading(&self, busy: bool) {
        if self.shared.is_uploading.swap(busy, Relaxed) != busy {
            self.shared.work.notify_one();
        }
    }

    pub fn stats(&self) -> ColdStats {
        let Shared { meters, pages, budget, .. } = &*self.shared;
        ColdStats {
            served_bytes: meters.served_bytes.get(),
            gets: meters.gets.get(),
            get_bytes: meters.get_bytes.get(),
            hedges: meters.hedges.get(),
            retries: meters.retries.get(),
            page_reads: pages.reads.get(),
            failed_reads: meters.failed_reads.get(),
            memory_bytes: budget.used() + pages.bytes.get() + meters.stream_bytes.get(),
            streams: meters.streams.get(),
        }
    }

    /// Says which object a reader has lately found missing or corrupt.
    pub fn alarm(&self) -> Option<String> {
        self.shared.meters.alarm(now(&self.runtime))
    }

    pub(crate) fn pages(&self) -> &Pages {
        &self.shared.pages
    }

    pub(crate) async fn wait_for(&self, read: &Read) -> Result<Vec<Bytes>, ColdError> {
        loop {
            let Some(served) = self.try_read(read) else {
                self.wait_out_a_jam().await;
                continue;
            };
            self.shared.work.notify_one();
            match served? {
                Served::Now(batches) => return Ok(batches),
                Served::After(news) => news.await,
            }
        }
    }

    /// One task waits for the lock on behalf of all callers.
    async fn wait_out_a_jam(&self) {
        let unjammed = self.shared.unjammed.notified();
        if !self.shared.is_jammed.swap(true, SeqCst) {
            let shared = self.shared.clone();
            self.runtime.spawn(async move {
                drop(shared.schedule());
                shared.is_jammed.store(false, SeqCst);
                shared.unjammed.notify_waiters();
            });
        }
        unjammed.await;
    }

    /// `None` if the schedule is in other hands.
    fn try_read(&self, read: &Read) -> Option<Result<Served, ColdError>> {
        // A fetch asks for dozens of partitions, and should not spin again for each.
        let tries = if self.shared.is_jammed.load(Relaxed) { 1 } else { LOCK_TRIES };
        let mut schedule = (0..tries).find_map(|_| {
            std::hint::spin_loop();
            self.shared.schedule.try_lock().ok()
        })?;
        Some(schedule.read(now(&self.runtime), read, &CachedOnly(&self.shared.pages)))
    }

    /// A search inflates batches, so it runs on the cold threads. It ends with its future.
    async fn run_search(
        self,
        search: impl Future<Output = Result<Option<RecordTime>, ColdError>> + Send + 'static,
    ) -> Result<Option<RecordTime>, ColdError> {
        let mut task = JoinSet::new();
        task.spawn_on(search, &self.runtime);
        let found = task.join_next().map(|joined| joined?.ok()).await;
        found.unwrap_or(Err(ColdError::Stopped)).inspect_err(|error| self.note_failure(error))
    }

    fn note_failure(&self, error: &ColdError) {
        self.shared.meters.failed_reads.add(1);
        if let ColdError::Read(failure) = error {
            self.shared.meters.note_failure(now(&self.runtime), failure);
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

    pub fn reserve(&self, bytes: u64) -> Option<Reservation> {
        self.schedule().cache.reserve(bytes)
    }

    pub fn next_search(&self) -> Option<Locate> {
        self.schedule().next_search()
    }

    pub fn is_uploading(&self) -> bool {
        self.is_uploading.load(Relaxed)
    }
}

/// By the runtime's clock, which a simulator may have paused.
fn now(runtime: &Handle) -> Instant {
    let _context = runtime.enter();
    Instant::now()
}
