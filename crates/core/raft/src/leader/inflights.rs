//! Flow control, like etcd's `Inflights`: the entries that are on their way to one follower.
//!
//! Invariant: they are bounded in bytes (I5), and all on one lane, so none overtakes another. They
//! are written off only on evidence of loss, never because they are slow: a slow link that is sent
//! everything twice only gets slower.
//!
//! A follower that is far behind is paced, or it would take from the producers whatever share of
//! the links and disks it could get. It has a small piece on its way, and more only as the log
//! grows: twice as much, or little more than as much once its pieces begin to queue.
//!
//! A broker that stands in for another may have room on its link for one more copy of one log, and
//! no more. Shared, that lets the laggard catch up with none. So its other logs *give way* to the one
//! that it is to lead again, after which there is room for all.

use std::collections::VecDeque;
use std::time::Duration;

use weir_types::{LogIndex, Moment};

use crate::Lane;

/// Rides out a slow write at the follower.
const MAX_INFLIGHT_BYTES: u64 = 16 << 20;
/// Little enough for a switch's queue to hold beside the live traffic.
const SMALL_PIECE_BYTES: u64 = 256 << 10;
/// A laggard may be sent entries this much faster than the log grows, in percent. So it always gains.
const GAIN: u64 = 100;
/// Whatever its pieces wait in, a link or a disk, live entries wait in too. That must soon carry the
/// log's own rate in any case, but may have little more to give.
const GAIN_IN_A_QUEUE: u64 = 20;

pub(crate) struct Inflights {
    appends: VecDeque<Unacknowledged>,
    bytes: u64,
    lane: Lane,
    /// What a laggard may be sent without waiting for it to acknowledge the rest.
    allowance: u64,
    /// Since when the follower has had something to acknowledge, and has not.
    owing_since: Moment,
    /// The follower has been asked whether these appends reached it.
    is_queried: bool,
}

struct Unacknowledged {
    last: LogIndex,
    bytes: u64,
    sent_at: Moment,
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
    pub fn log_grew(&mut self, now: Moment, round_trip: Duration, bytes: u64) {
        let gain = if self.is_queueing(now, round_trip) { GAIN_IN_A_QUEUE } else { GAIN };
        self.allow(bytes + bytes * gain / 100);
    }

    /// While its pieces queue, leaves a laggard one small piece at a time.
    pub fn give_way(&mut self, now: Moment, round_trip: Duration) {
        if self.is_queueing(now, round_trip) {
            self.allowance = 0;
        }
    }

    fn is_queueing(&self, now: Moment, round_trip: Duration) -> bool {
        self.appends.front().is_some_and(|it| now - it.sent_at > round_trip)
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
            debug_assert_eq!(self.bytes, 0, "only what is under way counts against the bound");
            self.lane = lane;
            self.owing_since = now;
            self.is_queried = false;
        }
        self.appends.push_back(Unacknowledged { last, bytes, sent_at: now });
        self.bytes += bytes;
        self.allowance = self.allowance.saturating_sub(bytes);
    }

    /// The follower has acknowledged this far.
    pub fn land(&mut self, now: Moment, through: LogIndex) {
        while let Some(append) = self.appends.pop_front_if(|append| append.last <= through) {
            self.bytes -= append.bytes;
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
        self.appends.iter().map(|append| append.last).max()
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

    /// The laggard's disk takes one and a half times what the log grows by, a millisecond at a time.
    #[test]
    fn a_laggard_gets_all_of_a_disk_that_has_little_to_spare_and_does_not_fill_its_queue() {
        const GROWTH: u64 = 40_000;
        let mut inflights = Inflights::new(Moment::START);
        let (mut sent, mut written) = (0, 0);
        for ms in 0..5000 {
            let now = Moment::START + Duration::from_millis(ms);
            inflights.log_grew(now, Duration::from_millis(10), GROWTH);
            while inflights.has_room_on(Lane::Bulk) {
                let bytes = inflights.piece_bytes_on(Lane::Bulk);
                sent += bytes;
                inflights.book(now, Lane::Bulk, LogIndex(sent), bytes);
            }
            written = sent.min(written + GROWTH * 3 / 2);
            inflights.land(now, LogIndex(written));
            assert!(sent - written < 1 << 20, "{} bytes wait after {ms} ms", sent - written);
        }
        assert!(written > 5000 * GROWTH * 14 / 10);
    }

    /// Two logs send to one laggard down one socket, which carries 1.3 times what either grows by.
    /// Returns what the first has gained on its log after five seconds.
    fn gain_of_one_of_two(other_gives_way: bool) -> i64 {
        const GROWTH: u64 = 20_000;
        let round_trip = Duration::from_millis(10);
        let mut logs = [(); 2].map(|()| (Inflights::new(Moment::START), 0));
        let (mut socket, mut carried, mut landed) = (VecDeque::new(), 0, [0; 2]);
        for ms in 0..5000 {
            let now = Moment::START + Duration::from_millis(ms);
            for (log, (inflights, sent)) in logs.iter_mut().enumerate() {
                inflights.log_grew(now, round_trip, GROWTH);
                if log == 1 && other_gives_way {
                    inflights.give_way(now, round_trip);
                }
                while inflights.has_room_on(Lane::Bulk) {
                    let bytes = inflights.piece_bytes_on(Lane::Bulk);
                    *sent += bytes;
                    inflights.book(now, Lane::Bulk, LogIndex(*sent), bytes);
                    socket.push_back((log, bytes));
                }
            }
            carried += GROWTH * 13 / 10;
            while let Some((log, bytes)) = socket.pop_front_if(|(_, bytes)| *bytes <= carried) {
                (carried, landed[log]) = (carried - bytes, landed[log] + bytes);
                logs[log].0.land(now, LogIndex(landed[log]));
            }
        }
        landed[0] as i64 - 5000 * GROWTH as i64
    }

    #[test]
    fn on_a_link_with_room_for_one_log_a_laggard_gains_only_if_the_other_gives_way() {
        assert!(gain_of_one_of_two(false) < -30_000_000);
        assert!(gain_of_one_of_two(true) > 10_000_000);
    }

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
