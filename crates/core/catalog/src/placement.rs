//! Chooses the catalog's first voters, and brokers for the replicas of new shards.
//!
//! Racks come first: two replicas share one only if there is no other way. Within that, replicas
//! and preferred leaders are spread evenly. Every broker computes the same answer.
//!
//! Shards are dealt in rounds of one for each broker, and each round groups the brokers into other
//! copysets (Cidon et al., ATC '13). So the shards that a broker leads have different followers, and
//! whoever wins their elections when it is lost, its load falls on several survivors.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use weir_types::BrokerId;

use crate::BrokerInfo;

/// From this size on, two brokers can fail together and leave every shard its majority. Then they
/// should not be able to stop the catalog either, and with it all sealing and repair.
const BROKERS_FOR_FIVE_VOTERS: usize = 7;
/// Then the copysets repeat. Each new one adds pairs of brokers whose loss together stops a shard.
const DIFFERENT_ROUNDS: usize = 3;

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

/// The replicas of each of these new shards, preferred leader first. `held` names a broker once for
/// every replica that it already has.
pub(crate) fn place(
    brokers: &BTreeMap<BrokerId, BrokerInfo>,
    held: impl IntoIterator<Item = BrokerId>,
    shards: Range<usize>,
    replicas: usize,
) -> Vec<Vec<BrokerId>> {
    let mut ring = ring(brokers);
    for id in held {
        ring.iter_mut().filter(|broker| broker.id == id).for_each(|broker| broker.load += 1);
    }
    let replicas = replicas.min(ring.len());
    if replicas == 0 {
        return vec![Vec::new(); shards.len()];
    }
    let round_of = |shard| shard / brokers.len();
    let mut placed = Vec::new();
    for shards in Vec::from_iter(shards).chunk_by(|&a, &b| round_of(a) == round_of(b)) {
        let mut dealt_to = regrouped(&ring, round_of(shards[0]) % DIFFERENT_ROUNDS, replicas);
        let mut round = deal(&mut dealt_to, shards.len(), replicas);
        choose_leaders(&mut round);
        for id in round.iter().flatten() {
            ring.iter_mut().filter(|broker| broker.id == *id).for_each(|broker| broker.load += 1);
        }
        placed.extend(round);
    }
    choose_leaders(&mut placed);
    placed
}

/// Dealing replicas round the ring keeps replica counts within one of each other.
fn deal(ring: &mut [Candidate], shards: usize, replicas: usize) -> Vec<Vec<BrokerId>> {
    ring.sort_by_key(|broker| broker.load);
    let mut placed = vec![Vec::new(); shards];
    let mut turn = 0;
    for chosen in &mut placed {
        for _ in 0..replicas {
            let at = best_candidate(ring, chosen, turn);
            ring[at].load += 1;
            chosen.push(at);
            turn = at + 1;
        }
    }
    placed.iter().map(|chosen| chosen.iter().map(|&at| ring[at].id).collect()).collect()
}

/// The ring with other neighbours. Seen as a table with a column for each rack, its first column
/// stays, the second is turned by `round` rows, the third by twice that, and so on.
fn regrouped(ring: &[Candidate], round: usize, replicas: usize) -> Vec<Candidate> {
    let has_racks = ring.iter().any(|broker| broker.rack > 0);
    let mut columns = BTreeMap::<_, Vec<usize>>::new();
    for (at, broker) in ring.iter().enumerate() {
        columns.entry(if has_racks { broker.rack } else { at % replicas }).or_default().push(at);
    }
    let mut regrouped = ring.to_vec();
    for (column, places) in columns {
        for (row, &at) in places.iter().enumerate() {
            regrouped[at] = ring[places[(row + column * round) % places.len()]];
        }
    }
    regrouped
}

#[derive(Clone, Copy)]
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
fn choose_leaders(placed: &mut [Vec<BrokerId>]) {
    let mut leads: BTreeMap<_, usize> = placed.iter().flatten().map(|&id| (id, 0)).collect();
    for &leader in placed.iter().filter_map(|chosen| chosen.first()) {
        *leads.entry(leader).or_default() += 1;
    }
    let mut improved = true;
    while improved {
        improved = false;
        for chosen in placed.iter_mut() {
            let Some(idlest) = (0..chosen.len()).min_by_key(|&n| leads[&chosen[n]]) else {
                continue;
            };
            if leads[&chosen[idlest]] + 1 < leads[&chosen[0]] {
                *leads.entry(chosen[0]).or_default() -= 1;
                *leads.entry(chosen[idlest]).or_default() += 1;
                chosen.swap(0, idlest);
                improved = true;
            }
        }
    }
}
