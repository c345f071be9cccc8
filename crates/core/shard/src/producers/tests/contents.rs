//! What a batch's records and its producer's id change about its fate.

use weir_types::{Reuse, Timestamp};

use super::*;

const IN_DOUBT: SequenceCheck = Refused(Refusal::MayBeNoRetry);

impl Partition {
    fn of(pipelining: Pipelining) -> Self {
        Self { id: ProducerId(7).issue(pipelining, None).0, ..Self::default() }
    }

    fn says(&mut self, first: i32, word: &str) -> SequenceCheck {
        let reuses = ProducerId(self.id).pipelining() == Pipelining::ReusesSequences;
        self.says_with(reuses.then_some(Reuse::Possible), first, word)
    }

    fn says_with(&mut self, reuse: Option<Reuse>, first: i32, word: &str) -> SequenceCheck {
        let fingerprint = Fingerprint::of([word.as_bytes()]).noting(reuse);
        self.offer(first, Content::new(1, Some(fingerprint), None))
    }

    fn says_as_before_version_4(&mut self, first: i32) -> SequenceCheck {
        self.offer(first, Content::new(1, None, None))
    }
}

#[test]
fn other_records_under_the_same_sequence_are_no_duplicate_under_any_leader() {
    for pipelining in [Pipelining::Several, Pipelining::OneAtATime] {
        let mut partition = Partition::of(pipelining);
        assert_eq!([partition.says(0, "a"), partition.says(0, "b")], [New, STALE]);
        partition.change_leader();
        partition.write(1..7);
        assert_eq!([partition.says(0, "a"), partition.says(0, "b")], [duplicate(Offset(0)), STALE]);
    }
}

#[test]
fn a_producer_that_reuses_sequences_has_its_other_records_stored() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    assert_eq!([partition.says(5, "a"), partition.says(5, "a")], [New, duplicate(Offset(0))]);
    assert_eq!([partition.says(5, "b"), partition.says(5, "b")], [New, duplicate(Offset(1))]);
}

#[test]
fn a_producer_that_reuses_sequences_may_reuse_only_those_of_its_last_five_batches() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    (0..10).for_each(|first| assert_eq!(partition.says(first, "a"), New));
    assert_eq!([11, 4].map(|first| partition.says(first, "b")), [OUT_OF_ORDER, STALE]);
    assert_eq!([9, 5].map(|first| partition.says(first, "b")), [New; 2]);
    assert_eq!(partition.says(4, "b"), STALE);
}

#[test]
fn a_gap_is_measured_from_the_highest_number_stored_also_after_a_checkpoint() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    (0..10).for_each(|first| assert_eq!(partition.says(first, "a"), New));
    assert_eq!([5, 6].map(|first| partition.says(first, "late")), [New; 2]);
    partition.restart();
    assert_eq!(
        [11, 10, 12, 11].map(|it| partition.says(it, "b")),
        [OUT_OF_ORDER, New, OUT_OF_ORDER, New]
    );
    assert_eq!(partition.says(11, "b"), duplicate(Offset(13)), "its retries are still known");
}

#[test]
fn a_send_that_overtakes_one_at_the_old_leader_waits_until_that_has_failed() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    assert_eq!(partition.says(0, "a"), New);
    partition.change_leader();
    assert_eq!([2; 9].map(|first| partition.says(first, "a")), [OVERTAKING; 9]);
    partition.wait(RETRIES_LAST + 1);
    assert_eq!([2, 1].map(|first| partition.says(first, "a")), [OUT_OF_ORDER, New]);
}

#[test]
fn the_numbers_of_a_large_batch_that_fails_late_at_the_old_leader_may_be_reused() {
    for is_known in [true, false] {
        let mut partition = Partition::of(Pipelining::ReusesSequences);
        let fingerprint = Some(Fingerprint::of([]).noting(Some(Reuse::Possible)));
        assert!(!is_known || partition.offer(0, Content::new(100, fingerprint, None)) == New);
        partition.change_leader();
        let since = if is_known { 20 } else { 2 };
        (100..100 + since).for_each(|first| assert_eq!(partition.says(first, "a"), New));
        assert_eq!(partition.says(since, "b"), New);
    }
}

