//! Plans partition moves, so that no broker leads much more traffic than the mean.
//!
//! A move pauses a partition, so it is made only for an imbalance that has lasted, and is sized by
//! rates that were all measured after the moves before it. Invariant: a move leaves its target with
//! less than its source had, so under steady traffic no partition ever comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::Command;
use weir_records::{BrokerId, Moment, PartitionId, ShardId};

use super::PlanRules;
use crate::traffic::WINDOW;
use crate::{Traffic, View};

/// In hundredths of the mean. Evening out starts a little below the 130 that is promised, and goes
/// on well past it, so that noise does not start it again.
const START_ABOVE: u64 = 125;
const STOP_BELOW: u64 = 112;
/// A partition with less than this part of the source's load is not worth a pause.
const SMALLEST_SHARE: u64 = 2000;
/// By then a whole window has been measured since the last move.
const REST: Duration = Duration::from_secs(2 * WINDOW.as_secs() + 1);

#[derive(Default)]
pub(super) struct Balancer {
    /// The brokers that carry too much, and since when they have at every look.
    overloaded: BTreeMap<BrokerId, Moment>,
    look_at: Moment,
    looked_at: Moment,
}

/// What one broker leads.
#[derive(Default)]
struct Load<'a> {
    rate: u64,
    shards: Vec<(ShardId, &'a Traffic)>,
}

impl Balancer {
    pub fn plan(&mut self, now: Moment, view: &View, rules: &PlanRules) -> Option<Command> {
        // What was not watched cannot be said to have lasted.
        if now - std::mem::replace(&mut self.looked_at, now) > REST {
            self.overloaded.clear();
        }
        if !view.catalog.moves().is_empty() {
            self.look_at = now + REST;
        }
        if now < self.look_at {
            return None;
        }
        let Some(loads) = loads(view) else {
            self.overloaded.clear();
            return None;
        };
        let mean = loads.values().map(|load| load.rate).sum::<u64>() / loads.len().max(1) as u64;
        let has_lasted = |since: &Moment| now - *since >= rules.balance_after;
        let overloaded = loads.iter().filter_map(|(&broker, load)| {
            let since = self.overloaded.get(&broker).copied();
            let limit =
                if since.as_ref().is_some_and(has_lasted) { STOP_BELOW } else { START_ABOVE };
            let is_over = load.rate > rules.balance_above.max(mean * limit / 100);
            is_over.then_some((broker, since.unwrap_or(now)))
        });
        self.overloaded = overloaded.collect();

        let lasting = self.overloaded.iter().filter(|(_, since)| has_lasted(since));
        let mut sources: Vec<_> = lasting.map(|(broker, _)| &loads[broker]).collect();
        sources.sort_by_key(|load| load.rate);
        let target = loads.values().min_by_key(|load| load.rate)?;
        let step = sources.iter().rev().find_map(|source| shed(view, source, target, mean))?;
        self.look_at = now + REST;
        Some(step)
    }
}

/// `None` unless every shard is led by whom it should be, and has been measured.
fn loads(view: &View) -> Option<BTreeMap<BrokerId, Load<'_>>> {
    let mut loads = BTreeMap::<_, Load>::new();
    for (&shard, info) in view.catalog.shards() {
        let report = view.shard(shard).filter(|report| report.leader == Some(info.replicas[0]))?;
        let (load, traffic) =
            (loads.entry(info.replicas[0]).or_default(), report.traffic.as_ref()?);
        load.rate += traffic.rate;
        load.shards.push((shard, traffic));
    }
    Some(loads)
}

/// Moves the busiest partitions that fit in the gap between the two brokers.
fn shed(view: &View, source: &Load, target: &Load, mean: u64) -> Option<Command> {
    let &(to, _) = target.shards.iter().min_by_key(|(_, traffic)| traffic.rate)?;
    let is_on = |shard| move |it: &&(PartitionId, u64)| view.catalog.shard_of(it.0) == Some(shard);
    let busiest = source.shards.iter().flat_map(|(id, it)| it.busiest.iter().filter(is_on(*id)));
    let mut candidates: Vec<_> = busiest.copied().collect();
    candidates.sort_by_key(|&(_, rate)| std::cmp::Reverse(rate));

    let (mut left, mut right, mut partitions) = (source.rate, target.rate, Vec::new());
    for (partition, rate) in candidates {
        let is_worth_it = rate * SMALLEST_SHARE >= source.rate && left > mean;
        // With a margin, or noise would make the way back look like a gain too.
        let is_a_gain = right + rate + rate / 2 <= left && right + rate <= mean * START_ABOVE / 100;
        if is_worth_it && is_a_gain && partitions.len() < weir_catalog::MAX_MOVES {
            (left, right) = (left.saturating_sub(rate), right + rate);
            partitions.push(partition);
        }
    }
    (!partitions.is_empty()).then_some(Command::Move { partitions, to })
}
