//! Relieves a broker by giving shards that it leads to their followers. That copies nothing.
//!
//! The follower may have no room for a whole shard. Then it passes on a smaller one of its own.
//! Invariant: every broker that gains ends clearly below where the relieved one began.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use weir_catalog::Command;
use weir_types::{BrokerId, ShardId};

use super::loads::{Loads, STOP_BELOW};
use crate::View;
use crate::planner::leaders::prefer;

/// In hundredths of the mean: what each transfer must gain. Its new leader has to read a range back.
const WORTH_A_TRANSFER: u64 = 5;
const CHAINS_IN_A_PLAN: usize = 4;
/// Of each broker's busiest. It bounds the search, whatever the number of shards.
const SHARDS_CONSIDERED: usize = 8;

#[derive(Clone, Copy)]
struct Transfer {
    shard: ShardId,
    rate: u64,
    from: BrokerId,
    to: BrokerId,
}

/// The loads as they will be after the transfers so far.
struct Forecast<'a> {
    view: &'a View,
    loads: &'a Loads<'a>,
    rates: BTreeMap<BrokerId, u64>,
    transfers: Vec<Transfer>,
}

pub(super) fn shed(
    view: &View,
    loads: &Loads,
    needs_relief: impl Fn(BrokerId) -> bool,
) -> Vec<Command> {
    let rates = loads.brokers.iter().map(|(&broker, load)| (broker, load.rate)).collect();
    let mut forecast = Forecast { view, loads, rates, transfers: Vec::new() };
    for _ in 0..CHAINS_IN_A_PLAN {
        let has_gained = |broker| forecast.rates[&broker] > loads.brokers[&broker].rate;
        let mut givers = Vec::from_iter(forecast.rates.iter().map(|(&it, &rate)| (rate, it)));
        givers.retain(|&(rate, it)| {
            rate > loads.share(STOP_BELOW) && (needs_relief(it) || has_gained(it))
        });
        givers.sort_by_key(|&giver| Reverse(giver));
        let Some(chain) = givers.iter().find_map(|&(_, it)| forecast.best_chain(it)) else { break };
        forecast.rates.extend(after(&forecast.rates, &chain));
        forecast.transfers.extend(chain);
    }
    forecast.transfers.iter().map(|it| prefer(view, it.shard, it.to)).collect()
}

impl Forecast<'_> {
    /// The one or two transfers that leave the busiest of the brokers involved with least.
    fn best_chain(&self, giver: BrokerId) -> Option<Vec<Transfer>> {
        let chains = self.transfers_from(giver).flat_map(|first| {
            let onward = self.transfers_from(first.to).map(move |second| vec![first, second]);
            onward.chain([vec![first]])
        });
        let cost = |chain: &Vec<Transfer>| {
            let busiest = after(&self.rates, chain).into_values().max().unwrap_or(0);
            busiest + self.loads.share(WORTH_A_TRANSFER) * chain.len() as u64
        };
        chains.min_by_key(cost).filter(|chain| cost(chain) < self.rates[&giver])
    }

    fn transfers_from(&self, from: BrokerId) -> impl Iterator<Item = Transfer> {
        let mut shards = self.loads.brokers[&from].shards.clone();
        shards.retain(|&(shard, _)| self.transfers.iter().all(|it| it.shard != shard));
        shards.sort_by_key(|(_, traffic)| Reverse(traffic.load()));
        shards.into_iter().take(SHARDS_CONSIDERED).flat_map(move |(shard, traffic)| {
            let can_take = move |to: &&BrokerId| {
                **to != from
                    && self.view.in_sync(shard).contains(to)
                    && self.loads.brokers.get(to).is_some_and(|load| load.takes_more)
            };
            let takers = self.view.replicas(shard).iter().filter(can_take);
            takers.map(move |&to| Transfer { shard, rate: traffic.load(), from, to })
        })
    }
}

/// Whether a broker that gains by these `Place` steps would be overloaded, and worse off than any
/// that gives was. It goes by the preferred leaders, which the real ones may have yet to follow.
pub(super) fn would_overload(
    view: &View,
    rates: &BTreeMap<ShardId, u64>,
    trivial: u64,
    steps: &[Command],
) -> bool {
    let rate_of = |shard| rates.get(&shard).copied().unwrap_or(0);
    let mut before = BTreeMap::<_, u64>::new();
    for (&shard, info) in view.catalog.shards() {
        *before.entry(info.replicas[0]).or_default() += rate_of(shard);
    }
    let chain = Vec::from_iter(steps.iter().filter_map(|step| {
        let &Command::Place { shard, ref replicas } = step else { return None };
        let (from, to) = (view.replicas(shard)[0], replicas[0]);
        Some(Transfer { shard, rate: rate_of(shard), from, to })
    }));
    let mean = before.values().sum::<u64>() / before.len().max(1) as u64;
    let busiest_giver = chain.iter().map(|it| before[&it.from]).max().unwrap_or(0);
    let limit = trivial.max(mean * STOP_BELOW / 100).max(busiest_giver);
    after(&before, &chain).into_values().any(|rate| rate > limit)
}

/// The loads of the brokers in a chain, once it is done.
fn after(rates: &BTreeMap<BrokerId, u64>, chain: &[Transfer]) -> BTreeMap<BrokerId, u64> {
    let mut after = BTreeMap::new();
    let before = |broker: &BrokerId| rates.get(broker).copied().unwrap_or(0);
    for &Transfer { rate, from, to, .. } in chain {
        *after.entry(from).or_insert_with_key(before) -= rate;
        *after.entry(to).or_insert_with_key(before) += rate;
    }
    after
}
