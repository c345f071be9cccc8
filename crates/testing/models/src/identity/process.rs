//! One process with its disk, and what it does without hearing from another.

use crate::rejoining::log::{Log, Set};

pub const BROKERS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Registration {
    pub term: u8,
    pub count: u8,
    pub disk: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub term: u8,
    pub has_voted: bool,
    pub log: Log,
    pub role: Role,
    /// It knows that it lacks something.
    pub is_lost: bool,
    pub disk: u8,
    pub since: Registration,
    pub registry: [Registration; BROKERS],
    /// The number of the proof that the disk names, or 0.
    pub clean_stop: u8,
    /// It was stopped cleanly on this very machine, which has not been rebooted.
    pub has_mark: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    Mute(Round),
    #[default]
    Follower,
    Candidate,
    Leader(Leadership),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leadership {
    /// The disk that the learner last answered from.
    pub learner: Option<u8>,
}

/// One round of asking.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Round {
    pub has_registered: bool,
    pub answered: Set,
    pub lost: Set,
    pub term: u8,
    pub best: Log,
}

impl Process {
    pub fn is_mute(&self) -> bool {
        matches!(self.role, Role::Mute(_))
    }

    pub fn is_registered(&self, me: usize) -> bool {
        self.registry[me].disk == self.disk
    }

    pub fn is_superseded(&self, me: usize) -> bool {
        !self.is_registered(me) && self.registry[me] > self.since
    }

    pub fn hear_of(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
    }

    pub fn go_mute(&mut self) {
        self.role = Role::Mute(Round::default());
    }

    /// It has heard of a new disk, and forgets what it may have been told by the old one.
    pub fn forget(&mut self) {
        match &mut self.role {
            Role::Mute(round) => {
                *round = Round { has_registered: round.has_registered, ..Round::default() };
            }
            Role::Candidate => self.role = Role::Follower,
            Role::Leader(_) | Role::Follower => {}
        }
    }

    pub fn admit(&mut self, term: u8, log: Log) {
        if log.last() > self.log.last() {
            self.log = log;
        }
        (self.term, self.has_voted) = (self.term.max(term), true);
        self.take_voice();
    }

    pub fn take_voice(&mut self) {
        (self.role, self.is_lost) = (Role::Follower, false);
        (self.clean_stop, self.has_mark) = (0, false);
    }
}
