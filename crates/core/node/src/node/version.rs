//! The cluster version as this broker knows it (docs/upgrades.md).
//!
//! A shard's entries can reach a broker before its copy of the catalog says that the version rose.
//! So every message carries its sender's version, which spreads as Raft's term does.
//!
//! Invariant: no machine acts on a message of a version that this build does not know. The node stops
//! when it hears of one, and the shards when they see its next view.

use std::sync::Arc;
use std::time::Duration;

use weir_catalog::Command;
use weir_machine::interface::shard_event::Purpose;
use weir_types::{BrokerId, ClusterVersion, Moment};

use super::Node;

const REPEAT_UPGRADE_EVERY: Duration = Duration::from_secs(1);

impl Node {
    /// A version that is too new stops this broker, and a stray process on the peer port must not be
    /// able to. One that has not caught up may know none of the cluster's brokers, and believes anybody.
    pub(super) fn believes_version(&self, from: BrokerId, version: ClusterVersion) -> bool {
        version <= self.config.info.knows
            || !self.disk.has_caught_up()
            || self.copy.catalog.brokers().contains_key(&from)
    }

    pub(super) fn has_heard_of_a_cluster(&self) -> bool {
        self.out.version != ClusterVersion::NONE
    }

    /// A peer with an old disk may not know of its cluster's last upgrades. Only a broker that knows
    /// no better takes its version for the cluster's.
    pub(super) fn hear_from_version(&mut self, from: BrokerId, version: ClusterVersion) -> bool {
        self.believes_version(from, version) && self.hear_of_version(version.max(self.out.version))
    }

    /// Returns whether this build can take part in a cluster of that version.
    pub(super) fn hear_of_version(&mut self, version: ClusterVersion) -> bool {
        if version > self.config.info.knows || version.check_runs().is_err() {
            self.too_old_for = Some(version);
            self.out.outbox.view = Some(Arc::new(self.view()));
            return false;
        }
        if version > self.out.version {
            tracing::info!(%version, "writes the formats of this cluster version from now on");
            self.out.raise_version(version);
        }
        true
    }

    /// A revival can lose an upgrade that was not archived, though the shards have acted on it. An
    /// older build would then take the bucket for one that it can restore.
    pub(super) fn repeat_lost_upgrade(&mut self, now: Moment) {
        let to = self.out.version;
        let is_lost = self.copy.leading.is_some() && self.copy.catalog.cluster_version() < to;
        if is_lost && now >= self.chores.upgrade_at {
            self.chores.upgrade_at = now + REPEAT_UPGRADE_EVERY;
            self.copy.proposals.propose(now, Command::Upgrade { to }, Purpose::Unwatched);
        }
    }
}
