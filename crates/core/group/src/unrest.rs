//! Tells whether a log's leaders have long followed each other too quickly to miss any member.
//!
//! A coordinator cannot know that its own reign will be short, but its replica has seen the earlier ones.
//!
//! Invariant: one failover is no unrest, and nor is a time without a leader.

use std::time::Duration;

use weir_types::{Moment, Term};

/// The roll call's grace, and time to load the groups.
const FULL_REIGN: Duration = Duration::from_secs(5);
const SHORT_REIGNS_IN_A_ROW: u32 = 8;

#[derive(Default)]
pub struct Unrest {
    reign: Option<(Term, Moment)>,
    /// Those that have begun since one was full.
    reigns: u32,
}

impl Unrest {
    /// This term has a leader now.
    #[inline]
    pub fn note_leader(&mut self, now: Moment, term: Term) {
        match self.reign.filter(|&(known, _)| known == term) {
            Some((_, since)) if now - since >= FULL_REIGN => self.reigns = 0,
            Some(_) => {}
            None => {
                *self = Self { reign: Some((term, now)), reigns: self.reigns.saturating_add(1) }
            }
        }
    }

    pub fn is_lasting(&self) -> bool {
        self.reigns > SHORT_REIGNS_IN_A_ROW
    }
}
