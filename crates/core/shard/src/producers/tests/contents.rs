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
    assert_eq!([partition.says(6, "c"), partition.says(9, "d"), partition.says(2, "e")], [New; 3]);
}

#[test]
fn a_producer_that_reuses_sequences_and_has_skipped_ahead_has_no_batch_taken_for_a_retry() {
    for changes_leader in [false, true] {
        let mut partition = Partition::of(Pipelining::ReusesSequences);
        assert_eq!(partition.says(0, "a"), New);
        if changes_leader {
            partition.change_leader();
        }
        // Batch 1 is at another broker. When it fails, the next has the numbers of the last.
        assert_eq!([2, 3].map(|first| partition.says(first, "a")), [New; 2]);
        partition.change_leader();
        partition.wait(RETRIES_LAST + 1);
        partition.restart();
        assert_eq!([3, 3, 4, 4].map(|first| partition.says(first, "a")), [New; 4]);
    }
}

#[test]
fn a_producer_that_skipped_ahead_long_ago_has_its_retries_known_again() {
    let mut partition = Partition::of(Pipelining::ReusesSequences);
    assert_eq!([0, 2].map(|first| partition.says(first, "a")), [New; 2]);
    for first in 3..10 {
        assert_eq!([first - 1, first].map(|first| partition.says(first, "a")), [New; 2]);
        partition.wait(RETRIES_LAST);
    }
    partition.wait(1);
    let end = partition.end;
    assert_eq!([10, 10].map(|first| partition.says(first, "a")), [New, duplicate(end)]);

    assert_eq!([12, 12].map(|first| partition.says(first, "a")), [New; 2], "it has skipped again");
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
