//! Works out which partitions each member of a consumer group should have: its *target*.
//!
//! That can take a tenth of a second, so it is a job, which reads only what the log and the catalog hold.
//!
//! Invariant: members that have their targets get the same ones again. So a new coordinator, which
//! finds no targets in the log, moves nothing.

mod range;
mod uniform;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use weir_types::{CatalogVersion, TopicId};

use crate::Assignor;
use crate::stored_consumers::Consumers;
use crate::{ChangeId, KnownTopics, PartitionSet, Subscription};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssignmentJob {
    pub(crate) group: Arc<str>,
    pub(crate) change: ChangeId,
    pub(crate) consumers: Consumers,
}

/// What an [`AssignmentJob`] comes to.
#[derive(Debug)]
pub struct Targets {
    pub(crate) group: Arc<str>,
    pub(crate) origin: Origin,
    /// In the order of their ids.
    pub(crate) members: Vec<(Arc<str>, PartitionSet)>,
}

/// The last changes to a group's members and to the topics that its targets take into account.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Basis {
    pub change: ChangeId,
    pub topics: CatalogVersion,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub basis: Basis,
    pub assignor: Assignor,
    /// The first topic that did not yet exist.
    pub next_topic: TopicId,
}

/// A member as an assignor sees it.
struct Subscriber<'a> {
    /// Sorted, each with its number of partitions.
    topics: Vec<(TopicId, u32)>,
    assigned: &'a PartitionSet,
}

impl Assignor {
    pub const ALL: [Self; 2] = [Self::Uniform, Self::Range];

    /// As `group.remote.assignor` spells it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Uniform => "uniform",
            Self::Range => "range",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name() == name)
    }
}

impl Basis {
    pub fn covers(self, other: Self) -> bool {
        self.change >= other.change && self.topics >= other.topics
    }
}

impl AssignmentJob {
    pub fn run(self, topics: &dyn KnownTopics) -> Targets {
        // By instance id, so that a static member's successor has the same place.
        let mut members = Vec::from_iter(&self.consumers.members);
        members.sort_by_key(|&(id, member)| member.instance.as_deref().unwrap_or(id));
        let subscribers = Vec::from_iter(members.iter().map(|(_, member)| Subscriber {
            topics: resolve(&member.subscription, topics),
            assigned: &member.assigned,
        }));
        let votes =
            |it| members.iter().filter(|(_, m)| m.subscription.assignor == Some(it)).count();
        let assignor = Assignor::ALL.into_iter().min_by_key(|&it| Reverse(votes(it)));
        let assignor = assignor.expect("there are assignors");
        let targets = match assignor {
            Assignor::Uniform => uniform::assign(&subscribers),
            Assignor::Range => range::assign(&subscribers),
        };
        let mut members = Vec::from_iter(members.iter().map(|(id, _)| Arc::clone(id)).zip(targets));
        members.sort_by(|a, b| a.0.cmp(&b.0));
        let basis = Basis { change: self.change, topics: topics.topics_version() };
        let origin = Origin { basis, assignor, next_topic: topics.next_id() };
        Targets { group: self.group, origin, members }
    }
}

/// Leaves out the topics that do not exist.
fn resolve(subscription: &Subscription, known: &dyn KnownTopics) -> Vec<(TopicId, u32)> {
    let named = subscription.topics.iter().filter_map(|name| known.named(name));
    let ids = named.chain(subscription.pattern.matches.iter().copied());
    let mut topics = Vec::from_iter(ids.filter_map(|id| Some((id, known.partition_count(id)?))));
    topics.sort();
    topics.dedup();
    topics
}

/// Each topic's subscribers in order, and where it stands among the topics of each.
fn by_topic(subscribers: &[Subscriber]) -> BTreeMap<(TopicId, u32), Vec<(usize, usize)>> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for (member, subscriber) in subscribers.iter().enumerate() {
        for (place, &topic) in subscriber.topics.iter().enumerate() {
            topics.entry(topic).or_default().push((member, place));
        }
    }
    topics
}
