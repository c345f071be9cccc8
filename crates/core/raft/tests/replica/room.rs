//! I11 and I5: quotas, and logs that are longer than memory.

use weir_raft::{Quota, Trouble};

use crate::cluster::{A, B, C, Cluster, D, QUOTA, Weather, id, membership};
use crate::disk::Disk;

#[test]
fn a_leader_refuses_entries_rather_than_exceed_its_quota_and_can_still_be_replaced() {
    let mut cluster = Cluster::of_three();
    while cluster.propose(A, 1000).is_some() {
        cluster.run(1);
    }
    assert!(cluster.replica(A).fullness() > 0.95);
    cluster.run(20);
    cluster.kill(A);
    cluster.commit(1);
}

#[test]
fn a_full_follower_is_freed_by_the_leaders_checkpoint() {
    let mut cluster = Cluster::of_three();
    cluster.kill(C);
    cluster.brokers[C].quota = QUOTA / 4;
    cluster.start(C);
    (0..10).for_each(|_| _ = cluster.commit(1000));
    cluster.truncate(A);
    assert!(cluster.replica(A).fullness() < 0.01);
    let last = (0..10).map(|_| cluster.commit(1000)).last().unwrap();
    assert!(cluster.replica(A).fullness() > 0.6, "the smallest quota counts");
    cluster.run_until(300, |cluster| cluster.has_applied(C, last));

    (0..10).for_each(|_| _ = cluster.commit(1000));
    cluster.run(100);
    assert_eq!(cluster.replica(C).trouble(), Some(Trouble::Full));
}

#[test]
fn a_leader_whose_followers_answer_but_store_nothing_steps_down() {
    let mut cluster = Cluster::of_three();
    (0..10).for_each(|_| _ = cluster.commit(1000));
    let term = cluster.replica(A).leading();
    cluster.run(10_000);
    assert_eq!(cluster.replica(A).leading(), term, "an idle leader has nothing to commit");

    // Their disks fill before the leader has heard of it.
    let full = Quota { limit: 0, ..Quota::of(QUOTA) };
    [B, C].into_iter().for_each(|broker| cluster.replica(broker).set_quota(full));
    cluster.propose(A, 1000).unwrap();
    cluster.run_until(5000, |cluster| cluster.replica(A).leading() != term);

    [B, C].into_iter().for_each(|broker| cluster.replica(broker).set_quota(Quota::of(QUOTA)));
    cluster.commit(10);
}

#[test]
fn a_log_caught_above_a_lowered_quota_can_still_take_the_entry_that_frees_it() {
    let mut cluster = Cluster::of_three();
    (0..30).for_each(|_| _ = cluster.commit(1000));
    let lowered = Quota { limit: QUOTA, ..Quota::of(QUOTA / 4) };
    [A, B, C].into_iter().for_each(|broker| cluster.replica(broker).set_quota(lowered));
    assert!(cluster.replica(A).fullness() > 1.0);
    cluster.commit(10);
    cluster.truncate(A);
    cluster.replica(A).set_quota(Quota::of(QUOTA / 4));
    assert_eq!(cluster.propose(A, QUOTA as usize / 4), None);
}

#[test]
fn a_voter_that_was_silent_has_room_for_all_that_the_leader_took_meanwhile() {
    let mut cluster = Cluster::of_three();
    cluster.replica(C).set_quota(Quota::of(QUOTA / 4));
    cluster.commit(10);
    cluster.run(100);
    cluster.isolate(C);
    cluster.run(1000);
    // As a shard does, which refuses batches by the leader's fullness.
    while cluster.replica(A).fullness() < 0.8 {
        cluster.commit(1000);
    }
    cluster.cuts.clear();
    cluster.kill(B);
    cluster.run(1000);
    cluster.commit(10);
}

#[test]
fn a_learner_whose_quota_the_log_would_fill_is_promoted_only_once_that_has_shrunk() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.replica(D).set_quota(Quota::of(QUOTA / 4));
    cluster.commit(10);
    while cluster.replica(A).fullness() < 0.238 {
        cluster.commit(10);
    }
    cluster.want(membership(&[A, B, D], &[]));
    let is_promoted =
        |cluster: &mut Cluster| cluster.replica(A).membership().voters.contains(&id(D));
    cluster.run(1000);
    assert!(!is_promoted(&mut cluster));
    cluster.truncate(A);
    cluster.run_until(1000, is_promoted);
}

