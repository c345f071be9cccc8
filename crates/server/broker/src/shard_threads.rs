//! The threads that run the machines, and which shard runs on which.
//!
//! Every shard begins on the first thread, beside the node and the sockets to peers. There a message
//! wakes nobody, so a small load pays nothing for the other threads. When a thread is nearly always
//! busy, its busiest shard moves to the idlest one, and it moves back when it would fit.
//! Between moves a shard stays where it is, because its speed depends on its processor's cache.
//!
//! Invariant: where a shard runs changes only how fast it is.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::runtime::Handle;
use weir_types::{Moment, ShardId};

use crate::clock::Clock;
use crate::node_handle::{Input, NodeHandle};
use crate::threads;

/// One shard may move this often.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// These are shares of a thread's time. They are high because a busy thread does more in each turn, and
/// so keeps up until it is nearly never idle. For the same reason two loads together are less than their sum.
const SPREAD_ABOVE: f64 = 0.92;
const GATHER_BELOW: f64 = 0.87;
/// A move must relieve its thread by this much, and leave the new one that much less busy than the old.
const WORTH_A_MOVE: f64 = 0.05;
/// Loads are averaged over about this many looks, so that one slow turn moves nothing.
const AVERAGED_OVER: f64 = 3.0;

pub(crate) struct ShardThreads {
    threads: Vec<(Handle, Arc<AwakeTime>)>,
    shards: Mutex<BTreeMap<ShardId, Arc<BusyTime>>>,
}

/// How long a machine's turns have taken, in nanoseconds.
#[derive(Default)]
pub(crate) struct BusyTime(AtomicU64);

/// How long a thread has been awake, apart from now, and since when it is.
#[derive(Default)]
struct AwakeTime(Mutex<(Duration, Option<Moment>)>);

/// The share of the time that a thread or a shard has lately been busy.
#[derive(Clone, Copy, Default)]
struct Load {
    share: f64,
    total: Duration,
}

#[derive(Clone, Copy, Default)]
struct PlacedShard {
    thread: usize,
    load: Load,
}

impl ShardThreads {
    pub fn start(count: usize, clock: Clock) -> io::Result<Self> {
        let start = |number| {
            let awake = Arc::<AwakeTime>::default();
            let (parking, waking) = (awake.clone(), awake.clone());
            let thread = threads::for_machines(
                format!("shards-{number}"),
                move || parking.falls_asleep(clock.now()),
                move || waking.wakes(clock.now()),
            );
            Ok((thread?, awake))
        };
        let threads = (0..count).map(start).collect::<io::Result<_>>()?;
        Ok(Self { threads, shards: Mutex::default() })
    }

    pub fn first(&self) -> &Handle {
        &self.threads[0].0
    }

    pub fn add_shard(&self, shard: ShardId) -> Arc<BusyTime> {
        lock(&self.shards).entry(shard).or_default().clone()
    }

    /// Moves shards between the threads for as long as the process runs.
    pub async fn balance(self: Arc<Self>, node: NodeHandle) {
        let mut threads = vec![Load::default(); self.threads.len()];
        let mut shards = BTreeMap::<ShardId, PlacedShard>::new();
        let mut looked_at = node.clock.now();
        while threads.len() > 1 {
            tokio::time::sleep(LOOK_EVERY).await;
            let now = node.clock.now();
            let elapsed = now - std::mem::replace(&mut looked_at, now);
            for (load, (_, awake)) in threads.iter_mut().zip(&self.threads) {
                load.update(awake.total(now), elapsed);
            }
            for (&id, busy) in lock(&self.shards).iter() {
                shards.entry(id).or_default().load.update(busy.total(), elapsed);
            }
            if let Some((id, to)) = next_move(&threads, &shards) {
                let shard = shards.get_mut(&id).expect("it was chosen from these");
                tracing::debug!(shard = %id, from = shard.thread, to, "moves to another thread");
                // The averages would take several looks to show it, and more would move meanwhile.
                threads[shard.thread].share -= shard.load.share;
                threads[to].share += shard.load.share;
                shard.thread = to;
                node.post_to_shard(id, Input::MoveTo(self.threads[to].0.clone()));
            }
        }
    }
}

