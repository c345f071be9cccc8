//! What clients can ask of a broker, and what it answers, in Weir's own words.
//!
//! Invariant: every request gets exactly one reply, of the matching kind, in bounded time. Lists in
//! a reply follow the order of the request's.

use std::time::Duration;

use bytes::Bytes;
use weir_catalog::{Command, Outcome, Rejection};
use weir_group::{GroupCall, GroupReply};
use weir_shard::{Appended, Records, Refusal};
use weir_types::{
    Batch, BatchView, LeaderEpoch, Offset, PartitionId, ProducerId, RecordTime, ShardId, Timestamp,
};

#[derive(Debug)]
pub enum Request {
    Produce(Vec<(PartitionId, Batch)>),
    Fetch(Fetch),
    Lookup(Vec<(PartitionId, Lookup)>),
    Group(ShardId, GroupCall),
    Catalog(Command),
    /// The same, for a client who waits just so long. After that it is offered to no leader.
    Change(Command, Duration),
    ProducerId,
}

#[derive(Debug)]
pub enum Reply {
    Produced(Vec<Result<Appended, Refusal>>),
    Fetched(Vec<Result<Fetched, Refusal>>),
    Found(Vec<Result<Found, Refusal>>),
    Group(Result<GroupReply, Refusal>),
    Catalog(Result<Result<Outcome, Rejection>, Refusal>),
    ProducerId(Result<ProducerId, Refusal>),
}

#[derive(Clone, Debug, Default)]
pub struct Fetch {
    pub partitions: Vec<FetchPartition>,
    pub min_bytes: usize,
    pub max_bytes: usize,
    pub max_wait: Duration,
    /// It goes on from the very ends that its client was last told. This decides only when it is
    /// answered, so it need not be true.
    pub keeps_up: bool,
    /// Its client is in this broker's rack, so a follower may answer it.
    pub may_follow: bool,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lookup {
    Bounds,
    /// The first record that is no older than this.
    Time(Timestamp),
    /// The first record with the highest timestamp.
    Newest,
}

#[derive(Clone, Debug)]
pub struct Found {
    pub start: Offset,
    pub sealed_end: Offset,
    pub end: Offset,
    pub epoch: LeaderEpoch,
    /// For a search, the batches that hold its answer among offsets from `sealed_end` on. Earlier
    /// ones must be searched in the bucket.
    pub batches: Vec<Bytes>,
}

impl Found {
    /// Opens the batches, which is why the node leaves this to another thread.
    pub fn record(&self, lookup: Lookup) -> Option<RecordTime> {
        let mut batches = self.batches.iter().filter_map(|batch| BatchView::first_of(batch));
        match lookup {
            Lookup::Bounds => None,
            Lookup::Time(time) => batches.find_map(|batch| batch.find_time(self.start, time)),
            Lookup::Newest => {
                let newest = batches.filter_map(|batch| batch.newest_among(self.start..self.end));
                // Of equals this takes the last, which is the one with the lower offset.
                newest.rev().max_by_key(|record| record.timestamp)
            }
        }
    }
}
