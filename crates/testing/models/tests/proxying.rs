//! With all its rules, a follower that passes batches on keeps a leader's promises. Without any one, it does not.

use weir_models::explore;
use weir_models::proxying::{Proxying, Rule};

fn there_and_back(without: Vec<Rule>) -> Proxying {
    Proxying { batches: 2, terms: 3, streams: 3, without }
}

#[test]
fn batches_keep_their_order_through_lost_messages_refusals_and_changes_of_leader() {
    let finding = explore(there_and_back(Vec::new()), 2, false);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[test]
fn each_rule_of_proxying_is_needed() {
    for rule in Rule::ALL {
        let finding = explore(there_and_back(vec![rule]), 2, true);
        assert!(finding.counterexample.is_some(), "nothing goes wrong without {rule:?}");
    }
}
