//! A replica that is far behind, on a link that has little room to spare. Times are simulated.

use bytes::Bytes;
use weir_raft::{Lane, TransferReason};

use crate::cluster::{A, B, C, Cluster, D, id, membership};
use crate::uplink::Uplink;

const ENTRY_BYTES: usize = 20_000;
const BACKLOG_ENTRIES: usize = 1500;
/// An entry every 5 ms is 4 MB/s for each follower.
const ENTRY_EVERY_MS: u64 = 5;
const LINK_BYTES_PER_MS: usize = 14_000;

/// A leads B, and C is dead. The log holds 30 MB.
fn with_a_backlog() -> Cluster {
    let mut cluster = Cluster::with_quota(1, 4, &[A, B, C], 1 << 30);
    cluster.kill(C);
    (0..BACKLOG_ENTRIES).for_each(|_| load(&mut cluster, 1));
    cluster.run(100);
    cluster.brokers[A].uplink = Some(Uplink::new(LINK_BYTES_PER_MS));
    cluster
}

fn load(cluster: &mut Cluster, then_ms: u64) {
    cluster.replica(A).propose(Bytes::from_static(&[0; ENTRY_BYTES])).unwrap();
    cluster.run(then_ms);
}

fn uplink(cluster: &Cluster) -> &Uplink {
    cluster.brokers[A].uplink.as_ref().unwrap()
}

fn sent_to(cluster: &Cluster, peer: usize) -> usize {
    uplink(cluster).accepted(peer, Lane::Data) + uplink(cluster).accepted(peer, Lane::Bulk)
}

/// It gains at least 4 MB/s, which is the backlog in 7.5 s.
#[track_caller]
fn expect_to_catch_up_under_load(mut cluster: Cluster, laggard: usize) {
    let mut entries = BACKLOG_ENTRIES;
    for _ in 0..8000 / ENTRY_EVERY_MS {
        load(&mut cluster, ENTRY_EVERY_MS);
        entries += 1;
        let queued = uplink(&cluster).queued(laggard, Lane::Data);
        assert!(queued < 1 << 20, "other logs' entries would wait behind {queued} bytes");
        let queued = uplink(&cluster).queued(laggard, Lane::Bulk);
        assert!(queued < 1 << 20, "it floods the link with {queued} bytes");
    }
    let (sent, needed) = (sent_to(&cluster, laggard), entries * ENTRY_BYTES);
    assert!(sent < needed + needed / 100, "{sent} bytes were sent, for a log of {needed}");
    let now = cluster.now();
    assert_eq!(cluster.replica(A).in_sync(now), [A, B, laggard].map(id));

    let late = uplink(&cluster).accepted(laggard, Lane::Bulk);
    (0..100).for_each(|_| load(&mut cluster, ENTRY_EVERY_MS));
    assert_eq!(uplink(&cluster).accepted(laggard, Lane::Bulk), late, "it is no longer late");
}

#[test]
fn a_new_replica_catches_up_under_load_and_is_sent_each_entry_once() {
    let mut cluster = with_a_backlog();
    cluster.want(membership(&[A, B, D], &[]));
    expect_to_catch_up_under_load(cluster, D);
}

#[test]
fn a_voter_that_is_back_catches_up_under_load_and_is_sent_each_entry_once() {
    let mut cluster = with_a_backlog();
    cluster.start(C);
    expect_to_catch_up_under_load(cluster, C);
}

#[test]
fn a_laggard_that_the_commits_wait_for_gets_the_whole_link() {
    let mut cluster = with_a_backlog();
    cluster.brokers[A].uplink = Some(Uplink::new(200_000));
    cluster.start(C);
    cluster.run(20);
    cluster.kill(B);
    let x = cluster.propose(A, 10).unwrap();
    cluster.run_until(400, |cluster| cluster.has_applied(A, x));
}

#[test]
fn entries_that_are_lost_on_their_way_to_a_laggard_are_sent_again() {
    let mut cluster = with_a_backlog();
    cluster.start(C);
    cluster.run(500);
    cluster.lost_lane = Some(Lane::Bulk);
    cluster.run(1000);
    cluster.lost_lane = None;
    let x = cluster.commit(10);
    cluster.run_until(3000, |cluster| cluster.has_applied(C, x));
}

