//! A replica that has lost its disk asks only the voters that its peers know of. So nothing may be
//! decided with a new voter's help before the old ones know of it. The model found these ways in.

use crate::cluster::{A, B, C, Cluster, membership};
use crate::disk::Disk;

/// A leads, and C learns. B is live but gets no entries, so nothing should commit.
fn with_a_starved_voter() -> Cluster {
    let mut cluster = Cluster::new(1, 3, &[A, B]);
    cluster.want(membership(&[A, B], &[C]));
    cluster.run(500);
    cluster.starved = Some(B);
    cluster
}

/// A loses its disk and rejoins by asking B. The cluster checks that the two then keep every commit.
fn lose_the_leader_while_the_newcomer_is_away(mut cluster: Cluster) {
    cluster.isolate(C);
    cluster.kill(A);
    cluster.run(10);
    cluster.starved = None;
    cluster.restart_with(A, Disk::default());
    cluster.run(3000);
    cluster.cuts.clear();
    cluster.run(3000);
    cluster.commit(10);
}

#[test]
fn what_a_learner_held_before_its_promotion_commits_nothing() {
    let mut cluster = with_a_starved_voter();
    cluster.propose(A, 10).unwrap();
    cluster.run(20);
    cluster.want(membership(&[A, B, C], &[]));
    cluster.run(200);
    lose_the_leader_while_the_newcomer_is_away(cluster);
}

#[test]
fn a_mute_learner_does_not_copy_the_promotion_that_is_withheld_from_it() {
    let mut cluster = with_a_starved_voter();
    cluster.want(membership(&[A, B, C], &[]));
    cluster.run(20);
    cluster.cut_power(C);
    cluster.start(C);
    cluster.run(200);
    assert_eq!(cluster.brokers[C].disk.last(), cluster.brokers[B].disk.last());
    lose_the_leader_while_the_newcomer_is_away(cluster);
}

#[test]
fn a_newcomer_does_not_elect_a_leader_in_a_term_that_the_old_voters_never_hear_of() {
    let mut cluster = with_a_starved_voter();
    cluster.want(membership(&[A, B, C], &[]));
    cluster.run(20);
    cluster.isolate(B);
    cluster.kill(A);
    cluster.start(A);
    cluster.run(2000);
    assert_eq!(cluster.leader(), None);
    cluster.kill(A);
    cluster.run(10);
    cluster.cuts.clear();
    lose_the_leader_while_the_newcomer_is_away(cluster);
}
