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
fn an_attempt_counts_until_no_client_can_still_be_retrying() {
    for (seconds, heard) in [(600, New), (601, UNKNOWN)] {
        let mut partition = Partition::default();
        assert_eq!(partition.hears([5]), [UNKNOWN]);
        partition.wait(seconds);
        assert_eq!(partition.hears([5]), [heard]);
    }
}

#[test]
fn a_producer_that_has_sent_this_leader_few_batches_may_have_more_with_the_old_one() {
    let mut partition = Partition::default();
    partition.change_leader();
    partition.write(0..1);
    assert_eq!(partition.hears([3]), [OVERTAKING]);
}

#[test]
fn an_unknown_producers_attempts_add_up_only_on_one_connection_from_version_7() {
    let mut partition = Partition::default();
    partition.terms.is_first_attempt = true;
    assert_eq!(partition.hears([6, 6, 6]), [UNKNOWN; 3]);
    partition.terms.is_first_attempt = false;
    assert_eq!(partition.hears([6]), [New]);

    let mut partition = Partition { is_assigned: true, ..Partition::default() };
    partition.terms.is_first_attempt = true;
    assert_eq!(partition.hears([6, 6]), [UNKNOWN, New]);
}

fn go_to(partition: &mut Partition, broker: u16) {
    partition.terms.via = weir_types::Via::broker(weir_types::BrokerId(broker));
}

#[test]
fn a_retry_is_known_however_far_its_producer_has_gone_on_at_another_broker_under_the_same_leader() {
    let mut partition = Partition::default();
    for (broker, firsts) in [(1, 0..8), (2, 8..20), (1, 20..30)] {
        go_to(&mut partition, broker);
        partition.write(firsts);
    }
    let retries = [3, 7, 15, 19];
    assert_eq!(partition.hears(retries), retries.map(|it| duplicate(Offset(it as u64))));
}

#[test]
fn a_batch_waits_for_one_that_may_be_at_another_broker_under_the_same_leader() {
    let mut partition = Partition::default();
    go_to(&mut partition, 1);
    assert_eq!(partition.hears([5, 5, 5]), [UNKNOWN, UNKNOWN, New]);
    partition.write(6..20);
    assert_eq!(partition.hears([21, 21, 21]), [OVERTAKING, OVERTAKING, OUT_OF_ORDER]);
}
