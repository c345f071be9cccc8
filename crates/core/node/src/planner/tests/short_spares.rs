//! Newcomers whose disks cannot hold the log.

use weir_log::Standing;
use weir_machine::quotas::SHORT_DISK;
use weir_raft::Remains;

use super::*;
use crate::Holding;

/// Returns the brokers that the only shard is given, in order. A `short` one says so only while it
/// has the log, and never gets its vote.
fn newcomers(stage: &mut Stage, short: &[u16]) -> Vec<u16> {
    newcomers_if(stage, short, |_| {})
}

/// Likewise, with something else wrong in each view.
fn newcomers_if(stage: &mut Stage, short: &[u16], fault: impl Fn(&mut View)) -> Vec<u16> {
    let wanted = |stage: &Stage| stage.catalog.shards()[&ShardId(0)].replicas.clone();
    let (mut voters, mut newcomers) = (BTreeSet::from_iter(wanted(stage)), Vec::new());
    for _ in 0..10 * REPAIR_AFTER {
        stage.now = stage.now + Duration::from_secs(1);
        let (mut view, before) = (stage.view(), wanted(stage));
        let stuck = before.iter().find(|it| short.contains(&it.0) && !voters.contains(it));
        if stuck.is_none() {
            voters = before.iter().copied().collect();
        }
        for broker in before.iter().filter(|it| short.contains(&it.0)) {
            view.brokers.get_mut(broker).unwrap().troubles.push(format!("{SHORT_DISK} 0 MiB free"));
        }
        let (&log, report) = view.logs.iter_mut().find(|it| *it.0 != LogId::Catalog).unwrap();
        report.in_sync.retain(|it| !short.contains(&it.0));
        report.members = Vec::from_iter(&voters | &before.iter().copied().collect());
        let remains = Remains {
            voters: voters.clone(),
            standing: Standing::Unproven,
            committed: Default::default(),
            last: None,
            cut_off: 0,
            is_beyond_repair: false,
        };
        let holding = Holding { remains, unsealed_bytes: 0, former_voters: BTreeSet::new() };
        view.brokers.get_mut(&report.leader.unwrap()).unwrap().holdings.insert(log, holding);
        fault(&mut view);
        for step in stage.planner.plan(stage.now, &view) {
            stage.catalog.apply(step).unwrap();
        }
        newcomers.extend(wanted(stage).iter().filter(|it| !before.contains(it)).map(|it| it.0));
    }
    newcomers
}

/// The shard is on brokers 0 to 2, each in its own rack. The spares follow, in these racks.
fn with_spares_in(racks: &[u16]) -> Stage {
    let mut stage = Stage::new(3, 3, 1);
    (3..).zip(racks).for_each(|(broker, &rack)| stage.join(broker, rack));
    stage
}

#[test]
fn a_repair_or_a_drain_tries_each_short_spare_once() {
    for (short, tried) in [(&[3][..], &[3, 4][..]), (&[3, 4], &[3, 4, 5]), (&[3, 4, 5], &[3, 4, 5])]
    {
        let mut repaired = with_spares_in(&[2, 2, 2]);
        repaired.down.insert(2);
        assert_eq!(newcomers(&mut repaired, short), tried);

        let mut drained = with_spares_in(&[2, 2, 2]);
        drained.catalog.apply(Command::Drain(BrokerId(2))).unwrap();
        assert_eq!(newcomers(&mut drained, short), tried);
    }
}

fn stall_broker_3(view: &mut View) {
    let trouble = weir_raft::Trouble::DiskStalled { millis: 9000 };
    view.brokers.get_mut(&BrokerId(3)).unwrap().troubles = vec![format!("catalog: {trouble}")];
}

fn cut_off_broker_3(view: &mut View) {
    for report in view.brokers.values_mut() {
        (report.reaches, report.troubles) =
            ([0, 1, 4].map(BrokerId).into_iter().collect(), Vec::new());
    }
}

#[test]
fn a_repair_passes_over_a_spare_that_is_stalled_cut_off_or_in_quarantine() {
    let quarantine = |view: &mut View| {
        view.health.unfit.insert(BrokerId(3), Condition { symptom: None, since: Moment::START });
    };
    for fault in [stall_broker_3, cut_off_broker_3, quarantine] {
        let mut stage = with_spares_in(&[2, 1]);
        stage.down.insert(2);
        assert_eq!(newcomers_if(&mut stage, &[3], fault), [4]);
    }
}

#[test]
fn a_repair_takes_a_spare_in_quarantine_before_one_that_is_stalled_or_cut_off() {
    for fault in [stall_broker_3, cut_off_broker_3] {
        let mut stage = with_spares_in(&[2, 1]);
        stage.down.insert(2);
        let both = |view: &mut View| {
            fault(view);
            let quarantine = Condition { symptom: None, since: Moment::START };
            view.health.unfit.insert(BrokerId(4), quarantine);
        };
        assert_eq!(newcomers_if(&mut stage, &[3], both), [4]);
    }
}

