//! How much of its quota a log uses (I11), with no row for each entry (I5).
//!
//! A *tally* sums the footprints of a few consecutive entries.
//!
//! Invariant: `used` is never below the truth. A tally that is cut in two counts in full until the
//! rest of it goes.

use std::collections::VecDeque;

use weir_records::LogIndex;

/// A full log is counted in about this many tallies.
const TALLIES: u64 = 4096;

#[derive(Default)]
pub(crate) struct Space {
    /// The last index of each tally, and its footprint.
    tallies: VecDeque<(LogIndex, u64)>,
    used: u64,
    quota: u64,
    /// The quota in force. Truncating a log takes entries, so one that was caught above a lowered
    /// quota could never get back under it: the old one holds until there is room to spare.
    limit: u64,
}

impl Space {
    pub fn new(quota: u64, tallies: Vec<(LogIndex, u64)>) -> Self {
        let used = tallies.iter().map(|(_, bytes)| bytes).sum();
        let limit = if used > quota { used + used / 16 } else { quota };
        Self { tallies: tallies.into(), used, quota, limit }
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    pub fn room(&self) -> u64 {
        self.limit.saturating_sub(self.used)
    }

    pub fn room_for_proposals(&self) -> u64 {
        self.room().saturating_sub(self.reserve())
    }

    /// The last of the room, which is for new leaders' first entries.
    pub fn reserve(&self) -> u64 {
        (self.quota / 64).min(1 << 20)
    }

    /// The room there would be with the log cut after `index`.
    pub fn room_after(&self, index: LogIndex) -> u64 {
        let dropped = self.tallies.iter().rev().take(self.wholly_after(index));
        let freed: u64 = dropped.map(|(_, bytes)| bytes).sum();
        self.limit.saturating_sub(self.used - freed)
    }

    pub fn set_quota(&mut self, quota: u64) {
        self.quota = quota;
        if quota > self.limit || self.used <= quota / 2 {
            self.limit = quota;
        }
    }

    pub fn push(&mut self, index: LogIndex, bytes: u64) {
        self.used += bytes;
        match self.tallies.back_mut() {
            Some((last, sum)) if *sum < self.quota / TALLIES => {
                *last = index;
                *sum += bytes;
            }
            _ => self.tallies.push_back((index, bytes)),
        }
    }

    pub fn cut_after(&mut self, index: LogIndex) {
        let kept = self.tallies.len() - self.wholly_after(index);
        self.used -= self.tallies.drain(kept..).map(|(_, bytes)| bytes).sum::<u64>();
        if let Some((last, _)) = self.tallies.back_mut() {
            *last = index.min(*last);
        }
    }

    pub fn drop_through(&mut self, index: LogIndex) {
        while let Some((_, bytes)) = self.tallies.pop_front_if(|(last, _)| *last <= index) {
            self.used -= bytes;
        }
        self.set_quota(self.quota);
    }

    /// How many tallies are known to start after `index`.
    fn wholly_after(&self, index: LogIndex) -> usize {
        self.tallies.iter().rev().skip(1).take_while(|(last, _)| *last >= index).count()
    }
}
