//! Tells a broker that has lost its own way to the bucket from a bucket that is down.
//!
//! Invariant: an outage that begins and ends for all makes nobody stand aside, and brings nobody
//! back who did. So it moves no lead.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{BrokerId, Moment};

/// Longer than another broker goes on reporting its last success once an outage has begun, and longer
/// than this one may take to notice that it has ended.
pub(super) const ALONE_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct StandingAside {
    /// Since when each of these has had the bucket in reach, while this broker has not.
    others_since: BTreeMap<BrokerId, Moment>,
    is_aside: bool,
}

impl StandingAside {
    pub fn observe(
        &mut self,
        now: Moment,
        is_in_reach: bool,
        others_in_reach: impl Iterator<Item = BrokerId>,
    ) {
        if is_in_reach {
            return *self = Self::default();
        }
        let since = |id| (id, self.others_since.get(&id).copied().unwrap_or(now));
        self.others_since = others_in_reach.map(since).collect();
        self.is_aside |= self.others_since.values().any(|&since| now - since >= ALONE_FOR);
    }

    pub fn is_aside(&self) -> bool {
        self.is_aside
    }

    /// It is too early to say why, but just now only others reach the bucket.
    pub fn is_alone(&self) -> bool {
        !self.others_since.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// The seconds in which it stands aside, if it and another are out of reach in those.
    fn aside(own: Range<u64>, others: &[Range<u64>]) -> Vec<u64> {
        let mut it = StandingAside::default();
        let is_aside = |second: &u64| {
            let other = (!others.iter().any(|it| it.contains(second))).then_some(BrokerId(1));
            let now = Moment::START + Duration::from_secs(*second);
            it.observe(now, !own.contains(second), other.into_iter());
            it.is_aside()
        };
        (0..200).filter(is_aside).collect()
    }

    #[test]
    fn an_outage_for_all_moves_nobody_though_each_notices_it_at_another_time() {
        assert_eq!(aside(10..112, &[20..100, 150..160]), [0; 0]);
    }

    #[test]
    fn a_broker_stands_aside_until_it_reaches_the_bucket_itself() {
        assert_eq!(aside(10..150, &[50..80, 100..200]), Vec::from_iter(25..150));
    }
}
