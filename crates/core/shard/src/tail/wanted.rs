//! The ranges that wait to be read back from the log, and whose turn it is.
//!
//! Invariant: one is read at a time, and the sealer and the readers take turns. So no number of readers
//! more than halves the rate at which a backlog drains, and no backlog starves a reader.

use std::collections::VecDeque;
use std::time::Duration;

use weir_types::{LogIndex, Moment};

/// A reader that waits looks again much sooner. After this it has gone, or has been served otherwise.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

/// Ranges are named by their cuts.
#[derive(Default)]
pub(super) struct Wanted {
    pub by_sealer: Option<LogIndex>,
    /// In order of arrival, each with when it was last asked for.
    by_readers: VecDeque<(LogIndex, Moment)>,
    sealer_went_last: bool,
}

impl Wanted {
    pub fn add_reader(&mut self, now: Moment, to: LogIndex) {
        match self.by_readers.iter_mut().find(|(wanted, _)| *wanted == to) {
            Some((_, asked)) => *asked = now,
            None => self.by_readers.push_back((to, now)),
        }
    }

    pub fn has_reader(&self, to: LogIndex) -> bool {
        self.by_readers.iter().any(|&(wanted, _)| wanted == to)
    }

    /// Forgets those that are no longer asked for, and those that need no reading.
    pub fn retain(&mut self, now: Moment, needs_reading: impl Fn(LogIndex) -> bool) {
        self.by_sealer.take_if(|to| !needs_reading(*to));
        self.by_readers.retain(|&(to, asked)| now - asked < FORGOTTEN_AFTER && needs_reading(to));
    }

    /// The range to read now. One that only readers want is passed over while there is no room for it.
    pub fn take_turn(&mut self, make_room: impl FnOnce(LogIndex) -> bool) -> Option<LogIndex> {
        let is_readers_turn = self.sealer_went_last || self.by_sealer.is_none();
        let readers = self.by_readers.front().map(|&(to, _)| to).filter(|_| is_readers_turn);
        let next = readers.filter(|&to| make_room(to)).or(self.by_sealer)?;
        self.sealer_went_last = Some(next) == self.by_sealer;
        Some(next)
    }
}