#[test]
fn a_follower_with_a_stalled_disk_is_sent_nothing_twice() {
    let mut cluster = with_a_backlog();
    cluster.brokers[B].stalled_until = cluster.millis + 5000;
    (0..100).for_each(|_| load(&mut cluster, 60));
    assert!(sent_to(&cluster, B) < 101 * ENTRY_BYTES + 20_000);
}

#[test]
fn a_restart_is_caught_up_with_from_memory_on_both_sides() {
    let mut cluster = Cluster::with_quota(1, 3, &[A, B, C], 1 << 30);
    (0..500).for_each(|_| load(&mut cluster, 1));
    cluster.kill(C);
    (0..500).for_each(|_| load(&mut cluster, 2));
    cluster.brokers[C].disk.hands_over_entries = true;
    cluster.start(C);
    cluster.run(1);
    assert!(cluster.replica(C).applied().0 < 250, "it applies a little at a time");
    let x = cluster.commit(10);
    cluster.run_until(1000, |cluster| cluster.has_applied(C, x));
    assert_eq!(cluster.tally.reads, 0);
}

#[test]
fn a_replica_that_applies_from_a_slow_disk_skips_what_is_sealed() {
    let mut cluster = Cluster::with_quota(1, 3, &[A, B, C], 1 << 30);
    (0..500).for_each(|_| load(&mut cluster, 1));
    cluster.run(200);
    let sealed = cluster.brokers[A].machine.clone();
    cluster.kill(C);
    cluster.start(C);
    cluster.brokers[C].reads_stalled_until = u64::MAX;
    let x = cluster.commit(10);
    cluster.run(200);
    assert!(!cluster.has_applied(C, x));
    cluster.replica(C).replace_checkpoint(sealed.position, sealed.digest);
    cluster.run_until(100, |cluster| cluster.has_applied(C, x));
}

#[test]
fn a_leader_wants_a_short_log_for_a_laggard_and_for_a_restart_but_not_for_the_dead() {
    let wants_it = |cluster: &mut Cluster| cluster.replica(A).wants_a_short_log(1 << 20);
    let mut cluster = with_a_backlog();
    assert!(wants_it(&mut cluster), "it may be restarting");
    cluster.run(60_000);
    assert!(!wants_it(&mut cluster));
    cluster.start(C);
    cluster.run_until(200, wants_it);
    cluster.run_until(10_000, |cluster| !wants_it(cluster));
    cluster.replica(B).leave();
    cluster.run_until(200, wants_it);
}

#[test]
fn a_burst_that_is_on_its_way_is_no_reason_for_a_short_log() {
    let mut cluster = Cluster::with_quota(1, 3, &[A, B, C], 1 << 30);
    (0..200).for_each(|_| load(&mut cluster, 0));
    assert!(!cluster.replica(A).wants_a_short_log(1 << 20));
}

/// A's link has been offered twice what it carries for 3 s, so seconds of entries are queued on it.
fn behind_a_full_link() -> Cluster {
    let mut cluster = Cluster::with_quota(1, 3, &[A, B, C], 1 << 30);
    cluster.brokers[A].uplink = Some(Uplink::new(4000));
    (0..3000 / ENTRY_EVERY_MS).for_each(|_| load(&mut cluster, ENTRY_EVERY_MS));
    cluster
}

#[test]
fn a_leader_behind_a_full_link_can_still_transfer_leadership() {
    let mut cluster = behind_a_full_link();
    cluster.replica(A).transfer_leadership(Some(id(B)), TransferReason::Preferred);
    while cluster.leader() == Some(A) {
        assert!(!cluster.replica(A).takes_proposals(), "it gave up, and would fill the link again");
        cluster.run(1);
    }
    cluster.run_until(500, |it| it.leader() == Some(B));
}

#[test]
fn once_its_queue_is_gone_it_waits_no_longer_than_usual_for_a_silent_transferee() {
    let mut cluster = behind_a_full_link();
    let last = cluster.propose(A, 1).unwrap();
    cluster.replica(A).transfer_leadership(Some(id(B)), TransferReason::Preferred);
    cluster.isolate(B);
    cluster.run_until(5000, |it| it.has_applied(A, last));
    cluster.run_until(400, |it| it.replica(A).takes_proposals());
}
