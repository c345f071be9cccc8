//! Changing who holds a log.

use weir_raft::{Lane, TransferReason};

use weir_raft::Trouble;

use crate::cluster::{A, B, C, Cluster, D, id, membership};
use crate::disk::Disk;

#[test]
fn a_log_founded_on_one_broker_grows_to_three_voters_and_ninety_learners() {
    let mut cluster = Cluster::new(3, 93, &[A]);
    cluster.commit(10);
    // The checkpoint that the newcomers get is from before any of them was a member.
    cluster.truncate(A);
    let wanted = membership(&[A, B, C], &(D..93).collect::<Vec<_>>());
    cluster.want(wanted.clone());
    cluster.run_until(1000, |cluster| (0..93).all(|b| *cluster.replica(b).membership() == wanted));
}

#[test]
fn a_dead_voter_is_replaced() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.kill(C);
    let wanted = membership(&[A, B, D], &[]);
    cluster.want(wanted.clone());
    cluster.run_until(1000, |cluster| *cluster.replica(D).membership() == wanted);
    cluster.kill(A);
    cluster.commit(10);
}

#[test]
fn a_leader_that_is_leaving_hands_over_and_learns_that_it_is_dismissed() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    let wanted = membership(&[B, C, D], &[]);
    cluster.want(wanted.clone());
    cluster.run_until(1000, |cluster| *cluster.replica(D).membership() == wanted);
    let leaders = cluster.leaders();
    cluster.run_until(1000, |cluster| cluster.replica(A).is_dismissed());
    assert_eq!(cluster.leaders(), leaders);
    assert!(!cluster.replica(D).is_dismissed());
}

#[test]
fn a_dismissal_that_comes_after_a_promotion_lets_no_log_be_dropped() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.tapped = Some(Vec::new());
    cluster.want(membership(&[A, B, D], &[]));
    cluster.run_until(2000, |cluster| cluster.replica(C).is_dismissed());
    let tapped = cluster.tapped.take().unwrap();
    let wanted = membership(&[A, B, C], &[]);
    cluster.want(wanted.clone());
    cluster.run_until(2000, |cluster| *cluster.replica(C).membership() == wanted);

    cluster.isolate(C);
    cluster.run(10);
    for (from, to, frame) in tapped.into_iter().filter(|&(_, to, _)| to == C) {
        cluster.deliver(from, to, frame);
    }
    cluster.run(10);
    assert!(!cluster.replica(C).is_dismissed());
}

#[test]
fn a_disk_from_before_a_change_of_members_asks_the_new_ones_and_not_the_removed() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    let before = cluster.brokers[B].disk.image();
    cluster.kill(C);
    cluster.want(membership(&[A, B, D], &[]));
    cluster.run(1000);
    cluster.kill(D);
    cluster.restart_with(B, before);
    cluster.run(1000);
    assert!(cluster.replica(B).is_mute());
    cluster.start(D);
    cluster.run_until(200, |cluster| !cluster.replica(B).is_mute());
}

#[test]
fn an_old_disk_a_laggard_and_a_removed_voter_that_dropped_its_log_elect_nobody() {
    a_removed_voter_helps_elect_nobody(|_| {}, |cluster| cluster.drop_log(C));
}

#[test]
fn a_removed_voter_that_crashes_with_an_old_checkpoint_copied_still_knows_of_its_removal() {
    let copy_and_crash = |cluster: &mut Cluster| {
        cluster.drop_log(C);
        cluster.run_until(2000, |cluster| cluster.brokers[C].disk.recover().is_some());
        cluster.kill(C);
    };
    a_removed_voter_helps_elect_nobody(copy_and_crash, |cluster| cluster.start(C));
}

fn a_removed_voter_helps_elect_nobody(meanwhile: fn(&mut Cluster), bring_back: fn(&mut Cluster)) {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.commit(10);
    cluster.run(100);
    let before = cluster.brokers[A].disk.image();
    cluster.isolate(B);
    cluster.want(membership(&[A, B, C, D], &[]));
    cluster.run(500);
    cluster.want(membership(&[A, B, D], &[]));
    cluster.run_until(2000, |cluster| cluster.replica(C).is_dismissed());
    let x = cluster.commit(10);

    meanwhile(&mut cluster);
    cluster.kill(D);
    cluster.restart_with(A, before);
    bring_back(&mut cluster);
    cluster.cuts.clear();
    cluster.run(3000);
    assert_eq!(cluster.leader(), None);

    cluster.start(D);
    cluster.run_until(2000, |cluster| [A, B, D].iter().all(|&b| cluster.has_applied(b, x)));
}

#[test]
fn two_of_four_voters_that_lose_their_disks_may_have_been_a_majority_of_the_next_three() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.want(membership(&[A, B, C, D], &[]));
    cluster.run(1000);
    [B, C].into_iter().for_each(|broker| cluster.isolate(broker));
    cluster.want(membership(&[A, B, D], &[]));
    cluster.run(20);
    cluster.commit(10);

    [A, D].into_iter().for_each(|broker| cluster.kill(broker));
    [A, D].into_iter().for_each(|broker| cluster.restart_with(broker, Disk::default()));
    cluster.cuts.clear();
    cluster.run(5000);
    assert_eq!(cluster.leader(), None);
    assert_eq!(cluster.replica(A).trouble(), Some(Trouble::MajorityLost(vec![id(A), id(D)])));
}

