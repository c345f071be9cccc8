//! What a mute replica has heard. It follows `responses.rs` of the replica.

use super::log::{MOST_REPLICAS, Position, Set};
use super::{Rejoining, Rule};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct VoterSet {
    pub as_of: u8,
    pub voters: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryResponse {
    pub term: u8,
    pub last: Option<Position>,
    /// It knows of nothing that it has lost.
    pub is_whole: bool,
    pub settled: VoterSet,
    pub pending: Option<VoterSet>,
    pub dismissed_at: Position,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecoveryResponses {
    pub answers: [Option<RecoveryResponse>; MOST_REPLICAS],
    pub settled: VoterSet,
    /// Who had answered before this round began.
    pub fenced: Set,
}

impl RecoveryResponses {
    pub fn record(&mut self, from: usize, response: RecoveryResponse) {
        let rank = |voter_set: VoterSet| (voter_set.voters.count() > 0, voter_set.as_of);
        if rank(response.settled) > rank(self.settled) {
            self.settled = response.settled;
        }
        // What it says is settled has been taken in, and would only tell equal states apart.
        self.answers[from] = Some(RecoveryResponse { settled: VoterSet::default(), ..response });
    }

    pub fn next_round(&mut self) {
        for (replica, answer) in self.answers.iter_mut().enumerate() {
            if answer.take().is_some() {
                self.fenced = self.fenced.with(replica);
            }
        }
    }

    pub fn voters(&self) -> Set {
        self.voter_sets().fold(Set(0), |all, set| Set(all.0 | set.voters.0))
    }

    /// The highest term, the best log and who has it. `None` until every voter has answered.
    pub fn verdict(&self) -> Option<(u8, Position, usize)> {
        let (mut term, mut best) = (self.last_dismissal().term, None);
        for voter in self.voters().iter() {
            let answer = self.answers[voter]?;
            term = term.max(answer.term);
            best = best.max(answer.last.map(|last| (last, voter)));
        }
        best.map(|(last, source)| (term, last, source))
    }

    /// `source` has the best log, which ends at `best`.
    pub fn has_every_commit(&self, model: &Rejoining, best: Position, source: usize) -> bool {
        let is_lost = |&voter: &usize| self.answers[voter].is_some_and(|answer| !answer.is_whole);
        let is_next_change_known = match model.keeps(Rule::OnlyTheBestLogExcuses) {
            true => self.answers[source].is_some_and(|answer| self.undecided(&answer).is_some()),
            false => self.voter_sets().count() > 1,
        };
        let is_majority_lost = |VoterSet { as_of, voters }| {
            let is_succeeded = is_next_change_known && as_of == self.settled.as_of;
            let may_have_shrunk =
                model.keeps(Rule::TwoOfFour) && voters.count() > 2 && !is_succeeded;
            let fewest = voters.count() - usize::from(may_have_shrunk);
            voters.iter().filter(is_lost).count() > fewest / 2
        };
        self.last_dismissal() <= best && !self.voter_sets().any(is_majority_lost)
    }

    fn last_dismissal(&self) -> Position {
        self.answers.iter().flatten().map(|answer| answer.dismissed_at).max().unwrap_or_default()
    }

    fn voter_sets(&self) -> impl Iterator<Item = VoterSet> {
        let undecided = self.answers.iter().flatten().filter_map(|answer| self.undecided(answer));
        undecided.chain([self.settled])
    }

    fn undecided(&self, answer: &RecoveryResponse) -> Option<VoterSet> {
        answer.pending.filter(|pending| pending.as_of > self.settled.as_of)
    }
}
