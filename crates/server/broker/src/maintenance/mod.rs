//! Runs the catalog's maintenance for as long as this broker leads the catalog, with the right
//! bucket.

pub mod compaction;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;
use weir_archive::{LocalBroker, MaintenanceConfig, maintenance_tasks};
use weir_bucket::{Bucket, DownloadedFront, Front};
use weir_catalog::{ArchiveSegmentNumber, Catalog, Command, Outcome, Rejection};
use weir_index::{ObjectTrim, Revised};
use weir_node::job::SegmentEnd;
use weir_node::{Event, Reply, Request, View};
use weir_types::{CatalogVersion, Timestamp};

use crate::node_handle::NodeHandle;

/// Whenever another broker starts, this one writes nothing until it has found that one's marker.
/// Maintenance stands still meanwhile, and keeps its progress for this long.
const SUSPENDED_FOR: Duration = Duration::from_secs(20);

pub(crate) async fn run(
    node: NodeHandle,
    bucket: Arc<dyn Bucket>,
    config: MaintenanceConfig,
    inflating: Handle,
) {
    loop {
        node.wait_for(|view| view.runs_maintenance(node.me)).await;
        let broker = Arc::new(ThisBroker::new(node.clone(), inflating.clone()));
        let config = MaintenanceConfig { seed: rand::random(), ..config.clone() };
        let tasks = maintenance_tasks(bucket.clone(), broker, config);
        let mut tasks = JoinSet::from_iter(tasks.map(|task| while_leading(node.clone(), task)));
        tasks.join_next().await;
        tasks.shutdown().await;
    }
}

async fn while_leading(node: NodeHandle, mut task: impl Future<Output = ()> + Unpin) {
    let leads = |view: &View| view.runs_maintenance(node.me);
    loop {
        tokio::select! {
            biased;
            _ = node.wait_for(|view| !leads(view)) => {}
            () = &mut task => unreachable!("maintenance never ends"),
        }
        let settled = node.wait_for(|it| leads(it) || it.catalog_leader() != Some(node.me));
        if !timeout(SUSPENDED_FOR, settled).await.is_ok_and(|view| leads(&view)) {
            return;
        }
    }
}

pub(crate) struct ThisBroker {
    pub node: NodeHandle,
    /// Locked for each batch, so that only one is in memory.
    inflating: tokio::sync::Mutex<Handle>,
    raised: Mutex<BTreeSet<&'static str>>,
}

impl ThisBroker {
    pub fn new(node: NodeHandle, inflating: Handle) -> Self {
        Self { node, inflating: inflating.into(), raised: Mutex::default() }
    }
}

#[async_trait]
impl LocalBroker for ThisBroker {
    fn catalog(&self) -> Arc<Catalog> {
        self.node.view().catalog.clone()
    }

    async fn changed(&self, since: CatalogVersion) {
        self.node.wait_for(|view| view.catalog.version() != since).await;
    }

    async fn propose(&self, command: Command) -> Option<Result<Outcome, Rejection>> {
        match self.node.ask(Request::Catalog(command)).await {
            Reply::Catalog(outcome) => outcome.ok(),
            _ => unreachable!("a reply matches its request"),
        }
    }

    async fn open(&self, front: DownloadedFront) -> Front {
        let inflating = self.inflating.lock().await;
        inflating.spawn_blocking(|| front.open()).await.expect("no batch makes a decoder panic")
    }

    async fn trim(&self, trim: ObjectTrim) -> Revised {
        let inflating = self.inflating.lock().await;
        inflating.spawn_blocking(|| trim.run()).await.expect("no batch makes a decoder panic")
    }

    async fn seconded(&self, number: ArchiveSegmentNumber, through: CatalogVersion) {
        let end = SegmentEnd { number, through };
        self.node.tell(Event::WroteSegment(end));
        self.node.wait_for(|view| view.is_seconded(self.node.me, end)).await;
    }

    fn wall(&self) -> Option<Timestamp> {
        self.node.view().time.for_expiry()
    }

    fn latest_wall(&self) -> Option<Timestamp> {
        self.node.view().time.at_the_latest()
    }

    fn alarm(&self, task: &'static str, trouble: Option<String>) {
        self.raised.lock().expect("a panic ends the process").insert(task);
        self.node.tell(Event::Alarm(task, trouble));
    }
}

/// The tasks are the next leader's now, and so are their alarms.
impl Drop for ThisBroker {
    fn drop(&mut self) {
        for task in std::mem::take(self.raised.get_mut().expect("a panic ends the process")) {
            self.node.tell(Event::Alarm(task, None));
        }
    }
}
