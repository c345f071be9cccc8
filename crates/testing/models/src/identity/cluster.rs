//! The processes and the bucket, and what each step does. One that cannot be taken gives `None`.

use super::process::{BROKERS, Leadership, Process, Registration, Role, Round};
use super::{FIRST, Identity, PLACES, Rule, SECOND, Step, id_at};
use crate::rejoining::log::{Entry, Log, Set};

const EVERYONE: Set = Set(0b111);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub(super) processes: [Process; PLACES],
    pub(super) has_second: bool,
    pub(super) crashes: u8,
    pub(super) wipes: u8,
    /// Also the number of the newest proof in the bucket.
    pub(super) clean_stops: u8,
    /// The number of the newest that has been claimed.
    pub(super) claimed: u8,
    ids_drawn: u8,
    ids_rise: bool,
    committed: Log,
    /// A bit for each term that has had a leader.
    led_terms: u8,
    pub(super) had_two_leaders: bool,
    has_forked: bool,
}

impl Cluster {
    pub(super) fn new(model: &Identity, leader: usize, ids_rise: bool) -> Self {
        let log = Log::new(if model.is_learner { EVERYONE.without(FIRST) } else { EVERYONE });
        let mut processes =
            [Process { term: 1, has_voted: true, log, ..Process::default() }; PLACES];
        processes[leader].role = Role::Leader(Leadership::default());
        Self { processes, ids_rise, committed: log, led_terms: 1 << 1, ..Self::default() }
    }

    pub(super) fn keeps_commits(&self) -> bool {
        let lacks_one = |process: &Process| {
            matches!(process.role, Role::Leader(_))
                && process.term > self.committed.last().term
                && process.log.agrees_through(&self.committed) < self.committed.end
        };
        !self.has_forked && !self.processes.iter().any(lacks_one)
    }

    pub(super) fn take(&mut self, model: &Identity, step: Step) -> Option<()> {
        match step {
            Step::Campaign(at) => {
                let process = &mut self.processes[at];
                require(process.term < model.terms && process.log.voters().has(id_at(at)))?;
                process.hear_of(process.term + 1);
                (process.has_voted, process.role) = (true, Role::Candidate);
            }
            Step::Vote { by, candidate } => self.vote(model, by, candidate)?,
            Step::Propose(at) => self.propose(model, at, self.processes[at].log.voters())?,
            Step::Promote(at) => self.promote(model, at)?,
            Step::Replicate { leader, to } => self.replicate(model, leader, to),
            Step::Answer { by, to } => self.answer(model, by, to),
            Step::Weigh(at) => self.weigh(model, at)?,
            Step::NotAVoter { leader, learner } => {
                self.answer_not_a_voter(model, leader, learner)?
            }
            Step::Crash(at) => {
                self.crashes += 1;
                let process = &mut self.processes[at];
                process.role = Role::Follower;
                if !model.keeps(Rule::Durable) {
                    process.registry = Default::default();
                    process.registry[id_at(at)] = process.since;
                }
            }
            Step::StopCleanly(at) => {
                self.clean_stops += 1;
                let process = &mut self.processes[at];
                process.go_mute();
                (process.clean_stop, process.has_mark) = (self.clean_stops, true);
            }
            Step::Claim(at) => {
                let Process { clean_stop, is_lost, .. } = self.processes[at];
                let is_spent = clean_stop <= self.claimed || clean_stop < self.clean_stops;
                require(clean_stop > 0 && !is_lost && !(is_spent && model.keeps(Rule::ClaimOnce)))?;
                self.claimed = clean_stop;
                self.processes[at].take_voice();
            }
            Step::UseMark(at) => {
                let process = &mut self.processes[at];
                require(process.has_mark && !process.is_lost && !model.keeps(Rule::GiveUpMark))?;
                process.take_voice();
            }
            Step::StartOnAnEmptyDisk => self.start_second(self.empty(model)),
            Step::StartOnACopy => {
                self.start_second(Process { has_mark: false, ..self.processes[FIRST] });
            }
            Step::Wipe => {
                require(self.is_replacement_whole())?;
                self.wipes += 1;
                self.processes[0] = self.empty(model);
            }
        }
        Some(())
    }

