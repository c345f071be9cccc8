//! What a heartbeat does: it moves its member one step toward its target.
//!
//! ```text
//!            has what is not in its target               says that it has given those up
//! settled ───────────────────────────────► revoking ─────────────────────────────────► waiting
//!    ▲                                                                                    │
//!    └────────────── is given the rest of its target, as others give it up ◄──────────────┘
//! ```
//!
//! Invariant: the member's epoch changes with its assignment, and is never more than one change ahead
//! of what the member knows. Kafka keeps the epoch while a member revokes. Then a deposed coordinator
//! would take that member for up to date, and tell it to read again what it has given up.
//! The epoch changes again once the member has given partitions up. So no epoch in which it had a
//! partition is still its present one when another member has that.

use std::time::Duration;

use weir_types::{Moment, Ticket, TopicId};

use super::saving::Step;
use super::shortage::Cause;
use super::{ConsumerGroup, LOGGED_FENCES};
use crate::outbox::Outbox;
use crate::topic_id_fence::TopicIdFence;
use crate::{
    Consumer, ConsumerHeartbeat, GroupRefusal, GroupReply, HeartbeatAnswer, KnownTopics,
    MemberEpoch, PartitionSet, limits,
};

/// A member that waits for something asks this often, and in a large group less often.
const HURRIED_INTERVAL: Duration = Duration::from_millis(100);
const HURRIED_INTERVAL_FOR_A_MEMBER: Duration = Duration::from_micros(200);

impl ConsumerGroup {
    /// The group may weigh `room` bytes. Unless it is refused, the ticket is answered or held.
    pub fn heartbeat(
        &mut self,
        now: Moment,
        ticket: Ticket,
        mut heartbeat: ConsumerHeartbeat,
        topics: &dyn KnownTopics,
        room: usize,
        out: &mut Outbox,
    ) -> Result<(), GroupRefusal> {
        if self.busy.contains(heartbeat.member.as_str())
            || heartbeat.instance.iter().any(|it| self.busy_instances.contains(it))
        {
            return Err(GroupRefusal::Busy);
        }
        self.notice(topics.topics_version().max(heartbeat.seen.topics));
        heartbeat.rebalance_timeout =
            heartbeat.rebalance_timeout.map(|it| it.max(limits::LEAST_REBALANCE_TIMEOUT));
        let step = match heartbeat.epoch {
            MemberEpoch::LEAVE => return self.leave(ticket, &heartbeat, out),
            MemberEpoch::STEP_AWAY => self.step_away(&heartbeat)?,
            MemberEpoch::JOIN => self.join(&heartbeat, topics.next_id())?,
            _ => self.stay(now, &mut heartbeat, topics)?,
        };
        let Consumer { epoch, is_away, .. } = step.consumer;
        let epoch = if is_away { MemberEpoch::STEP_AWAY } else { epoch };
        let is_waiting = step.changes_the_log
            || self.wants_targets().is_some()
            || !self.members[heartbeat.member.as_str()].is_settled;
        let assignment = step.tells_assignment.then(|| step.consumer.assigned.clone());
        let answer = self.answer(epoch, is_waiting, assignment);
        if step.changes_the_log {
            self.save(now, &heartbeat, step, (ticket, answer), room, out)
        } else {
            out.reply(ticket, answer);
            Ok(())
        }
    }

    pub(super) fn answer(
        &self,
        epoch: MemberEpoch,
        is_waiting: bool,
        assignment: Option<PartitionSet>,
    ) -> GroupReply {
        let usual = limits::HEARTBEAT_INTERVAL.min(self.session_timeout / 5);
        let hurried =
            HURRIED_INTERVAL.max(HURRIED_INTERVAL_FOR_A_MEMBER * self.members.len() as u32);
        let interval = if is_waiting { hurried.min(usual) } else { usual };
        GroupReply::Heartbeat(HeartbeatAnswer { epoch, interval, assignment })
    }

