//! Keeps the offsets that are deleted, and brings them back.
//!
//! Invariants: bringing offsets back lowers none (P7). Those that a client has deleted count against
//! nobody's share, and have only the room that the live ones leave. Those that went with a topic count
//! against their owner's, and so always come back with it.

use std::cmp::Reverse;
use std::ops::Bound;

use weir_types::{CatalogVersion, PartitionId, Timestamp, TopicId};

use crate::groups::stored_group::Group;
use crate::{
    Committed, DeletedOffsets, DeletionId, GroupChange, GroupOutcome, GroupRefusal, Groups, Rules,
    Shares, limits,
};

const PURGES_AT_ONCE: usize = 256;

impl Groups {
    /// The group's offset, or the one that it will have if the partition's topic is brought back.
    pub fn position(&self, group: &str, partition: PartitionId) -> Option<&Committed> {
        let topic = Some(partition.topic);
        let aside = self.deleted.of_group(group, topic..=topic).filter_map(|it| it.get(partition));
        aside.chain(self.committed(group, partition)).max_by_key(|it| it.offset)
    }

    /// The leader's change that gives the newest deletions their time, if any lacks it.
    pub fn deletions_to_date(&self, now: Timestamp) -> Option<GroupChange> {
        let through = self.deleted.undated().next()?.id;
        Some(GroupChange::DateDeletions { through, at: now })
    }

    /// The leader's change that purges some of what was deleted before `expired`.
    pub fn deletions_to_purge(&self, expired: Timestamp) -> Option<GroupChange> {
        let kept = self.deleted.of(None, DeletionId(0));
        let old = kept.filter(|it| it.at.is_some_and(|at| at <= expired));
        let old = Vec::from_iter(old.map(|it| it.id).take(PURGES_AT_ONCE));
        (!old.is_empty()).then_some(GroupChange::Purge(old))
    }

    /// Sets aside the offsets in deleted topics, unless that is left to the leader.
    pub fn set_topics_aside(&mut self, is_deleted: impl Fn(TopicId) -> bool) {
        if self.keeps_deleted_topics {
            return;
        }
        let due = self.from(Bound::Unbounded).flat_map(|(name, group)| {
            group.topics().filter(|&it| is_deleted(it)).map(|topic| (name.to_owned(), topic))
        });
        for (name, topic) in Vec::from_iter(due) {
            self.set_aside(&name, topic).expect("the group was just found");
        }
    }

    /// Likewise for one group.
    pub fn set_topics_aside_in(&mut self, name: &str, is_deleted: impl Fn(TopicId) -> bool) {
        let Some(group) = self.get(name).filter(|_| !self.keeps_deleted_topics) else { return };
        for topic in Vec::from_iter(group.topics().filter(|&it| is_deleted(it))) {
            self.set_aside(name, topic).expect("the group was just found");
        }
    }

    /// For good, once the log is at cluster version 7.
    pub fn reserve_room_for_deleted_topics(&mut self) {
        self.reserves_for_deleted_topics = true;
    }

    /// For good, once the log is at cluster version 8.
    pub fn note_members_of_deleted_topics(&mut self) {
        self.notes_members_of_deleted_topics = true;
    }

    /// The deleted topics in which the group had offsets, while it also had members.
    pub(crate) fn topics_deleted_under(&self, name: &str) -> impl Iterator<Item = TopicId> {
        let aside = self.deleted.set_aside(name, TopicId(0));
        aside.filter(|it| it.had_members).filter_map(|it| it.topic)
    }

    /// Whether a client has deleted that offset, at a leader whose catalog had reached this version.
    pub fn was_deleted_since(
        &self,
        name: &str,
        partition: PartitionId,
        since: CatalogVersion,
    ) -> bool {
        let mut all = self.deleted.of_group(name, None..=None);
        all.any(|it| it.catalog_version >= since && it.get(partition).is_some())
    }

