//! A command that is held up for minutes undoes nothing that was done meanwhile.

use std::time::Duration;

use weir_sim::Act::{HoldCommands, Recover};
use weir_sim::{Plan, run};

fn hold_commands(upgrade_after: Option<Duration>) {
    for seed in 0..3 {
        let plan = Plan {
            brokers: 5,
            shards: 1,
            acts: vec![Recover, HoldCommands],
            client_rest_ms: 2000,
            ends_in_a_restore: false,
            upgrade_after,
            ..Plan::of(seed)
        };
        assert_eq!(run(plan, false).failure, None, "seed {seed}");
    }
}

#[test]
fn the_catalog_rejects_a_command_that_a_later_one_has_overtaken() {
    hold_commands(None);
}

#[test]
fn the_catalogs_leader_drops_an_overtaken_command_until_the_upgrade_is_finished() {
    hold_commands(Some(Duration::from_secs(3600)));
}
