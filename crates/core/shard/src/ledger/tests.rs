mod amendments;
mod limits;
mod moves;
mod stand_ins;

use weir_catalog::{MoveRole, PartitionAssignment};
use weir_group::{Committed, GroupChange};
use weir_types::{BatchBuilder, ProducerId, Sequence, Timestamp, UNSEALED_OFFSET_LIMIT};

use super::*;
use crate::StandIn;

fn assignment(version: u64, topics: &[u32]) -> ShardAssignment {
    let topics = topics.iter().copied().map(TopicId).collect();
    ShardAssignment { version: CatalogVersion(version), topics, ..ShardAssignment::default() }
}

#[test]
fn a_late_assignment_forgets_the_offsets_of_a_deleted_topic_but_not_those_of_a_newer_one() {
    let [old, new] = [0, 1].map(|topic| PartitionId::new(TopicId(topic), 0));
    let mut ledger = Ledger::default();
    ledger.adopt(assignment(1, &[0]));
    // The topic is deleted and created again. A commit reaches the log before either assignment.
    let offsets = [old, new].map(|partition| (partition, Committed::default())).into();
    ledger.groups.apply(&GroupChange::Commit {
        group: "g".into(),
        charge: Default::default(),
        from_member: true,
        offsets,
    });

    ledger.adopt(assignment(2, &[]));
    assert!(ledger.groups.offsets("g").map(|(partition, _)| partition).eq([new]));
    ledger.adopt(assignment(3, &[1]));
    ledger.adopt(assignment(4, &[]));
    assert_eq!(ledger.groups.offsets("g").count(), 0);
}

const SCANS: PartitionId = PartitionId { topic: TopicId(0), index: 0 };

fn with_scans() -> Ledger {
    let (start, floor, placement_epoch) = Default::default();
    let partitions = vec![PartitionAssignment { id: SCANS, start, floor, placement_epoch }];
    let mut ledger = Ledger::default();
    ledger.adopt(ShardAssignment { writable: true, partitions, ..assignment(1, &[0]) });
    ledger
}

fn read_back(ledger: &Ledger) -> Ledger {
    format::decode(&format::encode(ledger)).unwrap()
}

fn takes(ledger: &mut Ledger, producer: u64, first: i32) -> bool {
    let sequence = Sequence { producer: ProducerId(producer), epoch: 0, first };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
    matches!(
        ledger.append(SCANS, &batch.strip().header, batch.fingerprint()),
        AppendOutcome::Appended(..)
    )
}

