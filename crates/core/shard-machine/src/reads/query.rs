//! Answers a fetch or a lookup from this broker's replica of a shard, or says what it waits for.

use std::time::Duration;

use smallvec::SmallVec;
use weir_catalog::{Catalog, EpochShift};
use weir_machine::interface::query::{Query, Search};
use weir_machine::output::Output;
use weir_machine::{
    Fetch, FetchPartition, Fetched, Found, Lookup, QuietPartition, Records, Refusal, Reply,
};
use weir_shard::{
    Bounds, FollowerTail, LOOKED_UP_TOGETHER, Loading, ReadTail, Shard, Slices, Tail,
};
use weir_types::{Limit, Moment, Offset, PartitionId, ShardId, Term, prefetch_whole};

use super::isolation::{isolate, visible_end};
use crate::traffic::TrafficGauge;

/// A consumer that is this far behind is catching up, and is never paced.
const PLENTY: usize = 256 << 10;
/// The unit of work is a look at one partition. Reading this many bytes is as much, and so is a
/// search by time, which walks the headers of a chunk or two, this many times over.
const BYTES_PER_LOOK: usize = 1 << 10;
const LOOKS_PER_SEARCH: usize = 256;

type Group<T> = SmallVec<[T; LOOKED_UP_TOGETHER]>;

#[derive(PartialEq)]
pub(crate) enum Wait {
    Records,
    /// It has some, but too few.
    MoreRecords,
    Loading,
    /// It has more to do, but has had the thread for long enough.
    NextTurn,
}

/// The shard that reads look at, for one turn.
pub(crate) struct Source<'a> {
    pub now: Moment,
    pub id: ShardId,
    pub catalog: &'a Catalog,
    pub shard: &'a Shard,
    pub tail: ReplicaTail<'a>,
    pub out: &'a mut Output,
    /// A leader's, which counts what is fetched.
    pub gauge: Option<&'a mut TrafficGauge>,
    /// What is left of this turn, in looks at a partition.
    pub work_left: usize,
}

pub(crate) enum ReplicaTail<'a> {
    Leader(Term, &'a mut Tail),
    Follower(&'a mut FollowerTail),
}

impl ReplicaTail<'_> {
    fn records_for(&mut self, fetch: &Fetch) -> &mut dyn ReadTail {
        match self {
            Self::Leader(_, tail) => *tail,
            Self::Follower(tail) => {
                tail.stands_in = fetch.takes_it_for_the_leader;
                *tail
            }
        }
    }
}

