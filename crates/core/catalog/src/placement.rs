//! Chooses the catalog's first voters, and brokers for the replicas of new shards.
//!
//! Racks come first: two replicas share one only if there is no other way. Within that, replicas
//! and preferred leaders are spread evenly. Every broker computes the same answer.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::BrokerId;

use crate::BrokerInfo;

/// From this size on, two brokers can fail together and leave every shard its majority. Then they
/// should not be able to stop the catalog either, and with it all sealing and repair.
const BROKERS_FOR_FIVE_VOTERS: usize = 7;

pub(crate) fn voters(brokers: &BTreeMap<BrokerId, BrokerInfo>) -> BTreeSet<BrokerId> {
    ring(brokers).iter().take(voters_for(brokers)).map(|broker| broker.id).collect()
}

pub(crate) fn voters_for(brokers: &BTreeMap<BrokerId, BrokerInfo>) -> usize {
    let mut racks = BTreeMap::<_, usize>::new();
    brokers.values().for_each(|info| *racks.entry(&info.rack).or_default() += 1);
    // Three voters in three racks survive the loss of any rack. Five do only if no rack has three.
    let keeps_a_majority = racks.values().map(|&size| size.min(2)).sum::<usize>() >= 5;
    let suits_five = racks.len() < 3 || keeps_a_majority;
    if brokers.len() >= BROKERS_FOR_FIVE_VOTERS && suits_five { 5 } else { 3 }
}

/// The replicas of each of `shards` new shards, preferred leader first. `held` names a broker
/// once for every replica that it already has.
pub(crate) fn place(
    brokers: &BTreeMap<BrokerId, BrokerInfo>,
    held: impl IntoIterator<Item = BrokerId>,
    shards: usize,
    replicas: usize,
) -> Vec<Vec<BrokerId>> {
    let mut ring = ring(brokers);
    for id in held {
        ring.iter_mut().filter(|broker| broker.id == id).for_each(|broker| broker.load += 1);
    }
    ring.sort_by_key(|broker| broker.load);

    // Dealing replicas round the ring keeps replica counts within one of each other.
    let replicas = replicas.min(ring.len());
    let mut placed = vec![Vec::new(); shards];
    let mut turn = 0;
    for chosen in &mut placed {
        for _ in 0..replicas {
            let at = best_candidate(&ring, chosen, turn);
            ring[at].load += 1;
            chosen.push(at);
            turn = at + 1;
        }
    }
    choose_leaders(&mut placed, ring.len());
    placed.iter().map(|chosen| chosen.iter().map(|&at| ring[at].id).collect()).collect()
}

struct Candidate {
    id: BrokerId,
    rack: usize,
    load: usize,
}

/// The brokers in an order in which neighbours are in different racks.
fn ring(brokers: &BTreeMap<BrokerId, BrokerInfo>) -> Vec<Candidate> {
    let mut racks: BTreeMap<Option<&str>, Vec<BrokerId>> = BTreeMap::new();
    for (&id, info) in brokers {
        racks.entry(info.rack.as_deref()).or_default().push(id);
    }
    let mut rows = Vec::new();
    for (rack, members) in racks.into_values().enumerate() {
        rows.extend(members.into_iter().enumerate().map(|(row, id)| (row, rack, id)));
    }
    rows.sort_unstable();
    rows.into_iter().map(|(_, rack, id)| Candidate { id, rack, load: 0 }).collect()
}

/// The position in the ring for a shard's next replica: in the rack that has the fewest of them,
/// then on the least loaded broker, then the first from `turn` on.
fn best_candidate(ring: &[Candidate], chosen: &[usize], turn: usize) -> usize {
    let in_rack = |rack| chosen.iter().filter(|&&at| ring[at].rack == rack).count();
    (0..ring.len())
        .map(|step| (turn + step) % ring.len())
        .filter(|at| !chosen.contains(at))
        .min_by_key(|&at| (in_rack(ring[at].rack), ring[at].load))
        .expect("a shard has no more replicas than there are brokers")
}

/// Puts first, in each shard, the replica that leads the fewest others, until none can improve.
fn choose_leaders(placed: &mut [Vec<usize>], candidates: usize) {
    let mut leads = vec![0_usize; candidates];
    for &leader in placed.iter().filter_map(|chosen| chosen.first()) {
        leads[leader] += 1;
    }
    let mut improved = true;
    while improved {
        improved = false;
        for chosen in placed.iter_mut() {
            let Some(idlest) = (0..chosen.len()).min_by_key(|&n| leads[chosen[n]]) else {
                continue;
            };
            if leads[chosen[idlest]] + 1 < leads[chosen[0]] {
                leads[chosen[0]] -= 1;
                leads[chosen[idlest]] += 1;
                chosen.swap(0, idlest);
                improved = true;
            }
        }
    }
}
