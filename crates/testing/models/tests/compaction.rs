//! With all its rules, compaction keeps the latest value. Without any one of them, it does not.

use weir_models::compaction::{Compaction, Rule};
use weir_models::explore;

#[test]
fn racing_compactions_and_a_lost_catalog_cost_no_reader_the_latest_value() {
    for (records, attempts) in [(3, 2), (2, 3)] {
        let finding = explore(Compaction { records, attempts, without: Vec::new() }, 2, false);
        assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
    }
}

#[test]
fn each_rule_of_compaction_is_needed() {
    for rule in Rule::ALL {
        let finding = explore(Compaction { records: 3, attempts: 2, without: vec![rule] }, 2, true);
        assert!(finding.counterexample.is_some(), "nothing goes wrong without {rule:?}");
    }
}
