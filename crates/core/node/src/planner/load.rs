//! Plans partition moves, so that no broker leads much more traffic than the mean.
//!
//! A move pauses a partition, so it is made only for an imbalance that has lasted, and is sized by
//! rates that were all measured after the moves before it. Invariant: a move leaves its target with
//! less than its source had, so under steady traffic no partition ever comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::Command;
use weir_types::{BrokerId, Moment, PartitionId, ShardId};

use super::PlanRules;
use crate::shard::leader::traffic::WINDOW;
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
        self.note_overloads(now, &loads, mean, rules);

        let lasting =
            self.overloaded.iter().filter(|&(_, &since)| now - since >= rules.balance_after);
        let mut sources: Vec<_> = lasting.map(|(broker, _)| &loads[broker]).collect();
        sources.sort_by_key(|load| load.rate);
        let target = loads.values().min_by_key(|load| load.rate)?;
        let step = sources.iter().rev().find_map(|source| shed(view, source, target, mean))?;
        self.look_at = now + REST;
        Some(step)
    }

    fn note_overloads(
        &mut self,
        now: Moment,
        loads: &BTreeMap<BrokerId, Load>,
        mean: u64,
        rules: &PlanRules,
    ) {
        let before = std::mem::take(&mut self.overloaded);
        for (&broker, load) in loads {
            let since = before.get(&broker).copied();
            let is_shedding = since.is_some_and(|since| now - since >= rules.balance_after);
            let limit = if is_shedding { STOP_BELOW } else { START_ABOVE };
            if load.rate > rules.balance_above.max(mean * limit / 100) {
                self.overloaded.insert(broker, since.unwrap_or(now));
            }
        }
    }
}

/// `None` unless every shard is led by whom it should be, and has been measured.
fn loads(view: &View) -> Option<BTreeMap<BrokerId, Load<'_>>> {
    let mut loads = BTreeMap::<_, Load>::new();
    for (&shard, info) in view.catalog.shards() {
        let report = view.shard(shard).filter(|report| report.leader == Some(info.replicas[0]))?;
        let traffic = report.traffic.as_ref()?;
        let load = loads.entry(info.replicas[0]).or_default();
        load.rate += traffic.rate;
        load.shards.push((shard, traffic));
    }
    Some(loads)
}

/// Moves the busiest partitions that fit in the gap between the two brokers.
fn shed(view: &View, source: &Load, target: &Load, mean: u64) -> Option<Command> {
    let &(to, _) = target.shards.iter().min_by_key(|(_, traffic)| traffic.rate)?;
    let mut candidates = Vec::new();
    for &(shard, traffic) in &source.shards {
        // A report may still name a partition that has moved away since.
        let is_still_there =
            |&(id, _): &(PartitionId, u64)| view.catalog.shard_of(id) == Some(shard);
        candidates.extend(traffic.busiest.iter().copied().filter(is_still_there));
    }
    candidates.sort_by_key(|&(_, rate)| std::cmp::Reverse(rate));

    let (mut at_source, mut at_target) = (source.rate, target.rate);
    let mut partitions = Vec::new();
    for (partition, rate) in candidates {
        let is_worth_it = rate * SMALLEST_SHARE >= source.rate && at_source > mean;
        // With a margin, or noise would make the way back look like a gain too.
        let is_a_gain = at_target + rate + rate / 2 <= at_source;
        let fits = at_target + rate <= mean * START_ABOVE / 100;
        if is_worth_it && is_a_gain && fits && partitions.len() < weir_catalog::MAX_MOVES {
            at_source = at_source.saturating_sub(rate);
            at_target += rate;
            partitions.push(partition);
        }
    }
    (!partitions.is_empty()).then_some(Command::Move { partitions, to })
}
