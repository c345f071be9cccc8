//! When a replica stands for election, and when it will vote.
//!
//! A replica that has heard from its leader lately ignores candidates (it is *loyal*), and every
//! election starts with a trial ballot, so one member's bad link cannot depose a healthy leader.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::MessageType;
use weir_log::{Standing, footprint};
use weir_records::{BrokerId, Moment, Position, Term};

use crate::library::message;
use crate::message::Ballot;
use crate::{Replica, ReplicaConfig, Timing};

const LATE_TURNS: u32 = 10;

pub(crate) struct Election {
    dice: u64,
    stand_at: Moment,
    /// Until then it stands again after a few round trips instead of a whole timeout.
    eager_until: Moment,
    /// Until then nobody's silence counts against them.
    pub patient_until: Moment,
    heard_leader_at: Moment,
    /// The leader whose socket closed and when, until it shows that it lives.
    suspected: Option<(BrokerId, Moment)>,
    greet_at: Moment,
}

/// One step of SplitMix64.
pub(crate) fn scramble(seed: u64) -> u64 {
    let x = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

impl Election {
    pub fn new(config: &ReplicaConfig, now: Moment) -> Self {
        let mut election = Self {
            dice: config.life.0 ^ (u64::from(config.me.0) << 48),
            stand_at: now,
            eager_until: Moment::START,
            patient_until: Moment::START,
            heard_leader_at: now,
            suspected: None,
            greet_at: now,
        };
        election.wait(&config.timing, now);
        election
    }

    /// Gives whoever leads, or is about to, a whole timeout.
    pub fn wait(&mut self, timing: &Timing, now: Moment) {
        self.stand_at = now + self.draw(timing.election_min, timing.election_max);
        self.eager_until = Moment::START;
        self.suspected = None;
    }

    /// Our vote took this long to write, so the others' may take as long. Standing again before
    /// they are heard would void the ballot, and under overload every later one too.
    pub fn allow_for_slow_disks(&mut self, timing: &Timing, now: Moment, vote_took: Duration) {
        let allowance = (vote_took * 2).min(timing.election_max * 4);
        self.patient_until = self.patient_until.max(now + allowance);
    }

    fn draw(&mut self, least: Duration, most: Duration) -> Duration {
        self.dice = scramble(self.dice);
        least + most.saturating_sub(least) * (self.dice % 1024) as u32 / 1024
    }
}

impl Replica {
    /// Stands at once and keeps trying for a while: for the preferred leader of a new log.
    pub fn campaign(&mut self) {
        if self.leader().is_none() {
            self.election.stand_at = self.now;
            self.election.eager_until = self.now + self.config.timing.election_max;
            self.is_stirred = true;
        }
    }

    /// Its broker is shutting down: it goes on voting, but no longer stands.
    pub fn leave(&mut self) {
        self.is_leaving = true;
    }

    /// Returns when to look again.
    pub(crate) fn run_election(&mut self) -> Moment {
        if self.is_mute() || self.leadership.is_some() {
            return Moment::NEVER;
        }
        self.greet_voters();
        let voters = &self.store().membership().voters;
        let is_alone = voters.len() == 1 && self.may_stand();
        if is_alone || self.now >= self.election.stand_at.max(self.election.patient_until) {
            self.time_out();
        }
        self.election.stand_at.max(self.election.patient_until)
    }

    fn time_out(&mut self) {
        let (timing, now) = (self.config.timing, self.now);
        if now < self.election.eager_until {
            let pause = self.election.draw(timing.round_trip() * 3, timing.round_trip() * 5);
            self.election.stand_at = now + pause;
        } else {
            self.election.wait(&timing, now);
        }
        if self.may_stand() {
            self.step(message(MessageType::MsgHup, self.config.me, Term(0)), Vec::new());
            // If it was removed, the leader may be none of the voters that it remembers.
            if !self.wanted.voters.is_empty() && !self.wanted.voters.contains(&self.config.me) {
                self.ask_whether_dismissed();
            }
        } else {
            self.raft.leader_id = raft::INVALID_ID;
            self.ask_whether_dismissed();
        }
    }

    /// The library insists that a new leader's log is durable, and its first entry needs room.
    fn may_stand(&self) -> bool {
        let store = self.store();
        self.standing == Standing::Current
            && !self.is_leaving
            && store.membership().voters.contains(&self.config.me)
            && self.is_log_durable()
            && self.writes.is_vote_durable()
            && store.space.room() >= footprint(0)
    }

    fn is_log_durable(&self) -> bool {
        self.raft.raft_log.persisted == self.store().last.index.0
    }

    /// Voters get to know each other's lives ahead of need, so that no election waits for that.
    fn greet_voters(&mut self) {
        let voters = &self.store().membership().voters;
        if self.now >= self.election.greet_at && voters.contains(&self.config.me) {
            let is_stranger = |v: &BrokerId| *v != self.config.me && self.lives.of(*v).is_none();
            let strangers: Vec<_> = voters.iter().copied().filter(is_stranger).collect();
            for voter in strangers {
                self.greet(voter);
            }
            self.election.greet_at = self.now + self.config.timing.heartbeat * 2;
        }
    }

    /// A peer has just become reachable, and may have missed the canvass.
    pub(crate) fn canvass_again_if_eager(&mut self) {
        if self.now < self.election.eager_until && self.raft.state == StateRole::PreCandidate {
            self.election.stand_at = self.now;
        }
    }

    /// If the peer leads, asks it for a sign of life and prepares to stand without one. Voters take
    /// turns in the order of their ids, so that they do not split the vote.
    pub(crate) fn suspect(&mut self, peer: BrokerId) {
        if self.leader() != Some(peer)
            || peer == self.config.me
            || self.election.suspected.is_some()
        {
            return;
        }
        let (timing, now) = (self.config.timing, self.now);
        let voters = self.store().membership().voters.range(..self.config.me);
        let turn = voters.filter(|&&voter| voter != peer).count() as u32;
        self.election.suspected = Some((peer, now));
        // One that could not serve at once lets all the others go first.
        let turn = turn + if self.is_applying_from_disk() { LATE_TURNS } else { 0 };
        self.election.stand_at = now + timing.round_trip() * (2 + turn);
        self.election.eager_until = now + timing.election_min;
        if self.store().membership().voters.contains(&self.config.me) {
            self.challenge(peer);
        } else {
            self.election.wait(&timing, now);
        }
    }

    /// The peer has a new life, so if it led, it no longer does.
    pub(crate) fn on_new_life(&mut self, peer: BrokerId) {
        if self.leader() == Some(peer) {
            self.suspect(peer);
            self.election.suspected = None;
            self.raft.leader_id = raft::INVALID_ID;
        }
    }

    /// The life that we know has answered a challenge.
    pub(crate) fn proved_alive(&mut self, peer: BrokerId) {
        if self.election.suspected.is_some_and(|(suspect, _)| suspect == peer) {
            self.election.wait(&self.config.timing, self.now);
        }
    }

    /// A dead leader's last messages can arrive after the news that its socket closed.
    pub(crate) fn heard_from_leader(&mut self, leader: BrokerId) {
        let (timing, now) = (self.config.timing, self.now);
        let is_echo = |(suspect, since)| suspect == leader && now - since < timing.round_trip();
        if !self.election.suspected.is_some_and(is_echo) {
            self.election.heard_leader_at = now;
            self.election.wait(&timing, now);
        }
    }

    pub(crate) fn is_leaderless(&self) -> bool {
        let silence = self.now - self.election.heard_leader_at;
        self.leader().is_none() && silence > self.config.timing.election_max * 2
    }

    fn is_loyal(&self) -> bool {
        let timing = &self.config.timing;
        // A heartbeat shorter than the least timeout, or the first to stand would find the others
        // still loyal.
        let loyal_for = timing.election_min.saturating_sub(timing.heartbeat);
        let may_yet_answer = |(_, since)| self.now - since < timing.round_trip();
        self.leadership.is_some()
            || (self.now - self.election.heard_leader_at < loyal_for
                && self.election.suspected.is_none_or(may_yet_answer))
    }

    pub(crate) fn on_canvass(
        &mut self,
        from: BrokerId,
        term: Term,
        ballot: Ballot,
        last: Position,
    ) {
        self.consider_release(from);
        if self.standing != Standing::Current {
            return;
        }
        let is_trial = ballot == Ballot::Trial;
        let kind =
            if is_trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        let mut canvass = message(kind, from, term);
        canvass.log_term = last.term.0;
        canvass.index = last.index.0;
        if ballot == Ballot::HandOver {
            canvass.context = raft::CAMPAIGN_TRANSFER.into();
        }
        // The library has no clock. It ignores a candidate if it is told that no time has passed.
        self.raft.election_elapsed = if self.is_loyal() { 0 } else { self.raft.election_timeout() };
        let vote_before = self.writes.vote;
        let is_worthy = last >= self.store().last;
        self.step(canvass, Vec::new());

        let timing = self.config.timing;
        if self.writes.vote != vote_before && self.writes.vote.voted_for == Some(from) {
            self.election.wait(&timing, self.now);
        } else if is_trial && is_worthy && term > self.term() && from < self.config.me {
            // Of two that stand at once, one must give way.
            let later = self.now + timing.round_trip() * 3;
            self.election.stand_at = self.election.stand_at.max(later);
            if self.raft.state == StateRole::PreCandidate {
                self.step_down();
                self.election.stand_at = later;
            }
        }
    }

    pub(crate) fn on_vote(&mut self, from: BrokerId, term: Term, ballot: Ballot, granted: bool) {
        if granted && (!self.is_log_durable() || self.is_vote_premature(from)) {
            return;
        }
        let kind = match ballot {
            Ballot::Trial => MessageType::MsgRequestPreVoteResponse,
            Ballot::Real | Ballot::HandOver => MessageType::MsgRequestVoteResponse,
        };
        let mut vote = message(kind, from, term);
        vote.reject = !granted;
        let was_trial = self.raft.state == StateRole::PreCandidate;
        self.step(vote, Vec::new());
        if was_trial && self.raft.state == StateRole::Candidate {
            // A real ballot takes two fsyncs, and standing again would only void it.
            self.election.wait(&self.config.timing, self.now);
        }
    }

    pub(crate) fn on_stand(&mut self, from: BrokerId, term: Term) {
        if self.may_stand() && term == self.term() {
            self.step(message(MessageType::MsgTimeoutNow, from, term), Vec::new());
            self.election.wait(&self.config.timing, self.now);
        }
    }
}
