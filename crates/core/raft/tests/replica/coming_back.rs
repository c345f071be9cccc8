//! I12 and P9: a replica that comes back with an old, empty or damaged disk.

use weir_raft::TransferReason::Preferred;
use weir_raft::Trouble;

use crate::cluster::{A, B, C, Cluster, D, id, membership};
use crate::disk::Disk;

#[test]
fn a_rolled_back_disk_cannot_help_elect_a_leader_that_lacks_a_commit() {
    let mut cluster = Cluster::of_three();
    let yesterday = cluster.brokers[B].disk.image();
    cluster.isolate(C);
    let x = cluster.commit(10);
    cluster.kill(A);
    cluster.restart_with(B, yesterday);
    cluster.cuts.clear();

    cluster.run(5000);
    assert_eq!(cluster.leader(), None);
    assert_eq!(cluster.replica(B).trouble(), Some(Trouble::WaitingFor(vec![id(A)])));

    cluster.start(A);
    cluster.run_until(2000, |cluster| [A, B, C].iter().all(|&b| cluster.has_applied(b, x)));
}

#[test]
fn a_crashed_replica_is_back_at_once_with_only_a_majority_reachable() {
    let mut cluster = Cluster::of_three();
    cluster.kill(C);
    cluster.kill(B);
    let x = cluster.propose(A, 10).unwrap();
    cluster.start(B);
    assert!(!cluster.replica(B).is_mute());
    cluster.run_until(60, |cluster| cluster.has_applied(B, x));
}

#[test]
fn a_cluster_that_lost_power_starts_by_itself() {
    let mut cluster = Cluster::of_three();
    let x = cluster.commit(10);
    [A, B, C].into_iter().for_each(|broker| cluster.cut_power(broker));
    [A, B, C].into_iter().for_each(|broker| cluster.start(broker));
    assert!(cluster.replica(A).is_mute());
    cluster.run_until(1000, |cluster| [A, B, C].iter().all(|&b| cluster.has_applied(b, x)));
}

#[test]
fn an_empty_disk_holds_the_checkpoint_and_the_tail_before_it_speaks() {
    let mut cluster = Cluster::of_three();
    cluster.commit(10);
    cluster.run(20);
    [A, B].into_iter().for_each(|broker| cluster.truncate(broker));
    let last = (0..100).map(|_| cluster.commit(300)).last().unwrap();
    cluster.restart_with(C, Disk::default());
    assert!(!cluster.replica(C).caught_up());
    cluster.run_until(1000, |cluster| cluster.brokers[C].disk.is_marked);
    assert_eq!(cluster.brokers[C].disk.last(), last.index);
    cluster.run_until(200, |cluster| cluster.replica(C).caught_up());
}

#[test]
fn an_empty_majority_stays_mute_and_says_so() {
    let mut cluster = Cluster::of_three();
    cluster.commit(10);
    [B, C].into_iter().for_each(|broker| cluster.kill(broker));
    [B, C].into_iter().for_each(|broker| cluster.restart_with(broker, Disk::default()));
    cluster.run(5000);
    assert_eq!(cluster.leader(), None);
    assert_eq!(cluster.replica(B).trouble(), Some(Trouble::MajorityLost(vec![id(B), id(C)])));
}

#[test]
fn an_operator_can_vouch_for_a_disk_while_a_voter_is_missing() {
    let mut cluster = Cluster::of_three();
    cluster.kill(C);
    cluster.cut_power(B);
    cluster.start(B);
    cluster.run(2000);
    assert!(cluster.replica(B).is_mute());
    cluster.replica(B).vouch();
    cluster.commit(10);
}

#[test]
fn a_learner_starts_from_nothing_while_a_voter_is_down() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.want(membership(&[A, B, C], &[D]));
    cluster.run(200);
    cluster.kill(C);
    let x = cluster.commit(10);
    cluster.restart_with(D, Disk::default());
    cluster.run_until(200, |cluster| cluster.has_applied(D, x) && cluster.replica(D).caught_up());
}

#[test]
fn a_mute_replica_applies_what_its_own_disk_knows_to_be_committed() {
    let mut cluster = Cluster::of_three();
    let x = cluster.commit(10);
    cluster.run(500);
    [A, B, C].into_iter().for_each(|broker| cluster.cut_power(broker));
    cluster.start(B);
    cluster.run_until(50, |cluster| cluster.has_applied(B, x));
    assert!(cluster.replica(B).is_mute() && !cluster.replica(B).caught_up());
}

#[test]
fn a_sole_voter_needs_nobody() {
    let mut cluster = Cluster::new(1, 1, &[A]);
    let x = cluster.commit(10);
    cluster.cut_power(A);
    cluster.start(A);
    cluster.run_until(30, |cluster| cluster.has_applied(A, x) && cluster.leader().is_some());
}