    fn empty(&self, model: &Identity) -> Process {
        let log = Self::new(model, 0, true).committed;
        Process { log, is_lost: true, role: Role::Mute(Round::default()), ..Process::default() }
    }

    fn start_second(&mut self, mut process: Process) {
        process.go_mute();
        (self.processes[SECOND], self.has_second) = (process, true);
    }

    /// The second process has rejoined, and the first has not yet tried to outbid it.
    fn is_replacement_whole(&self) -> bool {
        let (first, second) = (self.processes[FIRST], self.processes[SECOND]);
        self.has_second && !second.is_mute() && second.since > first.since
    }

    fn draw_id(&mut self, model: &Identity) -> Option<u8> {
        require(self.ids_drawn < model.rejoins)?;
        self.ids_drawn += 1;
        Some(if self.ids_rise { self.ids_drawn } else { u8::MAX - self.ids_drawn })
    }

    /// One learns what the other has registered. Returns whether it would heed the other's word.
    fn tell(&mut self, model: &Identity, from: usize, to: usize, is_asking: bool) -> bool {
        let (sender, me) = (self.processes[from], id_at(to));
        let receiver = &mut self.processes[to];
        for broker in 0..BROKERS {
            let is_told = model.keeps(Rule::Spread) || (is_asking && broker == id_at(from));
            if is_told && sender.registry[broker] > receiver.registry[broker] {
                receiver.registry[broker] = sender.registry[broker];
                receiver.forget();
                let may_heed = receiver.is_mute() || model.keeps(Rule::GoMute);
                if broker == me && receiver.is_superseded(me) && may_heed {
                    receiver.go_mute();
                    receiver.is_lost |= model.keeps(Rule::AnswerAsLost);
                }
            }
        }
        let is_another = receiver.log.voters().has(id_at(from))
            && receiver.registry[id_at(from)].disk != sender.disk;
        !(receiver.is_mute() || (is_another && model.keeps(Rule::IgnoreOthers)))
    }

    fn vote(&mut self, model: &Identity, by: usize, at: usize) -> Option<()> {
        let Process { term, log, .. } = self.processes[at];
        require(log.voters().has(id_at(by)))?;
        let mut is_granted = false;
        if self.tell(model, at, by, false) {
            let voter = &mut self.processes[by];
            voter.hear_of(term);
            is_granted = voter.term == term && !voter.has_voted && log.last() >= voter.log.last();
            voter.has_voted |= is_granted;
        }
        let is_heard = self.tell(model, by, at, false);
        if self.processes[at].role == Role::Candidate && is_granted && is_heard {
            // Two votes are a majority of two voters, and of three.
            self.processes[at].role = Role::Leader(Leadership::default());
            self.had_two_leaders |= self.led_terms >> term & 1 == 1;
            self.led_terms |= 1 << term;
        }
        Some(())
    }

    fn propose(&mut self, model: &Identity, at: usize, voters: Set) -> Option<()> {
        let process = &mut self.processes[at];
        require(process.log.end < model.entries)?;
        process.log.push(Entry { term: process.term, voters });
        Some(())
    }

    fn promote(&mut self, model: &Identity, at: usize) -> Option<()> {
        let Role::Leader(Leadership { learner: Some(disk) }) = self.processes[at].role else {
            return None;
        };
        require(self.may_rule(at))?;
        let leader = &mut self.processes[at];
        if model.keeps(Rule::RegisterLearner) {
            let known = leader.registry[FIRST];
            let next = Registration { count: known.count + 1, disk, ..known };
            leader.registry[FIRST] = next.max(Registration { term: leader.term, count: 0, disk });
        }
        self.propose(model, at, EVERYONE)
    }

