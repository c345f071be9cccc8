use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::{Catalog, Command, Outcome, Rejection};
use weir_types::{BrokerId, Incarnation};

use crate::commands::{SHARD, create, founding, register};

pub fn placed(brokers: u16, racks: u16, shards: u16) -> Catalog {
    let mut catalog = Catalog::found(founding(1, brokers, shards));
    for broker in 0..brokers {
        let rack = broker * racks / brokers;
        catalog.apply(register(broker, Some(format!("rack-{rack}")))).unwrap();
    }
    catalog
}

/// The difference between the most and the least that any of `among` things is counted.
pub fn unevenness<T: Ord>(counted: impl IntoIterator<Item = T>, among: u16) -> usize {
    let mut counts = BTreeMap::new();
    counted.into_iter().for_each(|one| *counts.entry(one).or_insert(0) += 1);
    let least = if counts.len() < among.into() { 0 } else { *counts.values().min().unwrap() };
    counts.values().max().unwrap() - least
}

fn racks<'a>(catalog: &Catalog, brokers: impl IntoIterator<Item = &'a BrokerId>) -> usize {
    let racks = brokers.into_iter().map(|broker| &catalog.brokers()[broker].rack);
    racks.collect::<BTreeSet<_>>().len()
}

#[test]
fn replicas_and_leaders_are_even_and_no_rack_holds_two_replicas_of_a_shard() {
    for (brokers, rack_count) in [(3, 1), (3, 3), (4, 1), (5, 1), (6, 3), (8, 4), (9, 3), (90, 3)] {
        for shards in (1..=30).chain([90, 100]) {
            let catalog = placed(brokers, rack_count, shards);
            let all = || catalog.shards().values().map(|shard| &shard.replicas);
            let case = format!("{brokers} brokers, {rack_count} racks, {shards} shards");
            assert_eq!(all().count(), usize::from(shards));
            assert!(unevenness(all().flatten(), brokers) <= 1, "replicas of {case}");
            assert!(unevenness(all().map(|it| it[0]), brokers) <= 1, "leaders of {case}");
            for replicas in all() {
                assert_eq!(replicas.iter().collect::<BTreeSet<_>>().len(), 3);
                assert_eq!(racks(&catalog, replicas), usize::from(rack_count.min(3)));
            }
        }
    }
}

/// The followers of the shards that the broker leads, once for each shard.
fn heirs(catalog: &Catalog, broker: u16) -> Vec<BrokerId> {
    let led = catalog.shards().values().filter(|it| it.replicas[0] == BrokerId(broker));
    led.flat_map(|it| it.replicas[1..].to_vec()).collect()
}

/// The pairs of brokers whose loss together stops a shard.
fn fatal_pairs(catalog: &Catalog) -> usize {
    let shards = catalog.shards().values().map(|it| &it.replicas);
    let pairs = shards.flat_map(|it| it.iter().flat_map(move |a| it.iter().map(move |b| (a, b))));
    pairs.filter(|(a, b)| a < b).collect::<BTreeSet<_>>().len()
}

#[test]
fn no_survivor_can_inherit_two_of_a_lost_brokers_three_shards() {
    for (brokers, racks) in [(9, 1), (9, 3), (15, 3), (90, 3)] {
        let mut grown = placed(brokers, racks, brokers);
        let among = grown.brokers().keys().copied().collect();
        grown.apply(Command::AddShards { total: brokers * 3, among }).unwrap();
        for catalog in [placed(brokers, racks, brokers * 3), grown] {
            for broker in 0..brokers {
                assert_eq!(BTreeSet::from_iter(heirs(&catalog, broker)).len(), 6);
            }
        }
    }
}

#[test]
fn placement_is_no_wider_than_the_shards_can_make_use_of() {
    let pairs = [9, 18, 27, 90].map(|shards| fatal_pairs(&placed(9, 3, shards)));
    assert_eq!(pairs, [9, 18, 27, 27]);
    assert_eq!(fatal_pairs(&placed(90, 3, 900)), 270);
}

#[test]
fn racks_of_unequal_size_still_hold_one_replica_each() {
    let catalog = placed(7, 3, 12);
    assert!(catalog.shards().values().all(|shard| racks(&catalog, &shard.replicas) == 3));
}

#[test]
fn voters_grow_with_the_cluster_and_span_its_racks() {
    for (brokers, voters) in [(1, 1), (2, 2), (3, 3), (6, 3), (7, 5), (20, 5)] {
        let catalog = placed(brokers, 3, 1);
        assert_eq!(catalog.voters().len(), voters);
        assert_eq!(racks(&catalog, &catalog.voters()), voters.min(3));
    }
}

#[test]
fn topics_are_refused_retriably_until_the_founding_brokers_have_registered() {
    let mut catalog = Catalog::found(founding(1, 2, 4));
    catalog.apply(register(0, None)).unwrap();
    assert!(catalog.apply(create("scans", 1, &[])).unwrap_err().is_retriable());
    assert_eq!(catalog.shard_of_group("billing"), None);
    catalog.apply(register(1, None)).unwrap();
    catalog.apply(create("scans", 1, &[])).unwrap();
    assert_eq!(catalog.shards()[&SHARD].replicas.len(), 2);
}

#[test]
fn a_seed_is_granted_once_to_each_first_voter_wherever_the_shard_moves() {
    let mut catalog = placed(3, 1, 1);
    let claim = |broker| Command::ClaimSeed {
        seeded_by: None,
        shard: SHARD,
        incarnation: Incarnation(0),
        broker: BrokerId(broker),
    };
    let place = |on: &[u16]| Command::Place {
        shard: SHARD,
        replicas: on.iter().copied().map(BrokerId).collect(),
    };
    assert_eq!(catalog.apply(claim(0)), Ok(Outcome::SeedGranted));
    assert_eq!(catalog.apply(claim(0)), Err(Rejection::SeedTaken));
    assert_eq!(catalog.apply(place(&[0, 0])), Err(Rejection::BadReplicas));
    assert_eq!(catalog.apply(place(&[0, 7])), Err(Rejection::UnknownBroker(BrokerId(7))));
    catalog.apply(place(&[0, 1])).unwrap();
    assert_eq!(catalog.apply(claim(2)), Ok(Outcome::SeedGranted));
    catalog.apply(place(&[0, 1, 2])).unwrap();
    assert_eq!(catalog.apply(claim(2)), Err(Rejection::SeedTaken));

    // A broker that has had its seed and comes back may have voted, and a newcomer is no voter yet.
    catalog.apply(register(3, None)).unwrap();
    catalog.apply(place(&[2, 3])).unwrap();
    catalog.apply(place(&[0, 1, 3])).unwrap();
    assert_eq!(catalog.apply(claim(0)), Err(Rejection::SeedTaken));
    assert_eq!(catalog.apply(claim(3)), Err(Rejection::SeedTaken));
    assert_eq!(catalog.apply(claim(1)), Ok(Outcome::SeedGranted));
    assert_eq!(catalog.shards()[&SHARD].seed.voters, [0, 1, 2].map(BrokerId).into());
}

#[test]
fn groups_with_like_names_spread_over_the_shards_and_stay_when_brokers_join() {
    let mut catalog = placed(3, 1, 8);
    let homes = |catalog: &Catalog| -> Vec<_> {
        (0..1200).map(|n| catalog.shard_of_group(&format!("service-{n}")).unwrap()).collect()
    };
    let before = homes(&catalog);
    assert!(unevenness(&before, 8) < 60);
    catalog.apply(register(3, None)).unwrap();
    assert_eq!(homes(&catalog), before);
}
