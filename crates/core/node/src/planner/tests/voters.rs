//! The catalog's voters, while a cluster shrinks.

use super::*;

/// Of seven brokers in three racks, one is drained while another is down, if only for a restart.
#[test]
fn a_drain_leaves_the_catalog_three_live_voters_in_three_racks() {
    for (drained, down) in (1..7).flat_map(|a| (1..7).map(move |b| (a, b))) {
        if drained != down && drained % 3 == down % 3 && drained % 3 != 0 {
            continue;
        }
        let mut stage = Stage::new(7, 3, 7);
        stage.run(10);
        stage.down.insert(down);
        stage.catalog.apply(Command::Drain(BrokerId(drained))).unwrap();
        for _ in 0..10 {
            stage.run(1);
            let voters = stage.catalog.voters();
            let live = voters.iter().filter(|it| !stage.down.contains(&it.0));
            let racks = BTreeSet::from_iter(live.map(|it| it.0 % 3));
            assert_eq!((voters.len(), racks.len()), (3, 3), "{drained}, {down}: {voters:?}");
        }
    }
}

/// For longer than a former leader is kept in any case.
fn assert_retires_nobody(stage: &mut Stage, view: &View) {
    for _ in 0..2 * REDIRECTS_FOR.as_secs() {
        let steps = stage.planner.plan(stage.now, view);
        assert!(!steps.iter().any(|it| matches!(it.bare(), Command::Retire(_))));
        stage.now = stage.now + Duration::from_secs(1);
    }
}

#[test]
fn a_drained_leader_is_retired_only_once_its_clients_may_read_metadata_again() {
    let mut stage = Stage::new(4, 1, 4);
    stage.run(10);
    let broker = stage.catalog.shards()[&ShardId(1)].replicas[0];
    stage.catalog.apply(Command::Drain(broker)).unwrap();
    stage.run(REDIRECTS_FOR.as_secs());
    assert!(!stage.catalog.relies_on(broker) && !stage.catalog.is_retired(broker));
    stage.run(2);
    assert!(stage.catalog.is_retired(broker));
}

#[test]
fn a_former_voter_is_retired_only_once_its_removal_is_on_disk() {
    let (mut stage, broker) = (Stage::new(4, 1, 4), BrokerId(1));
    stage.catalog.apply(Command::Drain(broker)).unwrap();
    while stage.catalog.relies_on(broker) {
        stage.run(1);
    }
    let mut view = stage.view();
    view.own.catalog_voters_on_disk.insert(broker);
    assert_retires_nobody(&mut stage, &view);
    stage.run(1);
    assert!(stage.catalog.is_retired(broker));
}

#[test]
fn a_broker_is_not_retired_while_its_removal_from_a_shard_is_only_on_the_leaders_disk() {
    let mut stage = Stage::new(4, 1, 4);
    let (&id, shard) = stage.catalog.shards().first_key_value().unwrap();
    let (log, broker) = (LogId::Shard(id, shard.incarnation), shard.replicas[1]);
    stage.catalog.apply(Command::Drain(broker)).unwrap();
    while stage.catalog.relies_on(broker) {
        stage.run(1);
    }
    let mut view = stage.view();
    for follower in &stage.catalog.shards()[&id].replicas[1..] {
        let remains = weir_raft::Remains {
            voters: stage.catalog.shards()[&id].replicas.iter().copied().collect(),
            standing: weir_log::Standing::Current,
            committed: Default::default(),
            last: None,
            cut_off: 0,
            is_beyond_repair: false,
        };
        let holding = crate::Holding { remains, unsealed_bytes: 0, former_voters: [broker].into() };
        view.brokers.get_mut(follower).unwrap().holdings.insert(log, holding);
    }
    assert_retires_nobody(&mut stage, &view);
    stage.run(1);
    assert!(stage.catalog.is_retired(broker));
}

#[test]
fn a_rack_that_was_away_during_a_drain_gets_its_vote_back_however_full_the_logs_are() {
    let mut stage = Stage::new(7, 3, 7);
    stage.down.insert(4);
    stage.catalog.apply(Command::Drain(BrokerId(1))).unwrap();
    stage.run(10);
    stage.down.clear();
    for _ in 0..10 {
        stage.now = stage.now + Duration::from_secs(1);
        let mut view = stage.view();
        view.logs.values_mut().for_each(|log| log.fullness = 0.6);
        for step in stage.planner.plan(stage.now, &view) {
            stage.catalog.apply(step).unwrap();
        }
    }
    assert!(stage.catalog.voters().contains(&BrokerId(4)));
}
