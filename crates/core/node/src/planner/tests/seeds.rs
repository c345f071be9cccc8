//! Drains, beside shards whose first voters have not all taken their seeds.

use weir_log::Standing;
use weir_raft::Remains;
use weir_types::Incarnation;

use super::*;
use crate::{Advice, Holding, Remedy};

/// Adds a shard on the first three brokers, which cannot start until the archive knows of it.
fn add_a_shard(stage: &mut Stage) -> LogId {
    let (shard, among) = (stage.catalog.shards().len() as u16, [0, 1, 2].map(BrokerId).into());
    stage.catalog.apply(Command::AddShards { total: shard + 1, among }).unwrap();
    LogId::Shard(ShardId(shard), Incarnation(0))
}

#[test]
fn a_shard_that_waits_for_the_bucket_holds_up_the_retirement_of_its_own_brokers_alone() {
    for (broker, is_retired) in [(BrokerId(3), true), (BrokerId(2), false)] {
        let mut stage = Stage::new(4, 1, 4);
        let waiting = add_a_shard(&mut stage);
        stage.catalog.apply(Command::Drain(broker)).unwrap();
        for _ in 0..20 {
            let mut view = stage.view();
            view.logs.remove(&waiting);
            stage.now = stage.now + Duration::from_secs(1);
            for step in stage.planner.plan(stage.now, &view) {
                stage.catalog.apply(step).unwrap();
            }
        }
        assert_eq!(stage.catalog.is_retired(broker), is_retired);
    }
}

#[test]
fn a_lost_shard_gets_advice_though_a_retired_broker_never_took_its_seed() {
    let (mut stage, shard, incarnation) = (Stage::new(4, 1, 1), ShardId(0), Incarnation(0));
    let [first, second, dead] = stage.catalog.shards()[&shard].replicas[..] else { panic!() };
    for broker in [first, second] {
        stage
            .catalog
            .apply(Command::ClaimSeed { shard, incarnation, broker, seeded_by: Default::default() })
            .unwrap();
    }
    stage.down.insert(dead.0);
    stage.catalog.apply(Command::Drain(dead)).unwrap();
    stage.run(20);
    assert!(stage.catalog.is_retired(dead));

    // All three of its brokers come back with empty disks.
    let (mut view, log) = (stage.view(), LogId::Shard(shard, incarnation));
    view.logs.remove(&log);
    let remains = Remains {
        voters: BTreeSet::new(),
        standing: Standing::Incomplete,
        committed: Default::default(),
        last: None,
        cut_off: 0,
        is_beyond_repair: false,
    };
    for report in view.brokers.values_mut() {
        report.holdings.insert(
            log,
            Holding {
                remains: remains.clone(),
                unsealed_bytes: 0,
                former_voters: Default::default(),
            },
        );
    }
    let last_resort = Remedy::Revive { from: None };
    assert_eq!(view.advice(), [Advice { log, bring_back: Vec::new(), last_resort }]);
}

#[test]
fn an_old_disk_that_has_yet_to_apply_its_catalog_listens_before_it_advises_a_revival() {
    let advice = |has_old_catalog, is_beyond_repair| {
        let mut view = Stage::new(1, 1, 1).view();
        let remains = Remains {
            voters: [BrokerId(0)].into(),
            standing: Standing::Incomplete,
            committed: Default::default(),
            last: Some(Default::default()),
            cut_off: 0,
            is_beyond_repair,
        };
        let holding = Holding { remains, unsealed_bytes: 0, former_voters: Default::default() };
        let report = view.brokers.get_mut(&BrokerId(0)).unwrap();
        report.catalog_version = Default::default();
        report.holdings.insert(LogId::Catalog, holding);
        view.logs.remove(&LogId::Catalog);
        view.has_old_catalog = has_old_catalog;
        view.advice().len()
    };
    assert_eq!([advice(true, false), advice(true, true), advice(false, false)], [0, 1, 1]);
}

#[test]
fn no_shard_gets_advice_before_a_catalog_whose_leader_has_yet_to_step_down() {
    let mut stage = Stage::new(3, 1, 1);
    stage.down.extend([1, 2]);
    let (mut view, shard) = (stage.view(), LogId::Shard(ShardId(0), Incarnation(0)));
    let remains = Remains {
        voters: [0, 1, 2].map(BrokerId).into(),
        standing: Standing::Current,
        committed: Default::default(),
        last: Some(Default::default()),
        cut_off: 0,
        is_beyond_repair: false,
    };
    let holding = Holding { remains, unsealed_bytes: 0, former_voters: Default::default() };
    let holdings = [LogId::Catalog, shard].map(|log| (log, holding.clone()));
    view.brokers.get_mut(&BrokerId(0)).unwrap().holdings.extend(holdings);
    assert_eq!((view.catalog_leader(), view.advice()), (Some(BrokerId(0)), Vec::new()));

    view.logs.get_mut(&LogId::Catalog).unwrap().leader = None;
    assert!(view.advice().iter().map(|it| it.log).eq([LogId::Catalog, shard]));
}
