//! I14: damage is repaired as long as each entry has a good copy, and is never skipped if not.

use bytes::Bytes;
use weir_log::{Change, Damage, Entry, EntryKind, Vote};
use weir_raft::{DamagedPart, TransferReason, Trouble};
use weir_types::{LogIndex, Position, Term};

use crate::cluster::{A, B, C, Cluster, D, id, membership};
use crate::disk::Disk;

const ALL: [usize; 3] = [A, B, C];

/// More entries than a replica keeps in memory, on every broker that is up.
fn fill(cluster: &mut Cluster) -> Vec<Position> {
    let entries = (0..100).map(|_| cluster.commit(300)).collect();
    cluster.run(1000);
    entries
}

fn restart_all(cluster: &mut Cluster, loses_power: bool) {
    for broker in ALL {
        if loses_power { cluster.cut_power(broker) } else { cluster.kill(broker) }
    }
    ALL.into_iter().for_each(|broker| cluster.start(broker));
}

#[track_caller]
fn assert_recovers(cluster: &mut Cluster, brokers: &[usize], last: Position) {
    cluster.run_until(5000, |cluster| {
        let is_well = |&broker: &usize| {
            cluster.has_applied(broker, last) && cluster.brokers[broker].disk.damage.is_empty()
        };
        brokers.iter().all(is_well) && cluster.leader().is_some()
    });
    cluster.commit(10);
}

fn entry(index: LogIndex) -> DamagedPart {
    DamagedPart::Entries { first: index, last: index }
}

#[test]
fn damage_found_by_a_read_is_repaired_from_a_peer() {
    let mut cluster = Cluster::of_three();
    cluster.kill(C);
    let entries = fill(&mut cluster);
    let term = cluster.replica(A).term();
    cluster.brokers[A].disk.spoil(entries[5].index);
    cluster.start(C);
    assert_recovers(&mut cluster, &ALL, entries[99]);
    assert_eq!(cluster.replica(A).leading(), Some(term), "a repair costs no election");
}

/// As if each read of the entry failed, however often it is written.
fn fail_reads(cluster: &mut Cluster, brokers: &[usize], index: LogIndex, times: usize) {
    for _ in 0..times {
        for &broker in brokers {
            let now = cluster.now();
            cluster.replica(broker).report_damage(now, Damage::of_entries(index, index));
            cluster.run(250);
        }
    }
}

#[test]
fn a_leader_whose_damage_comes_back_gives_up_the_lead_for_longer_each_time() {
    let mut cluster = Cluster::of_three();
    let index = fill(&mut cluster)[5].index;
    for spell in [30_000, 60_000] {
        assert_eq!(cluster.leader(), Some(A));
        fail_reads(&mut cluster, &[A], index, 5);
        let stand_in = cluster.leader().filter(|&it| it != A).expect("another leads");
        for (wait, leader) in [(spell - 3000, stand_in), (3000, A)] {
            cluster.run(wait);
            cluster.replica(stand_in).transfer_leadership(Some(id(A)), TransferReason::Preferred);
            cluster.run(1000);
            assert_eq!(cluster.leader(), Some(leader));
        }
    }
}

#[test]
fn the_lead_rests_though_damage_comes_back_on_every_replica() {
    let mut cluster = Cluster::of_three();
    let index = fill(&mut cluster)[5].index;
    fail_reads(&mut cluster, &ALL, index, 6);
    let leaders = cluster.leaders();
    fail_reads(&mut cluster, &ALL, index, 100);
    assert_eq!(cluster.leaders(), leaders);
    cluster.commit(10);
}

#[test]
fn replicas_that_are_all_damaged_in_different_entries_repair_each_other() {
    for (spoiled, loses_power) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut cluster = Cluster::of_three();
        let entries = fill(&mut cluster);
        for (place, entry) in entries.iter().enumerate() {
            // With three, every entry is left with just one good copy.
            let harmed = (0..spoiled).filter(|broker| place % spoiled != *broker);
            harmed.for_each(|broker| cluster.brokers[broker].disk.spoil(entry.index));
        }
        restart_all(&mut cluster, loses_power);
        assert_recovers(&mut cluster, &ALL, entries[99]);
    }
}

#[test]
fn two_damaged_replicas_need_no_third() {
    let mut cluster = Cluster::of_three();
    let entries = fill(&mut cluster);
    ALL.into_iter().for_each(|broker| cluster.kill(broker));
    cluster.brokers[A].disk.spoil(entries[10].index);
    cluster.brokers[B].disk.spoil(entries[90].index);
    cluster.brokers[B].disk.damage.checkpoint = true;
    cluster.start(A);
    cluster.start(B);
    assert_recovers(&mut cluster, &[A, B], entries[99]);
}