#[test]
fn kafkajs_may_leave_the_very_last_number_out() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    assert_eq!([i32::MAX - 1, 0, 1].map(|first| partition.says(first, "a")), [New; 3]);
}

#[test]
fn at_version_6_any_gap_is_stored_and_its_like_batches_are_in_doubt_at_version_7() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    partition.is_assigned = true;
    // Batch 1 is at another broker. When it fails, the next has the numbers of the last.
    assert_eq!([0, 2, 3, 3].map(|first| partition.says(first, "a")), [New; 4]);
    partition.restart();
    partition.is_assigned = false;
    assert_eq!([3, 4, 4].map(|it| partition.says(it, "a")), [IN_DOUBT, New, duplicate(Offset(4))]);
}

#[test]
fn in_a_transaction_no_number_is_used_twice() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    partition.terms.in_transaction = true;
    assert_eq!([partition.says(0, "late"), partition.says(0, "own")], [New, STALE]);
    assert_eq!(
        [partition.says(0, "late"), partition.says(2, "b")],
        [duplicate(Offset(0)), OUT_OF_ORDER]
    );
    partition.epoch = 1;
    assert_eq!([1, 0].map(|first| partition.says(first, "a")), [OUT_OF_ORDER, New]);
}

#[test]
fn a_transactions_batch_is_in_doubt_only_if_one_before_it_may_be_at_another_leader() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    partition.terms.in_transaction = true;
    let is_retry_known = |it: &mut Partition, first, is_the_first| {
        let batch = Sequence { producer: ProducerId(it.id), epoch: it.epoch, first };
        let is_in_vain =
            it.producers.is_doubted_in_vain((batch, it.terms.via), is_the_first, it.clock);
        assert_eq!(it.says(first, "a"), New);
        if is_in_vain {
            it.producers.lift_doubt(batch.producer, it.clock, &mut it.census);
        }
        it.says(first, "a") != IN_DOUBT
    };
    let it = &mut partition;
    it.change_leader();
    assert!(is_retry_known(it, 0, true) && is_retry_known(it, 1, false));
    it.change_leader();
    assert!(!is_retry_known(it, 2, false) && !is_retry_known(it, 3, false));
    assert!(is_retry_known(it, 4, true) && is_retry_known(it, 5, false));

    // An abort need not wait for the sends.
    it.producers.aborted(ProducerId(it.id), Offset(4), it.clock, &mut it.census);
    it.change_leader();
    assert!(!is_retry_known(it, 6, true));
    it.producers.records_lost(it.end, it.clock.now);
    assert!(!is_retry_known(it, 9, true), "nothing shows that it skips none");
}

#[test]
fn a_late_copy_of_an_aborted_batch_is_refused_even_after_an_undeletion() {
    use Pipelining::*;
    for pipelining in [Several, OneAtATime, ReusesSequences] {
        let mut partition = Partition::of(pipelining);
        partition.terms.in_transaction = true;
        (0..9).for_each(|first| assert_eq!(partition.says(first, "a"), New));
        let Partition { producers, id, end, clock, census, .. } = &mut partition;
        producers.aborted(ProducerId(*id), Offset(0), *clock, census);
        producers.records_lost(*end, clock.now);
        assert_eq!([0, 8, 8].map(|first| partition.says(first, "a")), [STALE; 3]);
        assert!([9; 3].map(|first| partition.says(first, "b")).contains(&New));
    }
}

#[test]
fn a_transaction_that_has_aborted_nothing_may_begin_at_zero_after_an_undeletion() {
    let mut partition = Partition::of(Pipelining::Several);
    partition.terms.in_transaction = true;
    assert_eq!(partition.says(0, "a"), New);
    partition.producers.records_lost(partition.end, partition.clock.now);
    assert_eq!(partition.says(0, "b"), New);
}

#[test]
fn acknowledged_numbers_that_come_again_are_a_retry_only_if_no_other_leader_can_have_a_batch() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    let again = |it: &mut Partition, first| it.says_with(Some(Reuse::OfAcknowledged), first, "a");
    assert_eq!([partition.says(0, "a"), again(&mut partition, 0)], [New, duplicate(Offset(0))]);
    partition.change_leader();
    assert_eq!([partition.says(1, "a"), again(&mut partition, 1)], [New; 2]);
    assert_eq!(partition.says(1, "a"), IN_DOUBT, "it may be a retry on another connection");
}

