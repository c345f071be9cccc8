//! A fetch whose partitions lie on several shards, none of which sees what the others have. A very wide
//! one is split within a shard too, and each of its parts then counts as a shard here.
//!
//! Each shard waits for an equal share of the bytes that are missing. If all together have enough,
//! then one of them has its share, and its answer ends the others' waits. The reverse does not hold,
//! so a round that falls short of `min_bytes` is followed by another. Most consumers ask for one
//! byte, and need one round.
//!
//! Invariant: the reply keeps to `min_bytes`, `max_bytes` and `max_wait` as one shard's would.

use weir_machine::interface::query::FetchTick;
use weir_machine::interface::query::Query;
use weir_types::{Limit, Moment};

use crate::{Fetch, Fetched, Records, Refusal};

type Results = [Result<Fetched, Refusal>];

pub(super) struct SplitFetch {
    whole: Fetch,
    /// Of the whole, so that all its parts are answered at the same moment.
    tick: FetchTick,
    began: Moment,
    /// What the last round found.
    bytes: usize,
}

impl SplitFetch {
    pub fn new(now: Moment, whole: Fetch) -> Self {
        Self { tick: FetchTick::of(&whole), whole, began: now, bytes: 0 }
    }

    /// For the shard that has the partitions at `places`, which is one of `shards`.
    pub fn part(&self, now: Moment, places: &[usize], shards: usize, so_far: &Results) -> Query {
        let had: usize = places.iter().map(|&place| size(&so_far[place])).sum();
        let part = Fetch {
            partitions: places.iter().map(|&place| self.whole.partitions[place]).collect(),
            min_bytes: had + (self.whole.min_bytes - self.bytes).div_ceil(shards),
            max_wait: self.whole.max_wait.saturating_sub(now - self.began),
            ..self.whole
        };
        Query::fetch(part, Some(self.tick))
    }

    pub fn give_up(&mut self) {
        (self.whole.min_bytes, self.bytes) = (0, 0);
    }

    /// Not if the last one found nothing new: then a limit on its size is what keeps the reply small.
    pub fn needs_another_round(&mut self, now: Moment, results: &Results) -> bool {
        let has_news =
            |result: &_| !matches!(result, Ok(Fetched { records: Records::Tail(_), .. }));
        let before = std::mem::replace(&mut self.bytes, results.iter().map(size).sum());
        (before + 1..self.whole.min_bytes).contains(&self.bytes)
            && now - self.began < self.whole.max_wait
            && !results.iter().any(has_news)
    }

    /// Each shard was allowed all of `max_bytes`, since the others may have had nothing.
    pub fn keep_within_max_bytes(&self, results: &mut Results) {
        let mut taken = 0;
        for fetched in results.iter_mut().flatten() {
            let Records::Tail(slices) = &mut fetched.records else { continue };
            let bytes = self.whole.max_bytes.saturating_sub(taken);
            let (mut limit, mut is_cut) = (Limit { bytes, at_least_one: taken == 0 }, false);
            slices.retain(|slice| {
                let kept = if is_cut { 0 } else { limit.take(slice) };
                is_cut |= kept < slice.len();
                taken += kept;
                slice.truncate(kept);
                kept > 0
            });
        }
    }
}

fn size(result: &Result<Fetched, Refusal>) -> usize {
    match result {
        Ok(Fetched { records: Records::Tail(slices), .. }) => {
            slices.iter().map(|it| it.len()).sum()
        }
        _ => 0,
    }
}
