//! Chooses few brokers that between them have a replica of every shard, and could so lead them all.
//!
//! The answer depends only on where the replicas are. So every broker computes the same, and a change
//! of a shard's first replica changes nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::Catalog;
use weir_types::{BrokerId, ShardId};

/// So that the loss of one broker never pauses much more than a third of the partitions.
const FEWEST_HOSTS: usize = 3;

type Shards = BTreeMap<BrokerId, BTreeSet<ShardId>>;

/// Each host with its shards. There is one in every rack, and none at all unless that halves the leaders.
pub(super) fn hosts(catalog: &Catalog) -> Shards {
    let mut held = Shards::new();
    for (&shard, info) in catalog.shards() {
        for &broker in info.replicas.iter().filter(|&&it| !catalog.is_draining(it)) {
            held.entry(broker).or_default().insert(shard);
        }
    }
    let rack = |broker: &BrokerId| catalog.brokers().get(broker).map(|info| &info.rack);
    let rack_mates = |hosts: &Shards, of| hosts.keys().filter(|&it| rack(it) == rack(&of)).count();

    // The greedy set cover.
    let (mut hosts, mut left) = (Shards::new(), held.clone());
    while let Some((&host, _)) = left.iter().max_by_key(|&(&broker, shards)| {
        (shards.len(), Reverse(rack_mates(&hosts, broker)), Reverse(broker))
    }) {
        let taken = left.remove(&host).expect("it was just found");
        left.values_mut().for_each(|shards| shards.retain(|it| !taken.contains(it)));
        left.retain(|_, shards| !shards.is_empty());
        hosts.insert(host, taken);
    }

    // A further host takes one shard from the host that has most.
    let mut others = Vec::from_iter(held.keys().copied().filter(|it| !hosts.contains_key(it)));
    others.sort_by_key(|&it| rack_mates(&hosts, it));
    for broker in others {
        if hosts.len() < FEWEST_HOSTS || rack_mates(&hosts, broker) == 0 {
            let givers = hosts.values_mut().filter(|it| it.len() > 1);
            let givers =
                givers.filter_map(|it| Some((*it.intersection(&held[&broker]).last()?, it)));
            let Some((shard, giver)) = givers.max_by_key(|(_, it)| it.len()) else { continue };
            giver.remove(&shard);
            hosts.insert(broker, [shard].into());
        }
    }
    let is_everywhere = held.keys().all(|&it| rack_mates(&hosts, it) > 0);
    let is_worth_it = hosts.len().max(FEWEST_HOSTS) * 2 <= held.len().min(catalog.shards().len());
    if is_everywhere && is_worth_it { hosts } else { Shards::new() }
}
