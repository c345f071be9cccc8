//! Members of a group of KIP-848's protocol: they take up and give up partitions as they are told,
//! commit, and leave, step away or vanish.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::Catalog;
use weir_group::{
    Assignor, Caller, ConsumerHeartbeat, GroupGeneration, GroupRefusal, GroupReply, GroupRequest,
    KnownTopics, MemberEpoch, PartitionSet, Pattern, TopicsSeen,
};

use super::admin::is_kept;
use super::member::{commit_at, coordinator, fetch_offsets, send};
use super::{next_turn, patiently};
use crate::oracle::Era;
use crate::plan::CONSUMER_GROUP;
use crate::world::World;

/// One life of a consumer, from its joining until it is out.
struct Member {
    id: String,
    instance: Option<String>,
    assignor: Option<Assignor>,
    /// It subscribes to every topic, and not only to one.
    has_pattern: bool,
    era: Era,
    epoch: MemberEpoch,
    told: PartitionSet,
    owned: PartitionSet,
}

pub async fn run(world: Rc<World>, number: usize) {
    while next_turn(&world).await {
        let mut member = Member::new(&world, number.is_multiple_of(2).then(|| number.to_string()));
        while next_turn(&world).await && member.era == world.oracle.borrow().era() {
            if world.dice.chance(0.02) {
                member.stop(&world).await;
                break;
            }
            match world.dice.within(0..10) {
                0..4 => drop(member.commit(&world).await),
                4 => drop(fetch_offsets(&world, CONSUMER_GROUP).await),
                _ if member.heartbeat(&world).await.is_err() => break,
                _ => {}
            }
            if world.dice.chance(0.7) {
                member.own(&world, member.told.clone());
            }
        }
        member.own(&world, PartitionSet::default());
    }
}

/// Once the others have stopped, a newcomer comes to own every partition.
pub async fn check_that_it_assigns(world: &Rc<World>) {
    if world.plan.consumer_group_members == 0 {
        return;
    }
    let newcomer = || Member { has_pattern: true, ..Member::new(world, None) };
    let mut member = newcomer();
    let owns_all = async || {
        if member.heartbeat(world).await.is_err() {
            member = newcomer();
        }
        member.own(world, member.told.clone());
        let catalog = world.cluster().catalog()?;
        member.owned.iter().eq(catalog.topics().flat_map(|topic| topic.partitions())).then_some(())
    };
    world.eventually("a consumer group's last member owns everything", owns_all).await;
    member.epoch = MemberEpoch::LEAVE;
    member.heartbeat(world).await.ok();
}

impl Member {
    fn new(world: &World, instance: Option<String>) -> Self {
        Self {
            id: world.dice.number().to_string(),
            instance,
            assignor: world.dice.pick(&[None, Some(Assignor::Uniform), Some(Assignor::Range)]),
            has_pattern: world.dice.chance(0.8),
            era: world.oracle.borrow().era(),
            epoch: MemberEpoch::JOIN,
            told: PartitionSet::default(),
            owned: PartitionSet::default(),
        }
    }

    fn own(&mut self, world: &World, partitions: PartitionSet) {
        let mut oracle = world.oracle.borrow_mut();
        if self.era == oracle.era() {
            oracle.owners.owns(self.era, &self.id, &partitions);
        }
        self.owned = partitions;
    }

    /// Fails if the member is out.
    async fn heartbeat(&mut self, world: &Rc<World>) -> Result<(), GroupRefusal> {
        use GroupRefusal::*;
        let Some(broker) = coordinator(world, CONSUMER_GROUP) else { return Ok(()) };
        let request = self.request(&broker.node_client.view().catalog);
        let ousted = world.oracle.borrow().owners.why_ousted(&self.id);
        let Some(reply) = send(world, &broker, CONSUMER_GROUP, request) else { return Ok(()) };
        match patiently(reply).await {
            Some(GroupReply::Heartbeat(answer)) => {
                self.epoch = answer.epoch;
                if let Some(told) = answer.assignment.filter(|_| ousted.is_none()) {
                    let granted = told.iter().filter(|&it| !self.owned.contains(it));
                    let granted = Vec::from_iter(granted);
                    world.counts.borrow_mut().partitions_granted += granted.len() as u64;
                    self.own(world, self.owned.iter().chain(granted).collect());
                    self.told = told;
                }
                Ok(())
            }
            Some(GroupReply::Refused(out @ (UnknownMember | FencedEpoch | FencedInstance))) => {
                Err(out)
            }
            Some(GroupReply::Refused(flaw @ (InvalidHeartbeat(_) | HasClassicMembers))) => {
                panic!("a heartbeat got {flaw:?}")
            }
            Some(GroupReply::Refused(_)) | None => Ok(()),
            Some(other) => panic!("a heartbeat got {other:?}"),
        }
    }

    fn request(&self, catalog: &Catalog) -> GroupRequest {
        let matches = catalog.topics().map(|topic| topic.id).collect();
        GroupRequest::ConsumerHeartbeat(Box::new(ConsumerHeartbeat {
            group: CONSUMER_GROUP.into(),
            member: self.id.clone(),
            epoch: self.epoch,
            instance: self.instance.clone(),
            seen: TopicsSeen { topics: catalog.topics_version(), acls: 0 },
            rebalance_timeout: Some(Duration::from_secs(2)),
            topics: Some(["kept".into()].into()),
            pattern: self.has_pattern.then(|| Pattern { text: ".*".into(), matches }),
            assignor: self.assignor,
            owned: Some(self.owned.clone()),
            ..ConsumerHeartbeat::default()
        }))
    }

    async fn commit(&self, world: &Rc<World>) -> Option<()> {
        let broker = coordinator(world, CONSUMER_GROUP)?;
        let catalog = broker.node_client.view().catalog.clone();
        let kept = self.owned.iter().filter(|&it| {
            catalog.shard_of(it).is_some() && catalog.topic_by_id(it.topic).is_some_and(is_kept)
        });
        let partition = world.dice.shuffled(kept).pop()?;
        let generation = GroupGeneration(self.epoch.0);
        let caller = Caller { member: self.id.clone(), instance: None, generation };
        let ousted = world.oracle.borrow().owners.why_ousted(&self.id);
        let reply = commit_at(world, &broker, CONSUMER_GROUP, Some(caller), partition).await?;
        if reply == GroupReply::Each(vec![Ok(())]) && self.era == world.oracle.borrow().era() {
            assert_eq!(ousted, None, "a partition had two owners, and {} still commits", self.id);
        }
        Some(())
    }

    async fn stop(&mut self, world: &Rc<World>) {
        self.own(world, PartitionSet::default());
        if world.dice.chance(0.8) {
            let is_static = self.instance.is_some();
            self.epoch = if is_static { MemberEpoch::STEP_AWAY } else { MemberEpoch::LEAVE };
            self.heartbeat(world).await.ok();
        }
    }
}
