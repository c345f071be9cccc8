//! I4: a leader answers a read only after a quorum has confirmed it since it was asked, and it has
//! applied all that it had been given by then.
//!
//! One round serves all who ask before it starts. Under load it is the next entry: a quorum that
//! commits it has confirmed the leader. Otherwise it is a heartbeat, one at a time.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use weir_records::LogIndex;

use crate::Replica;

/// Rounds only grow, and a confirmed round vouches for all before it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Round(pub u64);

#[derive(Default)]
pub(crate) struct Confirmation {
    started: Round,
    confirmed: Round,
    /// Someone waits for the round that has not started yet, and for this much to be applied.
    wanted: Option<LogIndex>,
    /// Rounds that end when the entry at that index is applied.
    by_entry: VecDeque<(LogIndex, Round)>,
    /// The round that ends when a quorum has answered a heartbeat.
    by_heartbeat: Option<Round>,
}

impl Confirmation {
    pub fn started(&self) -> Round {
        self.started
    }

    /// If a round is wanted, starts one that ends when this new entry is applied.
    pub fn ride_on(&mut self, index: LogIndex) {
        if self.wanted.take().is_some() {
            self.started.0 += 1;
            self.by_entry.push_back((index, self.started));
        }
    }

    /// What an earlier term left unfinished ends with this term's first entry.
    pub fn begin_term(&mut self, first: LogIndex) {
        self.by_entry.clear();
        self.by_heartbeat = None;
        self.wanted = Some(first);
        self.ride_on(first);
    }
}

impl Replica {
    /// Once `confirmed()` reaches the round returned, a quorum has confirmed this leader after this
    /// call, and every entry that it held at the call has been applied, one of its own term too.
    pub fn confirm(&mut self) -> Round {
        self.confirmation.wanted = Some(self.store().last.index);
        self.is_stirred = true;
        Round(self.confirmation.started.0 + 1)
    }

    pub fn confirmed(&self) -> Round {
        self.confirmation.confirmed
    }

    /// Runs only on a leader, whose own entries nobody has replaced.
    pub(crate) fn run_confirmation(&mut self) {
        let (state, applied) = (&mut self.confirmation, self.applied);
        while let Some((_, round)) = state.by_entry.pop_front_if(|(index, _)| *index <= applied) {
            state.confirmed = state.confirmed.max(round);
        }
        self.end_heartbeat_round();
        // Entries in flight have to be waited for anyway, and by then another may have come.
        let state = &mut self.confirmation;
        if state.by_heartbeat.is_none() && state.wanted.take_if(|index| *index <= applied).is_some()
        {
            state.started.0 += 1;
            state.by_heartbeat = Some(state.started);
            for voter in self.store().membership().voters.clone() {
                if voter != self.config.me {
                    self.send_heartbeat(voter);
                }
            }
            self.end_heartbeat_round();
        }
    }

    fn end_heartbeat_round(&mut self) {
        let Some(round) = self.confirmation.by_heartbeat else { return };
        let voters = &self.store().membership().voters;
        let followers = voters.iter().filter_map(|&voter| self.follower(voter));
        let answered = followers.filter(|follower| follower.round >= round).count();
        // The leader's own voice completes the majority.
        let has_quorum = answered >= voters.len() / 2;
        let state = &mut self.confirmation;
        if has_quorum || state.confirmed >= round {
            state.confirmed = state.confirmed.max(round);
            state.by_heartbeat = None;
        }
    }
}
