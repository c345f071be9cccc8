//! Since when each broker has carried too much on average, so that a lull does not start the wait again.
//!
//! Invariant: a broker is listed only while its mean load, from then until now, is over the limit.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_machine::interface::traffic::WINDOW;
use weir_types::{BrokerId, Moment};

#[derive(Default)]
pub(super) struct Surpluses {
    brokers: BTreeMap<BrokerId, Surplus>,
    looked_at: Moment,
}

#[derive(Clone, Copy)]
struct Surplus {
    since: Moment,
    /// When it was last over the limit.
    seen_at: Moment,
    /// What it has carried beyond the limit, less what it has fallen short.
    bytes: f64,
}

impl Surpluses {
    /// Takes each broker's rate since the last look. No surplus outlasts `longest_lull`.
    pub fn update(
        &mut self,
        now: Moment,
        rates: impl Iterator<Item = (BrokerId, u64)>,
        limit: u64,
        longest_lull: Duration,
    ) {
        // A rate says nothing of the time before its window.
        let seconds = WINDOW.min(now - std::mem::replace(&mut self.looked_at, now)).as_secs_f64();
        let carry_on = |(broker, rate): (BrokerId, u64)| {
            let none = Surplus { since: now, seen_at: now, bytes: 0.0 };
            let Surplus { since, seen_at, bytes } = *self.brokers.get(&broker).unwrap_or(&none);
            let bytes = bytes + (rate as f64 - limit as f64) * seconds;
            let seen_at = if rate > limit { now } else { seen_at };
            let lasts = bytes > 0.0 && now - seen_at < longest_lull;
            lasts.then_some((broker, Surplus { since, seen_at, bytes }))
        };
        self.brokers = rates.filter_map(carry_on).collect();
    }

    /// After a remedy, only a broker that still carries too much stays listed.
    pub fn write_off(&mut self) {
        self.brokers.values_mut().for_each(|it| it.bytes = 0.0);
    }

    pub fn has_lasted(&self, now: Moment, broker: BrokerId, long: Duration) -> bool {
        self.brokers.get(&broker).is_some_and(|it| now - it.since >= long)
    }
}
