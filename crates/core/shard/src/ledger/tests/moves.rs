//! A partition's departure for another shard, and what its producers take along.

use weir_catalog::MoveId;

use super::outgoing_moves::MoveStage;
use super::*;

fn tell_to_leave(ledger: &mut Ledger, version: u64, sealed: u64) {
    let (start, floor, placement_epoch) = Default::default();
    ledger.adopt(ShardAssignment {
        writable: true,
        partitions: vec![PartitionAssignment { id: SCANS, start, floor, placement_epoch }],
        move_roles: [(SCANS, MoveRole::Leaving(MoveId(CatalogVersion(2))))].into(),
        sealed: LogIndex(sealed),
        ..assignment(version, &[0])
    });
}

#[test]
fn a_thaw_opens_a_frozen_partition_but_never_one_that_may_have_been_handed_over() {
    let mut ledger = with_scans();
    tell_to_leave(&mut ledger, 2, 0);
    ledger.freeze(LogIndex(5), None);
    assert!(!takes(&mut ledger, 7, 0));
    ledger.outgoing_moves.thaw();
    assert!(takes(&mut ledger, 7, 0));

    ledger.freeze(LogIndex(9), None);
    tell_to_leave(&mut ledger, 3, 9);
    ledger.outgoing_moves.thaw();
    assert!(ledger.outgoing_moves.stages().eq([MoveStage::Final]));
    assert!(!takes(&mut ledger, 7, 1));
}

#[test]
fn a_partition_stays_while_it_has_more_producers_than_a_move_can_carry() {
    let mut ledger = with_scans();
    tell_to_leave(&mut ledger, 2, 0);
    assert!((0..PRODUCERS_MOVED.known as u64).all(|producer| takes(&mut ledger, producer, 0)));
    assert!(ledger.can_move(SCANS, None));
    assert!(takes(&mut ledger, 1 << 40, 0));
    ledger.freeze(LogIndex(5), None);
    assert!(ledger.outgoing_moves.stages().eq([MoveStage::Open]));

    ledger.freeze(LogIndex(6), Some(PRODUCERS_MOVED.known as u32 + 1));
    assert!(ledger.outgoing_moves.stages().eq([MoveStage::Frozen(LogIndex(6))]));
    assert_eq!(moved(&ledger, Ledger::default()).producer_rows.known, PRODUCERS_MOVED.known + 1);
}

#[test]
fn an_old_leaders_batches_do_not_expire_by_the_clock_of_the_shard_that_they_move_to() {
    let mut source = with_scans();
    assert!(takes(&mut source, 7, 0));
    source.leader_changed();
    assert!((1..=5).all(|first| takes(&mut source, 7, first)));
    source.cut(LogIndex(1), Duration::from_secs(1));

    let mut target = moved(&source, Ledger { uptime: Uptime(1_000_000), ..Ledger::default() });
    target.cut(LogIndex(1), Duration::from_secs(1));
    assert_eq!(duplicate_of(&mut target, 0), Some(Offset(0)));
}
