//! The members of one group, and who may speak for it.
//!
//! ```text
//! Empty ──a join──► Gathering ──a lull──► Syncing ──the leader assigns──► Stable
//!                                          ▲   │                            │
//!                          all have joined │   ▼  someone joins, leaves     │
//!                                         Joining ◄── or falls silent ──────┘
//! ```
//!
//! Any phase leads back to `Empty` once nobody is left.
//!
//! Invariant: a request counts only if it names a current member and the current generation.

mod admission;
mod member;
pub(crate) mod member_id;
mod members;
mod rebalance;
mod shortage;
mod unread;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_types::{CatalogVersion, Moment, PartitionId, Ticket, TopicId};

use self::member::Member;
use self::member_id::birth;
use self::members::Members;
use self::unread::LastLook;
use crate::delay::Delay;
use crate::group_metadata::Agreement;
use crate::outbox::Outbox;
use crate::subscription;
use crate::topic_id_fence::{TopicIdFence, partitions_of};
use crate::{
    Caller, ChangeId, GroupMetadata, GroupRefusal, GroupReply, GroupState, KnownTopics, Leaver,
    PartitionSet, limits,
};

pub(crate) struct ClassicGroup {
    pub name: Arc<str>,
    /// The user whose share its members take.
    pub owner: Arc<str>,
    pub agreement: Agreement,
    pub members: Members,
    /// The static members' ids, by instance id.
    holders: BTreeMap<String, String>,
    phase: Phase,
    save: Save,
    loaded_at: Moment,
    /// The weight of the subscriptions and assignments that have arrived since the last metadata
    /// write.
    received: usize,
    /// The fence of the last member that was expelled, and when its session would have ended.
    /// aiokafka commits once more before it joins again, and then as an outsider.
    expelled: Option<(TopicIdFence, Moment)>,
    /// Until then: how many members it had before some were put out as past lost output.
    full_size: usize,
    /// The topics before this one have been looked at by [`Self::notice_unread_partitions`].
    next_topic: Option<TopicId>,
    last_look: Option<LastLook>,
    /// What an earlier coordinator has stored. It stands in for the last look until this one's first.
    /// The assignment that it was stored with may have healed it, so it says nothing of a later one.
    tried_finding: Option<u64>,
    /// The version of the topics at which its [`Self::interrupted`] partitions were last seen to.
    pub places_kept_at: Option<CatalogVersion>,
    /// It had no room to keep its places in some topic that has come back since this id was given out.
    pub interrupted_since: Option<TopicId>,
    /// The log has members of it.
    is_running: bool,
    /// Of its assignments, once the log has had no room for them.
    pub bytes_left_out: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Empty,
    /// A group that was empty cannot know who is still to come, so it waits for a lull.
    Gathering {
        lull: Moment,
        deadline: Moment,
    },
    Joining {
        deadline: Moment,
    },
    Syncing {
        deadline: Moment,
    },
    Stable,
}

/// Whether the log has the latest group metadata.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Save {
    Done,
    /// It has booked a turn, and is proposed then if the group is stable.
    Booked(Moment),
    Proposed(ChangeId),
    RetryAt(Moment),
}

impl ClassicGroup {
    /// Every member in the metadata gets a whole session in which to find this coordinator.
    pub fn new(
        name: Arc<str>,
        owner: Arc<str>,
        group_metadata: &GroupMetadata,
        now: Moment,
    ) -> Self {
        let fences =
            group_metadata.fences.iter().copied().chain(std::iter::repeat(TopicIdFence::NONE));
        let mut members = Members::default();
        for ((id, profile), fence) in group_metadata.members.iter().zip(fences) {
            let mut member = Member::new(profile.clone(), fence, now);
            (member.is_absent, member.lacks_topic_since) = (true, group_metadata.lacks_topic_since);
            members.insert(id.clone(), member);
        }
        let phase = if members.is_empty() { Phase::Empty } else { Phase::Stable };
        let agreement = group_metadata.agreement.clone();
        let holder =
            |(id, member): (&String, &Member)| Some((member.profile.instance.clone()?, id.clone()));
        let holders = members.iter().filter_map(holder).collect();
        Self {
            name,
            owner,
            agreement,
            members,
            holders,
            phase,
            save: Save::Done,
            loaded_at: now,
            received: 0,
            expelled: None,
            full_size: 0,
            next_topic: group_metadata.next_topic,
            last_look: None,
            tried_finding: group_metadata.tried_finding,
            places_kept_at: None,
            is_running: phase == Phase::Stable,
            bytes_left_out: None,
            interrupted_since: group_metadata.interrupted_since,
        }
    }

