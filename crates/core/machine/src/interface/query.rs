//! One shard's part of a client's request to read.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use weir_types::timing::clients;
use weir_types::{PartitionId, assert_ascending, timing};

use crate::{Fetch, Found, Lookup, Refusal};

/// A shard's reads give up the thread once they have looked at this many partitions, or done as much other work.
pub const WORK_IN_A_TURN: usize = 2048;
const LONGEST_LOOKUP_WAIT: Duration = Duration::from_secs(5);
assert_ascending!(LONGEST_LOOKUP_WAIT, clients::REQUEST_TIMEOUT);

/// One shard's part of a client's request.
pub enum Query {
    Fetch(Fetch, FetchTick),
    Lookup(Vec<Search>),
}

/// Searches may need different ranges in turn, so each keeps its answer once it has one.
pub struct Search {
    pub partition: PartitionId,
    pub lookup: Lookup,
    pub found: Option<Result<Found, Refusal>>,
}

/// Which tick of each pace is a fetch's own.
#[derive(Clone, Copy, Default)]
pub struct FetchTick(pub u32);

impl Query {
    /// `tick` is that of the whole fetch, if this is a part of one.
    pub fn fetch(fetch: Fetch, tick: Option<FetchTick>) -> Self {
        let tick = tick.unwrap_or_else(|| FetchTick::of(&fetch));
        Self::Fetch(fetch, tick)
    }

    pub fn tick(&self) -> FetchTick {
        match self {
            Self::Fetch(_, tick) => *tick,
            Self::Lookup(_) => FetchTick::default(),
        }
    }

    pub fn end_wait(&mut self) {
        if let Self::Fetch(fetch, _) = self {
            fetch.max_wait = Duration::ZERO;
        }
    }

    pub fn lookup(lookups: impl Iterator<Item = (PartitionId, Lookup)>) -> Self {
        let search = |(partition, lookup)| Search { partition, lookup, found: None };
        Self::Lookup(lookups.map(search).collect())
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        let (fetched, looked_up) = match self {
            Self::Fetch(fetch, _) => (&fetch.partitions[..], &[][..]),
            Self::Lookup(lookups) => (&[][..], &lookups[..]),
        };
        fetched
            .iter()
            .map(|wanted| wanted.partition)
            .chain(looked_up.iter().map(|search| search.partition))
    }

    pub fn max_wait(&self) -> Duration {
        match self {
            Self::Fetch(fetch, _) => fetch.max_wait.min(timing::LONGEST_FETCH_WAIT),
            Self::Lookup(_) => LONGEST_LOOKUP_WAIT,
        }
    }

    pub fn may_follow(&self) -> bool {
        matches!(self, Self::Fetch(fetch, _) if fetch.may_follow)
    }

    /// Whether it will be held until its fetch tick, whatever has come since it was last answered.
    pub fn keeps_up(&self) -> bool {
        matches!(self, Self::Fetch(fetch, _) if fetch.keeps_up && fetch.min_bytes > 0 && !fetch.max_wait.is_zero())
    }
}

impl FetchTick {
    pub fn of(fetch: &Fetch) -> Self {
        Self::of_partitions(fetch.partitions.iter().map(|wanted| wanted.partition))
    }

    pub fn of_partitions(partitions: impl Iterator<Item = PartitionId>) -> Self {
        Self(FxBuildHasher.hash_one(partitions.min()) as u32)
    }
}
