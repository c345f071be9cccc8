//! Says whose turn a batch takes at its shard.

use crate::UserKey;

/// Batches of one line keep their order. All who use little share [`LIGHT`](Self::LIGHT), which goes first.
/// Heavy users are hashed to lines, as in stochastic fair queueing, so two of them may share one turn.
/// It is never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow(u8);

impl Flow {
    pub const LIGHT: Self = Self(0);
    /// Brokers of cluster version 7 may set the bit above these, which does not change the line.
    const LINES: u8 = 0x7f;

    /// A heavy user has two lines, so that its connections with a backlog do not hold up its others.
    pub fn heavy(user: UserKey, has_backlog: bool) -> Self {
        Self(1 + ((user.bits() + u32::from(has_backlog)) % u32::from(Self::LINES)) as u8)
    }

    pub fn bits(self) -> u8 {
        self.0
    }

    pub fn from_bits(bits: u8) -> Self {
        if bits & Self::LINES == 0 { Self::LIGHT } else { Self(bits) }
    }

    #[inline]
    pub fn line(self) -> u8 {
        self.0 & Self::LINES
    }

    #[inline]
    pub fn is_light(self) -> bool {
        self == Self::LIGHT
    }
}