    pub fn heartbeat(&mut self, now: Moment, caller: &Caller) -> Result<(), GroupRefusal> {
        self.hear(now, caller)?;
        if self.awaits_joins() { Err(GroupRefusal::RebalanceInProgress) } else { Ok(()) }
    }

    /// Notes what a member's heartbeat was answered. Returns whether a timer may have become earlier.
    pub fn note_answer(&mut self, now: Moment, id: &str) -> bool {
        let (is_awaited, awaits_joins) = (self.awaits(id), self.awaits_joins());
        let note = |member: &mut Member| {
            if !is_awaited && self.loaded_at + member.profile.session_timeout <= now {
                // Whoever wanted the rebalance that it held up has given up.
                (member.delay, member.delay_in_assigning) = Default::default();
            }
            let must_act = is_awaited && member.held().is_none();
            let delay =
                if awaits_joins { &mut member.delay } else { &mut member.delay_in_assigning };
            must_act && delay.tell(now)
        };
        self.members.change(id, note).expect("its heartbeat was heard")
    }

    /// Whether the rebalance needs this member's join, or its assignments.
    pub fn awaits(&self, id: &str) -> bool {
        self.awaits_joins()
            || (matches!(self.phase, Phase::Syncing { .. }) && self.agreement.leader == id)
    }

    pub fn delay(&self, id: &str) -> Option<Delay> {
        self.members.get(id).map(|member| member.delay)
    }

    pub fn resume_delay(&mut self, id: &str, earlier: Duration) {
        self.members.change(id, |member| member.delay.earlier = earlier);
    }

    pub fn resume_delay_in_assigning(&mut self, id: &str, earlier: Duration) {
        self.members.change(id, |member| member.delay_in_assigning.earlier = earlier);
    }

    /// Members commit what they have read just before they rejoin, so the old generation counts
    /// until the last of them has.
    pub fn permit_commit(
        &mut self,
        now: Moment,
        caller: Option<&Caller>,
    ) -> Result<(), GroupRefusal> {
        match caller {
            Some(caller) => self.hear(now, caller)?,
            None if self.members.is_empty() => {}
            None => return Err(GroupRefusal::UnknownMember),
        }
        match self.phase {
            Phase::Syncing { .. } => Err(GroupRefusal::RebalanceInProgress),
            _ => Ok(()),
        }
    }

    /// An outsider is taken at its word, unless it may be a member that has just been expelled.
    pub fn fence(&self, member: Option<&str>) -> TopicIdFence {
        let member = member.and_then(|id| self.members.get(id));
        let outsiders = self.expelled.map_or(TopicIdFence::NONE, |(fence, _)| fence);
        member.map_or(outsiders, |member| member.fence)
    }

    /// A member that holds one of these partitions by its topic's name, though the topic is beyond its fence.
    pub fn stale_holder(
        &self,
        partitions: impl Iterator<Item = PartitionId>,
        topics: &dyn KnownTopics,
    ) -> Option<&str> {
        let partitions = BTreeSet::from_iter(partitions);
        let newest = partitions.iter().map(|it| it.topic).max_by_key(|&it| topics.named_at(it))?;
        let holds_one = |member: &Member| {
            let mut held = subscription::assigned(&member.profile.assignment).into_iter().flatten();
            held.any(|(name, indexes)| {
                let topic = topics.named(name).filter(|&it| member.fence.excludes(it, topics));
                let id = |index| Some(PartitionId::new(topic?, u32::from_be_bytes(index)));
                indexes.iter().copied().map_while(id).any(|it| partitions.contains(&it))
            })
        };
        let mut older = self.members.iter().filter(|(_, it)| it.fence.excludes(newest, topics));
        older.find(|(_, member)| holds_one(member)).map(|(id, _)| &**id)
    }

