//! Tells whether anything is still to come before a batch that seems to skip ahead.
//!
//! The batch alone cannot say: those before it may be waiting at a deposed leader, or may have been
//! acknowledged long ago and forgotten. But a client that is refused goes back to the oldest batch
//! that it has no answer for. So the batch is refused, and the next attempts are watched.
//!
//! Invariant: attempts at a batch add up only under one leader, and only while no batch that comes
//! before it is seen.

use weir_types::{Offset, Sequence};

use super::precedes;
use crate::Uptime;

/// A producer has given its lowest batch up once it has gone back so often, and not as far as that.
/// Each connection that it has abandoned may still deliver copies of later batches.
const SHORT_RETURNS: u8 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Gap {
    pub epoch: i16,
    /// The lowest sequence number since the producer last went back, and the attempts at that.
    pub lowest: i32,
    pub attempts: u8,
    /// How often it has gone back since the last of those, and not as far. Zero before cluster version 4.
    pub short_returns: u8,
    /// The sequence number of its latest batch.
    pub latest: i32,
    /// Where the partition ended when the gap was found, and when that was.
    pub end: Offset,
    pub found: Uptime,
}

impl Gap {
    /// No attempt has been counted yet.
    pub fn new(Sequence { epoch, first, .. }: Sequence, end: Offset, found: Uptime) -> Self {
        Self { epoch, lowest: first, attempts: 0, short_returns: 0, latest: first, end, found }
    }

    /// Counts an attempt at the batch that `new` was made of, and says how many it has had as its
    /// producer's lowest. That is none if it follows another. `last_write` is where the producer's
    /// newest batch went.
    pub fn attempt(&mut self, new: Self, last_write: Option<Offset>) -> u8 {
        let first = new.lowest;
        let is_same_gap = self.epoch == new.epoch && last_write < Some(self.end);
        if is_same_gap && precedes(self.latest, first) {
            self.latest = first;
            return 0;
        }
        // It has gone back further than before, or has given up the batch that was its lowest.
        if !is_same_gap || first != self.lowest {
            *self = new;
        }
        (self.latest, self.short_returns) = (first, 0);
        self.attempts = self.attempts.saturating_add(1);
        self.attempts
    }

    /// Whether an unknown producer has gone back, but may yet go back further. That is no attempt.
    pub fn falls_short(&mut self, batch: Sequence) -> bool {
        let falls_short = self.epoch == batch.epoch
            && precedes(self.lowest, batch.first)
            && !precedes(self.latest, batch.first)
            && self.short_returns < SHORT_RETURNS;
        if falls_short {
            (self.latest, self.short_returns) = (batch.first, self.short_returns + 1);
        }
        falls_short
    }
}
