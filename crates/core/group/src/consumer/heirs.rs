//! Finds *heirs*: topics that were created again while a member subscribed to their names.
//!
//! The member has given up the old topic, so at `auto.offset.reset=latest` it would skip whatever is
//! written before it is given the new one. So its group is given an heir's start.
//!
//! Invariant: heirs are sought before any heartbeat that could change a subscription or grant one of them.

use weir_types::TopicId;

use super::ConsumerGroup;
use crate::topic_id_fence::TopicIdFence;
use crate::{ConsumerHeartbeat, KnownTopics};

/// After more new topics than this, it is as cheap to walk the subscriptions.
const FEW_TOPICS: u32 = 64;

impl ConsumerGroup {
    pub fn may_have_new_heirs(&self, topics: &dyn KnownTopics) -> bool {
        let next = topics.next_id();
        match self.heirs_sought_at {
            Some(since) if next.0.saturating_sub(since.0) <= FEW_TOPICS => {
                (since.0..next.0).any(|it| topics.continues_from(TopicId(it)).is_some())
            }
            _ => self.consumers().any(|it| it.fence.0.is_some_and(|fence| fence < next)),
        }
    }

    /// A topic that existed at the last look is no heir for a member that has subscribed to it since.
    pub fn subscribed_heirs(&self, topics: &dyn KnownTopics) -> impl Iterator<Item = TopicId> {
        self.consumers().flat_map(move |member| {
            let fence = TopicIdFence(member.fence.0.max(self.heirs_sought_at));
            let subscribed = member.subscription.topics.iter().filter_map(|it| topics.named(it));
            subscribed.filter(move |&it| fence.excludes_as_heir(it, topics))
        })
    }

    /// Only a heartbeat shows what a pattern matches.
    pub fn newly_matched_heirs(
        &self,
        heartbeat: &ConsumerHeartbeat,
        topics: &dyn KnownTopics,
    ) -> impl Iterator<Item = TopicId> {
        let member = self.members.get(heartbeat.member.as_str()).map(|it| &*it.saved);
        let both = member.zip(heartbeat.pattern.as_ref());
        let same = both.filter(|(member, given)| member.subscription.pattern.text == given.text);
        same.into_iter().flat_map(move |(member, given)| {
            let is_new =
                |it: &TopicId| member.subscription.pattern.matches.binary_search(it).is_err();
            let new = given.matches.iter().copied().filter(is_new);
            new.filter(|&it| member.fence.excludes_as_heir(it, topics))
        })
    }
}
