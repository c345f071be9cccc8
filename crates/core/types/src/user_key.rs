//! Stands for a user in every batch and row, where a name would take too much room.

use twox_hash::XxHash32;

/// A hash of a user's name, or of a client's address where nobody logs in. The default is nobody's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UserKey(u32);

impl UserKey {
    pub const BITS: u32 = 24;

    pub fn of(name: &[u8]) -> Self {
        Self::from_bits(XxHash32::oneshot(0, name))
    }

    /// Takes the lowest [`BITS`](Self::BITS).
    #[inline]
    pub fn from_bits(bits: u32) -> Self {
        Self(bits % (1 << Self::BITS))
    }

    #[inline]
    pub fn bits(self) -> u32 {
        self.0
    }

    #[inline]
    pub fn from_bytes([a, b, c]: [u8; 3]) -> Self {
        Self(u32::from_le_bytes([a, b, c, 0]))
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; 3] {
        let [bytes @ .., _] = self.0.to_le_bytes();
        bytes
    }
}