#[test]
fn a_damaged_replica_votes_by_the_true_end_of_its_log() {
    let mut cluster = Cluster::of_three();
    cluster.kill(C);
    let entries = fill(&mut cluster);
    cluster.kill(A);
    cluster.kill(B);
    cluster.brokers[B].disk.spoil(entries[0].index);
    cluster.start(B);
    cluster.start(C);
    cluster.run(5000);
    assert_eq!(cluster.leader(), None);
    let waits = Trouble::Damaged { part: entry(entries[0].index), silent: vec![id(A)] };
    assert_eq!(cluster.replica(B).trouble(), Some(waits));

    cluster.start(A);
    assert_recovers(&mut cluster, &ALL, entries[99]);
}

#[test]
fn an_entry_with_no_good_copy_is_named_and_never_skipped() {
    for loses_power in [false, true] {
        let mut cluster = Cluster::of_three();
        let entries = fill(&mut cluster);
        let whole = cluster.brokers[C].disk.clone();
        for (broker, more) in [(A, 3), (B, 0), (C, 1)] {
            entries[40..=40 + more]
                .iter()
                .for_each(|it| cluster.brokers[broker].disk.spoil(it.index));
        }
        cluster.brokers[B].disk.spoil(entries[70].index);
        restart_all(&mut cluster, loses_power);
        ALL.into_iter().for_each(|broker| cluster.replica(broker).vouch());
        cluster.run(10_000);
        assert_eq!(cluster.leader(), None);
        let lost = Trouble::NoGoodCopy { part: entry(entries[40].index), entries_after: 59 };
        for broker in ALL {
            assert_eq!(cluster.replica(broker).trouble(), Some(lost.clone()));
            assert_eq!(cluster.replica(broker).intact_through(), Some(entries[39]));
            assert_eq!(cluster.replica(broker).applied(), entries[39].index);
            assert_eq!(cluster.brokers[broker].disk.last(), entries[99].index);
        }
        assert_eq!(cluster.brokers[B].disk.damage.entry_count(), 1, "the rest is repaired");

        cluster.restart_with(C, whole.image());
        assert_recovers(&mut cluster, &ALL, entries[99]);
    }
}

#[test]
fn a_log_that_is_known_to_lack_writes_cannot_be_vouched_for() {
    let mut cluster = Cluster::of_three();
    let mut short = cluster.brokers[B].disk.image();
    short.change(Change::Doubt);
    cluster.isolate(C);
    let x = cluster.commit(10);
    cluster.kill(A);
    cluster.restart_with(B, short);
    cluster.cuts.clear();
    cluster.replica(B).vouch();
    cluster.run(5000);
    assert_eq!(cluster.leader(), None);
    assert_eq!(cluster.replica(B).trouble(), Some(Trouble::Incomplete(vec![id(A)])));
    cluster.start(A);
    assert_recovers(&mut cluster, &ALL, x);
}

/// A has one entry more than the others, and it is damaged.
fn with_a_sole_damaged_copy() -> (Cluster, Position, Position) {
    let mut cluster = Cluster::of_three();
    let committed = cluster.commit(10);
    cluster.run(100);
    cluster.isolate(A);
    let alone = cluster.propose(A, 10).unwrap();
    cluster.run(10);
    ALL.into_iter().for_each(|broker| cluster.kill(broker));
    cluster.brokers[A].disk.spoil(alone.index);
    cluster.cuts.clear();
    (cluster, committed, alone)
}

#[test]
fn a_damaged_entry_that_no_majority_had_does_not_stop_the_log() {
    for loses_power in [false, true] {
        let (mut cluster, committed, alone) = with_a_sole_damaged_copy();
        restart_all(&mut cluster, loses_power);
        assert_recovers(&mut cluster, &ALL, committed);
        assert!(!cluster.brokers[A].disk.holds(alone));
    }
}

#[test]
fn a_damaged_entry_that_outlived_another_leaders_entry_in_its_place_does_not_stop_the_log() {
    for loses_power in [false, true] {
        let (mut cluster, committed, alone) = with_a_sole_damaged_copy();
        // As in Raft's figure 8: B led one term and A the next, and neither reached anybody.
        let term = |later| Term(alone.term.0 + later);
        for (broker, term, index) in [(B, term(1), alone.index), (A, term(2), alone.index.next())] {
            let position = Position { term, index };
            let first = Entry::new(position, EntryKind::Command, Bytes::new());
            let vote = Change::Vote(Vote { term, voted_for: Some(id(broker)) });
            cluster.brokers[C].disk.change(vote.clone());
            cluster.brokers[broker].disk.change(vote);
            cluster.brokers[broker].disk.change(Change::Append(vec![first]));
        }
        restart_all(&mut cluster, loses_power);
        assert_recovers(&mut cluster, &ALL, committed);
    }
}

