//! One run from start to finish: set up, form the groups, offer the load, drain, gather.
//!
//! Invariant: load starts only when every tail reader is in place and every producer has connected.
//! Readers stop only when they have reached the ends that the cluster named after the last
//! acknowledgement, or time is up.

mod sizing;
mod threads;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use crate::args::Args;
use crate::check::{BlockSize, Evidence, Offset, Reading, Violation};
use crate::client::{Address, Leaders, admin};
use crate::clock::{Schedule, Time};
use crate::consume::{self, Findings, Orders, Progress, Seat};
use crate::layout::{Group, GroupNo, Layout, Partition};
use crate::observe::{ClusterFile, Observer};
use crate::part::Part;
use crate::produce::Sender;
use crate::record::Payloads;
use crate::report::{Check, Monitor, Outcome};
use crate::tally::Tally;
use crate::workload::Workload;
use threads::Kind;

const GROUPS_TIMEOUT: Duration = Duration::from_secs(180);
/// How many connections ask for producer ids at once.
const ID_CONNECTIONS: usize = 32;

/// What every thread of a run shares.
pub struct Bench {
    pub workload: Workload,
    pub layout: Layout,
    pub leaders: Leaders,
    pub payloads: Payloads,
    pub block: BlockSize,
    /// Holds at most a second's tallies, one from each thread.
    tallies: mpsc::Sender<Tally>,
    evidence: Mutex<Evidence>,
}

impl Bench {
    pub fn group(&self, no: GroupNo) -> &Group {
        &self.layout.groups[no.0 as usize]
    }

    pub fn reading(&self, group: GroupNo, partition: Partition, start: Offset) -> Reading {
        Reading::new(group, partition, start, self.block, self.payloads)
    }

    pub fn submit(&self, tally: Tally) {
        // With no monitor left, the run has already failed for some other reason.
        let _ = self.tallies.send(tally);
    }

    pub fn accuse(&self, violation: Violation) {
        self.evidence().accuse(violation);
    }

    pub fn evidence(&self) -> std::sync::MutexGuard<'_, Evidence> {
        self.evidence.lock().expect("no holder panics")
    }
}

