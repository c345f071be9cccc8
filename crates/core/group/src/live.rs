//! The groups that have members, or whose last member's leaving is not yet in the log.
//!
//! Invariant: each has at most one timer, and its weight is counted against its owner.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use weir_types::{Moment, Ticket};

use crate::classic::ClassicGroup;
use crate::consumer::ConsumerGroup;
use crate::delay::Delay;
use crate::outbox::Outbox;
use crate::shares::Shares;
use crate::{ChangeId, GroupOutcome, limits};

#[derive(Default)]
pub(crate) struct LiveGroups {
    groups: BTreeMap<Arc<str>, Filed>,
    /// A heartbeat does not move one: it goes off early and is set again.
    timers: BTreeSet<(Moment, Arc<str>)>,
    weights: Shares,
    with_unread_partitions: BTreeSet<Arc<str>>,
}

pub(crate) enum LiveGroup {
    Classic(Box<ClassicGroup>),
    Consumer(Box<ConsumerGroup>),
}

/// A group, and what `timers` and `weights` hold for it.
struct Filed {
    group: LiveGroup,
    wake: Moment,
    weight: usize,
}

/// For what both kinds of group do, under the same name.
macro_rules! either {
    ($live:expr, $group:ident => $action:expr) => {
        match $live {
            LiveGroup::Classic($group) => $action,
            LiveGroup::Consumer($group) => $action,
        }
    };
}

impl LiveGroup {
    pub fn owner(&self) -> &Arc<str> {
        either!(self, group => &group.owner)
    }

    /// Takes every step that the last event, or the time, has made possible.
    pub fn advance(&mut self, now: Moment, out: &mut Outbox) {
        either!(self, group => group.advance(now, out))
    }

    pub fn saved(&mut self, now: Moment, id: ChangeId, outcome: GroupOutcome, out: &mut Outbox) {
        either!(self, group => group.saved(now, id, outcome, out))
    }

    /// When the session ends of a member that the log has, if this coordinator has not heard it.
    pub fn absent_until(&self, id: &str) -> Option<Moment> {
        either!(self, group => group.absent_until(id))
    }

    pub fn end_session_by(&mut self, id: &str, end: Moment) {
        either!(self, group => group.end_session_by(id, end))
    }

    pub fn delay(&self, id: &str) -> Option<Delay> {
        either!(self, group => group.delay(id))
    }

    pub fn resume_delay(&mut self, id: &str, earlier: Duration) {
        either!(self, group => group.resume_delay(id, earlier))
    }

    pub fn delay_in_assigning(&self, id: &str) -> Option<Delay> {
        let Self::Classic(group) = self else { return None };
        group.members.get(id).map(|member| member.delay_in_assigning)
    }

    pub fn resume_delay_in_assigning(&mut self, id: &str, earlier: Duration) {
        if let Self::Classic(group) = self {
            group.resume_delay_in_assigning(id, earlier);
        }
    }

    /// A consumer group counts, from its first member's request on.
    pub fn has_members(&self) -> bool {
        !matches!(self, Self::Classic(group) if group.members.is_empty())
    }
}

impl LiveGroups {
    pub fn get(&self, name: &str) -> Option<&LiveGroup> {
        self.groups.get(name).map(|filed| &filed.group)
    }

    /// Only for what neither changes its weight nor needs an earlier timer.
    pub fn get_mut(&mut self, name: &str) -> Option<&mut LiveGroup> {
        self.groups.get_mut(name).map(|filed| &mut filed.group)
    }

    pub fn consumer(&self, name: &str) -> Option<&ConsumerGroup> {
        let LiveGroup::Consumer(group) = self.get(name)? else { return None };
        Some(group)
    }

    /// How many members the group has, and what they weigh.
    pub fn size(&self, name: &str) -> (usize, usize) {
        self.groups.get(name).map_or((0, 0), |filed| match &filed.group {
            LiveGroup::Classic(group) => (group.members.len(), filed.weight),
            LiveGroup::Consumer(group) => (group.consumers().len(), filed.weight),
        })
    }

    pub fn weight(&self) -> usize {
        self.weights.total()
    }

    /// In order.
    pub fn names_from(&self, name: Bound<&str>) -> impl Iterator<Item = &str> {
        self.groups.range::<str, _>((name, Bound::Unbounded)).map(|(name, _)| &**name)
    }

    /// The most that a group of this owner's may weigh, while it is taken out.
    pub fn room_for(&self, owner: &str) -> usize {
        let share = self.weights.sparing_share(owner, limits::LIVE_BYTES);
        share.saturating_sub(self.weights.held(owner)).min(limits::GROUP_METADATA_BYTES)
    }

    /// The owner whose members are nearest to their limit, and how near, in percent.
    pub fn fullest_owner(&self) -> Option<(&str, usize)> {
        let share = |user| self.weights.sparing_share(user, limits::LIVE_BYTES).max(1);
        let percent = |user| (user, self.weights.held(user) * 100 / share(user));
        self.weights.users().map(percent).max_by_key(|&(_, percent)| percent)
    }

    pub fn with_unread_partitions(&self) -> Option<&str> {
        self.with_unread_partitions.first().map(|name| &**name)
    }

    pub fn take(&mut self, name: &str) -> Option<LiveGroup> {
        let (name, filed) = self.groups.remove_entry(name)?;
        self.with_unread_partitions.remove(&name);
        self.timers.remove(&(filed.wake, name));
        self.weights.replace(filed.group.owner(), filed.weight, 0);
        Some(filed.group)
    }

    /// Keeps it, unless it holds nothing that the log does not.
    pub fn put(&mut self, group: LiveGroup) {
        if either!(&group, it => it.is_spent()) {
            return;
        }
        let (name, wake, weight) =
            either!(&group, it => (it.name.clone(), it.next_wake(), it.weight()));
        if matches!(&group, LiveGroup::Classic(it) if it.leaves_partitions_unread()) {
            self.with_unread_partitions.insert(name.clone());
        }
        if wake != Moment::NEVER {
            self.timers.insert((wake, name.clone()));
        }
        debug_assert!(
            !self.groups.contains_key(&name),
            "a group has one timer, and is weighed once"
        );
        self.weights.replace(group.owner(), 0, weight);
        self.groups.insert(name, Filed { group, wake, weight });
    }

    pub fn next_timer(&self) -> Option<(Moment, Arc<str>)> {
        self.timers.first().cloned()
    }

    pub fn next_wake(&self) -> Moment {
        self.timers.first().map_or(Moment::NEVER, |(at, _)| *at)
    }

    /// The requests that wait for an answer.
    pub fn held(&self) -> Vec<Ticket> {
        let mut held = Vec::new();
        self.groups.values().for_each(|filed| either!(&filed.group, it => held.extend(it.held())));
        held
    }
}
