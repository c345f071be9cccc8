//! What clients and operators have lately changed, so that a late command can be told from a new one.
//!
//! Invariant: it may call a subject changed that was not, but never the other way round.

use std::collections::VecDeque;

use twox_hash::XxHash64;
use weir_types::{BrokerId, CatalogVersion, PartitionId};

/// Far more than are made while one command is on its way (I5).
const REMEMBERED: usize = 4096;

/// Something that a command can change, by a hash of its name. Two that collide only cause a retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject(pub(crate) u64);

impl Subject {
    /// Which topic has this name, if any.
    pub(crate) fn topic(name: &str) -> Self {
        Self::of(1, name.as_bytes())
    }

    pub(crate) fn settings(topic: &str) -> Self {
        Self::of(2, topic.as_bytes())
    }

    pub(crate) fn user(name: &str) -> Self {
        Self::of(3, name.as_bytes())
    }

    pub fn hash_of_user(name: &str) -> u64 {
        Self::user(name).0
    }

    /// Apart from removals, because the order of two additions does not matter.
    pub(crate) fn acls_added(user: &str) -> Self {
        Self::of(4, user.as_bytes())
    }

    pub(crate) fn acls_removed(user: &str) -> Self {
        Self::of(5, user.as_bytes())
    }

    /// Whether it is to be drained.
    pub(crate) fn role(broker: BrokerId) -> Self {
        Self::of(6, &broker.0.to_be_bytes())
    }

    pub(crate) fn placement(PartitionId { topic, index }: PartitionId) -> Self {
        Self::of(7, [topic.0.to_be_bytes(), index.to_be_bytes()].as_flattened())
    }

    /// What a user has done to its own passwords, which is no reason to spare it.
    pub(crate) fn own_password(user: &str) -> Self {
        Self::of(8, user.as_bytes())
    }

    /// A super user's removal of ACLs for `User:*`. Nobody else can remove a lockout.
    pub(crate) fn lockout_removed() -> Self {
        Self::of(9, &[])
    }

    pub(crate) fn quotas(entity: &crate::QuotaEntity) -> Self {
        Self::of(10, &weir_types::format::encode(entity))
    }

    pub(crate) fn group(name: &str) -> Self {
        Self::of(15, name.as_bytes())
    }

    pub(crate) fn acl(acl: &weir_access::Acl) -> Self {
        Self::of(45, &weir_types::format::encode(acl))
    }

    /// The hash is stored, so it is part of the format.
    fn of(kind: u64, name: &[u8]) -> Self {
        Self(XxHash64::oneshot(kind, name))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RecentChanges {
    /// Anything may have changed up to here.
    pub forgotten_through: CatalogVersion,
    /// Oldest first.
    pub changes: VecDeque<(CatalogVersion, Subject)>,
}

impl RecentChanges {
    pub fn starting_after(forgotten_through: CatalogVersion) -> Self {
        Self { forgotten_through, changes: VecDeque::new() }
    }

    pub fn any_since(&self, seen: CatalogVersion, subjects: &[Subject]) -> bool {
        let mut later = self.changes.iter().rev().take_while(|&&(version, _)| version > seen);
        !subjects.is_empty()
            && (seen < self.forgotten_through || later.any(|(_, it)| subjects.contains(it)))
    }

    pub fn push(&mut self, version: CatalogVersion, subject: Subject) {
        self.changes.push_back((version, subject));
        if self.changes.len() > REMEMBERED
            && let Some((oldest, _)) = self.changes.pop_front()
        {
            self.forgotten_through = oldest;
        }
    }
}
