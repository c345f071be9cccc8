//! Which topics must exist, and which must not.

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::Catalog;
use weir_types::{Incarnation, Timestamp, TopicId};

#[derive(Default)]
pub struct Topics {
    ever: BTreeSet<TopicId>,
    live: BTreeSet<TopicId>,
    deleted: BTreeSet<TopicId>,
    /// Somebody has asked for their deletion, in whatever era.
    doomed: BTreeSet<TopicId>,
    /// Those that can be brought back, when their deletion was asked for, and which catalog had them.
    kept: BTreeMap<TopicId, (Timestamp, Incarnation)>,
}

impl Topics {
    /// `is_promised` is false if a restore has come between the request and its reply.
    pub fn created(&mut self, id: TopicId, is_promised: bool) {
        assert!(self.ever.insert(id), "P3: topic id {id} was given out twice");
        self.live.extend(is_promised.then_some(id));
    }

    pub fn may_be_deleted(&mut self, id: TopicId) {
        self.live.remove(&id);
        self.doomed.insert(id);
    }

    pub fn is_doomed(&self, id: TopicId) -> bool {
        self.doomed.contains(&id)
    }

    pub fn deleted(&mut self, id: TopicId) {
        self.deleted.insert(id);
    }

    pub fn kept_from(&mut self, id: TopicId, asked_at: Timestamp, by: Incarnation) {
        self.kept.insert(id, (asked_at, by));
    }

    pub fn may_be_purged(&mut self, id: TopicId) {
        self.kept.remove(&id);
    }

    /// Only those that were deleted before `expired` may be purged.
    pub(super) fn check_purges(&mut self, catalog: &Catalog, expired: Timestamp) {
        self.kept.retain(|_, (asked_at, by)| *asked_at > expired && *by == catalog.incarnation());
        for &id in self.kept.keys().filter(|&&id| id < catalog.next_topic_id()) {
            assert!(catalog.stored_topic(id).is_some(), "P1: topic {id} was purged too soon");
        }
    }

    pub fn check(&self, catalog: &Catalog) {
        for &id in &self.live {
            assert!(catalog.topic_by_id(id).is_some(), "P1: topic {id} was created, and is gone");
        }
        for &id in &self.deleted {
            assert!(catalog.topic_by_id(id).is_none(), "P1: topic {id} was deleted, and is back");
        }
    }

    pub(super) fn lose_unarchived(&mut self) {
        self.live.clear();
        self.deleted.clear();
        self.kept.clear();
    }
}
