//! With all its rules, a sole voter's old disk costs no write. Without any one of them, it does.

use weir_models::explore;
use weir_models::regrowth::{Regrowth, Rule};

#[test]
fn a_last_survivors_old_disk_never_leads_without_an_acknowledged_write() {
    let finding = explore(Regrowth { without: Vec::new() }, 1, false);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[test]
fn each_rule_of_regrowth_is_needed() {
    for rule in Rule::ALL {
        let finding = explore(Regrowth { without: vec![rule] }, 1, true);
        assert!(finding.counterexample.is_some(), "nothing is lost without {rule:?}");
    }
}
