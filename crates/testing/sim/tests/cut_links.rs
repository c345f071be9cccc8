//! Service goes on beside links that stay cut, and the leads come to rest.
//!
//! `WEIR_SEEDS=100..400` tells these with other seeds.

use std::time::Duration;

use weir_node::PlanRules;
use weir_sim::{Act, Links, Plan, run_many};

fn endures(links: Links, brokers: u16, shards: u16, planner: PlanRules) {
    let asked = std::env::var("WEIR_SEEDS").unwrap_or("0..3".into());
    let (from, to) = asked.split_once("..").expect("WEIR_SEEDS is FROM..TO");
    let plan = |seed| Plan {
        brokers,
        shards,
        planner,
        partitions: 2 * u32::from(shards),
        client_rest_ms: 1000,
        faults: Vec::new(),
        acts: vec![Act::CutLinks(links)],
        ends_in_a_restore: false,
        compressible_percent: 0,
        upgrade_after: None,
        ..Plan::of(seed)
    };
    let mut failures = Vec::new();
    run_many(from.parse().unwrap()..to.parse().unwrap(), 3, plan, |run| {
        failures.extend(run.failure.map(|failure| format!("seed {} {failure}", run.seed)));
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_group_commits_while_one_link_of_three_is_cut() {
    endures(Links::Any(1), 3, 3, PlanRules::default());
}

#[test]
fn leads_come_to_rest_while_two_links_are_cut() {
    endures(Links::Any(2), 5, 3, PlanRules::default());
}

#[test]
fn the_catalogs_lead_goes_to_a_voter_that_reaches_every_broker() {
    endures(Links::FromTheCatalogsLeaderToItsLearners, 5, 2, PlanRules::default());
}

#[test]
fn a_replica_is_rebuilt_on_a_broker_that_its_leader_cannot_reach() {
    let planner = PlanRules { repair_after: Duration::from_secs(5), ..PlanRules::default() };
    endures(Links::FromAShardsLeaderToTheSpare, 4, 1, planner);
}
