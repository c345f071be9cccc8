//! The election timer: when to campaign, and for how long to stick to a leader. No setting of it is
//! unsafe.
//!
//! Silence takes a whole timeout to mean anything. A closed socket is quicker news, but may be
//! false: the leader is then *suspected*, and has a round trip in which to show that it is alive.

use std::time::Duration;

use weir_types::{BrokerId, Moment};

use super::starvation::Starvation;
use crate::random::Jitter;
use crate::{ReplicaConfig, Timing};

pub(crate) struct Timer {
    timing: Timing,
    jitter: Jitter,
    campaign_at: Moment,
    /// Until then it campaigns again after a few round trips instead of a whole timeout.
    eager_until: Moment,
    patient_until: Moment,
    heard_leader_at: Moment,
    suspicion: Option<Suspicion>,
    starvation: Starvation,
    /// What starvation adds to a whole timeout, as of the last turn.
    extra: Duration,
}

#[derive(Clone, Copy)]
struct Suspicion {
    leader: BrokerId,
    since: Moment,
}

impl Timer {
    pub(super) fn new(config: &ReplicaConfig, now: Moment) -> Self {
        let mut timer = Self {
            timing: config.timing,
            jitter: Jitter::new(config),
            campaign_at: now,
            eager_until: Moment::START,
            patient_until: Moment::START,
            heard_leader_at: now,
            suspicion: None,
            starvation: Starvation::default(),
            extra: Duration::ZERO,
        };
        timer.wait(now);
        timer
    }

    /// When to campaign.
    pub fn due(&self) -> Moment {
        let extra = if self.campaign_at < self.eager_until { Duration::ZERO } else { self.extra };
        (self.campaign_at + extra).max(self.patient_until)
    }

    /// The replica has its turn, and was due at `wake`.
    pub fn note_turn(&mut self, now: Moment, wake: Moment) {
        self.starvation.note_turn(now, wake);
        self.extra = self.starvation.patience(now);
    }

    /// A voter that has been silent for so long is no part of its leader's quorum.
    pub fn quorum_timeout(&self) -> Duration {
        self.timing.election_max + self.extra
    }

    /// Ends the wait for a silent leader. After a closed socket, the voters keep to their turns.
    pub(super) fn campaign_now(&mut self, now: Moment) {
        if self.suspicion.is_none() {
            self.hasten(now);
        }
    }

    /// Gives whoever leads, or is about to, a whole timeout.
    pub fn wait(&mut self, now: Moment) {
        self.campaign_at =
            now + self.jitter.between(self.timing.election_min, self.timing.election_max);
        self.eager_until = Moment::START;
        self.suspicion = None;
    }

    /// Campaigns at once, and keeps trying for a while.
    pub fn hasten(&mut self, now: Moment) {
        self.campaign_at = now;
        self.eager_until = now + self.timing.election_max;
    }

    /// It has come due. Sets it for the next try.
    pub(super) fn restart(&mut self, now: Moment) {
        if self.is_eager(now) {
            let round_trip = self.timing.round_trip();
            self.campaign_at = now + self.jitter.between(round_trip * 3, round_trip * 5);
        } else {
            self.wait(now);
        }
    }

    pub(super) fn retry_if_eager(&mut self, now: Moment) {
        if self.is_eager(now) {
            self.campaign_at = now;
        }
    }

    /// Leaves a rival the time for its pre-vote. One that gave up its own campaigns again right
    /// after.
    pub(super) fn give_way(&mut self, now: Moment, has_withdrawn: bool) {
        let later = now + self.timing.round_trip() * 3;
        self.campaign_at = if has_withdrawn { later } else { self.campaign_at.max(later) };
    }

    fn is_eager(&self, now: Moment) -> bool {
        now < self.eager_until
    }

    /// Until then nobody's silence counts against them.
    pub fn patient_until(&self) -> Moment {
        self.patient_until
    }

    pub fn be_patient_until(&mut self, moment: Moment) {
        self.patient_until = self.patient_until.max(moment);
    }

    /// Our vote took this long to write, so the others' may take as long. Campaigning again before
    /// they are heard would void the election, and under overload every later one too.
    pub fn allow_for_slow_disks(&mut self, now: Moment, vote_took: Duration) {
        self.be_patient_until(now + (vote_took * 2).min(self.timing.election_max * 4));
    }

    pub(super) fn suspected(&self) -> Option<BrokerId> {
        self.suspicion.map(|suspicion| suspicion.leader)
    }

    pub(super) fn has_suspicion(&self) -> bool {
        self.suspicion.is_some()
    }

    /// Prepares to campaign, a round trip later for each of the voters that are to go first.
    pub(super) fn suspect(&mut self, now: Moment, leader: BrokerId, turn: u32) {
        self.suspicion = Some(Suspicion { leader, since: now });
        self.campaign_at = now + self.timing.round_trip() * (2 + turn);
        self.eager_until = now + self.timing.election_min;
    }

    /// The leader is known to be gone, so no answer from its broker can clear it.
    pub(super) fn close_suspicion(&mut self) {
        self.suspicion = None;
    }

    pub fn on_sign_of_life(&mut self, now: Moment, peer: BrokerId) {
        if self.suspicion.is_some_and(|suspicion| suspicion.leader == peer) {
            self.wait(now);
        }
    }

    /// A dead leader's last messages can arrive just after the news that its socket closed.
    pub fn heard_from_leader(&mut self, now: Moment, leader: BrokerId) {
        let is_echo = |it: Suspicion| it.leader == leader && self.is_fresh(it, now);
        if !self.suspicion.is_some_and(is_echo) {
            self.heard_leader_at = now;
            self.wait(now);
        }
    }

    pub(super) fn heard_leader_recently(&self, now: Moment) -> bool {
        // A heartbeat shorter than the least timeout, or the first to campaign would find the
        // others still sticking to the leader.
        let sticky_for = self.timing.election_min.saturating_sub(self.timing.heartbeat);
        now - self.heard_leader_at < sticky_for
            && self.suspicion.is_none_or(|suspicion| self.is_fresh(suspicion, now))
    }

    pub fn has_long_heard_no_leader(&self, now: Moment) -> bool {
        now - self.heard_leader_at > self.timing.election_max * 2
    }

    /// The suspected leader may yet answer.
    fn is_fresh(&self, suspicion: Suspicion, now: Moment) -> bool {
        now - suspicion.since < self.timing.round_trip()
    }
}
