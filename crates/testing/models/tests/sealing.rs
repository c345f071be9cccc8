//! With all its rules, sealing loses nothing. Without any one of them, it does.

use weir_models::explore;
use weir_models::sealing::{Rule, Sealing};

fn one_cluster() -> Sealing {
    Sealing { ranges: 2, commands: 4, deeds: 2, restores: false, without: Vec::new() }
}

fn with_a_restore() -> Sealing {
    Sealing { ranges: 1, commands: 2, restores: true, ..one_cluster() }
}

#[test]
fn nothing_sealed_is_lost_to_deposed_leaders_late_puts_pruning_or_a_restore() {
    let longer = Sealing { ranges: 2, commands: 3, deeds: 1, ..with_a_restore() };
    for model in [one_cluster(), with_a_restore(), longer] {
        let finding = explore(model, 2, false);
        assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
    }
}

#[test]
fn each_rule_is_needed() {
    for rule in Rule::ALL {
        let model = match rule {
            Rule::KeepTheClaim | Rule::CheckTheClaim => with_a_restore(),
            _ => one_cluster(),
        };
        let finding = explore(Sealing { without: vec![rule], ..model }, 2, true);
        assert!(finding.counterexample.is_some(), "nothing is lost without {rule:?}");
    }
}
