//! A fetch whose partitions lie on several shards, none of which sees what the others have. A very wide
//! one is split within a shard too, and each of its parts then counts as a shard here.
//!
//! Each shard waits for an equal share of the bytes that are missing. If all together have enough,
//! then one of them has its share, and its answer ends the others' waits. The reverse does not hold,
//! so a round that falls short of `min_bytes` is followed by another. Most consumers ask for one
//! byte, and need one round.
//!
//! A busy consumer's fetch is likely to find records at its fetch tick, though not on every shard. So in
//! its first round no shard waits beyond that, and none has to be told to stop.
//!
//! Invariant: the reply keeps to `min_bytes`, `max_bytes` and `max_wait` as one shard's would.

use weir_machine::interface::query::Query;
use weir_types::{Limit, Moment};

use super::Part;
use crate::{Fetch, Fetched, Records, Refusal, Reply};

type Results = [Result<Fetched, Refusal>];

pub(super) struct SplitFetch {
    whole: Fetch,
    /// Of the whole, so that all its parts are answered at the same moment.
    tick: Moment,
    /// This round ends at that tick, whatever it finds.
    ends_at_its_tick: bool,
    began: Moment,
    /// What the last round found.
    bytes: usize,
    /// A shard has not answered for its subscription.
    has_lapsed: bool,
}

impl SplitFetch {
    pub fn new(now: Moment, whole: Fetch) -> Self {
        let tick = whole.paced_until(now);
        let ends_at_its_tick = whole.keeps_up && whole.expects_records && tick > now;
        Self { tick, ends_at_its_tick, whole, began: now, bytes: 0, has_lapsed: false }
    }

    /// Whether one shard's answer must end the others' waits.
    pub fn waits_for_records(&self) -> bool {
        !self.ends_at_its_tick
    }

    /// For one of so many `shards`.
    pub fn part(&self, now: Moment, part: &Part, shards: usize, so_far: &Results) -> Query {
        let Part { places, subscription, news, .. } = part;
        let share = || {
            let had: usize = places.iter().map(|&place| size(&so_far[place])).sum();
            let had = had + news.iter().map(|(_, result)| size(result)).sum::<usize>();
            had + (self.whole.min_bytes - self.bytes).div_ceil(shards)
        };
        let part = Fetch {
            partitions: places.iter().map(|&place| self.whole.partitions[place]).collect(),
            subscriptions: Vec::from_iter(
                subscription.map(|it| self.whole.subscriptions[it].clone()),
            ),
            min_bytes: if self.ends_at_its_tick { 0 } else { share() },
            max_wait: self.whole.max_wait.saturating_sub(now - self.began),
            ..self.whole
        };
        Query::Fetch(part, self.tick)
    }

    pub fn give_up(&mut self) {
        (self.whole.min_bytes, self.bytes) = (0, 0);
    }

    pub fn lapse(&mut self) {
        self.has_lapsed = true;
        self.give_up();
    }

    /// Not if the last one waited and found nothing new: then a limit on its size is what keeps the reply small.
    pub fn needs_another_round(&mut self, now: Moment, named: &Results, parts: &[Part]) -> bool {
        let mut results = named.iter().chain(parts.iter().flat_map(|it| &it.news).map(|it| &it.1));
        let has_news =
            |result: &_| !matches!(result, Ok(Fetched { records: Records::Tail(_), .. }));
        let before = std::mem::replace(&mut self.bytes, results.clone().map(size).sum());
        let has_waited = !std::mem::take(&mut self.ends_at_its_tick);
        (before + usize::from(has_waited)..self.whole.min_bytes).contains(&self.bytes)
            && now - self.began < self.whole.max_wait
            && !results.any(has_news)
    }

    pub fn reply(&self, mut results: Vec<Result<Fetched, Refusal>>, parts: Vec<Part>) -> Reply {
        let mut places = Vec::new();
        for (place, result) in parts.into_iter().flat_map(|it| it.news).filter(|_| !self.has_lapsed)
        {
            places.push(place);
            results.push(result);
        }
        self.keep_within_max_bytes(&mut results);
        match self.has_lapsed || self.whole.subscriptions.is_empty() {
            true => Reply::Fetched(results),
            false => Reply::FetchedWithNews(results, places),
        }
    }

    /// Each shard was allowed all of `max_bytes`, since the others may have had nothing.
    fn keep_within_max_bytes(&self, results: &mut Results) {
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
    result.as_ref().map_or(0, Fetched::tail_bytes)
}
