//! How large groups and their requests may be (I5), and how long they wait.

use std::ops::RangeInclusive;
use std::time::Duration;

use weir_types::timing::clients;

// Every replica must refuse the same changes (I1), so the first seven are part of the log's format.
// Each weight is at least what its thing takes in a checkpoint.

/// The groups of one shard.
pub const GROUPS: usize = 40_000;
/// One group's metadata and offsets.
pub const GROUP_BYTES: usize = 12 << 20;
/// What a group weighs with no name, owner, members or offsets.
pub const GROUP_OVERHEAD: usize = 128;
/// The deletions of offsets that one shard keeps, so that they can be undone.
pub const KEPT_DELETIONS: usize = 2 * GROUPS;
/// What one of those weighs with no name, owner or offsets.
pub const DELETION_OVERHEAD: usize = 96;
/// What a topic in a subscription weighs at least. Otherwise empty names would come by the million.
pub const TOPIC_WEIGHT: usize = 24;
/// A run of neighbouring partitions that a member of a consumer group owns.
pub const RUN_WEIGHT: usize = 64;

/// What the groups of a shard may weigh, given its log's quota. The log sets that share of the
/// quota aside for them in a checkpoint.
pub fn stored_bytes(quota: u64) -> usize {
    (quota / 24).min(64 << 20) as usize
}

/// The places for unanswered deletions, where the groups may weigh `limit`. One user gets half of
/// them, which is enough to delete all its groups at once.
pub fn unanswered(limit: usize) -> usize {
    (limit / GROUP_OVERHEAD).min(2 * GROUPS)
}

/// The members of all groups that one coordinator holds.
pub const LIVE_BYTES: usize = 64 << 20;
/// What a coordinator's own records of a group take.
pub const LIVE_GROUP_OVERHEAD: usize = 1024;
/// The members of one group. A classic one's have to fit in one log entry.
pub const GROUP_METADATA_BYTES: usize = 4 << 20;
/// In one group. A rebalance looks at every one of them in a single step.
pub const MEMBERS: usize = 4096;
pub const PROTOCOLS: usize = 16;
/// Of all members of a classic group together. Every replica allocates each when it is saved.
pub const PROTOCOLS_IN_A_GROUP: usize = 2 * MEMBERS;
/// By name, in one subscription of a consumer group.
pub const TOPICS: usize = 10_000;
pub const PATTERN_BYTES: usize = 4096;
/// A change of members that outweighs what they have sent by no more than this is saved at once.
pub const UNPACED_BYTES: usize = 4 << 10;
/// Member ids that were handed out and have not come back in a join.
pub const UNCLAIMED_IDS: usize = 1 << 16;

/// Group ids and member ids.
pub const ID_BYTES: usize = 1024;
/// Instance ids, racks, protocol types, and the names of protocols and topics.
pub const NAME_BYTES: usize = 255;
pub const OFFSET_METADATA_BYTES: usize = 4096;
/// The partitions in one request. The wire splits a client's longer list.
pub const PARTITIONS_AT_ONCE: usize = 4096;
/// The groups in one answer to [`crate::GroupRequest::List`].
pub const LISTED_AT_ONCE: usize = 1024;

pub const SESSION_TIMEOUT: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(30 * 60);
/// For members of consumer groups, unless their sessions are short. The classic protocol's default.
pub const HEARTBEAT_INTERVAL: Duration = clients::HEARTBEAT_INTERVAL;
pub const LEAST_REBALANCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A group that was empty waits this long after each newcomer for another.
pub const GATHERING_PAUSE: Duration = Duration::from_millis(300);
pub const LONGEST_GATHERING: Duration = Duration::from_secs(3);
pub const SAVE_RETRY: Duration = Duration::from_secs(1);
/// The status names a group that lacked room for this long. By then it has tried again.
pub const SHORTAGE_IS_NEWS_FOR: Duration = Duration::from_secs(40);
/// The places that one look keeps. An assignment can name one partition a million times.
pub(crate) const MOST_INTERRUPTED: usize = 1 << 16;
