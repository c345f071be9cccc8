//! Decides from a shard's last uploads how much it may have on its way to the bucket.
//!
//! As much is in flight as has landed in the last few seconds. Less would leave a slow bucket idle. More would
//! share a narrow one, and then no range frees its room until all of them do.
//!
//! A narrow bucket serves each PUT alike, so by that rule a shard that had more in flight would keep more. Once
//! uploads take longer than latency explains, each shard therefore has one.

use std::collections::VecDeque;
use std::time::Duration;

use weir_types::Moment;

/// A small range takes as long as a large one, the slowest of its PUTs, so more must go at once.
pub(super) const LEAST_UPLOAD_MEMORY: u64 = 4 << 20;
/// Over twice what an upload takes if every request takes 2 s, so that the number in flight can grow.
const IN_FLIGHT_FOR: Duration = Duration::from_secs(6);
/// An upload that takes so much longer than its pace has waited for bandwidth, if the one before did too.
const NARROW_FROM: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Landings {
    /// When the uploads of the last [`IN_FLIGHT_FOR`] ended, and their bytes.
    recent: VecDeque<(Moment, u64)>,
    /// How many in a row have taken longer than [`NARROW_FROM`].
    long: u32,
}

impl Landings {
    /// The upload's pace ended at `due`.
    pub fn note(&mut self, now: Moment, due: Moment, bytes: u64) {
        self.long = if now > due + NARROW_FROM { self.long.saturating_add(1) } else { 0 };
        self.recent.retain(|&(at, _)| now - at < IN_FLIGHT_FOR);
        // Otherwise one quick upload would let as many go at once as had just proved too many.
        if !self.is_narrow() {
            self.recent.push_back((now, bytes));
        }
    }

    /// Whether `more` bytes may join those that are `under_way`.
    pub fn allow(&self, now: Moment, under_way: u64, more: u64) -> bool {
        if self.is_narrow() {
            return under_way + more <= LEAST_UPLOAD_MEMORY;
        }
        let lately = self.recent.iter().filter(|it| now - it.0 < IN_FLIGHT_FOR);
        under_way <= LEAST_UPLOAD_MEMORY || under_way + more / 2 <= lately.map(|it| it.1).sum()
    }

    fn is_narrow(&self) -> bool {
        self.long >= 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_that_was_too_much_for_the_bucket_is_not_repeated_after_one_quick_upload() {
        const RANGE: u64 = 16 << 20;
        let (mut landings, at) =
            (Landings::default(), |it| Moment::START + Duration::from_secs(it));
        (0..7).for_each(|_| landings.note(at(10), at(0), RANGE));
        landings.note(at(12), at(10), RANGE);
        assert!(!landings.allow(at(12), 2 * RANGE, RANGE));
    }

    #[test]
    fn ranges_that_land_together_are_replaced_together_only_if_the_bucket_was_not_narrow() {
        const RANGE: u64 = 256 << 20;
        let at = |seconds| Moment::START + Duration::from_secs(seconds);
        let allows_a_second_after = |seconds: &[u64]| {
            let mut landings = Landings::default();
            seconds.iter().for_each(|took| landings.note(at(20), at(20 - took), RANGE));
            landings.allow(at(20), RANGE, RANGE)
        };
        let uploads = [&[2][..], &[2, 2], &[2, 9], &[9, 9], &[9, 9, 2]];
        assert_eq!(uploads.map(allows_a_second_after), [false, true, true, false, true]);
    }
}
