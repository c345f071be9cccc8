//! With all its rules, rewriting by topic loses no record and keeps no erased one. Without any one of them, it does.

use weir_models::explore;
use weir_models::regrouping::{Regrouping, Rule};

#[test]
fn racing_rewrites_a_sweep_a_lost_catalog_and_a_lagging_copy_lose_no_record_and_keep_no_erased_one()
{
    let finding = explore(Regrouping { attempts: 3, without: Vec::new() }, 2, false);
    println!("{} states", finding.states);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[test]
fn each_rule_of_rewriting_by_topic_is_needed() {
    for rule in Rule::ALL {
        let finding = explore(Regrouping { attempts: 3, without: vec![rule] }, 2, true);
        println!("without {rule:?}: {:?}", finding.counterexample);
        assert!(finding.counterexample.is_some(), "nothing goes wrong without {rule:?}");
    }
}
