//! Compaction: every broker rewrites the prefixes of its share of the compacted partitions.
//!
//! | subject | module |
//! |---|---|
//! | which partitions go together, and to which broker | `job` |
//! | whether a partition is due, and how far | `backlog`, with `stopwatches` and `unread` |
//! | one job, from its first read to its commit | `run`, with `reader`, `pages`, `stable` and `writer` |
//! | what it needs and tells | `context` |
//!
//! Invariant: nothing here matters until the catalog has accepted it. So it may be dropped at any await,
//! and two brokers that disagree on whose job it is only waste work.
//!
//! A *compacted prefix* holds the latest record of each key below some offset, and readers get it in place of the
//! sealed extents there. The shards' logs and the tiered index know nothing of it, so a move does not touch it.
//! A round's memory holds about 11 million keys by default. An interrupted round keeps nothing, so each is short.
//!
//! A shard sends a fetch below the prefix's end to the bucket, even if it still has those records. No response
//! gives an end below the prefix's, since a reader that stopped there would lack the keys that were written again
//! later. At `read_committed`, records are withheld if a transactional batch among them has been compacted
//! meanwhile, since its marker may be gone.

mod backlog;
mod context;
mod job;
mod pages;
mod reader;
mod run;
mod stable;
mod stopwatches;
mod unread;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use weir_bucket::Bucket;
use weir_types::PartitionId;

pub use self::context::{CompactingBroker, CompactionConfig, CompactionStats};

use self::backlog::{Backlogs, Standing};
use self::context::Context;
use self::job::Job;

const TASK: &str = "compaction";
/// These wait mostly for the bucket. Beside them runs one large job, so that it holds up no other topic.
const SMALL_JOBS_AT_ONCE: usize = 64;
/// As many of those run as have room for their keys, and each is given room for so many more bytes than it reads.
const MEMORY_PER_BYTE: u64 = 16;
const SMALL_JOB_BYTES: u64 = 16 << 20;
/// A job that failed, or found only an open transaction, rests for up to this many times as long as it took.
const REST_PER_WORK: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(600);

/// Runs on every broker. It never returns.
pub async fn compact(
    bucket: Arc<dyn Bucket>,
    broker: Arc<dyn CompactingBroker>,
    config: CompactionConfig,
    stats: Arc<Mutex<CompactionStats>>,
) {
    let context = Context::new(&*bucket, &*broker, config, &stats);
    // Together with the large job's they stay within the whole.
    let small_memory = Semaphore::new(context.config.memory_bytes / 4 / 1024);
    let compactor =
        Compactor { context, queue: Mutex::default(), news: Notify::new(), small_memory };
    let lanes = [Lane::Large].into_iter().chain([Lane::Small; SMALL_JOBS_AT_ONCE]);
    let workers = join_all(Vec::from_iter(lanes.map(|lane| compactor.work(lane))));
    let readers =
        compactor.context.unread.watch(&*bucket, &*broker, 3 * compactor.context.config.interval);
    futures::join!(compactor.look_for_work(), compactor.age_tombstones(), workers, readers);
}

struct Compactor<'a> {
    context: Context<'a>,
    queue: Mutex<Queue>,
    news: Notify,
    /// In KiB.
    small_memory: Semaphore,
}

#[derive(Clone, Copy)]
enum Lane {
    Small,
    Large,
}

#[derive(Default)]
struct Queue {
    /// By lane. The one that has waited longest is the last.
    waiting: [Vec<Job>; 2],
    running: BTreeSet<Job>,
    due: BTreeMap<Job, Due>,
}

struct Due {
    /// Since when it has made no progress.
    since: Instant,
    /// What it would read.
    bytes: u64,
    last_rest: Duration,
    rests_until: Instant,
    trouble: Option<String>,
}

