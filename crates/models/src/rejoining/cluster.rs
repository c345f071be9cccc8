//! The replicas, and what each step does to them. A step that cannot be taken gives `None`.

use super::census::{Census, Electorate, Testimony};
use super::log::{Entry, Log, MOST_REPLICAS, Position, Set};
use super::{Rejoining, Rule, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub(super) replicas: [Replica; MOST_REPLICAS],
    pub(super) losses: u8,
    pub(super) restarts: u8,
    /// The most that anyone has committed.
    pub(super) committed: Log,
    /// A bit for each term that has had a leader.
    led_terms: u8,
    pub(super) had_two_leaders: bool,
    /// Each replica's first answer, still on its way. Only kept where it could be taken.
    old_answers: [Option<Testimony>; MOST_REPLICAS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Replica {
    pub term: u8,
    has_voted: bool,
    pub log: Log,
    has_log: bool,
    commit: u8,
    pub role: Role,
    pub voice: Voice,
    /// Its disk has forgotten something, and it has not yet rejoined. It cannot see this.
    pub is_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Role {
    Follower,
    Candidate(Set),
    Leader(Leadership),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Leadership {
    first: u8,
    /// Its own is how far it has synced: it sends entries before that.
    matched: [u8; MOST_REPLICAS],
    may_vote: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Voice {
    Asking(Census),
    Copying {
        term: u8,
        target: Position,
        source: usize,
    },
    /// It follows, and votes once this much is committed.
    Probation(u8),
    Full,
}

impl Replica {
    fn is_mute(&self) -> bool {
        matches!(self.voice, Voice::Asking(_) | Voice::Copying { .. })
    }

    fn leadership(&mut self) -> Option<&mut Leadership> {
        if let Role::Leader(leadership) = &mut self.role { Some(leadership) } else { None }
    }

    fn pending(&self) -> Option<u8> {
        self.log.changes().next().filter(|&index| index > self.commit)
    }

    /// If the peer is being promoted: where, and who voted before.
    fn promotion_of(&self, peer: usize) -> Option<(u8, Set)> {
        let (pending, old) = self.pending().map(|at| (at, self.log.at(at - 1).voters))?;
        (self.log.voters().has(peer) && !old.has(peer)).then_some((pending, old))
    }

    fn is_settled(&self) -> bool {
        self.pending().is_none() && matches!(self.role, Role::Leader(l) if l.first <= self.commit)
    }

    fn testimony(&self) -> Testimony {
        let at = |as_of| Electorate { as_of, voters: self.log.at(as_of).voters };
        let settled = at(self.commit.max(self.log.changes().nth(1).unwrap_or(0)));
        Testimony {
            term: self.term.max(self.log.last().term),
            last: self.has_log.then(|| self.log.last()),
            settled: if self.has_log { settled } else { Electorate::default() },
            pending: self.pending().map(at),
        }
    }

    fn hear_of(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
    }

    fn ask(&mut self, me: usize, mut census: Census) {
        census.next_round();
        census.record(me, self.testimony());
        self.voice = Voice::Asking(census);
    }

    fn admit(&mut self, model: &Rejoining, term: u8, voice: Voice) {
        self.hear_of(term.max(self.log.last().term));
        self.has_voted |= model.keeps(Rule::SpentVote);
        (self.has_log, self.voice) = (true, voice);
    }

    fn drop_unsynced(&mut self, me: usize) {
        if let Role::Leader(leadership) = self.role {
            self.log.cut_after(leadership.matched[me]);
            self.commit = self.commit.min(self.log.end);
        }
    }

    fn restart(&mut self, me: usize) {
        self.drop_unsynced(me);
        (self.role, self.commit) = (Role::Follower, 0);
    }
}

impl Cluster {
    pub(super) fn new(voters: Set) -> Self {
        let mut replicas = [Replica {
            term: 1,
            has_voted: true,
            log: Log::new(voters),
            has_log: true,
            commit: 0,
            role: Role::Follower,
            voice: Voice::Full,
            is_lost: false,
        }; MOST_REPLICAS];
        replicas[0].role = Role::Leader(Leadership::default());
        Self {
            replicas,
            losses: 0,
            restarts: 0,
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

    pub(super) fn take(&mut self, model: &Rejoining, step: Step) -> Option<()> {
        match step {
            Step::Stand(at) => {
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
                let testimony = on_disk.testimony();
                if !model.keeps(Rule::Nonce) {
                    self.old_answers[by].get_or_insert(testimony);
                }
                self.weigh(model, to, by, testimony)?;
            }
            Step::AnswerOfOld { by, to } => self.weigh(model, to, by, self.old_answers[by]?)?,
            Step::Release { leader, learner } => self.release(model, leader, learner)?,
            Step::Copy(at) => {
                let Voice::Copying { target, source, .. } = self.replicas[at].voice else {
                    return None;
                };
                let source = self.replicas[source];
                match source.has_log && source.log.holds(target) {
                    true => self.replicas[at].log.take_next(&source.log),
                    false => self.replicas[at].ask(at, Census::default()),
                }
            }
            Step::Crash(at) | Step::CutPower(at) => {
                self.restarts += 1;
                let replica = &mut self.replicas[at];
                replica.restart(at);
                if step == Step::CutPower(at) || replica.voice != Voice::Full {
                    replica.ask(at, Census::default());
                }
            }
            Step::Wipe(at) => self.lose(model, at, 0, false),
            Step::RollBack { replica, to } => self.lose(model, replica, to, true),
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
        follower.role = Role::Follower;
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

    /// `at` adopts the present life of a mute peer.
    fn meet(&mut self, model: &Rejoining, at: usize, peer: usize) {
        if let Some(known) = self.replicas[at].leadership().filter(|_| model.keeps(Rule::Fence)) {
            (known.matched[peer], known.may_vote) = (0, known.may_vote.without(peer));
        }
    }

    fn weigh(&mut self, model: &Rejoining, at: usize, by: usize, said: Testimony) -> Option<()> {
        let replica = &mut self.replicas[at];
        let Voice::Asking(census) = &mut replica.voice else { return None };
        let pending = said.pending.filter(|_| model.keeps(Rule::AskPendingVoters));
        // A first answer will be asked for again, so its details would only multiply the states.
        let is_first = model.keeps(Rule::SecondRound) && !census.fenced.has(by);
        let (term, last) =
            if is_first { (0, Some(Position::default())) } else { (said.term, said.last) };
        census.record(by, Testimony { term, last, pending, ..said });
        let (census, voters) = (*census, census.voters());
        let Some((term, target, source)) = census.verdict() else { return Some(()) };
        let is_fenced = voters.without(at).iter().all(|voter| census.fenced.has(voter));
        let is_being_promoted = voters.has(at) && !census.settled.voters.has(at);
        if !is_fenced && model.keeps(Rule::SecondRound) {
            replica.ask(at, census);
        } else if !(is_being_promoted && model.keeps(Rule::AwaitOwnPromotion)) {
            replica.voice = Voice::Copying { term, target, source };
        }
        Some(())
    }

    fn release(&mut self, model: &Rejoining, from: usize, learner: usize) -> Option<()> {
        let (leader, voters) = (self.replicas[from], self.replicas[from].log.voters());
        require(matches!(self.replicas[learner].voice, Voice::Asking(_)))?;
        require(leader.is_settled() && !voters.has(learner))?;
        let confirms = |voter: &Replica| !voter.is_mute() && voter.term == leader.term;
        require(voters.mostly(|voter| confirms(&self.replicas[voter])))?;
        self.meet(model, from, learner);
        let owed = if model.keeps(Rule::Probation) { leader.commit } else { 0 };
        self.replicas[learner].admit(model, leader.term, Voice::Probation(owed));
        Some(())
    }

    fn lose(&mut self, model: &Rejoining, at: usize, kept: u8, keeps_log: bool) {
        self.losses += 1;
        let replica = &mut self.replicas[at];
        replica.restart(at);
        replica.log.cut_after(kept.min(replica.log.end));
        (replica.term, replica.has_voted) = (replica.log.last().term, false);
        replica.has_log &= keeps_log;
        replica.is_lost = true;
        if model.keeps(Rule::Mute) {
            replica.ask(at, Census::default());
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
