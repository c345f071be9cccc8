//! What clients can ask of a broker, and what it answers, in Weir's own words.
//!
//! Invariant: every request gets exactly one reply, of the matching kind, in bounded time. Lists in
//! a reply follow the order of the request's.

use std::time::Duration;

use bytes::Bytes;
use weir_catalog::{Command, Outcome, Rejection};
use weir_group::{GroupCall, GroupReply};
use weir_shard::{Appended, Records, Refusal};
use weir_transaction::{TransactionReply, TransactionRequest};
use weir_types::{
    Aborted, ArrivalTime, Batch, BatchView, LeaderEpoch, Moment, Offset, PartitionId, ProducerId,
    RecordTime, ShardId, Since, Timestamp, Transactor,
};

use crate::{FetchPace, Subscription};

/// A produce whose batches come to no more than this is copied as it is routed. So those may lie in a
/// buffer that is about to be used again.
pub const LARGEST_COPIED_PRODUCE: usize = 256 << 10;

#[derive(Debug)]
pub enum Request {
    Produce(Vec<(PartitionId, Batch)>),
    /// Every batch is transactional, and bears this producer id and epoch.
    ProduceInTransaction(Transactor, Vec<(PartitionId, Batch)>, WriteTimes),
    Fetch(Fetch),
    Lookup(Vec<(PartitionId, Lookup)>),
    /// The same, for a client in this broker's zone. A follower asks its leader.
    LookupAnywhere(Vec<(PartitionId, Lookup)>),
    Group(ShardId, GroupCall),
    Transaction(ShardId, TransactionRequest),
    Catalog(Command),
    /// The same, for a client who waits just so long. After that it is offered to no leader.
    Change(Command, Duration),
    ProducerId,
}

#[derive(Debug)]
pub enum Reply {
    Produced(Vec<Result<Appended, Refusal>>),
    Fetched(Vec<Result<Fetched, Refusal>>),
    /// For a fetch whose subscriptions all stand. After the results of the partitions that it named come those
    /// of the quiet ones that have news, which have these places.
    FetchedWithNews(Vec<Result<Fetched, Refusal>>, Vec<usize>),
    Found(Vec<Result<Found, Refusal>>),
    Group(Result<GroupReply, Refusal>),
    Transaction(Result<TransactionReply, Refusal>),
    Catalog(Result<Result<Outcome, Rejection>, Refusal>),
    ProducerId(Result<ProducerId, Refusal>),
}

#[derive(Clone, Debug, Default)]
pub struct Fetch {
    pub partitions: Vec<FetchPartition>,
    /// Its other partitions. One shard's part of a fetch has one subscription at most.
    pub subscriptions: Vec<Subscription>,
    pub min_bytes: usize,
    pub max_bytes: usize,
    pub max_wait: Duration,
    /// This and the next two decide only when it is answered, so they need not be true.
    pub pace: FetchPace,
    /// It goes on from the very ends that its client was last told, and will wait for records.
    pub keeps_up: bool,
    /// Its client did not wait long for its last records.
    pub expects_records: bool,
    /// Its consumer's rate is bounded by how long a fetch takes, so it waits for no entry to confirm the leader.
    pub is_at_its_limit: bool,
    /// Its client is in this broker's rack, so a follower may answer it.
    pub may_follow: bool,
    /// Its client may have been told that this broker leads, and then has no other to ask.
    pub takes_it_for_the_leader: bool,
    /// It is at `read_committed`, and gets nothing from the last stable offset on.
    pub committed_only: bool,
}

impl Fetch {
    /// Its next fetch tick.
    pub fn paced_until(&self, now: Moment) -> Moment {
        self.pace.next_tick(now, self.partitions.iter().map(|wanted| wanted.partition))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct FetchPartition {
    pub partition: PartitionId,
    pub offset: Offset,
    pub max_bytes: usize,
}

#[derive(Clone, Debug)]
pub struct Fetched {
    pub start: Offset,
    /// The high watermark.
    pub end: Offset,
    pub records: Records,
    /// `None` if it would say nothing, as in any partition without transactions that is read from memory.
    pub isolation: Option<Box<Isolation>>,
}

/// What a reader must know of a partition's transactions.
#[derive(Clone, Debug, Default)]
pub struct Isolation {
    /// The last stable offset.
    pub stable: Offset,
    /// The bucket has the aborts whose markers lie below this. Like the next, only at `read_committed`.
    pub sealed_end: Offset,
    /// Those of the others that touch the records served, or for `Cold` the offsets up to `sealed_end`.
    pub aborted: Vec<Aborted>,
}

impl Fetched {
    /// The last stable offset.
    #[inline]
    pub fn stable(&self) -> Offset {
        self.isolation.as_ref().map_or(self.end, |it| it.stable)
    }

    #[inline]
    pub fn tail_bytes(&self) -> usize {
        let Records::Tail(slices) = &self.records else { return 0 };
        slices.iter().map(Bytes::len).sum()
    }

    /// Where a reader must stop.
    #[inline]
    pub fn readable_end(&self, committed_only: bool) -> Offset {
        if committed_only { self.stable() } else { self.end }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lookup {
    Bounds,
    /// The first record that is no older than this.
    Time(Since),
    /// The first record with the highest timestamp.
    Newest,
}

#[derive(Clone, Debug)]
pub struct Found {
    pub start: Offset,
    pub sealed_end: Offset,
    /// A restore would keep the records below this. It is lower than `sealed_end` only just after a move.
    pub archived_end: Offset,
    pub end: Offset,
    /// Where its oldest open transaction begins.
    pub open_from: Option<Offset>,
    pub epoch: LeaderEpoch,
    /// For a search, the batches that hold its answer among offsets from `sealed_end` on. Earlier
    /// ones must be searched in the bucket.
    pub batches: Vec<Bytes>,
    /// Some shard's groups read it within transactions, and the catalog may not say so yet.
    pub has_unlisted_readers: bool,
}

impl Found {
    /// The last stable offset.
    pub fn stable(&self) -> Offset {
        self.open_from.map_or(self.end, |it| it.max(self.start))
    }

    /// Opens the batches, which is why the node leaves this to another thread.
    pub fn record(&self, lookup: Lookup) -> Option<RecordTime> {
        let mut batches = self.batches.iter().filter_map(|batch| BatchView::first_of(batch));
        match lookup {
            Lookup::Bounds => None,
            Lookup::Time(since) => {
                // The node has chosen the batches, so any of them may have come late enough.
                let arrival = Some(ArrivalTime::at(Timestamp(i64::MAX)));
                batches.find_map(|batch| since.find_in(batch, self.start, arrival))
            }
            Lookup::Newest => {
                let newest = batches.filter_map(|batch| batch.newest_among(self.start..self.end));
                // Of equals this takes the last, which is the one with the lower offset.
                newest.rev().max_by_key(|record| record.timestamp)
            }
        }
    }
}

/// A classic producer's write does not say which transaction it belongs to, so its leader goes by these.
/// They are moments and not ages, since an age would not grow while the write is on its way to the shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteTimes {
    /// Since when at the earliest the broker has kept it waiting, if it has.
    pub held_since: Option<Moment>,
    /// When it was sent, at the earliest.
    pub sent_since: Option<Moment>,
}
