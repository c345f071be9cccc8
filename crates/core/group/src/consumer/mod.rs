//! A group of KIP-848's protocol, in which the coordinator assigns and nobody waits for everybody.
//!
//! An `assignor` gives each member a *target*. Each heartbeat moves its member one step toward that
//! (`reconciliation`): it first gives up what it should not have, and then takes what has become free.
//! A step goes through the log before the member hears of it (`saving`).
//!
//! Invariant: no partition has two owners. One is given out only while it is not in `taken`, which it
//! leaves only once the log says that its owner gave it up or is gone.

mod admission;
mod heirs;
mod reconciliation;
mod saving;
mod shortage;
mod tenure;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_types::{CatalogVersion, Moment, PartitionId, Ticket, TopicId};

use self::saving::Proposal;
use self::shortage::Shortage;
use self::tenure::Tenure;
use crate::assignor::{Basis, Origin};
use crate::delay::Delay;
use crate::outbox::Outbox;
use crate::stored_consumers::{Consumer, Consumers, Progress};
use crate::topic_id_fence::TopicIdFence;
use crate::{
    Caller, ChangeId, ConsumerDescription, ConsumerHeartbeat, DescribedConsumer, GroupRefusal,
    GroupState, KnownTopics, MemberEpoch, PartitionSet, Targets, TopicsSeen, limits,
};

/// Members that fall silent one after another are put out together, since each look walks them all.
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
const PUT_OUT_AT_ONCE: usize = 512;
/// A commit is seldom under way for even one move of its member's fence.
const EARLIER_FENCES: usize = 8;
/// A member's fixed weight covers so many.
const LOGGED_FENCES: usize = 4;

pub(crate) struct ConsumerGroup {
    pub name: Arc<str>,
    /// The user whose share its members take.
    pub owner: Arc<str>,
    session_timeout: Duration,
    progress: Progress,
    members: BTreeMap<Arc<str>, Member>,
    /// The static members' ids, by instance id.
    holders: BTreeMap<String, Arc<str>>,
    /// What the members own, and what proposals are about to give them.
    taken: PartitionSet,
    proposals: BTreeMap<ChangeId, Proposal>,
    /// The members that those concern, and the instance ids. Each has one change under way at most.
    busy: BTreeSet<Arc<str>>,
    busy_instances: BTreeSet<String>,
    /// Of the members, and of what proposals would add.
    members_weight: usize,
    /// The last change to who is a member, or to a subscription.
    last_change: ChangeId,
    /// Where the members' targets came from.
    targets: Option<Origin>,
    /// Nobody is overdue before then.
    look_at: Moment,
    shortage: Shortage,
    /// The catalog's next topic id when this coordinator last looked for `heirs`.
    pub heirs_sought_at: Option<TopicId>,
}

struct Member {
    /// As the log has it.
    saved: Arc<Consumer>,
    weight: usize,
    /// The change that brought its subscription. An older target is not meant for it.
    subscribed_by: ChangeId,
    target: Option<PartitionSet>,
    /// It has its target, and nothing to give up.
    is_settled: bool,
    /// The catalog's next topic id when none of its topics was last found to be renamed.
    names_checked_at: Option<TopicId>,
    /// When its pattern's matches were last found to be right.
    matched: Option<TopicsSeen>,
    /// It was loaded from the log, and has not been heard since.
    is_absent: bool,
    session_ends: Moment,
    /// `NEVER` unless it is revoking.
    revoke_by: Moment,
    delay: Delay,
    tenure: Tenure,
    /// Each with the epoch from which it held, oldest first. The log has fewer, or none.
    earlier_fences: Vec<(MemberEpoch, TopicIdFence)>,
    /// The topics of which it last said that it has a partition, if this coordinator has heard that.
    reported_topics: Option<BTreeSet<TopicId>>,
}

impl ConsumerGroup {
    /// Every member gets a whole session in which to find this coordinator.
    pub fn new(
        name: Arc<str>,
        owner: Arc<str>,
        stored: &Consumers,
        session_timeout: Duration,
        now: Moment,
    ) -> Self {
        let mut group = Self {
            name,
            owner,
            session_timeout,
            progress: stored.progress,
            members: BTreeMap::new(),
            holders: BTreeMap::new(),
            taken: owned_by(stored.members.into_iter().map(|(_, consumer)| consumer)),
            proposals: BTreeMap::new(),
            busy: BTreeSet::new(),
            busy_instances: BTreeSet::new(),
            members_weight: 0,
            last_change: ChangeId::default(),
            targets: None,
            look_at: Moment::NEVER,
            shortage: Shortage::default(),
            heirs_sought_at: None,
        };
        for (id, consumer) in &stored.members {
            group.insert(now, id.clone(), consumer.clone(), None);
        }
        group.members.values_mut().for_each(|it| (it.is_absent, it.reported_topics) = (true, None));
        group
    }

