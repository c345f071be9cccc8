//! Elections, leadership transfers, ReadIndex (I4) and the cost of the busy path. Times are
//! simulated.

use weir_raft::Lane;
use weir_raft::TransferReason::Preferred;

use crate::cluster::{A, B, C, Cluster, id};

fn has_new_leader(cluster: &mut Cluster) -> bool {
    cluster.leader().is_some_and(|leader| leader != A)
}

#[test]
fn a_killed_leader_is_replaced_in_tens_of_milliseconds() {
    for seed in 0..100 {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        // Either follower may have the longer log.
        cluster.cuts.insert((A, B + seed as usize % 2));
        cluster.commit(10);
        cluster.cuts.clear();
        cluster.kill(A);
        cluster.run_until(70, has_new_leader);
    }
}

#[test]
fn a_paused_leader_is_replaced_within_half_a_second_and_is_never_confirmed_again() {
    for seed in 0..100 {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        cluster.brokers[A].paused_until = u64::MAX;
        cluster.run_until(500, has_new_leader);
        cluster.commit(10);
        cluster.brokers[A].paused_until = 0;
        let round = cluster.request_read_index(A);
        cluster.run(500);
        assert!(cluster.replica(A).confirmed() < round);
    }
}

#[test]
fn a_deposed_leader_answers_no_prompt_read() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        let earlier = cluster.replica(A).start_prompt_read().expect("it leads");
        cluster.run_until(50, |cluster| cluster.replica(A).may_answer(earlier));
        cluster.brokers[A].paused_until = u64::MAX;
        cluster.run_until(500, has_new_leader);
        cluster.commit(10);
        cluster.brokers[A].paused_until = 0;
        let read = cluster.replica(A).start_prompt_read().expect("it has heard nothing yet");
        for _ in 0..500 {
            assert!(!cluster.replica(A).may_answer(read));
            cluster.run(1);
        }
    }
}

#[test]
fn a_prompt_read_waits_for_no_entry_in_flight_and_confirms_no_read_that_must() {
    let mut cluster = Cluster::of_three();
    for follower in [B, C] {
        cluster.brokers[follower].stalled_until = cluster.millis + 40;
    }
    let entry = cluster.propose(A, 10).unwrap();
    let round = cluster.request_read_index(A);
    let read = cluster.replica(A).start_prompt_read().expect("it leads");
    assert!(!cluster.replica(A).may_answer(read));
    cluster.run_until(20, |cluster| cluster.replica(A).may_answer(read));
    assert!(!cluster.has_applied(A, entry) && cluster.replica(A).confirmed() < round);
    cluster.run_until(100, |cluster| cluster.replica(A).confirmed() >= round);
}

#[test]
fn a_leader_that_is_cut_off_steps_down() {
    let mut cluster = Cluster::of_three();
    cluster.isolate(A);
    cluster.run_until(600, |cluster| cluster.replica(A).leading().is_none());
}

#[test]
fn closed_sockets_and_paused_followers_do_not_depose_a_healthy_leader() {
    let mut cluster = Cluster::of_three();
    let term = cluster.replica(A).term();
    for followers in [&[B][..], &[C], &[B, C]] {
        let now = cluster.now();
        followers.iter().for_each(|&follower| cluster.replica(follower).peer_closed(now, id(A)));
        cluster.run(500);
    }
    cluster.brokers[B].paused_until = cluster.millis + 2000;
    cluster.run(3000);
    assert_eq!(cluster.leaders(), [(term, A)]);
}

#[test]
fn a_leadership_transfer_is_quick_and_keeps_every_accepted_proposal() {
    let mut cluster = Cluster::of_three();
    let accepted: Vec<_> = (0..20).map(|_| cluster.propose(A, 100).unwrap()).collect();
    cluster.replica(A).transfer_leadership(Some(id(C)), Preferred);
    assert_eq!(cluster.propose(A, 1), None);
    cluster.run_until(20, |cluster| cluster.leader() == Some(C));
    cluster.run_until(20, |cluster| accepted.iter().all(|&x| cluster.has_applied(A, x)));
}

#[test]
fn replicas_that_all_leave_do_not_pass_the_lead_around() {
    let mut cluster = Cluster::of_three();
    let before = cluster.leaders();
    [A, B, C].into_iter().for_each(|broker| cluster.replica(broker).leave());
    for _ in 0..20 {
        [A, B, C]
            .into_iter()
            .for_each(|broker| cluster.replica(broker).transfer_leadership(None, Preferred));
        cluster.run(50);
    }
    assert_eq!(cluster.leaders(), before);
    assert!(
        cluster.propose(A, 10).is_some(),
        "with no transferee, it serves for as long as it can"
    );
}

#[test]
fn the_lead_goes_to_the_voter_that_stays() {
    for (leaves, stays) in [(B, C), (C, B)] {
        let mut cluster = Cluster::of_three();
        let term = cluster.leaders()[0].0;
        [A, leaves].into_iter().for_each(|broker| cluster.replica(broker).leave());
        cluster.replica(A).transfer_leadership(Some(id(leaves)), Preferred);
        cluster.run_until(200, |cluster| {
            cluster.replica(A).transfer_leadership(None, Preferred);
            cluster.leader() == Some(stays)
        });
        assert_eq!(cluster.leaders()[0].0.0, term.0 + 1);
    }
}

