//! Flow control, like etcd's `Inflights`: the entries that are on their way to one follower.
//!
//! Invariant: they are bounded in bytes (I5), and all on one lane, so none overtakes another. They
//! are written off only on evidence of loss, never because they are slow: a slow link that is sent
//! everything twice only gets slower.
//!
//! A follower that is far behind is paced, or it would take from the producers whatever share of
//! the links and disks it could get. It has a small piece on its way, and more only as the log
//! grows.

use std::collections::VecDeque;
use std::time::Duration;

use weir_types::{LogIndex, Moment};

use crate::Lane;

/// Rides out a slow write at the follower.
const MAX_INFLIGHT_BYTES: u64 = 16 << 20;
/// Little enough for a switch's queue to hold beside the live traffic.
const SMALL_PIECE_BYTES: u64 = 256 << 10;
/// A laggard may be sent entries this many times as fast as the log grows, so it always gains.
const CATCH_UP_FACTOR: u64 = 2;

pub(crate) struct Inflights {
    /// The last index and the size of each unacknowledged append.
    appends: VecDeque<(LogIndex, u64)>,
    bytes: u64,
    lane: Lane,
    /// What a laggard may be sent without waiting for it to acknowledge the rest.
    allowance: u64,
    /// Since when the follower has had something to acknowledge, and has not.
    owing_since: Moment,
    /// The follower has been asked whether these appends reached it.
    is_queried: bool,
}

impl Inflights {
    pub fn new(now: Moment) -> Self {
        Self {
            appends: VecDeque::new(),
            bytes: 0,
            lane: Lane::Data,
            allowance: 0,
            owing_since: now,
            is_queried: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.appends.is_empty()
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    pub fn has_room_on(&self, lane: Lane) -> bool {
        let is_allowed = lane == Lane::Data || self.allowance >= SMALL_PIECE_BYTES;
        self.is_empty() || (lane == self.lane && self.bytes < MAX_INFLIGHT_BYTES && is_allowed)
    }

    /// The most that the next append may hold.
    pub fn piece_bytes_on(&self, lane: Lane) -> u64 {
        if lane == Lane::Data { MAX_INFLIGHT_BYTES } else { self.allowance.max(SMALL_PIECE_BYTES) }
    }

    /// Earns a laggard more than the log has grown by.
    pub fn log_grew(&mut self, bytes: u64) {
        self.allow(bytes * CATCH_UP_FACTOR);
    }

    /// Lifts a laggard's pace for as much as may be in flight.
    pub fn hurry(&mut self) {
        self.allow(MAX_INFLIGHT_BYTES);
    }

    fn allow(&mut self, bytes: u64) {
        let most = if self.lane == Lane::Bulk { MAX_INFLIGHT_BYTES / 2 } else { 0 };
        self.allowance = most.min(self.allowance + bytes);
    }

    /// An append has been sent.
    pub fn book(&mut self, now: Moment, lane: Lane, last: LogIndex, bytes: u64) {
        if self.is_empty() {
            self.lane = lane;
            self.owing_since = now;
            self.is_queried = false;
        }
        self.appends.push_back((last, bytes));
        self.bytes += bytes;
        self.allowance = self.allowance.saturating_sub(bytes);
    }

    /// The follower has acknowledged this far.
    pub fn land(&mut self, now: Moment, through: LogIndex) {
        while let Some((_, bytes)) = self.appends.pop_front_if(|(last, _)| *last <= through) {
            self.bytes -= bytes;
            self.owing_since = now;
        }
    }

    /// The entry to ask about, if the follower has acknowledged nothing for so long.
    pub fn query(&mut self, now: Moment, patience: Duration) -> Option<LogIndex> {
        if now - self.owing_since < patience {
            return None;
        }
        let furthest = self.furthest()?;
        self.is_queried = true;
        Some(furthest)
    }

    /// Whether "I do not hold this entry" answers a query, and is not an echo of earlier losses.
    pub fn is_lost_without(&self, missing: LogIndex) -> bool {
        self.is_queried && self.furthest() == Some(missing)
    }

    /// Not always the latest append's: a probe that was taken in part is followed by its own rest.
    fn furthest(&self) -> Option<LogIndex> {
        self.appends.iter().map(|&(last, _)| last).max()
    }

    /// Takes all that is on its way for lost.
    pub fn write_off(&mut self) {
        self.appends.clear();
        self.bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A follower took only the start of a long append, and was then sent a shorter one.
    #[test]
    fn an_append_that_reaches_beyond_a_later_one_is_still_found_to_be_lost() {
        let (now, mut inflights) = (Moment::START, Inflights::new(Moment::START));
        inflights.book(now, Lane::Bulk, LogIndex(110), 2 << 20);
        inflights.book(now, Lane::Bulk, LogIndex(63), SMALL_PIECE_BYTES);
        inflights.land(now, LogIndex(63));
        assert!(!inflights.has_room_on(Lane::Bulk));
        assert_eq!(inflights.query(now, Duration::ZERO), Some(LogIndex(110)));
        assert!(inflights.is_lost_without(LogIndex(110)));
    }
}