    /// Returns the member's fence. A commit that crossed a change of the member's epoch still counts
    /// for what the member owns, as in KIP-1251.
    pub fn permit_commit(
        &mut self,
        now: Moment,
        caller: Option<&Caller>,
        mut partitions: impl Iterator<Item = PartitionId>,
        topics: &dyn KnownTopics,
    ) -> Result<TopicIdFence, GroupRefusal> {
        let caller = caller.ok_or(GroupRefusal::UnknownMember)?;
        let (member, fence) = self.check_epoch(caller)?;
        // A request from before the member's fence moved may be about an earlier topic of the same name.
        let is_kept = |it: PartitionId| {
            member.owns(it) && (fence == member.fence || !fence.excludes(it.topic, topics))
        };
        if member.epoch.0 != caller.generation.0 && !partitions.all(is_kept) {
            return Err(GroupRefusal::StaleEpoch);
        }
        let member = self.members.get_mut(caller.member.as_str()).expect("it was identified");
        // It lives, and has found this coordinator. franz-go's heartbeats back off for up to 5 s, and so
        // can miss one coordinator after another. Only heartbeats renew the session from here on.
        if member.is_absent {
            (member.is_absent, member.session_ends) = (false, now + self.session_timeout);
        }
        Ok(member.saved.fence)
    }

    /// A transaction's offsets count only if no other member can have had their partitions since the
    /// caller's epoch. That one would have copied the same records.
    pub fn check_tenure(&self, caller: &Caller) -> Result<(), GroupRefusal> {
        let member = self.identify(&caller.member, caller.instance.as_deref())?;
        let epoch = MemberEpoch(caller.generation.0);
        let is_unbroken = epoch == member.saved.epoch || member.tenure.includes(epoch);
        if is_unbroken { Ok(()) } else { Err(GroupRefusal::StaleEpoch) }
    }

    /// The member, and the fence that it had at the caller's epoch.
    pub fn check_epoch(&self, caller: &Caller) -> Result<(&Consumer, TopicIdFence), GroupRefusal> {
        let Member { saved, earlier_fences, .. } =
            self.identify(&caller.member, caller.instance.as_deref())?;
        let epoch = MemberEpoch(caller.generation.0);
        let fence = if epoch == saved.epoch || (saved.fence_epoch..saved.epoch).contains(&epoch) {
            Some(saved.fence)
        } else {
            let then = earlier_fences
                .iter()
                .rfind(|(since, _)| (*since..saved.fence_epoch).contains(&epoch));
            then.map(|(_, fence)| *fence)
        };
        Ok((saved, fence.filter(|_| !saved.is_away).ok_or(GroupRefusal::StaleEpoch)?))
    }

    /// For a transaction that does not say which member it works for. Unless its partitions have been
    /// given out, it may be any.
    pub fn fence_of_unnamed_member(
        &self,
        mut partitions: impl Iterator<Item = PartitionId>,
        topics: &dyn KnownTopics,
    ) -> TopicIdFence {
        let lowest = TopicIdFence(self.consumers().filter_map(|it| it.fence.0).min());
        let is_in_doubt =
            |it: PartitionId| lowest.excludes(it.topic, topics) && !self.taken.contains(it);
        if partitions.any(is_in_doubt) { lowest } else { TopicIdFence::NONE }
    }

    /// What the member is about to be relieved of, in topics that have come back or may do so.
    pub fn interrupted(&self, id: &str, topics: &dyn KnownTopics) -> PartitionSet {
        let may_lose =
            |it: &&Member| !it.is_settled || it.names_checked_at != Some(topics.next_id());
        let Some(member) =
            self.members.get(id).filter(may_lose).filter(|_| !self.busy.contains(id))
        else {
            return PartitionSet::default();
        };
        // Its target may have been worked out while the topic was gone.
        let is_missed = |topic| {
            self.targets.is_some_and(|it| topics.as_new_as(topic) >= it.next_topic)
                && member.target.as_ref().is_some_and(|it| it.from(topic, 0).next().is_none())
        };
        let is_interrupted = |topic| {
            topics.can_be_undeleted(topic)
                || member.saved.fence.excludes(topic, topics)
                || is_missed(topic)
        };
        member.saved.assigned.runs().iter().filter(|it| is_interrupted(it.topic)).cloned().collect()
    }