#[test]
fn a_leader_with_a_stalled_disk_goes_on_committing_and_then_hands_over() {
    let mut cluster = Cluster::of_three();
    cluster.brokers[A].stalled_until = u64::MAX;
    let x = cluster.propose(A, 10).unwrap();
    cluster.run_until(10, |cluster| cluster.has_applied(A, x));
    cluster.run_until(500, has_new_leader);
    cluster.commit(10);
}

#[test]
fn a_voter_that_keeps_up_on_a_slow_disk_is_not_fit_to_lead_until_that_is_past() {
    let mut cluster = Cluster::of_three();
    let is_fit = |cluster: &mut Cluster, voter| {
        let now = cluster.now();
        cluster.replica(A).is_fit_to_lead(id(voter), now)
    };
    cluster.commit(10);
    cluster.run(500);
    cluster.brokers[B].stalled_until = cluster.millis + 300;
    cluster.commit(10);
    cluster.run(370);
    let now = cluster.now();
    assert!(cluster.replica(A).in_sync(now).contains(&id(B)));
    assert!(!is_fit(&mut cluster, B) && is_fit(&mut cluster, C));
    cluster.run_until(3000, |cluster| is_fit(cluster, B));
}

#[test]
fn a_dead_silent_or_stalled_follower_delays_no_commit() {
    let harms: [fn(&mut Cluster); 3] = [
        |cluster| cluster.kill(B),
        |cluster| cluster.isolate(B),
        |cluster| cluster.brokers[B].stalled_until = u64::MAX,
    ];
    for harm in harms {
        let mut cluster = Cluster::of_three();
        harm(&mut cluster);
        for _ in 0..300 {
            let x = cluster.propose(A, 10).unwrap();
            cluster.run_until(10, |cluster| cluster.has_applied(A, x));
            cluster.run(7);
        }
    }
}

#[test]
fn nothing_commits_before_it_is_durable_on_a_majority() {
    let mut cluster = Cluster::of_three();
    let term = cluster.replica(A).term();
    [B, C].into_iter().for_each(|follower| cluster.brokers[follower].stalled_until = u64::MAX);
    let x = cluster.propose(A, 10).unwrap();
    cluster.run(2000);
    assert!(!cluster.has_applied(A, x));
    assert_eq!(cluster.leaders(), [(term, A)], "heartbeats do not wait for the disk");
}

#[test]
fn followers_of_a_quiet_log_learn_of_a_commit_at_once() {
    let mut cluster = Cluster::of_three();
    for _ in 0..20 {
        let x = cluster.commit(10);
        cluster.run_until(5, |cluster| cluster.has_applied(B, x) && cluster.has_applied(C, x));
        cluster.run(17);
    }
}

#[test]
fn a_lost_append_is_sent_again_within_a_heartbeat() {
    let mut cluster = Cluster::of_three();
    cluster.lost_lane = Some(Lane::Data);
    let x = cluster.propose(A, 10).unwrap();
    cluster.run(5);
    cluster.lost_lane = None;
    cluster.run_until(60, |cluster| cluster.has_applied(A, x));
}

#[test]
fn under_load_read_index_and_commit_cost_no_messages_and_almost_no_writes() {
    let mut cluster = Cluster::of_three();
    let before = cluster.tally.clone();
    for _ in 0..500 {
        cluster.request_read_index(A);
        cluster.propose(A, 1).unwrap();
        cluster.run(1);
    }
    assert!(cluster.tally.read_rounds > 490);
    let (appends_and_answers, beats) = (500 * 2 * 2, 10 * 2 * 4);
    assert!(cluster.tally.messages - before.messages <= appends_and_answers + beats);
    assert!(cluster.tally.writes - before.writes <= 3 * (500 + 11));
    assert_eq!(cluster.tally.reads, 0);
}

#[test]
fn a_vote_counts_only_once_it_is_durable() {
    let mut cluster = Cluster::of_three();
    cluster.brokers[C].stalled_until = cluster.millis + 2000;
    cluster.kill(A);
    for _ in 0..1990 {
        cluster.run(1);
        assert_eq!(cluster.leader(), None);
    }
    cluster.commit(10);
}

#[test]
fn a_restarted_replica_is_not_given_the_lead_until_it_has_applied_its_log() {
    for (restarted, other) in [(B, C), (C, B)] {
        let mut cluster = Cluster::of_three();
        cluster.commit(100);
        cluster.run(500);
        cluster.kill(restarted);
        cluster.brokers[restarted].reads_stalled_until = u64::MAX;
        cluster.start(restarted);
        cluster.run(2000);
        let now = cluster.now();
        assert!(!cluster.replica(A).is_fit_to_lead(id(restarted), now));
        assert_eq!(cluster.replica(A).in_sync(now), [A, other].map(id));
        cluster.replica(A).transfer_leadership(None, Preferred);
        cluster.run_until(20, |cluster| cluster.leader() == Some(other));

        cluster.brokers[restarted].reads_stalled_until = 0;
        cluster.run(500);
        let now = cluster.now();
        assert!(cluster.replica(other).is_fit_to_lead(id(restarted), now));
    }
}

#[test]
fn a_replica_that_is_cut_off_says_once_why_it_asks_for_pre_votes() {
    let mut cluster = Cluster::of_three();
    cluster.brokers.iter_mut().for_each(|broker| broker.told.clear());
    cluster.cuts.insert((A, C));
    cluster.run(10_000);
    assert_eq!(
        cluster.brokers[C].told,
        [
            "asks for pre-votes: its leader, broker 0, has gone silent",
            "asks for pre-votes: it knows of no leader"
        ]
    );
    assert_eq!(cluster.brokers[B].told, ["refuses broker 2 its pre-vote: it has a live leader"]);
}
