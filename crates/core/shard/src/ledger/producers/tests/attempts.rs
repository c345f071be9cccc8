//! When the attempts at a batch that skips ahead stop adding up, and how long their rows last.

use super::*;

#[test]
fn attempts_in_one_epoch_do_not_count_for_the_next() {
    let mut partition = Partition::default();
    assert_eq!(partition.hears([5]), [UNKNOWN]);
    partition.epoch = 1;
    assert_eq!(partition.hears([5, 5]), [UNKNOWN, New]);
}

#[test]
fn copies_from_abandoned_connections_do_not_overtake_an_unknown_producers_oldest_batch() {
    let mut partition = Partition::default();
    assert_eq!(partition.hears([5, 6, 7, 8, 7, 8, 7, 6, 6]), [UNKNOWN; 9]);
    assert_eq!(partition.hears([5, 6, 7]), [New; 3]);
}

#[test]
fn attempts_are_counted_afresh_once_a_missing_batch_has_come() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.change_leader();
    partition.write(1..2);
    assert_eq!(partition.hears([4, 4, 2]), [OVERTAKING, OVERTAKING, New]);
    assert_eq!(partition.hears([4, 4, 4]), [OVERTAKING, OVERTAKING, OUT_OF_ORDER]);
}

#[test]
fn a_gap_that_has_closed_costs_an_evicted_producer_no_retries() {
    let mut partition = Partition::default();
    partition.change_leader();
    partition.write(0..1);
    assert_eq!(partition.hears([2, 1, 2]), [OVERTAKING, New, New]);
    partition.producers.keep_only(Rows { known: 0, temporary: 10 });
    assert_eq!(partition.hears([3, 3, 3]), [UNKNOWN, UNKNOWN, New]);
}

#[test]
fn before_version_4_a_gap_that_has_closed_keeps_its_row() {
    let mut partition = Partition::default();
    partition.change_leader();
    let checks = [0, 2, 1].map(|first| partition.offer(first, Content::new(1, None, None)));
    assert_eq!((checks, partition.producers.gaps.len()), ([New, OVERTAKING, New], 1));
}

#[test]
fn an_attempt_takes_a_row_until_no_client_can_still_be_retrying() {
    let mut partition = Partition::default();
    assert_eq!(partition.hears([5]), [UNKNOWN]);
    partition.wait(600);
    assert_eq!(partition.producers.rows().temporary, 1);
    partition.wait(1);
    assert_eq!(partition.producers.rows().temporary, 0);
}

#[test]
fn attempts_and_an_old_leaders_batches_share_one_bound() {
    let mut partition = Partition::default();
    partition.write(0..1);
    partition.change_leader();
    partition.write(1..2);
    partition.id = 1;
    assert_eq!(partition.hears([5]), [UNKNOWN]);
    partition.producers.keep_only(Rows { known: 1, temporary: 1 });
    let mut rows = partition.producers.rows();
    assert_eq!(rows, Rows { known: 1, temporary: 1 });

    partition.producers.passed_over(ProducerId(1), &mut rows);
    assert_eq!(rows, Rows { known: 1, temporary: 0 });
}

#[test]
fn a_producer_that_has_sent_this_leader_few_batches_may_have_more_with_the_old_one() {
    let mut partition = Partition::default();
    partition.change_leader();
    partition.write(0..1);
    assert_eq!(partition.hears([3]), [OVERTAKING]);
}
