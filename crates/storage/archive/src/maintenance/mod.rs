//! Maintenance: the work on the bucket that the catalog's leader does for the whole cluster.
//!
//! It archives the catalog, and runs other tasks beside that. Each waits only for its own requests,
//! so a task that is slow or failing raises its alarm and holds up no archiving.
//!
//! Invariant: maintenance keeps nothing that matters. It may be dropped at any await, and a deposed
//! leader's may run beside its successor for any length of time: each acts only on what has
//! committed, and what it learns counts only once the catalog has accepted it.

mod absence;
mod archiving;
mod deletion;
mod erasure;
mod finding;
mod folding;
mod horizon;
mod local_broker;
mod old_prefixes;
mod orphans;
mod retention;
mod snapshots;
mod standing;

use std::error::Error;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join, join_all};
use tokio::sync::{Mutex, oneshot};
use tokio::time::sleep;
use weir_bucket::{Bucket, SharedErasure};
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{FANOUT, Fanout};
use weir_types::Generation;

pub use absence::Absence;
pub(crate) use finding::find;
pub(crate) use horizon::time_of_horizon;
pub use local_broker::LocalBroker;

use crate::store::Archive;

#[derive(Clone, Debug)]
pub struct MaintenanceConfig {
    /// How often folds, retention, deletion and snapshots look for work.
    pub chore_interval: Duration,
    /// How long an object stays after the archive has ceased to need it.
    pub backup_window: Duration,
    /// The wait between two listings of the whole bucket for orphans.
    pub orphan_interval: Duration,
    /// The wait after each step of that listing, which is about 16,000 keys.
    pub orphan_page_pause: Duration,
    /// For every five shards.
    pub deletes_per_second: u32,
    pub segments_per_snapshot: u64,
    /// How many roots of the index are folded into one.
    pub fanout: usize,
    /// Fewer are folded once they have their shard's share of so many rows.
    pub rows_in_a_level: usize,
    /// The bucket's name and prefix, by which a restore knows a copy.
    pub home: Option<String>,
    /// Names the objects that folds and erasure write. Draw it at random for each call of [`maintain`].
    pub seed: u64,
}

impl Default for MaintenanceConfig {
    fn default() -> Self {
        Self {
            chore_interval: Duration::from_secs(10),
            backup_window: Duration::from_secs(2 * 3600),
            orphan_interval: Duration::from_secs(60),
            orphan_page_pause: Duration::from_secs(1),
            deletes_per_second: 1000,
            segments_per_snapshot: 512,
            fanout: FANOUT,
            rows_in_a_level: Fanout::from(FANOUT).rows,
            home: None,
            seed: 0,
        }
    }
}

/// Runs on the catalog's leader, which drops it when it no longer leads. It never returns.
pub async fn maintain(
    bucket: Arc<dyn Bucket>,
    broker: Arc<dyn LocalBroker>,
    config: MaintenanceConfig,
) {
    join_all(maintenance_tasks(bucket, broker, config)).await;
}

/// [`maintain`] as two tasks: archiving, and the chores. Every seal waits for archiving, and a chore may
/// compute for seconds, so a broker gives each its own.
pub fn maintenance_tasks(
    bucket: Arc<dyn Bucket>,
    broker: Arc<dyn LocalBroker>,
    config: MaintenanceConfig,
) -> [BoxFuture<'static, ()>; 2] {
    let (bucket_is_usable, usable_bucket) = oneshot::channel();
    let own = (bucket.clone(), broker.clone(), config.clone());
    let archiving = async move {
        let maintenance = &Maintenance::new(&*own.0, &*own.1, own.2);
        let work = async {
            archiving::wait_for_usable_bucket(maintenance).await;
            let _ = bucket_is_usable.send(());
            futures::join!(
                archiving::run(maintenance),
                archiving::keep_first_segment(maintenance),
                archiving::forestall_a_late_claim(maintenance),
            );
        };
        let by = maintenance.until_fenced(work).await;
        maintenance.broker.alarm(archiving::TASK, Some(ArchiveError::Fenced { by }.to_string()));
        pending().await
    };
    let chores = async move {
        if usable_bucket.await.is_ok() {
            let maintenance = &Maintenance::new(&*bucket, &*broker, config);
            maintenance.until_fenced(join(maintenance.tidy(), folding::run(maintenance))).await;
        }
        pending().await
    };
    [archiving.boxed(), chores.boxed()]
}

/// Why a task could not finish. It is shown to the operator, and the task tries again.
type Trouble = Box<dyn Error + Send + Sync>;

struct Maintenance<'a> {
    bucket: &'a dyn Bucket,
    broker: &'a dyn LocalBroker,
    config: MaintenanceConfig,
    /// The search for orphans reads index objects that deletion removes, so the two take turns.
    deleting: Mutex<()>,
    erasure: SharedErasure,
    /// A fold holds this from its start, or steps of erasure could keep changing its inputs.
    replacing_roots: Mutex<()>,
    horizon: std::sync::Mutex<Option<Arc<Catalog>>>,
}

impl<'a> Maintenance<'a> {
    fn new(bucket: &'a dyn Bucket, broker: &'a dyn LocalBroker, config: MaintenanceConfig) -> Self {
        let (deleting, erasure, replacing_roots, horizon) = Default::default();
        Self { bucket, broker, config, deleting, erasure, replacing_roots, horizon }
    }

    async fn until_fenced(&self, work: impl Future) -> Generation {
        tokio::select! {
            biased;
            by = self.fenced() => by,
            _ = work => unreachable!("maintenance never ends"),
        }
    }

    /// The tasks that delete. A restored cluster's operator may still want what they would take:
    /// records that are about to expire, or uploads that the lost cluster never archived.
    async fn tidy(&self) {
        while let catalog = self.broker.catalog()
            && !catalog.is_writable()
        {
            self.broker.changed(catalog.version()).await;
        }
        futures::join!(
            archiving::note_home(self),
            horizon::run(self),
            snapshots::run(self),
            retention::run(self),
            deletion::run(self),
            erasure::run(self),
            orphans::run(self),
            old_prefixes::run(self),
        );
    }

    async fn fenced(&self) -> Generation {
        loop {
            let catalog = self.broker.catalog();
            match catalog.fenced_by() {
                Some(by) => return by,
                None => self.broker.changed(catalog.version()).await,
            }
        }
    }

    async fn archived_catalog(&self) -> Arc<Catalog> {
        self.broker.archived_catalog().await
    }

    /// Raises or clears a task's alarm, and waits until its next turn.
    async fn rest(&self, task: &'static str, result: Result<(), Trouble>, wait: Duration) {
        let result = self.explain(result).await;
        self.broker.alarm(task, result.err().map(|trouble| trouble.to_string()));
        sleep(wait).await;
    }

    fn archive(&self) -> Archive<'_> {
        Archive::of(self.bucket, self.broker.catalog().founding())
    }
}
