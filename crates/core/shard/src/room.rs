//! How far each kind of entry may fill a shard's log.
//!
//! Invariant (I11): the last of the quota is kept for the cut that lets the open range be sealed, and
//! for changes of leader and of membership. Producers are stopped first, so that consumers can still
//! commit what they have read.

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

    /// The share of the quota that is still free for this kind of entry.
    pub(crate) fn left(self, fullness: f64) -> f64 {
        let limit = match self {
            Self::Records => 0.88,
            Self::Groups => 0.92,
            Self::Markers => 0.94,
            Self::Assignments => 0.95,
        };
        (limit - fullness).max(0.0)
    }

    /// `fullness` is a share of `quota`, which is the one that the log's leader goes by.
    pub fn bytes_left(self, fullness: f64, quota: u64) -> u64 {
        (self.left(fullness) * quota as f64) as u64
    }
}