    /// Puts out the members that are silent, or too slow to give up partitions.
    pub fn advance(&mut self, now: Moment, out: &mut Outbox) {
        if now < self.look_at {
            return;
        }
        let (mut overdue, mut next) = (Vec::new(), Moment::NEVER);
        for (id, member) in &self.members {
            if member.deadline() > now {
                next = next.min(member.deadline());
                continue;
            }
            // The log may refuse, or this one may have to wait for the next look.
            next = next.min(now + limits::SAVE_RETRY);
            if overdue.len() < PUT_OUT_AT_ONCE && !self.busy.contains(id) {
                overdue.push(id.clone());
            }
        }
        self.look_at = next.max(now + BETWEEN_LOOKS);
        if !overdue.is_empty() {
            self.remove(overdue, None, out);
        }
    }

    pub fn next_wake(&self) -> Moment {
        self.look_at
    }

    pub fn absent_until(&self, id: &str) -> Option<Moment> {
        self.members.get(id).filter(|member| member.is_absent).map(|member| member.session_ends)
    }

    pub fn end_session_by(&mut self, id: &str, end: Moment) {
        if let Some(member) = self.members.get_mut(id) {
            member.session_ends = member.session_ends.min(end);
            self.look_at = self.look_at.min(end);
        }
    }

    /// None while a change is under way, after which it may be over.
    pub fn delay(&self, id: &str) -> Option<Delay> {
        self.members.get(id).filter(|_| !self.busy.contains(id)).map(|member| member.delay)
    }

    pub fn resume_delay(&mut self, id: &str, earlier: Duration) {
        if let Some(member) = self.members.get_mut(id).filter(|it| !it.saved.revoking.is_empty()) {
            member.delay.earlier = earlier;
        }
    }

    /// Topics may have been created, grown or deleted.
    pub fn notice(&mut self, topics_version: CatalogVersion) {
        self.progress.topics_version = self.progress.topics_version.max(topics_version);
    }

    /// What new targets would have to be worked out from, if it needs any.
    pub fn wants_targets(&self) -> Option<Basis> {
        let basis = Basis { change: self.last_change, topics: self.progress.topics_version };
        let has_them = self.targets.is_some_and(|had| had.basis.covers(basis));
        (!has_them && !self.members.is_empty()).then_some(basis)
    }

    pub fn set_targets(&mut self, targets: &Targets) {
        self.notice(targets.origin.basis.topics);
        self.targets = Some(targets.origin);
        let mut given = targets.members.iter().peekable();
        for (id, member) in &mut self.members {
            while given.next_if(|(other, _)| other < id).is_some() {}
            let target = given.next_if(|(other, _)| other == id).map(|(_, it)| it.clone());
            member.target = target.filter(|_| member.subscribed_by <= targets.origin.basis.change);
            member.settle();
        }
    }

    pub fn state(&self) -> GroupState {
        if self.members.is_empty() {
            GroupState::Empty
        } else if self.wants_targets().is_some() {
            GroupState::Assigning
        } else if self.members.values().all(|member| member.is_settled) {
            GroupState::Stable
        } else {
            GroupState::Reconciling
        }
    }

    pub fn describe(&self, counters: crate::GroupCounters) -> ConsumerDescription {
        let members = self.members.iter().map(|(id, member)| DescribedConsumer {
            member: id.clone(),
            consumer: member.saved.clone(),
            target: member.target.clone().unwrap_or_default(),
        });
        ConsumerDescription {
            state: self.state(),
            epoch: self.progress.epoch,
            assignor: self.targets.map(|it| it.assignor).unwrap_or_default(),
            members: members.collect(),
            counters,
        }
    }

    pub fn consumers(&self) -> impl ExactSizeIterator<Item = &Consumer> {
        self.members.values().map(|member| &*member.saved)
    }

    /// Whether it has no members, and nobody is about to be one.
    pub fn is_spent(&self) -> bool {
        self.members.is_empty() && self.proposals.is_empty()
    }

    pub fn weight(&self) -> usize {
        limits::LIVE_GROUP_OVERHEAD + self.name.len() + self.members_weight
    }

    /// The requests that wait for an answer.
    pub fn held(&self) -> impl Iterator<Item = Ticket> {
        self.proposals.values().filter_map(Proposal::ticket)
    }

