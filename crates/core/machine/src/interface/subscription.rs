//! How a fetch session leaves its quiet partitions with their shards, so that its fetches need not name them.
//!
//! Invariant: a fetch with subscriptions hears all that it would hear if it named every partition in them. If
//! a shard cannot promise that, the reply is a plain `Reply::Fetched`, and the session names them all again.

use std::any::Any;
use std::sync::Arc;

use weir_types::{Offset, PartitionId, ShardId};

use crate::FetchPartition;

/// Some quiet partitions of one session on one shard. It lists only what has changed since its last epoch.
#[derive(Clone, Debug)]
pub struct Subscription {
    /// Its identity. The shard forgets the subscription once nobody holds this.
    pub token: Arc<()>,
    /// Counts the subscription's memory against its user. The shard holds it until it has freed that memory.
    pub charge: Option<Arc<dyn Any + Send + Sync>>,
    pub shard: ShardId,
    /// Counts from 1. A shard applies each epoch's changes once, and only if it has had all the earlier ones.
    pub epoch: u64,
    /// These are applied first.
    pub removed: Vec<PartitionId>,
    /// One that is there already has been moved by its consumer.
    pub added: Vec<QuietPartition>,
}

/// A partition with no open transaction, whose consumer is at its end.
#[derive(Clone, Copy, Debug)]
pub struct QuietPartition {
    pub wanted: FetchPartition,
    /// The log start that the consumer knows.
    pub start: Offset,
    /// What a reply calls it.
    pub place: usize,
}

impl Subscription {
    /// The most that a shard keeps for a subscription, and for each of its partitions.
    pub const BYTES: usize = 1024;
    pub const PARTITION_BYTES: usize = 256;

    pub fn new(shard: ShardId) -> Self {
        Self {
            token: Arc::new(()),
            charge: None,
            shard,
            epoch: 1,
            removed: Vec::new(),
            added: Vec::new(),
        }
    }

    /// The shard has answered with this epoch's changes applied.
    pub fn advance(&mut self) {
        self.epoch += 1;
        (self.removed, self.added) = Default::default();
    }
}
