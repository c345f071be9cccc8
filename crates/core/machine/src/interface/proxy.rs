//! What a follower that stands in for its leader says to it, and hears back. Since cluster version 7.

use bytes::Bytes;
use weir_raft::Lane;
use weir_types::{BootId, CatalogVersion, Flow, Moment, PartitionId, Term, Transactor};

use crate::{Appended, Found, Lookup, Refusal, WriteTimes};

#[derive(Clone, Debug)]
pub enum ProxyMessage {
    // To the leader.
    Open(Term, Nonce),
    Block(SentBlock),
    /// With the version of the catalog that turned the client's names into ids.
    LookUp(Nonce, CatalogVersion, Vec<(PartitionId, Lookup)>),

    // From the leader.
    /// With its clock.
    Opened(Nonce, StreamId, Moment),
    Results(Results),
    /// It takes no more blocks of this stream, and answers none.
    Closed(StreamId),
    Append(AbridgedAppend),
    Found(Nonce, Vec<Result<Found, Refusal>>),
}

impl ProxyMessage {
    pub fn lane(&self) -> Lane {
        // It may hold megabytes, and no producer waits for it.
        if matches!(self, Self::Found(..)) { Lane::Bulk } else { Lane::Data }
    }
}

/// Names a follower's request, so that no answer passes for that to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nonce {
    pub boot_id: BootId,
    pub number: u64,
}

/// A leader never gives the same one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamId {
    pub term: Term,
    pub serial: u64,
}

#[derive(Clone, Debug)]
pub struct SentBlock {
    pub stream: StreamId,
    /// A stream numbers its batches from zero.
    pub first: u64,
    pub routed_by: CatalogVersion,
    pub flow: Flow,
    /// The times are by the leader's clock, and no later than the true ones.
    pub transaction: Option<(Transactor, WriteTimes)>,
    /// Earlier batches, for which nobody waits any more.
    pub withdrawn: Vec<u64>,
    /// Empty if it has no batches. Then it only asks for a sign of life.
    pub data: Bytes,
}

#[derive(Clone, Debug)]
pub struct Results {
    pub stream: StreamId,
    /// How many results the stream has had before these.
    pub after: u64,
    pub clock: Moment,
    /// By the batches' numbers.
    pub results: Vec<(u64, Result<Appended, Refusal>)>,
}

/// A replica's message, without the bytes that its receiver sent in blocks.
#[derive(Clone, Debug)]
pub struct AbridgedAppend {
    pub stream: StreamId,
    pub excerpts: Vec<Excerpt>,
    pub rest: Bytes,
    /// Of the whole message.
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Excerpt {
    /// So many bytes of the rest come between the last excerpt and this.
    pub after: usize,
    /// The number of its block's first batch.
    pub block: u64,
    pub start: usize,
    pub length: usize,
}
