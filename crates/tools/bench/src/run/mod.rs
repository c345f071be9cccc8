//! One run from start to finish: set up, form the groups, offer the load, drain, gather.
//!
//! Invariant: load starts only when every tail reader is in place and every producer has connected.
//! Readers stop only when they have reached the ends that the cluster named after the last
//! acknowledgement, or time is up.

mod readers;
mod senders;
mod sizing;
mod threads;

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use readers::Readers;
use senders::Senders;
use tokio::sync::watch;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use crate::admin;
use crate::args::Args;
use crate::bench::Bench;
use crate::check::Offset;
use crate::client::Address;
use crate::clock::{Schedule, Time};
use crate::consume::Progress;
use crate::layout::Partition;
use crate::observe::{ClusterFile, Observer};
use crate::outcome::Outcome;
use crate::part::Part;
use crate::report::{Check, Monitor};
use crate::workload::Workload;

const GROUPS_TIMEOUT: Duration = Duration::from_secs(180);
/// How many connections ask for producer ids at once.
const ID_CONNECTIONS: usize = 32;

pub fn run(args: &Args, workload: Workload) -> Result<Outcome> {
    let cluster = args.cluster.as_deref().map(ClusterFile::read).transpose()?.unwrap_or_default();
    let bootstrap = Address::of_bootstrap(args.bootstrap.as_ref().unwrap_or(&cluster.bootstrap))?;
    let observer = Observer::new(cluster, &args.pids, args.admin.clone(), args.bucket.clone())?;
    let run_id = args.run_id.clone().unwrap_or_else(|| format!("{:08x}", rand::random::<u32>()));
    let mut outcome = Outcome::new(args, &run_id, workload);
    let (tallies, tallied) = mpsc::channel();
    let bench = Arc::new(Bench::new(&outcome, bootstrap, tallies));
    let monitor = Monitor::new(bench.clone(), observer, tallied);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = LocalSet::new().block_on(&runtime, async {
        let run = Run { args, bench, part: args.part.unwrap_or(Part::WHOLE) };
        run.conduct(monitor, &mut outcome).await
    });
    // After a failure, a name may still be being looked up.
    runtime.shutdown_background();
    result.map(|()| outcome)
}

struct Run<'a> {
    args: &'a Args,
    bench: Arc<Bench>,
    part: Part,
}

impl Run<'_> {
    async fn conduct(&self, mut monitor: Monitor, outcome: &mut Outcome) -> Result<()> {
        let bench = &self.bench;
        let produce_version = admin::discover(bench).await?;
        sizing::allow_connections(bench, self.part)?;
        for leaders in bench.all_leaders() {
            tokio::spawn(leaders.clone().keep_fresh(Arc::new(bench.layout.topics.clone())));
        }
        eprintln!("run {}: creating {} partitions", outcome.run_id, bench.layout.shares.len());
        self.create_topics().await?;
        let ids = self.producer_ids().await?;

        let readers = Readers::start(self);
        eprintln!(
            "{} producers are ready; waiting for {} consumers",
            ids.len(),
            readers.tail_members()
        );
        let formed = timeout(GROUPS_TIMEOUT, readers.all_reach(Progress::Reading)).await;
        formed.context("the consumer groups did not form; is every --part running?")?;

        if bench.all_leaders().count() > 1 {
            // In a new cluster, some followers were not yet in sync when the topics were made.
            admin::await_leaders(bench).await?;
        }
        let mut senders = Senders::connect(self, produce_version, ids).await;
        let schedule = self.schedule();
        readers.follow(schedule);
        let stop = if bench.workload.only_reads { schedule.measure_from } else { schedule.stop };
        senders.follow(Schedule { stop, ..schedule });

        let (done, is_done) = watch::channel(false);
        let work = async {
            let paces = self.finish(senders, readers).await;
            done.send_replace(true);
            paces
        };
        let ((), paces) = tokio::join!(monitor.watch(schedule, is_done, outcome), work);
        outcome.slowest_replay = paces?.into_iter().reduce(f64::min);
        outcome.evidence = std::mem::take(&mut bench.evidence());

        if self.args.delete_topics && Check::new(outcome).as_result().is_ok() {
            admin::delete_topics(bench).await?;
        }
        Ok(())
    }

    async fn create_topics(&self) -> Result<()> {
        admin::create_topics(&self.bench).await?;
        if !self.bench.layout.groups.is_empty() {
            let are_empty = admin::await_partitions(&self.bench).await?;
            // Another part may have begun already.
            let is_fresh = are_empty || self.part != Part::WHOLE;
            ensure!(is_fresh, "this run's topics already hold records; give a new --run-id");
        }
        Ok(())
    }

    fn schedule(&self) -> Schedule {
        let start = Time::now() + Duration::from_millis(200);
        let measure_from = start + self.bench.workload.warmup;
        let stop = measure_from + self.bench.workload.duration;
        Schedule { start, measure_from, stop, give_up: stop + self.args.drain }
    }

    async fn producer_ids(&self) -> Result<Vec<i64>> {
        let count = self.part.share(&self.bench.layout.producers).count();
        let mut asking = JoinSet::new();
        for index in 0..ID_CONNECTIONS.min(count) {
            let share = Part { index, of: ID_CONNECTIONS }.share(0..count).count();
            let bench = self.bench.clone();
            asking.spawn_local(async move { admin::producer_ids(&bench, share).await });
        }
        Ok(asking.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }

    /// Waits out the load and the drain, and gathers the evidence. Returns the replay's paces.
    async fn finish(&self, senders: Senders, readers: Readers) -> Result<Vec<f64>> {
        senders.done().await?;
        if !self.bench.layout.groups.is_empty() {
            // If time runs out, the verdict says how much was left unread.
            let drained = timeout(self.args.drain, async {
                let ends = self.ends().await?;
                self.bench.evidence().ends = ends.clone();
                readers.drain_to(ends).await;
                anyhow::Ok(())
            });
            if let Ok(Err(error)) = drained.await {
                eprintln!("cannot drain: {error:#}");
            }
        }
        let mut paces = Vec::new();
        for findings in readers.stop().await? {
            self.bench.evidence().merge(findings.evidence);
            paces.extend(findings.paces);
        }
        Ok(paces)
    }

    /// Where the partitions end. Other parts may still be producing, so it waits for them to rest.
    async fn ends(&self) -> Result<BTreeMap<Partition, Offset>> {
        let all: Vec<_> = self.bench.layout.topics.all_partitions().collect();
        let mut earlier = None;
        loop {
            let ends =
                admin::list_offsets(&self.bench, &all, admin::LATEST, self.args.drain).await?;
            if self.part == Part::WHOLE || earlier.as_ref() == Some(&ends) {
                return Ok(ends);
            }
            earlier = Some(ends);
            sleep(Duration::from_secs(2)).await;
        }
    }
}
