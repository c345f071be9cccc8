//! One broker's opinion of its peers.
//!
//! A peer's *delay* is a probe's round trip and the peer's longest write, which is what an entry
//! would take. It is *late* if that is clearly worse than both the other peers' and this broker's own.
//! Probes miss most short stalls, so a peer is also late while it has clearly more of those than the others.
//!
//! A machine that is *slow* on average may never be late by that measure. It counts once it also leads, and
//! commits far later than others. And no suspect is cleared while its machine is slow.
//!
//! Invariant: nobody is suspected unless some broker is clearly quicker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_types::{BrokerId, Moment};

use crate::harm::Harm;
use crate::peak::Peak;
use crate::probe::Prober;
use crate::symptom::Breakdown;
use crate::vitals::VitalsGauge;
use crate::{Activity, Probe, ProbeAnswer, ProbeSize, Suspects, Symptom, Vitals};

/// A late peer takes this many times as long as the others do at their worst.
const CLEARLY_SLOWER: u32 = 3;

/// Noise comes and goes. A peer that is slower than the others' worst for so many ticks on end is late,
/// though it takes less than three times as long.
const STEADILY: u32 = 20;

/// In ticks, twice the time that [`Vitals::stalled`] covers. Stalls that last so long are no burst of
/// noise, so another broker's verdict no longer excuses them.
const HABITUALLY: u32 = 256;

/// It is a fiftieth of the time that [`Vitals::stalled`] covers. So large a share of acknowledgements
/// is then slow that the stalls set the p99.
const TOLERATED_STALLS: Duration = Duration::from_millis(125);

/// A broker with idle processors is this late for its ticks. Beyond that, it has waited for one.
const TIMER_STEP: Duration = Duration::from_millis(1);
const WAKE_UPS_IN_A_COMMIT: u32 = 6;

pub struct Detector {
    /// No shorter delay is ever late.
    tolerated: Duration,
    pub hearsay: Hearsay,
    gauge: VitalsGauge,
    /// This broker, as if it were as near as the nearest peer.
    own: Breakdown,
    peers: BTreeMap<BrokerId, WatchedPeer>,
    ticks: u64,
}

/// What the heartbeats say, which is the same for every broker.
#[derive(Default)]
pub struct Hearsay {
    /// The leaders whose commits are far slower than those of others with a like load.
    pub slow_leaders: BTreeSet<BrokerId>,
    /// See [`Quarantines::is_wary_of`](crate::Quarantines::is_wary_of).
    pub wary_of: BTreeSet<BrokerId>,
}

#[derive(Default)]
struct WatchedPeer {
    small: Prober,
    large: Prober,
    /// From its latest answer.
    vitals: Vitals,
    /// What it is blamed for in this tick, besides its write.
    round_trip: Duration,
    /// For how many ticks even its small probes have been slow.
    slow_for: u32,
    /// For how many ticks it has stalled by more than is tolerated.
    stalls_for: u32,
    peak: Peak,
    /// Of its writes alone.
    write: Peak,
    breakdown: Breakdown,
    harm: Harm,
    /// As of the last tick in which it was late.
    symptom: Symptom,
}

/// What one peer is held to.
struct Standard {
    /// Beyond this it is late.
    limit: Duration,
    /// And beyond this, if it stays there.
    steady_limit: Duration,
    /// And if it has stalled for longer than this.
    stall_limit: Duration,
    /// Connections then stall at random, so lateness says nothing against anybody.
    is_overloaded: bool,
    /// On average it takes twice as long as the others or this broker, and more than is tolerated beyond that.
    is_slow_machine: bool,
}

impl Detector {
    pub fn new(tolerated: Duration) -> Self {
        let (hearsay, gauge, own, peers) = Default::default();
        Self { tolerated, hearsay, gauge, own, peers, ticks: 0 }
    }

    /// Judges the tick that has ended, and returns the probes for the next. `watched` are the
    /// brokers that are up, and vote in a log with this one.
    pub fn tick(
        &mut self,
        now: Moment,
        activity: Activity,
        watched: &BTreeSet<BrokerId>,
    ) -> Vec<(BrokerId, Probe)> {
        self.gauge.tick(now, activity);
        self.peers.retain(|id, _| watched.contains(id));
        let smalls = self.peers.values_mut().map(|peer| peer.measure(now, &self.gauge));
        let nearest = smalls.min().unwrap_or_default();
        self.own.note(nearest, nearest, self.gauge.vitals());
        self.judge();

        self.ticks += 1;
        let size = if self.ticks.is_multiple_of(2) { ProbeSize::Small } else { ProbeSize::Large };
        let probe = |&id: &BrokerId| {
            let number = self.peers.entry(id).or_default().prober(size).send(now, self.ticks)?;
            Some((id, Probe { size, number }))
        };
        watched.iter().filter_map(probe).collect()
    }

    pub fn answer(&self, probe: Probe) -> ProbeAnswer {
        ProbeAnswer { probe, vitals: self.gauge.vitals() }
    }

    pub fn on_answer(&mut self, now: Moment, from: BrokerId, answer: ProbeAnswer) {
        let ProbeAnswer { probe, vitals } = answer;
        if let Some(peer) = self.peers.get_mut(&from)
            && peer.prober(probe.size).on_answer(now, probe.number)
        {
            peer.vitals = vitals;
        }
    }

    /// This broker has stood still. Whoever times that may miss up to half of it.
    pub fn on_stall(&mut self, lasted: Duration) {
        if lasted > self.tolerated / 2 {
            self.gauge.stalled(lasted);
        }
    }

