//! What a mute replica has heard from its peers, and what follows from it (I12).
//!
//! Its own log cannot say who the voters are, since that may be an old copy. So every answer
//! carries memberships, and the voters are those of the newest one that anybody knows to be
//! committed, together with those of any later one that may be.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::{BrokerId, Position, Term};

use crate::message::{RecoveryResponse, VoterSet};
use crate::raft_core::LogStore;

impl RecoveryResponse {
    pub fn of(store: &LogStore, term: Term, is_complete: bool, dismissed_at: Position) -> Self {
        let at = |as_of| VoterSet { as_of, voters: store.membership_at(as_of).voters.clone() };
        Self {
            term: term.max(store.last.term),
            last: store.exists().then_some(store.last),
            is_complete,
            settled: at(store.settled_through()),
            pending: store.pending_membership().map(at),
            dismissed_at,
        }
    }
}

/// The answers to one round of asking, and the asker's own.
#[derive(Default)]
pub(crate) struct RecoveryResponses {
    answers: BTreeMap<BrokerId, RecoveryResponse>,
    /// Kept from round to round, since what was committed stays so.
    settled: VoterSet,
}

impl RecoveryResponses {
    pub fn record(&mut self, from: BrokerId, response: RecoveryResponse) {
        let rank = |voter_set: &VoterSet| (!voter_set.voters.is_empty(), voter_set.as_of);
        if rank(&response.settled) > rank(&self.settled) {
            self.settled = response.settled.clone();
        }
        self.answers.insert(from, response);
    }

    /// Forgets the answers, and returns who gave them.
    pub fn next_round(&mut self) -> BTreeSet<BrokerId> {
        std::mem::take(&mut self.answers).into_keys().collect()
    }

    /// The asker's own counts too.
    pub fn answers(&self) -> usize {
        self.answers.len()
    }

    pub fn has_answered(&self, broker: BrokerId) -> bool {
        self.answers.contains_key(&broker)
    }

    /// Empty until someone with a log has answered.
    pub fn voters(&self) -> BTreeSet<BrokerId> {
        self.voter_sets().flat_map(|voter_set| &voter_set.voters).copied().collect()
    }

    pub fn missing(&self) -> Vec<BrokerId> {
        self.voters().into_iter().filter(|&voter| !self.has_answered(voter)).collect()
    }

    /// The empty and damaged voters, if they are enough to have committed something by themselves.
    ///
    /// Two of four are. They are a majority of the three that remain once another is removed, and
    /// nobody else need have heard of that. But not if the best log already holds the change that
    /// follows those four. A leader commits in its own term before it changes the voters, so the
    /// author of any other change had a term that a complete voter knows, and the best log is that
    /// leader's or a later one's. If the other change had committed, it would be there instead.
    pub fn lost_majority(&self) -> Option<Vec<BrokerId>> {
        let best = self.best_log().and_then(|(_, voter)| self.answers[&voter].pending.as_ref());
        let is_next_change_known = best.is_some_and(|next| next.as_of > self.settled.as_of);
        self.voter_sets().find_map(|VoterSet { as_of, voters }| {
            let is_lost =
                |voter: &_| self.answers.get(voter).is_some_and(|answer| !answer.is_complete);
            let lost: Vec<_> = voters.iter().copied().filter(is_lost).collect();
            let is_succeeded = is_next_change_known && *as_of == self.settled.as_of;
            let may_have_shrunk = voters.len() > 2 && !is_succeeded;
            let fewest = voters.len() - usize::from(may_have_shrunk);
            (lost.len() > fewest / 2).then_some(lost)
        })
    }

    /// Its promotion may not have reached the old voters, who can settle that without it. A sole
    /// voter cannot, but is its own majority.
    pub fn is_promoting(&self, broker: BrokerId) -> bool {
        let old = &self.settled.voters;
        old.len() > 1 && !old.contains(&broker) && self.voters().contains(&broker)
    }

