//! Whole runs, as their seeds draw them.

use std::process::Command;
use std::thread::available_parallelism;

use weir_sim::{Counts, Plan, Twist, run, run_many};

const SEEDS: u64 = 400;

#[test]
fn every_promise_holds_through_hundreds_of_storms() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    run_many(0..SEEDS, available_parallelism().map_or(1, usize::from), Plan::of, |run| {
        counts += run.counts;
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    assert!(failures.is_empty(), "`weir-sim replay SEED` shows each:\n{}", failures.join("\n"));

    let Counts { acknowledged, tail_reads, cold_reads, searches, commits, .. } = counts;
    let work = [acknowledged, tail_reads, cold_reads, searches, commits];
    assert!(work.iter().all(|&done| done > SEEDS * 10), "the clients did little: {counts:?}");
    let of_groups = [counts.commits_beyond_the_end, counts.offsets_expired];
    assert!(of_groups.iter().all(|&done| done > SEEDS / 2), "groups had it easy: {counts:?}");
    let trouble = [counts.uploads_interrupted, counts.disks_harmed, counts.disasters];
    assert!(trouble.iter().all(|&done| done > SEEDS / 10), "little went wrong: {counts:?}");
    assert!(counts.follower_reads > SEEDS * 2, "followers served little: {counts:?}");
    assert!(counts.partitions_granted > SEEDS, "consumer groups did little: {counts:?}");
    assert!(counts.extents_moved_by_erasure > SEEDS, "little was erased: {counts:?}");
    assert!(counts.extents_regrouped > SEEDS, "little was regrouped: {counts:?}");
    assert!(counts.upgrades > SEEDS / 10, "few clusters were upgraded: {counts:?}");
}

#[test]
fn every_promise_holds_while_the_cluster_keeps_changing_shape() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let threads = available_parallelism().map_or(1, usize::from);
    run_many(0..SEEDS / 2, threads, Plan::reshaping, |run| {
        counts += run.counts;
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let failures = failures.join("\n");
    assert!(failures.is_empty(), "`weir-sim replay --reshaping SEED` shows each:\n{failures}");
    assert!(counts.groups_on_added_shards > SEEDS / 20, "{counts:?}");
    assert!(counts.partitions_moved > SEEDS && counts.brokers_replaced > SEEDS / 20, "{counts:?}");
}

#[test]
fn every_promise_holds_when_the_catalog_loses_a_hand_over_that_its_target_has_logged() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let (threads, seeds) = (available_parallelism().map_or(1, usize::from), SEEDS / 10);
    run_many(
        0..seeds,
        threads,
        |seed| Plan::of(seed).twisted(Twist::HandOvers),
        |run| {
            counts += run.counts;
            failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
        },
    );
    let (failures, replay) = (failures.join("\n"), "weir-sim replay --wild hand-overs SEED");
    assert!(failures.is_empty(), "`{replay}` shows each:\n{failures}");
    assert!(counts.hand_overs_lost > seeds / 5, "little was tried: {counts:?}");
}

#[test]
fn every_transaction_is_read_wholly_or_not_at_all() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let (threads, seeds) = (available_parallelism().map_or(1, usize::from), SEEDS / 5);
    let plan = |seed| Plan::reshaping(seed).twisted(Twist::Transactions);
    run_many(0..seeds, threads, plan, |run| {
        counts += run.counts;
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let (failures, replay) =
        (failures.join("\n"), "weir-sim replay --reshaping --wild transactions SEED");
    assert!(failures.is_empty(), "`{replay}` shows each:\n{failures}");
    let it = counts.transactions;
    let work = [it.committed, it.aborted, it.fenced, it.late_requests];
    let reads = [it.reads_with_aborts, it.reads_held_back, it.reads_at_any_replica];
    assert!(work.iter().chain(&reads).all(|&done| done > seeds * 5), "little was tried: {it:?}");
}

fn check_tables(seeds: u64, flags: &str, plan: fn(u64) -> Plan) -> Counts {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    run_many(0..seeds, available_parallelism().map_or(1, usize::from), plan, |run| {
        counts += run.counts;
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let failures = failures.join("\n");
    assert!(failures.is_empty(), "`weir-sim replay {flags} SEED` shows each:\n{failures}");
    assert!(counts.tables_compacted_midway > seeds * 2, "little was tried: {counts:?}");
    counts
}

#[test]
fn every_reader_of_a_compacted_topic_ends_with_the_latest_values() {
    let plan = |seed| Plan::reshaping(seed).twisted(Twist::Compaction);
    let counts = check_tables(SEEDS / 5, "--reshaping --wild compaction", plan);
    assert!(counts.partitions_moved > SEEDS / 5, "little was moved: {counts:?}");
}

#[test]
fn no_disaster_costs_a_compacted_topic_a_sealed_value() {
    let plan = |seed| Plan::of(seed).backed_up().twisted(Twist::Compaction).twisted(Twist::Wrecks);
    check_tables(SEEDS / 20, "--backed-up --wild compaction,wrecks", plan);
}

#[test]
fn a_compacted_topic_that_is_brought_back_has_its_latest_values() {
    let plan = |seed| Plan::reshaping(seed).twisted(Twist::Compaction).twisted(Twist::Undelete);
    let counts = check_tables(SEEDS / 20, "--reshaping --wild compaction,undelete", plan);
    assert!(counts.tables_undeleted > SEEDS / 20, "little was undeleted: {counts:?}");
}

#[test]
fn compaction_goes_on_through_rolling_restarts_over_a_slow_bucket() {
    let plan = |seed| Plan::reshaping(seed).twisted(Twist::Compaction).twisted(Twist::SlowBucket);
    check_tables(SEEDS / 50, "--reshaping --wild compaction,slow-bucket", plan);
}

fn with_disasters(seed: u64) -> Plan {
    let twists = [Twist::Transactions, Twist::Undelete, Twist::Revivals];
    twists.into_iter().fold(Plan::reshaping(seed), Plan::twisted)
}

#[test]
fn no_disaster_tears_what_it_keeps_of_a_transaction_or_leaves_a_group_past_lost_output() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let (threads, seeds) = (available_parallelism().map_or(1, usize::from), SEEDS / 10);
    run_many(0..seeds, threads, with_disasters, |run| {
        counts += run.counts;
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let replay = "weir-sim replay --reshaping --wild transactions,undelete,revivals SEED";
    assert!(failures.is_empty(), "`{replay}` shows each:\n{}", failures.join("\n"));
    let work = [counts.disasters, counts.undeleted_topics, counts.transactions.committed / 5];
    assert!(work.iter().all(|&done| done > seeds * 2), "little was tried: {counts:?}");
}

#[test]
fn every_backup_is_whole_and_every_promise_holds_in_a_new_era() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let threads = available_parallelism().map_or(1, usize::from);
    run_many(
        0..SEEDS / 8,
        threads,
        |seed| Plan::of(seed).backed_up(),
        |run| {
            counts += run.counts;
            failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
        },
    );
    let failures = failures.join("\n");
    assert!(failures.is_empty(), "`weir-sim replay --backed-up SEED` shows each:\n{failures}");
    assert!(counts.backups > SEEDS / 8, "few backups were made: {counts:?}");
    assert!(counts.backups_without_regrouped > 0, "no copy lacked a regrouped object: {counts:?}");
}

#[test]
fn every_promise_holds_when_one_broker_has_a_smaller_log() {
    let mut failures = Vec::new();
    let threads = available_parallelism().map_or(1, usize::from);
    let plan = |seed| Plan::reshaping(seed).lopsided();
    run_many(SEEDS..SEEDS + SEEDS / 4, threads, plan, |run| {
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let (failures, replay) = (failures.join("\n"), "weir-sim replay --reshaping --lopsided SEED");
    assert!(failures.is_empty(), "`{replay}` shows each:\n{failures}");
}

#[test]
fn every_promise_holds_in_a_cluster_that_was_founded_small() {
    let mut failures = Vec::new();
    let threads = available_parallelism().map_or(1, usize::from);
    let plan = |seed| Plan::of(seed).growing();
    run_many(0..SEEDS / 16, threads, plan, |run| {
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let (failures, replay) = (failures.join("\n"), "weir-sim replay --growing SEED");
    assert!(failures.is_empty(), "`{replay}` shows each:\n{failures}");
}

#[test]
fn every_promise_holds_while_reads_fail() {
    let mut failures = Vec::new();
    let threads = available_parallelism().map_or(1, usize::from);
    let plan = |seed| Plan::of(seed).with_failing_reads();
    run_many(0..SEEDS / 8, threads, plan, |run| {
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let (failures, replay) = (failures.join("\n"), "weir-sim replay --failing-reads SEED");
    assert!(failures.is_empty(), "`{replay}` shows each:\n{failures}");
}

#[test]
fn every_promise_holds_while_machines_limp() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let threads = available_parallelism().map_or(1, usize::from);
    run_many(
        0..SEEDS / 8,
        threads,
        |seed| Plan::of(seed).limping(),
        |run| {
            counts += run.counts;
            failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
        },
    );
    let failures = failures.join("\n");
    assert!(failures.is_empty(), "`weir-sim replay --limping SEED` shows each:\n{failures}");
    assert_eq!(counts.limps_outlasted, SEEDS / 8);
}

#[test]
fn an_operator_who_follows_the_advice_loses_nothing_that_a_survivor_had() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let threads = available_parallelism().map_or(1, usize::from);
    let plan = |seed| Plan::reshaping(seed).with_survivors();
    run_many(0..SEEDS / 4, threads, plan, |run| {
        counts += run.counts;
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let (failures, replay) = (failures.join("\n"), "weir-sim replay --reshaping --survivors SEED");
    assert!(failures.is_empty(), "`{replay}` shows each:\n{failures}");
    assert!(counts.revivals > SEEDS / 2, "{counts:?}");
}

#[test]
fn every_promise_holds_for_kafka_clients_whose_connections_stall_and_break() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let threads = available_parallelism().map_or(1, usize::from);
    let plan = |seed| Plan::of(seed).with_kafka_clients();
    run_many(0..SEEDS / 4, threads, plan, |run| {
        counts += run.counts;
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let (failures, it) = (failures.join("\n"), counts.kafka);
    assert!(failures.is_empty(), "`weir-sim replay --kafka SEED` shows each:\n{failures}");
    let work = [it.acknowledged, it.fetched, it.commits, it.stalled, it.broken];
    assert!(work.iter().all(|&done| done > SEEDS), "little happened: {it:?}");
}

#[test]
fn one_seed_gives_one_run_with_kafka_clients() {
    for seed in 0..10 {
        let plan = || Plan::of(seed).with_kafka_clients();
        assert_eq!(run(plan(), false), run(plan(), false));
    }
}

#[test]
fn one_seed_gives_one_run() {
    for seed in 0..20 {
        assert_eq!(run(Plan::of(seed), false), run(Plan::of(seed), false));
    }
    assert_ne!(run(Plan::of(0), false).fingerprint, run(Plan::of(1), false).fingerprint);
}

#[test]
fn a_replay_in_another_process_is_the_same_run() {
    for seed in 0..3 {
        let mut replay = Command::new(env!("CARGO_BIN_EXE_weir-sim"));
        let trace = replay.args(["replay", &seed.to_string()]).output().unwrap().stdout;
        let ending = format!("fingerprint {}\n", run(Plan::of(seed), false).fingerprint);
        assert!(trace.ends_with(ending.as_bytes()), "seed {seed} ran differently");
    }
}

fn check_zones(seeds: u64, flags: &str, plan: fn(u64) -> Plan) -> Counts {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    let plan = move |seed| plan(seed).twisted(Twist::Zones);
    run_many(0..seeds, available_parallelism().map_or(1, usize::from), plan, |run| {
        counts += run.counts;
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    let failures = failures.join("\n");
    assert!(failures.is_empty(), "`weir-sim replay {flags} SEED` shows each:\n{failures}");
    assert!(counts.acknowledged_by_followers > seeds * 50, "little was passed on: {counts:?}");
    counts
}

#[test]
fn every_promise_holds_for_clients_that_write_in_their_own_zones() {
    check_zones(SEEDS / 10, "--kafka --wild zones", |seed| Plan::of(seed).with_kafka_clients());
}

#[test]
fn a_transaction_that_writes_in_its_own_zone_is_read_wholly_or_not_at_all() {
    let plan = |seed| Plan::reshaping(seed).twisted(Twist::Transactions);
    let counts = check_zones(SEEDS / 20, "--reshaping --wild transactions,zones", plan);
    assert!(counts.transactions.committed > SEEDS / 10, "little was tried: {counts:?}");
}
