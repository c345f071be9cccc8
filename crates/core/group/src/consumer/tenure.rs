//! How far back a member's hold on its partitions is known to be unbroken.
//!
//! Invariant: no partition that the member owns has left it and come back since the epoch `since`.

use crate::{Consumer, MemberEpoch};

#[derive(Clone, Copy)]
pub(super) struct Tenure {
    since: MemberEpoch,
    /// It may have given up a partition since then, which its next grant could bring back.
    has_given_up: bool,
}

impl Tenure {
    /// The log does not say what the member had before.
    pub fn new(member: &Consumer) -> Self {
        Self { since: member.epoch, has_given_up: true }
    }

    pub fn includes(self, epoch: MemberEpoch) -> bool {
        self.since <= epoch
    }

    pub fn after(self, before: &Consumer, now: &Consumer) -> Self {
        let (had, has) = (before.owned(), now.owned());
        let gives_up = !had.minus(&has).is_empty();
        if self.has_given_up && !has.minus(&had).is_empty() {
            Self { since: now.epoch, has_given_up: gives_up }
        } else {
            Self { has_given_up: self.has_given_up || gives_up, ..self }
        }
    }
}