    fn replicate(&mut self, model: &Identity, at: usize, to: usize) {
        let Process { term, log, .. } = self.processes[at];
        let is_taken = self.tell(model, at, to, false) && self.processes[to].term <= term;
        let follower = &mut self.processes[to];
        if is_taken {
            follower.hear_of(term);
            follower.role = Role::Follower;
            if follower.log.agrees_through(&log) < log.end {
                follower.log = log;
            }
        }
        let disk = follower.disk;
        let is_heard = self.tell(model, to, at, false);
        if let Role::Leader(leadership) = &mut self.processes[at].role
            && is_taken
            && is_heard
        {
            if !log.voters().has(id_at(to)) {
                leadership.learner = Some(disk);
            } else if log.last().term == term {
                // The leader and one more voter are a majority.
                let shared = log.agrees_through(&self.committed);
                self.has_forked |= shared < log.end.min(self.committed.end);
                if log.end > self.committed.end {
                    self.committed = log;
                }
            }
        }
    }

    fn answer(&mut self, model: &Identity, by: usize, to: usize) {
        self.tell(model, to, by, true);
        let before = self.processes[to].registry;
        self.tell(model, by, to, false);
        let (voter, asker) = (self.processes[by], &mut self.processes[to]);
        let is_lost =
            voter.is_lost || (!voter.is_registered(id_at(by)) && model.keeps(Rule::AnswerAsLost));
        // News begins another round, which this answer is not one of.
        if let Role::Mute(round) = &mut asker.role
            && asker.registry == before
            && !round.answered.has(id_at(by))
        {
            round.answered = round.answered.with(id_at(by));
            round.lost = if is_lost { round.lost.with(id_at(by)) } else { round.lost };
            // A first round will be repeated, so its details would only multiply the states.
            if round.has_registered || !model.keeps(Rule::AskAgain) {
                round.term = round.term.max(voter.term);
                if voter.log.last() >= round.best.last() {
                    round.best = voter.log;
                }
            }
        }
    }

    fn weigh(&mut self, model: &Identity, at: usize) -> Option<()> {
        let (me, process) = (id_at(at), self.processes[at]);
        let Role::Mute(round) = process.role else { return None };
        let is_lost = |broker| round.lost.has(broker) || (broker == me && process.is_lost);
        require(round.answered.with(me) == EVERYONE && !EVERYONE.mostly(is_lost))?;
        require(self.committed.voters().has(me))?;
        if !round.has_registered {
            let disk = self.draw_id(model)?;
            let process = &mut self.processes[at];
            if model.keeps(Rule::NewId) {
                let known = process.registry[me];
                process.since = Registration { count: known.count + 1, disk, ..known };
                (process.disk, process.registry[me]) = (disk, process.since);
            }
            if model.keeps(Rule::ClaimBeforeRegistering) {
                process.clean_stop = 0;
            }
            if model.keeps(Rule::AskAgain) {
                process.role = Role::Mute(Round { has_registered: true, ..Round::default() });
                return Some(());
            }
        }
        self.processes[at].admit(round.term, round.best);
        Some(())
    }

    /// Broker 1 is no voter, and the leader is confirmed and has committed an entry of its term.
    fn may_rule(&self, at: usize) -> bool {
        let (leader, other) = (self.processes[at], self.processes[2 - at]);
        !leader.log.voters().has(FIRST)
            && other.term == leader.term
            && self.committed.last().term == leader.term
    }

    fn answer_not_a_voter(&mut self, model: &Identity, at: usize, learner: usize) -> Option<()> {
        require(id_at(at) != FIRST && id_at(learner) == FIRST && self.may_rule(at))?;
        require(self.processes[learner].is_mute())?;
        let (disk, Process { term, log, .. }) = (self.draw_id(model)?, self.processes[at]);
        self.tell(model, at, learner, false);
        let process = &mut self.processes[learner];
        if model.keeps(Rule::RegisterLearner) {
            (process.disk, process.since) = (disk, process.registry[FIRST]);
        }
        process.admit(term, log);
        Some(())
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
