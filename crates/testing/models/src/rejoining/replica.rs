//! One replica, and what it does without hearing from another.

use super::log::{Log, MOST_REPLICAS, Position, Set};
use super::responses::{RecoveryResponse, RecoveryResponses, VoterSet};
use super::{Rejoining, Rule};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Replica {
    pub term: u8,
    pub has_voted: bool,
    pub log: Log,
    pub has_log: bool,
    /// False from when it has no log until it has its voice back.
    pub is_whole: bool,
    pub commit: u8,
    pub role: Role,
    pub voice: Voice,
    /// Its disk has forgotten something, and it has not yet rejoined. It cannot see this.
    pub is_lost: bool,
    pub is_dismissed: bool,
    /// Its tombstone, which outlives its log.
    pub dismissed_at: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Role {
    Follower,
    Candidate(Set),
    Leader(Leadership),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Leadership {
    pub first: u8,
    /// Its own is how far it has synced: it sends entries before that.
    pub matched: [u8; MOST_REPLICAS],
    pub may_vote: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Voice {
    Asking(RecoveryResponses),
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
    pub fn is_mute(&self) -> bool {
        matches!(self.voice, Voice::Asking(_) | Voice::Copying { .. })
    }

    pub fn leadership(&mut self) -> Option<&mut Leadership> {
        if let Role::Leader(leadership) = &mut self.role { Some(leadership) } else { None }
    }

    pub fn pending(&self) -> Option<u8> {
        self.log.changes().next().filter(|&index| index > self.commit)
    }

    /// If the peer is being promoted: where, and who voted before.
    pub fn promotion_of(&self, peer: usize) -> Option<(u8, Set)> {
        let (pending, old) = self.pending().map(|at| (at, self.log.at(at - 1).voters))?;
        (self.log.voters().has(peer) && !old.has(peer)).then_some((pending, old))
    }

    pub fn is_settled(&self) -> bool {
        self.pending().is_none() && matches!(self.role, Role::Leader(l) if l.first <= self.commit)
    }

    pub fn recovery_response(&self) -> RecoveryResponse {
        let at = |as_of| VoterSet { as_of, voters: self.log.at(as_of).voters };
        let settled = at(self.commit.max(self.log.changes().nth(1).unwrap_or(0)));
        RecoveryResponse {
            term: self.term.max(self.log.last().term),
            last: self.has_log.then(|| self.log.last()),
            is_whole: self.is_whole,
            dismissed_at: self.dismissed_at,
            settled: if self.has_log { settled } else { VoterSet::default() },
            pending: self.pending().map(at),
        }
    }

    pub fn hear_of(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
    }

    pub fn ask(&mut self, me: usize, mut responses: RecoveryResponses) {
        responses.next_round();
        responses.record(me, self.recovery_response());
        self.voice = Voice::Asking(responses);
    }

    pub fn admit(&mut self, model: &Rejoining, term: u8, voice: Voice) {
        self.hear_of(term.max(self.log.last().term));
        self.has_voted |= model.keeps(Rule::SpentVote);
        (self.has_log, self.voice) = (true, voice);
    }

    pub fn drop_unsynced(&mut self, me: usize) {
        if let Role::Leader(leadership) = self.role {
            self.log.cut_after(leadership.matched[me]);
            self.commit = self.commit.min(self.log.end);
        }
    }

    pub fn restart(&mut self, me: usize) {
        self.drop_unsynced(me);
        (self.role, self.commit, self.is_dismissed) = (Role::Follower, 0, false);
    }

    /// Keeps the log up to an index, or not at all.
    pub fn forget(&mut self, me: usize, kept: Option<u8>) {
        self.restart(me);
        self.log.cut_after(kept.unwrap_or(0).min(self.log.end));
        (self.term, self.has_voted) = (self.log.last().term, false);
        self.has_log &= kept.is_some();
        self.is_whole &= kept.is_some();
    }
}
