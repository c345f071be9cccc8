//! A rebalance: collect everyone's join, let the leader assign, save the group metadata, hand it out.
//!
//! Eager and cooperative assignors differ only in what clients do between rebalances.
//!
//! Invariant: a sync is answered with an assignment only while the log has the latest group metadata.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use weir_types::{Moment, Ticket, TopicId};

use super::member::Member;
use super::member_id::birth;
use super::{ClassicGroup, Phase, Save};
use crate::delay::Delay;
use crate::group_metadata::Agreement;
use crate::outbox::{Awaited, Outbox};
use crate::subscription;
use crate::topic_id_fence::TopicIdFence;
use crate::{
    ChangeId, GroupChange, GroupGeneration, GroupMetadata, GroupOutcome, GroupRefusal, GroupReply,
    Joined, JoinedMember, KnownTopics, SyncGroup, Synced, limits,
};

impl ClassicGroup {
    /// The group may weigh `room` bytes. Unless it is refused, the ticket is answered or held.
    pub fn sync(
        &mut self,
        now: Moment,
        ticket: Ticket,
        sync: &SyncGroup,
        topics: &dyn KnownTopics,
        room: usize,
        out: &mut Outbox,
    ) -> Result<(), GroupRefusal> {
        self.heartbeat(now, &sync.caller)?;
        if sync.protocol_type.as_ref().is_some_and(|name| *name != self.agreement.protocol_type)
            || sync.protocol.as_ref().is_some_and(|name| *name != self.agreement.protocol)
        {
            return Err(GroupRefusal::InconsistentProtocol);
        }
        if matches!(self.phase, Phase::Syncing { .. })
            && sync.caller.member == self.agreement.leader
        {
            if self.is_for_other_members(&sync.assignments) {
                self.rebalance(now, out);
                return Err(GroupRefusal::RebalanceInProgress);
            }
            self.assign(&sync.assignments, topics, room)?;
            (self.phase, self.tried_finding) = (Phase::Stable, None);
            self.members.change(&sync.caller.member, |it| it.delay_in_assigning = Delay::default());
            self.save(now, out);
        }
        self.members.change(&sync.caller.member, |member| {
            member.hold(ticket, out);
            if (self.phase, self.save) == (Phase::Stable, Save::Done) {
                hand_out_assignment(now, &self.agreement, member, out);
            }
        });
        Ok(())
    }

    /// Takes every step that the last event, or the time, has made possible.
    pub fn advance(&mut self, now: Moment, out: &mut Outbox) {
        if self.expelled.take_if(|(_, until)| *until <= now).is_some() {
            self.full_size = 0;
        }
        if self.members.first_expiry() <= now {
            self.evict(now, |member| member.expiry() <= now, out);
        }
        if self.end_of_leaders_delay() <= now {
            self.remove(now, &self.agreement.leader.clone(), GroupRefusal::UnknownMember, out);
            self.rebalance(now, out);
        }
        if let Phase::Syncing { deadline } = self.phase
            && deadline <= now
        {
            self.evict(now, |member| member.held().is_none(), out);
        }
        if let Phase::Joining { deadline } = self.phase {
            self.phase = Phase::Joining { deadline: deadline.min(self.end_of_delays()) };
        }
        if let Phase::Joining { deadline } = self.phase
            && deadline <= now
        {
            // A static member keeps its place for as long as its session lasts.
            self.evict(now, |m| m.held().is_none() && m.profile.instance.is_none(), out);
        }
        let all_joined = self.members.held() == self.members.len();
        match self.phase {
            Phase::Empty if matches!(self.save, Save::RetryAt(at) if at <= now) => {
                self.save(now, out)
            }
            Phase::Empty => {}
            _ if self.members.is_empty() => self.become_empty(now, out),
            Phase::Gathering { lull, deadline } if lull.min(deadline) <= now => {
                self.start_generation(now, out);
            }
            Phase::Joining { deadline } if all_joined || deadline <= now => {
                self.start_generation(now, out);
            }
            Phase::Stable if matches!(self.save, Save::Booked(at) if at <= now) => {
                self.save(now, out)
            }
            Phase::Stable if self.save == Save::Done && self.members.held() > 0 => {
                self.members.change_all(|_, it| hand_out_assignment(now, &self.agreement, it, out))
            }
            _ => {}
        }
    }

