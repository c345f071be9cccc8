//! What clients can ask of a broker, and what it answers, in Weir's own words.
//!
//! Invariant: every request gets exactly one reply, of the matching kind, in bounded time. Lists in
//! a reply follow the order of the request's.

use std::time::Duration;

use weir_catalog::{Command, Outcome, Rejection};
use weir_group::{GroupReply, GroupRequest};
use weir_records::{
    Batch, LeaderEpoch, Offset, PartitionId, ProducerId, RecordTime, ShardId, Timestamp,
};
use weir_shard::{Appended, Records, Refusal};

#[derive(Debug)]
pub enum Request {
    Produce(Vec<(PartitionId, Batch)>),
    Fetch(Fetch),
    Lookup(Vec<(PartitionId, Lookup)>),
    Group(ShardId, GroupRequest),
    Catalog(Command),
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

#[derive(Clone, Debug)]
pub struct Fetch {
    pub partitions: Vec<FetchPartition>,
    pub min_bytes: usize,
    pub max_bytes: usize,
    pub max_wait: Duration,
    /// It goes on from the very ends that its client was last told. This decides only when it is
    /// answered, so it need not be true.
    pub keeps_up: bool,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    Bounds,
    /// The first record that is no older than this.
    Time(Timestamp),
    /// The first record with the highest timestamp.
    Newest,
}

#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub start: Offset,
    pub sealed_end: Offset,
    pub end: Offset,
    pub epoch: LeaderEpoch,
    /// The answer among offsets from `sealed_end` on. Earlier ones must be searched in the bucket.
    pub record: Option<RecordTime>,
}
