//! How many bytes the window holds: what is acknowledged in [`QUEUE`], and in the time that bytes take anyway.
//!
//! No number of bytes suits both 20 MB/s and 2 GB/s, but one time does. A round trip cannot say how much of it is the
//! window's own queue, since busy machines lengthen it too. So, as in BBR's ProbeRTT, the window shrinks once a second
//! until it makes no queue. The time that bytes take then is the *base delay*, which no smaller window would remove.
//!
//! Invariant: on a full link, the window's bytes add about `QUEUE` to the wait of all others.

use std::time::{Duration, Instant};

use super::fading::Fading;

/// An acknowledgement passes three links, and a broker that adds 25 ms is found to limp.
pub(super) const QUEUE: Duration = Duration::from_millis(10);
const LEAST_BYTES: u64 = 32 << 10;
/// The base delay is measured so often, and the best rate and the losses fade in this time.
const MEMORY: Duration = Duration::from_secs(1);
/// A measurement lasts until its bytes have filled and left the window so many times.
const PROBE_ROUNDS: u64 = 3;
/// A link may hold less than `QUEUE`, and then drops replication's packets too. So much loss halves the time.
const HALVING_LOSS: f64 = 0.0025;
/// The loss may be on some reader's own path, so it takes no more of `QUEUE` than this leaves.
const LEAST_PART: f64 = 0.25;

pub(super) struct Size {
    /// What the last sender needed for a prompt acknowledgement. The window always holds two of these.
    pub least_grant: u64,
    /// Both are in bytes a second.
    rate: Fading,
    best_rate: Fading,
    acknowledged: Fading,
    lost: Fading,
    /// The last two measurements. The shorter counts, since a pause of this process lengthens one.
    base_delays: [Option<Duration>; 2],
    phase: Phase,
}

enum Phase {
    Open { until: Instant },
    Probing(Probe),
}

/// By Little's law, the base delay is `byte_seconds` divided by the bytes that have left the window.
#[derive(Default)]
struct Probe {
    window: u64,
    granted: u64,
    byte_seconds: f64,
}

impl Default for Size {
    fn default() -> Self {
        let [rate, best_rate, acknowledged, lost] =
            [QUEUE, MEMORY, MEMORY, MEMORY].map(Fading::over);
        let (base_delays, phase) = ([None; 2], Phase::Probing(Probe::default()));
        Self { least_grant: 0, rate, best_rate, acknowledged, lost, base_delays, phase }
    }
}

impl Size {
    pub fn bytes(&self, now: Instant) -> u64 {
        let bytes = match &self.phase {
            Phase::Open { .. } => self.sent_in(now, self.base_delay() + self.queue(now)),
            Phase::Probing(probe) => probe.window,
        };
        bytes.max(LEAST_BYTES).max(2 * self.least_grant)
    }

    /// At the best rate of late, of which a reader's pause between two answers takes little.
    pub fn sent_in(&self, now: Instant, time: Duration) -> u64 {
        (self.best_rate.at(now) * time.as_secs_f64()) as u64
    }

    /// What it adds to the delay of a full link.
    pub fn queue(&self, now: Instant) -> Duration {
        let loss = self.lost.at(now).max(0.0) / self.acknowledged.at(now).max(1.0);
        QUEUE.mul_f64(LEAST_PART.max(1.0 / (1.0 + loss / HALVING_LOSS)))
    }

    fn base_delay(&self) -> Duration {
        self.base_delays.into_iter().flatten().min().unwrap_or_default()
    }

    /// For what has become of one connection's bytes in the time that it `took`.
    /// `lost` is negative if bytes that were sent again turn out to have arrived.
    pub fn note_acknowledged(&mut self, now: Instant, took: Duration, bytes: u64, lost: i64) {
        // Over less than two rounds, a window that is acknowledged all at once would earn a wider one without end.
        self.rate.over = 2 * self.round();
        self.rate.add(now, bytes as f64 / took.max(self.rate.over).as_secs_f64());
        self.best_rate.set(now, self.best_rate.at(now).max(self.rate.at(now)));
        self.acknowledged.add(now, bytes as f64);
        self.lost.add(now, lost as f64);
    }

    /// Somebody has waited for this `time`, while near flights had `near` bytes in the window.
    pub fn note_full(&mut self, now: Instant, time: Duration, near: u64) {
        match &mut self.phase {
            Phase::Probing(Probe { granted: 0, .. }) => {}
            Phase::Probing(probe) => probe.byte_seconds += near as f64 * time.as_secs_f64(),
            // A full window shows what the link has to spare now, so a better rate is forgotten in a few rounds.
            Phase::Open { .. } => {
                let fading = time.div_duration_f64(8 * self.round()).exp();
                self.best_rate.set(now, self.best_rate.at(now) / fading);
            }
        }
    }

    /// With these `bytes` the window holds `used`, of which near flights have `near`.
    pub fn note_granted(&mut self, now: Instant, bytes: u64, used: u64, near: u64) {
        let enough = PROBE_ROUNDS * self.bytes(now) + used;
        match &mut self.phase {
            Phase::Open { until } if now < *until => {}
            // Far flights say nothing of this link's delay.
            Phase::Open { .. } if near == 0 => self.open(now, Duration::ZERO),
            // As in BBRv2, half of what the path holds. If the base delay was too long, that halves it.
            Phase::Open { .. } => {
                let window = self.sent_in(now, self.base_delay() / 2);
                self.phase = Phase::Probing(Probe { window, ..Probe::default() });
            }
            Phase::Probing(probe) => {
                probe.granted += bytes;
                if probe.granted >= enough {
                    let seconds = probe.byte_seconds / (probe.granted - used) as f64;
                    self.open(now, Duration::from_secs_f64(seconds));
                }
            }
        }
    }

    fn open(&mut self, now: Instant, base_delay: Duration) {
        self.base_delays = [self.base_delays[1], Some(base_delay)];
        self.phase = Phase::Open { until: now + MEMORY };
    }

    /// How long bytes stay in the window on a full link.
    fn round(&self) -> Duration {
        self.base_delay() + QUEUE
    }
}
