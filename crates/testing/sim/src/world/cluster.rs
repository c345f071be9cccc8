//! The machines of one cluster, and what an operator can see of them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fmt::Write;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use weir_catalog::Catalog;
use weir_node::{LogReport, View, first_changes};
use weir_types::{BrokerId, LogId};

use super::agreement::Agreement;
use super::losses::Losses;
use super::network::Network;
use super::{Duplicate, Machine, Process, Trap, Victim, World};

#[derive(Default)]
pub struct Cluster {
    pub machines: Vec<Rc<Machine>>,
    pub network: Network,
    pub victim: Cell<Option<Victim>>,
    pub duplicate: RefCell<Option<Duplicate>>,
    pub trap: Cell<Option<Trap>>,
    pub losses: Losses,
    pub agreement: Agreement,
    pub is_destroyed: Cell<bool>,
}

impl Cluster {
    /// Writes the catalog to one empty machine, starts them all, and sends the clients there.
    pub fn begin(world: &Rc<World>, catalog: &Catalog) {
        let founders = catalog.founding().brokers;
        let grows_to = if founders < 3 { world.plan.brokers } else { founders };
        let ids = (1..=grows_to + world.plan.latecomers).map(BrokerId);
        let machines = ids.map(|id| Machine::new(world, id)).collect();
        let cluster = Rc::new(Self { machines, ..Self::default() });
        let first = world.dice.pick(&cluster.machines[..founders.into()]);
        let (mut log, _) = first.open_log(world).expect("an empty disk opens");
        log.write(&first_changes(first.id, catalog)).expect("a sound disk takes a write");
        for machine in &cluster.machines {
            let most = if machine.id.0 > founders { 8000 } else { 200 };
            let least = if machine.id.0 > founders && founders < 3 { 3000 } else { 0 };
            let wait = Duration::from_millis(least) + world.dice.millis_of_any_scale(most);
            machine.start_after(world, &cluster, wait);
        }
        world.clusters.borrow_mut().push(cluster);
    }

    pub fn destroy(&self, world: &World) {
        self.is_destroyed.set(true);
        self.end_duplicate(world);
        self.machines.iter().for_each(|machine| machine.kill(world, self));
    }

    pub fn machine(&self, id: BrokerId) -> &Rc<Machine> {
        &self.machines[usize::from(id.0) - 1]
    }

    pub fn processes(&self) -> impl Iterator<Item = Rc<Process>> {
        let second = self.duplicate.borrow().as_ref().and_then(|it| it.machine.process());
        self.machines.iter().filter_map(|machine| machine.process()).chain(second)
    }

    /// The processes whose Kafka port is open.
    pub fn serving(&self) -> impl Iterator<Item = Rc<Process>> {
        self.processes().filter(|process| process.node_client.view().caught_up)
    }

    /// The newest catalog that any broker has.
    pub fn catalog(&self) -> Option<Arc<Catalog>> {
        let catalogs = self.serving().map(|process| process.node_client.view().catalog.clone());
        catalogs.max_by_key(|catalog| catalog.version())
    }

    /// What the log's newest leader says of it, first hand.
    pub fn report(&self, log: LogId) -> Option<LogReport> {
        let own = |process: Rc<Process>| {
            process
                .node_client
                .view()
                .logs
                .get(&log)
                .filter(|r| r.leader == Some(process.id))
                .cloned()
        };
        self.processes().filter_map(own).max_by_key(|report| report.term)
    }

    /// Every broker serves, and every log has a leader and all its wanted replicas in sync.
    pub fn is_whole(&self) -> bool {
        let Some(catalog) = self.catalog() else { return false };
        let is_well = |machine: &Rc<Machine>| {
            let process = machine.process().filter(|process| process.is_running());
            process.is_some_and(|process| has_rejoined(process.id, &process.node_client.view()))
                && catalog.brokers().contains_key(&machine.id)
                && !catalog.is_draining(machine.id)
                // The planner might replace it at any moment.
                && self.serving().all(|it| !it.node_client.view().health.limps(machine.id))
        };
        self.duplicate.borrow().is_none()
            && self.machines.iter().all(is_well)
            && self.has_what_it_wants(&catalog)
            && (catalog.founding().replicas >= 3 || has_three_of_each_log(&catalog))
    }

    pub fn has_what_it_wants(&self, catalog: &Catalog) -> bool {
        let has = |log, members: BTreeSet<_>, voters: BTreeSet<_>| {
            self.report(log).is_some_and(|report| {
                BTreeSet::from_iter(report.members) == members
                    && BTreeSet::from_iter(report.in_sync).is_superset(&voters)
            })
        };
        has(LogId::Catalog, catalog.brokers().keys().copied().collect(), catalog.voters())
            && catalog.shards().iter().all(|(&shard, info)| {
                let replicas = BTreeSet::from_iter(info.replicas.iter().copied());
                has(LogId::Shard(shard, info.incarnation), replicas.clone(), replicas)
            })
    }

    /// For whoever must find out why the cluster is stuck.
    pub fn describe(&self) -> String {
        let mut text = String::new();
        for process in self.processes() {
            let (id, view) = (process.id, process.node_client.view());
            let _ = write!(text, " {id}: {:?}", view.brokers.get(&id).map(|own| &own.troubles));
        }
        for process in self.processes() {
            let (id, view) = (process.id, process.node_client.view());
            let _ = write!(text, "\nbroker {id} has catalog {}", view.catalog.version());
            for (log, report) in view.logs.iter().filter(|(_, report)| report.leader == Some(id)) {
                let _ = write!(text, "\n  and leads {log}: {report:?}");
            }
        }
        let _ = write!(text, "\n{:?}", self.catalog().map(|catalog| catalog.shards().clone()));
        text
    }
}

pub fn has_three_of_each_log(catalog: &Catalog) -> bool {
    catalog.voters().len() >= 3 && catalog.shards().values().all(|info| info.replicas.len() >= 3)
}

/// A trouble with the bucket says nothing about the broker's replicas.
fn has_rejoined(me: BrokerId, view: &View) -> bool {
    let is_of_a_log =
        |trouble: &String| trouble.starts_with("catalog") || trouble.starts_with("shard");
    view.brokers.get(&me).is_some_and(|own| own.ready && !own.troubles.iter().any(is_of_a_log))
}