/// A shard, and the thread that it should go to.
fn next_move(
    threads: &[Load],
    shards: &BTreeMap<ShardId, PlacedShard>,
) -> Option<(ShardId, usize)> {
    let busy = |thread: usize| threads[thread].share;
    let idlest = (1..threads.len()).min_by(|&a, &b| busy(a).total_cmp(&busy(b)))?;
    let should_leave = |shard: &PlacedShard| {
        busy(shard.thread) > SPREAD_ABOVE
            && shard.load.share > WORTH_A_MOVE
            && busy(idlest) + shard.load.share < busy(shard.thread) - WORTH_A_MOVE
    };
    let leaving = shards.iter().filter(|(_, shard)| should_leave(shard));
    if let Some((&id, _)) = leaving.max_by(|a, b| a.1.load.share.total_cmp(&b.1.load.share)) {
        return Some((id, idlest));
    }
    let fits = |shard: &PlacedShard| shard.thread > 0 && busy(0) + shard.load.share < GATHER_BELOW;
    shards.iter().find(|(_, shard)| fits(shard)).map(|(&id, _)| (id, 0))
}

impl BusyTime {
    pub fn add(&self, turn: Duration) {
        self.0.fetch_add(turn.as_nanos() as u64, Relaxed);
    }

    fn total(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }
}

impl AwakeTime {
    fn wakes(&self, now: Moment) {
        lock(&self.0).1 = Some(now);
    }

    fn falls_asleep(&self, now: Moment) {
        let (total, since) = &mut *lock(&self.0);
        *total += since.take().map_or(Duration::ZERO, |since| now - since);
    }

    fn total(&self, now: Moment) -> Duration {
        let (total, since) = *lock(&self.0);
        total + since.map_or(Duration::ZERO, |since| now - since)
    }
}

impl Load {
    fn update(&mut self, total: Duration, elapsed: Duration) {
        let share = total.saturating_sub(self.total).div_duration_f64(elapsed);
        *self = Self { share: self.share + (share - self.share) / AVERAGED_OVER, total };
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each shard is its thread and its load. Returns the number of the shard that moves, and where.
    fn moved(threads: &[f64], shards: &[(usize, f64)]) -> Option<(u16, usize)> {
        let load = |share| Load { share, ..Load::default() };
        let place = |&(thread, share)| PlacedShard { thread, load: load(share) };
        let shards = (0..).map(ShardId).zip(shards.iter().map(place)).collect();
        let threads = Vec::from_iter(threads.iter().copied().map(load));
        next_move(&threads, &shards).map(|(shard, to)| (shard.0, to))
    }

    #[test]
    fn a_small_load_stays_on_one_thread_and_comes_back_to_it() {
        assert_eq!(moved(&[0.85, 0.0], &[(0, 0.3), (0, 0.2)]), None);
        assert_eq!(moved(&[0.2, 0.2], &[(0, 0.1), (1, 0.2)]), Some((1, 0)));
        assert_eq!(moved(&[0.5, 0.4], &[(0, 0.1), (1, 0.4)]), None);
    }

    #[test]
    fn a_busy_thread_gives_its_busiest_shard_to_the_idlest() {
        assert_eq!(moved(&[0.95, 0.4, 0.1], &[(0, 0.2), (0, 0.5), (1, 0.4)]), Some((1, 2)));
        assert_eq!(moved(&[0.6, 0.95, 0.0], &[(1, 0.5), (1, 0.4)]), Some((0, 2)));
    }

    #[test]
    fn a_shard_does_not_move_if_it_would_be_no_better_off() {
        assert_eq!(moved(&[0.6, 1.0, 0.0], &[(1, 0.98)]), None);
        assert_eq!(moved(&[0.9, 0.9], &[(0, 0.4), (1, 0.9)]), None);
        assert_eq!(moved(&[1.0], &[(0, 0.5), (0, 0.5)]), None);
    }
}
