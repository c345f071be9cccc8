//! Runs the catalog's maintenance for as long as a process leads the catalog.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use weir_archive::{LocalBroker, MaintenanceConfig, maintain};
use weir_catalog::{ArchiveSegmentNumber, Catalog, Command, Outcome, Rejection};
use weir_node::job::SegmentEnd;
use weir_node::{Event, Reply, Request, View};
use weir_types::{CatalogVersion, Timestamp};

use super::node_client::NodeClient;
use super::{Machine, World};

pub async fn run(world: Rc<World>, machine: Rc<Machine>, node_client: Arc<NodeClient>) {
    let leads = |view: &View| view.runs_maintenance(machine.id);
    loop {
        node_client.wait_for(leads).await;
        let config = MaintenanceConfig {
            chore_interval: world.dice.millis(200..=1000),
            orphan_interval: world.dice.millis(500..=2000),
            orphan_page_pause: Duration::from_millis(20),
            segments_per_snapshot: world.dice.within(2..=30),
            fanout: world.plan.fanout,
            seed: world.dice.number(),
            backup_window: world.plan.backup_window.unwrap_or_default(),
            ..MaintenanceConfig::default()
        };
        let broker = Arc::new(ThisBroker {
            me: machine.id,
            node_client: node_client.clone(),
            raised: Mutex::default(),
        });
        tokio::select! {
            biased;
            () = node_client.wait_for(|view| !leads(view)) => {}
            () = maintain(machine.bucket(&world), broker.clone(), config) => {}
        }
        for &task in broker.raised.lock().unwrap().iter() {
            node_client.tell(Event::Alarm(task, None));
        }
    }
}

struct ThisBroker {
    me: weir_types::BrokerId,
    node_client: Arc<NodeClient>,
    raised: Mutex<BTreeSet<&'static str>>,
}

#[async_trait]
impl LocalBroker for ThisBroker {
    fn catalog(&self) -> Arc<Catalog> {
        self.node_client.view().catalog.clone()
    }

    async fn changed(&self, since: CatalogVersion) {
        self.node_client.wait_for(|view| view.catalog.version() != since).await;
    }

    async fn propose(&self, command: Command) -> Option<Result<Outcome, Rejection>> {
        match self.node_client.ask(Request::Catalog(command)).await? {
            Reply::Catalog(outcome) => outcome.ok(),
            other => panic!("a command got {other:?}"),
        }
    }

    async fn seconded(&self, number: ArchiveSegmentNumber, through: CatalogVersion) {
        let end = SegmentEnd { number, through };
        self.node_client.tell(Event::WroteSegment(end));
        self.node_client.wait_for(|view| view.is_seconded(self.me, end)).await;
    }

    fn wall(&self) -> Option<Timestamp> {
        self.node_client.view().time.for_expiry()
    }

    fn latest_wall(&self) -> Option<Timestamp> {
        self.node_client.view().time.at_the_latest()
    }

    fn alarm(&self, task: &'static str, trouble: Option<String>) {
        self.raised.lock().unwrap().insert(task);
        self.node_client.tell(Event::Alarm(task, trouble));
    }
}
