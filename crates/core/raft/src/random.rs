//! All the chance that a replica needs, which follows from its boot id and so replays from a seed.

use std::time::Duration;

use crate::ReplicaConfig;

pub(crate) struct Jitter(u64);

impl Jitter {
    pub fn new(config: &ReplicaConfig) -> Self {
        Self(config.boot_id.0 ^ (u64::from(config.me.0) << 48))
    }

    pub fn between(&mut self, least: Duration, most: Duration) -> Duration {
        self.0 = scramble(self.0);
        least + most.saturating_sub(least) * (self.0 % 1024) as u32 / 1024
    }
}

/// One step of SplitMix64.
pub(crate) fn scramble(seed: u64) -> u64 {
    let x = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