impl Source<'_> {
    /// While `paced`, a fetch that would get only a few records waits for a few more.
    pub(crate) fn answer(
        &mut self,
        query: &mut Query,
        waited: Duration,
        paced: bool,
    ) -> Result<Reply, Wait> {
        let may_wait = waited < query.max_wait();
        match query {
            Query::Fetch(fetch, _) => {
                self.fetch_or_wait(fetch, may_wait, paced).map(Reply::Fetched)
            }
            Query::Lookup(searches) => {
                for search in searches.iter_mut().filter(|search| search.found.is_none()) {
                    if self.work_left == 0 {
                        return Err(Wait::NextTurn);
                    }
                    // One that waits for a range is looked at again and again, and must not use up the turns.
                    if !self.still_waits(search) {
                        search.found = self.look_up(search).transpose();
                        let is_search = search.lookup != Lookup::Bounds;
                        self.spend(if is_search { LOOKS_PER_SEARCH } else { 1 });
                    }
                }
                if may_wait && searches.iter().any(|search| search.found.is_none()) {
                    return Err(Wait::Loading);
                }
                let found = searches.drain(..).map(|s| s.found.unwrap_or(Err(Refusal::CatchingUp)));
                Ok(Reply::Found(found.collect()))
            }
        }
    }

    /// Likewise, as if the fetch had also named the quiet partitions that have `news`.
    pub(super) fn answer_with(
        &mut self,
        news: &[QuietPartition],
        query: &mut Query,
        waited: Duration,
        paced: bool,
    ) -> Result<Reply, Wait> {
        let may_wait = waited < query.max_wait();
        let Query::Fetch(fetch, _) = query else { unreachable!("only a fetch subscribes") };
        let named = fetch.partitions.len();
        fetch.partitions.extend(news.iter().map(|it| it.wanted));
        let results = self.fetch_or_wait(fetch, may_wait, paced);
        fetch.partitions.truncate(named);
        Ok(Reply::FetchedWithNews(results?, news.iter().map(|it| it.place).collect()))
    }

    /// Whether a read would tell its consumer anything.
    pub(super) fn has_news(&self, quiet: &QuietPartition) -> bool {
        self.ledger_has_news(quiet) || self.bounds_around(&quiet.wanted).is_err()
    }

    /// Likewise, if the read is sure not to be refused.
    pub(super) fn ledger_has_news(&self, quiet: &QuietPartition) -> bool {
        let (id, known) = (quiet.wanted.partition, (quiet.start, quiet.wanted.offset));
        self.shard.bounds(id).is_none_or(|it| (it.start, it.end) != known)
            || self.shard.open_from(id).is_some()
    }

    fn fetch_or_wait(
        &mut self,
        fetch: &Fetch,
        may_wait: bool,
        paced: bool,
    ) -> Result<Vec<Result<Fetched, Refusal>>, Wait> {
        self.spend(fetch.partitions.len());
        if may_wait && fetch.min_bytes > 0 {
            self.has_enough(fetch, paced)?;
        }
        Ok(self.fetch(fetch))
    }

    pub(super) fn spend(&mut self, looks: usize) {
        self.work_left = self.work_left.saturating_sub(looks);
    }

    fn has_enough(&mut self, fetch: &Fetch, paced: bool) -> Result<(), Wait> {
        let plenty = fetch.min_bytes.max(PLENTY.min(fetch.max_bytes));
        let mut enough = if paced { plenty } else { fetch.min_bytes };
        let (now, shard, mut bytes, mut wait) = (self.now, self.shard, 0, Wait::Records);
        for wanted in &fetch.partitions {
            // A refusal is news that should not wait.
            let Ok(bounds) = self.bounds_around(wanted) else { return Ok(()) };
            if wanted.offset >= visible_end(shard, wanted.partition, bounds, fetch) {
                continue;
            }
            match self.tail.records_for(fetch).bytes_from(
                now,
                shard,
                wanted.partition,
                wanted.offset,
                plenty,
            ) {
                Ok(ready) if ready >= wanted.max_bytes => {
                    (bytes, enough) = (bytes + ready, fetch.min_bytes);
                }
                Ok(ready) => bytes += ready,
                Err(Loading) => wait = Wait::Loading,
            }
            if bytes >= enough {
                return Ok(());
            }
        }
        Err(if bytes > 0 && wait == Wait::Records { Wait::MoreRecords } else { wait })
    }

    /// A partition's read waits for memory half a dozen times in a row. So a few dozen partitions take
    /// each step together, and the processor waits for all of them at once.
    fn fetch(&mut self, fetch: &Fetch) -> Vec<Result<Fetched, Refusal>> {
        let (mut fetched, mut taken) = (Vec::with_capacity(fetch.partitions.len()), 0);
        for group in fetch.partitions.chunks(LOOKED_UP_TOGETHER) {
            prefetch_whole(&fetched.spare_capacity_mut()[..group.len()]);
            let ids = || group.iter().map(|wanted| wanted.partition);
            ids().for_each(|id| self.catalog.prefetch_place_of(id));
            self.shard.warm_up_bounds(ids());
            let bounds = Group::from_iter(group.iter().map(|wanted| self.bounds_around(wanted)));
            let behind = group.iter().zip(&bounds);
            let behind = behind.filter(|(it, bounds)| bounds.is_ok_and(|at| it.offset < at.end));
            self.tail
                .records_for(fetch)
                .warm_up_reads(&Group::from_iter(behind.map(|it| it.0.partition)));
            for (wanted, &bounds) in group.iter().zip(&bounds) {
                let bounds = bounds.map_err(|why| self.as_told(fetch, why));
                let bounds = bounds.inspect_err(|&why| self.out.metrics.refused(why));
                let result = bounds.map(|bounds| self.read(fetch, wanted, bounds, taken));
                let bytes = result.as_ref().map_or(0, Fetched::tail_bytes);
                taken += bytes;
                if let Some(gauge) = &mut self.gauge {
                    gauge.fetched(wanted.partition, bytes);
                }
                fetched.push(result);
            }
        }
        self.spend(taken / BYTES_PER_LOOK);
        fetched
    }

    /// The partitions before this one have `taken` so many bytes.
    fn read(
        &mut self,
        fetch: &Fetch,
        wanted: &FetchPartition,
        bounds: Bounds,
        taken: usize,
    ) -> Fetched {
        let &FetchPartition { partition, offset, max_bytes } = wanted;
        let bytes = max_bytes.min(fetch.max_bytes.saturating_sub(taken));
        let limit = Limit { bytes, at_least_one: taken == 0 };
        let mut records = (offset < visible_end(self.shard, partition, bounds, fetch))
            .then(|| {
                // The log may still have records that compaction has removed.
                if offset < self.catalog.history().compacted_end(partition) {
                    return Some(Records::Cold);
                }
                self.tail
                    .records_for(fetch)
                    .read(self.now, self.shard, partition, offset, limit)
                    .ok()
            })
            .flatten()
            .unwrap_or(Records::Tail(Slices::new()));
        let isolation = isolate(self.shard, wanted, bounds, fetch, &mut records);
        Fetched { start: bounds.start, end: bounds.end, records, isolation }
    }

    fn still_waits(&mut self, search: &Search) -> bool {
        let ReplicaTail::Leader(_, tail) = &mut self.tail else { return false };
        search.awaits.is_some_and(|range| tail.is_loading(self.now, self.shard, range))
    }

    /// `None` while a range is loading.
    fn look_up(&mut self, search: &mut Search) -> Result<Option<Found>, Refusal> {
        let id = search.partition;
        let (now, shard, (Bounds { start, end }, shift)) = (self.now, self.shard, self.place(id)?);
        let ReplicaTail::Leader(term, tail) = &mut self.tail else {
            unreachable!("a follower takes only fetches");
        };
        let epoch = shift.epoch(*term);
        let batches = match search.lookup {
            Lookup::Bounds => Ok(Vec::new()),
            Lookup::Time(time) => tail.batches_since(now, shard, id, start, time),
            Lookup::Newest => tail.newest_batches(now, shard, id, start),
        };
        search.awaits = batches.as_ref().err().copied();
        let sealed_end = shard.sealed_end(id).max(start);
        Ok(batches.ok().map(|batches| Found {
            start,
            sealed_end,
            archived_end: shard.archived_end(id).max(start),
            end,
            open_from: shard.open_from(id),
            epoch,
            batches,
            has_unlisted_readers: shard.transactions().readers.has_any_of(id.topic),
        }))
    }

    fn bounds_around(&self, wanted: &FetchPartition) -> Result<Bounds, Refusal> {
        let (bounds, _) = self.place(wanted.partition)?;
        // After a restore, a consumer may be past the end because it read records that are now
        // lost. Its offset is about to fall in a hole, so it must wait rather than be reset.
        let end = if self.shard.is_writable() { bounds.end } else { Offset(u64::MAX) };
        (bounds.start..=end).contains(&wanted.offset).then_some(bounds).ok_or(Refusal::OutOfRange)
    }

    /// "Out of range" is true at a follower too, but clients doubt one that says so, each in its own way.
    fn as_told(&self, fetch: &Fetch, why: Refusal) -> Refusal {
        let is_doubted =
            matches!(self.tail, ReplicaTail::Follower(_)) && !fetch.takes_it_for_the_leader;
        if why == Refusal::OutOfRange && is_doubted { Refusal::NotLeader } else { why }
    }

    #[inline]
    fn place(&self, partition: PartitionId) -> Result<(Bounds, EpochShift), Refusal> {
        let place = self.catalog.place_of(partition).ok_or(Refusal::UnknownPartition)?;
        // The client may mean a later topic of that name, which this copy of the catalog lacks.
        if place.shard != self.id
            || self.shard.is_deleted(partition.topic)
            || self.shard.may_have_renamed_since(self.catalog.version())
        {
            return Err(Refusal::NotLeader);
        }
        // Unless the ledger and the catalog agree, one of them has yet to hear of a move.
        let agrees = |it: &_| *it == place.epoch;
        let shift = self.shard.placement_epoch(partition).filter(agrees).map(|it| it.shift);
        // A revived log begins at its last seal, and gets its hole only with an assignment (P6).
        let is_past_holes = |it: &Bounds| it.end >= place.lowest_end;
        self.shard.bounds(partition).filter(is_past_holes).zip(shift).ok_or(Refusal::NotLeader)
    }
}