#[test]
fn a_repair_chooses_again_if_its_spare_is_then_stalled_or_cut_off() {
    for fault in [stall_broker_3, cut_off_broker_3] {
        let mut stage = with_spares_in(&[2, 1]);
        stage.down.insert(2);
        let was_chosen = std::cell::Cell::new(false);
        let once_chosen = |view: &mut View| {
            if was_chosen.get() || view.replicas(ShardId(0)).contains(&BrokerId(3)) {
                was_chosen.set(true);
                fault(view);
            }
        };
        assert_eq!(newcomers_if(&mut stage, &[3], once_chosen), [3, 4]);
    }
}

#[test]
fn a_voter_that_lags_on_a_short_disk_is_not_passed_over() {
    let mut stage = with_spares_in(&[2, 1]);
    stage.down.insert(2);
    assert_eq!(newcomers(&mut stage, &[1, 3]), [3, 4]);
    assert_eq!(stage.catalog.shards()[&ShardId(0)].replicas, [0, 1, 4].map(BrokerId));
}

/// With its three voters, the shard then waits for the short disk to spread over the racks again.
#[test]
fn a_repair_passes_over_a_short_disk_for_a_spare_in_a_more_crowded_rack() {
    let mut stage = with_spares_in(&[2, 1]);
    stage.down.insert(2);
    assert_eq!(newcomers(&mut stage, &[3]), [3, 4, 3]);
}

#[test]
fn spreading_passes_over_a_spare_with_a_short_disk() {
    for short in [&[3][..], &[3, 4]] {
        let mut stage = Stage::new(3, 2, 1);
        (3..5).for_each(|broker| stage.join(broker, 2));
        assert_eq!(newcomers(&mut stage, short), [3, 4]);
    }
}

#[test]
fn spreading_takes_no_second_choice_that_gains_nothing() {
    let mut stage = Stage::new(3, 2, 1);
    (3..).zip([2, 0, 1]).for_each(|(broker, rack)| stage.join(broker, rack));
    assert_eq!(newcomers(&mut stage, &[3]), [3]);
}

#[test]
fn a_newcomer_that_waits_for_a_short_disk_holds_up_no_balancing() {
    let mut stage = Stage::new(3, 2, 1);
    stage.join(3, 2);
    let last = std::cell::RefCell::new(stage.view());
    assert_eq!(newcomers_if(&mut stage, &[3], |view| *last.borrow_mut() = view.clone()), [3]);
    let view = last.into_inner();
    let health = stage.planner.health(stage.now, &view);
    assert!(Layout::of(&view, &health, &stage.planner.short_disks).is_at_rest());
}

/// A known issue, so it is expected to fail. No other spare would gain anything.
#[test]
#[should_panic(expected = "it still waits")]
fn a_step_of_spreading_that_waits_for_a_short_disk_is_given_up() {
    let mut stage = Stage::new(3, 2, 1);
    stage.join(3, 2);
    assert_eq!(newcomers(&mut stage, &[3])[0], 3);
    let wanted = &stage.catalog.shards()[&ShardId(0)].replicas;
    assert!(!wanted.contains(&BrokerId(3)), "it still waits");
}

/// It is the crowding that keeps those logs full.
#[test]
fn shards_that_crowd_three_short_disks_are_spread_again() {
    let are_spread_at = |fullness| {
        let mut stage = Stage::new(3, 3, 5);
        (3..6).for_each(|broker| stage.join(broker, broker % 3));
        for _ in 0..10 * REPAIR_AFTER {
            stage.now = stage.now + Duration::from_secs(1);
            let mut view = stage.view();
            for short in view.brokers.values_mut().take(3) {
                short.troubles.push(format!("{SHORT_DISK} 0 MiB free"));
            }
            let shards = view.logs.iter_mut().filter(|it| *it.0 != LogId::Catalog);
            shards.for_each(|(_, report)| report.fullness = fullness);
            for step in stage.planner.plan(stage.now, &view) {
                stage.catalog.apply(step).unwrap();
            }
        }
        stage.catalog.shards().values().any(|it| it.replicas.iter().any(|broker| broker.0 >= 3))
    };
    assert!(are_spread_at(0.1), "even roomy logs stay where they are");
    assert!(are_spread_at(0.9), "they stay crowded");
}

#[test]
fn a_full_log_is_spread_only_to_a_broker_on_which_it_would_be_half_empty() {
    for (log_capacity, is_spread) in [(1 << 30, true), (1 << 27, false)] {
        let mut stage = Stage::new(3, 3, 5);
        for (broker, log_capacity) in (0..4).zip([1 << 30, 1 << 30, 1 << 30, log_capacity]) {
            let rack = Some((broker % 3).to_string());
            let info = BrokerInfo { rack, log_capacity, ..BrokerInfo::default() };
            stage.catalog.apply(Command::Register { broker: BrokerId(broker), info }).unwrap();
        }
        let plans = (0..10).flat_map(|_| {
            stage.now = stage.now + Duration::from_secs(1);
            let mut view = stage.view();
            view.logs.values_mut().for_each(|report| report.fullness = 0.9);
            stage.planner.plan(stage.now, &view)
        });
        let places_there = |step| matches!(step, Command::Place { replicas, .. } if replicas.contains(&BrokerId(3)));
        assert_eq!(Vec::from_iter(plans).into_iter().any(places_there), is_spread);
    }
}
