//! How a shard shares the groups' room among users.

use crate::Shares;

#[derive(Clone, Copy)]
pub enum Rules<'a> {
    /// For offsets that come back with their topic, and in a log that has had no assignment yet.
    Generous,
    /// It keeps room for other users, and for what transactions have reserved.
    Sparing(&'a Reserved),
}

/// The most that each user's pending offsets can add to the groups, when their transactions commit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reserved {
    pub weights: Shares,
    pub counts: Shares,
}

impl Rules<'_> {
    pub fn are_sparing(self) -> bool {
        matches!(self, Self::Sparing(_))
    }

    pub(crate) fn share(self, of: &Shares, user: &str, limit: usize) -> usize {
        match self {
            Self::Generous => of.share(user, limit),
            Self::Sparing(_) => of.sparing_share(user, limit),
        }
    }

    /// The weight and the number of groups that the user has reserved.
    pub(crate) fn reserved(self, user: &str) -> (usize, usize) {
        match self {
            Self::Generous => (0, 0),
            Self::Sparing(it) => (it.weights.held(user), it.counts.held(user)),
        }
    }
}
