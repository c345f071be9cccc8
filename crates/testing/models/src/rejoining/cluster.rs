//! The replicas, and what each step does to them. A step that cannot be taken gives `None`.

use super::log::{Entry, Log, MOST_REPLICAS, Position, Set};
use super::replica::{Leadership, Replica, Role, Voice};
use super::responses::{RecoveryResponse, RecoveryResponses};
use super::{Rejoining, Rule, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub(super) replicas: [Replica; MOST_REPLICAS],
    pub(super) losses: u8,
    pub(super) restarts: u8,
    pub(super) dismissals: u8,
    /// The most that anyone has committed.
    pub(super) committed: Log,
    /// A bit for each term that has had a leader.
    led_terms: u8,
    pub(super) had_two_leaders: bool,
    /// Each replica's first answer, still on its way. Only kept where it could be taken.
    old_answers: [Option<RecoveryResponse>; MOST_REPLICAS],
}

impl Cluster {
    pub(super) fn new(voters: Set) -> Self {
        let mut replicas = [Replica {
            term: 1,
            has_voted: true,
            log: Log::new(voters),
            has_log: true,
            is_whole: true,
            commit: 0,
            role: Role::Follower,
            voice: Voice::Full,
            is_lost: false,
            is_dismissed: false,
            dismissed_at: Position::default(),
        }; MOST_REPLICAS];
        replicas[0].role = Role::Leader(Leadership::default());
        Self {
            replicas,
            losses: 0,
            restarts: 0,
            dismissals: 0,
            committed: Log::new(voters),
            led_terms: 1 << 1,
            had_two_leaders: false,
            old_answers: [None; MOST_REPLICAS],
        }
    }

    pub(super) fn keeps_commits(&self) -> bool {
        self.replicas.iter().all(|replica| {
            let is_later = replica.term > self.committed.last().term;
            let leads = matches!(replica.role, Role::Leader(_));
            let owed = if leads && is_later { self.committed.end } else { replica.commit };
            replica.log.agrees_through(&self.committed) >= owed
        })
    }

    /// Only two wipes at once can take the last copies of a commit, and then neither disk may get its
    /// voice back. This shows a loss one election sooner than `keeps_commits` does.
    pub(super) fn stops_without_a_commit(&self) -> bool {
        let has_all = |it: &Replica| it.log.agrees_through(&self.committed) >= self.committed.end;
        let lost = self.replicas.iter().filter(|replica| replica.is_lost).count();
        self.replicas.iter().any(has_all) || lost >= 2
    }

    pub(super) fn take(&mut self, model: &Rejoining, step: Step) -> Option<()> {
        match step {
            Step::Campaign(at) => {
                let replica = &mut self.replicas[at];
                require(replica.log.voters().has(at))?;
                replica.hear_of(replica.term + 1);
                (replica.has_voted, replica.role) = (true, Role::Candidate(Set(0).with(at)));
            }
            Step::Vote { by, candidate } => self.vote(model, by, candidate)?,
            Step::Win(at) => self.win(at)?,
            Step::Propose(at) => self.propose(at, self.replicas[at].log.voters()),
            Step::Promote { leader, learner } => {
                let (mut replica, voters) =
                    (self.replicas[leader], self.replicas[leader].log.voters());
                require(replica.is_settled() && !voters.has(learner))?;
                require(replica.leadership()?.may_vote.has(learner))?;
                if model.keeps(Rule::DiscountNewcomer) {
                    self.replicas[leader].leadership()?.matched[learner] = 0;
                }
                self.propose(leader, voters.with(learner));
            }
            Step::Remove { leader, voter } => {
                let voters = self.replicas[leader].log.voters();
                // A sole voter that loses its disk is a lost majority.
                require(self.replicas[leader].is_settled() && voters.count() > 2)?;
                require(voters.has(voter))?;
                self.propose(leader, voters.without(voter));
            }
            Step::Sync(at) => self.sync(at),
            Step::Replicate { leader, to } => self.replicate(model, leader, to)?,
            Step::Answer { by, to } => {
                self.meet(model, by, to);
                if model.keeps(Rule::WholeAnswer) {
                    self.sync(by);
                }
                let mut on_disk = self.replicas[by];
                on_disk.drop_unsynced(by);
                let response = on_disk.recovery_response();
                if !model.keeps(Rule::Nonce) {
                    self.old_answers[by].get_or_insert(response);
                }
                self.weigh(model, to, by, response)?;
            }
            Step::AnswerOfOld { by, to } => self.weigh(model, to, by, self.old_answers[by]?)?,
            Step::NotAVoter { leader, learner } => {
                self.answer_not_a_voter(model, leader, learner)?
            }
            Step::Dismiss { leader, peer } => self.dismiss(model, leader, peer)?,
            Step::DropLog(at) => self.drop_log(model, at)?,
            Step::Copy(at) => {
                let Voice::Copying { target, source, .. } = self.replicas[at].voice else {
                    return None;
                };
                let source = self.replicas[source];
                match source.has_log && source.log.holds(target) {
                    true => self.replicas[at].log.take_next(&source.log),
                    false => self.replicas[at].ask(at, RecoveryResponses::default()),
                }
            }
            Step::Crash(at) | Step::CutPower(at) => {
                self.restarts += 1;
                let replica = &mut self.replicas[at];
                replica.restart(at);
                if step == Step::CutPower(at) || replica.voice != Voice::Full {
                    replica.ask(at, RecoveryResponses::default());
                }
            }
            Step::Wipe(at) => self.lose(model, at, None),
            Step::RollBack { replica, to } => self.lose(model, replica, Some(to)),
        }
        (0..model.replicas).for_each(|at| self.follow_up(model, at));
        Some(())
    }

