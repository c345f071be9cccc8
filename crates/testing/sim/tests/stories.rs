//! Runs whose faults are scripted. Each is told with several seeds, which draw all the rest.
//!
//! `WEIR_SEEDS=100..400` tells them with those seeds instead. With only one, as in `7..8`, it prints all that happens.

use std::ops::Range;
use std::time::Duration;

use weir_node::{SealRules, ShardMemory};
use weir_sim::Act::{LoseTheCatalog, Recover, Restore, Revive, Strike};
use weir_sim::{Act, Counts, Fate, Fault, Illness, Plan, Twist, run};

const TELLINGS: u64 = 4;

fn wait(millis: u64) -> Act {
    Act::Wait(Duration::from_millis(millis))
}

fn story(seed: u64, acts: &[Act]) -> Plan {
    Plan {
        acts: acts.to_vec(),
        client_rest_ms: 60,
        ends_in_a_restore: false,
        compressible_percent: 0,
        ..Plan::of(seed)
    }
}

/// Fails unless every promise holds, and returns how much happened in the first `tellings` runs.
fn tell(tellings: u64, plan: impl Fn(u64) -> Plan) -> Counts {
    let (mut counts, mut failures, asked) = (Counts::default(), Vec::new(), seeds_asked_for());
    let is_traced = asked.as_ref().is_some_and(|seeds| seeds.end == seeds.start + 1);
    for (seed, told) in asked.unwrap_or(0..tellings).zip(0..) {
        let run = run(plan(seed), is_traced);
        failures.extend(run.failure.map(|failure| format!("seed {seed} {failure}")));
        if told < tellings {
            counts += run.counts;
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    counts
}

fn seeds_asked_for() -> Option<Range<u64>> {
    let asked = std::env::var("WEIR_SEEDS").ok()?;
    let (from, to) = asked.split_once("..").expect("WEIR_SEEDS is FROM..TO");
    Some(from.parse().expect("a number")..to.parse().expect("a number"))
}

fn stop_a_leader_of_400_partitions(between_upload_and_record: Fault) {
    let acts = [Recover, wait(1500), Strike(between_upload_and_record), wait(5000)];
    let plan = |seed| Plan {
        shards: 1,
        partitions: 400,
        largest_record: 20,
        log_capacity: 32 << 20,
        ..story(seed, &acts)
    };
    let counts = tell(2, plan);
    assert_eq!(counts.uploads_interrupted, 2);
    assert!(counts.cold_reads > 400, "{counts:?}");
}

#[test]
fn a_leader_paused_between_upload_and_record_leaves_no_duplicate_gap_or_overwrite() {
    stop_a_leader_of_400_partitions(Fault::PauseAfterUpload);
}

#[test]
fn a_leader_killed_between_upload_and_record_leaves_no_duplicate_gap_or_overwrite() {
    stop_a_leader_of_400_partitions(Fault::KillAfterUpload);
}

#[test]
fn an_acknowledgement_waits_for_fsync_on_a_majority() {
    let blackout = [Recover, wait(500), Strike(Fault::PowerLossEverywhere), wait(1200)];
    let plan = |seed| Plan { longest_fsync_ms: 20, ..story(seed, &blackout.repeat(6)) };
    tell(TELLINGS, plan);

    let hasty = |seed| run(Plan { waits_for_fsync: false, ..plan(seed) }, false).failure;
    let failures: Vec<_> = (0..TELLINGS).filter_map(hasty).collect();
    let is_a_lost_record = |failure: &String| failure.contains("P1") || failure.contains("P6");
    assert!(failures.iter().any(is_a_lost_record), "no loss was noticed: {failures:?}");
}

fn trap_three_brokers(trap: Fault) -> Counts {
    let acts = [Recover, wait(1000), Strike(trap), wait(2800)].repeat(5);
    tell(2 * TELLINGS, |seed| Plan { brokers: 3, shards: 3, partitions: 6, ..story(seed, &acts) })
}

#[test]
fn no_broker_counts_toward_a_majority_before_its_own_disk_has_the_entry() {
    trap_three_brokers(Fault::Outrun);
}

#[test]
fn a_broker_that_forgot_a_commit_elects_nobody_who_lacks_it() {
    assert!(trap_three_brokers(Fault::Ambush).disks_harmed > 5 * TELLINGS);
}

#[test]
fn a_leader_that_does_not_hear_the_catalog_takes_no_record_for_a_recreated_topic() {
    let acts = [Recover, wait(1000), Strike(Fault::DeafenLearners), wait(5000)].repeat(8);
    let counts = tell(2 * TELLINGS, |seed| Plan { brokers: 5, shards: 5, ..story(seed, &acts) });
    assert!(counts.recreated_topics > 2 * TELLINGS, "{counts:?}");
}

fn faults_moves_and_disasters(seed: u64) -> Plan {
    let strikes = [Fault::DeafenLearners, Fault::MovePartitions, Fault::Kill].map(Strike);
    let disasters = [Revive, LoseTheCatalog(Fate::Wiped), Restore { with_survivors: false }];
    let acts = [strikes, strikes, disasters].concat();
    let acts =
        Vec::from_iter(acts.into_iter().flat_map(|act| [Recover, wait(1000), act, wait(3000)]));
    Plan { brokers: 5, shards: 5, ..story(seed, &acts) }
}

#[test]
fn a_rewind_is_whole_and_made_once_through_faults_moves_and_disasters() {
    let counts = tell(TELLINGS, |seed| faults_moves_and_disasters(seed).twisted(Twist::Rewind));
    assert!(counts.rewinds > 3 * TELLINGS, "{counts:?}");
    assert!(counts.lower_commits_taken > 2 * TELLINGS, "{counts:?}");
}

#[test]
fn a_copier_that_seeks_back_skips_no_input_whose_output_a_disaster_has_lost() {
    let plan =
        |seed| faults_moves_and_disasters(seed).twisted(Twist::Rewind).twisted(Twist::Transactions);
    let counts = tell(TELLINGS, plan);
    assert!(counts.rewinds_in_transactions > 3 * TELLINGS, "{counts:?}");
}

#[test]
fn undeleted_topics_and_groups_lose_nothing_through_faults_moves_and_disasters() {
    let plan = |seed| faults_moves_and_disasters(seed).twisted(Twist::Undelete);
    let counts = tell(2 * TELLINGS, plan);
    assert!(counts.undeleted_topics > 10 * TELLINGS, "{counts:?}");
    assert!(counts.undeleted_offsets > 10 * TELLINGS, "{counts:?}");
}

#[test]
fn producers_that_go_on_at_a_new_leader_are_told_the_offsets_that_the_old_one_gave() {
    let changes = [Fault::Leave, Fault::Pause, Fault::MovePartitions];
    let acts =
        changes.map(|fault| [Recover, wait(700), Strike(fault), wait(700)]).concat().repeat(6);
    // Few changes of leader find any one producer waiting for answers that were lost.
    let plan =
        |seed| Plan { brokers: 3, shards: 2, more_stock_producers: 10, ..story(seed, &acts) };
    let counts = tell(2 * TELLINGS, plan);
    assert!(counts.late_retries > 2 * TELLINGS, "{counts:?}");
}

#[test]
fn forgotten_producers_go_on_in_order_through_changes_of_leader_and_a_restore() {
    let pauses = [Recover, wait(700), Strike(Fault::Pause), wait(1500)].repeat(8);
    let acts = [&pauses[..], &[Restore { with_survivors: false }], &pauses].concat();
    let counts = tell(TELLINGS, |seed| Plan {
        max_producers: Some(128),
        forgets_producers: true,
        // A producer is forgotten only if others flood its partition after it has fallen silent.
        more_stock_producers: 6,
        ..story(seed, &acts)
    });
    assert!(counts.full_producer_tables.min(counts.forgotten_producers) > TELLINGS, "{counts:?}");
}

#[test]
fn hundreds_of_producers_outlive_moves_and_a_restore_from_a_chain_of_deltas() {
    let moves = [Recover, wait(3000), Strike(Fault::MovePartitions), wait(2000)].repeat(3);
    let acts = [&moves[..], &[Restore { with_survivors: false }], &moves].concat();
    // Only about every other restore finds a delta as some shard's last checkpoint.
    let tellings = 2 * TELLINGS;
    let counts = tell(tellings, |seed| Plan {
        max_producers: Some(500),
        forgets_producers: true,
        upgrade_after: None,
        ..story(seed, &acts)
    });
    assert!(counts.seeds_from_deltas >= 2 && counts.partitions_moved > tellings, "{counts:?}");
}

#[test]
fn no_batch_on_a_slow_uplink_overtakes_one_that_a_filling_log_refused() {
    let acts = [Recover, Act::LoseTheBucket, wait(250_000)];
    let plan = |seed| Plan {
        brokers: 3,
        shards: 1,
        largest_record: 20,
        log_capacity: 4 << 20,
        disk_percent: 200,
        client_rest_ms: 400,
        slow_producers: 16,
        ..story(seed, &acts)
    };
    assert!(tell(TELLINGS, plan).refused_as_full > 0);
}

#[test]
fn a_log_that_fills_while_the_bucket_is_down_survives_new_leaders_and_then_drains() {
    let acts = [
        Recover,
        Act::LoseTheBucket,
        wait(15_000),
        Strike(Fault::Kill),
        wait(2000),
        Strike(Fault::PowerLossEverywhere),
        wait(5000),
    ];
    let plan = |seed| Plan {
        shards: 2,
        largest_record: 6000,
        log_capacity: 1 << 20,
        ..story(seed, &acts)
    };
    assert!(tell(TELLINGS, plan).refused_as_full > 0);
}

#[test]
fn a_broker_with_the_wrong_bucket_seals_nothing_there_even_after_a_power_cut() {
    let wrong = [Recover, wait(500), Strike(Fault::WrongBucket), wait(300)];
    let blackout = [Strike(Fault::PowerLossEverywhere), wait(4000)];
    let acts = [&wrong[..], &[wait(4000)], &wrong, &blackout].concat().repeat(3);
    let plan = |seed| Plan { ends_in_a_restore: true, ..story(seed, &acts) };
    assert_eq!(tell(TELLINGS, plan).wrong_buckets, 6 * TELLINGS);
}

#[test]
fn no_offset_is_reused_after_two_restores_with_survivors() {
    let disaster = [Strike(Fault::BucketErrors), wait(3000), Restore { with_survivors: true }];
    let acts = [&[Recover][..], &disaster, &disaster, &[wait(4000)]].concat();
    assert_eq!(tell(TELLINGS, |seed| story(seed, &acts)).disasters, 2 * TELLINGS);
}

#[test]
fn a_shard_that_lost_its_majority_stops_until_it_is_revived() {
    let acts = [Recover, wait(2000), Revive, wait(2000)];
    let plan = |seed| Plan { ends_in_a_restore: true, ..story(seed, &acts) };
    assert_eq!(tell(TELLINGS, plan).disasters, TELLINGS);
}

#[test]
fn a_majority_does_all_the_work_while_one_broker_stays_ill() {
    for illness in Illness::ALL {
        let counts = tell(2, |seed| story(seed, &[Act::Endure(illness)]));
        assert_eq!(counts.illnesses_endured, 2, "{illness:?}");
    }
}

#[test]
fn sealing_goes_on_while_one_running_broker_has_lost_the_bucket() {
    tell(6, |seed| Plan {
        brokers: 3,
        shards: 3,
        ..story(seed, &[Act::Endure(Illness::NoBucket)])
    });
}

#[test]
fn no_lead_moves_when_the_bucket_is_down_for_all() {
    tell(4, |seed| {
        let acts = [Act::KeepLeadersThroughAnOutage { one_had_lost_it: seed % 2 == 1 }];
        let plan = Plan { client_rest_ms: 400, ..story(seed, &acts) };
        Plan { brokers: 3, shards: 3, planner: <_>::default(), disk_percent: 200, ..plan }
    });
}

#[test]
fn every_log_is_whole_again_after_a_stutter_and_a_reboot_of_every_broker() {
    let acts = [Act::Endure(Illness::Stuttering), Act::RebootInTurn, wait(3000), Recover];
    tell(2, |seed| Plan { brokers: 9, shards: 9, partitions: 9, ..story(seed, &acts) });
}

#[test]
fn no_replica_keeps_news_from_a_subscriber_through_faults_and_moves() {
    let counts = tell(TELLINGS, |seed| {
        let mut plan = Plan::reshaping(seed);
        plan.acts.splice(..0, [Act::Subscribe; 3]);
        plan
    });
    assert!(counts.quiet_at_followers > 100, "{counts:?}");
}

#[test]
fn no_replica_keeps_news_from_a_subscriber_through_disasters_undeletion_and_transactions() {
    let counts = tell(TELLINGS, |seed| {
        let twist = [Twist::Undelete, Twist::Transactions][seed as usize % 2];
        let mut plan = faults_moves_and_disasters(seed).twisted(twist);
        plan.acts.splice(..0, [Act::Subscribe; 3]);
        plan
    });
    assert!(counts.quiet_at_followers > 100, "{counts:?}");
}

#[test]
fn a_reader_is_not_held_up_by_a_follower_that_is_slow_to_read_its_log() {
    let acts = [Recover, Act::LoseTheBucket, wait(8000), Act::VisitColdFollowers];
    let plan = |seed| Plan {
        brokers: 3,
        shards: 1,
        partitions: 1,
        largest_record: 300,
        log_capacity: 32 << 20,
        memory: ShardMemory(1 << 30),
        seal: SealRules { size: 512 << 10, interval: Duration::from_secs(2) },
        upgrade_after: None,
        reads_from_followers: false,
        ..story(seed, &acts)
    };
    assert!(tell(TELLINGS, plan).readers_sent_to_leaders > 0);
}

fn lose_the_catalog(brokers: u16, fate: Fate) -> Counts {
    let acts = [Recover, wait(1000), LoseTheCatalog(fate), wait(1000)].repeat(2);
    tell(2 * TELLINGS, |seed| Plan {
        brokers,
        shards: brokers,
        ends_in_a_restore: true,
        ..story(seed, &acts)
    })
}

#[test]
fn two_of_three_disks_are_lost_and_all_that_the_third_holds_is_kept() {
    assert!(lose_the_catalog(3, Fate::Wiped).revivals >= 8 * TELLINGS);
}

#[test]
fn the_catalogs_voters_are_lost_and_no_shard_that_kept_its_majority_loses_a_record() {
    assert!(lose_the_catalog(7, Fate::Wiped).revivals >= 4 * TELLINGS);
}

#[test]
fn voters_that_were_given_up_come_back_with_their_disks_and_change_nothing() {
    assert!(lose_the_catalog(5, Fate::BackLater).revivals >= 4 * TELLINGS);
}

#[test]
fn a_last_survivor_takes_no_write_and_its_old_disk_overrules_no_later_voter() {
    let acts = [
        Recover,
        wait(1000),
        LoseTheCatalog(Fate::BackLater),
        weir_sim::Act::RollBackTheLastSurvivor,
    ];
    let counts = tell(2 * TELLINGS, |seed| Plan { brokers: 3, ..story(seed, &acts) });
    assert!(counts.disks_harmed >= TELLINGS);
}

#[test]
fn voters_that_were_given_up_never_stopped_and_no_record_is_lost() {
    assert_eq!(lose_the_catalog(5, Fate::NeverStopped).revivals, 4 * TELLINGS);
}

#[test]
fn a_replaced_disk_that_comes_back_with_its_mark_elects_nobody() {
    assert!(trap_three_brokers(Fault::OldDiskAmbush).disks_harmed > 5 * TELLINGS);
}

#[test]
fn a_copy_of_a_cleanly_stopped_disk_is_old_once_the_original_has_run() {
    assert!(trap_three_brokers(Fault::StoppedCopyAmbush).clean_stops > 4 * TELLINGS);
}

#[test]
fn two_processes_with_one_id_lead_no_second_log() {
    assert!(trap_three_brokers(Fault::Duplicate).duplicates > 5 * TELLINGS);
}

#[test]
fn disks_that_move_back_and_forth_between_machines_are_not_taken_for_damaged() {
    let acts =
        [&[Recover][..], &[Strike(Fault::ChangeMachine); 4], &[wait(500)]].concat().repeat(4);
    tell(TELLINGS, |seed| Plan { brokers: 3, ..story(seed, &acts) });
}

#[test]
fn a_clean_reboot_needs_only_a_majority() {
    for illness in [Illness::Dead, Illness::Paused, Illness::DiskStalled] {
        let (faults, acts) = (vec![Fault::CleanReboot], [Act::Endure(illness)]);
        let counts =
            tell(2, |seed| Plan { brokers: 3, faults: faults.clone(), ..story(seed, &acts) });
        assert_eq!(counts.clean_stops, 2, "{illness:?}");
    }
}

#[test]
fn a_catalog_of_five_voters_survives_second_disks_and_processes() {
    let faults = [Fault::ChangeDisk, Fault::Duplicate, Fault::CleanReboot, Fault::PowerLoss];
    let acts = [Recover, wait(1000), Act::Storm(Duration::from_secs(5))].repeat(2);
    let plan = |seed| Plan { brokers: 7, faults: faults.into(), ..story(seed, &acts) };
    assert!(tell(TELLINGS, plan).disks_harmed > TELLINGS);
}

#[test]
fn damage_on_several_disks_at_once_is_repaired_and_loses_nothing() {
    let counts = tell(4 * TELLINGS, |seed| story(seed, &[Act::Rot, Act::Rot]));
    assert!(counts.logs_damaged_on_several_disks > 8 * TELLINGS, "{counts:?}");
}

#[test]
fn disks_that_fill_while_the_bucket_is_down_stop_no_broker() {
    let acts = [
        Recover,
        Act::LoseTheBucket,
        Act::FillTheDisks,
        wait(8000),
        Strike(Fault::PowerLossEverywhere),
        wait(3000),
        Act::DrainOnFullDisks,
    ];
    let plan = |seed| Plan { shards: 3, largest_record: 6000, ..story(seed, &acts) };
    assert!(tell(TELLINGS, plan).refused_as_full > 0);
}

#[test]
fn a_shard_drains_though_its_majority_needs_a_voter_that_has_no_room() {
    let plan = |seed| Plan {
        brokers: 3,
        shards: 2,
        partitions: 4,
        largest_record: 6000,
        ..story(seed, &[Act::NeedAFullVoter])
    };
    tell(TELLINGS, plan);
}

#[test]
fn a_backlog_of_seals_leaves_a_full_voter_the_room_to_commit_that_they_are_archived() {
    let plan = |seed| {
        let plan = story(seed, &[Recover, Act::NeedAFullVoterAndALateArchive]);
        let seal = SealRules { size: 16 << 10, ..plan.seal };
        Plan { brokers: 3, shards: 4, log_capacity: 1 << 20, seal, ..plan }
    };
    tell(2 * TELLINGS, plan);
}

#[test]
fn a_retry_is_stored_once_after_an_outage_that_outlasts_the_retry_window() {
    // Without the bucket the log fills, and its leader stays, with a crowded table of producers.
    let acts = [Recover, wait(2000), Act::LoseTheBucket, wait(25_000)].repeat(2);
    let plan = |seed| Plan {
        brokers: 3,
        shards: 1,
        log_capacity: 1 << 20,
        largest_record: 3000,
        max_producers: Some(128),
        forgets_producers: true,
        upgrade_after: None,
        more_stock_producers: 10,
        ..story(seed, &acts)
    };
    let counts = tell(TELLINGS, plan);
    assert!(counts.refused_as_full > 100 * TELLINGS, "{counts:?}");
    assert!(counts.floods_of_ids > TELLINGS, "{counts:?}");
}
