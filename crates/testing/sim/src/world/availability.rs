//! For how long each partition's shard could take writes, which is the time that the retry window counts.
//!
//! This never asks a broker for its own count. It looks at which processes run, which links are cut,
//! and what producers are told. It draws no dice and sends nothing, so it changes no run.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_node::Refusal;
use weir_types::{BrokerId, LogId, Moment, PartitionId, ShardId};

use super::{Cluster, Process, World};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// No leader can tell a shorter pause, cut, jump of its clock or want of room from a quiet moment.
const OUTAGE_SHOWS_AFTER: Duration = Duration::from_millis(1500);

/// What producers have been told since the last look.
#[derive(Default)]
pub struct Answers(Vec<(PartitionId, Result<(), Refusal>)>);

#[derive(Default)]
struct Shard {
    written_at: Option<Instant>,
    /// No write has been taken since.
    full_at: Option<Instant>,
    /// When each of its leaders last reached a majority.
    reached_at: BTreeMap<BrokerId, Instant>,
}

impl Answers {
    pub fn note(&mut self, partition: PartitionId, result: Result<(), Refusal>) {
        self.0.push((partition, result));
    }
}

/// Tells the oracle, for as long as the run lasts.
pub async fn watch(world: Rc<World>) {
    let mut shards = BTreeMap::<ShardId, Shard>::new();
    let mut clocks = BTreeMap::<BrokerId, Moment>::new();
    loop {
        sleep(LOOK_EVERY).await;
        let (cluster, now) = (world.cluster(), Instant::now());
        let Some(catalog) = cluster.catalog() else { continue };
        for (partition, result) in world.answers.take().0 {
            let Some(id) = catalog.shard_of(partition) else { continue };
            let shard = shards.entry(id).or_default();
            match result {
                Ok(()) => (shard.written_at, shard.full_at) = (Some(now), None),
                Err(Refusal::LogFull) => shard.full_at = Some(now),
                Err(_) => {}
            }
        }

        let mut writable = BTreeMap::<ShardId, Duration>::new();
        for process in cluster.processes().filter(|it| it.is_running()) {
            // A second is what the leader's clock takes for one, though that may run fast.
            let before = clocks.insert(process.id, process.clock()).unwrap_or(Moment::START);
            let step = process.clock() - before.min(process.clock());
            let step = if step > OUTAGE_SHOWS_AFTER { LOOK_EVERY } else { step };
            for (log, report) in &process.node_client.view().logs {
                let &LogId::Shard(id, _) = log else { continue };
                if report.leader != Some(process.id) {
                    continue;
                }
                let shard = shards.entry(id).or_default();
                let reached = report.members.iter().filter(|&&it| reaches(&cluster, &process, it));
                // Learners are among the members, and three voters are the fewest that take writes.
                if reached.count() >= report.members.len().min(2) {
                    shard.reached_at.insert(process.id, now);
                }
                let is_full = is_recent(shard.full_at) && !is_recent(shard.written_at);
                if !is_full && is_recent(shard.reached_at.get(&process.id).copied()) {
                    let longest = writable.entry(id).or_default();
                    *longest = step.max(*longest);
                }
            }
        }

        let producers = &mut world.oracle.borrow_mut().records.producers;
        for partition in catalog.topics().flat_map(|topic| topic.partitions()) {
            let step = catalog.shard_of(partition).and_then(|id| writable.get(&id));
            producers.could_be_written(partition, step.copied().unwrap_or_default());
        }
    }
}

fn is_recent(time: Option<Instant>) -> bool {
    time.is_some_and(|it| it.elapsed() <= OUTAGE_SHOWS_AFTER)
}

fn reaches(cluster: &Cluster, leader: &Process, other: BrokerId) -> bool {
    let cuts = cluster.network.cuts.borrow();
    let is_cut = |link| cuts.get(&link).is_some_and(|cut| cut.until > Instant::now());
    let runs = cluster.processes().any(|it| it.id == other && it.is_running());
    other == leader.id || (runs && !is_cut((leader.id, other)) && !is_cut((other, leader.id)))
}
