//! Joining: who is let in, and whether that costs the others a rebalance.
//!
//! Invariants: all members share at least one protocol, and an instance id has one holder.

use std::collections::BTreeSet;

use weir_types::{Moment, Ticket};

use super::member::Member;
use super::member_id::MemberIds;
use super::{ClassicGroup, Phase};
use crate::group_metadata::Profile;
use crate::outbox::Outbox;
use crate::subscription;
use crate::topic_id_fence::TopicIdFence;
use crate::{GroupRefusal, GroupReply, Join, Joined, limits};

impl ClassicGroup {
    /// The group may weigh `room` bytes. Unless it is refused, the ticket is answered or held.
    pub fn join(
        &mut self,
        now: Moment,
        ticket: Ticket,
        join: &Join,
        ids: &mut MemberIds,
        room: usize,
        out: &mut Outbox,
    ) -> Result<(), GroupRefusal> {
        let former = self.former_id(join, ids)?;
        self.check_protocols(join, former.as_deref())?;
        self.check_counts(join, former.as_deref())?;
        let id = id_for(join, ids)?;

        let mut profile = Profile::from(join);
        self.received += id.len() + profile.weight();
        let was = former.as_ref().and_then(|former| self.members.get(former));
        let old = was.map(|member| member.profile.clone());
        let fence = was.map_or(TopicIdFence::NONE, |member| member.fence);
        if let Some(old) = &old {
            profile.assignment = old.assignment.clone();
            profile.instance.clone_from(&old.instance);
        }
        let before = old.as_ref().map_or(0, |old| id.len() + old.weight());
        self.check_growth((id.len() + profile.weight()).saturating_sub(before), room)?;

        let has_restarted = former.as_ref().is_some_and(|former| *former != id);
        let changes_nothing = join.protocol_type == self.agreement.protocol_type
            && old.is_some_and(|old| self.changes_nothing(&id, has_restarted, &old, &profile));
        // If it leads, it has yet to assign.
        let delay = self.members.get(&id).map(|member| member.delay_in_assigning.earlier);
        let lacks_topic_since = self.members.get(&id).and_then(|it| it.lacks_topic_since);
        if let Some(former) = &former {
            self.supersede(now, former, &id, out);
        }
        self.agreement.protocol_type.clone_from(&join.protocol_type);
        let mut member = Member::new(profile.into(), fence, now);
        member.delay_in_assigning.earlier = delay.unwrap_or_default();
        member.lacks_topic_since = lacks_topic_since;

        if changes_nothing {
            self.insert(id.clone(), member);
            if has_restarted {
                self.look_at_every_topic_again();
                self.save(now, out);
            }
            let skip_assignment = has_restarted && self.agreement.leader == id;
            out.reply(ticket, GroupReply::Joined(Joined { skip_assignment, ..self.joined(&id) }));
        } else {
            self.rebalance(now, out);
            member.hold(ticket, out);
            self.insert(id, member);
            self.await_others(now, former.is_none());
        }
        Ok(())
    }

    /// The id under which the joiner is a member already. `None` for a newcomer.
    fn former_id(
        &mut self,
        join: &Join,
        ids: &mut MemberIds,
    ) -> Result<Option<String>, GroupRefusal> {
        let instance = join.instance.as_deref();
        // A static member that has restarted knows only its instance id.
        let Some(id) = &join.member else { return Ok(self.holder(instance).cloned()) };
        if instance.is_none() && ids.claim(&join.group, id) {
            return Ok(None);
        }
        self.identify(id, instance)?;
        Ok(Some(id.clone()))
    }

    /// Takes out a member that is joining again as `id`. If it led the group, it still does.
    fn supersede(&mut self, now: Moment, former: &str, id: &str, out: &mut Outbox) {
        let why = if former == id {
            GroupRefusal::RebalanceInProgress
        } else {
            GroupRefusal::FencedInstance
        };
        self.remove(now, former, why, out);
        if self.agreement.leader == former {
            id.clone_into(&mut self.agreement.leader);
        }
    }

    /// What does not add to them always fits.
    fn check_counts(&self, join: &Join, former: Option<&str>) -> Result<(), GroupRefusal> {
        let protocols = |member: &Member| member.profile.protocols.len();
        let more = join
            .protocols
            .len()
            .saturating_sub(former.and_then(|id| self.members.get(id)).map_or(0, protocols));
        let is_full = (former.is_none() && self.members.len() >= limits::MEMBERS)
            || (more > 0 && self.members.protocols() + more > limits::PROTOCOLS_IN_A_GROUP);
        if is_full { Err(GroupRefusal::Full) } else { Ok(()) }
    }

    fn check_protocols(&self, join: &Join, former: Option<&str>) -> Result<(), GroupRefusal> {
        let own = former.and_then(|id| self.members.get(id));
        let others = self.members.len() - own.iter().len();
        let is_shared = |name| {
            self.members.offering(name)
                == others + own.and_then(|it| it.profile.metadata(name)).iter().len()
        };
        let fits = !join.protocol_type.is_empty()
            && (join.protocol_type == self.agreement.protocol_type || others == 0)
            && join.protocols.iter().any(|protocol| is_shared(&protocol.name));
        if fits { Ok(()) } else { Err(GroupRefusal::InconsistentProtocol) }
    }

    /// Whether a member that joins again can simply be told the current generation.
    fn changes_nothing(&self, id: &str, has_restarted: bool, old: &Profile, new: &Profile) -> bool {
        match self.phase {
            Phase::Stable if has_restarted => self.wants_the_same(old, new),
            // A leader joins again to ask for a rebalance: its topics have grown, say.
            Phase::Stable => old.protocols == new.protocols && self.agreement.leader != id,
            // The leader is assigning to the ids that it was given, and a new one is not among them.
            Phase::Syncing { .. } => old.protocols == new.protocols && !has_restarted,
            Phase::Empty | Phase::Gathering { .. } | Phase::Joining { .. } => false,
        }
    }

    /// A restarted consumer has forgotten what it owned, so its metadata always differs. Only a
    /// change of assignors or of topics calls for a new assignment.
    fn wants_the_same(&self, old: &Profile, new: &Profile) -> bool {
        let protocol = &self.agreement.protocol;
        let [old_topics, new_topics] =
            [old, new].map(|profile| subscription::topics(profile.metadata(protocol)?));
        let as_set = |topics: Option<Vec<_>>| topics.map(BTreeSet::from_iter);
        old.protocol_names().eq(new.protocol_names())
            && (self.agreement.protocol_type != subscription::CONSUMER
                || old_topics == new_topics
                || as_set(old_topics) == as_set(new_topics))
    }

    fn await_others(&mut self, now: Moment, is_newcomer: bool) {
        let lull = now + limits::GATHERING_PAUSE;
        self.phase = match self.phase {
            Phase::Empty => Phase::Gathering { lull, deadline: now + limits::LONGEST_GATHERING },
            Phase::Gathering { deadline, .. } if is_newcomer => Phase::Gathering { lull, deadline },
            phase => phase,
        };
    }
}

/// A newcomer is first sent away with an id, if its client understands that. Then a join that it
/// repeats after a timeout does not make a second member.
fn id_for(join: &Join, ids: &mut MemberIds) -> Result<String, GroupRefusal> {
    match &join.member {
        Some(id) => Ok(id.clone()),
        None if join.instance.is_none() && join.member_id_required => {
            Err(GroupRefusal::MemberIdRequired(ids.offer(join)))
        }
        None => Ok(ids.issue(join)),
    }
}
