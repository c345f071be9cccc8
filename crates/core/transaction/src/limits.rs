//! How large transactions may be (I5), and how long they last.

use std::ops::RangeInclusive;
use std::time::Duration;

pub const ID_BYTES: usize = 1024;
/// Up to Kafka's default for `transaction.max.timeout.ms`.
pub const TIMEOUT: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_secs(15 * 60);
/// An id is forgotten when it has not been used for so long, as in Kafka.
pub const ID_LIFETIME: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// The partitions and groups of one transaction.
pub const PARTICIPANTS: usize = 16_384;
/// The ids in one answer to [`crate::TransactionRequest::List`].
pub const LISTED_AT_ONCE: usize = 1024;
/// The producers that are described of one partition, besides those with an open transaction.
pub const DESCRIBED_PRODUCERS: usize = 4096;
/// The highest that a producer is given. The one above is kept for fencing it.
pub const LAST_EPOCH: i16 = i16::MAX - 1;
