//! How far each kind of entry may fill a shard's log.
//!
//! Invariant (I11): the last of the quota is kept for the cut that lets the open range be sealed, and
//! for changes of leader and of membership. Producers are stopped first, so that consumers can still
//! commit what they have read.

use std::time::Duration;

/// In each second, slowed groups may take the room that is left below this share of the quota.
const GROUPS_SETTLE_AT: f64 = 0.78;
/// But always this share of the quota, and so many bytes.
const LEAST_SHARE_OF_GROUPS: f64 = 0.01;
const LEAST_BYTES_OF_GROUPS: f64 = 100e3;

#[derive(Clone, Copy, Debug)]
pub enum Room {
    Records,
    Groups,
    /// And all else that ends a transaction, which holds readers back until then.
    Markers,
    Assignments,
}

impl Room {
    /// Below this share of the quota, a slow bucket changes nothing for producers.
    pub const SLOW_FROM: f64 = 0.70;

    /// The share of the quota at which this kind of entry is stopped.
    pub fn limit(self) -> f64 {
        match self {
            Self::Records => 0.88,
            Self::Groups => 0.92,
            Self::Markers => 0.94,
            Self::Assignments => 0.95,
        }
    }

    /// The share of the quota that is still free for this kind of entry.
    pub(crate) fn left(self, fullness: f64) -> f64 {
        (self.limit() - fullness).max(0.0)
    }

    /// How long a shard's groups wait after an entry of this size. They may fill more of the log than
    /// records, so a flood of commits would otherwise shut out every producer.
    pub fn pause_of_groups(bytes: usize, fullness: f64, quota: u64) -> Duration {
        if fullness <= Self::SLOW_FROM {
            return Duration::ZERO;
        }
        let share = (GROUPS_SETTLE_AT - fullness).max(LEAST_SHARE_OF_GROUPS);
        let rate = (share * quota as f64).max(LEAST_BYTES_OF_GROUPS);
        Duration::from_secs_f64((bytes as f64 / rate).min(1.0))
    }

    /// `fullness` is a share of `quota`, which is the one that the log's leader goes by.
    pub fn bytes_left(self, fullness: f64, quota: u64) -> u64 {
        (self.left(fullness) * quota as f64) as u64
    }
}
