//! The limit on unsealed records, which makes the hole after a disaster wide enough (P3).

use super::*;

#[test]
fn no_record_is_taken_beyond_the_hole_that_a_disaster_would_leave() {
    let mut ledger = with_scans();
    ledger.allowance.taken = UNSEALED_OFFSET_LIMIT - 2;
    assert!(takes(&mut ledger, 7, 0));
    ledger.cut(LogIndex(5), Duration::ZERO);
    assert!(takes(&mut ledger, 7, 1));
    assert!(!takes(&mut ledger, 7, 2));

    ledger.allowance.sealed(LogIndex(4));
    assert!(!takes(&mut ledger, 7, 2));
    ledger.allowance.sealed(LogIndex(5));
    assert!(takes(&mut ledger, 7, 2));
}
