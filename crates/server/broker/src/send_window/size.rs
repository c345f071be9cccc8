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
const PROBE_ROUNDS: u64 = 3;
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
    base_delays: [Option<Duration>; 2],
    phase: Phase,
}

enum Phase {
    Open { until: Instant },
    /// The window is at its least. By Little's law, its bytes take `byte_seconds` divided by those that have left it.
    Probing { window: u64, granted: u64, byte_seconds: f64 },
}

impl Phase {
    fn probe(window: u64) -> Self {
        Self::Probing { window, granted: 0, byte_seconds: 0.0 }
    }
}

impl Default for Size {
    fn default() -> Self {
        let just_acknowledged = Fading::over(RATE_OVER);
        let [best_rate, acknowledged, lost] = [MEMORY; 3].map(Fading::over);
        let (base_delays, phase) = ([None; 2], Phase::probe(0));
        Self { least_grant: 0, just_acknowledged, best_rate, acknowledged, lost, base_delays, phase }
    }
}

impl Size {
    /// For what has become of one connection's bytes in the time that it `took`.
    /// `lost` is negative if bytes that were sent again turn out to have arrived.
    pub fn note_acknowledged(&mut self, now: Instant, took: Duration, bytes: u64, lost: i64) {
        let over = (self.base_delay() + QUEUE).mul_f64(knob("over", 2.0));
        self.just_acknowledged.over = over;
        see("s_mb+", bytes as f64 / 1e6);
        self.just_acknowledged.add(now, bytes as f64 / took.max(over).as_secs_f64());
        self.best_rate.raise_to(now, self.just_acknowledged.at(now));
        self.acknowledged.add(now, bytes as f64);
        self.lost.add(now, lost as f64);
    }

    /// The window has been full for this `time`, with `used` bytes.
    pub fn note_full(&mut self, now: Instant, time: Duration, used: u64) {
        match &mut self.phase {
            Phase::Probing { granted: 0, .. } => {}
            Phase::Probing { byte_seconds, .. } => *byte_seconds += used as f64 * time.as_secs_f64(),
            Phase::Open { .. } => {
                let rate = self.rate(now);
                let over = self.just_acknowledged.over.mul_f64(knob("fall", 4.0));
                self.best_rate.add(now, rate * ((-time.div_duration_f64(over)).exp() - 1.0));
            }
        }
    }

    /// With these `bytes`, `used` are in the window.
    pub fn note_granted(&mut self, now: Instant, bytes: u64, used: u64, near: u64) {
        let enough = knob("rounds", PROBE_ROUNDS as f64) as u64 * self.bytes(now);
        match &mut self.phase {
            Phase::Open { until } if *until > now => {}
            Phase::Open { .. } if near == 0 => self.open(now, Duration::ZERO),
            Phase::Open { .. } => {
                let half = self.rate(now) * self.base_delay().as_secs_f64() * knob("half", 0.5);
                self.phase = Phase::probe(half as u64);
            }
            Phase::Probing { granted, byte_seconds, .. } => {
                *granted += bytes;
                if *granted >= enough + used {
                    let delay = Duration::from_secs_f64(*byte_seconds / (*granted - used) as f64);
                    self.open(now, delay);
                }
            }
        }
    }

    fn open(&mut self, now: Instant, base_delay: Duration) {
        see("s_sample_ms", base_delay.as_secs_f64() * 1e3);
        self.base_delays = [self.base_delays[1], Some(base_delay)];
        self.phase = Phase::Open { until: now + knob_ms("period", 1000.0) };
    }

    pub fn bytes(&self, now: Instant) -> u64 {
        if let Phase::Probing { window, .. } = self.phase {
            return self.least_bytes().max(window);
        }
        let time = self.base_delay().mul_f64(knob("base", 1.0)) + self.queue(now);
        self.least_bytes().max((self.rate(now) * time.as_secs_f64()) as u64)
    }

    pub fn show(&self, now: Instant) {
        see("s_best", self.rate(now) / 1e6);
        see("s_part", self.part_of_queue(now));
        see("s_base_ms", self.base_delay().as_secs_f64() * 1e3);
        see("s_probing", f64::from(u8::from(matches!(self.phase, Phase::Probing { .. }))));
    }

    /// The best of late, in bytes a second. A reader's pause between two answers takes little off it.
    pub fn rate(&self, now: Instant) -> f64 {
        self.best_rate.at(now)
    }

    /// What it adds to the delay of a full link.
    pub fn queue(&self, now: Instant) -> Duration {
        knob_ms("q", 10.0).mul_f64(self.part_of_queue(now))
    }

    fn base_delay(&self) -> Duration {
        self.base_delays.into_iter().flatten().min().unwrap_or_default()
    }

    fn least_bytes(&self) -> u64 {
        LEAST_BYTES.max(2 * self.least_grant)
    }

    fn part_of_queue(&self, now: Instant) -> f64 {
        let loss = self.lost.at(now).max(0.0) / self.acknowledged.at(now).max(1.0);
        knob("part", LEAST_PART).max(1.0 / (1.0 + loss / HALVING_LOSS))
    }
}
