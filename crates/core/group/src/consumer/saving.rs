//! Puts a consumer group's changes in the log, and acts on them once they are applied.
//!
//! The log may refuse any change and take the next, so no change builds on one that is under way.
//!
//! Invariant: the members are as the log has them, and each has one change under way at most.

use std::sync::Arc;

use weir_types::{Moment, Ticket};

use super::shortage::Cause;
use super::{ConsumerGroup, owned_by};
use crate::outbox::{Awaited, Outbox};
use crate::{
    ChangeId, Consumer, ConsumerHeartbeat, ConsumersChange, GroupChange, GroupOutcome,
    GroupRefusal, GroupReply, PartitionSet, limits,
};

/// What a heartbeat makes of its member.
pub(super) struct Step {
    pub consumer: Consumer,
    pub changes_the_log: bool,
    /// It joins, or its subscription changes, so it needs a new target.
    pub is_new: bool,
    pub cause: Cause,
    /// The static member whose place it takes.
    pub replaces: Option<Arc<str>>,
    /// What it is given that was nobody's.
    pub granted: PartitionSet,
    pub tells_assignment: bool,
}

/// A change that is under way.
#[derive(Default)]
pub(super) struct Proposal {
    change: ConsumersChange,
    is_new: bool,
    cause: Cause,
    granted: PartitionSet,
    growth: usize,
    /// Sent once it is applied.
    reply: Option<(Ticket, GroupReply)>,
}

impl Step {
    pub fn to(consumer: Consumer) -> Self {
        Self {
            consumer,
            changes_the_log: true,
            is_new: false,
            cause: Cause::Request,
            replaces: None,
            granted: PartitionSet::default(),
            tells_assignment: false,
        }
    }
}

impl Proposal {
    pub fn ticket(&self) -> Option<Ticket> {
        self.reply.as_ref().map(|(ticket, _)| *ticket)
    }

    fn members(&self) -> impl Iterator<Item = &Arc<str>> {
        self.change.removed.iter().chain(self.change.saved.iter().map(|(id, _)| id))
    }

    fn instance(&self) -> Option<&String> {
        self.change.saved.as_ref()?.1.instance.as_ref()
    }
}

impl ConsumerGroup {
    /// The group may weigh `room` bytes. What does not make it heavier always fits.
    pub(super) fn save(
        &mut self,
        now: Moment,
        heartbeat: &ConsumerHeartbeat,
        Step { consumer, is_new, cause, replaces, granted, .. }: Step,
        reply: (Ticket, GroupReply),
        room: usize,
        out: &mut Outbox,
    ) -> Result<(), GroupRefusal> {
        let id = Arc::<str>::from(heartbeat.member.as_str());
        let before = self.members.get(replaces.as_ref().unwrap_or(&id)).map_or(0, |it| it.weight);
        let growth = consumer.weight(&id).saturating_sub(before);
        if growth > cause.share_of(room, is_new).saturating_sub(self.weight()) {
            return Err(self.lacks_room(now, cause, &granted, out));
        }
        let excess = consumer.bytes(&id).saturating_sub(heartbeat.string_bytes());
        if excess > limits::UNPACED_BYTES && !out.metadata_pace.take(now, &self.owner, excess) {
            return Err(GroupRefusal::Busy);
        }
        let (removed, saved) = (Vec::from_iter(replaces), Some((id, consumer.into())));
        let change = ConsumersChange { progress: self.progress, removed, saved };
        self.propose(Proposal { change, is_new, cause, granted, growth, reply: Some(reply) }, out);
        Ok(())
    }

    /// Does nothing while another change of that member is under way.
    pub fn put_out(&mut self, id: &Arc<str>, out: &mut Outbox) {
        if self.members.contains_key(id) && !self.busy.contains(id) {
            self.remove(vec![id.clone()], None, out);
        }
    }

    /// None of them may be busy.
    pub(super) fn remove(
        &mut self,
        removed: Vec<Arc<str>>,
        reply: Option<(Ticket, GroupReply)>,
        out: &mut Outbox,
    ) {
        self.next_epoch();
        let change = ConsumersChange { progress: self.progress, removed, saved: None };
        self.propose(Proposal { change, is_new: true, reply, ..Proposal::default() }, out);
    }

    /// The log has applied or refused one of this group's changes.
    pub fn saved(&mut self, now: Moment, id: ChangeId, outcome: GroupOutcome, out: &mut Outbox) {
        let proposal = self.proposals.remove(&id).expect("a group lives as long as its proposals");
        for member in proposal.members() {
            assert!(self.busy.remove(member), "{member} had two changes under way");
        }
        proposal.instance().map(|instance| self.busy_instances.remove(instance));
        self.members_weight -= proposal.growth;
        let Proposal { change, is_new, cause, granted, reply, .. } = proposal;
        if let GroupOutcome::Refused(refusal) = outcome {
            self.taken = self.taken.minus(&granted);
            let is_full = refusal == GroupRefusal::Full;
            let refusal =
                if is_full { self.lacks_room(now, cause, &granted, out) } else { refusal };
            reply.into_iter().for_each(|(ticket, _)| out.refuse(ticket, refusal.clone()));
            return;
        }
        if is_new {
            self.last_change = id;
        }
        let gone = change.removed.iter().filter_map(|id| self.take(id)).map(|it| it.saved);
        let (mut former, mut kept) = (Vec::from_iter(gone), PartitionSet::default());
        if let Some((id, consumer)) = change.saved {
            let earlier = self.take(&id);
            former.extend(earlier.as_ref().map(|it| it.saved.clone()));
            kept = consumer.owned();
            let earlier =
                earlier.map(|it| if is_new { it.resubscribed(self.last_change) } else { it });
            self.insert(now, id, consumer, earlier);
        }
        self.taken = self.taken.minus(&owned_by(former.iter()).minus(&kept));
        reply.into_iter().for_each(|(ticket, reply)| out.reply(ticket, reply));
    }

    fn propose(&mut self, proposal: Proposal, out: &mut Outbox) {
        debug_assert!(
            proposal.members().all(|id| !self.busy.contains(id)),
            "a member has one change under way at most"
        );
        self.busy.extend(proposal.members().cloned());
        self.busy_instances.extend(proposal.instance().cloned());
        debug_assert!(!proposal.granted.intersects(&self.taken), "no partition has two owners");
        self.taken = self.taken.union(&proposal.granted);
        self.members_weight += proposal.growth;
        let (group, charge) = (self.name.to_string(), out.charge(self.owner.to_string()));
        let awaited = Awaited::Members { group: group.clone() };
        let change = GroupChange::Consumers { group, charge, change: proposal.change.clone() };
        self.proposals.insert(out.propose(change, awaited), proposal);
    }
}
