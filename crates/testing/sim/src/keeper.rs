//! Runs the catalog's keeper for as long as a process leads the catalog.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::Instant;
use weir_catalog::{Catalog, Command, KeeperConfig, Outcome, Rejection, Seat, keep};
use weir_node::{Event, Reply, Request, View};
use weir_types::{CatalogVersion, Timestamp};

use crate::desk::Desk;
use crate::machine::Machine;
use crate::world::{World, wall};

pub async fn run(world: Rc<World>, machine: Rc<Machine>, desk: Arc<Desk>) {
    let leads = |view: &View| view.is_keeper(machine.id);
    loop {
        desk.wait_for(leads).await;
        let config = KeeperConfig {
            chore_interval: world.dice.millis(200..=1000),
            orphan_interval: world.dice.millis(500..=2000),
            orphan_page_pause: Duration::from_millis(20),
            slots_per_snapshot: world.dice.within(2..=30),
            fanout: world.plan.fanout,
            seed: world.dice.number(),
            ..KeeperConfig::default()
        };
        let seat = Arc::new(DeskSeat {
            desk: desk.clone(),
            began: world.began,
            wall_skew_ms: machine.wall_skew_ms.clone(),
            raised: Mutex::default(),
        });
        tokio::select! {
            biased;
            () = desk.wait_for(|view| !leads(view)) => {}
            () = keep(machine.bucket(&world), seat.clone(), config) => {}
        }
        for &chore in seat.raised.lock().unwrap().iter() {
            desk.tell(Event::Alarm(chore, None));
        }
    }
}

struct DeskSeat {
    desk: Arc<Desk>,
    began: Instant,
    wall_skew_ms: Arc<AtomicI64>,
    raised: Mutex<BTreeSet<&'static str>>,
}

#[async_trait]
impl Seat for DeskSeat {
    fn catalog(&self) -> Arc<Catalog> {
        self.desk.view().catalog.clone()
    }

    async fn changed(&self, since: CatalogVersion) {
        self.desk.wait_for(|view| view.catalog.version() != since).await;
    }

    async fn propose(&self, command: Command) -> Option<Result<Outcome, Rejection>> {
        match self.desk.ask(Request::Catalog(command)).await? {
            Reply::Catalog(outcome) => outcome.ok(),
            other => panic!("a command got {other:?}"),
        }
    }

    fn wall(&self) -> Timestamp {
        Timestamp(wall(self.began).0 + self.wall_skew_ms.load(Ordering::Relaxed))
    }

    fn alarm(&self, chore: &'static str, trouble: Option<String>) {
        self.raised.lock().unwrap().insert(chore);
        self.desk.tell(Event::Alarm(chore, trouble));
    }
}
