//! What a connection is charged for the memory that it holds, and how much more it may read.
//!
//! It is a part of the connection's machine. `budget` has the rules that compare users with each other.
//!
//! Invariant: a connection overdraws for one frame at a time, and until that one has been answered.

use crate::budget::{ALLOWANCE, Claim, Grant, Wish};

#[derive(Default)]
pub struct Memory {
    held: usize,
    in_flight: usize,
    last_read: usize,
    overdraft: Overdraft,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Overdraft {
    #[default]
    None,
    Reading,
    /// The frame is whole. The next connection may overdraw when it has been answered.
    Answering,
}

impl Memory {
    /// It now holds these bytes of requests that have not yet begun, and of those that have.
    #[inline]
    pub fn hold(&mut self, unread: usize, in_flight: usize) -> Claim {
        (self.held, self.in_flight) = (unread + in_flight, in_flight);
        if self.overdraft == Overdraft::Answering && in_flight == 0 {
            self.overdraft = Overdraft::None;
        }
        Claim { held: self.held, overdraws: self.overdraft != Overdraft::None }
    }

    #[inline]
    pub fn has_read(&mut self, bytes: usize) {
        self.last_read = bytes;
    }

    #[inline]
    pub fn frame_is_whole(&mut self) {
        if self.overdraft == Overdraft::Reading {
            self.overdraft = Overdraft::Answering;
        }
    }

    /// `missing` is what has yet to come of the frame that has begun. `None` if the budget has it wait.
    #[inline]
    pub fn room(
        &mut self,
        missing: usize,
        ask: impl FnOnce(Wish) -> Option<Grant>,
    ) -> Option<usize> {
        // A client whose requests fit well into its allowance needs no look at the budget.
        if self.held + missing.max(self.last_read) < ALLOWANCE / 4 * 3 {
            return Some(ALLOWANCE - self.held);
        }
        let wish = Wish {
            has_allowance_left: self.held < ALLOWANCE,
            // An answer of its own may be about to make room.
            may_overdraw: self.overdraft == Overdraft::Reading || self.in_flight == 0,
        };
        Some(match ask(wish)? {
            Grant::Plenty => usize::MAX,
            Grant::Allowance => ALLOWANCE - self.held,
            Grant::Overdraft => {
                self.overdraft = Overdraft::Reading;
                missing.max(1)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_requests_are_read_without_a_look_at_the_budget() {
        let mut memory = Memory::default();
        memory.has_read(2000);
        memory.hold(0, 3000);
        assert_eq!(memory.room(0, |_| unreachable!()), Some(ALLOWANCE - 3000));
        memory.has_read(ALLOWANCE - 3000);
        assert_eq!(memory.room(0, |_| Some(Grant::Plenty)), Some(usize::MAX));
    }

    #[test]
    fn an_overdraft_reads_one_frame_and_lasts_until_that_is_answered() {
        let mut memory = Memory::default();
        let at_its_share = |wish: Wish| wish.may_overdraw.then_some(Grant::Overdraft);
        memory.hold(ALLOWANCE, 0);
        assert_eq!(memory.room(500, at_its_share), Some(500));
        memory.frame_is_whole();
        assert!(memory.hold(0, ALLOWANCE + 500).overdraws);
        assert_eq!(memory.room(0, at_its_share), None);
        assert!(!memory.hold(0, 0).overdraws);
    }
}
