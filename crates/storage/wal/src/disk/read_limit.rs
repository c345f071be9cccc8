//! How many bytes of reads may be in flight, judged by what they do to the writes.
//!
//! No fixed number suits every disk. One small read keeps a disk of little bandwidth busy, and each
//! further one only lengthens its queue. A disk that is far away needs several, and so does a machine
//! whose readers wait long for a processor. So the limit rises while writes take about as long as they do
//! alone, and falls when they do not, like the window of LEDBAT (RFC 6817).
//!
//! Invariant: one read may always be in flight, and never more than [`MOST_BYTES`] and one read.

use std::time::Duration;

pub const MOST_BYTES: usize = 320 << 10;
/// It falls three times as fast, so it settles where one write in four is late.
const STEP_BYTES: usize = 4 << 10;
/// A write is late once it takes this much, and a quarter more than it would alone.
const ALLOWED_DELAY: Duration = Duration::from_micros(250);

#[derive(Default)]
pub struct ReadLimit {
    bytes: usize,
    /// One in four of the writes that are alone takes longer. So a noisy machine is not blamed on reads.
    write_alone: Option<Duration>,
}

impl ReadLimit {
    /// No read starts while this much is in flight.
    pub fn bytes(&self) -> usize {
        self.bytes.max(1)
    }

    pub fn wrote_alone(&mut self, took: Duration) {
        let usual = self.write_alone.unwrap_or(took);
        self.write_alone = Some(if took > usual { usual + usual / 16 } else { usual - usual / 48 });
    }

    pub fn wrote_among_reads(&mut self, took: Duration, in_flight: usize) {
        if took > self.write_alone.unwrap_or_default() * 5 / 4 + ALLOWED_DELAY {
            self.bytes = self.bytes.saturating_sub(3 * STEP_BYTES);
        } else {
            self.delayed_nobody(in_flight);
        }
    }

    /// A limit that is far from being reached has not been shown to be harmless.
    pub fn delayed_nobody(&mut self, in_flight: usize) {
        if 2 * in_flight >= self.bytes {
            self.bytes = (self.bytes + STEP_BYTES).min(MOST_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where it settles, if each KiB of reads adds so many nanoseconds to a write of a millisecond.
    fn settled(limit: &mut ReadLimit, nanos_per_kib: u64) -> usize {
        let alone = Duration::from_millis(1);
        limit.wrote_alone(alone);
        for _ in 0..500 {
            let delay = Duration::from_nanos(nanos_per_kib * (limit.bytes() >> 10) as u64);
            limit.wrote_among_reads(alone + delay, limit.bytes());
        }
        limit.bytes()
    }

    #[test]
    fn reads_get_as_much_as_delays_the_writes_little_and_give_it_back() {
        let limit = &mut ReadLimit::default();
        assert_eq!(settled(limit, 100), MOST_BYTES);
        assert!((35 << 10..=55 << 10).contains(&settled(limit, 10_000)));
        assert!(settled(limit, 1_000_000) <= STEP_BYTES);
    }
}
