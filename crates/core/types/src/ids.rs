//! Each kind of number has its own type, so that truncating a log at an offset does not compile.
//!
//! Sums stop at the top. Only a forged number comes near it, and that must not wrap round to zero.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl $name {
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl std::ops::Add<$inner> for $name {
            type Output = Self;

            fn add(self, count: $inner) -> Self {
                Self(self.0.saturating_add(count))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A record's place in its partition: dense, never reused.
    Offset(u64)
}
number! {
    /// An entry's place in a shard's log, or the catalog's.
    LogIndex(u64)
}
number! {
    /// A log has at most one leader in each term.
    Term(u64)
}
number! {
    /// What clients know a partition's leader by. It rises with its shard's term, and at a move.
    LeaderEpoch(u64)
}
number! {
    /// A broker, for as long as it belongs to the cluster, whatever happens to its disk.
    BrokerId(u16)
}
number! {
    /// A Raft log that many partitions and consumer groups share.
    ShardId(u16)
}
number! {
    /// A topic. One that is deleted and created again gets a new id.
    TopicId(u32)
}
number! {
    /// An idempotent producer. `producer_id.rs` says what its bits hold.
    ProducerId(u64)
}
number! {
    /// Chosen at random when a cluster is founded, and kept through every restore.
    ClusterId(u64)
}
number! {
    /// How many times the cluster has been restored from the bucket.
    Generation(u32)
}
number! {
    /// How many times a shard's log has been started anew from the bucket.
    Incarnation(u32)
}
number! {
    /// How many commands the catalog has applied.
    CatalogVersion(u64)
}
number! {
    /// One run of a process or a replica. Drawn at random: no disk is trusted to count them.
    BootId(u64)
}
number! {
    /// Counts the transactions of one transactional id.
    TransactionNumber(u64)
}
number! {
    /// Names a client's request until it has been answered.
    Ticket(u64)
}

/// How far a partition may run ahead of its sealed end, and so how far a restore must skip to
/// reuse no offset.
pub const UNSEALED_OFFSET_LIMIT: u64 = 1 << 32;

impl Incarnation {
    /// Clients ignore a leader epoch that goes back, and a lost log cannot say how far its terms
    /// had come. So each incarnation has a million terms of its own.
    pub const TERMS: u64 = 1 << 20;

    pub const fn first_term(self) -> Term {
        Term(self.0 as u64 * Self::TERMS + 1)
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PartitionId {
    pub topic: TopicId,
    pub index: u32,
}

impl PartitionId {
    pub const fn new(topic: TopicId, index: u32) -> Self {
        Self { topic, index }
    }
}

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.topic, self.index)
    }
}

/// One replicated log. Two incarnations of a shard share nothing but what was sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogId {
    Catalog,
    Shard(ShardId, Incarnation),
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Catalog => f.write_str("catalog"),
            Self::Shard(shard, incarnation) => write!(f, "shard-{shard}.{incarnation}"),
        }
    }
}

/// Names one entry for good. Of two logs, the one that ends at the greater position is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub term: Term,
    pub index: LogIndex,
}
