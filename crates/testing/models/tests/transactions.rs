//! With all their rules, transactions are read wholly or not at all. Without any one of them, they are not.

use weir_models::explore;
use weir_models::stable_offsets::{self, StableOffsets};
use weir_models::transactions::{Protocol, Rule, Transactions};

const CLASSIC: Protocol = Protocol::Classic { late_ends: false };

fn two_of_everything(protocol: Protocol, without: Vec<Rule>) -> Transactions {
    Transactions { protocol, instances: 2, transactions: 2, moves: 2, timeouts: 1, without }
}

/// All at once takes minutes. `examples/explore.rs` can do that.
fn assert_holds(protocol: Protocol, instances: usize, moves: u8, timeouts: u8) {
    let model =
        Transactions { instances, moves, timeouts, ..two_of_everything(protocol, Vec::new()) };
    let finding = explore(model, 2, false);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
}

#[test]
fn under_kip_890_no_zombie_or_late_request_tears_a_transaction() {
    assert_holds(Protocol::Kip890, 2, 0, 0);
    assert_holds(Protocol::Kip890, 1, 0, 1);
}

#[test]
fn a_classic_transaction_is_whole_unless_an_end_txn_comes_late() {
    assert_holds(CLASSIC, 1, 2, 0);
    // No broker can tell it from the next transaction's own. Kafka has the same flaw (KAFKA-17754).
    let late = two_of_everything(Protocol::Classic { late_ends: true }, Vec::new());
    assert!(explore(late, 2, true).counterexample.is_some());
}

#[test]
fn each_rule_of_transactions_is_needed() {
    for rule in Rule::ALL {
        let is_kip_890s =
            matches!(rule, Rule::RepeatOnlyOwnEnd | Rule::EndsFence | Rule::JoinOnlyOwnEpoch);
        let protocol = if is_kip_890s { Protocol::Kip890 } else { CLASSIC };
        let finding = explore(two_of_everything(protocol, vec![rule]), 2, true);
        assert!(finding.counterexample.is_some(), "nothing goes wrong without {rule:?}");
    }
}

#[test]
fn a_rebalance_repeats_no_input_and_each_rule_of_stable_offsets_is_needed() {
    let finding = explore(StableOffsets { without: Vec::new() }, 1, false);
    assert!(finding.counterexample.is_none() && finding.unreached.is_empty(), "{finding:#?}");
    for rule in stable_offsets::Rule::ALL {
        let finding = explore(StableOffsets { without: vec![rule] }, 1, true);
        assert!(finding.counterexample.is_some(), "nothing goes wrong without {rule:?}");
    }
}
