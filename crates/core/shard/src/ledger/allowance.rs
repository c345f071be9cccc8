//! How many more records a shard may take before it must seal some. A part of the ledger.
//!
//! After a disaster nobody knows which offsets the lost log had used, so each partition skips
//! [`UNSEALED_OFFSET_LIMIT`] of them. Invariant (P3): a shard never has more records than that
//! unsealed, so the skip is always enough.

use std::collections::VecDeque;

use weir_types::{LogIndex, UNSEALED_OFFSET_LIMIT};

/// How many records the shard had taken: by now, by its sealed end, and by each later cut.
#[derive(Clone, Default)]
pub(crate) struct Allowance {
    pub taken: u64,
    pub sealed: u64,
    pub at_cuts: VecDeque<(LogIndex, u64)>,
}

impl Allowance {
    #[inline]
    pub fn covers(&self, records: u32, markers_to_come: usize) -> bool {
        self.taken - self.sealed + u64::from(records) + markers_to_come as u64
            <= UNSEALED_OFFSET_LIMIT
    }

    pub fn covers_a_marker(&self) -> bool {
        self.covers(1, 0)
    }

    #[inline]
    pub fn take(&mut self, records: u32) {
        self.taken += u64::from(records);
    }

    pub fn taken_since_the_cut(&self) -> u64 {
        self.taken - self.at_cuts.back().map_or(self.sealed, |it| it.1)
    }

    pub fn cut(&mut self, at: LogIndex) {
        self.at_cuts.push_back((at, self.taken));
    }

    pub fn sealed(&mut self, through: LogIndex) {
        while let Some((_, taken)) = self.at_cuts.pop_front_if(|(cut, _)| *cut <= through) {
            self.sealed = taken;
        }
    }
}