#[test]
fn a_laggard_is_served_from_the_disk_or_with_the_checkpoint() {
    for truncates in [false, true] {
        let mut cluster = Cluster::of_three();
        cluster.isolate(C);
        let last = (0..100).map(|_| cluster.commit(300)).last().unwrap();
        if truncates {
            cluster.truncate(A);
        }
        cluster.cuts.clear();
        cluster.tally.reads = 0;
        cluster.run_until(300, |cluster| cluster.has_applied(C, last));
        assert_eq!(cluster.tally.reads == 0, truncates);
    }
}

#[test]
fn a_voter_that_would_transfer_back_for_its_short_disk_is_unfit_though_the_third_is_out_of_reach() {
    let mut cluster = Cluster::of_three();
    cluster.cuts.extend([(A, C), (C, A)]);
    cluster.replica(B).set_quota(Quota { available: QUOTA / 4, ..Quota::of(QUOTA) });
    cluster.run(1000);
    let is_fit = |cluster: &mut Cluster| {
        cluster.commit(10);
        let now = cluster.now();
        cluster.replica(A).is_fit_to_lead(id(B), now)
    };
    assert!(!is_fit(&mut cluster));

    cluster.replica(B).set_quota(Quota::of(QUOTA));
    cluster.run(200);
    assert!(is_fit(&mut cluster));
}

#[test]
fn a_leader_that_was_elected_with_a_full_log_hands_over_to_one_with_room() {
    let mut cluster = Cluster::of_three();
    while cluster.propose(A, 100).is_some() {
        cluster.run(1);
    }
    cluster.run(100);
    cluster.truncate(C);
    cluster.kill(A);
    cluster.run_until(100, |cluster| cluster.leader() == Some(B));
    cluster.run_until(100, |cluster| cluster.leader() == Some(C));
    cluster.commit(1000);
}

#[test]
fn a_snapshot_in_parts_arrives_whole_though_parts_are_lost_and_the_log_moves_on() {
    for seed in 0..40 {
        let mut cluster = Cluster::new(seed, 3, &[A, B, C]);
        cluster.ledger.padding = 4000;
        cluster.kill(C);
        let missed = cluster.commit(10);
        cluster.run(100);
        [A, B].into_iter().for_each(|broker| cluster.truncate(broker));
        cluster.weather = Weather { drop: 0.05, duplicate: 0.2, delay: 0.1 };
        // A leader offers it to a follower, and any voter to one that has lost its disk.
        if seed % 2 == 0 {
            cluster.start(C)
        } else {
            cluster.restart_with(C, Disk::default())
        }
        for round in 0.. {
            assert!(round < 3000, "seed {seed}: the download never ends");
            if cluster.has_applied(C, missed) {
                break;
            }
            cluster.leader().and_then(|leader| cluster.propose(leader, 10));
            cluster.run(10);
            [A, B].into_iter().for_each(|broker| cluster.truncate(broker));
        }
    }
}

#[test]
fn a_checkpoint_that_has_grown_waits_until_it_leaves_room_for_its_successor_and_the_catalog() {
    const SIZE: u64 = 8000;
    let mut cluster = Cluster::of_three();
    cluster.ledger.padding = SIZE as u32 / 4 - 1;
    let first = cluster.commit(10);
    let with_room =
        |largest_checkpoint| Quota { largest_checkpoint, left_to_others: 1000, ..Quota::of(QUOTA) };
    let base = |cluster: &mut Cluster| cluster.replica(A).checkpoint().unwrap().position;

    cluster.replica(A).set_quota(with_room(2 * SIZE));
    cluster.truncate(A);
    assert!(base(&mut cluster) < first, "the catalog could record no more seals");
    cluster.replica(A).set_quota(with_room(2 * SIZE + 1000));
    assert_eq!(base(&mut cluster), first);

    // One that is no larger than the last can only free room.
    let second = cluster.commit(10);
    cluster.replica(A).set_quota(with_room(SIZE));
    cluster.truncate(A);
    assert_eq!(base(&mut cluster), second);
}