#[test]
fn a_batch_that_a_new_leader_stored_stays_in_doubt_under_later_ones_and_in_a_checkpoint() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    assert_eq!(partition.says(0, "a"), New);
    partition.change_leader();
    assert_eq!(partition.says(0, "a"), duplicate(Offset(0)), "nothing was in flight before it");
    assert_eq!([1, 2, 2].map(|first| partition.says(first, "a")), [New, New, IN_DOUBT]);
    partition.change_leader();
    partition.wait(RETRIES_LAST + 1);
    partition.restart();
    assert_eq!([1, 2].map(|first| partition.says(first, "a")), [IN_DOUBT; 2]);
    assert_eq!([3, 3].map(|first| partition.says(first, "a")), [New, duplicate(Offset(3))]);
}

#[test]
fn the_first_batch_that_a_new_leader_sees_of_a_producer_stays_in_doubt() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    partition.change_leader();
    assert_eq!([1, 1].map(|first| partition.says(first, "a")), [New, IN_DOUBT]);
}

#[test]
fn a_batch_in_doubt_has_its_retry_known_if_this_leader_saw_its_request_fail() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    let again = |it: &mut Partition| it.says_with(Some(Reuse::OfFailed), 0, "a");
    partition.change_leader();
    assert_eq!([partition.says(0, "a"), again(&mut partition)], [New, duplicate(Offset(0))]);
    partition.change_leader();
    assert_eq!(again(&mut partition), IN_DOUBT);
}

#[test]
#[should_panic(expected = "it is lost")] // A known issue.
fn no_like_batch_is_lost_if_a_retry_was_at_a_broker_that_never_led() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    // The first one's answer is lost, and its retry is at another broker while the second is acknowledged.
    assert_eq!([partition.says(0, "a"), partition.says(1, "b")], [New; 2]);
    // That retry fails. A new send gets the last number, and a new connection.
    assert_ne!(partition.says(1, "b"), duplicate(Offset(1)), "it is lost");
}

#[test]
fn an_unknown_producer_that_sends_one_batch_at_a_time_is_taken_at_once() {
    let mut partition = Partition::of(Pipelining::OneAtATime);
    partition.write(0..1);
    partition.end = Offset(1 << 32);
    partition.producers.records_lost(partition.end, partition.clock.now);
    assert_eq!(partition.hears([0, 5, 6]), [duplicate(Offset(0)), New, New]);
    partition.wait(2 * PRODUCER_LIFETIME);
    partition.change_leader();
    assert_eq!(partition.hears([9, 10]), [New, New]);
}

#[test]
fn before_version_4_neither_ids_nor_records_count() {
    for pipelining in [Pipelining::OneAtATime, Pipelining::ReusesSequences] {
        let mut partition = Partition::of(pipelining);
        let heard = [5, 5, 4].map(|first| partition.says_as_before_version_4(first));
        assert_eq!(heard, [UNKNOWN, New, STALE]);
        assert_eq!(partition.says(5, "a"), duplicate(Offset(0)), "a retry across the upgrade");
    }
}

#[test]
fn a_duplicate_is_told_how_much_earlier_its_first_copy_was_dated() {
    let at = |time| Content::new(1, Some(Fingerprint::of([])), Some(Timestamp(time)));
    let (mut partition, wraps) = (Partition::default(), 400 << 32);
    assert_eq!(partition.offer(0, at(wraps - 100)), New);
    partition.restart();
    assert_eq!(partition.offer(0, at(wraps + 400)), SequenceCheck::Duplicate(Offset(0), 500));
    assert_eq!(partition.offer(0, at(wraps - 130)), SequenceCheck::Duplicate(Offset(0), -30));
}

#[test]
fn an_id_that_claims_to_reuse_sequences_is_judged_strictly_unless_its_batch_confirms_that() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    let mut says = |first, word: &str| {
        let fingerprint = Fingerprint::of([word.as_bytes()]);
        partition.offer(first, Content::new(1, Some(fingerprint), None))
    };
    assert_eq!(says(0, "a"), New);
    assert_eq!(says(5, "b"), Refused(Refusal::OutOfOrder));
    assert_eq!(says(0, "c"), Refused(Refusal::StaleSequence));
}
