//! Says whose turn a produce takes at its shard.

use crate::UserKey;

/// Batches of one flow keep their order. All who use little share [`LIGHT`](Self::LIGHT), which goes first.
/// It is never stored or sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Flow(u32);

impl Flow {
    pub const LIGHT: Self = Self(0);

    /// A heavy user has two flows, so that its connections with a backlog do not hold up its others.
    pub fn heavy(user: UserKey, has_backlog: bool) -> Self {
        Self(user.bits() | (1 + u32::from(has_backlog)) << UserKey::BITS)
    }

    #[inline]
    pub fn is_light(self) -> bool {
        self == Self::LIGHT
    }
}
