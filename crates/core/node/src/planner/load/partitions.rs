//! Chooses the partitions to move, and their new shards. A move pauses its partition, so the
//! busiest go first.
//!
//! Invariant: a move leaves its target with clearly less than its source had, so under steady
//! traffic no partition ever comes back.

use std::cmp::Reverse;

use weir_catalog::{Command, MAX_MOVES};
use weir_machine::moves::check_reported;
use weir_types::{BrokerId, PartitionId, ShardId};

use super::loads::{Loads, START_ABOVE};
use crate::planner::leaders::leader_if_spread;
use crate::{Traffic, View};

/// A partition with less than this part of the source's load is not worth a pause.
const SMALLEST_SHARE: u64 = 2000;

struct Target {
    shard: ShardId,
    /// Of the shard, or of its leader: whichever is being evened out.
    rate: u64,
    partitions: Vec<PartitionId>,
}

/// Spreads what a broker leads above the mean over the brokers that lead least.
pub(super) fn relieve(view: &View, loads: &Loads, source: BrokerId) -> Vec<Command> {
    let takers = loads.brokers.iter().filter(|&(&it, load)| it != source && load.takes_more);
    let targets = takers.filter_map(|(_, load)| {
        let &(shard, _) = load.shards.iter().min_by_key(|(_, traffic)| traffic.load())?;
        Some(Target { shard, rate: load.rate, partitions: Vec::new() })
    });
    deal(view, loads, &loads.brokers[&source].shards, targets.collect(), loads.share(100))
}

/// Gives a shard more of its leader's load, so that a lost broker's falls on several survivors.
pub(super) fn fill(view: &View, loads: &Loads, shard: ShardId) -> Vec<Command> {
    let leader = leader_if_spread(view, shard).expect("only a shard that has a leader is measured");
    let load = &loads.brokers[&leader];
    let &(_, own) = load.shards.iter().find(|(it, _)| *it == shard).expect("it leads the shard");
    let &busiest = load.shards.iter().max_by_key(|(_, it)| it.load()).expect("it leads the shard");
    let target = Target { shard, rate: own.load(), partitions: Vec::new() };
    deal(view, loads, &[busiest], vec![target], load.mean_of_shards())
}

/// Each partition goes to the target that has least, until the sources together are down to `mean`.
fn deal(
    view: &View,
    loads: &Loads,
    sources: &[(ShardId, &Traffic)],
    mut targets: Vec<Target>,
    mean: u64,
) -> Vec<Command> {
    if !sources.iter().all(|&(shard, _)| can_seal(view, shard)) {
        return Vec::new();
    }
    targets.retain(|target| view.takes_writes(target.shard) && can_seal(view, target.shard));
    let mut candidates = Vec::new();
    for &(shard, traffic) in sources {
        // A report may still name a partition that has moved away since.
        let is_still_there =
            |&(id, _): &(PartitionId, u64)| view.catalog.shard_of(id) == Some(shard);
        candidates.extend(traffic.busiest.iter().copied().filter(is_still_there));
    }
    candidates.retain(|(id, _)| !loads.resting.contains(id));
    candidates.sort_by_key(|&(_, rate)| Reverse(rate));

    let total: u64 = sources.iter().map(|(_, traffic)| traffic.load()).sum();
    let (mut at_source, mut moves) = (total, 0);
    for (partition, rate) in candidates {
        let has_room = |it: &&mut Target| check_reported(view, partition, it.shard).is_ok();
        let least = targets.iter_mut().filter(has_room).min_by_key(|target| target.rate);
        let Some(target) = least else { continue };
        let is_worth_it = rate * SMALLEST_SHARE >= total && at_source > mean;
        // With a margin, or noise would make the way back look like a gain too.
        let is_a_gain = target.rate + rate + rate / 2 <= at_source;
        let fits = target.rate + rate <= mean * START_ABOVE / 100;
        if is_worth_it && is_a_gain && fits && moves < MAX_MOVES {
            at_source = at_source.saturating_sub(rate);
            target.rate += rate;
            target.partitions.push(partition);
            moves += 1;
        }
    }
    targets.retain(|target| !target.partitions.is_empty());
    targets
        .into_iter()
        .map(|it| Command::Move { partitions: it.partitions, to: it.shard })
        .collect()
}

/// A paused partition waits for both the bucket and the catalog.
fn can_seal(view: &View, shard: ShardId) -> bool {
    let leader = view.leader(shard).and_then(|it| view.brokers.get(&it.broker));
    leader.is_some_and(|it| it.reaches_catalog && it.bucket.is_in_reach)
}
