//! Which cluster version's rules a shard's log is applied by. An older build may apply the same log.

use crate::Shares;

#[derive(Clone, Copy)]
pub enum Rules<'a> {
    /// Those of version 4 too.
    Version5,
    Version6(&'a Reserved),
}

/// The most that each user's pending offsets can add to the groups, when their transactions commit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reserved {
    pub weights: Shares,
    pub counts: Shares,
}

impl Rules<'_> {
    pub fn are_version_6(self) -> bool {
        matches!(self, Self::Version6(_))
    }

    pub(crate) fn share(self, of: &Shares, user: &str, limit: usize) -> usize {
        match self {
            Self::Version5 => of.share(user, limit),
            Self::Version6(_) => of.sparing_share(user, limit),
        }
    }

    /// The weight and the number of groups that the user has reserved.
    pub(crate) fn reserved(self, user: &str) -> (usize, usize) {
        match self {
            Self::Version5 => (0, 0),
            Self::Version6(it) => (it.weights.held(user), it.counts.held(user)),
        }
    }
}
