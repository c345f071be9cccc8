//! How large groups may grow (I5), and how long they wait.

use std::ops::RangeInclusive;
use std::time::Duration;

// Every replica must refuse the same changes (I1), so these three are part of the log's format.

/// A shard whose groups weigh this much takes no new ones.
pub const STORED_BYTES_FOR_NEW_GROUPS: usize = 32 << 20;
/// Above this nothing grows. The gap keeps a flood of new groups from starving the old ones.
pub const STORED_BYTES: usize = 48 << 20;
/// What a group weighs with no name, members or offsets.
pub const GROUP_OVERHEAD: usize = 1024;

/// The members of all groups that one coordinator holds.
pub const LIVE_BYTES: usize = 64 << 20;
/// The members of one group. Their roster has to fit in one log entry.
pub const ROSTER_BYTES: usize = 4 << 20;
pub const GROUP_ID_BYTES: usize = 1024;
pub const OFFSET_METADATA_BYTES: usize = 4096;
pub const PROTOCOLS: usize = 16;
/// Member ids that were handed out and have not come back in a join.
pub const UNCLAIMED_IDS: usize = 1 << 16;

pub const SESSION_TIMEOUT: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(30 * 60);
pub const LEAST_REBALANCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A group that was empty waits this long after each newcomer for another.
pub const GATHERING_PAUSE: Duration = Duration::from_millis(300);
pub const LONGEST_GATHERING: Duration = Duration::from_secs(3);
pub const SAVE_RETRY: Duration = Duration::from_secs(1);
