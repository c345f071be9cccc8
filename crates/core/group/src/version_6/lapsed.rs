//! The topics that classic members held when they fell silent. Such a member may only be busy.
//!
//! A transaction need not name its member, so nothing tells a lapsed member's from its successor's.
//! If the name has come to mean another topic, each transactional id is therefore refused there once.
//! That makes its application abort, and ask where its group is.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use weir_types::{Moment, TopicId};

use crate::topic_id_fence::TopicIdFence;
use crate::{Commit, KnownTopics, subscription};

const REMEMBER_FOR: Duration = Duration::from_secs(600);
const MOST_NOTES: usize = 1 << 13;
const TOPICS_OF_A_MEMBER: usize = 32;

#[derive(Default)]
pub(crate) struct Lapsed {
    /// By the hashes of a group's and a topic's name: the lowest fence of those that held it.
    fences: Notes<(u64, u64)>,
    /// By those, and that of a transactional id: how new the topic was in which that was refused.
    refused: Notes<[u64; 3]>,
}

#[derive(Default)]
struct Notes<K> {
    by_key: BTreeMap<K, (TopicId, Moment)>,
    oldest_first: VecDeque<K>,
}

impl Lapsed {
    pub fn note(&mut self, now: Moment, group: &str, fence: TopicIdFence, assignment: &[u8]) {
        let (Some(fence), group) = (fence.0, hash(group)) else { return };
        let names = subscription::assigned_topics(assignment).into_iter().flatten();
        for key in names.take(TOPICS_OF_A_MEMBER).map(|name| (group, hash(name))) {
            let lowest = self.fences.get(now, key).map_or(fence, |it| it.min(fence));
            self.fences.set(now, key, lowest);
        }
    }

    /// The fence of a lapsed member, if this commit may be its first in a topic beyond that.
    pub fn doubt(
        &self,
        now: Moment,
        commit: &Commit,
        topics: &dyn KnownTopics,
    ) -> Option<TopicIdFence> {
        let doubts = self.doubts(now, commit, topics).into_iter();
        doubts.map(|(_, fence, _)| fence).min().map(|it| TopicIdFence(Some(it)))
    }

    pub fn note_refusal(&mut self, now: Moment, commit: &Commit, topics: &dyn KnownTopics) {
        for (key, _, named_at) in self.doubts(now, commit, topics) {
            self.refused.set(now, key, named_at);
        }
    }

    /// Each with the lapsed member's fence, and how new the topic is.
    fn doubts(
        &self,
        now: Moment,
        commit: &Commit,
        topics: &dyn KnownTopics,
    ) -> Vec<([u64; 3], TopicId, TopicId)> {
        let (Some(transactor), None) = (&commit.transactor, &commit.caller) else {
            return Vec::new();
        };
        let (group, id) = (hash(&commit.group), hash(&transactor.id));
        let doubts = commit.offsets.chunk_by(|a, b| a.0.topic == b.0.topic).filter_map(|offsets| {
            let topic = offsets[0].0.topic;
            let (name, named_at) = (hash(topics.name_of(topic)?), topics.named_at(topic));
            let fence = self.fences.get(now, (group, name)).filter(|&it| it <= named_at)?;
            let key = [group, name, id];
            (self.refused.get(now, key) != Some(named_at)).then_some((key, fence, named_at))
        });
        doubts.collect()
    }
}

impl<K: Copy + Ord> Notes<K> {
    fn get(&self, now: Moment, key: K) -> Option<TopicId> {
        self.by_key.get(&key).filter(|(_, until)| now < *until).map(|(id, _)| *id)
    }

    fn set(&mut self, now: Moment, key: K, id: TopicId) {
        if self.by_key.insert(key, (id, now + REMEMBER_FOR)).is_none() {
            self.oldest_first.push_back(key);
        }
        if self.by_key.len() > MOST_NOTES {
            self.by_key.remove(&self.oldest_first.pop_front().expect("it has every key"));
        }
    }
}

fn hash(name: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(name)
}