    /// Clients take the epochs up to 0 for requests to join or leave.
    pub(super) fn next_epoch(&mut self) -> MemberEpoch {
        self.progress.epoch = MemberEpoch(self.progress.epoch.0.checked_add(1).unwrap_or(1).max(1));
        self.progress.epoch
    }

    fn stay(
        &mut self,
        now: Moment,
        heartbeat: &mut ConsumerHeartbeat,
        topics: &dyn KnownTopics,
    ) -> Result<Step, GroupRefusal> {
        let saved = self.identify(&heartbeat.member, heartbeat.instance.as_deref())?.saved.clone();
        if saved.is_away || ![saved.epoch, saved.previous_epoch].contains(&heartbeat.epoch) {
            return Err(GroupRefusal::FencedEpoch);
        }
        self.hear(now, heartbeat)?;

        let mut step = Step { changes_the_log: false, ..Step::to(Consumer::clone(&saved)) };
        let consumer = &mut step.consumer;
        consumer.rack = heartbeat.rack.clone().or(consumer.rack.take());
        consumer.rebalance_timeout = heartbeat.rebalance_timeout.unwrap_or(saved.rebalance_timeout);
        if let Some(subscription) = saved.subscription.after(heartbeat) {
            (consumer.subscription, step.is_new) = (subscription, true);
        }
        step.changes_the_log = step.is_new
            || consumer.rack != saved.rack
            || consumer.rebalance_timeout != saved.rebalance_timeout;
        let (old, new) = (&saved.subscription, &consumer.subscription);
        step.cause = match step.is_new {
            false if consumer.rack == saved.rack => Cause::Partitions,
            true if (&old.topics, &old.pattern.text) == (&new.topics, &new.pattern.text) => {
                Cause::Matches
            }
            _ => Cause::Request,
        };
        if heartbeat.epoch == saved.epoch {
            self.reconcile(now, heartbeat, topics, &mut step);
            let consumer = &mut step.consumer;
            let has_given_up = consumer.revoking.is_empty() && !saved.revoking.is_empty();
            if has_given_up && consumer.epoch == saved.epoch {
                (consumer.previous_epoch, consumer.epoch) = (consumer.epoch, self.next_epoch());
            }
        }
        // A client says everything again after an error, and may have dropped an answer.
        let says_everything = heartbeat.rebalance_timeout.is_some();
        step.tells_assignment = says_everything || heartbeat.epoch != step.consumer.epoch;
        Ok(step)
    }

    /// Renews the member's session, and sees to it that its pattern's matches are up to date.
    fn hear(&mut self, now: Moment, heartbeat: &mut ConsumerHeartbeat) -> Result<(), GroupRefusal> {
        let member = self.members.get_mut(heartbeat.member.as_str()).expect("it was identified");
        (member.is_absent, member.session_ends) = (false, now + self.session_timeout);
        if let Some(owned) = &heartbeat.owned {
            let (saved, reported) = (&member.saved, owned.runs());
            let given =
                saved.assigned.runs().iter().chain(saved.revoking.runs()).map(|it| it.topic);
            let is_reported =
                |topic: &TopicId| reported.binary_search_by_key(topic, |it| it.topic).is_ok();
            member.reported_topics =
                Some(given.take_while(|_| !reported.is_empty()).filter(is_reported).collect());
        }
        if !member.saved.revoking.is_empty() && member.delay.tell(now) {
            let deadline = member.delay.deadline(member.saved.rebalance_timeout);
            member.revoke_by = member.revoke_by.min(deadline);
            self.look_at = self.look_at.min(deadline);
        }
        let pattern = &member.saved.subscription.pattern;
        // A catalog that lags would take topics away that another has matched.
        let lags = heartbeat.seen.topics < self.progress.topics_version;
        heartbeat.pattern.take_if(|given| lags && given.text == pattern.text);
        match &mut heartbeat.pattern {
            Some(given) => {
                let is_whole = !self.shortage.narrow(now, given, pattern);
                member.matched = (is_whole && given == pattern).then_some(heartbeat.seen);
            }
            None if lags || pattern.text.is_empty() || member.matched == Some(heartbeat.seen) => {}
            None => return Err(GroupRefusal::MatchAgain(pattern.text.clone())),
        }
        Ok(())
    }