pub fn run(args: &Args, workload: Workload) -> Result<Outcome> {
    let cluster = args.cluster.as_deref().map(ClusterFile::read).transpose()?.unwrap_or_default();
    let bootstrap = Address::of_bootstrap(args.bootstrap.as_ref().unwrap_or(&cluster.bootstrap))?;
    let observer = Observer::new(cluster, &args.pids, args.admin.clone(), args.bucket.clone())?;
    let run_id = args.run_id.clone().unwrap_or_else(|| format!("{:08x}", rand::random::<u32>()));
    let mut outcome = Outcome::new(args, &run_id, workload.clone());
    let (tallies, tallied) = mpsc::channel();
    let bench = Arc::new(Bench {
        layout: Layout::new(&workload, &run_id),
        leaders: Leaders::new(bootstrap),
        payloads: Payloads::new(&run_id, workload.random_share),
        block: outcome.block_size(),
        workload,
        tallies,
        evidence: Mutex::default(),
    });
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

/// A sender that has connected hands this over, and waits to be told when to start.
type Starter = oneshot::Sender<Schedule>;

struct Readers {
    orders: watch::Sender<Orders>,
    /// Of the members that read the tail.
    progress: Vec<watch::Receiver<Progress>>,
    threads: JoinSet<Result<Findings>>,
}

impl Run<'_> {
    async fn conduct(&self, mut monitor: Monitor, outcome: &mut Outcome) -> Result<()> {
        let bench = &self.bench;
        let produce_version = admin::discover(bench).await?;
        sizing::allow_connections(bench, self.part)?;
        tokio::spawn(Leaders::keep_fresh(bench.clone()));
        eprintln!("run {}: creating {} partitions", outcome.run_id, bench.layout.shares.len());
        self.create_topics().await?;
        let ids = self.producer_ids().await?;

        let readers = self.start_readers();
        eprintln!(
            "{} producers are ready; waiting for {} consumers",
            ids.len(),
            readers.progress.len()
        );
        let formed = timeout(GROUPS_TIMEOUT, readers.all_reach(Progress::Reading)).await;
        formed.context("the consumer groups did not form; is every --part running?")?;

        let (senders, connected) = self.start_senders(produce_version, ids);
        let schedule = self.start_load(connected, &readers).await;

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

    /// Waits until every sender has connected, and then tells all the threads when to start.
    async fn start_load(
        &self,
        connected: Vec<oneshot::Receiver<Starter>>,
        readers: &Readers,
    ) -> Schedule {
        let mut starters = Vec::new();
        for sender in connected {
            // If it has failed instead, `finish` says why.
            if let Ok(starter) = sender.await {
                starters.push(starter);
            }
        }
        let start = Time::now() + Duration::from_millis(200);
        let measure_from = start + self.bench.workload.warmup;
        let stop = measure_from + self.bench.workload.duration;
        let schedule = Schedule { start, measure_from, stop, give_up: stop + self.args.drain };
        readers.orders.send_modify(|orders| orders.schedule = Some(schedule));
        for starter in starters {
            let _ = starter.send(schedule);
        }
        schedule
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

    fn start_senders(
        &self,
        version: i16,
        ids: Vec<i64>,
    ) -> (JoinSet<Result<()>>, Vec<oneshot::Receiver<Starter>>) {
        let wanted = self.args.threads.map(usize::from);
        let of = wanted.unwrap_or_else(|| sizing::senders(&self.bench, self.part)).min(ids.len());
        let (mut senders, mut connected) = (JoinSet::new(), Vec::new());
        for index in 0..of {
            let (bench, part, ids) = (self.bench.clone(), self.part, ids.clone());
            let (has_connected, news) = oneshot::channel();
            connected.push(news);
            threads::spawn(&mut senders, Kind::Sender, move || {
                let ours = part.share(&bench.layout.producers).zip(ids);
                let hand: Vec<_> = Part { index, of }.share(ours).collect();
                let mut sender = Sender::new(&bench, version, &hand)?;
                sender.connect()?;
                let (starter, schedule) = oneshot::channel();
                let _ = has_connected.send(starter);
                sender.run(schedule.blocking_recv()?)
            });
        }
        (senders, connected)
    }

    /// Replay has threads of its own, or checking its large fetches would delay the tail's.
    fn start_readers(&self) -> Readers {
        let orders = watch::Sender::new(Orders::default());
        let mut readers = Readers { orders, progress: Vec::new(), threads: JoinSet::new() };
        for replays in [false, true] {
            let groups = self.bench.layout.groups.iter();
            let groups = groups.filter(|group| group.class.replay.is_some() == replays);
            let members = groups.flat_map(|group| (0..group.class.members).map(move |_| group));
            let members: Vec<_> = self.part.share(members).collect();
            let wanted = self.args.reader_threads.map(usize::from);
            let of = wanted.unwrap_or_else(|| sizing::readers(&self.bench, &members));
            for index in 0..of.min(members.len()) {
                let seats = Part { index, of }.share(&members).map(|group| {
                    let (progress, watcher) = watch::channel(Progress::Joining);
                    if !replays {
                        readers.progress.push(watcher);
                    }
                    Seat { group: group.no, progress }
                });
                let seats = seats.collect();
                let (bench, orders) = (self.bench.clone(), readers.orders.subscribe());
                let kind = if replays { Kind::Replay } else { Kind::Tail };
                threads::spawn(&mut readers.threads, kind, || consume::run(bench, orders, seats));
            }
        }
        readers
    }

    /// Waits out the load and the drain, and gathers the evidence. Returns the replay's paces.
    async fn finish(&self, senders: JoinSet<Result<()>>, readers: Readers) -> Result<Vec<f64>> {
        senders.join_all().await.into_iter().collect::<Result<()>>()?;
        if !self.bench.layout.groups.is_empty() {
            // If time runs out, the verdict says how much was left unread.
            let drained = timeout(self.args.drain, async {
                let ends = self.ends().await?;
                self.bench.evidence().ends = ends.clone();
                readers.orders.send_modify(|orders| orders.ends = Some(ends));
                readers.all_reach(Progress::Drained).await;
                anyhow::Ok(())
            });
            if let Ok(Err(error)) = drained.await {
                eprintln!("cannot drain: {error:#}");
            }
        }
        readers.orders.send_modify(|orders| orders.stop = true);
        let mut paces = Vec::new();
        for findings in readers.threads.join_all().await {
            let findings = findings?;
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

impl Readers {
    async fn all_reach(&self, goal: Progress) {
        while self.progress.iter().any(|member| *member.borrow() < goal) {
            sleep(Duration::from_millis(20)).await;
        }
    }
}
