//! Looks for partitions that a stable group subscribes to, and has given to nobody.
//!
//! Its clients may never notice. librdkafka does not join again if a topic is back as it last knew it,
//! and a restarted static member takes today's partitions for those that were assigned.
//!
//! Invariant: the same finding twice in a row costs one rebalance, since an assignor may leave
//! partitions out on purpose.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use weir_types::{CatalogVersion, Moment, TopicId};

use super::{ClassicGroup, Phase};
use crate::outbox::Outbox;
use crate::subscription;
use crate::topic_id_fence::KnownTopics;

#[derive(Clone, Copy)]
pub(super) struct LastLook {
    topics_version: CatalogVersion,
    /// A hash of what was unread.
    finding: u64,
}

impl ClassicGroup {
    /// For a join. The assignment that follows moves the fences past topics that its leader may not have
    /// seen, so they can stand in for the last look only until now.
    pub fn note_known_topics(&mut self, topics: &dyn KnownTopics) {
        let fences = self.members.values().filter_map(|member| member.fence.0);
        self.next_topic.get_or_insert_with(|| fences.fold(topics.next_id(), TopicId::min));
    }

    /// For a static member's restart. It may have been about to ask for a rebalance.
    pub(super) fn look_at_every_topic_again(&mut self) {
        (self.next_topic, self.last_look) = (Some(TopicId(0)), None);
    }

    /// Whether [`Self::notice_unread_partitions`] is due. Only the leader's own heartbeats pay for it.
    pub fn has_topics_to_notice(&self, member: &str, topics: &dyn KnownTopics) -> bool {
        self.phase == Phase::Stable
            && self.last_look.is_none_or(|it| it.topics_version != topics.topics_version())
            && self.agreement.leader == member
            && self.agreement.protocol_type == subscription::CONSUMER
    }

    pub fn notice_unread_partitions(
        &mut self,
        now: Moment,
        topics: &dyn KnownTopics,
        out: &mut Outbox,
    ) {
        let (unread, mut hasher) = (self.unread(topics).unwrap_or_default(), DefaultHasher::new());
        unread.hash(&mut hasher);
        let look = LastLook { topics_version: topics.topics_version(), finding: hasher.finish() };
        let is_news = self.last_look.replace(look).is_none_or(|it| it.finding != look.finding);
        self.next_topic = Some(topics.next_id());
        if is_news && !unread.is_empty() {
            self.rebalance(now, out);
        }
    }

    /// How many partitions of each topic have no owner. A topic of which nobody has any counts only
    /// while it is new. `None` if some assignment is in a format of the clients' own.
    fn unread(&self, topics: &dyn KnownTopics) -> Option<BTreeSet<(TopicId, usize)>> {
        let mut owned = BTreeMap::<&str, usize>::new();
        for member in self.members.values().filter(|it| !it.profile.assignment.is_empty()) {
            for (name, partitions) in subscription::assigned(&member.profile.assignment)? {
                *owned.entry(name).or_default() += partitions;
            }
        }
        let mut unread = BTreeSet::new();
        for member in self.members.values() {
            // A fence only stands in for the last look. It may never move on, or pass a topic that was
            // created while the leader assigned.
            let first_new = member.fence.0.map(|it| self.next_topic.unwrap_or(it));
            let metadata = member.profile.metadata(&self.agreement.protocol);
            let subscribed = metadata.and_then(|it| subscription::topics(it)).into_iter().flatten();
            unread.extend(subscribed.filter_map(|name| {
                let name = str::from_utf8(name).ok()?;
                let (id, owned) = (topics.named(name)?, owned.get(name).copied().unwrap_or(0));
                let (age, partitions) =
                    (topics.as_new_as(id), topics.partition_count(id)? as usize);
                let counts = owned > 0 || first_new.is_some_and(|first| age >= first);
                (counts && owned < partitions).then(|| (age, partitions - owned))
            }));
        }
        Some(unread)
    }
}
