//! What the broker calls: reads by offset. Its searches are in `time_search`.
//!
//! A read asks the schedule for its batches. If they have not arrived, it wakes the driver, waits
//! for news and asks again.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::Instant;
use weir_bucket::Bucket;
use weir_index::{History, ReadFailure};
use weir_types::{ColdRecords, Demand, Offset, PartitionId};

use crate::pages::CachedOnly;
use crate::schedule::{Read, Served};
use crate::shared::Shared;
use crate::{ColdConfig, ColdError, ColdStats, ConsumerId, driver};

/// Reads sealed records. All its work stops when the last clone and future are dropped.
#[derive(Clone)]
pub struct ColdReader {
    pub(crate) shared: Arc<Shared>,
    runtime: Handle,
    searches: Handle,
    _driver: Arc<JoinSet<()>>,
}

impl ColdReader {
    /// Downloads, checksums and searches run on `runtime`.
    pub fn new(bucket: Arc<dyn Bucket>, runtime: Handle, config: ColdConfig) -> Self {
        let shared = Arc::new(Shared::new(bucket, config, now(&runtime)));
        let mut driver = JoinSet::new();
        driver.spawn_on(driver::drive(shared.clone()), &runtime);
        Self { shared, searches: runtime.clone(), runtime, _driver: Arc::new(driver) }
    }

    /// Moves the searches, which inflate batches, to where they hold up no download.
    pub fn with_searches_on(self, searches: Handle) -> Self {
        Self { searches, ..self }
    }

    /// Whole batches from the one that holds `offset`: at least one, even past `max_bytes`.
    ///
    /// Ready at the first poll if they are cached. If not, that poll starts a download which
    /// outlives the future. The bytes count against the memory limit until they are dropped.
    pub fn read(
        &self,
        history: Arc<History>,
        consumer: ConsumerId,
        partition: PartitionId,
        offset: Offset,
        max_bytes: usize,
    ) -> impl Future<Output = Result<Vec<Bytes>, ColdError>> + Send + 'static + use<> {
        let demand = Demand { max_bytes, fills: false };
        self.read_as(history, consumer, partition, offset, demand).map_ok(|it| it.pieces)
    }

    /// Like [`Self::read`], for a caller that may mean to go on at once.
    pub fn read_as(
        &self,
        history: Arc<History>,
        consumer: ConsumerId,
        partition: PartitionId,
        offset: Offset,
        demand: Demand,
    ) -> impl Future<Output = Result<ColdRecords, ColdError>> + Send + 'static + use<> {
        let (this, read) = (self.clone(), Read { history, consumer, partition, offset, demand });
        async move {
            let batches = this.wait_for(&read).await.inspect_err(|e| this.note_failure(e))?;
            this.shared
                .metrics
                .served_bytes
                .add(batches.pieces.iter().map(|b| b.len() as u64).sum());
            Ok(batches)
        }
    }

    /// What an ended connection's cursors have claimed is the first to go when memory is needed.
    pub fn note_hang_up(&self, connection: u64) {
        if self.shared.metrics.cursor_bytes.get() > 0 {
            let shared = self.shared.clone();
            self.runtime.spawn(async move { shared.schedule().note_hang_up(connection) });
        }
    }

    /// While sealing is behind, fewer downloads run and none is hedged.
    pub fn set_sealing_behind(&self, is_behind: bool) {
        self.shared.set_sealing_behind(is_behind);
    }

    pub fn stats(&self) -> ColdStats {
        let Shared { metrics, pages, budget, .. } = &*self.shared;
        ColdStats {
            served_bytes: metrics.served_bytes.get(),
            gets: metrics.gets.get(),
            get_bytes: metrics.get_bytes.get(),
            hedges: metrics.hedges.get(),
            retries: metrics.retries.get(),
            page_reads: pages.reads.get(),
            failed_reads: metrics.failed_reads.get(),
            memory_bytes: budget.used() + pages.bytes.get() + metrics.cursor_bytes.get(),
            cursors: metrics.cursors.get(),
        }
    }

    /// The objects that consumers have lately found missing or corrupt, the newest first. Only the
    /// catalog can say whether one was deleted on purpose.
    pub fn failures(&self) -> Vec<ReadFailure> {
        self.shared.metrics.failures(now(&self.runtime))
    }

    /// Whether reads keep being refused, or kept waiting, for want of memory.
    pub fn is_starved(&self) -> bool {
        self.shared.metrics.is_starved(now(&self.runtime))
    }

    async fn wait_for(&self, read: &Read) -> Result<ColdRecords, ColdError> {
        loop {
            let Some(served) = self.try_read(read) else {
                self.shared.wait_out_a_jam(&self.runtime).await;
                continue;
            };
            self.shared.work.notify_one();
            match served? {
                Served::Now(batches) => return Ok(batches),
                Served::After { news, presence: _held } => news.await,
            }
        }
    }

    /// `None` if the schedule is in other hands.
    fn try_read(&self, read: &Read) -> Option<Result<Served, ColdError>> {
        let mut schedule = self.shared.try_schedule()?;
        Some(schedule.read(now(&self.runtime), read, &CachedOnly(&self.shared.pages)))
    }

    /// A search inflates batches, so it does not run on its caller's thread. It ends with its future.
    pub(crate) async fn run_search<T: Send + 'static>(
        self,
        search: impl Future<Output = Result<T, ColdError>> + Send + 'static,
    ) -> Result<T, ColdError> {
        let mut task = JoinSet::new();
        task.spawn_on(search, &self.searches);
        let found = match task.join_next().await {
            Some(Ok(found)) => found,
            Some(Err(_)) | None => Err(ColdError::Stopped),
        };
        found.inspect_err(|error| self.note_failure(error))
    }

    fn note_failure(&self, error: &ColdError) {
        self.shared.metrics.failed_reads.add(1);
        match error {
            ColdError::Read(failure) => {
                self.shared.metrics.note_failure(now(&self.runtime), failure);
            }
            ColdError::Crowded => self.shared.metrics.note_shortage(now(&self.runtime)),
            ColdError::NotSealed(..) | ColdError::Stopped => {}
        }
    }
}

/// By the runtime's clock, which a simulator may have paused.
fn now(runtime: &Handle) -> Instant {
    let _context = runtime.enter();
    Instant::now()
}
