//! The bugs that the simulator has found.
//!
//! Any change to the broker gives a seed another run. So each test keeps the faults that mattered,
//! and tries enough seeds that several of them failed before the fix.

use std::thread::available_parallelism;
use std::time::Duration;

use weir_node::{PlanRules, SealRules};
use weir_sim::Act::{CatchUp, LoseTheBucket, Recover, Revive, Storm, Strike, Wait};
use weir_sim::Fault::*;
use weir_sim::{Act, Fault, Illness, Plan, run, run_many};

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn quiet(seed: u64, faults: &[Fault], acts: &[Act]) -> Plan {
    Plan {
        brokers: 5,
        client_rest_ms: 400,
        planner: PlanRules::default(),
        faults: faults.to_vec(),
        fault_gap_ms: 300,
        acts: acts.to_vec(),
        ends_in_a_restore: false,
        compressible_percent: 0,
        upgrade_after: None,
        ..Plan::of(seed)
    }
}

fn passes(seeds: u64, plan: impl Fn(u64) -> Plan + Sync) {
    let mut failures = Vec::new();
    run_many(0..seeds, available_parallelism().map_or(1, usize::from), plan, |run| {
        failures.extend(run.failure.map(|failure| (run.seed, failure)));
    });
    assert!(failures.is_empty(), "{} seeds failed, such as {:?}", failures.len(), failures[0]);
}

#[test]
fn a_backlog_of_small_ranges_drains_under_load() {
    passes(24, |seed| Plan {
        shards: 1,
        log_capacity: 1 << 20,
        seal: SealRules { size: 4096, interval: ms(1000) },
        largest_record: 3000,
        client_rest_ms: 60,
        ..quiet(seed, &[], &[Recover, LoseTheBucket, Wait(ms(5000)), Recover, CatchUp])
    });
}

#[test]
fn a_power_loss_while_shards_are_seeded_needs_no_operator() {
    passes(60, |seed| {
        let acts = [Wait(ms(100 + 5 * seed)), Strike(PowerLossEverywhere), Wait(ms(50))];
        Plan { longest_fsync_ms: 20, ..quiet(seed, &[], &acts) }
    });
}

#[test]
fn brokers_that_lost_a_young_shard_do_not_pass_off_a_fresh_seed_as_its_log() {
    passes(40, |seed| Plan { brokers: 3, ..quiet(seed, &[], &[Revive]) });
}

#[test]
fn a_shard_that_is_moved_before_it_is_seeded_still_starts() {
    passes(20, |seed| Plan { fault_gap_ms: 10, ..quiet(seed, &[MoveReplicas], &[Storm(ms(600))]) });
}

#[test]
fn a_voter_that_is_wiped_while_a_shard_moves_away_does_not_keep_the_others_mute() {
    let faults = [Wipe, Wipe, MoveReplicas, MoveReplicas, MoveReplicas, PowerLossEverywhere];
    passes(30, |seed| quiet(seed, &faults, &[Recover, Wait(ms(800)), Storm(ms(2500))]));
}

#[test]
fn a_founder_rolled_back_to_when_it_was_alone_starts_no_second_catalog() {
    // The first storm only takes the backups.
    let acts = [Storm(ms(20)), Recover, Wait(ms(800)), Strike(RollBack), Wait(ms(2000))];
    passes(60, |seed| Plan { brokers: 3, fault_gap_ms: 3, ..quiet(seed, &[RollBack], &acts) });
}

/// While it hears nobody it calls the voters' disks old, which is all that it can know.
#[test]
fn a_founder_rolled_back_to_when_it_was_alone_and_cut_off_rejoins_by_itself() {
    passes(24, |seed| Plan { brokers: 3, ..quiet(seed, &[], &[Act::RollBackToTheFounding]) });
}

#[test]
fn a_removed_voter_finds_out_from_a_leader_that_it_never_knew() {
    let faults = [MoveReplicas, MoveReplicas, Kill];
    passes(40, |seed| quiet(seed, &faults, &[Recover, Storm(ms(3000))]));
}

/// One follower's log is far smaller than its leader's.
fn lopsided(seed: u64, acts: &[Act]) -> Plan {
    let (log_capacity, larger_logs) = (1 << 20, 64);
    let plan = quiet(seed, &[], acts);
    Plan { brokers: 3, shards: 1, client_rest_ms: 60, log_capacity, larger_logs, ..plan }
}

#[test]
fn a_catalog_whose_leader_has_the_largest_log_takes_commands_for_good() {
    passes(4, |seed| Plan {
        seal: SealRules { size: 4096, interval: ms(200) },
        largest_record: 3000,
        ..lopsided(seed, &[Recover, Wait(ms(60_000))])
    });
}

