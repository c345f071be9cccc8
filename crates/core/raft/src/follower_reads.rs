//! ReadIndex on a follower (thesis §6.4): it asks its leader how far the log is committed, and
//! applies that far before it answers.
//!
//! Invariant (I4): a round is confirmed only by the answer to a request that was sent after the
//! round was asked for. No clock takes part: the timer only repeats a request that may be lost.
//!
//! One request serves all who came since the last. While one is under way the next follows a
//! millisecond later, so that on a long link nobody waits two round trips. The leader's half is
//! `leader/read_index_requests`.

use std::collections::VecDeque;

use weir_types::{LogIndex, Moment};

use crate::ReadRound;
use crate::message::Rpc;
use crate::raft_core::RaftCore;

/// A follower that has stopped applying merges further answers into its last.
const MOST_ANSWERS: usize = 64;

#[derive(Default)]
pub(crate) struct FollowerReads {
    /// Someone waits for the round that has not been sent yet.
    is_wanted: bool,
    sent: ReadRound,
    sent_at: Moment,
    answered: ReadRound,
    /// Rounds that end when the log is applied that far.
    applying: VecDeque<(ReadRound, LogIndex)>,
    confirmed: ReadRound,
}

impl FollowerReads {
    pub fn confirmed(&self) -> ReadRound {
        self.confirmed
    }

    /// Returns the round to wait for.
    pub fn ask(&mut self) -> ReadRound {
        self.is_wanted = true;
        ReadRound(self.sent.0 + 1)
    }

    /// An answer stays true whatever has become of the leader that gave it.
    pub fn on_response(&mut self, round: ReadRound, commit: LogIndex) {
        if round <= self.answered || round > self.sent {
            return;
        }
        self.answered = round;
        self.applying.truncate(MOST_ANSWERS - 1);
        self.applying.push_back((round, commit));
    }

    /// Returns when to look again.
    pub fn run(&mut self, raft: &mut RaftCore, is_follower: bool) -> Moment {
        let applied = raft.applied();
        while let Some((round, _)) = self.applying.pop_front_if(|(_, index)| *index <= applied) {
            assert!(
                self.confirmed < round && round <= self.sent,
                "I4: rounds are confirmed in order, once they were sent"
            );
            self.confirmed = round;
        }
        let Some(leader) = raft.raft_rs.leader().filter(|_| is_follower) else {
            return Moment::NEVER;
        };
        let patience = raft.config.timing.round_trip();
        let gap = if self.is_wanted { patience / 10 } else { patience };
        let is_under_way = self.answered < self.sent;
        if is_under_way && raft.now < self.sent_at + gap {
            return self.sent_at + gap;
        }
        if !is_under_way && !self.is_wanted {
            return Moment::NEVER;
        }
        (self.is_wanted, self.sent, self.sent_at) = (false, ReadRound(self.sent.0 + 1), raft.now);
        raft.send(leader, Rpc::ReadIndexRequest { term: raft.term(), round: self.sent });
        raft.now + patience
    }
}