    /// What its members hold in topics that are deleted, or have come back since they were assigned.
    /// `with_heirs` adds all of each topic that has taken the name of such a one, or one that they wait for.
    pub fn interrupted(&self, topics: &dyn KnownTopics, with_heirs: bool) -> PartitionSet {
        let mut heirs = BTreeSet::new();
        let (mut found, mut lost) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for member in self.members.values() {
            let Some(fence) = member.fence.0 else { continue };
            if with_heirs && fence < topics.next_id() {
                let metadata = member.profile.metadata(&self.agreement.protocol);
                let names = metadata.and_then(|it| subscription::topics(it)).into_iter().flatten();
                let subscribed = names.filter_map(|it| topics.named(str::from_utf8(it).ok()?));
                heirs.extend(subscribed.filter(|&it| member.fence.excludes_as_heir(it, topics)));
            }
            for (name, indexes) in
                subscription::assigned(&member.profile.assignment).into_iter().flatten()
            {
                match topics.named(name).map(|it| (it, topics.as_new_as(it))) {
                    Some((_, age)) if age < fence => {}
                    Some((id, age)) if age != id => {
                        found.push((id, topics.partition_count(id).unwrap_or(0), indexes));
                    }
                    heir => {
                        heirs.extend(heir.filter(|_| with_heirs).map(|(id, _)| id));
                        lost.entry(name).or_default().push((fence, indexes));
                    }
                }
            }
        }
        let mut deleted = BTreeMap::<_, Vec<_>>::new();
        if !lost.is_empty() {
            topics.each_deleted(&mut |name, id, count| {
                if let Some((&name, _)) = lost.get_key_value(name) {
                    deleted.entry(name).or_default().push((id, count));
                }
            });
        }
        for (name, namesakes) in deleted {
            found.extend(lost[name].iter().filter_map(|&(fence, indexes)| {
                let &(id, count) = namesakes.iter().rfind(|(id, _)| *id < fence)?;
                Some((id, count, indexes))
            }));
        }
        let partitions = found.into_iter().flat_map(|(topic, count, indexes)| {
            let indexes = indexes.iter().map(|it| u32::from_be_bytes(*it));
            indexes.filter(move |&it| it < count).map(move |it| PartitionId::new(topic, it))
        });
        partitions.chain(partitions_of(heirs, topics)).take(limits::MOST_INTERRUPTED).collect()
    }

    /// Nothing less makes a cooperative consumer drop its positions, and ask where the group is.
    pub fn expel(&mut self, now: Moment, id: &str, out: &mut Outbox) {
        let Some(member) = self.members.get(id) else { return };
        self.expelled = Some((member.fence, now + member.profile.session_timeout));
        self.remove(now, id, GroupRefusal::UnknownMember, out);
        self.rebalance(now, out);
    }

    pub fn expel_past_lost_output(&mut self, now: Moment, id: &str, out: &mut Outbox) {
        if self.members.get(id).is_some() {
            self.full_size = self.full_size.max(self.members.len());
            self.expel(now, id, out);
        }
    }

    /// An expelled member learns that it is out only from its next heartbeat, and comes back under another id.
    pub fn may_have_an_unaware_outcast(&self) -> bool {
        self.members.len() < self.full_size
    }

    pub fn has_expelled_its_last(&self) -> bool {
        self.members.is_empty() && self.fence(None) != TopicIdFence::NONE
    }

    pub fn leave(
        &mut self,
        now: Moment,
        leaver: &Leaver,
        out: &mut Outbox,
    ) -> Result<(), GroupRefusal> {
        let instance = leaver.instance.as_deref();
        let id = leaver.member.as_ref().or_else(|| self.holder(instance));
        let id = id.ok_or(GroupRefusal::UnknownMember)?.clone();
        self.identify(&id, instance)?;
        self.remove(now, &id, GroupRefusal::UnknownMember, out);
        self.rebalance(now, out);
        Ok(())
    }

