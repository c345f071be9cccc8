//! The closed ranges that a tail has in memory, and which of them must go when it is short of it.
//!
//! An unsealed range stays for as long as there is room, since it would have to be read back from the
//! log. A sealed one stays only while it is being read.
//!
//! Invariant (I5): beyond the budget there are only the sealer's ranges, one that is being read, and
//! those that have only just arrived.

use std::cmp::Reverse;
use std::time::Duration;

use bytes::Bytes;
use weir_types::{LogIndex, Moment};

use crate::Contents;

/// A range counts as being read for this long after the last time. So consumers that were a little
/// behind at the cut need not go to the disk or the bucket.
const READERS_RETURN_WITHIN: Duration = Duration::from_secs(1);
/// Readers of a long backlog take turns. Each range stays for long enough to have been worth it,
/// and no longer: small ranges come many to a second.
const STAY_PER_MIB: Duration = Duration::from_millis(1);
/// Long enough for whoever asked for the range to look again.
const LEAST_STAY: Duration = Duration::from_millis(15);
/// Beside the sealer's, however small they are. A read looks into each.
const MOST_RANGES: usize = 16;

#[derive(Default)]
pub(super) struct ClosedRanges {
    ranges: Vec<Closed>,
    /// The sealer's: those that it is uploading, which share their buffers with the upload, and its
    /// next. All are named by their cuts.
    pub held: Vec<LogIndex>,
    /// The wide ones that have just gone.
    pub dropped: Vec<Contents>,
}

pub(super) struct Closed {
    pub to: LogIndex,
    pub contents: Contents,
    /// Once its shard has dropped it. Without it, damage to the log would keep these records from being sealed.
    pub checkpoint: Option<Bytes>,
    /// It has been given to an upload, so only readers could still want it.
    pub is_uploaded: bool,
    pub last_read: Option<Moment>,
    arrived: Moment,
}

/// What memory is wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// Another reader's range, whose turn it is.
    Reader,
    Other,
}

impl ClosedRanges {
    pub fn add(&mut self, now: Moment, to: LogIndex, contents: Contents, is_read: bool) {
        assert!(self.get(to).is_none(), "a range is in memory once");
        let last_read = is_read.then_some(now);
        let (checkpoint, is_uploaded) = (None, false);
        self.ranges.push(Closed { to, contents, checkpoint, is_uploaded, last_read, arrived: now });
    }

    pub fn iter(&self) -> impl Iterator<Item = &Closed> {
        self.ranges.iter()
    }

    pub fn get(&self, to: LogIndex) -> Option<&Closed> {
        self.ranges.iter().find(|range| range.to == to)
    }

    pub fn get_mut(&mut self, to: LogIndex) -> Option<&mut Closed> {
        self.ranges.iter_mut().find(|range| range.to == to)
    }

    pub fn memory(&self) -> u64 {
        let checkpoint = |range: &Closed| range.checkpoint.as_ref().map_or(0, |it| it.len() as u64);
        self.ranges.iter().map(|range| range.contents.memory() + checkpoint(range)).sum()
    }

    pub fn drop_sealed(&mut self, now: Moment, sealed: LogIndex) {
        self.retain(|range| range.to > sealed || range.is_being_read(now));
    }

    /// Drops ranges until the rest take no more than `memory`, if they may go. False if one of those
    /// that are in the way has yet to have its turn.
    pub fn shrink_to(&mut self, now: Moment, memory: u64, need: Need) -> bool {
        while self.memory() > memory || self.ranges.len() > MOST_RANGES + self.held.len() {
            let unheld = || self.ranges.iter().filter(|range| !self.held.contains(&range.to));
            let being_read = unheld().filter(|range| range.is_being_read(now));
            let spared = being_read.max_by_key(|range| range.last_read).map(|range| range.to);
            let spared = spared.filter(|_| need != Need::Reader);
            let may_go = unheld().filter(|it| it.has_had_its_turn(now) && Some(it.to) != spared);
            let Some(to) = may_go.min_by_key(|range| range.worth(now)).map(|range| range.to) else {
                return unheld().next().is_none();
            };
            self.retain(|range| range.to != to);
        }
        true
    }

    fn retain(&mut self, keep: impl Fn(&Closed) -> bool) {
        let gone = self.ranges.extract_if(.., |range| !keep(range));
        self.dropped.extend(gone.map(|range| range.contents).filter(Contents::is_wide));
    }
}

impl Closed {
    fn is_being_read(&self, now: Moment) -> bool {
        self.last_read.is_some_and(|at| now - at < READERS_RETURN_WITHIN)
    }

    fn has_had_its_turn(&self, now: Moment) -> bool {
        now - self.arrived >= LEAST_STAY + STAY_PER_MIB * (self.contents.memory() >> 20) as u32
    }

    /// Of two that are still to be uploaded the older is worth more, as the log is freed from its start.
    fn worth(&self, now: Moment) -> impl Ord + use<> {
        (self.last_read.filter(|_| self.is_being_read(now)), !self.is_uploaded, Reverse(self.to))
    }
}
