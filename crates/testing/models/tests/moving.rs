//! With all its rules, a move that does not wait for the archive loses nothing. Without any one of them, it does.

use weir_models::explore;
use weir_models::moving::{Moving, Rule};

#[test]
fn a_move_outlasts_two_revivals_of_the_catalog_and_the_loss_of_either_shard_or_both() {
    let finding = explore(Moving { catalog_revivals: 2, without: Vec::new() }, 2, false);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[test]
fn each_rule_of_moving_is_needed() {
    for rule in Rule::ALL {
        let finding = explore(Moving { catalog_revivals: 1, without: vec![rule] }, 2, true);
        assert!(finding.counterexample.is_some(), "nothing goes wrong without {rule:?}");
    }
}