    pub fn absent_until(&self, id: &str) -> Option<Moment> {
        match self.members.get(id) {
            Some(member) => member.is_absent.then_some(member.session_ends),
            // It is gone, but the log has it until the rebalance ends. In a stable group it may only
            // have restarted under another id.
            None => (self.phase != Phase::Stable).then_some(Moment::START),
        }
    }

    pub fn end_session_by(&mut self, id: &str, end: Moment) {
        self.members.change(id, |member| member.session_ends = member.session_ends.min(end));
    }

    pub fn state(&self) -> GroupState {
        match self.phase {
            Phase::Empty => GroupState::Empty,
            Phase::Gathering { .. } | Phase::Joining { .. } => GroupState::PreparingRebalance,
            Phase::Syncing { .. } => GroupState::CompletingRebalance,
            Phase::Stable => GroupState::Stable,
        }
    }

    /// Whether it holds nothing that the log does not.
    pub fn is_spent(&self) -> bool {
        self.phase == Phase::Empty && self.save == Save::Done && self.expelled.is_none()
    }

    pub fn weight(&self) -> usize {
        limits::LIVE_GROUP_OVERHEAD
            + self.name.len()
            + self.agreement.weight()
            + self.members.weight()
    }

    /// The requests that wait for an answer.
    pub fn held(&self) -> impl Iterator<Item = Ticket> {
        self.members.values().filter_map(Member::held)
    }

    /// `room` is the most that the group may weigh. What does not make it heavier always fits.
    fn check_growth(&self, growth: usize, room: usize) -> Result<(), GroupRefusal> {
        if growth > room.saturating_sub(self.weight()) { Err(GroupRefusal::Full) } else { Ok(()) }
    }

    fn awaits_joins(&self) -> bool {
        matches!(self.phase, Phase::Gathering { .. } | Phase::Joining { .. })
    }

    fn hear(&mut self, now: Moment, caller: &Caller) -> Result<(), GroupRefusal> {
        let generation = self.agreement.generation;
        self.identify(&caller.member, caller.instance.as_deref())?;
        if caller.generation != generation {
            return Err(GroupRefusal::IllegalGeneration);
        }
        self.members.change(&caller.member, |member| member.hear(now));
        Ok(())
    }

    fn identify(&self, id: &str, instance: Option<&str>) -> Result<&Member, GroupRefusal> {
        let owns = |member: &Member| member.profile.instance.as_deref() == instance;
        if instance.is_some() && !self.members.get(id).is_some_and(owns) {
            // Being fenced ends a consumer, so only a later holder fences. An id later than the
            // holder's came from a coordinator that died before it saved the group metadata.
            let is_fenced = self.holder(instance).is_some_and(|holder| birth(holder) > birth(id));
            return Err(if is_fenced {
                GroupRefusal::FencedInstance
            } else {
                GroupRefusal::UnknownMember
            });
        }
        self.members.get(id).ok_or(GroupRefusal::UnknownMember)
    }

    /// The id of the static member that has this instance id.
    fn holder(&self, instance: Option<&str>) -> Option<&String> {
        self.holders.get(instance?)
    }

    fn insert(&mut self, id: String, member: Member) {
        if let Some(instance) = &member.profile.instance {
            let earlier = self.holders.insert(instance.clone(), id.clone());
            assert_eq!(earlier, None, "instance {instance} of group {} has two holders", self.name);
        }
        self.members.insert(id, member);
    }

    fn remove(&mut self, now: Moment, id: &str, why: GroupRefusal, out: &mut Outbox) {
        if let Some(mut member) = self.members.remove(id) {
            if let Some(instance) = &member.profile.instance {
                self.holders.remove(instance);
            }
            member.answer(now, GroupReply::Refused(why), out);
        }
    }
}
