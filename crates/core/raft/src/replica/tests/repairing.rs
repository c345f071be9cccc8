//! What may take the place of something damaged, and when a damaged entry may be given up (I14).

use super::*;
use crate::Trouble;
use crate::message::{NoCopy, WantedCopy};

fn damage(index: u64) -> Damage {
    Damage::of_entries(LogIndex(index), LogIndex(index))
}

fn damaged_at(index: u64, voters: &[u16]) -> Recovered {
    Recovered { damage: damage(index), ..disk(voters) }
}

impl Subject {
    /// For so long, every peer that is asked for a good copy says that it never had the entry.
    fn is_denied_copies_for(&mut self, millis: u64) {
        for _ in 0..millis {
            for (peer, said) in std::mem::take(&mut self.said) {
                if let Rpc::RepairRequest(wanted) = said {
                    self.hear(peer, Rpc::RepairRefused(wanted, NoCopy::NotInLog));
                }
            }
            self.wait(1);
        }
    }

    fn advises_giving_up(&self) -> bool {
        matches!(self.replica.trouble(), Some(Trouble::NoGoodCopy { .. }))
    }
}

#[test]
fn a_checkpoint_is_written_again_from_memory_only_if_memory_has_it() {
    for (disk, is_rewritten) in [(disk(THREE), true), (with_damaged_checkpoint(), false)] {
        let mut subject = Subject::open(disk);
        subject.replica.report_damage(subject.now, Damage { checkpoint: true, entries: vec![] });
        subject.settle();
        let is_checkpoint = |change: &Change| matches!(change, Change::Truncate(_));
        assert_eq!(subject.written.iter().any(is_checkpoint), is_rewritten);
    }
}

#[test]
fn an_entry_of_another_term_is_no_good_copy() {
    let mut subject = Subject::open(damaged_at(3, THREE));
    for (term, is_repaired) in [(3, false), (2, true)] {
        let piece = Piece { after: at(2, 2), entries: vec![entry(term, 3)] };
        subject.hear(1, Rpc::RepairEntries(piece));
        assert_eq!(subject.replica.damage().is_empty(), is_repaired);
    }
}

/// As on a disk that reads nothing, where the read that one repair begins with finds the last again.
#[test]
fn damage_that_always_comes_back_is_not_repaired_without_rest() {
    let mut subject = Subject::open(damaged_at(4, THREE));
    subject.replica.report_damage(subject.now, damage(2));
    let mut repairs = 0;
    for _ in 0..2000 {
        for (peer, said) in std::mem::take(&mut subject.said) {
            if let Rpc::RepairRequest(WantedCopy::Entries { first, .. }) = said {
                let index = first.index.0;
                let piece = Piece { after: at(2, index - 1), entries: vec![entry(2, index)] };
                subject.hear(peer, Rpc::RepairEntries(piece));
                subject.replica.report_damage(subject.now, damage(index));
                repairs += 1;
            }
        }
        subject.wait(1);
    }
    assert!((10..100).contains(&repairs), "{repairs}");
}

#[test]
fn a_checkpoint_repairs_only_a_damaged_log_whose_commits_it_agrees_with() {
    let base_after = |disk, position| {
        let mut subject = Subject::open(disk);
        subject.hear(1, Rpc::RepairSnapshot(checkpoint(position).into()));
        (subject.base(), subject.replica.term())
    };
    assert_eq!(base_after(disk(THREE), at(2, 4)), (at(2, 1), Term(2)));
    assert_eq!(base_after(damaged_at(3, THREE), at(1, 4)), (at(2, 1), Term(2)));
    assert_eq!(base_after(damaged_at(3, THREE), at(5, 9)), (at(5, 9), Term(5)));
}

#[test]
fn a_leaders_state_machine_is_not_replaced_under_it() {
    let mut leader = Subject::leader_of(THREE);
    leader.replica.report_damage(leader.now, damage(3));
    assert!(!leader.replica.may_replace_checkpoint(at(2, 4)));
    leader.hear(1, Rpc::RepairSnapshot(checkpoint(at(2, 4)).into()));
    assert_eq!((leader.base(), leader.replica.leading()), (at(2, 4), None));
}

#[test]
fn a_state_from_elsewhere_replaces_only_damage_in_the_log_that_it_is_of() {
    let takes = |disk, position| {
        let mut subject = Subject::open(disk);
        subject.replica.replace_checkpoint(position, "found".into());
        subject.base() == position
    };
    assert!(takes(damaged_at(3, THREE), at(2, 3)) && takes(with_damaged_checkpoint(), at(2, 3)));
    assert!(!takes(disk(THREE), at(2, 3)));
    assert!(!takes(damaged_at(3, THREE), at(2, 2)));
    assert!(!takes(damaged_at(3, THREE), at(3, 3)));
}

#[test]
fn an_entry_that_nobody_else_has_is_given_up_unless_it_is_known_to_be_committed() {
    let mut uncommitted = Subject::open(damaged_at(3, THREE));
    uncommitted.is_denied_copies_for(800);
    assert!(!uncommitted.advises_giving_up());
    uncommitted.is_denied_copies_for(1000);
    assert_eq!(uncommitted.last(), at(2, 2));

    let mut committed = Subject::open(damaged_at(2, THREE));
    committed.is_denied_copies_for(800);
    assert!(!committed.advises_giving_up(), "a peer may be about to be repaired itself");
    committed.is_denied_copies_for(1000);
    assert!(committed.advises_giving_up() && committed.last() == at(2, 4));
}

/// With the other voter's removal in its log, it was a majority by itself.
#[test]
fn one_of_two_voters_keeps_an_entry_that_it_may_have_committed_alone() {
    let data = weir_types::format::encode(&members(&[0]));
    let removal = Entry::new(at(2, 4), EntryKind::Membership, data);
    for (membership_entries, last) in [(vec![], at(2, 2)), (vec![removal], at(2, 4))] {
        let mut subject = Subject::open(Recovered { membership_entries, ..damaged_at(3, &[0, 1]) });
        subject.is_denied_copies_for(2000);
        assert_eq!(subject.last(), last);
    }
}

#[test]
fn a_survivor_offers_only_what_comes_before_its_damage() {
    let replica = Subject::open(with_damaged_checkpoint()).replica;
    assert!(replica.intact_through().is_none() && replica.checkpoint().is_none());

    let replica = Subject::open(damaged_at(3, THREE)).replica;
    assert!(replica.holds(at(2, 2)) && !replica.holds(at(1, 2)));
    let remains = replica.remains();
    assert_eq!((remains.last, remains.cut_off), (Some(at(2, 2)), 2));
    assert!(remains.is_damaged_voter(BrokerId(0)) && !remains.is_damaged_voter(BrokerId(3)));

    assert_eq!(Subject::open(disk(THREE)).replica.remains().cut_off, 0);
}