    /// What a replica does at once, with no message.
    fn follow_up(&mut self, model: &Rejoining, at: usize) {
        let replica = &mut self.replicas[at];
        if let Role::Leader(Leadership { matched, .. }) = replica.role {
            let is_held = |index| replica.log.voters().mostly(|voter| matched[voter] >= index);
            let is_own = |index| replica.log.at(index).term == replica.term;
            let later = replica.commit + 1..=replica.log.end;
            replica.commit =
                later.rev().find(|&i| is_own(i) && is_held(i)).unwrap_or(replica.commit);
            let is_further = replica.commit > self.committed.end;
            if is_further && replica.log.agrees_through(&self.committed) == self.committed.end {
                self.committed = replica.log;
                self.committed.cut_after(replica.commit);
            }
        }
        match replica.voice {
            Voice::Copying { term, target, .. } if replica.log.last() >= target => {
                replica.admit(model, term, Voice::Full);
            }
            Voice::Probation(index) if index <= replica.commit => replica.voice = Voice::Full,
            _ => {}
        }
        replica.is_lost &= replica.voice != Voice::Full;
        replica.is_whole |= replica.voice == Voice::Full;
    }

    fn vote(&mut self, model: &Rejoining, by: usize, candidate: usize) -> Option<()> {
        let Replica { term, log, role: Role::Candidate(votes), .. } = self.replicas[candidate]
        else {
            return None;
        };
        let old = self.replicas[candidate].promotion_of(by).map(|(_, old)| old);
        let is_ignored =
            model.keeps(Rule::ElectWithOldVoters) && old.is_some_and(|old| old.count() % 2 == 0);
        let voter = &mut self.replicas[by];
        require(log.voters().has(by) && voter.voice == Voice::Full && voter.term <= term)?;
        voter.hear_of(term);
        if !voter.has_voted && log.last() >= voter.log.last() {
            voter.has_voted = true;
            let votes = if is_ignored { votes } else { votes.with(by) };
            self.replicas[candidate].role = Role::Candidate(votes);
        }
        Some(())
    }

    fn win(&mut self, at: usize) -> Option<()> {
        let Replica { term, log, role: Role::Candidate(votes), .. } = self.replicas[at] else {
            return None;
        };
        require(log.voters().mostly(|voter| votes.has(voter)))?;
        let mut leadership = Leadership { first: log.end + 1, ..Leadership::default() };
        leadership.matched[at] = log.end;
        self.replicas[at].role = Role::Leader(leadership);
        self.had_two_leaders |= self.led_terms >> term & 1 == 1;
        self.led_terms |= 1 << term;
        self.propose(at, log.voters());
        Some(())
    }

    fn propose(&mut self, at: usize, voters: Set) {
        let replica = &mut self.replicas[at];
        replica.log.push(Entry { term: replica.term, voters });
    }

    fn sync(&mut self, at: usize) {
        let end = self.replicas[at].log.end;
        if let Some(leadership) = self.replicas[at].leadership() {
            leadership.matched[at] = end;
        }
    }

    /// The follower gets one more entry if there is one, and acknowledges all that it shares.
    fn replicate(&mut self, model: &Rejoining, from: usize, to: usize) -> Option<()> {
        let leader = self.replicas[from];
        let follower = &mut self.replicas[to];
        require(!follower.is_mute() && follower.term <= leader.term)?;
        follower.hear_of(leader.term);
        (follower.role, follower.is_dismissed) = (Role::Follower, false);
        let shared = follower.log.agrees_through(&leader.log);
        let through =
            if is_withheld(model, &leader, to) { 0 } else { leader.log.end.min(shared + 1) };
        if through > shared {
            follower.log.take_next(&leader.log);
        }
        follower.commit = follower.commit.max(leader.commit.min(through));
        let may_vote = follower.voice == Voice::Full && !leader.log.voters().has(to);
        let leadership = self.replicas[from].leadership()?;
        leadership.matched[to] = through;
        leadership.may_vote = leadership.may_vote.without(to);
        if may_vote {
            leadership.may_vote = leadership.may_vote.with(to);
        }
        Some(())
    }

