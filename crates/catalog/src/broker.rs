//! What the cluster knows about a broker, and how one joins.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_records::{BrokerId, ShardId};

use crate::apply::Accepted;
use crate::{Catalog, Rejection, placement};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokerInfo {
    /// What clients are told to connect to.
    pub kafka: Address,
    pub peer: String,
    pub admin: String,
    pub rack: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub host: String,
    pub port: u16,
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
        if self.brokers.get(&broker) == Some(&info) {
            return Ok(Accepted::Unchanged);
        }
        Arc::make_mut(&mut self.brokers).insert(broker, info);
        // Later on the planner chooses, since it knows who is up.
        if self.shards.is_empty() {
            Arc::make_mut(&mut self.roles).voters = placement::voters(&self.brokers);
        }
        if self.shards.is_empty() && self.brokers.len() >= self.founding.brokers.into() {
            let (shards, replicas) = (self.progress.len(), self.founding.replicas.into());
            for (shard, replicas) in
                (0..=u16::MAX).zip(placement::place(&self.brokers, [], shards, replicas))
            {
                self.sow(ShardId(shard), replicas);
            }
        }
        Ok(Accepted::DONE)
    }

    pub(crate) fn check_registered(&self, brokers: &BTreeSet<BrokerId>) -> Result<(), Rejection> {
        let stranger = brokers.iter().find(|broker| !self.brokers.contains_key(broker));
        stranger.map_or(Ok(()), |&broker| Err(Rejection::UnknownBroker(broker)))
    }
}
