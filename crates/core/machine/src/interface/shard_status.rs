//! All that the node knows of a shard. The shard sends it at once when it has news, and otherwise
//! with each round of housekeeping.

use std::collections::BTreeMap;

use weir_health::Activity;
use weir_types::{BrokerId, LogId, LogIndex, TopicId};

use crate::{Holding, LogReport};

#[derive(Default)]
pub struct ShardStatus {
    /// The other brokers should hear of it at once.
    pub is_news: bool,
    pub replica: Option<ReplicaStatus>,
    /// Since the last status.
    pub activity: Activity,
    pub troubles: Vec<String>,
    /// The revivals that are under way, each with what holds it up if anything does.
    pub reviving: BTreeMap<LogId, Option<String>>,
}

pub struct ReplicaStatus {
    pub log: LogId,
    /// `None` unless this broker leads.
    pub report: Option<LogReport>,
    pub holding: Holding,
    /// What its log knows to be archived: the seals up to here, and this topic's creation.
    pub archived: (LogIndex, Option<TopicId>),
    /// The leader that it has caught up with.
    pub follows: Option<BrokerId>,
    /// The brokers whose answers or votes it waits for.
    pub awaited: Vec<BrokerId>,
    pub has_met_a_voter: bool,
    /// The size of the largest PUT that has failed in an upload which it is still trying.
    pub failed_put: Option<u64>,
    /// It is mute, and would not be if the proof of the last clean stop were claimed.
    pub awaits_clean_stop: bool,
    /// It leads as a stand-in, and the preferred leader is ready to take over.
    pub would_transfer_to_preferred: bool,
}
