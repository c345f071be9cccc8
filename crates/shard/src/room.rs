//! How far each kind of entry may fill a shard's log.
//!
//! A full log is emptied by entries too: a cut, and then a brief that says it is sealed. Invariant
//! (I11): the last of the quota is kept for those.

#[derive(Clone, Copy, Debug)]
pub enum Room {
    Records,
    Groups,
    /// Those that free nothing.
    Briefs,
}

impl Room {
    /// Below this share of the quota, a slow bucket changes nothing for producers.
    pub const SLOW_FROM: f64 = 0.70;

    /// The share of the quota that is still free for this kind of entry.
    pub(crate) fn left(self, fullness: f64) -> f64 {
        let limit = match self {
            Self::Records => 0.88,
            Self::Groups => 0.92,
            Self::Briefs => 0.95,
        };
        (limit - fullness).max(0.0)
    }

    /// `fullness` is a share of `quota`, which is the smallest among the log's voters.
    pub fn bytes_left(self, fullness: f64, quota: u64) -> u64 {
        (self.left(fullness) * quota as f64) as u64
    }
}
