//! The harm that one peer has done lately: it gathers in the ticks in which the peer is late, and
//! leaks away in the others.
//!
//! A tick counts by the square of how far it is over the limit, since it is the long waits that set
//! a p99. So a stall takes about as long as an election timeout, twice the limit takes a second, and
//! a machine that is a little over now and then never has enough. The limit rises with the other
//! brokers' delays, so on noisy machines it takes more.
//!
//! Machines that have hiccuped once will do so again, and a lead that leaves after a hiccup only adds
//! its own pause to it. So while one broker's verdict is on record, another's takes [`WARY`] times the harm.

use std::time::Duration;

/// In hundredths, as the rest are: a tick at twice the limit does 100.
const ENOUGH: u64 = 2000;
/// A stall then takes 1.5 s.
const WARY: u32 = 6;
/// One hiccup is never enough.
const MOST_IN_A_TICK: u64 = 400;
/// In ticks. A hiccup shows in two windows of traffic, and this is three.
const SLOW_COMMITS_FOR: u64 = 120;
const LEAK: u64 = 5;
/// So many ticks on time wipe the slate. With a twentieth of its packets lost, a peer seldom has as many.
const CLEARED_AFTER: u32 = 56;

#[derive(Default)]
pub(crate) struct Harm {
    done: u64,
    ticks_on_time: u32,
    is_enough: bool,
    pub is_wary: bool,
}

impl Harm {
    /// Call this or one of the next two once in each tick.
    pub fn late(&mut self, delay: Duration, limit: Duration) {
        let percent_over = ((delay - limit).as_micros() * 100 / limit.as_micros().max(1)).min(1000);
        let harm = MOST_IN_A_TICK.min(percent_over.pow(2) as u64 / 100);
        self.add(harm);
    }

    /// Its producers wait, which is harm however noisy the machines are.
    pub fn commits_slowly(&mut self) {
        self.add(self.enough().div_ceil(SLOW_COMMITS_FOR));
    }

    /// A suspect whose machine `is_still_slow` looks well only because it has no lead.
    pub fn on_time(&mut self, is_still_slow: bool) {
        self.done = self.done.saturating_sub(LEAK);
        self.ticks_on_time = self.ticks_on_time.saturating_add(1);
        if self.ticks_on_time >= CLEARED_AFTER {
            (self.done, self.is_enough) = (0, self.is_enough && is_still_slow);
        }
    }

    fn add(&mut self, harm: u64) {
        self.done = self.enough().min(self.done + harm);
        self.is_enough |= self.done == self.enough();
        self.ticks_on_time = 0;
    }

    fn enough(&self) -> u64 {
        ENOUGH * u64::from(self.patience())
    }

    /// How many times the usual harm it takes.
    pub fn patience(&self) -> u32 {
        if self.is_wary { WARY } else { 1 }
    }

    /// It stays so until the slate is wiped.
    pub fn is_enough(&self) -> bool {
        self.is_enough
    }
}
