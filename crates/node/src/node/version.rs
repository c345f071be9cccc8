//! The cluster version as this broker knows it (docs/upgrades.md).
//!
//! A shard's entries can reach a broker before its copy of the catalog says that the version rose.
//! So every message carries its sender's version, which spreads as Raft's term does.
//!
//! Invariant: the disk records a version before it holds anything of that version, and a message
//! of a version that this build does not know changes nothing.

use weir_log::Change;
use weir_records::{ClusterVersion, LogId};

use super::Node;

impl Node {
    /// Returns whether this build can take part in a cluster of that version.
    pub(super) fn hear_of_version(&mut self, version: ClusterVersion) -> bool {
        if version > self.config.info.knows {
            self.too_old_for = Some(version);
            self.directory.has_news = true;
            return false;
        }
        if version > self.out.version {
            tracing::info!(%version, "writes the formats of this cluster version from now on");
            self.out.version = version;
            self.out.write(LogId::Catalog, Change::Upgrade(version));
        }
        true
    }
}
