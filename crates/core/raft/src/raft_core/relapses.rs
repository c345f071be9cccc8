//! Notices a disk that takes repairs and still cannot give the entries back.
//!
//! Between two repairs such a replica looks well, but as leader it could seal nothing that is not in
//! its memory. So for a time it avoids leading. That time doubles whenever the damage is back after it.

use std::ops::RangeInclusive;
use std::time::Duration;

use weir_types::{LogIndex, Moment};

/// One may be the late news of a read from before the repair.
const IN_A_ROW: u32 = 3;
const FIRST_SPELL: Duration = Duration::from_secs(30);
const LONGEST_SPELL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Relapses {
    /// From the first to the last entry that was put back since damage was last found.
    repaired: Option<RangeInclusive<LogIndex>>,
    in_a_row: u32,
    /// When the last spell of avoiding the lead ends, and its length.
    spell: Option<(Moment, Duration)>,
}

impl Relapses {
    pub fn repaired(&mut self, first: LogIndex, last: LogIndex) {
        let (from, to) = self.repaired.take().map_or((first, last), RangeInclusive::into_inner);
        self.repaired = Some(from.min(first)..=to.max(last));
    }

    /// Entries that were not known to be damaged have been found so.
    pub fn found(&mut self, now: Moment, found: &[RangeInclusive<LogIndex>]) {
        let Some(repaired) = self.repaired.take() else { return };
        let is_back =
            found.iter().any(|it| it.start() <= repaired.end() && repaired.start() <= it.end());
        self.in_a_row = if is_back { self.in_a_row + 1 } else { 0 };
        if self.in_a_row >= IN_A_ROW {
            let length = match self.spell {
                Some((ends, length)) if now < ends => length,
                Some((ends, length)) if now < ends + LONGEST_SPELL => LONGEST_SPELL.min(2 * length),
                _ => FIRST_SPELL,
            };
            self.spell = Some((now + length, length));
        }
    }

    /// Whether damage has come back within this time, and not for the first time.
    pub fn is_back_within(&self, now: Moment, time: Duration) -> bool {
        self.spell.is_some_and(|(ends, length)| now + length < ends + time)
    }

    pub fn is_unreadable(&self, now: Moment) -> bool {
        self.spell.is_some_and(|(ends, _)| now < ends)
    }
}
