//! Consumer groups that behave like Java's on its defaults, and check all that they read.
//!
//! A thread runs many `member`s. Each talks to its group's `coordinator`, and has a `fetcher` for
//! each broker that serves any of its partitions, which sends one `request` after another.

mod coordinator;
mod cursor;
mod fetcher;
mod member;
mod request;
mod sources;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use member::Member;
use tokio::sync::watch;
use tokio::task::{JoinSet, LocalSet};

use crate::bench::Bench;
use crate::check::{Evidence, Offset};
use crate::clock::Schedule;
use crate::layout::{GroupNo, Partition};
use crate::tally::Tally;

/// What the run has told its readers so far.
#[derive(Default)]
pub struct Orders {
    pub schedule: Option<Schedule>,
    /// Where each partition ends, once the producers are done.
    pub ends: Option<BTreeMap<Partition, Offset>>,
    pub stop: bool,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Progress {
    /// Its group is still short of members, or rebalancing.
    Joining,
    Reading,
    /// It has read its partitions to their ends.
    Drained,
}

/// A member to run, and where it says how far it has got.
pub struct Seat {
    pub group: GroupNo,
    /// Its place among all members, by which they are dealt to the racks.
    pub place: usize,
    pub progress: watch::Sender<Progress>,
}

#[derive(Default)]
pub struct Findings {
    pub evidence: Evidence,
    /// The share of its pace that each replaying member kept.
    pub paces: Vec<f64>,
}

/// What the members on one thread share.
struct Reader {
    bench: Arc<Bench>,
    orders: watch::Receiver<Orders>,
    tally: RefCell<Tally>,
    unpacked: RefCell<Vec<u8>>,
    findings: RefCell<Findings>,
}

impl Reader {
    /// `None` if the run was called off before it started.
    async fn schedule(&self) -> Option<Schedule> {
        let mut orders = self.orders.clone();
        orders.wait_for(|orders| orders.schedule.is_some() || orders.stop).await.ok()?.schedule
    }

    async fn stopped(&self) {
        // If the run has gone away, that is an order to stop too.
        let _ = self.orders.clone().wait_for(|orders| orders.stop).await;
    }

    async fn submit_every_second(self: Rc<Self>) {
        let Some(schedule) = self.schedule().await else { return };
        for second in 1.. {
            (schedule.start + Duration::from_secs(second)).reached().await;
            self.bench.submit(self.tally.take());
        }
    }
}

/// Runs the members on this thread until they are told to stop.
pub fn run(
    bench: Arc<Bench>,
    orders: watch::Receiver<Orders>,
    seats: Vec<Seat>,
) -> Result<Findings> {
    let reader = Rc::new(Reader {
        bench,
        orders,
        tally: RefCell::default(),
        unpacked: RefCell::default(),
        findings: RefCell::default(),
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        tokio::task::spawn_local(reader.clone().submit_every_second());
        let mut members = JoinSet::new();
        for seat in seats {
            members.spawn_local(Member::new(reader.clone(), seat).run());
        }
        members.join_all().await;
    });
    reader.bench.submit(reader.tally.take());
    Ok(reader.findings.take())
}