    /// When `advance` next has something to do, unless an event comes first.
    pub fn next_wake(&self) -> Moment {
        let due = match (self.phase, self.save) {
            (Phase::Gathering { lull, deadline }, _) => lull.min(deadline),
            (Phase::Joining { deadline }, _) => deadline,
            (Phase::Syncing { deadline }, _) => deadline.min(self.end_of_leaders_delay()),
            (Phase::Empty, Save::RetryAt(at)) | (Phase::Stable, Save::Booked(at)) => at,
            (Phase::Empty | Phase::Stable, _) => Moment::NEVER,
        };
        let expelled = self.expelled.map_or(Moment::NEVER, |(_, until)| until);
        due.min(expelled).min(self.members.first_expiry())
    }

    /// The log has applied or refused one of this group's metadata writes.
    pub fn saved(&mut self, now: Moment, id: ChangeId, outcome: GroupOutcome, out: &mut Outbox) {
        if self.save != Save::Proposed(id) {
            return;
        }
        let GroupOutcome::Refused(mut refusal) = outcome else {
            self.is_running = !self.members.is_empty();
            self.save = Save::Done;
            return;
        };
        self.save = Save::RetryAt(now + limits::SAVE_RETRY);
        if refusal == GroupRefusal::Full {
            out.short_of_room = Some((self.name.clone(), now + limits::SHORTAGE_IS_NEWS_FOR));
            let may_be_trimmed =
                self.is_running && self.agreement.protocol_type == subscription::CONSUMER;
            if may_be_trimmed && self.bytes_left_out.is_none() {
                (self.bytes_left_out, refusal) = (Some(0), GroupRefusal::RebalanceInProgress);
            }
        }
        if self.phase == Phase::Stable {
            self.refuse_held(now, &refusal, out);
            self.rebalance(now, out);
        }
    }

    /// Asks everyone to join again, unless they have been asked already.
    pub(super) fn rebalance(&mut self, now: Moment, out: &mut Outbox) {
        if matches!(self.phase, Phase::Syncing { .. } | Phase::Stable) {
            self.refuse_held(now, &GroupRefusal::RebalanceInProgress, out);
            self.phase = Phase::Joining { deadline: now + self.members.rebalance_timeout() };
            // It is no longer asked to assign.
            self.members.change(&self.agreement.leader, |it| it.delay_in_assigning.told_at = None);
        }
    }

    pub(super) fn save(&mut self, now: Moment, out: &mut Outbox) {
        let at = match (self.weight().saturating_sub(self.received), self.save) {
            (..=limits::UNPACED_BYTES, _) => now,
            (_, Save::Booked(at)) => at,
            (excess, _) => out.metadata_pace.book(now, &self.owner, excess),
        };
        if now < at {
            self.save = Save::Booked(at);
            return;
        }
        self.received = 0;
        let members = self.members.iter().map(|(id, member)| (id.clone(), member.profile.clone()));
        let lacks = self.members.values().filter_map(|member| member.lacks_topic_since);
        // The next coordinator must find the topics that were left out.
        let next_topic =
            if self.bytes_left_out > Some(0) { Some(TopicId(0)) } else { self.next_topic };
        let group_metadata = Arc::new(GroupMetadata {
            agreement: self.agreement.clone(),
            members: members.collect(),
            fences: self.members.values().map(|member| member.fence).collect(),
            next_topic: next_topic.filter(|_| !self.members.is_empty()),
            lacks_topic_since: lacks.min(),
            interrupted_since: self.interrupted_since,
            tried_finding: self.tried_finding().filter(|_| out.version.keeps_tried_findings()),
        });
        let group = self.name.to_string();
        let charge = out.charge(self.owner.to_string());
        let change = GroupChange::GroupMetadata { group: group.clone(), charge, group_metadata };
        self.save = Save::Proposed(out.propose(change, Awaited::Members { group }));
    }

