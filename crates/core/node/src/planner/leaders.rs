//! Plans which replica of each shard should lead it, so that the brokers lead equal numbers.
//!
//! The broker that leads too many may share no shard with the one that leads too few. Then leadership
//! is passed along a chain of brokers, each of which gives up one shard and takes another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_catalog::Command;
use weir_types::{BrokerId, ShardId};

use crate::View;

/// Then the counts are left alone. They go by the preferred leaders, and the rule for load by the
/// real ones, so each would undo what the other has done.
pub(super) fn has_a_stand_in(view: &View) -> bool {
    let mut shards = view.catalog.shards().iter();
    shards.any(|(&id, info)| leader_if_spread(view, id).is_some_and(|it| it != info.replicas[0]))
}

/// Who leads the shard, or would if its host gave it back. It is these leads that are kept even, since
/// a host gives its shards back just when that matters.
pub(super) fn leader_if_spread(view: &View, shard: ShardId) -> Option<BrokerId> {
    let (leader, first) = (view.leader(shard)?.broker, view.replicas(shard)[0]);
    let would_take_it = view.is_ready(first) && view.health.is_fit_to_lead(first);
    Some(if view.host(shard) == Some(leader) && would_take_it { first } else { leader })
}

/// One chain, if any that is allowed makes the counts more even.
pub(super) fn even_out(
    view: &View,
    fit: &BTreeSet<BrokerId>,
    is_allowed: impl Fn(&[Command]) -> bool,
) -> Vec<Command> {
    let mut leads: BTreeMap<_, Vec<ShardId>> = fit.iter().map(|&it| (it, Vec::new())).collect();
    for (&shard, info) in view.catalog.shards() {
        leads.entry(info.replicas[0]).and_modify(|shards| shards.push(shard));
    }
    let fewest = leads.values().map(Vec::len).min().unwrap_or(0);
    let mut givers = leads.keys().filter(|giver| leads[giver].len() > fewest + 1);
    givers.find_map(|&giver| chain_from(view, &leads, giver, &is_allowed)).unwrap_or_default()
}

/// Makes one of the shard's replicas its preferred leader.
pub(super) fn prefer(view: &View, shard: ShardId, leader: BrokerId) -> Command {
    let mut replicas = view.replicas(shard).to_vec();
    let place = replicas.iter().position(|&it| it == leader).expect("it is one of the replicas");
    replicas.swap(0, place);
    Command::Place { shard, replicas }
}

/// The shortest chain to a broker that leads at least two fewer than `giver`.
fn chain_from(
    view: &View,
    leads: &BTreeMap<BrokerId, Vec<ShardId>>,
    giver: BrokerId,
    is_allowed: impl Fn(&[Command]) -> bool,
) -> Option<Vec<Command>> {
    let mut reached = BTreeSet::from([giver]);
    let mut queue = VecDeque::from([(giver, Vec::new())]);
    while let Some((broker, chain)) = queue.pop_front() {
        if leads[&broker].len() + 1 < leads[&giver].len() && is_allowed(&chain) {
            return Some(chain);
        }
        for &shard in &leads[&broker] {
            for taker in view.replicas(shard) {
                let can_lead = leads.contains_key(taker) && view.in_sync(shard).contains(taker);
                if can_lead && reached.insert(*taker) {
                    let step = prefer(view, shard, *taker);
                    queue.push_back((*taker, [&chain[..], &[step]].concat()));
                }
            }
        }
    }
    None
}
