//! The vocabulary that every other crate shares: ids, offsets, time and record batches.
//!
//! Nothing here does I/O, reads a clock or knows about Raft, Kafka's requests or the bucket.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod arrival_time;
mod batch;
mod checksum;
pub mod codec;
mod cold_records;
mod flow;
pub mod format;
mod histogram;
mod ids;
mod keyed_map;
mod limit;
mod log_digest;
mod prefetch;
mod producer_id;
pub mod sample;
mod since;
mod time;
pub mod timing;
mod transaction;
mod user_key;
pub mod varint;
mod version;
mod via;

pub use arrival_time::ArrivalTime;
pub use batch::bad_batch::BadBatch;
pub use batch::builder::BatchBuilder;
pub use batch::compression::{Compression, Effort};
pub use batch::linked::MOST_LINKED_OFFSETS;
pub use batch::marker::{MarkerTag, marker_before};
pub use batch::record::{Record, RecordTime};
pub use batch::sparse::SparseBatch;
pub use batch::stripped::{HEADER_BYTES, Header, Stripped};
pub use batch::validation::BatchRules;
pub use batch::{Batch, BatchView, Fingerprint, Reuse, Sequence, batches, batches_below, stamp};
pub use checksum::{Crc32c, crc32c};
pub use cold_records::{ColdRecords, Span};
pub use flow::Flow;
pub use histogram::Histogram;
pub use ids::*;
pub use keyed_map::KeyedMap;
pub use limit::{Demand, Limit};
pub use log_digest::LogDigest;
pub use prefetch::{prefetch, prefetch_after, prefetch_at, prefetch_start, prefetch_whole};
pub use producer_id::Pipelining;
pub use since::Since;
pub use time::{Moment, Now, Timestamp};
pub use transaction::{
    Aborted, Decision, LogEnd, ProducerEpoch, TransactionProtocol, TransactionRefusal, Transactor,
};
pub use user_key::UserKey;
pub use version::{ClusterVersion, Medium, PREVIOUS_RELEASE, TooOld};
pub use via::Via;

/// The target of messages that every read of a failing disk would repeat. Only some are written.
pub const DAMAGE: &str = "weir::damage";
