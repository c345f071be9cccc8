//! With all its rules, a move that disasters interrupt is safe. Without any one of them, it is not.

use weir_models::explore;
use weir_models::moving::{Moving, Rule};

#[test]
fn an_interrupted_move_loses_no_record_and_reuses_no_offset() {
    let finding = explore(Moving { without: Vec::new() }, 1, false);
    println!("{} states", finding.states);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[test]
fn each_rule_of_moving_is_needed() {
    for rule in Rule::ALL {
        let finding = explore(Moving { without: vec![rule] }, 1, true);
        assert!(finding.counterexample.is_some(), "nothing is lost without {rule:?}");
    }
}
