//! Says whose turn a batch takes at its shard.

use crate::UserKey;

/// Batches of one line keep their order. All who use little share [`LIGHT`](Self::LIGHT), which goes first.
/// Heavy users are hashed to lines, as in stochastic fair queueing, so two of them may share one turn.
/// It is never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow(u8);

impl Flow {
    pub const LIGHT: Self = Self(0);
    const GIVES_WAY: u8 = 0x80;

    /// A heavy user has two lines, so that its connections with a backlog do not hold up its others.
    pub fn heavy(user: UserKey, has_backlog: bool) -> Self {
        Self(1 + ((user.bits() + u32::from(has_backlog)) % u32::from(Self::GIVES_WAY - 1)) as u8)
    }

    /// The same line, but it may put only a little ahead of a light batch that has yet to come.
    #[must_use]
    pub fn giving_way(self) -> Self {
        if self.is_light() { self } else { Self(self.0 | Self::GIVES_WAY) }
    }

    pub fn bits(self) -> u8 {
        self.0
    }

    pub fn from_bits(bits: u8) -> Self {
        if bits == Self::GIVES_WAY { Self::LIGHT } else { Self(bits) }
    }

    #[inline]
    pub fn line(self) -> u8 {
        self.0 & !Self::GIVES_WAY
    }

    #[inline]
    pub fn is_light(self) -> bool {
        self == Self::LIGHT
    }

    #[inline]
    pub fn gives_way(self) -> bool {
        self.0 & Self::GIVES_WAY != 0
    }
}