    /// A socket to the peer has closed. The probes that were lost with it say nothing of its speed.
    pub fn on_peer_closed(&mut self, peer: BrokerId) {
        self.peers.remove(&peer);
    }

    pub fn suspects(&self) -> Suspects {
        let suspects = self.peers.iter().filter(|(_, peer)| peer.harm.is_enough());
        suspects.map(|(&id, peer)| (id, peer.symptom)).collect()
    }

    /// How much longer this broker's batches or writes have waited than they would at a typical peer,
    /// for that one's disk and processors.
    pub fn queueing(&self, activity: Activity) -> Duration {
        let wait_at = |peer: &WatchedPeer| {
            peer.write.get() + peer.vitals.pause.saturating_sub(TIMER_STEP) * WAKE_UPS_IN_A_COMMIT
        };
        let mut waits = Vec::from_iter(self.peers.values().map(wait_at));
        waits.sort_unstable();
        let typical = waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        activity.longest_ack.max(activity.longest_write).saturating_sub(typical)
    }

    /// Every probe passes this broker's link, so its queue is no longer than the least that any has met.
    pub fn link_delay(&self) -> Duration {
        self.peers.values().filter_map(|it| it.small.queueing()).min().unwrap_or_default()
    }

    fn judge(&mut self) {
        for (id, peer) in &mut self.peers {
            peer.harm.is_wary = self.hearsay.wary_of.contains(id);
        }
        let standards = Vec::from_iter(self.peers.keys().map(|&id| self.standard_for(id)));
        for ((id, peer), standard) in self.peers.iter_mut().zip(standards) {
            let Standard { limit, steady_limit, stall_limit, is_overloaded, is_slow_machine } =
                standard;
            // The followers commit without their leader's disk, so the slowest takes three seconds.
            let delay = peer.round_trip + peer.vitals.write.min(limit.saturating_add(limit / 2));
            let is_slow = peer.small.latest > steady_limit;
            peer.slow_for = if is_slow { STEADILY.min(peer.slow_for + 1) } else { 0 };
            let delay = if peer.slow_for == STEADILY { delay.max(limit * 2) } else { delay };
            let stalls = peer.vitals.stalled > stall_limit;
            peer.stalls_for = if stalls { HABITUALLY.min(peer.stalls_for + 1) } else { 0 };
            let excused = if peer.stalls_for == HABITUALLY { 0 } else { peer.harm.patience() - 1 };
            let stall_limit = stall_limit + TOLERATED_STALLS * excused;
            if peer.vitals.stalled > stall_limit && !is_overloaded {
                peer.harm.late(peer.vitals.stalled * CLEARLY_SLOWER, stall_limit);
                peer.symptom = Symptom::Pauses;
            } else if delay > limit && !is_overloaded {
                peer.harm.late(delay, limit);
                peer.symptom = peer.breakdown.symptom();
            } else if is_slow_machine && self.hearsay.slow_leaders.contains(id) {
                // Slow followers or a full log would make the same waits under any leader.
                peer.harm.commits_slowly();
                peer.symptom = peer.breakdown.symptom();
            } else if delay <= limit {
                peer.harm.on_time(is_slow_machine);
            }
        }
    }

    fn standard_for(&self, id: BrokerId) -> Standard {
        let others = || self.peers.iter().filter(|(other, _)| **other != id).map(|(_, it)| it);
        let peer = &self.peers[&id];
        let median = |of: fn(&WatchedPeer) -> Duration| {
            let mut all = Vec::from_iter(others().map(of));
            all.sort_unstable();
            all.get(all.len() / 2).copied()
        };
        let (limit, steady_limit) = match median(|it| it.peak.get()) {
            Some(median) if !self.gauge.is_outworked_by(peer.vitals) => {
                let quick = median.max(self.gauge.own_delay());
                let limit = (quick * CLEARLY_SLOWER).max(self.gauge.own_ack()).max(self.tolerated);
                (limit, quick + self.tolerated)
            }
            _ => (Duration::MAX, Duration::MAX),
        };
        let usual = median(|it| it.vitals.stalled).unwrap_or_default();
        let stall_limit =
            TOLERATED_STALLS + usual.max(self.gauge.vitals().stalled) * CLEARLY_SLOWER;
        let own = self.own.usual_wait();
        let quick = median(|it| it.breakdown.usual_wait()).map_or(own, |it| it.min(own));
        let is_slow_machine = peer.breakdown.usual_wait() > quick + quick.max(self.tolerated);
        let strained = others().filter(|other| other.vitals.is_strained).count();
        let is_overloaded = self.gauge.vitals().is_strained || strained * 2 >= others().count();
        Standard { limit, steady_limit, stall_limit, is_overloaded, is_slow_machine }
    }
}

impl WatchedPeer {
    fn prober(&mut self, size: ProbeSize) -> &mut Prober {
        match size {
            ProbeSize::Small => &mut self.small,
            ProbeSize::Large => &mut self.large,
        }
    }

    /// Returns the round trip of its small probes.
    fn measure(&mut self, now: Moment, own: &VitalsGauge) -> Duration {
        let (small, large) = (self.small.take_delay(now), self.large.take_delay(now));
        self.peak.note(small.max(large) + self.vitals.write);
        self.write.note(self.vitals.write);
        self.round_trip = if own.is_matched_by(self.vitals) { small } else { small.max(large) };
        self.breakdown.note(small, large, self.vitals);
        small
    }
}
