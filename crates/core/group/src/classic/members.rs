//! A classic group's members, and the totals of them that every request needs.
//!
//! In a rebalance each member sends two requests, so a request must not look at all the others.
//!
//! Invariant: the totals are those of the members as they are, since a member changes only through here.

use std::cell::Cell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_types::Moment;

use super::member::Member;

#[derive(Default)]
pub(crate) struct Members {
    by_id: BTreeMap<String, Member>,
    totals: Totals,
    // No member changes what it adds to these three.
    protocols: usize,
    offered: Multiset<String>,
    rebalance_timeouts: Multiset<Duration>,
    /// Somebody has gone through them all.
    walked: Cell<bool>,
}

#[derive(Default)]
struct Totals {
    weight: usize,
    held: usize,
    /// Those whose request is not held, and whose delay has no deadline.
    unhurried: usize,
    expiries: Multiset<Moment>,
}

type Multiset<T> = BTreeMap<T, usize>;

impl Members {
    pub fn get(&self, id: &str) -> Option<&Member> {
        self.by_id.get(id)
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&String, &Member)> {
        self.walked.set(true);
        self.by_id.iter()
    }

    pub fn values(&self) -> impl Iterator<Item = &Member> {
        self.iter().map(|(_, member)| member)
    }

    /// Since the last call.
    pub fn take_walked(&self) -> bool {
        self.walked.take()
    }

    pub fn insert(&mut self, id: String, member: Member) {
        self.remove(&id);
        self.add(&id, &member, 1);
        self.by_id.insert(id, member);
    }

    pub fn remove(&mut self, id: &str) -> Option<Member> {
        self.by_id.remove(id).inspect(|member| self.add(id, member, -1))
    }

    pub fn change<T>(&mut self, id: &str, change: impl FnOnce(&mut Member) -> T) -> Option<T> {
        Some(self.totals.follow(self.by_id.get_mut(id)?, change))
    }

    pub fn change_all(&mut self, mut change: impl FnMut(&String, &mut Member)) {
        self.walked.set(true);
        for (id, member) in &mut self.by_id {
            self.totals.follow(member, |member| change(id, member));
        }
    }

    pub fn weight(&self) -> usize {
        self.totals.weight
    }

    /// How many wait for an answer.
    pub fn held(&self) -> usize {
        self.totals.held
    }

    /// Whether some are awaited, and each of those has a deadline of its own.
    pub fn are_all_hurried(&self) -> bool {
        self.totals.unhurried == 0 && self.held() < self.len()
    }

    pub fn first_expiry(&self) -> Moment {
        self.totals.expiries.keys().next().copied().unwrap_or(Moment::NEVER)
    }

    /// The longest.
    pub fn rebalance_timeout(&self) -> Duration {
        self.rebalance_timeouts.keys().next_back().copied().unwrap_or_default()
    }

    pub fn protocols(&self) -> usize {
        self.protocols
    }

    /// How many members offer it.
    pub fn offering(&self, protocol: &str) -> usize {
        self.offered.get(protocol).copied().unwrap_or(0)
    }

    /// `sign` is 1 or -1.
    fn add(&mut self, id: &str, member: &Member, sign: isize) {
        let profile = &member.profile;
        self.totals.add(member, sign);
        add(&mut self.totals.weight, id.len(), sign);
        add(&mut self.protocols, profile.protocols.len(), sign);
        add_to_set(&mut self.rebalance_timeouts, profile.rebalance_timeout, sign);
        for name in BTreeSet::from_iter(profile.protocol_names()) {
            add_to_set(&mut self.offered, name.clone(), sign);
        }
    }
}

impl Totals {
    fn follow<T>(&mut self, member: &mut Member, change: impl FnOnce(&mut Member) -> T) -> T {
        self.add(member, -1);
        let result = change(member);
        self.add(member, 1);
        result
    }

    fn add(&mut self, member: &Member, sign: isize) {
        add(&mut self.weight, member.weight, sign);
        if member.held().is_some() {
            return add(&mut self.held, 1, sign);
        }
        let is_unhurried = member.delay.deadline(Duration::ZERO) == Moment::NEVER;
        add(&mut self.unhurried, is_unhurried.into(), sign);
        add_to_set(&mut self.expiries, member.expiry(), sign);
    }
}

fn add(total: &mut usize, amount: usize, sign: isize) {
    *total = total.strict_add_signed(sign * amount as isize);
}

fn add_to_set<T: Ord>(set: &mut Multiset<T>, value: T, sign: isize) {
    match set.entry(value) {
        Entry::Occupied(last) if (*last.get(), sign) == (1, -1) => _ = last.remove(),
        entry => add(entry.or_default(), 1, sign),
    }
}
