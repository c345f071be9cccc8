//! Who was in a group, and what each was assigned, when it was last stable.
//!
//! Invariant: no member learns its assignment before the roster that holds it is in the log. So a
//! new coordinator knows everyone who can own a partition, and need not rebalance to find out.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{GroupGeneration, Protocol};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(crate) terms: Terms,
    pub(crate) members: BTreeMap<String, Profile>,
}

/// What all members of one generation agree on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub generation: GroupGeneration,
    pub protocol_type: String,
    pub protocol: String,
    pub leader: String,
}

/// The part of a member that outlives a coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub instance: Option<String>,
    pub client_id: String,
    pub client_host: String,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    pub protocols: Vec<Protocol>,
    pub assignment: Bytes,
}

impl Roster {
    /// Roughly the bytes that it takes in memory, and the same on every replica.
    pub(crate) fn weight(&self) -> usize {
        let members = self.members.iter().map(|(id, profile)| id.len() + profile.weight());
        self.terms.weight() + members.sum::<usize>()
    }
}

impl Terms {
    pub fn weight(&self) -> usize {
        self.protocol_type.len() + self.protocol.len() + self.leader.len()
    }
}

impl Profile {
    pub fn weight(&self) -> usize {
        let protocols = self.protocols.iter().map(|p| 64 + p.name.len() + p.metadata.len());
        256 + self.instance.as_ref().map_or(0, String::len)
            + self.client_id.len()
            + self.client_host.len()
            + self.assignment.len()
            + protocols.sum::<usize>()
    }

    pub fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|p| p.name == protocol).map(|p| &p.metadata)
    }
}
