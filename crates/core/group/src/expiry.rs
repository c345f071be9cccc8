//! Finds the offsets of idle groups that may be dropped, a few groups at a time.
//!
//! A group is idle if it has no members, and nobody has committed to it since the pass before.
//!
//! Invariant (I1, P7): this only proposes. The entry names what goes, and does nothing if the group
//! was used between the look and the entry.

use std::time::Duration;

use weir_types::{Moment, PartitionId};

use crate::groups::Group;
use crate::outbox::{Awaited, Outbox};
use crate::{ChangeCount, ChangeId, Committed, GroupChange, Groups, KnownTopics, limits};

/// A step ends with the group that brings it to this many offsets, counting 64 for each group.
const OFFSETS_IN_A_STEP: usize = 4096;
const BETWEEN_STEPS: Duration = Duration::from_millis(10);
/// A change of leader forgets the time since the last tick.
const LONGEST_TICK: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug)]
pub struct ExpiryRules {
    /// The pause between two passes over a shard's groups.
    pub interval: Duration,
    /// A group that has been idle this long goes, whatever its offsets are.
    pub retention: Option<Duration>,
}

pub(crate) struct Expiry {
    rules: ExpiryRules,
    /// Groups that have changed since the last pass ended are not idle.
    idle_as_of: ChangeCount,
    /// The last group that this pass has looked at.
    cursor: Option<String>,
    step_at: Moment,
    /// `NEVER` while a tick is in the log, so that no stretch of time is counted twice.
    tick_at: Moment,
    tick: Option<ChangeId>,
}

impl Default for ExpiryRules {
    fn default() -> Self {
        Self { interval: Duration::from_secs(10), retention: None }
    }
}

impl ExpiryRules {
    fn tick(self) -> Option<Duration> {
        Some((self.retention? / 8).min(LONGEST_TICK))
    }

    fn tick_after(self, now: Moment) -> Moment {
        self.tick().map_or(Moment::NEVER, |tick| now + tick)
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
        Self { rules, idle_as_of: groups.changes(), cursor: None, step_at, tick_at, tick: None }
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
        let mut offsets = 0;
        for (name, group) in groups.after(self.cursor.take().as_deref()) {
            offsets += 64;
            if group.last_change <= self.idle_as_of && !is_live(name) {
                offsets += group.offsets.len();
                self.look_at(name, group, groups, topics, out);
            }
            if offsets >= OFFSETS_IN_A_STEP {
                (self.cursor, self.step_at) = (Some(name.to_owned()), now + BETWEEN_STEPS);
                return;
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

    fn tick(&mut self, now: Moment, groups: &Groups, out: &mut Outbox) {
        self.tick_at = self.rules.tick_after(now);
        // A shard with no groups stays idle, and so seals nothing.
        if let Some(tick) = self.rules.tick().filter(|_| groups.names().len() > 0) {
            self.tick = Some(out.propose(GroupChange::Tick(tick), Awaited::Nobody));
            self.tick_at = Moment::NEVER;
        }
    }

    fn look_at(
        &self,
        name: &str,
        group: &Group,
        groups: &Groups,
        topics: &dyn KnownTopics,
        out: &mut Outbox,
    ) {
        assert!(
            group.group_metadata().members.is_empty(),
            "group {name} has members, but is not live"
        );
        let partitions = if self.rules.is_past_retention(groups, group) {
            None
        } else {
            // A consumer could not resume from such an offset. With it or without, it starts over.
            let is_below_start = |(partition, committed): (&PartitionId, &Committed)| {
                (committed.offset < topics.start(*partition)?).then_some(*partition)
            };
            let below = group.offsets.iter().filter_map(is_below_start);
            Some(Vec::from_iter(below.take(limits::PARTITIONS_AT_ONCE)))
        };
        if partitions.as_ref().is_none_or(|partitions| !partitions.is_empty()) {
            let (group, as_of) = (name.to_owned(), group.last_change);
            out.propose(GroupChange::Expire { group, as_of, partitions }, Awaited::Nobody);
        }
    }
}
