mod attempts;
mod contents;
mod evicted;

use weir_types::Fingerprint;

use super::SequenceCheck::{New, Refused};
use super::*;

const UNKNOWN: SequenceCheck = Refused(Refusal::UnknownProducer);
const OVERTAKING: SequenceCheck = Refused(Refusal::Overtaking);
const OUT_OF_ORDER: SequenceCheck = Refused(Refusal::OutOfOrder);
const STALE: SequenceCheck = Refused(Refusal::StaleSequence);

fn duplicate(base: Offset) -> SequenceCheck {
    SequenceCheck::Duplicate(base, 0)
}

/// A partition, and the producer that is writing to it.
#[derive(Default)]
struct Partition {
    producers: Producers,
    end: Offset,
    now: Uptime,
    id: u64,
    epoch: i16,
}

impl Partition {
    fn send(&mut self, first: i32, count: u32) -> SequenceCheck {
        self.offer(first, Content::new(count, Some(Fingerprint::of([])), None))
    }

    fn offer(&mut self, first: i32, content: Content) -> SequenceCheck {
        let batch = Sequence { producer: ProducerId(self.id), epoch: self.epoch, first };
        let mut rows = self.producers.rows();
        let check = self.producers.admit(batch, content, self.end, self.now, &mut rows);
        assert_eq!(rows, self.producers.rows());
        self.end = self.end + if check == New { content.count.into() } else { 0 };
        check
    }

    /// Sends batches of one record.
    fn hears<const N: usize>(&mut self, firsts: [i32; N]) -> [SequenceCheck; N] {
        firsts.map(|first| self.send(first, 1))
    }

    fn write(&mut self, firsts: std::ops::Range<i32>) {
        firsts.for_each(|first| assert_eq!(self.send(first, 1), New));
    }

    fn change_leader(&mut self) {
        self.producers.leader_changed(self.end);
        self.wait(0);
    }

    fn wait(&mut self, seconds: u32) {
        self.now.0 += seconds;
        self.producers.expire(self.now);
    }
}

#[test]
fn under_one_leader_only_an_exact_repeat_of_the_last_five_batches_is_a_duplicate() {
    let mut partition = Partition::default();
    for batch in 0..6 {
        assert_eq!(partition.send(batch * 2, 2), New);
    }
    assert_eq!(partition.send(2, 2), duplicate(Offset(2)));
    assert_eq!(partition.send(0, 2), STALE);
    assert_eq!(partition.send(10, 1), STALE);
    assert_eq!(partition.send(13, 1), OUT_OF_ORDER);
}

#[test]
fn each_new_epoch_of_a_known_producer_starts_at_sequence_zero() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.epoch = 1;
    assert_eq!(partition.hears([1, 1, 1, 0]), [OUT_OF_ORDER, OUT_OF_ORDER, OUT_OF_ORDER, New]);
    partition.epoch = 0;
    assert_eq!(partition.send(1, 1), Refused(Refusal::StaleProducerEpoch));
}

#[test]
fn sequence_numbers_wrap() {
    let mut partition = Partition::default();
    assert_eq!(partition.send(0, i32::MAX as u32), New);
    assert_eq!(partition.send(i32::MAX, 3), New);
    assert_eq!(partition.send(i32::MAX, 3), duplicate(Offset(i32::MAX as u64)));
    assert_eq!(partition.send(2, 1), New);
}

#[test]
fn each_of_the_last_five_is_answered_with_its_own_offset_however_far_apart_they_lie() {
    let batches = [(0, 3, 5), (3, 1, 9), (4, 700, 1 << 31), (704, 2, 1 << 32), (706, 1, 3 << 31)];
    let mut partition = Partition::default();
    let mut send = |(first, count, base)| {
        partition.end = Offset(base);
        partition.send(first, count)
    };
    assert_eq!(batches.map(&mut send), [New; 5]);
    let again = batches.map(|(first, count, _)| send((first, count, 1 << 40)));
    assert_eq!(again, batches.map(|(_, _, base)| duplicate(Offset(base))));

    // Too far to remember. The one before is then refused, and never given a wrong offset.
    assert_eq!(send((707, 1, 1 << 40)), New);
    assert_eq!(send((706, 1, 1 << 41)), STALE);
    assert_eq!(size_of::<(ProducerId, Producer)>(), 104);
}

#[test]
fn the_last_five_under_each_of_several_leaders_are_duplicates_for_ten_minutes() {
    let mut partition = Partition::default();
    for leader in 0..4 {
        partition.write(leader * 10..leader * 10 + 10);
        partition.change_leader();
        partition.change_leader();
    }
    partition.wait(RETRIES_LAST);
    for first in 0..40 {
        let expected = if first % 10 < 5 { STALE } else { duplicate(Offset(first as u64)) };
        assert_eq!(partition.send(first, 1), expected, "batch {first}");
    }
    assert_eq!(partition.send(9, 2), STALE, "another batch with the same sequence number");

    partition.wait(1);
    partition.write(40..41);
    assert_eq!(partition.send(9, 1), STALE);
    assert_eq!(partition.producers.rows(), Rows { known: 1, temporary: 0 });
}

