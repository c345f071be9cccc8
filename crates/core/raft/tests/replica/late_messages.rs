//! Messages that arrive after their time, and requests that come before theirs.

use bytes::Bytes;
use weir_raft::TransferReason::Preferred;

use crate::cluster::{A, B, C, Cluster, D, id, membership};
use crate::disk::Disk;

type Frames = Vec<(usize, usize, Bytes)>;

/// What goes over that link meanwhile, which is cut so that none of it arrives.
fn intercept(
    cluster: &mut Cluster,
    link: (usize, usize),
    act: impl FnOnce(&mut Cluster),
) -> Frames {
    cluster.cuts.insert(link);
    cluster.tapped = Some(Vec::new());
    act(cluster);
    let frames = cluster.tapped.take().unwrap();
    frames.into_iter().filter(|&(from, to, _)| (from, to) == link).collect()
}

fn deliver(cluster: &mut Cluster, frames: Frames) {
    frames.into_iter().for_each(|(from, to, frame)| cluster.deliver(from, to, frame));
}

#[test]
fn a_late_transfer_of_leadership_does_not_elect_a_log_that_has_fallen_behind() {
    let mut cluster = Cluster::of_three();
    let timeout_now = intercept(&mut cluster, (A, C), |cluster| {
        cluster.replica(A).transfer_leadership(Some(id(C)), Preferred);
        cluster.run(5);
    });
    cluster.run_until(1000, |cluster| cluster.replica(A).takes_proposals());
    cluster.cuts.clear();
    cluster.starved = Some(C);
    let (x, term) = (cluster.commit(10), cluster.replica(A).term());
    cluster.run_until(200, |cluster| cluster.replica(C).leader().is_some());

    // It skips the pre-vote, so only the refusals of the vote itself stand in its way.
    deliver(&mut cluster, timeout_now);
    cluster.run(50);
    assert!(cluster.replica(C).term() > term);
    assert_ne!(cluster.leader(), Some(C));
    cluster.starved = None;
    cluster.run_until(3000, |cluster| cluster.has_applied(C, x));
}

#[test]
fn a_refused_pre_vote_raises_no_term() {
    let mut cluster = Cluster::of_three();
    cluster.starved = Some(C);
    cluster.commit(10);
    cluster.run(100);
    let term = cluster.replica(C).term();
    // B has the better log, but will not campaign.
    cluster.replica(B).leave();
    cluster.kill(A);
    cluster.run(3000);
    assert!(
        cluster.brokers[B].told.iter().any(|told| told.contains("its pre-vote: that log ends"))
    );
    assert_eq!([B, C].map(|broker| cluster.replica(broker).term()), [term; 2]);
}

#[test]
fn a_rejoined_replica_goes_on_in_the_term_that_it_stored() {
    let mut cluster = Cluster::of_three();
    cluster.cuts.extend([(C, A), (C, B)]);
    cluster.replica(A).transfer_leadership(Some(id(C)), Preferred);
    cluster.run(20);
    let term = cluster.replica(C).term();

    cluster.restart_with(B, Disk::default());
    cluster.cuts.remove(&(C, B));
    cluster.run_until(100, |cluster| !cluster.replica(B).is_mute());
    assert_eq!(cluster.replica(B).term(), term);
}

#[test]
fn a_learners_late_acknowledgement_commits_nothing_during_its_promotion() {
    let mut cluster = Cluster::new(1, 3, &[A, B]);
    cluster.want(membership(&[A, B], &[C]));
    cluster.run(500);
    cluster.starved = Some(B);
    let x = cluster.propose(A, 10).unwrap();
    let acknowledgements = intercept(&mut cluster, (C, A), |cluster| cluster.run(20));
    cluster.cuts.clear();
    cluster.want(membership(&[A, B, C], &[]));
    cluster.run(100);
    assert_eq!(cluster.brokers[A].disk.last(), x.index.next(), "the promotion is proposed");

    deliver(&mut cluster, acknowledgements);
    cluster.run(100);
    assert!(!cluster.has_applied(A, x));
}

#[test]
fn a_leader_that_no_quorum_confirms_tells_nobody_that_they_are_no_member() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.kill(D);
    cluster.run(500);
    cluster.cuts.extend([(A, B), (A, C), (D, B), (D, C)]);
    cluster.start(D);
    cluster.run(150);
    assert_eq!(cluster.leader(), Some(A));
    assert!(!cluster.replica(D).is_dismissed());

    cluster.cuts.clear();
    cluster.run_until(2000, |cluster| cluster.replica(D).is_dismissed());
}

#[test]
fn a_log_is_not_truncated_beyond_its_commit_nor_at_an_entry_that_it_lacks() {
    let mut cluster = Cluster::of_three();
    let committed = cluster.commit(10);
    cluster.isolate(A);
    let uncommitted = cluster.propose(A, 10).unwrap();
    let base = cluster.brokers[A].disk.base();
    let of_another_term = weir_types::Position { term: committed.term.next(), ..committed };
    for position in [uncommitted, of_another_term] {
        cluster.replica(A).truncate(position, Bytes::new());
        cluster.run(20);
        assert_eq!(cluster.brokers[A].disk.base(), base);
    }
}

#[test]
fn a_live_voter_is_not_removed_while_the_majority_needs_it() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C, D]);
    cluster.kill(C);
    cluster.run(1000);
    // Without B, two of the three would be left, which is enough. Without D as well, one of two is not.
    cluster.want(membership(&[A, C], &[]));
    cluster.run(2000);
    assert_eq!(cluster.replica(A).membership().voters.len(), 3);
    cluster.commit(10);
}

#[test]
fn of_two_voters_that_are_to_go_the_dead_one_goes_first() {
    let mut cluster = Cluster::of_three();
    cluster.kill(C);
    cluster.run(1000);
    cluster.want(membership(&[A], &[]));
    cluster.run_until(2000, |cluster| *cluster.replica(A).membership() == membership(&[A], &[]));
}
