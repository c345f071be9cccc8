//! Guesses whether a commit that names no member has a position from an earlier topic of the same name.
//!
//! Only cluster version 6 needs that. Since then a topic begins above every such position.

use std::collections::BTreeSet;

use weir_types::Moment;

use super::Coordinator;
use crate::live::LiveGroup;
use crate::topic_id_fence::TopicIdFence;
use crate::{Commit, Groups, KnownTopics};

impl Coordinator {
    pub(super) fn guesses_at_stale_positions(&self) -> bool {
        !self.version.continues_offsets_of_names()
    }

    pub(super) fn fence_of_lapsed_member(
        &self,
        now: Moment,
        groups: &Groups,
        commit: &Commit,
        topics: &dyn KnownTopics,
    ) -> Option<TopicIdFence> {
        let known = self.outbox.lapsed.as_ref()?.doubt(now, commit, topics);
        known.or_else(|| self.fence_of_nobody(groups, commit, topics))
    }

    /// With no member left, a transaction may work for one that lapsed long ago, or under another coordinator.
    /// The log start that its refusal stores lets the next one through.
    fn fence_of_nobody(
        &self,
        groups: &Groups,
        commit: &Commit,
        topics: &dyn KnownTopics,
    ) -> Option<TopicIdFence> {
        let group = &*commit.group;
        if commit.transactor.is_none() || self.live.get(group).is_some_and(LiveGroup::has_members) {
            return None;
        }
        let had_offsets_in = |topic| {
            groups.get(group).is_some_and(|it| it.partitions_of(topic).next().is_some())
                || groups.deleted.of_group(group, Some(topic)..=Some(topic)).next().is_some()
        };
        let firsts = commit.offsets.iter().filter(|(it, _)| groups.position(group, *it).is_none());
        let firsts = BTreeSet::from_iter(firsts.map(|(it, _)| it.topic));
        firsts.first()?;
        let mut recreated = Vec::new();
        topics.each_deleted(&mut |name, old, _| {
            recreated
                .extend(topics.named(name).filter(|it| firsts.contains(it) && had_offsets_in(old)))
        });
        Some(TopicIdFence(Some(recreated.into_iter().map(|it| topics.named_at(it)).min()?)))
    }

    /// A transaction need not name its member. It is then taken to work for the one that holds its
    /// partitions, which matters only if that one may have a position in an earlier topic of the same name.
    pub(super) fn stale_holder(&self, commit: &Commit, topics: &dyn KnownTopics) -> Option<&str> {
        let (LiveGroup::Classic(live), Some(_)) =
            (self.live.get(&commit.group)?, &commit.transactor)
        else {
            return None;
        };
        live.stale_holder(commit.offsets.iter().map(|(it, _)| *it), topics)
            .filter(|_| self.guesses_at_stale_positions())
    }
}
