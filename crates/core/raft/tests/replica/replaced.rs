//! I12 and P9: a disk that was replaced comes back, with its mark.

use weir_log::{CleanStop, Standing};
use weir_raft::Trouble;
use weir_types::BootId;

use crate::cluster::{A, B, C, Cluster, D, id, membership};
use crate::disk::Disk;

const E: usize = 4;

/// Returns the old disk, once the new one has its voice.
fn replace(cluster: &mut Cluster, broker: usize) -> Disk {
    cluster.kill(broker);
    let old = cluster.brokers[broker].disk.clone();
    cluster.restart_with(broker, Disk::default());
    cluster.run_until(1000, |cluster| cluster.brokers[broker].disk.is_marked);
    cluster.run(100);
    old
}

fn votes(cluster: &mut Cluster, voters: &[usize]) -> bool {
    let wanted = membership(voters, &[]).voters;
    voters.iter().all(|&voter| cluster.replica(voter).membership().voters == wanted)
}

#[test]
fn a_replaced_disk_and_a_laggard_elect_nobody() {
    let mut cluster = Cluster::of_three();
    let old = replace(&mut cluster, B);
    cluster.kill(C);
    let x = cluster.commit(10);
    cluster.kill(A);
    cluster.restart_with(B, old);
    cluster.start(C);

    cluster.run(5000);
    assert_eq!(cluster.leader(), None);
    assert_eq!(cluster.replica(B).trouble(), Some(Trouble::Superseded(vec![id(A)])));
    assert_eq!(cluster.brokers[B].disk.recover().unwrap().standing, Standing::Incomplete);

    cluster.start(A);
    cluster.run_until(2000, |cluster| [A, B, C].iter().all(|&b| cluster.has_applied(b, x)));
}

#[test]
fn a_voter_that_was_promoted_since_knows_of_the_replacement() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    let old = replace(&mut cluster, B);
    cluster.want(membership(&[A, B, D], &[]));
    cluster.run_until(2000, |cluster| votes(cluster, &[A, B, D]));
    [A, B, C, D].into_iter().for_each(|broker| cluster.kill(broker));
    cluster.restart_with(B, old);
    cluster.start(D);
    cluster.run(5000);
    assert!(cluster.replica(B).is_mute());
}

#[test]
fn a_learners_old_disk_does_not_vote_in_place_of_the_one_that_was_promoted() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C]);
    cluster.want(membership(&[A, B, C], &[D]));
    cluster.run(500);
    // Only the leader hears of the learner's new disk.
    cluster.cuts.extend([(D, B), (B, D), (D, C), (C, D)]);
    let old = replace(&mut cluster, D);
    cluster.want(membership(&[A, B, D], &[]));
    cluster.run_until(2000, |cluster| votes(cluster, &[A, B, D]));
    [B, C].into_iter().for_each(|broker| cluster.kill(broker));
    cluster.commit(10);
    cluster.kill(A);
    cluster.cuts.clear();
    cluster.restart_with(D, old);
    cluster.start(B);
    cluster.run(5000);
    assert_eq!(cluster.leader(), None);
}

#[test]
fn a_replaced_disk_does_not_answer_for_the_one_that_took_its_place() {
    let mut cluster = Cluster::of_three();
    let old = replace(&mut cluster, B);
    cluster.kill(C);
    cluster.commit(10);
    // Only A's disk is lost. The other that has the entry is merely away.
    cluster.kill(B);
    let new = cluster.brokers[B].disk.clone();
    cluster.restart_with(A, Disk::default());
    cluster.restart_with(B, old);
    cluster.start(C);
    cluster.run(5000);
    assert!(cluster.replica(A).is_mute() && cluster.replica(B).is_mute());

    cluster.restart_with(B, new);
    cluster.commit(10);
}

#[test]
fn disks_that_could_not_rejoin_supersede_nothing() {
    let mut cluster = Cluster::of_three();
    cluster.commit(10);
    [B, C].into_iter().for_each(|broker| cluster.kill(broker));
    let unmounted = [B, C].map(|broker| cluster.brokers[broker].disk.clone());
    [B, C].into_iter().for_each(|broker| cluster.restart_with(broker, Disk::default()));
    cluster.run(2000);
    [B, C].into_iter().for_each(|broker| cluster.kill(broker));
    for (broker, disk) in [B, C].into_iter().zip(unmounted) {
        cluster.restart_with(broker, disk);
    }
    cluster.commit(10);
    assert!(!cluster.replica(B).is_mute() && !cluster.replica(C).is_mute());
}

#[test]
fn two_of_five_disks_are_replaced_at_once() {
    let mut cluster = Cluster::new(1, 5, &[A, B, C, D, E]);
    let x = cluster.commit(10);
    [A, E].into_iter().for_each(|broker| cluster.kill(broker));
    [A, E].into_iter().for_each(|broker| cluster.restart_with(broker, Disk::default()));
    cluster.run_until(2000, |cluster| [A, E].iter().all(|&b| cluster.has_applied(b, x)));
}

const STOP: CleanStop = CleanStop { number: 1, boot_id: BootId(1) };

fn stop_cleanly(cluster: &mut Cluster, broker: usize) -> Disk {
    cluster.cut_power(broker);
    cluster.brokers[broker].disk.clean_stop = Some(STOP);
    cluster.brokers[broker].disk.image()
}

#[test]
fn a_replica_that_claims_its_clean_stop_needs_only_a_majority() {
    let mut cluster = Cluster::of_three();
    cluster.kill(C);
    stop_cleanly(&mut cluster, B);
    cluster.start(B);
    cluster.run(1000);
    cluster.replica(B).claimed(CleanStop { number: 2, ..STOP });
    assert!(cluster.replica(B).is_mute());
    cluster.replica(B).claimed(STOP);
    cluster.commit(10);
}

#[test]
fn a_start_that_rejoins_instead_of_claiming_still_spoils_the_proof() {
    let mut cluster = Cluster::of_three();
    let copy = stop_cleanly(&mut cluster, B);
    cluster.start(B);
    cluster.run(1000);
    cluster.kill(C);
    cluster.commit(10);
    cluster.kill(A);
    cluster.restart_with(B, copy);
    cluster.replica(B).claimed(STOP);
    cluster.start(C);
    cluster.run(5000);
    assert_eq!(cluster.leader(), None);
}
