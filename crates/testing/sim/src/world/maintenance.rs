//! Runs the catalog's maintenance for as long as a process leads the catalog, and its share of compaction and regrouping.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use weir_archive::{
    CompactingBroker, CompactionConfig, LocalBroker, MaintenanceConfig, RegroupingConfig, compact,
    maintain, regroup,
};
use weir_catalog::{ArchiveSegmentNumber, Catalog, Command, Outcome, Rejection};
use weir_node::job::SegmentEnd;
use weir_node::{Event, Reply, Request, View};
use weir_types::{BrokerId, CatalogVersion, Timestamp};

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

pub fn run_compactor(
    world: &World,
    machine: &Machine,
    node_client: Arc<NodeClient>,
) -> impl Future<Output = ()> + use<> {
    let config = CompactionConfig {
        interval: world.dice.millis(100..=1000),
        memory_bytes: world.dice.pick(&[8 << 10, 64 << 20]),
        shared_bytes: world.dice.pick(&[0, 2000, 256 << 10]),
        seed: std::array::from_fn(|_| world.dice.number() as u8),
        ..CompactionConfig::default()
    };
    let broker = ThisBroker { me: machine.id, node_client, raised: Mutex::default() };
    compact(machine.bucket(world), Arc::new(broker), config, Arc::default())
}

pub fn run_regrouping(
    world: &World,
    machine: &Machine,
    node_client: Arc<NodeClient>,
) -> impl Future<Output = ()> + use<> {
    let config = RegroupingConfig {
        interval: world.dice.millis(100..=1000),
        memory_bytes: world.dice.pick(&[8 << 10, 64 << 20]),
        object_bytes: world.dice.pick(&[2000, 16 << 20]),
        least_topics: 2,
        least_life: Duration::ZERO,
        seed: world.dice.number(),
        ..RegroupingConfig::default()
    };
    let broker = ThisBroker { me: machine.id, node_client, raised: Mutex::default() };
    regroup(machine.bucket(world), Arc::new(broker), config, Arc::default())
}

struct ThisBroker {
    me: BrokerId,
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

impl CompactingBroker for ThisBroker {
    fn id(&self) -> BrokerId {
        self.me
    }

    /// One broker takes every job for its own, so that compactors race all the time.
    fn compactors(&self) -> Vec<BrokerId> {
        let view = self.node_client.view();
        view.compactors().filter(|&it| it == self.me || self.me != BrokerId(1)).collect()
    }

    fn has_the_bucket(&self) -> bool {
        self.node_client.view().may_compact()
    }

    fn is_served(&self, partition: weir_types::PartitionId) -> bool {
        self.node_client.view().serves_history_of(partition)
    }
}