    pub(super) fn joined(&self, id: &str) -> Joined {
        let agreement = self.agreement.clone();
        let describe = |(id, member): (&String, &Member)| JoinedMember {
            member: id.clone(),
            instance: member.profile.instance.clone(),
            metadata: member.profile.metadata(&agreement.protocol).cloned().unwrap_or_default(),
        };
        let is_leader = agreement.leader == id;
        let members =
            if is_leader { self.members.iter().map(describe).collect() } else { Vec::new() };
        Joined {
            generation: agreement.generation,
            protocol_type: agreement.protocol_type,
            protocol: agreement.protocol,
            leader: agreement.leader,
            member: id.to_owned(),
            members,
            skip_assignment: false,
        }
    }

    /// `is_gone` must spare members whose request is held.
    fn evict(&mut self, now: Moment, is_gone: impl Fn(&Member) -> bool, out: &mut Outbox) {
        let gone = self.members.iter().filter(|(_, member)| is_gone(member));
        for id in Vec::from_iter(gone.map(|(id, _)| id.clone())) {
            let Member { fence, profile, .. } = self.members.get(&id).expect("it was listed");
            out.lapsed
                .iter_mut()
                .for_each(|it| it.note(now, &self.name, *fence, &profile.assignment));
            self.remove(now, &id, GroupRefusal::UnknownMember, out);
            self.rebalance(now, out);
        }
    }

    fn start_generation(&mut self, now: Moment, out: &mut Outbox) {
        let deadline = now + self.members.rebalance_timeout();
        self.members.change_all(|_, member| member.delay = Delay::default());
        let joined = self.members.iter().filter(|(_, member)| member.held().is_some());
        let joined: Vec<String> = joined.map(|(id, _)| id.clone()).collect();
        if joined.is_empty() {
            // Only absent static members are left, and none of them can lead.
            self.phase = Phase::Joining { deadline };
            return;
        }
        if !joined.contains(&self.agreement.leader) {
            self.agreement.leader.clone_from(choose_leader(&joined));
        }
        self.members.change_all(|id, member| {
            if *id != self.agreement.leader {
                member.delay_in_assigning = Delay::default();
            }
        });
        self.agreement.generation = next(self.agreement.generation);
        self.agreement.protocol = self.elect_protocol().unwrap_or_default();
        self.phase = Phase::Syncing { deadline };
        for id in &joined {
            let reply = GroupReply::Joined(self.joined(id));
            self.members.change(id, |member| member.answer(now, reply, out));
        }
    }

    /// Each member votes for its favourite among the protocols that all offer. The leader's order
    /// breaks a tie.
    fn elect_protocol(&self) -> Option<String> {
        let leader = &self.members.get(&self.agreement.leader)?.profile;
        let is_shared = |name: &&String| self.members.offering(name) == self.members.len();
        let shared: Vec<_> = leader.protocol_names().filter(is_shared).collect();

        let mut votes = vec![0_usize; shared.len()];
        for voter in self.members.values().map(|member| &member.profile) {
            let among_shared = |name| shared.iter().position(|&shared| shared == name);
            if let Some(favourite) = voter.protocol_names().find_map(among_shared) {
                votes[favourite] += 1;
            }
        }
        let winner = (0..shared.len()).min_by_key(|&position| Reverse(votes[position]))?;
        Some(shared[winner].clone())
    }

    /// A deposed coordinator may have begun a generation of the same number, and told its leader of other members.
    /// Kafka lets a leader name a stranger or leave a member out, so only both together count.
    fn is_for_other_members(&self, assignments: &[(String, Bytes)]) -> bool {
        let known = assignments.iter().filter(|(id, _)| self.members.get(id).is_some()).count();
        known < assignments.len() && known < self.members.len()
    }

