mod attempts;
mod contents;

use weir_types::{Fingerprint, Pipelining};

use super::SequenceCheck::{New, Refused};
use super::*;
use crate::producers::format::{pack_table, unpack_table};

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
    clock: Clock,
    census: Census,
    id: u64,
    epoch: i16,
    terms: Terms,
    is_assigned: bool,
}

impl Partition {
    fn send(&mut self, first: i32, count: u32) -> SequenceCheck {
        self.offer(first, Content::new(count, Some(Fingerprint::of([])), None))
    }

    fn offer(&mut self, first: i32, content: Content) -> SequenceCheck {
        let batch = Sequence { producer: ProducerId(self.id), epoch: self.epoch, first };
        let sent = (batch, content, UserKey::default());
        let terms = Terms { is_at_version_7: !self.is_assigned, ..self.terms };
        let check = match self.producers.continue_steadily(
            (batch, content, terms.via),
            Default::default(),
            self.end,
            self.clock,
        ) {
            true => New,
            false => self.producers.admit(sent, self.end, self.clock, &mut self.census, terms),
        };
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
        self.producers.leader_changed(self.end, self.clock.now);
    }

    fn wait(&mut self, seconds: u32) {
        self.clock.advance(Uptime(self.clock.now.0 + seconds));
    }

    fn restart(&mut self) {
        let packed = pack_table(&self.producers, self.clock.horizon);
        self.census = Census::default();
        self.producers = unpack_table(packed, Table::default(), &mut self.census).unwrap();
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
    assert_eq!(partition.census.bytes(), 86, "only its last five batches are left");
}

/// A producer writes once a second under a new leader, whose first batch comes so many seconds after the old one's last.
fn check_that_restarts_change_no_row(failover: u32) {
    let mut replicas = [(); 2].map(|()| Partition::default());
    for replica in &mut replicas {
        replica.write(0..10);
        replica.change_leader();
        replica.wait(failover);
    }
    for next in 10..4 * RETRIES_LAST.cast_signed() {
        if next % 100 == 0 {
            replicas[1].restart();
        }
        let [steady, restarted] = replicas.each_mut().map(|replica| {
            replica.write(next..next + 1);
            replica.wait(1);
            (replica.send(9, 1), pack_table(&replica.producers, replica.clock.horizon))
        });
        assert_eq!(steady, restarted, "after batch {next}");
    }
}

#[test]
fn a_replica_that_restarts_forgets_an_earlier_leaders_batches_when_the_others_do() {
    check_that_restarts_change_no_row(0);
}

#[test]
fn an_unknown_producer_begins_at_the_lowest_batch_that_it_sends_again() {
    let mut partition = Partition::default();
    assert_eq!(partition.hears([7, 8, 9, 7, 8, 9]), [UNKNOWN, UNKNOWN, UNKNOWN, New, New, New]);
    assert_eq!(partition.census.rows(), 1);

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
        partition.producers.passed_over(ProducerId(0), partition.clock, &mut partition.census);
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
    partition.wait(PRODUCER_LIFETIME + 3600);
    assert_eq!(partition.hears([3, 3, 4]), [UNKNOWN, New, New]);
}

#[test]
fn after_a_disaster_a_sealed_batch_is_still_a_duplicate_and_a_later_one_goes_on() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.end = Offset(1 << 32);
    partition.producers.records_lost(partition.end, partition.clock.now);
    assert_eq!(partition.hears([0, 5, 5, 5]), [duplicate(Offset(0)), UNKNOWN, UNKNOWN, New]);
}

#[test]
fn a_batch_that_a_revival_saved_beyond_the_hole_is_a_duplicate_there() {
    let mut partition = Partition::default();
    partition.write(0..3);
    partition.end = partition.end + (1 << 32);
    partition.producers.records_moved(Offset(1), partition.clock.now, &mut partition.census);
    partition.change_leader();
    let first_copies = [0, (1 << 32) + 1, (1 << 32) + 2].map(|at| duplicate(Offset(at)));
    assert_eq!(partition.hears([0, 1, 2]), first_copies);
}

#[test]
fn a_row_keeps_a_batch_once_however_many_leaders_it_was_among_the_last_five_under() {
    let mut partition = Partition::default();
    partition.write(0..5);
    for first in 5..37 {
        partition.change_leader();
        partition.write(first..first + 1);
    }
    partition.restart();
    assert_eq!(partition.census.earlier_weight(), 6 + 31 * 2);
    (0..37).for_each(|first| assert_eq!(partition.send(first, 1), duplicate(Offset(first as u64))));
}

#[test]
fn each_user_of_an_old_id_goes_on_from_its_row_and_disturbs_no_other() {
    let mut partition = Partition { id: 7, ..Partition::default() };
    partition.write(0..3);
    let [van, other] = ["van", "other"].map(|user| ProducerId(7).adopted_by(user).0);
    (partition.id, partition.epoch) = (other, 9);
    partition.write(0..1);
    (partition.id, partition.epoch) = (van, 0);
    assert_eq!(partition.hears([2, 3, 2]), [duplicate(Offset(2)), New, duplicate(Offset(2))]);
}
