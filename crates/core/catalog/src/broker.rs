//! What the cluster knows about a broker.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use weir_types::{BrokerId, ClusterVersion};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BrokerInfo {
    /// Its release and commit, for the operator.
    pub build: String,
    /// The newest cluster version that its build can take part in.
    pub knows: ClusterVersion,
    /// What clients are told to connect to.
    pub kafka: Address,
    /// Likewise for the clients of its other listeners, by their names.
    pub listeners: BTreeMap<String, Address>,
    pub peer: String,
    pub admin: String,
    pub rack: Option<String>,
    /// So that a leader knows the quota of a voter that it has never heard from.
    pub log_capacity: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Default for BrokerInfo {
    fn default() -> Self {
        let (build, kafka, listeners, peer, admin, rack, log_capacity) = Default::default();
        Self {
            build,
            knows: ClusterVersion::NEWEST,
            kafka,
            listeners,
            peer,
            admin,
            rack,
            log_capacity,
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.host.contains(':') {
            write!(f, "[{}]:{}", self.host, self.port)
        } else {
            write!(f, "{}:{}", self.host, self.port)
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Roles {
    pub voters: BTreeSet<BrokerId>,
    pub draining: BTreeSet<BrokerId>,
    /// Their addresses are kept, so that a drain can be undone even now.
    pub retired: BTreeMap<BrokerId, BrokerInfo>,
    /// The last command that added a broker to a cluster that [may rest on
    /// one](crate::Catalog::may_rest_on_one_broker).
    pub grown_at: Option<weir_types::CatalogVersion>,
    /// This generation began with a single broker's growth, and not with a restore. Since cluster version 6.
    pub began_by_growing: bool,
    pub fork_evidence: ForkEvidence,
}

/// What the previous release reads from the catalog to tell a fork from its cluster.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ForkEvidence {
    /// From the last [`crate::Command::GrowsIn`].
    pub grown_in: Option<weir_types::BootId>,
    /// The last command that retired a broker.
    pub shrunk_at: Option<weir_types::CatalogVersion>,
}
