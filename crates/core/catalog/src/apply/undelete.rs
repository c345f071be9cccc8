//! Deleted topics, which can be brought back until they are purged.
//!
//! A deleted topic loses only its name, and its shards refuse clients. They go on sealing it, and a
//! disaster makes holes in it as in any other. So bringing it back copies nothing.
//!
//! Invariants: a deleted topic counts toward no limit of the live ones. Unless somebody asks, it is
//! purged only when most clocks agree that its time is up, or when too many are kept. The id
//! that clients see has one name for life.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use weir_types::{CatalogVersion, Timestamp, TopicId};

use crate::backlog::{ORDINARY_BYTES, Reveals};
use crate::command::Accepted;
use crate::limits::TopicLimits;
use crate::{Catalog, Command, Lifecycle, Outcome, Rejection, Topic, TopicDeletion};

const PURGES_AT_ONCE: usize = 64;
/// Deleted topics are in checkpoints and assignments, so a smaller log keeps fewer, in proportion.
const LOG_THAT_KEEPS_MOST: u64 = 256 << 20;

impl Catalog {
    /// Those that can be brought back, in the order of their deletion.
    pub fn deleted_topics(&self) -> impl DoubleEndedIterator<Item = (TopicDeletion, &Topic)> {
        let topic = |id| self.topics.get(id).expect("a deletion goes with its topic");
        self.topics.deletions().into_iter().map(move |&it| (it, topic(it.topic)))
    }

    /// When a topic was last brought back. An older copy of the catalog may know it by another name.
    pub fn last_undeletion(&self) -> CatalogVersion {
        self.topics.last_undeletion
    }

    /// The leader's command that gives the newest deletions their time, if any lacks it.
    pub fn deletions_to_date(&self, now: Timestamp) -> Option<Command> {
        let is_due = self.deleted_topics().any(|(_, it)| it.lifecycle.deleted_at().is_none());
        (is_due && self.takes_chores())
            .then_some(Command::DateDeletions { through: self.version, at: now })
    }

    /// The leader's next purges of the topics that were deleted before `expired`.
    pub fn topics_to_purge(&self, expired: Option<Timestamp>) -> Vec<Command> {
        if !self.takes_chores() || self.revival.is_some() || self.holds_expiry() {
            return Vec::new();
        }
        let is_expired =
            |it: &Topic| it.lifecycle.deleted_at().is_some_and(|at| Some(at) <= expired);
        let old = self.deleted_topics().filter(|(_, it)| is_expired(it)).map(|(it, _)| it);
        let old = old.filter(|it| self.topics.used_names.awaited.get(it).is_none());
        old.take(PURGES_AT_ONCE).map(Command::PurgeTopic).collect()
    }

    /// A restored cluster's operator may still want a topic whose time ran out during the outage.
    fn takes_chores(&self) -> bool {
        self.is_writable()
            && self.backlog.bytes_of_commands(self.cluster_version)
                < ORDINARY_BYTES - ORDINARY_BYTES / 64
    }

    /// The oldest of whoever has deleted most, so that one user's churn costs the others nothing.
    fn excess_of_deleted_topics(&self) -> Vec<TopicId> {
        let logs = self.brokers.values().map(|it| it.log_capacity).filter(|&it| it > 0);
        let log = logs.fold(LOG_THAT_KEEPS_MOST, u64::min);
        let most = FULL * log / LOG_THAT_KEEPS_MOST;
        let (mut topics, mut partitions) = self.topics.deleted_counts();
        if fullness(topics, partitions) <= most {
            return Vec::new();
        }
        let mut by_user = BTreeMap::<&str, (VecDeque<&Topic>, usize)>::new();
        // A lost catalog may have brought the earlier ones back.
        let certain = self.deleted_topics().filter(|(it, _)| Some(it.version) > self.revived_at());
        for (_, topic) in certain {
            let Lifecycle::Deleted { by, .. } = &topic.lifecycle else { continue };
            let (own, own_partitions) = by_user.entry(by).or_default();
            own.push_back(topic);
            *own_partitions += topic.shards.len();
        }
        let mut excess = Vec::new();
        while fullness(topics, partitions) > most
            && let Some((own, own_partitions)) =
                by_user.values_mut().max_by_key(|(own, it)| fullness(own.len(), *it))
            && let Some(oldest) = own.pop_front()
        {
            *own_partitions -= oldest.shards.len();
            (topics, partitions) = (topics - 1, partitions - oldest.shards.len());
            excess.push(oldest.id);
        }
        excess
    }

    pub(crate) fn delete_topic(&mut self, id: TopicId, version: CatalogVersion) -> Accepted {
        if self.topic_by_id(id).is_none() {
            return Accepted::Unchanged;
        }
        let purged = self.excess_of_deleted_topics();
        purged.iter().for_each(|&old| self.remove_topic(old, version));
        self.mark_deleted(id, Lifecycle::deleted(version), version);
        Accepted::Changed(Outcome::Done, Reveals::Deletion { id, purged })
    }

