//! A partition's departure for another shard, and what its producers take along.

use weir_catalog::MoveId;

use super::outgoing_moves::MoveStage;
use super::*;

pub(super) fn tell_to_leave(ledger: &mut Ledger, version: u64, sealed: u64) {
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
    ledger.freeze(LogIndex(5));
    assert!(!takes(&mut ledger, 7, 0));
    ledger.outgoing_moves.thaw();
    assert!(takes(&mut ledger, 7, 0));

    ledger.freeze(LogIndex(9));
    tell_to_leave(&mut ledger, 3, 9);
    ledger.outgoing_moves.thaw();
    assert!(ledger.outgoing_moves.stages().eq([MoveStage::Final]));
    assert!(!takes(&mut ledger, 7, 1));
}

#[test]
fn an_old_leaders_batches_do_not_expire_by_the_clock_of_the_shard_that_they_move_to() {
    let mut source = with_scans();
    assert!(takes(&mut source, 7, 0));
    source.leader_changed();
    assert!((1..=5).all(|first| takes(&mut source, 7, first)));
    source.cut(LogIndex(1), Duration::from_secs(1));

    let mut target = moved(
        &source,
        Ledger { clock: Clock { now: Uptime(1_000_000), ..Clock::default() }, ..Ledger::default() },
    );
    target.cut(LogIndex(1), Duration::from_secs(1));
    assert_eq!(duplicate_of(&mut target, 0), Some(Offset(0)));
}

#[test]
fn a_partition_takes_any_number_of_producers_along_and_judges_no_batch_until_all_have_come() {
    let mut source = with_scans();
    assert!((0..100_000).all(|producer| takes(&mut source, producer, 0)));
    let (mut target, chunks) = handed_over(&source, Ledger::default());
    for (at, part) in chunks.chunks(500).enumerate() {
        assert!(!takes(&mut target, 1 << 40, 0) && target.arriving.contains(&SCANS));
        // The leader changes, and the next one proposes the same part.
        for _ in 0..2 {
            target.take_chunks(SCANS, 1, (chunks.len() - 500 * at) as u32, part);
            target = read_back(&target);
        }
    }
    assert!(target.arriving.is_empty());
    assert!((0..100_000).all(|it| !takes(&mut target, it, 0) && takes(&mut target, it, 1)));
}

#[test]
fn a_row_keeps_its_age_when_it_moves() {
    let mut source = with_scans();
    for (producer, now) in [(7, 1000), (8, 1500)] {
        source.clock.advance(Uptime(now));
        assert!(takes(&mut source, producer, 0));
    }
    let at = |now| Clock { now: Uptime(now), ..Clock::default() };
    let mut target = moved(&source, Ledger { clock: at(9000), ..Ledger::default() });
    target.clock.set(Clock { horizon: Uptime(u32::MAX), ..at(9600) });
    assert_eq!([7, 8].map(|producer| takes(&mut target, producer, 0)), [true, false]);
}
