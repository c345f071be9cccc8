//! The second fence of I12: a voter is heard only from the disk that is registered for it.
//!
//! `boots` shuts out what a dead process said. This shuts out a disk that was replaced and is still,
//! or again, running. The registry spreads as a crash vector does (Michael et al., DISC 2017): it
//! rides on every message to a peer that has not shown that it has the same.
//!
//! Invariant: whoever hears a message knows every registration that its sender knew. Any majority
//! has a member that stored a rejoined voter's registration, so no majority counts its old disk.

use std::collections::BTreeMap;

use weir_log::{DiskId, OwnDisk, Registration, Registry};
use weir_types::{BootId, BrokerId};

use crate::message::Credentials;
use crate::random::scramble;

pub(crate) struct Disks {
    me: BrokerId,
    own: OwnDisk,
    registry: Registry,
    digest: u64,
    /// The digest of the registry that each peer last showed, and in which boot.
    shown: BTreeMap<BrokerId, (BootId, u64)>,
}

impl Disks {
    pub(super) fn new(me: BrokerId, own: OwnDisk, registry: Registry) -> Self {
        let mut disks =
            Self { me, own, digest: digest(&registry), registry, shown: BTreeMap::new() };
        disks.set_own(own);
        disks
    }

    pub fn own(&self) -> DiskId {
        self.own.id
    }

    pub fn registration(&self, broker: BrokerId) -> Registration {
        self.registry.of(broker)
    }

    /// A learner's disk is not, until it is promoted.
    pub fn is_registered(&self) -> bool {
        self.registration(self.me).disk == self.own.id
    }

    /// Another disk has been registered for this broker since this one got its id.
    pub fn is_superseded(&self) -> bool {
        !self.is_registered() && self.registration(self.me) > self.own.since
    }

    /// What a message to this boot of the peer must carry.
    pub(super) fn credentials(&self, to: BrokerId, boot_id: Option<BootId>) -> Credentials {
        let has_it =
            boot_id.is_some_and(|boot_id| self.shown.get(&to) == Some(&(boot_id, self.digest)));
        let registry = (!has_it).then(|| self.registry.clone());
        Credentials { disk: self.own.id, digest: self.digest, registry }
    }

    pub(super) fn note_shown(&mut self, peer: BrokerId, boot_id: BootId, digest: u64) {
        self.shown.insert(peer, (boot_id, digest));
    }

    /// Returns whether it was news.
    pub(super) fn raise(&mut self, broker: BrokerId, registration: Registration) -> bool {
        let is_news = self.registry.raise(broker, registration);
        if is_news {
            self.digest = digest(&self.registry);
        }
        is_news
    }

    pub(super) fn set_own(&mut self, own: OwnDisk) {
        self.own = own;
        self.raise(self.me, own.since);
    }
}

fn digest(registry: &Registry) -> u64 {
    registry.iter().fold(0, |digest, (broker, Registration { term, count, disk })| {
        let words = [broker.0.into(), term.0, count.into(), disk.0.into()];
        words.into_iter().fold(digest, |digest, word: u64| scramble(digest ^ word))
    })
}
