//! How large transactions may be (I5), and how long they last.

use std::ops::RangeInclusive;
use std::time::Duration;

use weir_types::{assert_ascending, timing};

use crate::Participant;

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

// Every replica must refuse the same changes (I1), so these, and `PARTICIPANTS`, are part of the log's format.

/// What an id weighs with no name, user or transaction.
pub(crate) const ID_OVERHEAD: usize = 256;
/// What a participant weighs, besides the names that its part holds.
pub(crate) const PARTICIPANT_OVERHEAD: usize = 64;
/// An id remembers so many unbroken runs of commits, for a participant that has lost a marker.
pub(crate) const RUNS_OF_COMMITS: usize = 8;
/// What each shard weighs to which an id's last transaction with offsets wrote.
pub(crate) const OUTPUT_OVERHEAD: usize = 24;
/// Pending offsets may take one part in so many of what the groups may.
pub(crate) const PENDING_SHARE: usize = 4;

/// What the ids of a shard may weigh, given its log's quota.
pub fn stored_bytes(quota: u64) -> usize {
    (quota / 64).min(32 << 20) as usize
}

/// About what a run of commits takes in a checkpoint.
pub(crate) const RUN_BYTES: usize = 24;

/// A request waits so long for a transaction to end, or for a coordinator's answer. Some clients retry
/// only three times, and others sleep for far longer than a marker takes.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_secs(3);
assert_ascending!(timing::ELECTION_MAX, LONGEST_HOLD, timing::clients::REQUEST_TIMEOUT);
/// Leaders look at their deadlines so often, while they have any.
pub(crate) const SWEEP_EVERY: Duration = Duration::from_millis(25);
/// A note that has had no answer for so long is sent again.
pub(crate) const REPEAT_AFTER: Duration = Duration::from_millis(100);

/// Whether a list is small enough to be logged.
pub(crate) fn may_add(participants: &[Participant]) -> bool {
    participants.len() <= PARTICIPANTS
        && participants.iter().map(|it| it.name().len()).sum::<usize>() <= 64 * ID_BYTES
}
