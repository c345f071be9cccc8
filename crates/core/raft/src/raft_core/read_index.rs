//! ReadIndex (thesis §6.4).
//!
//! Invariant (I4): a leader answers a read only after a quorum has confirmed it since it was asked,
//! and it has applied all that it had been given by then.
//!
//! One round serves all who ask before it starts. Under load it is the next entry: a quorum that
//! commits it has confirmed the leader. Otherwise it is a heartbeat, one at a time. Only a leader
//! ends rounds, but they are counted across terms.
//!
//! A [`PromptRead`] has a round of heartbeats to itself, and waits for no entry that is still in flight.

use std::collections::VecDeque;

use weir_types::{LogIndex, Position};

use crate::ReadRound;

/// See [`Replica::start_prompt_read`](crate::Replica::start_prompt_read).
#[derive(Clone, Copy, Debug)]
pub struct PromptRead {
    pub(crate) round: ReadRound,
    /// As of its start. It is of that leader's own term.
    pub(crate) committed: Position,
}

#[derive(Default)]
pub(crate) struct ReadIndex {
    started: ReadRound,
    confirmed: ReadRound,
    /// Someone waits for the round that has not started yet, and for this much to be applied.
    wanted: Option<LogIndex>,
    /// Rounds that end when the entry at that index is applied.
    by_entry: VecDeque<(LogIndex, ReadRound)>,
    /// The round that ends when a quorum has answered a heartbeat.
    by_heartbeat: Option<ReadRound>,
}

impl ReadIndex {
    pub fn started(&self) -> ReadRound {
        self.started
    }

    pub fn confirmed(&self) -> ReadRound {
        self.confirmed
    }

    /// Returns the round to wait for, which will not end before `last` is applied.
    pub fn ask(&mut self, last: LogIndex) -> ReadRound {
        self.wanted = Some(last);
        assert!(self.confirmed <= self.started, "I4: no round is confirmed before it starts");
        ReadRound(self.started.0 + 1)
    }

    /// What an earlier term left unfinished ends with this term's first entry.
    pub fn begin_term(&mut self, first: LogIndex) {
        self.by_entry.clear();
        self.by_heartbeat = None;
        self.wanted = Some(first);
        self.ride_on(first);
    }

    /// If a round is wanted, starts one that ends when this new entry is applied.
    pub fn ride_on(&mut self, index: LogIndex) {
        if self.wanted.take().is_some() {
            self.started.0 += 1;
            self.by_entry.push_back((index, self.started));
        }
    }

    /// Only for the leader that proposed them, whose entries nobody has replaced.
    pub fn end_entry_rounds(&mut self, applied: LogIndex) {
        while let Some((_, round)) = self.by_entry.pop_front_if(|(index, _)| *index <= applied) {
            self.confirmed = self.confirmed.max(round);
        }
    }

    /// Returns whether it did, and heartbeats must go out. It does not while entries are in flight:
    /// they have to be waited for anyway, and by then another may have come to ride on.
    pub fn start_heartbeat_round(&mut self, applied: LogIndex) -> bool {
        let is_due =
            self.by_heartbeat.is_none() && self.wanted.take_if(|last| *last <= applied).is_some();
        if is_due {
            self.started.0 += 1;
            self.by_heartbeat = Some(self.started);
        }
        is_due
    }

    /// It never counts as `confirmed`, so those who have asked wait for a later round.
    pub fn start_prompt_round(&mut self) -> ReadRound {
        self.started.0 += 1;
        self.started
    }

    pub fn heartbeat_round(&self) -> Option<ReadRound> {
        self.by_heartbeat
    }

    /// Ends it if a quorum has answered it, or if a later round has overtaken it.
    pub fn end_heartbeat_round(&mut self, has_quorum: bool) {
        let is_over = |round: &mut ReadRound| has_quorum || *round <= self.confirmed;
        if let Some(round) = self.by_heartbeat.take_if(is_over) {
            self.confirmed = self.confirmed.max(round);
        }
    }
}