    pub(crate) fn mark_deleted(
        &mut self,
        id: TopicId,
        deleted: Lifecycle,
        version: CatalogVersion,
    ) {
        self.hold_back_name(id, version);
        Arc::make_mut(&mut self.topics).change(id, |topic| {
            topic.sole_holder_since = topic.is_live().then(|| topic.named_at());
            topic.lifecycle = deleted;
        });
        // One that was handed over has its producers nowhere else, and so still arrives.
        self.forget_moves(|catalog, it| {
            let moving = &catalog.moves[&it];
            it.topic == id && moving.producers.is_none() && moving.doubted_since().is_none()
        });
        self.note_used_name(id, version);
        self.assignments_version = version;
    }

    /// For good, whether it is live or deleted.
    pub(crate) fn remove_topic(&mut self, id: TopicId, version: CatalogVersion) {
        self.hold_back_name(id, version);
        match self.topic_by_id(id) {
            Some(_) => self.note_used_name(id, version),
            None => self.assume_ends(|it| it.topic == id),
        }
        self.remember_places(id);
        Arc::make_mut(&mut self.topics).remove(id);
        self.forget_moves(|_, partition| partition.topic == id);
        self.forget_prefixes(id);
        self.note_deletion(id);
        self.assignments_version = version;
    }

    /// If the command of this version has deleted a topic, it was at this user's request.
    pub(crate) fn note_deleter(&mut self, user: &str, version: CatalogVersion) {
        let last = self.topics.deletions().into_iter().next_back().copied();
        if let Some(last) = last.filter(|it| it.version == version)
            && let Some(topic) = Arc::make_mut(&mut self.topics).get_mut(last.topic)
        {
            topic.lifecycle = Lifecycle::Deleted { version, by: user.to_owned(), at: None };
        }
    }

    pub(crate) fn date_deletions(&mut self, through: CatalogVersion, time: Timestamp) -> Accepted {
        let undated = self.deleted_topics().filter(|(deletion, topic)| {
            deletion.version <= through && topic.lifecycle.deleted_at().is_none()
        });
        let undated = Vec::from_iter(undated.map(|(_, topic)| topic.id));
        for &id in &undated {
            if let Some(Topic { lifecycle: Lifecycle::Deleted { at, .. }, .. }) =
                Arc::make_mut(&mut self.topics).get_mut(id)
            {
                *at = Some(time);
            }
        }
        if undated.is_empty() { Accepted::Unchanged } else { Accepted::DONE }
    }

    pub(crate) fn undelete_topic(
        &mut self,
        deletion: TopicDeletion,
        name: &str,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let topic = self.still_deleted(deletion)?;
        self.topics.check_new(
            name,
            topic.shards.len() as u32,
            TopicLimits::at(self.cluster_version),
        )?;
        // Version 4 allowed such twins, and one of those must be able to rejoin the other.
        let is_renamed = topic.name != name;
        if is_renamed || topic.has_later_twin {
            self.topics.check_no_collision(name)?;
        }
        self.check_name_is_free(name)?;
        // So a coordinator that takes a topic for live knows that it has no other name.
        self.check_name_is_free(&topic.name)?;
        self.mark_undeleted(deletion.topic, name, version, version);
        if is_renamed {
            Arc::make_mut(&mut self.topics).note_twin(name);
        }
        Ok(Accepted::Changed(Outcome::Done, Reveals::Topic(deletion.topic)))
    }

    /// `since` is older than `version` if a shard gives the undeletion back to a revived catalog.
    pub(crate) fn mark_undeleted(
        &mut self,
        id: TopicId,
        name: &str,
        since: CatalogVersion,
        version: CatalogVersion,
    ) {
        if self.cluster_version.remembers_places_of_renamed_topics()
            && self.topics.get(id).is_some_and(|it| it.name != name)
        {
            self.remember_places(id);
        }
        let topics = Arc::make_mut(&mut self.topics);
        let as_new_as = topics.take_id();
        topics.change(id, |topic| {
            if topic.name != name {
                (topic.renamed_at, topic.sole_holder_since) = (Some(as_new_as), None);
            }
            (topic.name, topic.has_later_twin) = (name.to_owned(), false);
            topic.lifecycle = Lifecycle::Undeleted { version: since, as_new_as };
        });
        (topics.last_undeletion, self.assignments_version) = (version, version);
    }

    pub(crate) fn purge_topic(
        &mut self,
        deletion: TopicDeletion,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        self.still_deleted(deletion)?;
        self.remove_topic(deletion.topic, version);
        Ok(Accepted::Changed(Outcome::Done, Reveals::Topic(deletion.topic)))
    }

    pub(crate) fn still_deleted(&self, deletion: TopicDeletion) -> Result<&Topic, Rejection> {
        // The lost catalog may have brought it back, or purged it.
        if self.revival.is_some() {
            return Err(Rejection::AwaitsShards);
        }
        let topic = self.topics.get(deletion.topic);
        topic.filter(|it| it.deletion() == Some(deletion)).ok_or(Rejection::UnknownDeletion)
    }
}

const KEPT_TOPICS: u64 = 10_000;
const KEPT_PARTITIONS: u64 = 200_000;
const FULL: u64 = KEPT_TOPICS * KEPT_PARTITIONS;

/// [`FULL`] at either limit.
fn fullness(topics: usize, partitions: usize) -> u64 {
    (topics as u64 * KEPT_PARTITIONS).max(partitions as u64 * KEPT_TOPICS)
}
