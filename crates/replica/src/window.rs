//! The entries that are on their way to one follower.
//!
//! Invariant: they are bounded in bytes (I5), and all on one lane, so none overtakes another. They
//! are written off only on evidence of loss, never because they are slow: a slow link that is sent
//! everything twice only gets slower.

use std::collections::VecDeque;
use std::time::Duration;

use weir_records::{LogIndex, Moment};

use crate::Lane;

/// Rides out a slow write at the follower.
const LIVE_BYTES: u64 = 16 << 20;
/// A laggard's window is always full, and the writes of its broker's other logs wait behind it.
const LATE_BYTES: u64 = 4 << 20;

pub(crate) struct Window {
    /// The last index and the size of each unacknowledged append.
    appends: VecDeque<(LogIndex, u64)>,
    bytes: u64,
    lane: Lane,
    /// Since when the follower has had something to acknowledge, and has not.
    owing_since: Moment,
    /// The follower has been asked whether these appends reached it.
    is_queried: bool,
}

impl Window {
    pub fn new(now: Moment) -> Self {
        let appends = VecDeque::new();
        Self { appends, bytes: 0, lane: Lane::Data, owing_since: now, is_queried: false }
    }

    pub fn is_empty(&self) -> bool {
        self.appends.is_empty()
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    pub fn has_room_on(&self, lane: Lane) -> bool {
        let most = if lane == Lane::Bulk { LATE_BYTES } else { LIVE_BYTES };
        self.is_empty() || (lane == self.lane && self.bytes < most)
    }

    pub fn book(&mut self, now: Moment, lane: Lane, last: LogIndex, bytes: u64) {
        if self.is_empty() {
            (self.lane, self.owing_since, self.is_queried) = (lane, now, false);
        }
        self.appends.push_back((last, bytes));
        self.bytes += bytes;
    }

    pub fn land(&mut self, now: Moment, through: LogIndex) {
        while let Some((_, bytes)) = self.appends.pop_front_if(|(last, _)| *last <= through) {
            self.bytes -= bytes;
            self.owing_since = now;
        }
    }

    /// The entry to ask about, if the follower has acknowledged nothing for so long.
    pub fn query(&mut self, now: Moment, patience: Duration) -> Option<LogIndex> {
        let &(last, _) = self.appends.back().filter(|_| now - self.owing_since >= patience)?;
        self.is_queried = true;
        Some(last)
    }

    /// Whether "I do not hold this entry" answers a query, and is not an echo of earlier losses.
    pub fn is_lost_without(&self, missing: LogIndex) -> bool {
        self.is_queried && self.appends.back().is_some_and(|&(last, _)| last == missing)
    }

    pub fn write_off(&mut self) {
        self.appends.clear();
        self.bytes = 0;
    }
}