#[test]
fn a_checkpoint_that_is_encoded_late_holds_the_producers_as_they_were_at_its_cut() {
    let mut ledger = with_scans();
    assert!(takes(&mut ledger, 7, 0));
    let checkpoint = crate::LedgerCopy(Box::new(ledger.clone()));
    assert!(takes(&mut ledger, 7, 1) && takes(&mut ledger, 8, 0));

    let mut at_the_cut: Ledger = format::decode(&checkpoint.encode()).unwrap();
    assert_eq!(at_the_cut.producer_rows.known, 1);
    assert!(takes(&mut at_the_cut, 7, 1));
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
fn a_disaster_forgets_the_producers_of_a_partition_that_no_checkpoint_knew_of() {
    let (id, start) = (PartitionId::new(TopicId(0), 0), Offset(0));
    let floor = Offset(UNSEALED_OFFSET_LIMIT);
    let partitions =
        vec![PartitionAssignment { id, start, floor, placement_epoch: PlacementEpoch::default() }];
    let mut ledger = Ledger::default();
    ledger.adopt(ShardAssignment { writable: true, partitions, ..assignment(1, &[0]) });

    let sequence = Sequence { producer: ProducerId(7), epoch: 0, first: 5 };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
    let forgotten = AppendOutcome::Refused(Refusal::UnknownProducer);
    assert_eq!(ledger.append(id, &batch.strip().header, batch.fingerprint()), forgotten);
    assert_eq!(ledger.bounds(id), Some(Bounds { start, end: floor }));
}

#[test]
fn fractions_of_a_second_add_up_to_uptime() {
    let mut ledger = with_scans();
    (1..=4).for_each(|cut| drop(ledger.cut(LogIndex(cut), Duration::from_millis(300))));
    assert_eq!(ledger.uptime, Uptime(1));
}

fn duplicate_of(ledger: &mut Ledger, first: i32) -> Option<Offset> {
    let sequence = Sequence { producer: ProducerId(7), epoch: 0, first };
    let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
    match ledger.append(SCANS, &batch.strip().header, batch.fingerprint()) {
        AppendOutcome::Duplicate(at) => Some(at.base),
        _ => None,
    }
}

fn moved(source: &Ledger, mut target: Ledger) -> Ledger {
    let (from, producers) = source.to_hand_over(SCANS).unwrap();
    let placement_epoch = PlacementEpoch { moves: 1, from, ..PlacementEpoch::default() };
    let partitions = vec![PartitionAssignment {
        id: SCANS,
        start: Offset(0),
        floor: Offset(0),
        placement_epoch,
    }];
    let move_roles = [(SCANS, MoveRole::Arriving(producers))].into();
    target.adopt(ShardAssignment { writable: true, partitions, move_roles, ..assignment(1, &[0]) });
    target
}

#[test]
fn the_batches_that_old_leaders_took_last_are_known_after_a_checkpoint_and_a_move() {
    let mut source = with_scans();
    assert!((0..10).all(|first| takes(&mut source, 7, first)));
    source.leader_changed();
    // The checkpoint is from before the producer's first batch under the new leader.
    let mut source = read_back(&source);
    assert!((10..20).all(|first| takes(&mut source, 7, first)));
    let source = read_back(&source);
    assert_eq!(source.producer_rows, Rows { known: 1, temporary: 1 });

    let mut target = moved(&source, Ledger { uptime: Uptime(1_000_000), ..Ledger::default() });
    assert!((20..30).all(|first| takes(&mut target, 7, first)));
    target.cut(LogIndex(1), Duration::from_secs(60));

    for first in [5, 9, 15, 19] {
        assert_eq!(duplicate_of(&mut target, first), Some(Offset(first as u64)));
    }
}

#[test]
fn attempts_at_a_batch_are_counted_across_a_checkpoint() {
    let mut ledger = with_scans();
    assert!(!takes(&mut ledger, 7, 5));
    assert!(takes(&mut read_back(&ledger), 7, 5));
}

#[test]
fn a_batch_does_not_become_its_producers_first_while_the_one_before_it_is_refused_unjudged() {
    let mut ledger = with_scans();
    for _ in 0..3 {
        ledger.writable = false;
        assert!(!takes(&mut ledger, 7, 0));
        ledger.writable = true;
        assert!(!takes(&mut ledger, 7, 1));
    }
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
fn so_it_is_if_the_leader_had_lately_changed_and_its_row_gives_way() {
    for (saved_from, base) in [(31, Offset(0)), (0, Offset(UNSEALED_OFFSET_LIMIT))] {
        let mut ledger = evicted_after_a_change_of_leader_and_a_disaster(saved_from, 5);
        assert_eq!(duplicate_of(&mut ledger, 0), Some(base), "it is stored twice");
        assert_eq!(ledger.producer_rows, Rows { known: 0, temporary: 30 });
    }
}

#[test]
#[should_panic(expected = "stored twice")] // A known issue.
fn a_retry_after_a_change_of_leader_and_a_disaster_is_stored_once_in_a_small_log() {
    let mut ledger = evicted_after_a_change_of_leader_and_a_disaster(31, 0);
    assert!(!takes(&mut ledger, 7, 0), "it is stored twice");
}

/// Each of these new producers writes a batch, in a shard with a bound of 16.
fn flood(ledger: &mut Ledger, id: PartitionId, producers: std::ops::Range<u64>) {
    for producer in producers.map(ProducerId) {
        let sequence = Sequence { producer, epoch: 0, first: 0 };
        let batch = BatchBuilder::default().sequence(sequence).record(Timestamp(1), b"").build();
        ledger.append(id, &batch.strip().header, batch.fingerprint());
        ledger.evict_producers(&ledger.plan_eviction(16), 5);
    }
}

/// All of them were evicted before the batch came.
#[test]
#[should_panic(expected = "stored twice")] // A known issue.
fn a_retry_after_a_change_of_leader_and_a_disaster_is_stored_once_though_many_were_evicted() {
    let [in_the_control, is_stored] = [0, 200].map(|others| {
        let mut ledger = with_scans();
        flood(&mut ledger, SCANS, 100..100 + others);
        flood(&mut ledger, SCANS, 7..22);
        ledger.leader_changed();
        assert!((8..22).all(|producer| takes(&mut ledger, producer, 1)));
        ledger.skip_a_hole([(SCANS, Offset(others + 29))].into_iter());
        assert!((8..22).all(|producer| !takes(&mut ledger, producer, 2)));
        ledger.evict_producers(&ledger.plan_eviction(16), 5);
        takes(&mut ledger, 7, 0)
    });
    assert!(!in_the_control);
    assert!(!is_stored, "it is stored twice");
}

/// To drop the oldest rows first cures the test above, and breaks this one.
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
#[should_panic(expected = "too many are set aside")] // A known issue.
fn evicted_rows_stay_within_their_bound_if_producers_go_to_another_partition_after_a_disaster() {
    let [in_the_control, set_aside] = [false, true].map(|has_disaster| {
        let (start, floor, placement_epoch) = Default::default();
        let ids = [SCANS, PartitionId { index: 1, ..SCANS }];
        let partitions = ids.map(|id| PartitionAssignment { id, start, floor, placement_epoch });
        let partitions = partitions.into();
        let mut ledger = Ledger::default();
        ledger.adopt(ShardAssignment { writable: true, partitions, ..assignment(1, &[0]) });
        flood(&mut ledger, ids[0], 0..200);
        if has_disaster {
            ledger.skip_a_hole([(SCANS, Offset(200))].into_iter());
        }
        flood(&mut ledger, ids[1], 200..400);
        ledger.evicted_rows
    });
    assert!(in_the_control <= 5 * 16);
    assert!(set_aside <= 5 * 16, "too many are set aside: {set_aside}");
}
