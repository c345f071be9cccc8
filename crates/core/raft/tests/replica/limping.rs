//! A leader that the node says is limping. Times are simulated.

use weir_raft::{Lane, TransferReason};
use weir_types::Term;

use crate::cluster::{A, B, C, Cluster, id};

fn say_it_limps(cluster: &mut Cluster, limping: usize, to: &[usize]) {
    to.iter().for_each(|&broker| cluster.replica(broker).set_limping([id(limping)].into()));
}

fn has_new_leader(cluster: &mut Cluster) -> bool {
    cluster.leader().is_some_and(|leader| leader != A)
}

#[test]
fn a_leader_that_limps_gives_way_and_loses_no_proposal() {
    let mut cluster = Cluster::of_three();
    let position = cluster.propose(A, 10).unwrap();
    say_it_limps(&mut cluster, A, &[A, B, C]);
    cluster.run_until(30, has_new_leader);
    cluster.run_until(100, |cluster| cluster.has_applied(A, position));
}

#[test]
fn a_leader_whose_heartbeats_arrive_and_whose_entries_do_not_is_made_to() {
    for seed in 0..100 {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        // Either follower may have the longer log.
        cluster.cuts.insert((A, B + seed as usize % 2));
        cluster.commit(10);
        cluster.cuts.clear();
        cluster.lost_lane = Some(Lane::Data);
        cluster.propose(A, 10);
        // Whether it hears of that or not.
        say_it_limps(&mut cluster, A, if seed % 4 < 2 { &[A, B, C] } else { &[B, C] });
        cluster.run_until(250, has_new_leader);
        cluster.lost_lane = None;
        cluster.commit(10);
    }
}

/// Nobody says that it limps, as at cluster version 1 or with a long `tuning.tolerated_delay`.
#[test]
fn a_leader_whose_first_entry_never_arrives_steps_down() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        let elected = elect_another_whose_entries_are_lost(&mut cluster);
        cluster.run_until(7000, |cluster| !cluster.leaders().contains(&elected));
        cluster.lost_lane = None;
        cluster.commit(10);
    }
}

/// Its first entry makes its log the best, so no other could get its vote.
#[test]
fn a_leader_whose_first_entry_waits_stays_if_no_other_could_be_elected() {
    let mut cluster = Cluster::of_three();
    cluster.isolate(C);
    let elected = elect_another_whose_entries_are_lost(&mut cluster);
    cluster.run(20_000);
    assert_eq!(cluster.leaders(), [elected]);
}

fn elect_another_whose_entries_are_lost(cluster: &mut Cluster) -> (Term, usize) {
    cluster.lost_lane = Some(Lane::Data);
    cluster.replica(A).transfer_leadership(Some(id(B)), TransferReason::Stopping);
    let is_elected = |cluster: &mut Cluster| cluster.leader() == Some(B);
    cluster.run_until(100, is_elected);
    (cluster.replica(B).term(), B)
}

#[test]
fn one_follower_alone_ousts_nobody() {
    let mut cluster = Cluster::of_three();
    let term = cluster.replica(A).term();
    say_it_limps(&mut cluster, A, &[B]);
    for _ in 0..50 {
        cluster.commit(10);
        cluster.run(100);
    }
    assert_eq!(cluster.leaders(), [(term, A)]);
}

#[test]
fn a_leader_that_limps_goes_on_committing_if_nobody_can_take_over() {
    let mut cluster = Cluster::of_three();
    cluster.kill(C);
    cluster.replica(B).leave();
    say_it_limps(&mut cluster, A, &[A, B]);
    let mut committed = 0;
    for _ in 0..100 {
        let position = cluster.propose(A, 10);
        cluster.run(100);
        committed += u32::from(position.is_some_and(|it| cluster.has_applied(A, it)));
    }
    assert!(committed > 75, "{committed}");
}

#[test]
fn a_follower_that_limps_lets_the_other_lead() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        say_it_limps(&mut cluster, B, &[A, B, C]);
        cluster.run(100);
        cluster.kill(A);
        cluster.run_until(100, |cluster| cluster.leader() == Some(C));
    }
}

#[test]
fn a_voter_that_has_limped_lately_is_the_last_to_take_over() {
    for (seed, [quarantined, well]) in (0..20).zip([[B, C], [C, B]].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        cluster.run(100);
        for broker in [A, B, C] {
            cluster.replica(broker).set_quarantined([id(quarantined)].into());
        }
        // By a transfer, and by an election.
        say_it_limps(&mut cluster, A, if seed < 10 { &[A] } else { &[B, C] });
        cluster.run_until(250, has_new_leader);
        assert_eq!(cluster.leader(), Some(well));
    }
}

#[test]
fn followers_that_hear_the_verdict_at_different_times_still_act_together() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        say_it_limps(&mut cluster, A, &[B]);
        cluster.run(2700 + 100 * (seed % 5));
        say_it_limps(&mut cluster, A, &[C]);
        cluster.run_until(3500, has_new_leader);
    }
}