    /// Those whose topic has been renamed, or whose name has meant another topic meanwhile. The member
    /// must give them up in order to forget the old id, and any position in the other topic.
    fn renamed_partitions(&mut self, id: &str, topics: &dyn KnownTopics) -> PartitionSet {
        let member = self.members.get_mut(id).expect("it was identified");
        if member.names_checked_at == Some(topics.next_id()) {
            return PartitionSet::default();
        }
        let (runs, fence) = (member.saved.assigned.runs().iter(), member.saved.fence);
        let renamed: PartitionSet =
            runs.filter(|it| fence.excludes(it.topic, topics)).cloned().collect();
        member.names_checked_at = renamed.is_empty().then(|| topics.next_id());
        renamed
    }

    fn reconcile(
        &mut self,
        now: Moment,
        heartbeat: &ConsumerHeartbeat,
        topics: &dyn KnownTopics,
        step: &mut Step,
    ) {
        let renamed = self.renamed_partitions(&heartbeat.member, topics);
        let (member, consumer) = (&self.members[heartbeat.member.as_str()], &mut step.consumer);
        if !consumer.revoking.is_empty() {
            // Only one that has really joined again knows the epoch of that join, and it then owned
            // nothing. It need not say so a second time.
            let has_joined = consumer.previous_epoch == consumer.epoch;
            // Nor does it speak of a topic that was deleted before it could take it up.
            let never_had = |topic| {
                member.reported_topics.as_ref().is_some_and(|it| !it.contains(&topic))
                    && (topics.partition_count(topic).is_none()
                        || Some(topics.as_new_as(topic)) >= consumer.fence.0)
            };
            let still_owns = match &heartbeat.owned {
                Some(owned) => consumer.revoking.intersects(owned),
                None => {
                    !has_joined && !consumer.revoking.runs().iter().all(|it| never_had(it.topic))
                }
            };
            if still_owns {
                return;
            }
            (consumer.revoking, step.changes_the_log) = (PartitionSet::default(), true);
        }
        let is_settled = member.is_settled && renamed.is_empty();
        let target = member.target.as_ref().filter(|_| !is_settled && !step.is_new);
        let (Some(target), Some(targets)) = (target, self.targets) else { return };

        consumer.revoking = consumer.assigned.minus(target).union(&renamed);
        if consumer.revoking.is_empty() {
            step.granted = self.shortage.ration(now, target.minus(&self.taken));
            if step.granted.is_empty() {
                return;
            }
        } else {
            let interrupted = self.interrupted(&heartbeat.member, topics);
            let returns = interrupted.runs().iter().map(|it| topics.back_at(it.topic));
            consumer.interrupted_since = returns.chain(consumer.interrupted_since).min();
        }
        consumer.assigned = consumer.assigned.minus(&consumer.revoking).union(&step.granted);
        (consumer.previous_epoch, consumer.epoch) = (consumer.epoch, self.next_epoch());
        step.changes_the_log = true;
        // All that it owns is in its target, so it has given up any earlier topic of the same name.
        if step.granted.runs().iter().any(|run| consumer.fence.excludes(run.topic, topics)) {
            if consumer.earlier_fences.len() >= LOGGED_FENCES {
                consumer.earlier_fences.remove(0);
            }
            consumer.earlier_fences.push((consumer.fence_epoch, consumer.fence));
            consumer.fence = TopicIdFence(Some(targets.next_topic));
            consumer.fence_epoch = consumer.epoch;
        }
    }
}
