//! With all their rules, restores from a copy reuse and lose nothing. Without any one of them, they do.

use weir_models::copying::{Copying, Rule};
use weir_models::explore;

fn two_restores(without: Vec<Rule>) -> Copying {
    Copying { seals: 6, restores: 2, without }
}

#[test]
fn a_slow_copy_restores_twice_and_no_late_object_or_unseen_revival_does_harm() {
    let finding = explore(two_restores(Vec::new()), 2, false);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[test]
fn each_rule_of_copying_is_needed() {
    for rule in Rule::ALL {
        let finding = explore(two_restores(vec![rule]), 2, true);
        assert!(finding.counterexample.is_some(), "nothing goes wrong without {rule:?}");
    }
}
