//! ReadIndex on followers (I4). The cluster itself checks that no confirmed follower is stale.

use crate::cluster::{A, B, C, Cluster, D, id, membership};

fn is_confirmed(cluster: &mut Cluster, broker: usize, round: weir_raft::ReadRound) -> bool {
    cluster.replica(broker).confirmed_by_leader() >= round
}

#[test]
fn one_round_trip_confirms_every_reader_of_a_follower() {
    let mut cluster = Cluster::of_three();
    // Just after a heartbeat has been answered, so that nothing else is said.
    cluster.tapped = Some(Vec::new());
    cluster.run_until(100, |cluster| cluster.tapped.as_ref().is_some_and(|it| it.len() >= 4));
    cluster.run(5);
    let before = cluster.tally.messages;
    let rounds: Vec<_> = (0..100).map(|_| cluster.ask_leader_for_read_index(B)).collect();
    cluster.run_until(3, |cluster| is_confirmed(cluster, B, rounds[99]));
    assert_eq!(cluster.tally.messages - before, 2);
}

#[test]
fn a_follower_that_lacks_a_commit_is_not_confirmed_until_it_has_applied_it() {
    let mut cluster = Cluster::of_three();
    cluster.starved = Some(B);
    cluster.commit(10);
    let round = cluster.ask_leader_for_read_index(B);
    cluster.run(200);
    assert!(!is_confirmed(&mut cluster, B, round));
    cluster.starved = None;
    cluster.run_until(500, |cluster| is_confirmed(cluster, B, round));
}

#[test]
fn a_deposed_leader_confirms_no_follower_that_is_cut_off_with_it() {
    for voters in [&[0, 1, 2, 3, 4][..], &[0, 2, 3]] {
        let mut cluster = Cluster::new(1, 5, voters);
        let learners: &[usize] = if voters.contains(&B) { &[] } else { &[B] };
        cluster.want(membership(voters, learners));
        cluster.run_until(2000, |cluster| cluster.replica(B).leader() == Some(id(A)));
        cluster.run(100);
        for (inside, outside) in [A, B].into_iter().flat_map(|a| [C, D, 4].map(|b| (a, b))) {
            cluster.cuts.extend([(inside, outside), (outside, inside)]);
        }
        // It believes that it leads for a while yet.
        let round = cluster.ask_leader_for_read_index(B);
        cluster.run(1000);
        assert!(!is_confirmed(&mut cluster, B, round));
        cluster.commit(10);
        cluster.cuts.clear();
        cluster.run_until(1000, |cluster| is_confirmed(cluster, B, round));
    }
}

#[test]
fn a_lost_request_is_repeated() {
    let mut cluster = Cluster::of_three();
    cluster.cuts.insert((B, A));
    let round = cluster.ask_leader_for_read_index(B);
    cluster.run(5);
    cluster.cuts.clear();
    cluster.run_until(15, |cluster| is_confirmed(cluster, B, round));
}

#[test]
fn a_follower_with_readers_hears_of_the_last_commit_of_a_burst_without_a_lull() {
    let mut cluster = Cluster::of_three();
    cluster.ask_leader_for_read_index(B);
    cluster.commit(10);
    let last = cluster.commit(10);
    cluster.run_until(4, |cluster| cluster.has_applied(B, last));
}
