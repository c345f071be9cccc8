//! Which replica a consumer in some rack should read from (KIP-392), as far as a view can tell.
//!
//! The leader that sends a reader away and the follower that receives it go by the same rule, so a
//! reader is passed back and forth only while their views differ.

use weir_types::{BrokerId, ShardId};

use crate::{BucketStanding, View};

impl View {
    pub fn rack(&self, broker: BrokerId) -> Option<&str> {
        self.catalog.brokers().get(&broker)?.rack.as_deref()
    }

    /// A follower in this rack that is in sync and fit to serve, unless the leader is there itself.
    pub fn read_replica(&self, shard: ShardId, rack: &str) -> Option<BrokerId> {
        let is_in_rack = |broker| self.rack(broker) == Some(rack);
        let log = self.shard(shard).filter(|log| log.leader.is_some_and(|it| !is_in_rack(it)))?;
        // One that is being moved away is about to lose the log.
        let staying = log.in_sync.iter().filter(|it| self.replicas(shard).contains(it));
        staying.copied().find(|&it| is_in_rack(it) && self.may_serve_as_follower(it))
    }

    /// Whether this broker's followers may have readers. Each still decides for its own shard.
    pub fn may_serve_as_follower(&self, broker: BrokerId) -> bool {
        let Some(report) = self.brokers.get(&broker) else { return false };
        // Its catalog would lack new topics and sealed ranges, unless nobody has any newer.
        let is_left_out =
            !report.reaches_catalog && self.brokers.values().any(|other| other.reaches_catalog);
        let has_lost_the_bucket = !report.bucket.is_in_reach
            && self.brokers.values().any(|other| other.bucket.is_in_reach);
        report.ready
            && !has_lost_the_bucket
            && !self.health.limps(broker)
            && report.bucket.standing != BucketStanding::Wrong
            && !is_left_out
    }
}