    /// `at` adopts the present boot of a mute peer.
    fn meet(&mut self, model: &Rejoining, at: usize, peer: usize) {
        if let Some(known) = self.replicas[at].leadership().filter(|_| model.keeps(Rule::Fence)) {
            (known.matched[peer], known.may_vote) = (0, known.may_vote.without(peer));
        }
        if let Role::Candidate(votes) = &mut self.replicas[at].role
            && model.keeps(Rule::ForgetVote)
        {
            *votes = votes.without(peer);
        }
    }

    fn weigh(
        &mut self,
        model: &Rejoining,
        at: usize,
        by: usize,
        said: RecoveryResponse,
    ) -> Option<()> {
        let replica = &mut self.replicas[at];
        let Voice::Asking(responses) = &mut replica.voice else { return None };
        let pending = said.pending.filter(|_| model.keeps(Rule::AskPendingVoters));
        // A first answer will be asked for again, so its details would only multiply the states.
        let is_first = model.keeps(Rule::SecondRound) && !responses.fenced.has(by);
        let (term, last) =
            if is_first { (0, Some(Position::default())) } else { (said.term, said.last) };
        responses.record(by, RecoveryResponse { term, last, pending, ..said });
        let (responses, voters) = (*responses, responses.voters());
        let Some((term, target, source)) = responses.verdict() else { return Some(()) };
        let is_fenced = voters.without(at).iter().all(|voter| responses.fenced.has(voter));
        let is_being_promoted = voters.has(at) && !responses.settled.voters.has(at);
        if !is_fenced && model.keeps(Rule::SecondRound) {
            replica.ask(at, responses);
        } else if responses.has_every_commit(model, target, source)
            && !(is_being_promoted && model.keeps(Rule::AwaitOwnPromotion))
        {
            replica.voice = Voice::Copying { term, target, source };
        }
        Some(())
    }

    /// Only a settled leader that a quorum has confirmed may tell a peer that it is no voter.
    fn may_rule(&self, from: usize, peer: usize) -> bool {
        let (leader, voters) = (self.replicas[from], self.replicas[from].log.voters());
        let confirms = |voter: &Replica| !voter.is_mute() && voter.term == leader.term;
        leader.is_settled()
            && !voters.has(peer)
            && voters.mostly(|voter| confirms(&self.replicas[voter]))
    }

    fn answer_not_a_voter(&mut self, model: &Rejoining, from: usize, learner: usize) -> Option<()> {
        let leader = self.replicas[from];
        require(matches!(self.replicas[learner].voice, Voice::Asking(_)))?;
        require(self.may_rule(from, learner))?;
        self.meet(model, from, learner);
        let owed = if model.keeps(Rule::Probation) { leader.commit } else { 0 };
        self.replicas[learner].admit(model, leader.term, Voice::Probation(owed));
        Some(())
    }

    fn dismiss(&mut self, model: &Rejoining, from: usize, peer: usize) -> Option<()> {
        let leader = self.replicas[from];
        require(self.may_rule(from, peer) && self.replicas[peer].term <= leader.term)?;
        self.dismissals += 1;
        // It is no member, so the leader keeps nothing about it.
        self.meet(model, from, peer);
        let replica = &mut self.replicas[peer];
        replica.is_dismissed = true;
        if model.keeps(Rule::Tombstone) {
            let committed = Position { term: leader.term, index: leader.commit };
            replica.dismissed_at = replica.dismissed_at.max(committed);
        }
        Some(())
    }

    /// That is no fault, so it does not count as a lost disk.
    fn drop_log(&mut self, model: &Rejoining, at: usize) -> Option<()> {
        let replica = &mut self.replicas[at];
        require(replica.log.last() <= replica.dismissed_at || !model.keeps(Rule::Tombstone))?;
        replica.forget(at, None);
        replica.ask(at, RecoveryResponses::default());
        Some(())
    }

    fn lose(&mut self, model: &Rejoining, at: usize, kept: Option<u8>) {
        self.losses += 1;
        let replica = &mut self.replicas[at];
        replica.forget(at, kept);
        (replica.is_lost, replica.dismissed_at) = (true, Position::default());
        if model.keeps(Rule::Mute) {
            replica.ask(at, RecoveryResponses::default());
        }
    }
}

fn is_withheld(model: &Rejoining, leader: &Replica, peer: usize) -> bool {
    let (Some((pending, old)), Role::Leader(leadership)) = (leader.promotion_of(peer), leader.role)
    else {
        return false;
    };
    let owed = match model.keeps(Rule::WithholdUntilOwnTerm) {
        true => pending.max(leadership.first),
        false => pending,
    };
    model.keeps(Rule::WithholdPromotion) && !old.mostly(|voter| leadership.matched[voter] >= owed)
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
