//! The groups that have members, or whose last member's leaving is not yet in the log.
//!
//! Invariant: each has at most one timer, and its weight is counted against its owner.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use weir_types::{Moment, Ticket};

use crate::classic::ClassicGroup;
use crate::limits;
use crate::shares::Shares;

#[derive(Default)]
pub(crate) struct LiveGroups {
    groups: BTreeMap<Arc<str>, Live>,
    /// A heartbeat does not move one: it goes off early and is set again.
    timers: BTreeSet<(Moment, Arc<str>)>,
    weights: Shares,
}

/// A group, and what `timers` and `weights` hold for it.
struct Live {
    membership: ClassicGroup,
    wake: Moment,
    weight: usize,
}

impl LiveGroups {
    pub fn get(&self, name: &str) -> Option<&ClassicGroup> {
        self.groups.get(name).map(|live| &live.membership)
    }

    /// Only for what neither changes its weight nor needs an earlier timer.
    pub fn get_mut(&mut self, name: &str) -> Option<&mut ClassicGroup> {
        self.groups.get_mut(name).map(|live| &mut live.membership)
    }

    /// How many members the group has, and what they weigh.
    pub fn size(&self, name: &str) -> (usize, usize) {
        self.groups.get(name).map_or((0, 0), |live| (live.membership.members.len(), live.weight))
    }

    /// In order.
    pub fn names_after(&self, name: Option<&str>) -> impl Iterator<Item = &str> {
        let from = name.map_or(Bound::Unbounded, Bound::Excluded);
        self.groups.range::<str, _>((from, Bound::Unbounded)).map(|(name, _)| &**name)
    }

    /// The most that a group which has been taken out may weigh.
    pub fn room_for(&self, membership: &ClassicGroup) -> usize {
        self.weights.room(&membership.owner, limits::LIVE_BYTES).min(limits::GROUP_METADATA_BYTES)
    }

    /// The owner whose members are nearest to their limit, and how near, in percent.
    pub fn fullest_owner(&self) -> Option<(&str, usize)> {
        let share = |user| self.weights.share(user, limits::LIVE_BYTES).max(1);
        let percent = |user| (user, self.weights.held(user) * 100 / share(user));
        self.weights.users().map(percent).max_by_key(|&(_, percent)| percent)
    }

    pub fn take(&mut self, name: &str) -> Option<ClassicGroup> {
        let (name, live) = self.groups.remove_entry(name)?;
        self.timers.remove(&(live.wake, name));
        self.weights.replace(&live.membership.owner, live.weight, 0);
        Some(live.membership)
    }

    /// Keeps it, unless it holds nothing that the log does not.
    pub fn put(&mut self, membership: ClassicGroup) {
        if membership.is_spent() {
            return;
        }
        let (name, wake) = (membership.name.clone(), membership.next_wake());
        if wake != Moment::NEVER {
            self.timers.insert((wake, name.clone()));
        }
        let weight = membership.weight();
        self.weights.replace(&membership.owner, 0, weight);
        self.groups.insert(name, Live { membership, wake, weight });
    }

    pub fn next_timer(&self) -> Option<(Moment, Arc<str>)> {
        self.timers.first().cloned()
    }

    pub fn next_wake(&self) -> Moment {
        self.timers.first().map_or(Moment::NEVER, |(at, _)| *at)
    }

    /// The requests that wait for an answer.
    pub fn held(&self) -> impl Iterator<Item = Ticket> {
        self.groups.values().flat_map(|live| live.membership.held())
    }
}