    /// Roughly the bytes that a heartbeat makes it walk, besides the heartbeat's own.
    pub fn cost_of(&self, heartbeat: &ConsumerHeartbeat) -> usize {
        let id = self.holder(heartbeat.instance.as_deref()).map_or(&*heartbeat.member, |it| it);
        let Some(member) = self.members.get(id) else { return 0 };
        if member.is_settled && heartbeat.epoch == member.saved.epoch && heartbeat.items() == 0 {
            return 0;
        }
        let target = member.target.as_ref().map_or(0, |it| it.runs().len());
        member.weight + target * limits::RUN_WEIGHT + size_of_val(self.taken.runs()) / 2
    }

    fn identify(&self, id: &str, instance: Option<&str>) -> Result<&Member, GroupRefusal> {
        match instance.map(|instance| self.holders.get(instance)) {
            Some(None) => Err(GroupRefusal::UnknownMember),
            Some(Some(holder)) if **holder != *id => Err(GroupRefusal::FencedInstance),
            _ => self.members.get(id).ok_or(GroupRefusal::UnknownMember),
        }
    }

    /// The id of the static member that has this instance id.
    fn holder(&self, instance: Option<&str>) -> Option<&Arc<str>> {
        self.holders.get(instance?)
    }

    /// `earlier` is what it was before this change.
    fn insert(
        &mut self,
        now: Moment,
        id: Arc<str>,
        saved: Arc<Consumer>,
        mut earlier: Option<Member>,
    ) {
        let revoke_by = match &earlier {
            _ if saved.revoking.is_empty() => Moment::NEVER,
            // With a new epoch it has given up what it had to, and this is the next revocation.
            Some(earlier) if earlier.saved.epoch == saved.epoch => {
                earlier.revoke_by.min(now + saved.rebalance_timeout)
            }
            _ => now + saved.rebalance_timeout,
        };
        let goes_on = |it: &&Member| it.saved.epoch == saved.epoch && !saved.revoking.is_empty();
        let delay = earlier.as_ref().filter(goes_on).map_or_else(Delay::default, |it| it.delay);
        let tenure =
            earlier.as_ref().map_or(Tenure::new(&saved), |it| it.tenure.after(&it.saved, &saved));
        let (earlier_fences, reported_topics) = match &mut earlier {
            Some(it) if it.saved.epoch == saved.epoch || it.saved.epoch == saved.previous_epoch => {
                (it.fences_before(&saved), it.reported_topics.take())
            }
            // It has joined, and so owns nothing.
            _ => (saved.earlier_fences.clone(), Some(BTreeSet::new())),
        };
        let (subscribed_by, target, matched) = earlier
            .map_or((self.last_change, None, None), |it| (it.subscribed_by, it.target, it.matched));
        self.holders.extend(saved.instance.clone().map(|instance| (instance, id.clone())));
        let mut member = Member {
            weight: saved.weight(&id),
            saved,
            subscribed_by,
            target,
            is_settled: false,
            names_checked_at: None,
            matched,
            is_absent: false,
            session_ends: now + self.session_timeout,
            revoke_by,
            delay,
            tenure,
            earlier_fences,
            reported_topics,
        };
        member.settle();
        self.members_weight += member.weight;
        self.look_at = self.look_at.min(member.deadline());
        self.members.insert(id, member);
    }

    /// Leaves its partitions in `taken`.
    fn take(&mut self, id: &str) -> Option<Member> {
        let member = self.members.remove(id)?;
        member.saved.instance.as_ref().map(|instance| self.holders.remove(instance));
        self.members_weight -= member.weight;
        Some(member)
    }
}

impl Member {
    fn deadline(&self) -> Moment {
        self.session_ends.min(self.revoke_by)
    }

    /// Its target and its pattern's matches were for what it subscribed to before this change.
    fn resubscribed(self, change: ChangeId) -> Self {
        Self { subscribed_by: change, target: None, matched: None, ..self }
    }

    fn fences_before(&mut self, next: &Consumer) -> Vec<(MemberEpoch, TopicIdFence)> {
        let mut fences = std::mem::take(&mut self.earlier_fences);
        if self.saved.fence_epoch != next.fence_epoch {
            fences.push((self.saved.fence_epoch, self.saved.fence));
        }
        fences.split_off(fences.len().saturating_sub(EARLIER_FENCES))
    }

    fn settle(&mut self) {
        self.is_settled =
            self.saved.revoking.is_empty() && self.target.as_ref() == Some(&self.saved.assigned);
    }
}

fn owned_by<'a>(consumers: impl Iterator<Item = &'a Arc<Consumer>>) -> PartitionSet {
    consumers.flat_map(|it| it.assigned.runs().iter().chain(it.revoking.runs())).cloned().collect()
}
