//! How a broker joins, who votes in the catalog's own log, and who is on the way out of the cluster.
//!
//! Invariant: a broker is retired only once nothing is placed on it. A retired broker that still
//! runs cannot register again by itself, or a drain would never end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_types::{BrokerId, CatalogVersion};

use crate::command::Accepted;
use crate::{BrokerInfo, Catalog, Rejection, placement};

impl Catalog {
    /// Who should vote in the catalog's own log; every other broker is a learner. Empty until a
    /// broker has registered.
    pub fn voters(&self) -> BTreeSet<BrokerId> {
        self.roles.voters.clone()
    }

    /// How many voters suit the brokers that stay, and their racks. Were those that drain counted,
    /// a draining voter could wait for a spare that there is not.
    pub fn voters_wanted(&self) -> usize {
        let mut staying = (*self.brokers).clone();
        staying.retain(|&broker, _| !self.is_draining(broker));
        placement::voters_for(&staying).min(staying.len())
    }

    pub fn is_draining(&self, broker: BrokerId) -> bool {
        self.roles.draining.contains(&broker)
    }

    /// It was drained, and is no longer one of the cluster's brokers.
    pub fn is_retired(&self, broker: BrokerId) -> bool {
        self.roles.retired.contains_key(&broker)
    }

    pub fn has_heard_of(&self, broker: BrokerId) -> bool {
        self.brokers.contains_key(&broker) || self.is_retired(broker)
    }

    /// It began with one broker, or was revived, perhaps on one.
    pub fn may_rest_on_one_broker(&self) -> bool {
        // A restored cluster archives nothing until its first brokers are in, and its shards placed.
        let is_revived = self.incarnation() > weir_types::Incarnation(0) && !self.shards.is_empty();
        self.founding.brokers == 1 || self.roles.grown_at.is_some() || is_revived
    }

    /// How many brokers the catalog's sole voter must hear, itself included, unless it has a proof.
    pub fn brokers_to_start(&self) -> usize {
        match self.shards.is_empty() {
            true => self.founding.brokers.into(),
            false => self.brokers.len(),
        }
    }

    fn add_broker(&mut self, broker: BrokerId, info: BrokerInfo, version: CatalogVersion) {
        let is_new = Arc::make_mut(&mut self.brokers).insert(broker, info).is_none();
        if is_new && self.brokers.len() > 1 && self.may_rest_on_one_broker() {
            Arc::make_mut(&mut self.roles).grown_at = Some(version);
        }
    }

    /// A cluster that may rest on one broker has a new one, and the archive does not know that yet.
    pub fn is_growth_unarchived(&self) -> bool {
        self.roles.grown_at.is_some_and(|at| at > self.archive.through)
    }

    pub fn retired(&self) -> &BTreeMap<BrokerId, BrokerInfo> {
        &self.roles.retired
    }

    /// It should have a replica of some shard, or a vote in the catalog.
    pub fn relies_on(&self, broker: BrokerId) -> bool {
        self.roles.voters.contains(&broker)
            || self.shards.values().any(|info| info.replicas.contains(&broker))
    }

    pub(crate) fn choose_voters(
        &mut self,
        voters: BTreeSet<BrokerId>,
    ) -> Result<Accepted, Rejection> {
        self.check_registered(&voters)?;
        if voters.is_empty() {
            return Err(Rejection::BadReplicas);
        }
        if voters == self.roles.voters {
            return Ok(Accepted::Unchanged);
        }
        Arc::make_mut(&mut self.roles).voters = voters;
        Ok(Accepted::DONE)
    }

    pub(crate) fn drain(&mut self, broker: BrokerId) -> Result<Accepted, Rejection> {
        if self.is_draining(broker) || self.is_retired(broker) {
            return Ok(Accepted::Unchanged);
        }
        self.check_placed()?;
        self.check_registered(&[broker].into())?;
        let staying = self.staying().filter(|&it| it != broker).count();
        let needed = self.shards.values().map(|info| info.replicas.len()).max().unwrap_or(1);
        if staying < needed {
            return Err(Rejection::TooFewBrokers { staying, needed });
        }
        Arc::make_mut(&mut self.roles).draining.insert(broker);
        Ok(Accepted::DONE)
    }

    pub(crate) fn undrain(
        &mut self,
        broker: BrokerId,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        if !self.is_draining(broker) && !self.is_retired(broker) {
            return self.check_registered(&[broker].into()).map(|()| Accepted::Unchanged);
        }
        let roles = Arc::make_mut(&mut self.roles);
        roles.draining.remove(&broker);
        if let Some(info) = roles.retired.remove(&broker) {
            self.add_broker(broker, info, version);
        }
        Ok(Accepted::DONE)
    }

    pub(crate) fn retire(&mut self, broker: BrokerId) -> Result<Accepted, Rejection> {
        if !self.is_draining(broker) || self.relies_on(broker) {
            return Err(Rejection::NotDrained(broker));
        }
        let roles = Arc::make_mut(&mut self.roles);
        roles.draining.remove(&broker);
        roles.retired.extend(Arc::make_mut(&mut self.brokers).remove_entry(&broker));
        Ok(Accepted::DONE)
    }

    /// The brokers that may be given new shards: those of `among`, or all if that is empty.
    pub(crate) fn candidates(
        &self,
        among: &BTreeSet<BrokerId>,
    ) -> Result<BTreeMap<BrokerId, BrokerInfo>, Rejection> {
        self.check_registered(among)?;
        let mut candidates = (*self.brokers).clone();
        candidates.retain(|broker, _| among.is_empty() || among.contains(broker));
        Ok(candidates)
    }
}

impl Catalog {
    pub(crate) fn register(
        &mut self,
        broker: BrokerId,
        info: BrokerInfo,
        version: CatalogVersion,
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
        self.add_broker(broker, info, version);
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
