//! A cluster has a single broker, or three and more.
//!
//! Invariant: only a new generation changes which of the two it is. So a single broker's disk never
//! has a peer, and in a larger cluster every log can get the three voters that a client's write needs.

use std::sync::Arc;

use weir_types::{BootId, BrokerId};

use crate::catalog::ArchiveEnd;
use crate::disaster::revival::VERSIONS_SKIPPED;
use crate::{Catalog, Command, REPLICAS, Rejection};

/// For a cluster that is founded or restored.
pub fn check_broker_count(brokers: u16) -> Result<(), String> {
    match brokers == 1 || usize::from(brokers) >= REPLICAS {
        true => Ok(()),
        false => Err(format!(
            "a cluster cannot have {brokers} brokers; give --brokers 1, or {REPLICAS} or more"
        )),
    }
}

impl Catalog {
    pub fn is_single(&self) -> bool {
        self.founding.brokers == 1
    }

    /// How many voters a log must have before it takes a client's write.
    pub fn voters_needed(&self) -> usize {
        if self.is_single() { 1 } else { REPLICAS }
    }

    /// Fails if the command would give a single broker a peer, or leave a larger cluster too small.
    pub fn check_size_after(&self, command: &Command) -> Result<(), Rejection> {
        let is_second =
            |it| self.is_single() && !self.brokers.is_empty() && !self.brokers.contains_key(it);
        match command {
            Command::Register { broker, .. } | Command::Undrain(broker) if is_second(broker) => {
                Err(Rejection::SingleBroker(*broker))
            }
            Command::Drain(broker) if self.staying().any(|it| it == *broker) => {
                match self.staying().count() - 1 {
                    REPLICAS.. => Ok(()),
                    staying => Err(Rejection::TooFewBrokers { staying, needed: REPLICAS }),
                }
            }
            _ => Ok(()),
        }
    }

    /// The brokers that are not draining.
    pub(crate) fn staying(&self) -> impl Iterator<Item = BrokerId> {
        self.brokers.keys().copied().filter(|&it| !self.is_draining(it))
    }

    /// Turns a single broker's wholly archived catalog into that of a cluster of `brokers`, whose claim
    /// has the next segment. The shards keep their logs, so no offset, epoch or id is skipped.
    pub(crate) fn grow(&mut self, brokers: u16, by: BootId) {
        // The archive lacks the versions that `Archived` took, and the shards have logged those.
        let (claim, version) = (self.archive.next_segment, self.archive.through + VERSIONS_SKIPPED);
        self.archive = ArchiveEnd { next_segment: claim.next(), through: version, claim };
        (self.version, self.assignments_version) = (version, version);
        self.forget_changes_but_of_access(version);
        (self.generation, self.restored_by) = (self.generation.next(), Some(by));
        self.founding.brokers = brokers;
        let roles = Arc::make_mut(&mut self.roles);
        roles.grown_at = Some(version);
        roles.began_by_growing = true;
    }
}
