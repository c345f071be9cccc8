//! A copy of what only the machines know, for another thread to make figures from.
//!
//! Taking one holds up acknowledgements, so it does no sums: groups are shared, not copied.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_group::Groups;
use weir_log::Space;
use weir_types::ShardId;

use crate::NodeMetrics;

#[derive(Default)]
pub struct Sample {
    pub metrics: NodeMetrics,
    pub space: Space,
    pub led: Vec<LedShard>,
}

pub struct LedShard {
    pub id: ShardId,
    /// The bytes of records that its log would still take.
    pub room: u64,
    pub groups: Groups,
    pub producers: ProducerTableSize,
    /// `None` if it has nothing to do with any.
    pub transactions: Option<TransactionReport>,
}

#[derive(Clone, Debug, Default)]
pub struct TransactionReport {
    /// These four are of those that it coordinates.
    pub ids: u64,
    /// How near the fullest user is to being refused new ids.
    pub percent_of_limit: u32,
    pub open: u64,
    pub ending: u64,
    /// The id of the oldest transaction that it coordinates or that holds its readers back, and its least age.
    pub oldest: Option<(String, Duration)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProducerTableSize {
    pub rows: usize,
    pub most_rows: usize,
    pub bytes: u64,
}

impl Sample {
    pub fn of_node(metrics: &NodeMetrics, space: Space) -> Self {
        Self { metrics: metrics.clone(), space, ..Self::default() }
    }

    /// The node's sample becomes the broker's once every shard's has been added.
    pub fn add_shard(&mut self, shard: Self) {
        self.metrics.add(shard.metrics);
        self.led.extend(shard.led);
    }
}
