//! Nine brokers in three zones, with their leads gathered on one broker in each.

use std::time::Duration;

use weir_node::{PlanRules, SealRules};
use weir_sim::{Act, Plan, run};

fn lose_a_zone(is_frozen: bool) {
    let plan = |seed| Plan {
        brokers: 9,
        founded_with: None,
        latecomers: 0,
        has_zones: true,
        shards: 9,
        partitions: 9,
        log_capacity: 64 << 20,
        disk_percent: 200,
        seal: SealRules { size: 1 << 20, interval: Duration::from_secs(5) },
        network_latency: Duration::from_millis(1),
        longest_fsync_ms: 2,
        largest_record: 200,
        client_rest_ms: 200,
        planner: PlanRules { balance_after: Duration::from_secs(2), ..PlanRules::default() },
        faults: Vec::new(),
        acts: vec![Act::Recover, Act::Wait(Duration::from_secs(15)), Act::LoseAZone { is_frozen }],
        ends_in_a_restore: false,
        upgrade_after: None,
        ..Plan::of(seed)
    };
    for seed in 0..2 {
        assert_eq!(run(plan(seed), false).failure, None, "seed {seed}");
    }
}

#[test]
fn a_killed_zone_pauses_no_shard_for_a_second_and_its_return_none_for_300_ms() {
    lose_a_zone(false);
}

#[test]
fn a_frozen_zone_pauses_no_shard_for_a_second_and_its_return_none_for_300_ms() {
    lose_a_zone(true);
}
