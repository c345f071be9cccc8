//! When a follower applies what is committed.
//!
//! Its leader waits for its write and its answer, and nobody for its applying. So those go first. And
//! several small entries are applied much faster together than each in a turn of its own.
//!
//! Invariant: applying is put off for two polls or two periods at most, and never for a reader.

use std::time::Duration;

use weir_types::Moment;

use crate::raft_core::RaftCore;

/// More than this would keep the next append waiting for a tenth of a millisecond.
const WORTH_A_TURN: u64 = 16 << 10;
/// One for the write, and one for the answer.
const MOST_POLLS: u8 = 2;

#[derive(Default)]
pub(super) struct ApplyPace {
    pub period: Duration,
    due: Moment,
    polls_put_off: u8,
}

impl ApplyPace {
    /// Applies, or returns when to look again.
    pub fn run(&mut self, raft: &mut RaftCore, is_awaited: bool) -> Moment {
        let (now, applied) = (raft.now, raft.applied());
        if applied < raft.store().commit {
            let is_little = || raft.has_less_to_apply_than(WORTH_A_TURN);
            if now < self.due && !self.period.is_zero() && !is_awaited && is_little() {
                // A busy log is polled before then, so this costs no wake-up.
                return self.due + self.period;
            }
            if raft.has_urgent_effects() && self.polls_put_off < MOST_POLLS {
                self.polls_put_off += 1;
                return now;
            }
            self.due = now.next_tick(self.period);
        }
        self.polls_put_off = 0;
        raft.apply_committed();
        Moment::NEVER
    }
}
