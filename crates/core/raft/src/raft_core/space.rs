//! How much of its quota a log uses (I11), with no row for each entry (I5).
//!
//! A *tally* sums the footprints of a few consecutive entries.
//!
//! Invariant: `used` is never below the truth. A tally that is cut in two counts in full until the
//! rest of it goes.

use std::collections::VecDeque;

use weir_types::LogIndex;

use crate::Quota;

/// A full log is counted in about this many tallies.
const TALLIES: u64 = 4096;

#[derive(Default)]
pub(crate) struct QuotaUse {
    /// The last index of each tally, and its footprint.
    tallies: VecDeque<(LogIndex, u64)>,
    used: u64,
    pub quota: Quota,
}

impl QuotaUse {
    pub fn new(quota: u64, tallies: Vec<(LogIndex, u64)>) -> Self {
        let used = tallies.iter().map(|(_, bytes)| bytes).sum();
        Self { tallies: tallies.into(), used, quota: Quota::of(quota) }
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    pub fn room(&self) -> u64 {
        self.quota.limit.saturating_sub(self.used)
    }

    pub fn room_for_proposals(&self) -> u64 {
        self.room().saturating_sub(self.reserve())
    }

    /// The last of the room, which is for new leaders' first entries.
    pub fn reserve(&self) -> u64 {
        (self.quota.available / 64).clamp(512, 64 << 10)
    }

    /// What is left of the available quota, but for the reserve.
    pub fn unspent(&self) -> u64 {
        self.quota.available.saturating_sub(self.used + self.reserve())
    }

    /// For a checkpoint, unless those have room apart.
    pub fn hold_back(&mut self, bytes: u64) {
        if self.quota.largest_checkpoint != u64::MAX {
            self.quota.limit = self.quota.limit.saturating_sub(bytes);
        }
    }

    /// What dropping the entries up to `index` would free.
    pub fn through(&self, index: LogIndex) -> u64 {
        self.tallies.iter().take_while(|(last, _)| *last <= index).map(|(_, bytes)| bytes).sum()
    }

    /// The room there would be with the log cut after `index`.
    pub fn room_after(&self, index: LogIndex) -> u64 {
        self.quota.limit.saturating_sub(self.used - self.after(index))
    }

    /// The least that the entries after `index` take.
    pub fn after(&self, index: LogIndex) -> u64 {
        self.tallies.iter().rev().take(self.wholly_after(index)).map(|(_, bytes)| bytes).sum()
    }

    pub fn push(&mut self, index: LogIndex, bytes: u64) {
        self.used += bytes;
        match self.tallies.back_mut() {
            Some((last, sum)) if *sum < self.quota.configured / TALLIES => {
                *last = index;
                *sum += bytes;
            }
            _ => self.tallies.push_back((index, bytes)),
        }
    }

    pub fn cut_after(&mut self, index: LogIndex) {
        let kept = self.tallies.len() - self.wholly_after(index);
        self.used -= self.tallies.drain(kept..).map(|(_, bytes)| bytes).sum::<u64>();
        debug_assert_eq!(
            self.used,
            self.through(LogIndex(u64::MAX)),
            "every tally that is left counts in full"
        );
        if let Some((last, _)) = self.tallies.back_mut() {
            *last = index.min(*last);
        }
    }

    pub fn drop_through(&mut self, index: LogIndex) {
        while let Some((_, bytes)) = self.tallies.pop_front_if(|(last, _)| *last <= index) {
            self.used -= bytes;
        }
    }

    /// How many tallies are known to start after `index`.
    fn wholly_after(&self, index: LogIndex) -> usize {
        self.tallies.iter().rev().skip(1).take_while(|(last, _)| *last >= index).count()
    }
}
