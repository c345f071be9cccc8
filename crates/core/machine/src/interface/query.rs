//! One shard's part of a client's request to read.

use std::time::Duration;

use weir_types::timing::clients;
use weir_types::{Moment, PartitionId, assert_ascending, timing};

use crate::{Fetch, Found, Lookup, Refusal, Subscription};

/// A shard's reads give up the thread once they have looked at this many partitions, or done as much other work.
pub const WORK_IN_A_TURN: usize = 2048;
pub const LONGEST_LOOKUP_WAIT: Duration = Duration::from_secs(5);
assert_ascending!(LONGEST_LOOKUP_WAIT, clients::REQUEST_TIMEOUT);

/// One shard's part of a client's request.
pub enum Query {
    /// With its fetch tick, until which a few records are not enough to answer it.
    Fetch(Fetch, Moment),
    Lookup(Vec<Search>),
}

/// Searches may need different ranges in turn, so each keeps its answer once it has one.
pub struct Search {
    pub partition: PartitionId,
    pub lookup: Lookup,
    pub found: Option<Result<Found, Refusal>>,
    /// Until this has come, it need not be tried again.
    pub awaits: Option<weir_shard::AwaitedRange>,
}

impl Query {
    pub fn paced_until(&self) -> Moment {
        match self {
            Self::Fetch(_, tick) => *tick,
            Self::Lookup(_) => Moment::START,
        }
    }

    /// Its fetch tick is by the router's clock. However that runs, it is held for one pace at most.
    pub fn arrive(&mut self, now: Moment) {
        if let Self::Fetch(fetch, tick) = self {
            *tick = (*tick).min(now + fetch.pace.period());
        }
    }

    pub fn end_wait(&mut self) {
        if let Self::Fetch(fetch, _) = self {
            fetch.max_wait = Duration::ZERO;
        }
    }

    pub fn lookup(lookups: impl Iterator<Item = (PartitionId, Lookup)>) -> Self {
        let search = |(partition, lookup)| Search { partition, lookup, found: None, awaits: None };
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

    pub fn subscription(&self) -> Option<&Subscription> {
        let Self::Fetch(fetch, _) = self else { return None };
        debug_assert!(fetch.subscriptions.len() <= 1, "the router gives each a part of its own");
        fetch.subscriptions.first()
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
        matches!(self, Self::Fetch(fetch, _) if fetch.keeps_up && !fetch.max_wait.is_zero())
    }

    /// Whether a moment's wait for its confirmation is unlikely to delay its answer.
    pub fn is_in_no_hurry(&self, now: Moment) -> bool {
        self.keeps_up() && (now < self.paced_until() || !self.expects_records())
    }

    pub fn is_at_its_limit(&self) -> bool {
        matches!(self, Self::Fetch(fetch, _) if fetch.is_at_its_limit)
    }

    pub fn expects_records(&self) -> bool {
        matches!(self, Self::Fetch(fetch, _) if fetch.expects_records)
    }
}
