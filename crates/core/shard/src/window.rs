//! How much heavy users may have in flight, so that a light batch finds little ahead of it.
//!
//! Past the proposal queue everything is first come, first served: the links, the log's thread and the
//! disks. The time to commit shows all of those queues at once. So the window follows that time, as LEDBAT
//! does (RFC 6817): it keeps a commit within a millisecond or two of one that has nothing ahead of it. That is enough
//! to keep the slowest stage busy, whichever it is.

use std::time::Duration;

use weir_types::Moment;

const SLACK: Duration = Duration::from_micros(1250);
/// Entries leave on ticks, so a long pipeline needs this much slack to stay full.
const TWO_TICKS: Duration = Duration::from_millis(2);
const LEAST: f64 = (192 << 10) as f64;
const MOST: f64 = (16 << 20) as f64;
/// Entries of this part of the window keep every stage at work on one. They keep to the shard's pace, or a
/// whole window would go at once after each probe.
const ENTRIES_IN_A_WINDOW: f64 = 3.0;
/// An entry of up to this weight, or of one batch, shows what a commit takes at the least.
const PROBE: usize = 32 << 10;
/// If no entry has gone alone for this long, one is made to. That costs two commits' time.
const PROBE_EVERY: Duration = Duration::from_secs(1);
const RISE_IN_A_SECOND: f64 = 0.125;

/// It counts only the weight of batches that give way.
pub struct Window {
    size: f64,
    in_flight: usize,
    /// The time to commit an entry that goes alone. It falls at once and rises slowly, since a flood slows
    /// even such an entry, and would then be allowed to slow it more.
    base: Option<Duration>,
    probe_at: Moment,
}

/// One entry's place in the window.
#[derive(Clone, Copy)]
pub struct WindowShare {
    weight: usize,
    is_probe: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: f64::from(1 << 20), in_flight: 0, base: None, probe_at: Moment::START }
    }
}

impl Window {
    /// The weight that the next entry may have. Unless that is 0, it may take one batch of any weight.
    pub fn room(&self, now: Moment) -> usize {
        match now >= self.probe_at {
            true if self.in_flight == 0 => PROBE,
            false if (self.in_flight as f64) < self.size => {
                (self.size / ENTRIES_IN_A_WINDOW) as usize
            }
            _ => 0,
        }
    }

    /// Of an entry of `bytes`, of which `weight` gives way.
    pub fn proposed(&mut self, now: Moment, bytes: usize, weight: usize) -> WindowShare {
        let is_small = bytes.max(weight) <= PROBE;
        let is_probe = self.in_flight == 0 && (is_small || (weight > 0 && now >= self.probe_at));
        self.in_flight += weight;
        WindowShare { weight, is_probe }
    }

    pub fn lost(&mut self, share: WindowShare) {
        self.in_flight -= share.weight;
    }

    pub fn committed(&mut self, now: Moment, share: WindowShare, took: Duration) {
        self.in_flight -= share.weight;
        let Some(base) = self.base.or(share.is_probe.then_some(took)) else { return };
        // One with others behind it may have been sent and written together with them.
        if share.is_probe && self.in_flight == 0 {
            // `probe_at` is one period after the last probe.
            let passed = (now + PROBE_EVERY - self.probe_at).min(PROBE_EVERY);
            let rise = (base + SLACK).mul_f64(passed.as_secs_f64() * RISE_IN_A_SECOND);
            self.base = Some(took.min(base + rise));
            self.probe_at = now + PROBE_EVERY;
        }
        let part = share.weight as f64 / self.size;
        // An entry that was far from full has neither made a queue, nor shown that a full one would not.
        if part >= 1.0 / ENTRIES_IN_A_WINDOW / 3.0 {
            let target = base + (base * 2 / 3).clamp(SLACK, TWO_TICKS).max(base / 4);
            let off_target = target.div_duration_f64(took.clamp(target / 2, target * 4)) - 1.0;
            self.size *= 1.0 + off_target * part.min(1.0) / 2.0;
            self.size = self.size.clamp(LEAST, MOST);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Floods a link of `rate` bytes a second that has a round trip of `trip`. Returns the share of that
    /// rate which is used, and the longest wait at the link, both once the window has settled.
    fn flood(rate: f64, trip: Duration) -> (f64, Duration) {
        let (mut window, mut flying) = (Window::default(), VecDeque::new());
        let (settled, end) = (Duration::from_secs(5), Duration::from_secs(15));
        let (mut now, mut free_at) = (Moment::START, Moment::START);
        let (mut sent, mut longest) = (0, Duration::ZERO);
        while now < Moment::START + end {
            while let Some((share, proposed, committed)) =
                flying.pop_front_if(|it: &mut (_, _, _)| it.2 <= now)
            {
                window.committed(now, share, committed - proposed);
            }
            if let weight @ 1.. = window.room(now) {
                free_at = free_at.max(now) + Duration::from_secs_f64(weight as f64 / rate);
                flying.push_back((window.proposed(now, weight, weight), now, free_at + trip));
                if now > Moment::START + settled {
                    (sent, longest) = (sent + weight, longest.max(free_at - now));
                }
            }
            now = now + Duration::from_millis(1);
        }
        (sent as f64 / (end - settled).as_secs_f64() / rate, longest)
    }

    #[test]
    fn a_flood_fills_any_link_and_queues_only_a_few_milliseconds_at_it() {
        for (rate, micros) in [(100e6, 1000), (200e6, 200), (200e6, 3000), (2e9, 300), (2e9, 2000)]
        {
            let (used, wait) = flood(rate, Duration::from_micros(micros));
            assert!(used > 0.9, "{rate} B/s, {micros} us: {used}");
            assert!(wait < Duration::from_millis(5), "{rate} B/s, {micros} us: {wait:?}");
        }
    }
}