#[test]
fn voters_that_a_log_has_left_behind_are_no_lost_majority_while_its_later_ones_are_silent() {
    const E: usize = 4;
    let mut cluster = Cluster::new(1, 5, &[A, B, C]);
    cluster.commit(10);
    cluster.run(100);
    let before = cluster.brokers[A].disk.image();
    cluster.want(membership(&[A, D, E], &[]));
    cluster.run_until(5000, |cluster| [B, C].iter().all(|&it| cluster.replica(it).is_dismissed()));

    [D, E].into_iter().for_each(|broker| cluster.kill(broker));
    cluster.restart_with(A, before);
    [B, C].into_iter().for_each(|broker| cluster.drop_log(broker));
    cluster.run(3000);
    for broker in [A, B, C] {
        let replica = cluster.replica(broker);
        assert_eq!(replica.trouble(), Some(Trouble::WaitingFor(vec![id(D), id(E)])));
        // The advice names a revival as the last resort, in case those two are gone for good.
        assert!(replica.remains().is_beyond_repair);
    }

    [D, E].into_iter().for_each(|broker| cluster.restart_with(broker, Disk::default()));
    cluster.run(3000);
    assert_eq!(cluster.replica(A).trouble(), Some(Trouble::MajorityLost(vec![id(B), id(C)])));
}

#[test]
fn a_log_that_cannot_elect_a_leader_asks_for_its_missing_voters() {
    let mut cluster = Cluster::of_three();
    cluster.run(2000);
    assert_eq!(cluster.replica(C).awaited(), []);
    [A, B].into_iter().for_each(|broker| cluster.kill(broker));
    cluster.run_until(2000, |cluster| cluster.replica(C).awaited().contains(&id(B)));
}

#[test]
fn a_new_voter_cannot_commit_with_the_leader_behind_the_backs_of_the_old_ones() {
    let mut cluster = Cluster::new(1, 3, &[A, B]);
    cluster.want(membership(&[A, B], &[C]));
    cluster.run(200);
    cluster.cuts.insert((A, B));
    cluster.want(membership(&[A, B, C], &[]));
    cluster.run(20);
    cluster.propose(A, 10).unwrap();
    cluster.run(200);

    // A forgets the promotion, and B, the only voter that A knows to ask, never heard of it.
    cluster.isolate(C);
    cluster.cuts.remove(&(A, B));
    cluster.restart_with(A, Disk::default());
    cluster.commit(10);
    cluster.commit(10);
}

fn memberships_on_disk(cluster: &mut Cluster, broker: usize) -> usize {
    cluster.brokers[broker].disk.recover().unwrap().membership_entries.len()
}

#[test]
fn a_change_of_members_waits_for_the_one_before_it_to_commit() {
    let mut cluster = Cluster::new(1, 5, &[A, B, C]);
    cluster.want(membership(&[A, B, C], &[D, 4]));
    cluster.run(500);
    let before = memberships_on_disk(&mut cluster, A);

    // Everyone answers heartbeats, but no entry gets through.
    cluster.lost_lane = Some(Lane::Data);
    let wanted = membership(&[A, B, C, D, 4], &[]);
    cluster.want(wanted.clone());
    cluster.run(200);
    cluster.want(membership(&[A, B, C, D], &[]));
    cluster.run(200);
    assert_eq!(memberships_on_disk(&mut cluster, A), before + 1);

    cluster.lost_lane = None;
    cluster.want(wanted.clone());
    cluster.run_until(2000, |cluster| *cluster.replica(4).membership() == wanted);
}

#[test]
fn a_new_leader_changes_no_members_before_it_has_committed_in_its_own_term() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.run(500);
    cluster.lost_lane = Some(Lane::Data);
    cluster.kill(A);
    let wanted = membership(&[A, B, C], &[D]);
    cluster.want(wanted.clone());
    cluster.run_until(1000, |cluster| cluster.leader().is_some());
    let leader = cluster.leader().unwrap();
    cluster.run(200);
    assert_eq!(memberships_on_disk(&mut cluster, leader), 0);

    cluster.lost_lane = None;
    cluster.run_until(2000, |cluster| *cluster.replica(D).membership() == wanted);
}

#[test]
fn a_voter_that_was_removed_while_it_campaigned_in_a_higher_term_learns_that_it_is_dismissed() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.commit(10);
    cluster.run(100);
    cluster.cuts.extend([(C, A), (C, B), (C, D)]);
    cluster.replica(A).transfer_leadership(Some(id(C)), TransferReason::Unfit);
    let wanted = membership(&[A, B, D], &[]);
    cluster.want(wanted.clone());
    cluster.run_until(5000, |cluster| *cluster.replica(D).membership() == wanted);
    assert!(cluster.replica(C).term() > cluster.replica(A).term());

    cluster.cuts.clear();
    cluster.run_until(5000, |cluster| cluster.replica(C).is_dismissed());
}

/// This is why a broker is retired only once most disks show its removal.
#[test]
fn a_former_voter_is_awaited_if_the_only_disk_that_showed_its_removal_is_lost() {
    for disks_that_show_it in [&[A][..], &[A, B]] {
        let mut cluster = Cluster::new(1, 4, &[A, B, C, D]);
        cluster.want(membership(&[A, B, C], &[]));
        let all_have_it = |it: &mut Cluster| {
            [A, B, C].map(|b| it.replica(b).latest_membership().voters.len()) == [3; 3]
        };
        cluster.run_until(1000, all_have_it);
        for late in [B, C].into_iter().filter(|it| !disks_that_show_it.contains(it)) {
            cluster.cuts.insert((A, late));
        }
        cluster.run_until(100, |it| {
            disks_that_show_it.iter().all(|&b| it.replica(b).voters_on_disk().len() == 3)
        });

        [A, B, C, D].into_iter().for_each(|it| cluster.cut_power(it));
        cluster.brokers[A].disk = Disk::default();
        cluster.run(20);
        cluster.cuts.clear();
        [A, B, C].into_iter().for_each(|it| cluster.start(it));
        cluster.run(5000);
        assert_eq!(cluster.leader().is_some(), disks_that_show_it.len() > 1);
    }
}
