//! Tells apart the brokers that one producer may take for a partition's leader within one leader epoch.

use crate::BrokerId;

/// The broker at which a client whose zone is known sent a batch. The default is for every other client,
/// which writes only to leaders. Since cluster version 7.
///
/// It has so few bits that a producer's row is no larger for it. Ids that are 1,023 apart have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Via(u16);

impl Via {
    pub const BITS: u32 = 10;
    const MOST: u16 = (1 << Self::BITS) - 1;

    pub fn broker(id: BrokerId) -> Self {
        Self(1 + id.0 % Self::MOST)
    }

    #[inline]
    pub fn is_known(self) -> bool {
        self.0 != 0
    }

    #[inline]
    pub fn bits(self) -> u64 {
        self.0.into()
    }

    /// Takes the lowest [`BITS`](Self::BITS).
    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        Self(bits as u16 & Self::MOST)
    }
}
