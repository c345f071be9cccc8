//! A ledger that is still at cluster version 4.

use super::moves::tell_to_leave;
use super::*;
use crate::MoveStage;
use crate::version_4::PRODUCERS_MOVED;

pub(super) fn with_scans() -> Ledger {
    let (start, floor, placement_epoch) = Default::default();
    let partitions = vec![PartitionAssignment { id: SCANS, start, floor, placement_epoch }];
    let mut ledger = Ledger::default();
    ledger.adopt(ShardAssignment {
        writable: true,
        partitions,
        has_producer_table: false,
        ..assignment(1, &[0])
    });
    ledger
}

#[test]
fn an_upgrade_keeps_the_rows_that_are_known_evicted_and_of_earlier_leaders() {
    let mut ledger = with_scans();
    flood(&mut ledger, SCANS, 100..160);
    assert!(takes(&mut ledger, 7, 0));
    ledger.leader_changed();
    assert!((1..9).all(|first| takes(&mut ledger, 7, first)) && ledger.evicted_rows > 40);
    let moved = moved(&ledger, Ledger { has_producer_table: true, ..Ledger::default() });
    ledger.leave_version_4();
    for mut ledger in [read_back(&ledger), read_back(&moved)] {
        assert_eq!((ledger.census.rows(), duplicate_of(&mut ledger, 0)), (61, Some(Offset(60))));
        assert!((100..160).all(|producer| !takes(&mut ledger, producer, 0)));
        assert!(takes(&mut ledger, 7, 9));
    }
}

#[test]
fn the_producers_that_were_seen_longest_ago_are_forgotten_first() {
    let mut ledger = with_scans();
    assert!((1..=4).all(|producer| takes(&mut ledger, producer, 0)));
    assert!(takes(&mut ledger, 1, 1));
    ledger.evict_producers(&ledger.plan_eviction(2), 0);
    let known = [(1, 2), (2, 1), (3, 1), (4, 1)].map(|(id, next)| takes(&mut ledger, id, next));
    assert_eq!(known, [true, false, false, true]);
}

#[test]
fn a_producer_is_forgotten_after_a_day_of_silence_and_no_sooner() {
    let mut ledger = with_scans();
    for hour in 1..=60 {
        assert!(takes(&mut ledger, hour, 0));
        ledger.cut(LogIndex(hour), Duration::from_secs(3600));
        assert_eq!(ledger.producer_rows.known as u64, hour.min(24));
    }
}

#[test]
fn fractions_of_a_second_add_up_to_uptime() {
    let mut ledger = with_scans();
    (1..=4).for_each(|cut| drop(ledger.cut(LogIndex(cut), Duration::from_millis(300))));
    assert_eq!(ledger.clock.now, Uptime(1));
}

#[test]
fn evicting_one_kind_of_row_spares_those_of_the_other_that_came_since_it_was_planned() {
    let mut ledger = with_scans();
    assert!((1..=20).all(|producer| takes(&mut ledger, producer, 0)));
    ledger.leader_changed();
    let plan = ledger.plan_eviction(16);
    assert!((1..=5).all(|first| takes(&mut ledger, 7, first)));
    ledger.evict_producers(&plan, 0);
    assert_eq!(ledger.producer_rows, Rows { known: 15, temporary: 1 });
    assert_eq!(duplicate_of(&mut ledger, 0), Some(Offset(6)));
}

/// The clock moves only at a cut, so behind a long `seal.interval` or an outage of the bucket it leaps.
#[test]
fn a_long_range_does_not_make_a_batch_at_its_end_too_old_to_be_retried() {
    let long = Duration::from_secs(1800);
    let mut ledger = with_scans();
    assert!(takes(&mut ledger, 7, 0));
    ledger.cut(LogIndex(1), long);
    ledger.leader_changed();
    assert!((1..=5).all(|first| takes(&mut ledger, 7, first)));
    assert_eq!(duplicate_of(&mut ledger, 0), Some(Offset(0)));

    // A partition can arrive at the end of such a range.
    let mut target = moved(&ledger, Ledger::default());
    assert!((6..=10).all(|first| takes(&mut target, 7, first)));
    target.cut(LogIndex(1), long);
    assert_eq!(duplicate_of(&mut target, 5), Some(Offset(5)));
}

