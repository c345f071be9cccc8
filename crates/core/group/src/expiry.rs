//! Finds the groups that are past `groups.retention`, deleted topics' offsets and old unanswered
//! deletions, a few at a time.
//!
//! A group is idle if it has no members, and nobody has committed to it since the pass before.
//!
//! An offset below its partition's start stays. Clients resume from it at the start, or past a hole,
//! where without it they would begin at the end.
//!
//! Invariant (I1, P7): this only proposes. The entry names what goes, and does nothing if the group
//! was used between the look and the entry.

use std::ops::Bound;
use std::time::Duration;

use weir_types::{Moment, PartitionId};

use crate::groups::stored_group::Group;
use crate::outbox::{Awaited, Outbox};
use crate::version_6::HOLD_STEP;
use crate::{ChangeCount, ChangeId, GroupChange, Groups, KnownTopics, UnansweredSweep, limits};

/// A step ends once it has looked at this many offsets, counting 64 for each group.
const OFFSETS_IN_A_STEP: usize = limits::PARTITIONS_AT_ONCE;
const BETWEEN_STEPS: Duration = Duration::from_millis(10);
/// A change of leader forgets the time since the last tick.
const LONGEST_TICK: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug)]
pub struct ExpiryRules {
    /// The pause between two passes over a shard's groups.
    pub interval: Duration,
    /// A group that has been idle this long goes, whatever its offsets are.
    pub retention: Option<Duration>,
    /// A member of a consumer group that is silent for this long is put out.
    pub session_timeout: Duration,
}

pub(crate) struct Expiry {
    rules: ExpiryRules,
    /// Groups that have changed since the last pass ended are not idle.
    idle_as_of: ChangeCount,
    /// Where this pass goes on: a group, and an offset of that.
    cursor: (String, PartitionId),
    step_at: Moment,
    /// `NEVER` while a tick is in the log, so that no stretch of time is counted twice.
    tick_at: Moment,
    tick: Option<ChangeId>,
    unanswered: UnansweredSweep,
}

impl Default for ExpiryRules {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(10),
            retention: None,
            session_timeout: Duration::from_secs(45),
        }
    }
}

impl ExpiryRules {
    fn tick(self) -> Option<Duration> {
        Some((self.retention? / 8).min(LONGEST_TICK))
    }

    fn tick_after(self, now: Moment) -> Moment {
        now + self.tick().unwrap_or(HOLD_STEP)
    }

    /// The first tick after a change may be nearly all time from before it, so it does not count.
    fn is_past_retention(self, groups: &Groups, group: &Group) -> bool {
        let idle_for = groups.clock().saturating_sub(group.last_change_at);
        self.retention
            .zip(self.tick())
            .is_some_and(|(it, tick)| idle_for >= it.saturating_add(tick))
    }
}

impl Expiry {
    pub fn new(rules: ExpiryRules, groups: &Groups, now: Moment) -> Self {
        let (step_at, tick_at) = (now + rules.interval, rules.tick_after(now));
        Self {
            rules,
            idle_as_of: groups.changes(),
            cursor: Default::default(),
            step_at,
            tick_at,
            tick: None,
            unanswered: UnansweredSweep::default(),
        }
    }

    pub fn next_wake(&self) -> Moment {
        self.step_at.min(self.tick_at)
    }

    /// A group `is_live` if the coordinator has members for it, which the log may not have yet.
    pub fn poll(
        &mut self,
        now: Moment,
        groups: &Groups,
        topics: &dyn KnownTopics,
        is_live: impl Fn(&str) -> bool,
        out: &mut Outbox,
    ) {
        if now >= self.tick_at {
            self.tick(now, groups, out);
        }
        if now < self.step_at {
            return;
        }
        let old = self.unanswered.poll(now, &groups.unanswered, limits::unanswered(out.limit));
        if !old.is_empty() {
            out.propose(GroupChange::DeletionsAnswered(old), Awaited::Nobody);
            self.step_at = now + BETWEEN_STEPS;
            return;
        }
        let ((first, mut from), mut offsets) = (std::mem::take(&mut self.cursor), 0);
        for (name, group) in groups.from(Bound::Included(&first)) {
            if offsets >= OFFSETS_IN_A_STEP {
                return self.pause(now, name, PartitionId::default());
            }
            offsets += 64;
            from = if name == first { from } else { PartitionId::default() };
            let is_idle =
                group.last_change <= self.idle_as_of && group.member_count() == 0 && !is_live(name);
            if is_idle && self.rules.is_past_retention(groups, group) {
                offsets += group.offsets.len();
                let (group, as_of) = (name.to_owned(), group.last_change);
                out.propose(
                    GroupChange::Expire { group, as_of, partitions: None },
                    Awaited::Nobody,
                );
            } else if is_idle || groups.keeps_deleted_topics {
                match self.look_at(name, group, from, topics, out) {
                    (_, Some(next)) => return self.pause(now, name, next),
                    (looked_at, None) => offsets += looked_at,
                }
            }
        }
        (self.idle_as_of, self.step_at) = (groups.changes(), now + self.rules.interval);
    }

    /// The log has applied or refused one of its proposals. The next pass makes up for a refusal.
    pub fn concluded(&mut self, now: Moment, id: ChangeId) {
        if self.tick.take_if(|tick| *tick == id).is_some() {
            self.tick_at = self.rules.tick_after(now);
        }
    }

    fn pause(&mut self, now: Moment, group: &str, partition: PartitionId) {
        (self.cursor, self.step_at) = ((group.to_owned(), partition), now + BETWEEN_STEPS);
    }

    fn tick(&mut self, now: Moment, groups: &Groups, out: &mut Outbox) {
        self.tick_at = self.rules.tick_after(now);
        // A shard with no groups stays idle, and so seals nothing.
        let tick = self.rules.tick().or_else(|| groups.ending_holds().next().map(|_| HOLD_STEP));
        if let Some(tick) = tick.filter(|_| groups.count() > 0) {
            self.tick = Some(out.propose(GroupChange::Tick(tick), Awaited::Nobody));
            self.tick_at = Moment::NEVER;
        }
    }

    /// Returns how many offsets it has looked at, and the next one if the group has more.
    fn look_at(
        &self,
        name: &str,
        group: &Group,
        from: PartitionId,
        topics: &dyn KnownTopics,
        out: &mut Outbox,
    ) -> (usize, Option<PartitionId>) {
        let (mut offsets, mut looked_at) = (group.offsets.range(from..), 0);
        let (mut deleted, mut set_aside) = (Vec::new(), None);
        for (&partition, _) in offsets.by_ref().take(OFFSETS_IN_A_STEP) {
            looked_at += 1;
            let topic = partition.topic;
            if topics.is_purged(topic) {
                deleted.push(partition);
            } else if topics.can_be_undeleted(topic) && set_aside.replace(topic) != Some(topic) {
                out.propose(
                    GroupChange::SetAside { group: name.to_owned(), topic },
                    Awaited::Nobody,
                );
            }
        }
        if !deleted.is_empty() {
            let change = GroupChange::DeleteOffsets { group: name.to_owned(), partitions: deleted };
            out.propose(change, Awaited::Nobody);
        }
        (looked_at, offsets.next().map(|(next, _)| *next))
    }
}