    /// Whether a client has deleted some of the group's offsets in the topic, as far as that can be undone.
    pub(crate) fn has_given_up(&self, name: &str, topic: TopicId) -> bool {
        self.deleted.of_group(name, None..=None).any(|it| {
            let first = it.offsets.partition_point(|(id, _)| id.topic < topic);
            it.offsets.get(first).is_some_and(|(id, _)| id.topic == topic)
        })
    }

    /// What the user's offsets in deleted topics take of its room, and what the other users' take of theirs.
    pub(crate) fn reserved_for_deleted_topics(&self, user: &str) -> (usize, usize) {
        let aside = Some(&self.deleted.aside_weights).filter(|_| self.reserves_for_deleted_topics);
        aside.map_or((0, 0), |it| (it.held(user), it.total() - it.held(user)))
    }

    /// Gives the groups their offsets in a topic that is back.
    pub fn undelete_topic(&mut self, topic: TopicId) {
        for deleted in Vec::from_iter(self.deleted.of(Some(topic), DeletionId(0)).cloned()) {
            self.deleted.remove(Some(topic), deleted.id);
            let DeletedOffsets { group, owner, offsets, .. } = &*deleted;
            let raise = |group: &mut Group, most| group.raise_to(offsets, most);
            if self.reserves_for_deleted_topics
                && self.grow_within(group, owner, |_, _| limits::GROUP_BYTES, raise) == Ok(Ok(()))
            {
                continue;
            }
            // Its owner has filled the room meanwhile. They wait as if a client had deleted them.
            // Running consumers need them, so they go by the more generous rule.
            if self.merge(Rules::Generous, &deleted).is_err() {
                self.keep(DeletedOffsets { topic: None, ..(*deleted).clone() });
            }
        }
        self.make_room();
    }

    pub fn purge_topic(&mut self, topic: TopicId) {
        for id in Vec::from_iter(self.deleted.of(Some(topic), DeletionId(0)).map(|it| it.id)) {
            self.deleted.remove(Some(topic), id);
        }
    }

    pub(crate) fn set_aside(
        &mut self,
        name: &str,
        topic: TopicId,
    ) -> Result<GroupOutcome, GroupRefusal> {
        let group = self.get(name).ok_or(GroupRefusal::UnknownGroup)?;
        let taken = self.weight() + self.deleted.aside_weights.total();
        let is_full = taken + limits::DELETION_OVERHEAD + name.len() + group.owner.len()
            > self.logged_room()
            || self.deleted.aside_counts.total() >= limits::KEPT_DELETIONS;
        // They take less room where they are.
        if self.reserves_for_deleted_topics && is_full {
            return Ok(GroupOutcome::Done);
        }
        let partitions = Vec::from_iter(group.partitions_of(topic));
        let partitions = &partitions[..];
        self.keeping(name, Some(partitions), Some(topic), CatalogVersion(0), |it| {
            it.delete_offsets(name, partitions)
        })
    }

    /// Runs `delete`, which takes these offsets, or without a list all, and keeps them if it succeeds.
    pub(crate) fn keeping(
        &mut self,
        name: &str,
        partitions: Option<&[PartitionId]>,
        topic: Option<TopicId>,
        catalog_version: CatalogVersion,
        delete: impl FnOnce(&mut Self) -> Result<GroupOutcome, GroupRefusal>,
    ) -> Result<GroupOutcome, GroupRefusal> {
        let group @ Group { owner, offsets, .. } =
            self.get(name).ok_or(GroupRefusal::UnknownGroup)?;
        let had_members =
            self.notes_members_of_deleted_topics && topic.is_some() && group.member_count() > 0;
        let mut taken: Vec<_> = match partitions {
            Some(some) => {
                some.iter().filter_map(|id| Some((*id, offsets.get(id)?.clone()))).collect()
            }
            None => offsets.into_iter().map(|(id, it)| (*id, it.clone())).collect(),
        };
        taken.sort_by_key(|(id, _)| *id);
        taken.dedup_by_key(|(id, _)| *id);
        let (group, owner, id) = (name.into(), owner.clone(), DeletionId::default());
        let outcome = delete(self)?;
        if !taken.is_empty() {
            self.keep(DeletedOffsets {
                id,
                group,
                owner,
                topic,
                had_members,
                at: None,
                catalog_version,
                offsets: taken.into(),
            });
            if !self.reserves_for_deleted_topics {
                self.deleted.thin_out();
            }
        }
        Ok(outcome)
    }