    /// Replaces every member's assignment. One that the leader leaves out gets an empty one.
    fn assign(
        &mut self,
        assignments: &[(String, Bytes)],
        topics: &dyn KnownTopics,
        room: usize,
    ) -> Result<(), GroupRefusal> {
        let assignments: BTreeMap<_, _> =
            assignments.iter().map(|(id, it)| (id, &it[..])).collect();
        let old =
            self.members.values().map(|member| subscription::weight(&member.profile.assignment));
        let new: usize =
            assignments.values().map(|assignment| subscription::weight(assignment)).sum();
        self.check_growth(new.saturating_sub(old.sum()), room)?;
        self.received += new;
        self.members.change_all(|id, member| {
            let assigned = assignments.get(id).copied().unwrap_or_default();
            member.fence = match &*self.agreement.protocol_type {
                subscription::CONSUMER => {
                    member.fence.after(&member.profile.assignment, assigned, topics)
                }
                _ => TopicIdFence::NONE,
            };
            member.assign(Bytes::copy_from_slice(assigned));
            member.note_missing_topics(topics);
        });
        Ok(())
    }

    /// Saved too, or the next coordinator would wait out the sessions of members long gone.
    fn become_empty(&mut self, now: Moment, out: &mut Outbox) {
        (self.phase, self.is_running, self.bytes_left_out) = (Phase::Empty, false, None);
        self.agreement.generation = next(self.agreement.generation);
        self.agreement.protocol.clear();
        self.agreement.leader.clear();
        self.save(now, out);
    }

    fn refuse_held(&mut self, now: Moment, refusal: &GroupRefusal, out: &mut Outbox) {
        self.members.change_all(|_, it| it.answer(now, GroupReply::Refused(refusal.clone()), out));
    }

    /// When all who have yet to join will have had the whole timeout, if they began under earlier coordinators.
    fn end_of_delays(&self) -> Moment {
        if !self.members.are_all_hurried() {
            return Moment::NEVER;
        }
        let (timeout, awaited) = (
            self.members.rebalance_timeout(),
            self.members.values().filter(|it| it.held().is_none()),
        );
        awaited.map(|member| member.delay.deadline(timeout)).max().unwrap_or(Moment::NEVER)
    }

    /// When a leader that has yet to assign will have had it.
    fn end_of_leaders_delay(&self) -> Moment {
        let leader = self.members.get(&self.agreement.leader);
        let leader = leader.filter(|_| matches!(self.phase, Phase::Syncing { .. }));
        leader.map_or(Moment::NEVER, |it| {
            it.delay_in_assigning.deadline(self.members.rebalance_timeout())
        })
    }
}

/// Answers the member's sync, if that is held.
fn hand_out_assignment(now: Moment, agreement: &Agreement, member: &mut Member, out: &mut Outbox) {
    if member.held().is_some() {
        let synced = Synced {
            protocol_type: agreement.protocol_type.clone(),
            protocol: agreement.protocol.clone(),
            assignment: member.profile.assignment.clone(),
        };
        member.answer(now, GroupReply::Synced(synced), out);
    }
}

/// A newcomer is not in the log until the group is assigned, so no later coordinator can know that it
/// led and never assigned. If each chose the same one, it could hold up the group for good.
///
/// So the choice goes by the term in the newest id. Multiples of the golden ratio come to every
/// member in time, whatever the steps by which terms rise.
fn choose_leader(joined: &[String]) -> &String {
    let term = joined.iter().filter_map(|id| birth(id)).max().map_or(0, |(term, _)| term.0);
    // A log's first leader has term 2, and chooses the lowest id.
    let fraction = (term.saturating_sub(2) as u32).wrapping_mul(0x9e37_79b9);
    &joined[((u64::from(fraction) * joined.len() as u64) >> 32) as usize]
}

/// Clients take a negative generation for "not a member".
fn next(generation: GroupGeneration) -> GroupGeneration {
    GroupGeneration(generation.0.checked_add(1).unwrap_or(1))
}
