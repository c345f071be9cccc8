//! Whether a write of the log should begin while another is at the disk (journal/writes-in-flight.md).
//!
//! That spares it a wait only if the disk works on both at once. On a disk that is short of requests or
//! bandwidth it merely queues, and more writes make the queue longer. So writes overlap only while those that
//! do take about as long as those that go alone.
//!
//! Invariant: this changes only how fast a write is.

use std::time::{Duration, Instant};

/// To wait for a quicker write costs little more than to wake another thread.
const WORTH_IT_FROM: Duration = Duration::from_micros(300);
/// If over half of this many overlapping writes are late, the next go alone for a while.
const JUDGED_TOGETHER: u32 = 16;
/// Doubles while each trial fails.
const SHORTEST_REST: Duration = Duration::from_millis(125);
const LONGEST_REST: Duration = Duration::from_secs(8);

pub(crate) struct OverlappingWrites {
    /// About the median of the writes that began alone.
    usual: Option<Duration>,
    judged: u32,
    late: u32,
    allowed_from: Instant,
    next_rest: Duration,
}

impl OverlappingWrites {
    pub fn new(now: Instant) -> Self {
        Self { usual: None, judged: 0, late: 0, allowed_from: now, next_rest: SHORTEST_REST }
    }

    pub fn are_allowed(&self, now: Instant) -> bool {
        now >= self.allowed_from && self.usual.is_some_and(|usual| usual >= WORTH_IT_FROM)
    }

    pub fn note_write(&mut self, began: Instant, ended: Instant, overlapped: bool) {
        let took = ended - began;
        let usual = self.usual.unwrap_or(took);
        if !overlapped {
            self.usual = Some(if took > usual { usual + usual / 16 } else { usual - usual / 17 });
            return;
        }
        self.judged += 1;
        self.late += u32::from(took > usual * 5 / 4);
        if self.late > JUDGED_TOGETHER / 2 {
            self.allowed_from = ended + self.next_rest;
            (self.judged, self.late, self.next_rest) = (0, 0, LONGEST_REST.min(2 * self.next_rest));
        } else if self.judged == JUDGED_TOGETHER {
            (self.judged, self.late, self.next_rest) = (0, 0, SHORTEST_REST);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Work comes every 100 µs for a disk that takes each write for `queued` µs by itself, and then for
    /// `latency` µs beside others. Returns the share of the writes that overlapped.
    fn overlapping_share(queued: u64, latency: u64) -> f64 {
        let (start, micros) = (Instant::now(), Duration::from_micros);
        let (mut rule, mut flying) = (OverlappingWrites::new(start), VecDeque::new());
        let (mut free_at, mut writes, mut overlapping) = (start, 0, 0);
        for now in (0..300_000).map(|step| start + micros(100 * step)) {
            while let Some((began, ended, overlapped)) =
                flying.pop_front_if(|it: &mut (_, _, _)| it.1 <= now)
            {
                rule.note_write(began, ended, overlapped);
            }
            let overlaps = !flying.is_empty();
            if !overlaps || (flying.len() < 3 && rule.are_allowed(now)) {
                free_at = free_at.max(now) + micros(queued);
                flying.push_back((now, free_at + micros(latency), overlaps));
                (writes, overlapping) = (writes + 1, overlapping + u32::from(overlaps));
            }
        }
        f64::from(overlapping) / f64::from(writes)
    }

    #[test]
    fn writes_overlap_only_on_a_slow_disk_that_works_on_several_at_once() {
        assert!(overlapping_share(10, 700) > 0.99);
        assert!(overlapping_share(1000, 700) < 0.01, "it is short of requests");
        assert!(overlapping_share(2000, 0) < 0.01, "it is short of bandwidth");
        assert!(overlapping_share(10, 150) == 0.0, "it is quick");
    }
}
