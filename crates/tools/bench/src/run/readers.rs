//! The threads that run a process's consumers, and the orders that the run gives them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::threads::{self, Kind};
use super::{Run, sizing};
use crate::check::Offset;
use crate::clock::Schedule;
use crate::consume::{self, Findings, Orders, Progress, Seat};
use crate::layout::Partition;
use crate::part::Part;

#[derive(Default)]
pub struct Readers {
    orders: watch::Sender<Orders>,
    /// Of the members that read the tail.
    progress: Vec<watch::Receiver<Progress>>,
    threads: JoinSet<Result<Findings>>,
}

impl Readers {
    /// Replay has threads of its own, or checking its large fetches would delay the tail's.
    pub fn start(run: &Run) -> Readers {
        let mut readers = Readers::default();
        for replays in [false, true] {
            let groups = run.bench.layout.groups.iter();
            let groups = groups.filter(|group| group.class.replay.is_some() == replays);
            let members = groups.flat_map(|group| (0..group.class.members).map(move |_| group));
            let (places, members): (Vec<_>, Vec<_>) = run.part.share(members.enumerate()).unzip();
            let wanted = run.args.reader_threads.map(usize::from);
            let of = wanted.unwrap_or_else(|| sizing::readers(&run.bench, &members));
            for index in 0..of.min(members.len()) {
                let seats = Part { index, of }.share(members.iter().zip(&places));
                let seats = seats.map(|(group, &place)| {
                    let (progress, watcher) = watch::channel(Progress::Joining);
                    if !replays {
                        readers.progress.push(watcher);
                    }
                    Seat { group: group.no, place, progress }
                });
                let seats = seats.collect();
                let (bench, orders) = (run.bench.clone(), readers.orders.subscribe());
                let kind = if replays { Kind::Replay } else { Kind::Tail };
                threads::spawn(&mut readers.threads, kind, || consume::run(bench, orders, seats));
            }
        }
        readers
    }

    pub fn tail_members(&self) -> usize {
        self.progress.len()
    }

    pub async fn all_reach(&self, goal: Progress) {
        while self.progress.iter().any(|member| *member.borrow() < goal) {
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn follow(&self, schedule: Schedule) {
        self.orders.send_modify(|orders| orders.schedule = Some(schedule));
    }

    pub async fn drain_to(&self, ends: BTreeMap<Partition, Offset>) {
        self.orders.send_modify(|orders| orders.ends = Some(ends));
        self.all_reach(Progress::Drained).await;
    }

    pub async fn stop(self) -> Result<Vec<Findings>> {
        self.orders.send_modify(|orders| orders.stop = true);
        self.threads.join_all().await.into_iter().collect()
    }
}
