//! What producers, groups, shards and the index all say of transactions.

use std::sync::Arc;

use crate::{CatalogVersion, Incarnation, LogIndex, Offset, ProducerId, ShardId};

/// One instance of a transactional producer. Under KIP-890, also one of its transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProducerEpoch {
    pub producer: ProducerId,
    pub epoch: i16,
}

/// Who a request within a transaction says it is from.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transactor {
    /// The transactional id.
    pub id: Arc<str>,
    pub instance: ProducerEpoch,
    pub protocol: TransactionProtocol,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TransactionProtocol {
    /// The producer adds each participant before it writes there, and keeps its epoch.
    #[default]
    Classic,
    /// KIP-890: a write adds its participant, and each transaction has an epoch of its own.
    EpochForEach,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decision {
    Abort,
    Commit,
}

/// Where a restore or a revival has cut a shard's log off. The catalog lists these since cluster version 6.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogEnd {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    /// Every entry through this one is certainly kept.
    pub kept: LogIndex,
    pub at: CatalogVersion,
}

/// An aborted transaction's records in one partition. Other producers' lie among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Aborted {
    pub marker: Offset,
    pub first: Offset,
    pub producer: ProducerId,
}

impl Aborted {
    /// Whether a reader of these offsets must be told of it.
    pub fn touches(&self, offsets: &std::ops::Range<Offset>) -> bool {
        self.marker >= offsets.start && self.first < offsets.end
    }
}

/// Nothing that is refused with one of these has been written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, thiserror::Error)]
pub enum TransactionRefusal {
    #[error("the transactional id is empty, or longer than 1024 bytes")]
    InvalidId,
    #[error("transaction.timeout.ms must be between 1 ms and 15 minutes")]
    InvalidTimeout,
    #[error(
        "the transactional id has expired, or has another producer id; start the producer again"
    )]
    UnknownProducer,
    #[error("the transaction has timed out, or a newer producer has this transactional id")]
    Fenced,
    #[error("no open transaction allows this; abort, and begin another")]
    InvalidState,
    #[error("the last transaction is still ending; try again")]
    Concurrent,
    #[error(
        "the transaction, or its user's transactional ids on this shard, are at their size limit; \
         use fewer ids, or raise log.capacity"
    )]
    Full,
    #[error(
        "the transactional id belongs to a shard that was added; look its coordinator up again"
    )]
    OnAnotherShard,
    #[error("the transaction's coordinator cannot log the change now; try again")]
    Unavailable,
}