/// The shard never knows more producers than its bound of 16. A small log sets no rows aside.
#[test]
fn a_retry_after_a_disaster_is_stored_once_though_the_other_producers_come_back_first() {
    for (last, evicted_per_known) in [(18, 5), (18, 0), (22, 0)] {
        let mut ledger = with_scans();
        assert!((7..=last).all(|producer| takes(&mut ledger, producer, 0)));
        ledger.skip_a_hole([(SCANS, Offset(last - 6))].into_iter());
        for is_let_in in [false, false, true] {
            assert!((8..=last).all(|producer| takes(&mut ledger, producer, 1) == is_let_in));
            ledger.evict_producers(&ledger.plan_eviction(16), evicted_per_known);
            assert_eq!(duplicate_of(&mut ledger, 0), Some(Offset(0)), "it is stored twice");
        }
    }
}

/// Its rows of an earlier leader and the gaps are more than it may hold, so the oldest give way.
fn evicted_after_a_change_of_leader_and_a_disaster(saved_from: u64, per_known: u8) -> Ledger {
    let mut ledger = with_scans();
    assert!((7..=22).all(|producer| takes(&mut ledger, producer, 0)));
    ledger.leader_changed();
    assert!((8..=22).all(|producer| takes(&mut ledger, producer, 1)));
    ledger.skip_a_hole([(SCANS, Offset(saved_from))].into_iter());
    assert!((8..=22).all(|producer| !takes(&mut ledger, producer, 2)));
    ledger.evict_producers(&ledger.plan_eviction(16), per_known);
    read_back(&ledger)
}

#[test]
fn a_retry_after_a_disaster_is_stored_once_if_the_leader_had_changed_and_its_row_gives_way() {
    for (saved_from, base) in [(31, Offset(0)), (0, Offset(UNSEALED_OFFSET_LIMIT))] {
        let mut ledger = evicted_after_a_change_of_leader_and_a_disaster(saved_from, 5);
        assert_eq!(duplicate_of(&mut ledger, 0), Some(base), "it is stored twice");
        assert_eq!(ledger.producer_rows, Rows { known: 0, temporary: 30 });
    }
}

/// Each of these new producers writes a batch, in a shard with a bound of 16.
fn flood(ledger: &mut Ledger, id: PartitionId, producers: std::ops::Range<u64>) {
    for producer in producers.map(ProducerId) {
        let sequence = Sequence { producer, epoch: 0, first: 0 };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
        ledger.append(id, &batch.strip().header, batch.fingerprint(), UserKey::default());
        ledger.evict_producers(&ledger.plan_eviction(16), 5);
    }
}

#[test]
fn changes_of_leader_and_a_disaster_cost_no_evicted_producer_its_row_though_the_room_is_full() {
    for (changes, has_disaster) in [(3, false), (1, true)] {
        let mut ledger = with_scans();
        flood(&mut ledger, SCANS, 100..300);
        flood(&mut ledger, SCANS, 7..22);
        for first in 1..=changes {
            ledger.leader_changed();
            assert!((8..22).all(|producer| takes(&mut ledger, producer, first)));
            ledger.evict_producers(&ledger.plan_eviction(16), 5);
        }
        if has_disaster {
            ledger.skip_a_hole([(SCANS, Offset(229))].into_iter());
            assert!((8..22).all(|producer| !takes(&mut ledger, producer, 2)));
            ledger.evict_producers(&ledger.plan_eviction(16), 5);
        }
        assert!((230..300).all(|producer| !takes(&mut ledger, producer, 0)), "one is stored twice");
    }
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
