//! A member of a consumer group that does as KIP-848 says, and no more at a time than a story asks.

use std::time::Duration;

use weir_group::*;
use weir_types::{PartitionId, TopicId};

use crate::stage::*;

pub const SESSION: Duration = Duration::from_secs(45);

#[derive(Clone)]
pub struct Client {
    /// What it sends next.
    pub heartbeat: ConsumerHeartbeat,
    pub owned: PartitionSet,
    /// What it was last told to have.
    pub told: PartitionSet,
}

impl Client {
    pub fn new(id: &str, topics: &[&str]) -> Self {
        let mut topics = Vec::from_iter(topics.iter().map(|it| it.to_string()));
        topics.sort();
        let heartbeat = ConsumerHeartbeat {
            group: GROUP.into(),
            member: id.into(),
            rebalance_timeout: Some(REBALANCE),
            topics: Some(topics.into()),
            ..ConsumerHeartbeat::default()
        };
        Self { heartbeat, owned: PartitionSet::default(), told: PartitionSet::default() }
    }

    pub fn with(mut self, change: impl FnOnce(&mut ConsumerHeartbeat)) -> Self {
        change(&mut self.heartbeat);
        self
    }

    pub fn request(&self, stage: &Stage) -> GroupRequest {
        let seen = TopicsSeen { topics: stage.topics.topics_version(), acls: 0 };
        let owned = Some(self.owned.clone());
        GroupRequest::ConsumerHeartbeat(Box::new(ConsumerHeartbeat {
            owned,
            seen,
            ..self.heartbeat.clone()
        }))
    }

    pub fn hear(&mut self, reply: &GroupReply) -> Result<(), GroupRefusal> {
        match reply {
            GroupReply::Heartbeat(answer) => {
                self.heartbeat.epoch = answer.epoch;
                self.told = answer.assignment.clone().unwrap_or(self.told.clone());
                Ok(())
            }
            GroupReply::Refused(refusal) => Err(refusal.clone()),
            other => panic!("a heartbeat got {other:?}"),
        }
    }

    /// Sends a heartbeat, but does not yet do as it is told.
    pub fn ask(&mut self, stage: &mut Stage) -> Result<(), GroupRefusal> {
        self.hear(&stage.ask_in_turn(self.request(stage)))
    }

    pub fn obey(&mut self) {
        self.owned = self.told.clone();
    }

    pub fn stop(&mut self, stage: &mut Stage, epoch: MemberEpoch) {
        (self.heartbeat.epoch, self.owned) = (epoch, PartitionSet::default());
        self.ask(stage).unwrap();
    }

    pub fn caller(&self) -> Caller {
        let generation = GroupGeneration(self.heartbeat.epoch.0);
        Caller { member: self.heartbeat.member.clone(), instance: None, generation }
    }

    pub fn indexes(&self) -> Vec<u32> {
        self.owned.iter().map(|partition| partition.index).collect()
    }
}

/// A stage on which "scans" has so many partitions.
pub fn with_scans(partitions: u32) -> Stage {
    let mut stage = Stage::new();
    stage.topics.resize(SCANS.topic, partitions);
    stage
}

/// Takes as many rounds as the longest rebalance needs.
#[track_caller]
pub fn converge<'a>(stage: &mut Stage, clients: impl IntoIterator<Item = &'a mut Client>) {
    let mut clients = Vec::from_iter(clients);
    for _ in 0..6 {
        for client in &mut clients {
            client.ask(stage).unwrap();
            client.obey();
        }
        check_one_owner(clients.iter().map(|client| &**client));
        stage.wait(Duration::from_millis(100));
    }
    assert_eq!(described(stage).state, GroupState::Stable);
}

#[track_caller]
pub fn check_one_owner<'a>(clients: impl Iterator<Item = &'a Client>) {
    let mut owned = Vec::from_iter(clients.flat_map(|client| client.owned.iter()));
    owned.sort();
    assert!(owned.is_sorted_by(|a, b| a < b), "a partition has two owners: {owned:?}");
}

#[track_caller]
pub fn described(stage: &mut Stage) -> ConsumerDescription {
    match stage.ask_in_turn(GroupRequest::Describe { group: GROUP.into() }) {
        GroupReply::DescribedConsumers(description) => description,
        other => panic!("no consumer group: {other:?}"),
    }
}

pub fn scans(index: u32) -> PartitionId {
    PartitionId::new(SCANS.topic, index)
}

pub fn pattern(matches: &[TopicId]) -> Option<Pattern> {
    Some(Pattern { text: "s.*".into(), matches: matches.into() })
}