#[test]
fn a_shard_whose_leader_has_the_largest_log_cuts_before_the_others_are_full() {
    for seed in 0..4 {
        let seal = SealRules { size: 64 << 20, interval: ms(15_000) };
        let acts = [Recover, Wait(ms(15_000))];
        let run = run(Plan { seal, largest_record: 6000, ..lopsided(seed, &acts) }, false);
        assert_eq!((run.failure, run.counts.refused_as_full), (None, 0), "with seed {seed}");
    }
}

/// The small broker was to become a voter of the catalog, and never fitted. One seed in 200 shows
/// that. These did when they were chosen, and any change to the workload draws them afresh.
#[test]
fn a_broker_with_a_smaller_log_can_take_over_a_vote_in_the_catalog() {
    let seeds = [4_411_109, 4_411_139, 4_411_227, 4_411_749, 4_411_760, 4_411_924];
    passes(6, |n| Plan { larger_logs: 64, ..Plan::reshaping(seeds[n as usize]) });
}

/// It went on leading, but could record no seal, and knew no new topic.
#[test]
fn a_leader_that_is_cut_off_from_the_catalog_alone_hands_over() {
    let acts = [Act::Endure(Illness::HalfCutOff)];
    passes(12, |seed| Plan { brokers: 3, shards: 3, partitions: 6, ..quiet(seed, &[], &acts) });
}

/// Each of the others needed it, and so handed to it. It needed neither, and so handed back.
#[test]
fn a_preferred_leader_with_a_full_disk_is_not_handed_its_shard_again_and_again() {
    let (acts, log_capacity) = ([Act::LinkVotersByAFullOne], 8 << 20);
    passes(6, |seed| Plan {
        shards: 1,
        log_capacity,
        disk_percent: 200,
        ..quiet(seed, &[], &acts)
    });
}

/// By the time that it had one, the leader had dropped the entries after it, and offered it again.
#[test]
fn a_voter_catches_up_with_a_catalog_that_is_truncated_more_often_than_a_download_takes() {
    let acts = [Recover, Wait(ms(60_000)), Act::Endure(Illness::CutOff), Recover];
    passes(2, |seed| Plan {
        brokers: 3,
        shards: 1,
        log_capacity: 1 << 20,
        disk_percent: 200,
        seal: SealRules { size: 4096, interval: ms(600) },
        fanout: 2,
        largest_record: 3000,
        client_rest_ms: 60,
        longest_fsync_ms: 20,
        ..quiet(seed, &[], &acts)
    });
}

/// The founder has lost its vote in a drain, so its old disk rejoins before its log says so.
#[test]
fn a_sole_brokers_old_disk_that_rejoins_as_a_learner_is_no_fork() {
    passes(48, |seed| Plan {
        founded_with: Some(1),
        brokers: 3,
        latecomers: 2,
        fault_gap_ms: 600,
        network_latency: ms(20),
        planner: Plan::reshaping(seed).planner,
        ..quiet(seed, &[Drain], &[Act::GrowAndRollBack])
    });
}

/// The catalog told it of its successor's seal before any message of the new term had reached it.
#[test]
fn a_deposed_leader_of_a_shard_does_not_call_its_disks_old() {
    passes(24, |seed| Plan {
        brokers: 3,
        shards: 4,
        partitions: 8,
        seal: SealRules { size: 4096, interval: ms(10) },
        longest_fsync_ms: 1,
        client_rest_ms: 60,
        fault_gap_ms: 600,
        ..quiet(seed, &[CutLinks], &[Recover, Wait(ms(500)), Storm(ms(4000))])
    });
}

/// Few runs come to that, so this keeps those that did.
#[test]
fn a_lead_may_leave_a_short_disk_that_an_outage_of_the_bucket_fills() {
    passes(2, |run| {
        let seed = [961_025, 961_041][run as usize];
        let plan = Plan::of(seed).growing().twisted(weir_sim::Twist::Bucketless);
        let mut plan = Plan { disk_percent: 40, ..plan };
        plan.acts.pop();
        plan.acts.push(Act::KeepLeadersThroughAnOutage { one_had_lost_it: false });
        plan
    });
}

/// Few runs ask within that moment, so this keeps those that did.
#[test]
fn a_revived_catalog_that_still_lacks_a_topics_last_change_hides_no_offset() {
    passes(3, |run| match run {
        0 => Plan::reshaping(70_000_472).with_kafka_clients(),
        _ => {
            let seed = [70_001_198, 70_001_208][run as usize - 1];
            Plan::of(seed).with_survivors().twisted(weir_sim::Twist::Undelete)
        }
    });
}
