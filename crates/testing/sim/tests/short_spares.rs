//! A repair while sealing is slower than the producers, so that the unsealed log stays large.

use std::time::Duration;

use weir_node::{PlanRules, SealRules};
use weir_sim::{Act, Plan, run};

const LOG_CAPACITY: u64 = 1 << 20;

fn repair_with_a_spare_disk_of(size: u64, seeds: u64) {
    let plan = |seed| Plan {
        brokers: 5,
        latecomers: 0,
        shards: 1,
        partitions: 3,
        log_capacity: LOG_CAPACITY,
        disk_percent: 200,
        // Tiny ranges on a slow network are what keeps sealing behind.
        seal: SealRules { size: 4096, interval: Duration::from_secs(1) },
        network_latency: Duration::from_millis(30),
        longest_fsync_ms: 20,
        largest_record: 6000,
        compressible_percent: 0,
        client_rest_ms: 60,
        planner: PlanRules { repair_after: Duration::from_secs(2), ..PlanRules::default() },
        faults: Vec::new(),
        acts: vec![Act::Recover, Act::RepairWithASpareDiskOf(size)],
        ends_in_a_restore: false,
        upgrade_after: None,
        ..Plan::of(seed)
    };
    for seed in 0..seeds {
        assert_eq!(run(plan(seed), false).failure, None, "seed {seed}");
    }
}

#[test]
fn a_shard_is_repaired_while_sealing_is_behind() {
    repair_with_a_spare_disk_of(2 * LOG_CAPACITY, 2);
}

/// In about two seeds of three, the log never fits on the first spare.
#[test]
fn a_repair_passes_over_a_spare_whose_disk_cannot_hold_the_log() {
    repair_with_a_spare_disk_of(LOG_CAPACITY * 2 / 5, 16);
}
