//! How much a catalog may hold. Every broker keeps all of it in memory.

use weir_types::ClusterVersion;

/// For the live topics of a whole cluster.
#[derive(Clone, Copy)]
pub(crate) struct TopicLimits {
    pub topics: usize,
    pub partitions: u32,
}

impl TopicLimits {
    pub const NEWEST: Self = Self { topics: 150_000, partitions: 1_500_000 };
    pub const VERSION_6: Self = Self { topics: 10_000, partitions: 200_000 };

    pub fn at(version: ClusterVersion) -> Self {
        if version.has_higher_limits() { Self::NEWEST } else { Self::VERSION_6 }
    }
}

impl std::fmt::Display for TopicLimits {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} topics and {} partitions", self.topics, self.partitions)
    }
}

pub(crate) const MAX_PARTITIONS_PER_TOPIC: u32 = 10_000;

pub(crate) const MAX_NAMES_HELD_BACK: usize = 10_000;

pub(crate) const MAX_NAME_LENGTH: usize = 249;

pub(crate) const MAX_SHARDS: u16 = 1024;

/// Each may carry a partition's producers through the catalog.
pub const MAX_MOVES: usize = 32;

/// Each replica costs heartbeats, also while idle. At twice as many, three brokers of a few cores each
/// lost their leaders over and over, and shards cannot be removed again.
const MAX_REPLICAS_OF_A_BROKER: usize = 512;

/// Refuses more shards than so many brokers can carry. It is no rule of the log, so ask it beforehand.
pub fn check_shard_count(shards: u16, brokers: usize) -> Result<(), String> {
    let most = (MAX_REPLICAS_OF_A_BROKER * brokers.max(3) / 3).min(MAX_SHARDS.into());
    if usize::from(shards) <= most {
        return Ok(());
    }
    Err(format!(
        "{brokers} brokers can carry at most {most} shards, and one or two for each is usually best"
    ))
}

/// The places for unanswered deletions. One user gets half.
pub const MAX_UNANSWERED: usize = 20_000;

/// Users, client ids and pairs of them that have a quota of their own.
pub const MAX_QUOTA_ENTITIES: usize = 10_000;
/// Names of groups that have a setting of their own.
pub const MAX_GROUP_SETTINGS: usize = 10_000;
