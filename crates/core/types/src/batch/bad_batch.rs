//! Why a batch is refused.

use crate::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBatch {
    #[error("the batch is larger than the topic's max.message.bytes")]
    TooLarge,
    #[error("the batch inflates to more than 64 MiB")]
    InflatesTooFar,
    #[error("only message format v2 is supported")]
    OldFormat,
    #[error("each partition of a produce request must carry exactly one whole batch")]
    NotOneBatch,
    #[error("the batch does not match its checksum")]
    WrongChecksum,
    #[error("the batch names an unknown compression codec")]
    UnknownCompression,
    #[error(
        "the batch cannot be decompressed, or is compressed in a way that some consumers cannot read"
    )]
    Unreadable,
    #[error(
        "the batch does not hold the records that its header describes, or one is malformed, as by a header name that is not UTF-8"
    )]
    LiesAboutRecords,
    #[error("the batch has a producer id, but a negative epoch or sequence number")]
    NegativeSequence,
    #[error("a record in a compacted topic must have a key")]
    NoKey,
    #[error(
        "batches are transactional just if their request has a transactional id, and then all of one producer and epoch; only brokers write the markers of transactions"
    )]
    Transactional,
    #[error("the timestamp {} is more than message.timestamp.after.max.ms ahead of the broker's clock", .0.0)]
    TooNew(Timestamp),
    #[error("the timestamp {} is more than message.timestamp.before.max.ms behind the broker's clock", .0.0)]
    TooOld(Timestamp),
    #[error("the batch needs the broker's time, and the bucket refuses that")]
    CannotBeDated,
    #[error(
        "a link's batch must name no producer, span at most 2^30 offsets, and have a record at the last"
    )]
    NotALinks,
}
