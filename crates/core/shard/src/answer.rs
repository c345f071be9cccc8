//! What a shard says to a produce or a fetch.

use bytes::Bytes;
use smallvec::SmallVec;
use weir_catalog::EpochShift;
use weir_types::{Offset, TransactionRefusal};

/// A partition holds the offsets `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub start: Offset,
    pub end: Offset,
}

/// What became of a committed batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppendOutcome {
    /// The shift says which leader epoch to stamp on it.
    Appended(Appended, EpochShift),
    /// An earlier copy was appended, there.
    Duplicate(Appended),
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Appended {
    /// The offset of the batch's first record.
    pub base: Offset,
    /// The partition's first offset.
    pub start: Offset,
    /// For a duplicate in a topic that goes by the broker's clock: by how many milliseconds the
    /// stored copy's time lies before this attempt's.
    pub earlier_by: i32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Records {
    /// Whole batches, perhaps none, from the one that holds the offset asked for.
    Tail(Slices),
    /// The offset is sealed, and must be read from the bucket.
    Cold,
    /// This follower is slow to find the offset in its log. The leader has it, likely in memory.
    AtLeader,
}

/// A reader that keeps up nearly always gets a single slice, which then needs no allocation.
pub type Slices = SmallVec<[Bytes; 1]>;

/// Invariant (I2): a write that is refused with anything but `FateUnknown` can never commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Refusal {
    /// Another broker leads.
    NotLeader,
    /// No leader emerged while the request waited.
    NoMajority,
    LogFull,
    QueueFull,
    /// The batch needs a new row in the producers' table, of which its user has its share.
    TooManyProducers,
    /// The batch would not fit in the shard's log even if that were empty.
    TooLarge,
    /// The cluster was restored, and the operator has not yet resumed it.
    ReadOnly,
    /// The log has fewer than three voters, in a cluster that is not a single broker.
    TooFewVoters,
    /// The write was proposed, and may or may not commit.
    FateUnknown,
    /// This broker's copy of the catalog is too old to give the answer.
    CatchingUp,
    UnknownPartition,
    OutOfRange,
    /// The batch skips ahead of the producer's next.
    OutOfOrder,
    /// It skips ahead and the leader has changed, so the batch before it may have gone to the
    /// old one. If nothing fills the gap, its third attempt is `OutOfOrder`.
    Overtaking,
    /// The batch starts before the producer's next, but is not one that the shard remembers, or has
    /// other records than that one.
    StaleSequence,
    /// The batch is like a stored one, but its producer reuses sequences, and may have sent it as
    /// another. To acknowledge it could lose it, and to store it could repeat the first.
    MayBeNoRetry,
    /// The batch is not the first of its producer, which is new here or has been forgotten. It is
    /// taken if it is sent again with none before it.
    UnknownProducer,
    StaleProducerEpoch,
    /// The batch is transactional, and no open transaction takes it.
    Transaction(TransactionRefusal),
}

impl Refusal {
    /// One refusal of each name, for whoever must list the names before any has occurred.
    pub const OF_EACH_NAME: [Self; 16] = [
        Self::NotLeader,
        Self::NoMajority,
        Self::LogFull,
        Self::QueueFull,
        Self::TooManyProducers,
        Self::TooLarge,
        Self::ReadOnly,
        Self::TooFewVoters,
        Self::FateUnknown,
        Self::CatchingUp,
        Self::UnknownPartition,
        Self::OutOfRange,
        Self::OutOfOrder,
        Self::UnknownProducer,
        Self::StaleProducerEpoch,
        Self::Transaction(TransactionRefusal::InvalidState),
    ];

    /// What the operator sees it counted as. Those that differ only for a client share a name.
    pub fn name(self) -> &'static str {
        match self {
            Self::NotLeader => "not_leader",
            Self::NoMajority => "no_majority",
            Self::LogFull => "log_full",
            Self::QueueFull => "queue_full",
            Self::TooManyProducers => "too_many_producers",
            Self::TooLarge => "too_large",
            Self::ReadOnly => "read_only",
            Self::TooFewVoters => "too_few_voters",
            Self::FateUnknown => "fate_unknown",
            Self::CatchingUp => "catching_up",
            Self::UnknownPartition => "unknown_partition",
            Self::OutOfRange => "out_of_range",
            Self::OutOfOrder | Self::Overtaking | Self::StaleSequence | Self::MayBeNoRetry => {
                "out_of_order"
            }
            Self::UnknownProducer => "unknown_producer",
            Self::StaleProducerEpoch => "stale_producer_epoch",
            Self::Transaction(_) => "not_in_transaction",
        }
    }
}