    /// Likewise for a whole group, with its offsets in deleted topics. Those would otherwise bring it back.
    pub(crate) fn keeping_all(
        &mut self,
        name: &str,
        catalog_version: CatalogVersion,
        delete: impl FnOnce(&mut Self) -> Result<GroupOutcome, GroupRefusal>,
    ) -> Result<GroupOutcome, GroupRefusal> {
        let aside = Vec::from_iter(self.deleted.set_aside(name, TopicId(0)).cloned());
        let Some(first) = aside.first() else {
            return self.keeping(name, None, None, catalog_version, delete);
        };
        let live = self.offsets(name).map(|(id, it)| (id, it.clone()));
        let mut all =
            Vec::from_iter(aside.iter().flat_map(|it| it.offsets.iter().cloned()).chain(live));
        all.sort_by_key(|(id, it)| (*id, Reverse(it.offset)));
        all.dedup_by_key(|(id, _)| *id);
        if self.get(name).is_some() {
            delete(self)?;
        }
        aside.iter().for_each(|it| self.deleted.remove(it.topic, it.id));
        self.keep(DeletedOffsets {
            topic: None,
            catalog_version,
            offsets: all.into(),
            ..(**first).clone()
        });
        Ok(GroupOutcome::Done)
    }

    pub(crate) fn undelete(
        &mut self,
        rules: Rules,
        name: &str,
        id: DeletionId,
    ) -> Result<GroupOutcome, GroupRefusal> {
        let deleted = self.deleted.get(name, id).ok_or(GroupRefusal::UnknownDeletion)?.clone();
        self.merge(rules, &deleted)?;
        self.deleted.remove(None, id);
        Ok(GroupOutcome::Done)
    }

    /// Purges as much as it takes for all to fit in a checkpoint.
    pub(crate) fn make_room(&mut self) {
        let room = self.logged_room().saturating_sub(self.weight());
        if self.reserves_for_deleted_topics {
            self.deleted.purge_what_clients_deleted(room);
        }
        self.deleted.shrink_to(room);
    }

    /// Until the log has a [`GroupChange::KeepRoom`], the groups are so small that they fit anywhere.
    fn logged_room(&self) -> usize {
        if self.kept_room > 0 { self.kept_room } else { limits::stored_bytes(u64::MAX) }
    }

    /// Under the next id.
    fn keep(&mut self, deleted: DeletedOffsets) {
        self.deleted.last_id.0 += 1;
        self.deleted.insert(DeletedOffsets { id: self.deleted.last_id, ..deleted });
        self.make_room();
    }

    /// All or nothing. The group keeps any offset of its own that is as high.
    fn merge(&mut self, rules: Rules, deleted: &DeletedOffsets) -> Result<(), GroupRefusal> {
        let DeletedOffsets { group: name, owner, offsets, .. } = deleted;
        let room = |of: &Shares, user: &str, limit| {
            rules.share(of, user, limit).saturating_sub(of.held(user))
        };
        if self.get(name).is_none() && room(&self.counts, owner, limits::GROUPS) == 0 {
            return Err(GroupRefusal::Full);
        }
        let (own, others) =
            self.reserved_for_deleted_topics(self.get(name).map_or(owner, |it| &it.owner));
        let limit = self.logged_room().saturating_sub(others);
        self.grow_within(
            name,
            owner,
            |weights, owner| room(weights, owner, limit).saturating_sub(own),
            |group, most| group.raise_to(offsets, most),
        )?
    }
}