impl Compactor<'_> {
    async fn look_for_work(&self) {
        let (backlogs, mut raised, mut was_early) = (Backlogs::default(), None, false);
        loop {
            // What waits to know its readers need not wait for another turn too.
            let news = async {
                match was_early {
                    true => std::future::pending().await,
                    false => self.context.unread.has_changed.notified().await,
                }
            };
            was_early = timeout(self.context.config.interval, news).await.is_ok();
            let (due, unread) = self.find_due(&backlogs).await;
            backlogs.forget_unused();
            let trouble = self.enqueue(due).or(unread);
            if trouble != raised {
                self.context.broker.alarm(TASK, trouble.clone());
                raised = trouble;
            }
        }
    }

    /// By itself, since a look for work may wait for the bucket.
    async fn age_tombstones(&self) {
        let Context { broker, config, .. } = &self.context;
        loop {
            sleep(config.interval).await;
            self.context.stopwatches().look(&broker.catalog(), |it| broker.is_served(it));
        }
    }

    /// This broker's jobs that are due, and why any partition could not be looked at.
    async fn find_due(&self, backlogs: &Backlogs) -> (Vec<(Job, u64)>, Option<String>) {
        let broker = self.context.broker;
        let (catalog, mut due, mut trouble) = (broker.catalog(), Vec::new(), None);
        let may_run = catalog.may_compact() && broker.has_the_bucket();
        let Some(now) = broker.wall().filter(|_| may_run) else { return (due, None) };
        let (mut dirty_bytes, mut due_partitions) = (0, 0);
        // After a restart or a fold, each may have to read the index.
        let catalog = &catalog;
        let look = |(job, partitions): (Job, Vec<PartitionId>)| async move {
            (job, backlogs.standings(&self.context, catalog, &partitions, now).await)
        };
        let jobs = Job::share_of(catalog, broker.id(), &broker.compactors());
        let mut looks = stream::iter(jobs).map(look).buffered(SMALL_JOBS_AT_ONCE);
        while let Some((job, standings)) = looks.next().await {
            let (mut bytes, due_before) = (0, due_partitions);
            for (partition, standing) in standings {
                match standing {
                    Ok(Standing { backlog, is_due, .. }) => {
                        bytes += backlog.clean_bytes + backlog.cleanable_bytes;
                        dirty_bytes += backlog.cleanable_bytes;
                        due_partitions += u64::from(is_due);
                    }
                    Err(why) => {
                        trouble =
                            self.context.explain(catalog, partition, why.into()).await.or(trouble)
                    }
                }
            }
            if due_partitions > due_before {
                due.push((job, bytes));
            }
        }
        let mut stats = self.context.stats();
        (stats.dirty_bytes, stats.due_partitions) = (dirty_bytes, due_partitions);
        (due, trouble)
    }

    /// Returns the trouble of some job that is still due.
    fn enqueue(&self, mut jobs: Vec<(Job, u64)>) -> Option<String> {
        let (queue, now) = (&mut *self.queue(), Instant::now());
        let mut earlier = std::mem::take(&mut queue.due);
        for &(job, bytes) in &jobs {
            let new = Due {
                since: now,
                bytes,
                last_rest: Duration::ZERO,
                rests_until: now,
                trouble: None,
            };
            queue.due.insert(job, Due { bytes, ..earlier.remove(&job).unwrap_or(new) });
        }
        jobs.retain(|(job, _)| queue.due[job].rests_until <= now && !queue.running.contains(job));
        jobs.sort_by_key(|(job, _)| queue.due[job].since);
        queue.waiting = Default::default();
        for &(job, bytes) in jobs.iter().rev() {
            let lane = if bytes > SMALL_JOB_BYTES { Lane::Large } else { Lane::Small };
            queue.waiting[lane as usize].push(job);
        }
        if !jobs.is_empty() {
            self.news.notify_waiters();
        }
        let oldest = queue.due.values().map(|it| it.since).min();
        let behind = oldest.map_or(Duration::ZERO, |since| now - since);
        self.context.stats().behind = behind;
        let hours = behind.as_secs() / 3600;
        queue.due.values().find_map(|it| it.trouble.clone()).or_else(|| {
            let cure =
                "look for an open transaction with `weir transaction list --open`, or add brokers";
            (hours > 0).then(|| format!("a partition has been due for over {hours} h; {cure}"))
        })
    }

    async fn work(&self, lane: Lane) {
        let whole = self.context.config.memory_bytes;
        loop {
            let Some(job) = self.take(lane) else {
                self.news.notified().await;
                continue;
            };
            let (memory_bytes, _room) = match lane {
                Lane::Large => (whole / 4 * 3, None),
                Lane::Small => {
                    let bytes = self.queue().due.get(&job).map_or(0, |it| it.bytes);
                    let wanted =
                        (bytes.saturating_mul(MEMORY_PER_BYTE).max(1 << 20)).min(whole as u64 / 16);
                    let room = self.small_memory.acquire_many((wanted / 1024) as u32);
                    (wanted as usize, room.await.ok())
                }
            };
            let began = Instant::now();
            let ending = run::run(&self.context, job, memory_bytes).await;
            let queue = &mut *self.queue();
            queue.running.remove(&job);
            if let Some(due) = queue.due.get_mut(&job) {
                if ending.made_progress && ending.trouble.is_none() {
                    (due.since, due.last_rest) = (Instant::now(), Duration::ZERO);
                } else {
                    // One long try may only have waited out a fault, so it takes several to earn a long rest.
                    let limit = self.context.config.interval.max(2 * due.last_rest);
                    due.last_rest = limit.min(began.elapsed() * REST_PER_WORK).min(LONGEST_REST);
                    due.rests_until = Instant::now() + due.last_rest;
                }
                due.trouble = ending.trouble;
            }
            // Its keys may have filled the memory. If not, it finds itself no longer due.
            if ending.made_progress && matches!(lane, Lane::Large) {
                queue.waiting[lane as usize].insert(0, job);
            }
        }
    }

    fn take(&self, lane: Lane) -> Option<Job> {
        let queue = &mut *self.queue();
        queue.waiting[lane as usize].pop().filter(|&job| queue.running.insert(job))
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder panics")
    }
}
