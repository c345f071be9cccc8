//! What the cluster knows about a broker, and how one joins.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use weir_types::{BrokerId, ClusterVersion};

use crate::apply::Accepted;
use crate::{Catalog, Rejection, placement};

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

impl Catalog {
    pub(crate) fn register(
        &mut self,
        broker: BrokerId,
        info: BrokerInfo,
    ) -> Result<Accepted, Rejection> {
        if self.is_retired(broker) {
            return Err(Rejection::Retired(broker));
        }
        if info.knows < self.cluster_version {
            let (knows, needed) = (info.knows, self.cluster_version);
            return Err(Rejection::BrokerTooOld { broker, knows, needed });
        }
        if self.brokers.get(&broker) == Some(&info) {
            return Ok(Accepted::Unchanged);
        }
        Arc::make_mut(&mut self.brokers).insert(broker, info);
        // Once the shards are placed it is the planner that chooses, since it knows who is up.
        if self.shards.is_empty() {
            Arc::make_mut(&mut self.roles).voters = placement::voters(&self.brokers);
            if self.brokers.len() >= self.founding.brokers.into() {
                self.place_first_shards();
            }
        }
        Ok(Accepted::DONE)
    }

    pub(crate) fn check_registered(&self, brokers: &BTreeSet<BrokerId>) -> Result<(), Rejection> {
        match brokers.iter().find(|broker| !self.brokers.contains_key(broker)) {
            Some(&other) => Err(Rejection::UnknownBroker(other)),
            None => Ok(()),
        }
    }
}
