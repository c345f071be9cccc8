//! No false alarm: the status blames an object, a bucket, a disk, a clock or a record only if a
//! fault has struck it.
//!
//! An operator acts on these, and may put back a disk or revive a log. So unlike news that a leader
//! or a peer is missing, they must not be said even in passing.

use weir_node::{BrokerReport, View};
use weir_types::LogId;

use super::{Machine, World};
use crate::plan::Act;

const OF_AN_OBJECT: [&str; 1] = ["is missing from the bucket"];
const OF_ITS_BUCKET: [&str; 4] =
    ["is a copy of theirs", "holds no archive", "belongs to cluster", "lacks this cluster's"];
const OF_ITS_DISK: [&str; 2] = ["without this disk", "superseded"];
const OF_DAMAGE: [&str; 1] = ["log is damaged"];
const OF_OLD_VOTERS: [&str; 1] = ["old copies"];
const OF_A_MAJORITY: [&str; 1] = ["have lost writes"];
const OF_A_CLOCK: [&str; 1] = ["its time of day"];
const OF_A_RECORD: [&str; 1] = ["hours ahead"];

pub fn check(world: &World, machine: &Machine, view: &View) {
    let Some(own) = view.brokers.get(&machine.id) else { return };
    for trouble in &own.troubles {
        let is_false = !may_be_true(world, machine, own, trouble);
        assert!(!is_false, "a false alarm on broker {}: {trouble}", machine.id);
    }
}

fn may_be_true(world: &World, machine: &Machine, own: &BrokerReport, trouble: &str) -> bool {
    let says = |phrases: &[&str]| phrases.iter().any(|it| trouble.contains(it));
    let (plan, counts, oracle) = (&world.plan, world.counts.borrow(), world.oracle.borrow());
    let has_wrong_bucket = machine.wrong_bucket.borrow().is_some();
    let victims = world.victims.borrow();
    // Brokers that do not wait for fsync all lose writes with the power, and are right to say so.
    let may_all_be_harmed =
        counts.disasters > 0 || plan.acts.contains(&Act::Rot) || !plan.waits_for_fsync;
    let began_small = plan.founded_with.unwrap_or(plan.brokers) < 3;
    if says(&OF_AN_OBJECT) {
        has_wrong_bucket
    } else if says(&OF_ITS_BUCKET) {
        counts.wrong_buckets + counts.duplicates + counts.disasters > 0
    } else if says(&OF_DAMAGE) && machine.has_failed_reads.get() {
        true
    } else if says(&OF_ITS_DISK) || says(&OF_DAMAGE) {
        may_all_be_harmed || victims.contains(&machine.id)
    } else if says(&OF_OLD_VOTERS) {
        may_all_be_harmed
            || (began_small && !victims.is_empty())
            || (victims.contains(&machine.id)
                && trouble.starts_with("catalog")
                && knows_no_other_voter(machine, own))
    } else if says(&OF_A_MAJORITY) {
        // A disk from a log's first moments knows of no voter but its own broker.
        may_all_be_harmed
            || victims.len() > 1
            || victims.contains(&machine.id)
            || (began_small && !victims.is_empty())
    } else if says(&OF_A_CLOCK) {
        oracle.records.skews.has_one_been_far_off()
    } else {
        !says(&OF_A_RECORD) || oracle.records.skews.may_be_believed_when_behind()
    }
}

/// Its disk is from the catalog's first moments, and it hears nobody. It cannot tell that from the loss of all the others.
fn knows_no_other_voter(machine: &Machine, own: &BrokerReport) -> bool {
    let voters = own.holdings.get(&LogId::Catalog).map(|it| &it.remains.voters);
    voters.is_some_and(|it| {
        it.iter().copied().chain(own.hears.iter()).all(|broker| broker == machine.id)
    })
}