#[test]
fn a_founder_rolled_back_to_when_it_was_alone_does_not_lead_alone() {
    let mut cluster = Cluster::new(1, 3, &[A]);
    let alone = cluster.brokers[A].disk.image();
    cluster.want(membership(&[A, B, C], &[]));
    cluster.run(1000);
    let x = cluster.commit(10);
    cluster.restart_with(A, alone);
    cluster.run_until(2000, |cluster| cluster.has_applied(A, x));
}

#[test]
fn a_founder_that_expects_peers_does_not_lead_before_it_has_heard_them() {
    let mut cluster = Cluster::new(1, 3, &[A]);
    let alone = cluster.brokers[A].disk.image();
    cluster.want(membership(&[A, B, C], &[]));
    cluster.run(1000);
    let x = cluster.commit(10);
    cluster.isolate(A);
    cluster.restart_with(A, alone);
    cluster.replica(A).expect_peers(2);
    cluster.run(5000);
    assert_eq!(cluster.replica(A).trouble(), Some(Trouble::Alone));
    cluster.cuts.clear();
    cluster.run_until(2000, |cluster| cluster.has_applied(A, x));
}

#[test]
fn an_acknowledgement_from_an_earlier_boot_commits_nothing() {
    let mut cluster = Cluster::of_three();
    cluster.tapped = Some(Vec::new());
    // So that what is delayed includes this boot's answer to a challenge.
    cluster.kill(B);
    cluster.start(B);
    cluster.run(20);
    cluster.cuts.extend([(B, A), (A, C)]);
    let x = cluster.propose(A, 10).unwrap();
    cluster.run(20);
    let delayed = cluster.tapped.take().unwrap();

    // B comes back empty and, with C out of its reach, cannot finish rejoining.
    cluster.restart_with(B, Disk::default());
    cluster.cuts = [(A, C), (B, C)].into();
    cluster.run(20);
    for (from, to, frame) in delayed.into_iter().filter(|(from, ..)| *from == B) {
        cluster.deliver(from, to, frame);
    }
    cluster.run(100);
    assert!(!cluster.has_applied(A, x));
}

#[test]
fn a_commit_made_between_two_answers_is_still_copied() {
    commit_between_two_answers(Disk::image);
    commit_between_two_answers(|_| Disk::default());
}

fn commit_between_two_answers(what_is_left: fn(&Disk) -> Disk) {
    let mut cluster = Cluster::of_three();
    let before_x = what_is_left(&cluster.brokers[B].disk);
    cluster.tapped = Some(Vec::new());
    cluster.brokers[A].stalled_until = u64::MAX;
    cluster.cuts.insert((A, C));
    let x = cluster.propose(A, 10).unwrap();
    cluster.run(20);
    let delayed = cluster.tapped.replace(Vec::new()).unwrap();

    // C answers the forgetful B before x reaches it. A has not heard of B's new boot, so it counts
    // the old one, commits, and dies before its own disk has x.
    cluster.restart_with(B, before_x);
    cluster.cuts.insert((B, A));
    cluster.run(20);
    let first_round = cluster.tapped.take().unwrap();
    cluster.cuts.extend([(B, C), (C, B)]);
    for (from, to, frame) in delayed.into_iter().filter(|(_, to, _)| *to == C) {
        cluster.deliver(from, to, frame);
    }
    cluster.run_until(20, |cluster| cluster.has_applied(A, x));
    let without_x = cluster.brokers[A].disk.clone();
    cluster.restart_with(A, without_x);
    cluster.isolate(C);
    cluster.cuts.remove(&(B, A));

    // Both have now answered once. A duplicate of C's answer must not pass for its second.
    cluster.run(100);
    for (from, to, frame) in first_round.into_iter().filter(|(from, to, _)| (*from, *to) == (C, B))
    {
        cluster.deliver(from, to, frame);
    }
    cluster.run(2000);
    assert!(cluster.replica(B).is_mute());
    cluster.cuts.clear();
    cluster.run_until(2000, |cluster| cluster.has_applied(B, x));
}

#[test]
fn a_rejoined_replica_counts_as_having_voted_in_the_highest_term() {
    let mut cluster = Cluster::of_three();
    // C campaigns in a term that no log shows. For all B knows, it has voted in it.
    cluster.cuts.extend([(C, A), (C, B)]);
    cluster.replica(A).transfer_leadership(Some(id(C)), Preferred);
    cluster.run(20);
    let term = cluster.replica(C).term();
    assert!(term > cluster.replica(A).term());

    cluster.restart_with(B, Disk::default());
    cluster.cuts.remove(&(C, B));
    cluster.run_until(100, |cluster| cluster.brokers[B].disk.is_marked);
    let vote = cluster.brokers[B].disk.recover().unwrap().vote;
    assert_eq!((vote.term, vote.voted_for), (term, Some(id(B))));
}

/// An operator who replaces the disks in turn goes by this, and a restart can be over in a moment.
#[test]
fn a_follower_whose_socket_has_closed_is_no_longer_said_to_be_in_sync() {
    let mut cluster = Cluster::of_three();
    cluster.run(100);
    cluster.kill(C);
    let now = cluster.now();
    assert_eq!(cluster.replica(A).in_sync(now), [A, B].map(id));
}
