//! Whose answers a mute replica needs, and what it and its source may take for a copy (I12).

use super::*;
use crate::message::{CopyRequest, RecoveryResponse, VoterSet};

fn unproven(voters: &[u16]) -> Recovered {
    Recovered { standing: Standing::Unproven, ..disk(voters) }
}

impl Subject {
    /// Each of these peers answers its latest question, with a log that ends at `last`.
    fn is_answered(&mut self, peers: &[u16], voters: &[u16], as_of: u64, last: Position) {
        let settled = VoterSet { as_of: LogIndex(as_of), voters: members(voters).voters };
        let (term, last, dismissed_at) = (last.term, Some(last), Position::default());
        let told = RecoveryResponse {
            term,
            last,
            is_complete: true,
            settled,
            pending: None,
            dismissed_at,
        };
        for &peer in peers {
            self.hear(peer, Rpc::RecoveryResponse(self.nonce_for(peer), told.clone()));
        }
    }

    /// It has heard both rounds, and is about to copy a log that ends at entry 9.
    fn copier(disk: Option<Recovered>) -> Self {
        let mut replica = Replica::open(config(), disk, Moment::START);
        replica.set_contacts(members(THREE).voters);
        let mut copier = Self::of(replica);
        (0..2).for_each(|_| copier.is_answered(&[1, 2], THREE, 2, at(2, 9)));
        assert!(copier.said_to(2).any(|it| matches!(it, Rpc::CopyRequest(_))));
        copier
    }
}

#[test]
fn a_voter_that_is_first_heard_of_in_the_second_round_is_asked_twice() {
    let (mut mute, four) = (Subject::open(unproven(THREE)), &[0, 1, 2, 3]);
    mute.is_answered(&[1, 2], THREE, 2, at(2, 4));
    mute.is_answered(&[1, 2, 3], four, 3, at(2, 4));
    assert!(mute.replica.is_mute());
    mute.is_answered(&[1, 2, 3], four, 3, at(2, 4));
    assert!(!mute.replica.is_mute());
}

#[test]
fn a_sole_voter_asks_its_learner_whether_the_log_has_grown_since() {
    let mut disk = unproven(&[0]);
    disk.checkpoint.membership.learners.insert(BrokerId(4));
    let mut mute = Subject::open(disk);
    mute.said.clear();
    mute.wait(100);
    assert!(
        mute.replica.is_mute() && mute.said_to(4).any(|it| matches!(it, Rpc::RecoveryRequest(_)))
    );
}

#[test]
fn a_copy_comes_only_from_a_log_that_holds_both_its_ends() {
    let mut source = Subject::open(disk(THREE));
    source.hear(1, append(2, at(2, 4), vec![entry(2, 5), entry(2, 6)]));
    let mut ask = |after, target| {
        let (nonce, base) = (Nonce(1), Some(LogIndex(1)));
        source.hear(2, Rpc::CopyRequest(CopyRequest { nonce, target, base, after }))
    };
    assert!(matches!(ask(at(2, 4), at(2, 6))[..], [Rpc::CopiedEntries { .. }]));
    assert!(matches!(ask(at(2, 4), at(3, 6))[..], [Rpc::CopyGone(_)]));
    assert!(matches!(ask(at(1, 4), at(2, 6))[..], [Rpc::CopyGone(_)]));
}

#[test]
fn a_damaged_checkpoint_is_not_copied() {
    let mut source = Subject::open(with_damaged_checkpoint());
    let asked = CopyRequest { nonce: Nonce(1), target: at(2, 4), base: None, after: at(0, 0) };
    assert!(source.hear(2, Rpc::CopyRequest(asked)).is_empty());
}

#[test]
fn a_late_checkpoint_does_not_take_a_copy_back() {
    let mut copier = Subject::copier(Some(unproven(THREE)));
    let nonce = copier.nonce_for(2);
    copier.hear(2, Rpc::CopiedCheckpoint(nonce, checkpoint(at(2, 7)).into()));
    copier.hear(2, Rpc::CopiedCheckpoint(nonce, checkpoint(at(2, 5)).into()));
    assert_eq!(copier.last(), at(2, 7));
}

#[test]
fn a_copy_takes_only_the_entries_that_follow_on_what_it_has_reached() {
    let no_checkpoint_yet = (None, at(0, 0));
    let not_compared_yet = (Some(unproven(THREE)), at(2, 4));
    for (disk, after) in [no_checkpoint_yet, not_compared_yet] {
        let mut copier = Subject::copier(disk);
        let piece = Piece { after, entries: vec![entry(2, after.index.0 + 1)] };
        let (nonce, commit) = (copier.nonce_for(2), LogIndex(0));
        copier.hear(2, Rpc::CopiedEntries { nonce, commit, piece });
        assert_eq!(copier.last(), after);
    }
}

#[test]
fn a_source_that_gives_nothing_is_passed_over_until_the_others_have_been_tried() {
    let mut copier = Subject::copier(None);
    for next in [1, 2] {
        copier.wait(2000);
        let before = copier.said.len();
        copier.is_answered(&[1, 2], THREE, 2, at(2, 9));
        let asked = copier.said[before..].iter().find(|it| matches!(it.1, Rpc::CopyRequest(_)));
        assert_eq!(asked.unwrap().0, next);
    }
}
