//! The time from which a record ages if its own timestamp is of no use.
//!
//! A device whose clock is unset dates its records 1970, 2000 or 2010, and retention would take them once they were
//! sealed. The time of arrival is kept beside such a batch, in the log and in the index. So the batch
//! stays as it was sent, and searches by time go by what is written in it.

use std::num::NonZeroU32;

use crate::Timestamp;

/// In seconds, rounded up, so that it fits into the padding of an index's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ArrivalTime(pub NonZeroU32);

impl ArrivalTime {
    /// The start of the year 2011. A record that is dated before it, or not at all, ages from its arrival.
    pub const COUNTS_BEFORE: Timestamp = Timestamp(1_293_840_000_000);

    pub fn at(wall: Timestamp) -> Self {
        let seconds = wall.0.max(0).cast_unsigned().div_ceil(1000).try_into().unwrap_or(u32::MAX);
        Self::from_seconds(seconds).unwrap_or(Self(NonZeroU32::MIN))
    }

    /// Zero stands for none.
    pub fn from_seconds(seconds: u32) -> Option<Self> {
        NonZeroU32::new(seconds).map(Self)
    }

    pub fn timestamp(self) -> Timestamp {
        Timestamp(i64::from(self.0.get()) * 1000)
    }
}