#[test]
fn half_of_the_voters_cannot_say_that_an_entry_was_never_committed() {
    let mut cluster = Cluster::new(1, 4, &[A, B, C, D]);
    cluster.commit(10);
    cluster.run(5);
    [C, D].into_iter().for_each(|broker| cluster.isolate(broker));
    let x = cluster.propose(A, 10).unwrap();
    // Once D is being removed, two are a majority.
    cluster.want(membership(&ALL, &[]));
    cluster.run_until(100, |cluster| cluster.has_applied(A, x));
    [A, B, C, D].into_iter().for_each(|broker| cluster.cut_power(broker));
    let whole = cluster.brokers[B].disk.image();
    [A, B].into_iter().for_each(|broker| cluster.brokers[broker].disk.spoil(x.index));
    cluster.cuts.clear();
    [A, B, C, D].into_iter().for_each(|broker| cluster.start(broker));
    cluster.run(10_000);
    assert!([A, B].iter().all(|&broker| cluster.brokers[broker].disk.holds(x)));
    cluster.restart_with(B, whole);
    assert_recovers(&mut cluster, &ALL, x);
}

#[test]
fn of_two_voters_one_can_say_that_it_never_had_the_others_entry() {
    let mut cluster = Cluster::new(1, 2, &[A, B]);
    let committed = cluster.commit(10);
    cluster.isolate(A);
    let alone = cluster.propose(A, 10).unwrap();
    cluster.run(10);
    [A, B].into_iter().for_each(|broker| cluster.kill(broker));
    cluster.brokers[A].disk.spoil(alone.index);
    cluster.cuts.clear();
    [A, B].into_iter().for_each(|broker| cluster.start(broker));
    assert_recovers(&mut cluster, &[A, B], committed);
}

#[test]
fn a_damaged_entry_that_a_wiped_disk_may_have_had_is_not_given_up() {
    let (mut cluster, _, alone) = with_a_sole_damaged_copy();
    cluster.brokers[B].disk = Disk::default();
    restart_all(&mut cluster, false);
    cluster.run(10_000);
    assert_eq!(cluster.leader(), None);
    let lost = Trouble::NoGoodCopy { part: entry(alone.index), entries_after: 0 };
    assert_eq!(cluster.replica(A).trouble(), Some(lost));
}

#[test]
fn a_leader_that_cannot_read_an_entry_of_its_own_makes_way() {
    let mut cluster = Cluster::of_three();
    cluster.starved = Some(B);
    cluster.kill(C);
    let entries: Vec<_> = (0..60).map(|_| cluster.propose(A, 300).unwrap()).collect();
    cluster.run(20);
    cluster.brokers[A].disk.spoil(entries[0].index);
    cluster.starved = None;
    cluster.start(C);
    cluster.run_until(5000, |cluster| cluster.leader().is_some_and(|leader| leader != A));
    let last = cluster.commit(10);
    assert_recovers(&mut cluster, &ALL, last);
}

#[test]
fn a_peers_checkpoint_replaces_damaged_entries_that_it_has_dropped() {
    let mut cluster = Cluster::of_three();
    let entries = fill(&mut cluster);
    cluster.truncate(B);
    cluster.truncate(C);
    cluster.run(20);
    cluster.brokers[A].disk.spoil(entries[50].index);
    restart_all(&mut cluster, false);
    assert_recovers(&mut cluster, &ALL, entries[99]);
}

#[test]
fn a_damaged_checkpoint_is_made_again_by_a_peer_that_has_the_entries() {
    let mut cluster = Cluster::of_three();
    let entries = fill(&mut cluster);
    cluster.truncate(A);
    // Only A can win the next election.
    cluster.isolate(A);
    cluster.propose(A, 10);
    cluster.run(10);
    ALL.into_iter().for_each(|broker| cluster.kill(broker));
    cluster.cuts.clear();
    cluster.brokers[A].disk.damage.checkpoint = true;
    cluster.start(A);
    cluster.start(B);
    cluster.run_until(2000, |cluster| cluster.replica(B).take_checkpoint_wanted().is_some());
    assert!(!cluster.replica(A).caught_up());
    cluster.truncate(B);
    assert_recovers(&mut cluster, &[A, B], entries[99]);
}

#[test]
fn a_running_replica_repairs_what_it_has_in_memory_by_itself() {
    let mut cluster = Cluster::of_three();
    let last = fill(&mut cluster)[99];
    cluster.isolate(B);
    let damage = Damage { checkpoint: true, ..Damage::of_entries(last.index, last.index) };
    cluster.brokers[B].disk.damage = damage.clone();
    let now = cluster.now();
    cluster.replica(B).report_damage(now, damage);
    cluster.run_until(20, |cluster| cluster.brokers[B].disk.damage.is_empty());
}

#[test]
fn a_crash_in_the_middle_of_a_repair_loses_no_good_copy() {
    let mut cluster = Cluster::of_three();
    let entries = fill(&mut cluster);
    for (place, entry) in entries.iter().enumerate() {
        let harmed = ALL.into_iter().filter(|broker| place % 3 != *broker);
        harmed.for_each(|broker| cluster.brokers[broker].disk.spoil(entry.index));
    }
    for round in 0..20 {
        restart_all(&mut cluster, round % 2 == 0);
        cluster.run(5 + round);
    }
    let left: u64 = cluster.brokers.iter().map(|broker| broker.disk.damage.parts()).sum();
    assert!((1..200).contains(&left), "the crashes came in the middle: {left} are left");
    assert_recovers(&mut cluster, &ALL, entries[99]);
}
