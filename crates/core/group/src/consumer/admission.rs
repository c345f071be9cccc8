//! Joining a consumer group, and leaving it.
//!
//! Invariant: an instance id has one holder, and passes to another only once that one has stopped.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::{Ticket, TopicId};

use super::ConsumerGroup;
use super::saving::Step;
use crate::outbox::Outbox;
use crate::topic_id_fence::TopicIdFence;
use crate::{
    Consumer, ConsumerHeartbeat, GroupRefusal, GroupReply, Leaver, MemberEpoch, PartitionSet,
    Subscription, limits,
};

impl ConsumerGroup {
    /// A member that joins has no positions, so every topic before `next_topic` is within its fence.
    pub(super) fn join(
        &mut self,
        join: &ConsumerHeartbeat,
        next_topic: TopicId,
    ) -> Result<Step, GroupRefusal> {
        let former = self.former_id(join)?;
        if former.is_none() && self.members.len() >= limits::MEMBERS {
            return Err(GroupRefusal::Full);
        } else if former.is_none() && self.members.len() + self.proposals.len() >= limits::MEMBERS {
            return Err(GroupRefusal::Busy);
        }
        let (subscription, epoch) = (Subscription::default().after(join), self.next_epoch());
        let mut consumer = Consumer {
            instance: join.instance.clone(),
            rack: join.rack.clone(),
            client_id: join.client_id.clone(),
            client_host: join.client_host.clone(),
            rebalance_timeout: join.rebalance_timeout.unwrap_or_default(),
            subscription: subscription.unwrap_or_default(),
            epoch,
            previous_epoch: epoch,
            fence: TopicIdFence(Some(next_topic)),
            fence_epoch: epoch,
            ..Consumer::default()
        };
        // It gets its partitions back at once, and the others notice nothing.
        if let Some(old) = former.as_ref().map(|id| &self.members[id].saved)
            && old.subscription == consumer.subscription
        {
            (consumer.assigned, consumer.fence) = (old.assigned.clone(), old.fence);
        }
        // This may be a late copy of its first request, and the member may still read all that it had.
        if let Some(old) = self.members.get(join.member.as_str()).filter(|it| !it.saved.is_away) {
            consumer.revoking = old.saved.owned().minus(&consumer.assigned);
            // If the copy changes nothing, the member carries on as if it had missed an answer.
            if consumer.revoking.is_empty() && consumer.subscription == old.saved.subscription {
                consumer.previous_epoch = old.saved.epoch;
            }
        }
        let replaces = former.filter(|former| **former != *join.member);
        Ok(Step { replaces, is_new: true, tells_assignment: true, ..Step::to(consumer) })
    }

    /// What it was to give up is free at once, since it has stopped.
    pub(super) fn step_away(&self, heartbeat: &ConsumerHeartbeat) -> Result<Step, GroupRefusal> {
        let saved = &*self.identify(&heartbeat.member, heartbeat.instance.as_deref())?.saved;
        Ok(Step::to(Consumer { is_away: true, revoking: PartitionSet::default(), ..saved.clone() }))
    }

    pub(super) fn leave(
        &mut self,
        ticket: Ticket,
        heartbeat: &ConsumerHeartbeat,
        out: &mut Outbox,
    ) -> Result<(), GroupRefusal> {
        self.identify(&heartbeat.member, heartbeat.instance.as_deref())?;
        let answer = self.answer(MemberEpoch::LEAVE, false, None);
        self.remove(vec![heartbeat.member.as_str().into()], Some((ticket, answer)), out);
        Ok(())
    }

    /// What a classic joiner is told. If all members have stopped, it takes out its predecessor and waits.
    pub fn make_way(&mut self, instance: Option<&str>, out: &mut Outbox) -> GroupRefusal {
        if !self.consumers().all(|it| it.is_away) {
            return GroupRefusal::InconsistentProtocol;
        }
        if let Some(id) = self.holder(instance).filter(|id| !self.busy.contains(*id)) {
            self.remove(vec![id.clone()], None, out);
        }
        GroupRefusal::Busy
    }

    /// An operator removes members, with the classic protocol's LeaveGroup.
    pub fn dismiss(
        &mut self,
        ticket: Ticket,
        leavers: &[Leaver],
        out: &mut Outbox,
    ) -> Result<(), GroupRefusal> {
        let mut ids = BTreeSet::<Arc<str>>::new();
        let results = Vec::from_iter(leavers.iter().map(|leaver| {
            let instance = leaver.instance.as_deref();
            let id = leaver.member.as_deref().or_else(|| Some(self.holder(instance)?));
            let id = id.ok_or(GroupRefusal::UnknownMember)?;
            self.identify(id, instance)?;
            ids.insert(id.into());
            Ok(())
        }));
        if !ids.is_disjoint(&self.busy) {
            return Err(GroupRefusal::Busy);
        } else if ids.is_empty() {
            out.reply(ticket, GroupReply::Each(results));
        } else {
            self.remove(Vec::from_iter(ids), Some((ticket, GroupReply::Each(results))), out);
        }
        Ok(())
    }

    /// The id under which the joiner is a member already. `None` for a newcomer.
    fn former_id(&self, join: &ConsumerHeartbeat) -> Result<Option<Arc<str>>, GroupRefusal> {
        let own = self.members.get_key_value(join.member.as_str());
        match (own, self.holder(join.instance.as_deref())) {
            (Some((id, own)), _) if own.saved.instance == join.instance => Ok(Some(id.clone())),
            (Some(_), _) => Err(GroupRefusal::InvalidHeartbeat("its instance id has changed")),
            (None, Some(holder)) if self.busy.contains(holder) => Err(GroupRefusal::Busy),
            (None, Some(holder)) if self.members[holder].saved.is_away => Ok(Some(holder.clone())),
            (None, Some(_)) => Err(GroupRefusal::UnreleasedInstance),
            (None, None) => Ok(None),
        }
    }
}
