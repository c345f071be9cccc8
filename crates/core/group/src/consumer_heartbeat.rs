//! ConsumerGroupHeartbeat, the one request of a member of a consumer group, and its answer.

use std::sync::Arc;
use std::time::Duration;

use weir_types::{CatalogVersion, TopicId};

use crate::{GroupRefusal, PartitionSet, limits};

/// Rises whenever the member's assignment changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct MemberEpoch(pub i32);

impl MemberEpoch {
    pub const JOIN: Self = Self(0);
    pub const LEAVE: Self = Self(-1);
    /// A static member stops, and means to come back within its session.
    pub const STEP_AWAY: Self = Self(-2);
}

/// From `rack` on, `None` means "as before".
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConsumerHeartbeat {
    pub group: String,
    /// Who has logged in, if anybody.
    pub user: String,
    /// The client chooses it.
    pub member: String,
    pub epoch: MemberEpoch,
    pub instance: Option<String>,
    pub client_id: String,
    pub client_host: String,
    /// What a pattern would be matched against now.
    pub seen: TopicsSeen,
    pub rack: Option<String>,
    pub rebalance_timeout: Option<Duration>,
    /// Sorted, each once.
    pub topics: Option<Arc<[String]>>,
    pub pattern: Option<Pattern>,
    pub assignor: Option<Assignor>,
    pub owned: Option<PartitionSet>,
}

/// A regular expression, and the topics that it matches and its member may see. A coordinator never
/// runs one: it has [`GroupRefusal::MatchAgain`] for that. The empty one matches nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pattern {
    pub text: Arc<str>,
    /// Sorted.
    pub matches: Arc<[TopicId]>,
}

/// While this stays the same, so do a pattern's matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TopicsSeen {
    pub topics: CatalogVersion,
    pub acls: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeartbeatAnswer {
    pub epoch: MemberEpoch,
    /// When to send the next.
    pub interval: Duration,
    /// All that the member may read. `None` if it knows.
    pub assignment: Option<PartitionSet>,
}

impl ConsumerHeartbeat {
    pub(crate) fn check(&self) -> Result<(), GroupRefusal> {
        let is_name = |name: &String| name.len() <= limits::NAME_BYTES;
        let topics = self.topics.as_deref().unwrap_or_default();
        let fits = self.member.len() <= limits::ID_BYTES
            && topics.len() <= limits::TOPICS
            && self.instance.iter().chain(&self.rack).chain(topics).all(is_name)
            && self.pattern.iter().all(|it| it.text.len() <= limits::PATTERN_BYTES);
        let flaw = match self.epoch {
            _ if !fits => return Err(GroupRefusal::TooLong),
            _ if self.group.is_empty() => return Err(GroupRefusal::InvalidGroupId),
            _ if self.member.is_empty() => "it has no member id",
            MemberEpoch::JOIN if self.rebalance_timeout.is_none() => {
                "a member must join with a rebalance timeout"
            }
            MemberEpoch::JOIN if self.topics.is_none() && self.pattern.is_none() => {
                "a member must join with topics or a pattern"
            }
            MemberEpoch::JOIN if self.owned.as_ref().is_some_and(|it| !it.is_empty()) => {
                "a member must give up its partitions before it joins"
            }
            MemberEpoch::STEP_AWAY if self.instance.is_none() => {
                "only a static member may leave for a while"
            }
            epoch if epoch < MemberEpoch::STEP_AWAY => "there is no such member epoch",
            _ => return Ok(()),
        };
        Err(GroupRefusal::InvalidHeartbeat(flaw))
    }

    /// The length of its lists.
    pub(crate) fn items(&self) -> usize {
        self.topics.as_ref().map_or(0, |it| it.len())
            + self.pattern.as_ref().map_or(0, |it| it.matches.len())
            + self.owned.as_ref().map_or(0, |it| it.runs().len())
    }

    /// The length of the strings of its subscription.
    pub(crate) fn string_bytes(&self) -> usize {
        let topics = self.topics.iter().flat_map(|topics| topics.iter().map(String::len));
        topics.sum::<usize>() + self.pattern.as_ref().map_or(0, |it| it.text.len())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Assignor {
    /// Evens out the members' counts over all topics, and moves as little as that needs.
    #[default]
    Uniform,
    /// Divides each topic alike, so that topics of one size can be joined partition by partition.
    Range,
}
