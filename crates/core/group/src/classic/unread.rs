//! Looks for partitions that a stable group subscribes to, and has given to nobody.
//!
//! Its clients may never notice. librdkafka does not join again if a topic is back as it last knew it,
//! and a restarted static member takes today's partitions for those that were assigned.
//!
//! Invariant: the same finding twice in a row costs one rebalance, whoever coordinates, since an assignor
//! may leave partitions out on purpose. If it outlasts that rebalance, the status names the group.

use std::collections::BTreeMap;

use twox_hash::XxHash64;
use weir_types::{CatalogVersion, Moment, TopicId};

use super::member::Member;
use super::{ClassicGroup, Phase};
use crate::outbox::Outbox;
use crate::topic_id_fence::KnownTopics;
use crate::{GroupGeneration, GroupRefusal, subscription};

/// The topics with partitions that have no owner: how many have one, and how many there are.
type Finding = BTreeMap<TopicId, (usize, usize)>;

fn hash(finding: &Finding) -> u64 {
    let numbers = finding.iter().flat_map(|(id, &(owned, all))| [id.0, owned as u32, all as u32]);
    XxHash64::oneshot(0, &Vec::from_iter(numbers.flat_map(u32::to_le_bytes)))
}

pub(super) struct LastLook {
    topics_version: CatalogVersion,
    generation: GroupGeneration,
    finding: Finding,
    has_outlasted_rebalance: bool,
}

impl ClassicGroup {
    /// For a join. The assignment that follows moves the fences past topics that its leader may not have
    /// seen, so they can stand in for the last look only until now.
    pub fn note_known_topics(&mut self, topics: &dyn KnownTopics) {
        let fences = || self.members.values().filter_map(|member| member.fence.0);
        self.next_topic.get_or_insert_with(|| fences().fold(topics.next_id(), TopicId::min));
    }

    /// For a static member's restart. It may have been about to ask for a rebalance.
    pub(super) fn look_at_every_topic_again(&mut self) {
        (self.next_topic, self.last_look, self.tried_finding) = (Some(TopicId(0)), None, None);
    }

    /// For the next coordinator, once the rebalance that the finding called for has been made.
    pub(super) fn tried_finding(&self) -> Option<u64> {
        let Some(look) = &self.last_look else { return self.tried_finding };
        let has_rebalanced =
            look.has_outlasted_rebalance || look.generation != self.agreement.generation;
        (has_rebalanced && !look.finding.is_empty()).then(|| hash(&look.finding))
    }

    /// Whether [`Self::notice_unread_partitions`] is due. Only the leader's own heartbeats pay for it.
    pub fn has_topics_to_notice(&self, member: &str, topics: &dyn KnownTopics) -> bool {
        self.phase == Phase::Stable
            && self.last_look.as_ref().is_none_or(|it| {
                it.topics_version != topics.topics_version()
                    || (!it.finding.is_empty() && it.generation != self.agreement.generation)
            })
            && self.agreement.leader == member
            && self.agreement.protocol_type == subscription::CONSUMER
    }

    pub fn notice_unread_partitions(
        &mut self,
        now: Moment,
        topics: &dyn KnownTopics,
        out: &mut Outbox,
    ) {
        let (finding, topics_version) =
            (self.unread(topics).unwrap_or_default(), topics.topics_version());
        let last = self.last_look.take();
        let is_news = match &last {
            Some(last) => last.topics_version != topics_version && last.finding != finding,
            None => self.tried_finding != Some(hash(&finding)),
        };
        if is_news && !finding.is_empty() {
            self.rebalance(now, out);
        }
        let (generation, has_outlasted_rebalance) =
            (self.agreement.generation, !is_news && !finding.is_empty());
        self.last_look =
            Some(LastLook { topics_version, generation, finding, has_outlasted_rebalance });
        self.next_topic = Some(topics.next_id());

        let mut stranded = Vec::new();
        self.members.change_all(|id, member| {
            if member.was_given_what_is_back(topics) {
                stranded.push(id.clone());
            } else if last.is_none() || member.lacks_topic_since.is_some() {
                // The first look cannot tell when a member was given its partitions.
                member.note_missing_topics(topics);
            }
        });
        for id in stranded {
            // A mere rebalance would leave a cooperative member as it is.
            self.remove(now, &id, GroupRefusal::UnknownMember, out);
            self.rebalance(now, out);
        }
    }

    pub fn leaves_partitions_unread(&self) -> bool {
        self.phase == Phase::Stable
            && self.last_look.as_ref().is_some_and(|it| it.has_outlasted_rebalance)
    }

    /// A topic of which nobody has any partition counts only if that was so when it was new. `None` if
    /// some assignment is in a format of the clients' own.
    fn unread(&self, topics: &dyn KnownTopics) -> Option<Finding> {
        let mut owned = BTreeMap::<&str, usize>::new();
        for member in self.members.values().filter(|it| !it.profile.assignment.is_empty()) {
            for (name, partitions) in subscription::assigned(&member.profile.assignment)? {
                *owned.entry(name).or_default() += partitions.len();
            }
        }
        let mut unread = Finding::new();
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
                let counts = owned > 0
                    || first_new.is_some_and(|first| age >= first)
                    || self.last_look.as_ref().is_some_and(|it| it.finding.contains_key(&age));
                (counts && owned < partitions).then_some((age, (owned, partitions)))
            }));
        }
        Some(unread)
    }
}

/// franz-go gives up for good on a partition that it is given while its topic is deleted, since in Kafka
/// no id returns.
impl Member {
    pub(super) fn note_missing_topics(&mut self, topics: &dyn KnownTopics) {
        if !self.was_given_what_is_back(topics) {
            let lacks_one = self.assigned_topics(topics).any(|it| it.is_none());
            self.lacks_topic_since = lacks_one.then(|| topics.next_id());
        }
    }

    fn was_given_what_is_back(&self, topics: &dyn KnownTopics) -> bool {
        self.lacks_topic_since.is_some_and(|since| {
            self.assigned_topics(topics)
                .flatten()
                .any(|it| it < since && since <= topics.as_new_as(it))
        })
    }

    fn assigned_topics(&self, topics: &dyn KnownTopics) -> impl Iterator<Item = Option<TopicId>> {
        let names = subscription::assigned_topics(&self.profile.assignment);
        names.into_iter().flatten().map(|name| topics.named(name))
    }
}
