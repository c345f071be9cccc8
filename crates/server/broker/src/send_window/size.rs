//! How many bytes the window holds: what the link carries in [`QUEUE`], and in the time that bytes take anyway.
//!
//! No number of bytes suits both 20 MB/s and 2 GB/s, but one time does. Round trips cannot say how much of that time
//! is the window's own queue, since busy machines lengthen them too. So, as in BBR's ProbeRTT, the window shrinks to
//! a few packets once a second. The time that those take is the *base delay*, which no smaller window would remove.
//!
//! Invariant: on a full link, the window's own bytes add about `QUEUE` to the wait of all others.

use std::time::{Duration, Instant};

use weir_bucket::knobs::*;

use super::fading::Fading;

/// An acknowledgement passes three links, and a broker that adds 25 ms is found to limp.
pub(super) const QUEUE: Duration = Duration::from_millis(10);
const LEAST_BYTES: u64 = 32 << 10;
/// Acknowledgements come in bursts, so a rate over less time would be more than the link's.
const RATE_OVER: Duration = Duration::from_millis(50);
/// The base delay is measured so often, and the best rate and the losses fade in this time.
const MEMORY: Duration = Duration::from_secs(1);
/// A measurement lasts until the least window has been granted so many times.
const PROBE_ROUNDS: u64 = 4;
/// A link may hold less than `QUEUE`, and then drops replication's packets too. So much loss halves the time.
const HALVING_LOSS: f64 = 0.0025;
/// The loss may be on some reader's own path, so it takes no more of `QUEUE` than this leaves.
const LEAST_PART: f64 = 0.25;

pub(super) struct Size {
    /// What the last sender needed for a prompt acknowledgement. The window always holds two of these.
    pub least_grant: u64,
    just_acknowledged: Fading,
    /// In bytes a second.
    best_rate: Fading,
    acknowledged: Fading,
    lost: Fading,
    /// The last two measurements. The shorter one counts, since a pause of this process lengthens one.
    base_delays: [Duration; 2],
    phase: Phase,
}

enum Phase {
    Open { until: Instant },
    /// The window is at its least. By Little's law, its bytes take `byte_seconds` divided by those that have left it.
    Probing { granted: u64, byte_seconds: f64 },
}

const NEW_PROBE: Phase = Phase::Probing { granted: 0, byte_seconds: 0.0 };

impl Default for Size {
    fn default() -> Self {
        let just_acknowledged = Fading::over(RATE_OVER);
        let [best_rate, acknowledged, lost] = [MEMORY; 3].map(Fading::over);
        let (base_delays, phase) = ([Duration::MAX; 2], NEW_PROBE);
        Self { least_grant: 0, just_acknowledged, best_rate, acknowledged, lost, base_delays, phase }
    }
}

impl Size {
    /// For what has become of one connection's bytes in the time that it `took`.
    /// `lost` is negative if bytes that were sent again turn out to have arrived.
    pub fn note_acknowledged(&mut self, now: Instant, took: Duration, bytes: u64, lost: i64) {
        let over = knob_ms("over", 50.0);
        self.just_acknowledged.over = over;
        self.best_rate.over = knob_ms("fade", 1000.0);
        see("s_mb+", bytes as f64 / 1e6);
        self.just_acknowledged.add(now, bytes as f64 / took.max(over).as_secs_f64());
        self.best_rate.raise_to(now, self.just_acknowledged.at(now));
        self.acknowledged.add(now, bytes as f64);
        self.lost.add(now, lost as f64);
    }

    /// The window has been full for this `time`, with `used` bytes.
    pub fn note_full(&mut self, time: Duration, used: u64) {
        if let Phase::Probing { granted: 1.., byte_seconds } = &mut self.phase {
            *byte_seconds += used as f64 * time.as_secs_f64();
        }
    }

    /// With these `bytes`, `used` are in the window.
    pub fn note_granted(&mut self, now: Instant, bytes: u64, used: u64) {
        let enough = knob("rounds", PROBE_ROUNDS as f64) as u64 * self.least_bytes();
        match &mut self.phase {
            Phase::Open { until } if *until <= now => self.phase = NEW_PROBE,
            Phase::Open { .. } => {}
            Phase::Probing { granted, byte_seconds } => {
                *granted += bytes;
                if *granted >= enough + used {
                    let delay = Duration::from_secs_f64(*byte_seconds / (*granted - used) as f64);
                    see("s_sample_ms", delay.as_secs_f64() * 1e3);
                    self.base_delays = [self.base_delays[1], delay];
                    self.phase = Phase::Open { until: now + knob_ms("period", 1000.0) };
                }
            }
        }
    }

    pub fn bytes(&self, now: Instant) -> u64 {
        if matches!(self.phase, Phase::Probing { .. }) {
            return self.least_bytes();
        }
        let base_delay = self.base_delays[0].min(self.base_delays[1]);
        let time = base_delay.mul_f64(knob("base", 1.0)) + knob_ms("q", 10.0).mul_f64(self.part_of_queue(now));
        self.least_bytes().max((self.rate(now) * time.as_secs_f64()) as u64)
    }

    pub fn show(&self, now: Instant) {
        see("s_best", self.rate(now) / 1e6);
        see("s_part", self.part_of_queue(now));
        see("s_base_ms", self.base_delays[0].min(self.base_delays[1]).as_secs_f64().min(1.0) * 1e3);
        see("s_probing", f64::from(u8::from(matches!(self.phase, Phase::Probing { .. }))));
    }

    /// The best of late, in bytes a second. A reader's pause between two answers takes little off it.
    pub fn rate(&self, now: Instant) -> f64 {
        self.best_rate.at(now)
    }

    fn least_bytes(&self) -> u64 {
        LEAST_BYTES.max(2 * self.least_grant)
    }

    fn part_of_queue(&self, now: Instant) -> f64 {
        let loss = self.lost.at(now).max(0.0) / self.acknowledged.at(now).max(1.0);
        knob("part", LEAST_PART).max(1.0 / (1.0 + loss / HALVING_LOSS))
    }
}
