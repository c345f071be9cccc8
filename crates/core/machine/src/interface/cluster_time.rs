//! The time of day, as the brokers' clocks have it together. `node/clocks` works it out.

use std::time::Duration;

use weir_types::{Moment, Timestamp};

/// A time of day that the monotonic clock carries on, so that no jump of the wall clock moves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunningTime {
    at_start: Timestamp,
}

impl RunningTime {
    pub fn new(now: Moment, time: Timestamp) -> Self {
        Self { at_start: time - (now - Moment::START) }
    }

    pub fn at(self, now: Moment) -> Timestamp {
        self.at_start + (now - Moment::START)
    }

    /// Zero if it is behind.
    pub fn ahead_of(self, other: Self) -> Duration {
        Duration::from_millis(self.at_start.0.saturating_sub(other.at_start.0).max(0) as u64)
    }

    pub fn is_near(self, other: Self) -> bool {
        self.ahead_of(other).max(other.ahead_of(self)) < ClusterTime::FAR_APART
    }

    #[must_use]
    pub fn back_by(self, step: Duration) -> Self {
        Self { at_start: self.at_start - step }
    }
}

/// Invariant (P1): no date that is given lies before the time that retention goes by.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterTime {
    /// The time of day, or the best guess if it `is_unknown`.
    pub clock: Option<RunningTime>,
    /// No record gets an earlier date. It is ahead of `clock` only until the catalog has noted a step back.
    pub earliest_date: Option<RunningTime>,
    /// The time by which retention measures age. `None` while too few clocks are heard.
    pub expiry: Option<Timestamp>,
    /// The date for a deletion, as of this view.
    pub latest: Option<Timestamp>,
    /// The highest time that this broker has seen the cluster reach. Its next process goes on from it.
    pub reached_here: Option<Timestamp>,
    /// Another broker's clock agrees, or the bucket answers, which it would not to one that is far off.
    pub has_a_witness: bool,
    /// No other clock overrules its own, so a step forward counts at once, as after a suspension.
    pub follows_own_clock: bool,
    /// Nothing vouches for any clock, so this broker can date no record.
    pub is_unknown: bool,
}

impl ClusterTime {
    /// Of two clocks that differ by this much, one is wrong.
    pub const FAR_APART: Duration = Duration::from_secs(60);

    pub fn for_expiry(self) -> Option<Timestamp> {
        self.expiry
    }

    /// A time that no one clock holds back. `None` whenever nothing may expire.
    pub fn at_the_latest(self) -> Option<Timestamp> {
        self.expiry.and(self.latest)
    }

    /// For dating deletions and purging them: no time at all, if it rests on one clock alone.
    pub fn witnessed(self) -> Self {
        if self.has_a_witness { self } else { Self::default() }
    }

    /// The time to give a record, where this broker's own clock shows `wall`.
    pub fn for_records(self, now: Moment, wall: Timestamp) -> Timestamp {
        let own = RunningTime::new(now, wall);
        // What is heard of other clocks is late by its journey, so a sound clock of its own is more exact.
        let is_sound = |clock| self.follows_own_clock || own.is_near(clock);
        let clock = self.clock.map_or(own, |it| if is_sound(it) { it.max(own) } else { it });
        self.earliest_date.map_or(clock, |it| it.max(clock)).at(now)
    }

    /// The time by which tokens and certificates are valid. Their issuers know nothing of a step back.
    pub fn for_logins(self, now: Moment, wall: Timestamp) -> Timestamp {
        let own = RunningTime::new(now, wall);
        let known = self.clock.filter(|_| !self.is_unknown && !self.follows_own_clock);
        known.filter(|it| !it.is_near(own)).unwrap_or(own).at(now)
    }

    /// The date for what cannot wait until the time is known, such as a transaction's marker.
    pub fn for_entries(self, now: Moment) -> Option<Timestamp> {
        let known = self.clock.filter(|_| !self.is_unknown);
        known.max(self.earliest_date).or(self.clock).map(|it| it.at(now))
    }

    /// How far ahead of the time of day [`Self::for_records`] is held.
    pub fn held_ahead_by(self) -> Duration {
        self.earliest_date.zip(self.clock).map_or(Duration::ZERO, |(it, clock)| it.ahead_of(clock))
    }
}
