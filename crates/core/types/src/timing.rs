//! The few durations on which many others depend.
//!
//! Any other duration stands beside its use. If it depends on one of these, it is computed from that
//! one, or [`assert_ascending!`](crate::assert_ascending) states their order. So a change here that
//! would break a wait elsewhere does not compile.

use std::time::Duration;

/// How often a log's leader shows its followers that it lives.
pub const RAFT_HEARTBEAT: Duration = Duration::from_millis(50);
/// A follower campaigns once its leader has been silent for a time between this and [`ELECTION_MAX`].
pub const ELECTION_MIN: Duration = RAFT_HEARTBEAT.saturating_mul(6);
pub const ELECTION_MAX: Duration = RAFT_HEARTBEAT.saturating_mul(9);

/// How often a broker tells every other what it holds and leads.
pub const BROKER_HEARTBEAT_EVERY: Duration = Duration::from_millis(200);
/// The same, once it has more than a dozen peers. Their heartbeats would be most of what a quiet broker does.
pub const BROKER_HEARTBEAT_IN_A_CROWD: Duration = Duration::from_millis(400);
/// A broker that has been silent for so long is down, and its last heartbeat counts no more.
pub const BROKER_DOWN_AFTER: Duration = Duration::from_millis(1500);
crate::assert_ascending!(BROKER_HEARTBEAT_IN_A_CROWD.saturating_mul(3), BROKER_DOWN_AFTER);

/// No client waits this long by default. A fetch that does holds memory for as long.
pub const LONGEST_FETCH_WAIT: Duration = Duration::from_secs(30);

/// The defaults of stock clients, within which a broker must keep whenever it holds a request.
pub mod clients {
    use std::time::Duration;

    /// The Java client then stops listening for the answer.
    pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
    /// Between the heartbeats of a group's member.
    pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
    /// sarama's session.
    pub const SHORTEST_SESSION: Duration = Duration::from_secs(10);
    /// A heartbeat that waits so long behind another request comes too late for its session.
    pub const HEARTBEAT_SLACK: Duration = SHORTEST_SESSION.saturating_sub(HEARTBEAT_INTERVAL);
    /// Refusals that come at once use up sarama's three retries in this time.
    pub const FEWEST_RETRIES_LAST: Duration = Duration::from_millis(300);
    /// After a lost connection, franz-go reads Metadata no sooner than this after it last did.
    pub const METADATA_MIN_AGE: Duration = Duration::from_secs(5);
    /// How long a consumer lets a fetch wait for records.
    pub const FETCH_WAIT: Duration = Duration::from_millis(500);
}

/// Does not compile unless each of these constant durations is shorter than the next.
///
/// ```
/// use weir_types::timing::{ELECTION_MAX, ELECTION_MIN, RAFT_HEARTBEAT};
/// weir_types::assert_ascending!(RAFT_HEARTBEAT, ELECTION_MIN, ELECTION_MAX);
/// ```
///
/// ```compile_fail
/// use weir_types::timing::{ELECTION_MAX, ELECTION_MIN, RAFT_HEARTBEAT};
/// weir_types::assert_ascending!(RAFT_HEARTBEAT, ELECTION_MAX, ELECTION_MIN);
/// ```
#[macro_export]
macro_rules! assert_ascending {
    ($shorter:expr, $longer:expr $(, $($rest:expr),+)?) => {
        const _: () = assert!($shorter.as_nanos() < $longer.as_nanos());
        $($crate::assert_ascending!($longer, $($rest),+);)?
    };
}
