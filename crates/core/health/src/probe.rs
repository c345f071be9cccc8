//! Times the round trip to one peer.
//!
//! Invariant: one probe of each size is awaited at a time, so a link that is stuck gathers few. One
//! that is never answered counts for as long as it has been awaited.

use std::time::Duration;

use weir_types::Moment;

use crate::Vitals;

/// A probe is taken for lost after this, and sent again.
const REPEAT_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    pub size: ProbeSize,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeSize {
    /// It and its answer travel with the heartbeats, on a quiet connection such as a client has.
    Small,
    /// It and its answer queue behind the entries, and are padded to more than an ordinary packet.
    Large,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeAnswer {
    pub probe: Probe,
    pub vitals: Vitals,
}

/// The probes of one size to one peer.
#[derive(Default)]
pub(crate) struct Prober {
    awaited: Option<Awaited>,
    /// The longest round trip that has ended since the last tick.
    longest: Duration,
    /// The last round trip that has ended.
    pub latest: Duration,
    shortest: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Awaited {
    number: u64,
    since: Moment,
    sent_at: Moment,
}

impl Prober {
    /// The number to send, if a probe is due. `fresh` has not been used before.
    pub fn send(&mut self, now: Moment, fresh: u64) -> Option<u64> {
        let Some(awaited) = &mut self.awaited else {
            self.awaited = Some(Awaited { number: fresh, since: now, sent_at: now });
            return Some(fresh);
        };
        (now - awaited.sent_at >= REPEAT_AFTER).then(|| {
            awaited.sent_at = now;
            awaited.number
        })
    }

    /// Returns whether that was the answer it waited for.
    pub fn on_answer(&mut self, now: Moment, number: u64) -> bool {
        let Some(awaited) = self.awaited.take_if(|it| it.number == number) else { return false };
        self.latest = now - awaited.since;
        self.longest = self.longest.max(self.latest);
        self.shortest = Some(self.shortest.map_or(self.latest, |it| it.min(self.latest)));
        true
    }

    /// How much longer the last round trip took than the shortest.
    pub fn queueing(&self) -> Option<Duration> {
        Some(self.latest - self.shortest?)
    }

    /// The longest round trip of this tick, ended or not.
    pub fn take_delay(&mut self, now: Moment) -> Duration {
        let so_far = self.awaited.map_or(Duration::ZERO, |it| now - it.since);
        std::mem::take(&mut self.longest).max(so_far)
    }
}