#[test]
fn an_unknown_producer_begins_at_the_lowest_batch_that_it_sends_again() {
    let mut partition = Partition::default();
    assert_eq!(partition.hears([7, 8, 9, 7, 8, 9]), [UNKNOWN, UNKNOWN, UNKNOWN, New, New, New]);
    assert_eq!(partition.producers.rows(), Rows { known: 1, temporary: 0 });

    partition.id += 1;
    assert_eq!(partition.hears([8, 9, 7, 8, 9]), [UNKNOWN; 5], "7 was elsewhere at first");
    assert_eq!(partition.hears([7, 8, 9]), [New; 3]);

    partition.id += 1;
    assert_eq!(partition.hears([7, 8]), [UNKNOWN; 2]);
    assert_eq!(partition.hears([8; 20]), [UNKNOWN; 20], "these may be late copies");
    assert_eq!(partition.hears([8, 8]), [UNKNOWN, New], "7 was given up");
}

#[test]
fn a_new_producers_first_batch_is_not_overtaken_while_it_is_at_an_old_leader() {
    let mut partition = Partition::default();
    for _ in 0..3 {
        partition.change_leader();
        assert_eq!(partition.hears([1, 2, 1, 2]), [UNKNOWN; 4]);
    }
    partition.write(0..3);
}

#[test]
fn attempts_count_for_nothing_once_another_batch_of_the_producer_was_passed_over() {
    let mut partition = Partition::default();
    for _ in 0..3 {
        partition.producers.passed_over(ProducerId(0), &mut partition.producers.rows());
        assert_eq!(partition.send(8, 1), UNKNOWN);
    }
}

#[test]
fn a_new_leader_calls_a_gap_out_of_order_only_when_nothing_comes_to_fill_it() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.change_leader();
    assert_eq!(partition.hears([2, 3, 2, 3]), [OVERTAKING; 4]);
    partition.write(1..3);
    assert_eq!(partition.hears([4, 4, 4]), [OVERTAKING, OVERTAKING, OUT_OF_ORDER]);
    partition.write(3..6);
    assert_eq!(partition.send(7, 1), OUT_OF_ORDER, "it has written five batches here");
}

#[test]
fn a_producer_goes_on_after_a_days_silence() {
    let mut partition = Partition::default();
    partition.write(0..3);
    partition.wait(PRODUCER_LIFETIME + 1);
    assert_eq!(partition.hears([3, 3, 4]), [UNKNOWN, New, New]);
}

#[test]
fn after_a_disaster_a_sealed_batch_is_still_a_duplicate_and_a_later_one_goes_on() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.end = Offset(1 << 32);
    partition.producers.records_lost(partition.end);
    assert_eq!(partition.hears([0, 5, 5, 5]), [duplicate(Offset(0)), UNKNOWN, UNKNOWN, New]);
}

#[test]
fn a_batch_that_a_revival_saved_beyond_the_hole_is_a_duplicate_there() {
    let mut partition = Partition::default();
    partition.write(0..3);
    partition.end = partition.end + (1 << 32);
    partition.producers.records_moved(Offset(1), partition.end);
    partition.change_leader();
    let first_copies = [0, (1 << 32) + 1, (1 << 32) + 2].map(|at| duplicate(Offset(at)));
    assert_eq!(partition.hears([0, 1, 2]), first_copies);
}

#[test]
fn eviction_takes_the_rows_that_were_used_longest_ago_and_bounds_each_kind_apart() {
    let mut partition = Partition::default();
    for (ids, firsts) in [([1, 2, 3, 4], 0..1), ([4, 1, 3, 2], 1..6)] {
        partition.change_leader();
        for id in ids {
            partition.id = id;
            partition.write(firsts.clone());
        }
    }
    let most = Rows { known: 2, temporary: 3 };
    partition.producers.keep_only(most);
    assert_eq!(partition.producers.rows(), most);
    let mut hears = |id, first| {
        partition.id = id;
        partition.send(first, 1)
    };
    assert_eq!([1, 2, 3, 4].map(|id| hears(id, 6)), [UNKNOWN, New, New, UNKNOWN]);
    assert_eq!([2, 3, 4].map(|id| hears(id, 0)), [1, 2, 3].map(|at| duplicate(Offset(at))));
}

/// Evicting the least recent would drop each one's first attempt just before its second.
#[test]
fn more_unknown_producers_than_there_is_room_to_watch_all_get_through_in_turn() {
    let most = Rows { known: 10, temporary: 10 };
    let mut partition = Partition::default();
    let mut waiting = Vec::from_iter(0..50);
    for _ in 0..20 {
        waiting.retain(|&id| {
            // Others write meanwhile.
            (partition.id, partition.end) = (id, partition.end.next());
            let is_refused = partition.send(7, 1) == UNKNOWN;
            partition.producers.keep_only(most);
            assert!(partition.producers.rows().temporary <= most.temporary);
            is_refused
        });
    }
    assert!(waiting.is_empty(), "{waiting:?}");
}

#[test]
fn unknown_producers_that_never_return_do_not_keep_a_later_one_out() {
    let mut partition = Partition::default();
    for id in 0..50 {
        (partition.id, partition.end) = (id, partition.end.next());
        assert_eq!(partition.send(7, 1), UNKNOWN);
        partition.producers.keep_only(Rows { known: 10, temporary: 10 });
    }
    assert_eq!(partition.send(7, 1), New);
}
