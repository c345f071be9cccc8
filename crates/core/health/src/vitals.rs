//! What a broker measures of itself, and tells whoever probes it.

use std::time::Duration;

use weir_types::Moment;

use crate::peak::Peak;

/// How often a broker measures itself, and probes its peers.
pub const TICK: Duration = Duration::from_millis(50);
/// No machine is overloaded by less, in bytes a second.
const LIGHT_LOAD: u64 = 5_000_000;
/// A broker that acknowledges within this is coping with its load.
const COPING: Duration = Duration::from_millis(50);
/// Strain rises by this in a tick in which producers wait twice as long, and falls by one in any other.
/// So it takes a quarter of a second to count, and outlasts a lull of three.
const STRAIN_STEP: u32 = 4;
const STRAINED_FROM: u32 = 20;
const MOST_STRAIN: u32 = 80;
/// No stall counts for more, so that a few hiccups are never taken for a habit.
const MOST_OF_A_STALL: Duration = Duration::from_millis(30);

/// What a broker's replicas have done since the last tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    /// From asking for a write until it was durable.
    pub longest_write: Duration,
    /// From a batch's arrival until its commit, or until now.
    pub longest_ack: Duration,
    /// Of the batches that it has committed as a leader.
    pub produced_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Vitals {
    /// Its longest write in the last tick.
    pub write: Duration,
    /// How late it has lately been for its ticks.
    pub pause: Duration,
    /// The bytes that it is sent in a second, if that is clearly more than it is known to cope with.
    /// Otherwise zero.
    pub surge: u64,
    /// Its producers keep waiting long.
    pub is_strained: bool,
    /// For how long it has stood still in about the last six seconds.
    pub stalled: Duration,
}

#[derive(Default)]
pub(crate) struct VitalsGauge {
    ticked_at: Option<Moment>,
    last_write: Duration,
    write: Peak,
    pause: Peak,
    ack: Peak,
    strain: u32,
    stalled: Duration,
    /// In bytes a second: over about half a second, and over the last few in which it coped.
    rate: u64,
    usual_rate: u64,
    /// Over about a second, in which a short stall and its backlog cancel out.
    steady_rate: u64,
    /// The highest of that since it last coped, slowly fading. A full link stalls now and then, and what
    /// is committed meanwhile says nothing of what is sent.
    demand: u64,
}

impl Activity {
    pub fn add(&mut self, other: Self) {
        self.wrote(other.longest_write);
        self.committed(other.longest_ack, other.produced_bytes);
    }

    pub fn wrote(&mut self, took: Duration) {
        self.longest_write = self.longest_write.max(took);
    }

    pub fn waited(&mut self, so_far: Duration) {
        self.longest_ack = self.longest_ack.max(so_far);
    }

    pub fn committed(&mut self, took: Duration, bytes: u64) {
        self.waited(took);
        self.produced_bytes += bytes;
    }
}

impl VitalsGauge {
    pub fn tick(&mut self, now: Moment, activity: Activity) {
        let elapsed = self.ticked_at.replace(now).map_or(TICK, |last| now - last).max(TICK);
        self.last_write = activity.longest_write;
        self.write.note(activity.longest_write);
        self.pause.note(elapsed - TICK);
        self.ack.note(activity.longest_ack);
        self.stalled = self.stalled * 127 / 128;
        self.strain = match activity.longest_ack > COPING * 2 {
            true => MOST_STRAIN.min(self.strain + STRAIN_STEP),
            false => self.strain.saturating_sub(1),
        };

        let rate = activity.produced_bytes * 1000 / elapsed.as_millis() as u64;
        self.rate = (self.rate * 7 + rate) / 8;
        self.steady_rate = (self.steady_rate * 15 + rate) / 16;
        self.demand = self.steady_rate.max(self.demand * 255 / 256);
        if self.ack.get() < COPING {
            self.usual_rate = (self.usual_rate * 31 + self.rate) / 32;
            self.demand = 0;
        }
    }

    pub fn stalled(&mut self, lasted: Duration) {
        self.stalled += lasted.min(MOST_OF_A_STALL);
    }

    pub fn vitals(&self) -> Vitals {
        let sent = self.rate.max(self.demand);
        let is_surging = sent > LIGHT_LOAD && is_clearly_more(sent, self.usual_rate);
        let surge = if is_surging { sent } else { 0 };
        let is_strained = self.strain >= STRAINED_FROM;
        let (write, pause) = (self.last_write, self.pause.get());
        Vitals { write, pause, surge, is_strained, stalled: self.stalled }
    }

    /// The delay that this broker would add to an entry: its disk's, its pauses, and its queue's.
    pub fn own_delay(&self) -> Duration {
        self.write.get().max(self.pause.get()).max(self.ack.get().saturating_sub(COPING))
    }

    /// How long its own producers have lately waited.
    pub fn own_ack(&self) -> Duration {
        self.ack.get()
    }

    /// Whether that peer is slow because it does more than it used to, and more than this broker does.
    /// Its load would make another leader just as slow.
    pub fn is_outworked_by(&self, peer: Vitals) -> bool {
        is_clearly_more(peer.surge, self.rate)
    }

    /// Whether that peer has yet to cope with its load, and does about as much as this broker all the
    /// same. Then a queue of entries says only that the cluster is near its limit, and it got there first.
    pub fn is_matched_by(&self, peer: Vitals) -> bool {
        peer.surge > 0 && !is_clearly_more(self.rate, peer.surge)
    }
}

fn is_clearly_more(rate: u64, than: u64) -> bool {
    rate > than + than / 4
}