    /// A log that is vouched for must go on above every dismissal, or it would stay outdated.
    pub fn highest_term(&self) -> Term {
        let dismissals = self.answers.values().map(|answer| answer.dismissed_at.term);
        self.counted().map(|(_, answer)| answer.term).chain(dismissals).max().unwrap_or_default()
    }

    pub fn best_log(&self) -> Option<(Position, BrokerId)> {
        self.counted().filter_map(|(&voter, answer)| Some((answer.last?, voter))).max()
    }

    /// The voters whose logs end in the term of `best`. They hold it, or will if its leader lives.
    pub fn likely_to_hold(&self, best: Position) -> impl Iterator<Item = BrokerId> {
        let is_near = move |it: &RecoveryResponse| it.last.is_some_and(|it| it.term == best.term);
        self.counted().filter(move |(_, it)| is_near(it)).map(|(&voter, _)| voter)
    }

    /// Whether the log has gone on without the voters that are known. One that was removed has
    /// dropped its log, and would otherwise pass for a voter that has nothing newer.
    pub fn is_outdated(&self, best: Position) -> bool {
        self.answers.values().any(|answer| answer.dismissed_at > best)
    }

    /// Removed members never count.
    fn counted(&self) -> impl Iterator<Item = (&BrokerId, &RecoveryResponse)> {
        let voters = self.voters();
        self.answers.iter().filter(move |(broker, _)| voters.contains(broker))
    }

    fn voter_sets(&self) -> impl Iterator<Item = &VoterSet> {
        let pending = self.answers.values().filter_map(|answer| answer.pending.as_ref());
        let undecided = pending.filter(|pending| pending.as_of > self.settled.as_of);
        undecided.chain([&self.settled])
    }
}

#[cfg(test)]
mod tests {
    use weir_types::LogIndex;

    use super::*;

    fn voters(as_of: u64, voters: &[u16]) -> VoterSet {
        VoterSet { as_of: LogIndex(as_of), voters: voters.iter().copied().map(BrokerId).collect() }
    }

    /// Of four voters, 1 and 4 are incomplete. The last of 2's entries removes 4, in term 2.
    fn while_a_fourth_voter_leaves(last_term_of_3: u64) -> RecoveryResponses {
        let empty = RecoveryResponse::of(&LogStore::empty(1), Term(0), false, Position::default());
        let complete = |term, index, pending| RecoveryResponse {
            term: Term(term),
            last: Some(Position { term: Term(term), index: LogIndex(index) }),
            is_complete: true,
            settled: voters(5, &[1, 2, 3, 4]),
            pending,
            ..empty.clone()
        };
        let mut responses = RecoveryResponses::default();
        responses.record(BrokerId(1), empty.clone());
        responses.record(BrokerId(2), complete(2, 7, Some(voters(7, &[1, 2, 3]))));
        responses.record(BrokerId(3), complete(last_term_of_3, 6, None));
        responses.record(BrokerId(4), empty);
        responses
    }

    /// Broker 4 has heard that it was removed, and the only one who knew that has lost its disk.
    #[test]
    fn a_removed_voter_and_one_lost_disk_are_no_lost_majority() {
        assert_eq!(while_a_fourth_voter_leaves(2).lost_majority(), None);
    }

    #[test]
    fn a_removal_that_a_later_leader_lacks_does_not_rule_out_another() {
        let lost = while_a_fourth_voter_leaves(3).lost_majority();
        assert_eq!(lost, Some(vec![BrokerId(1), BrokerId(4)]));
    }

    #[test]
    fn the_first_entry_after_a_vouch_is_not_outdated() {
        let dismissed_at = Position { term: Term(9), index: LogIndex(50) };
        let tombstone = RecoveryResponse::of(&LogStore::empty(1), Term(0), false, dismissed_at);
        let mut responses = RecoveryResponses::default();
        responses.record(BrokerId(1), tombstone);
        let first_of = |term| Position { term, index: LogIndex(1) };
        assert!(responses.is_outdated(first_of(Term(9))));
        assert!(!responses.is_outdated(first_of(Term(responses.highest_term().0 + 1))));
    }
}
