//! The consumers that want a GET. Users take turns, since connections cost nothing, and each user's
//! consumers go by their rank.
//!
//! Invariant: `firsts` has the first consumer of each user who has one waiting, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use crate::consumer::{Consumer, Rank};
use crate::cursor::Need;
use crate::{ConsumerId, UserId};

#[derive(Default)]
pub(super) struct Line {
    /// Those who wait, or have claims.
    users: BTreeMap<UserId, User>,
    /// By the user's turn.
    firsts: BTreeSet<(Need, u64, ConsumerId)>,
    turns: u64,
}

#[derive(Default)]
struct User {
    waiting: BTreeSet<(Rank, ConsumerId)>,
    claimed_bytes: u64,
    turn: u64,
}

/// What the line knows of a consumer.
#[derive(Clone, Copy)]
pub(super) struct Place {
    rank: Option<Rank>,
    claimed_bytes: u64,
}

impl Place {
    pub fn of(consumer: &Consumer) -> Self {
        Self { rank: consumer.rank(), claimed_bytes: consumer.claimed_bytes() }
    }
}

impl Line {
    /// Each user's first consumer, in the order in which they are served.
    pub fn firsts(&self) -> impl Iterator<Item = (Need, ConsumerId)> {
        self.firsts.iter().map(|&(need, _, id)| (need, id))
    }

    /// How many wait, or have claims.
    pub fn users(&self) -> usize {
        self.users.len()
    }

    pub fn claimed_by(&self, user: UserId) -> u64 {
        self.users.get(&user).map_or(0, |user| user.claimed_bytes)
    }

    pub fn change(&mut self, id: ConsumerId, before: Place, after: Place) {
        self.with_user(id.user, |user| {
            if let Some(rank) = before.rank {
                user.waiting.remove(&(rank, id));
            }
            user.waiting.extend(after.rank.map(|rank| (rank, id)));
            user.claimed_bytes = user.claimed_bytes - before.claimed_bytes + after.claimed_bytes;
        });
    }

    pub fn send_to_the_back(&mut self, user: UserId) {
        self.turns += 1;
        let turn = self.turns;
        self.with_user(user, |user| user.turn = turn);
    }

    fn with_user(&mut self, id: UserId, change: impl FnOnce(&mut User)) {
        let first = |user: &User| user.waiting.first().map(|&(it, id)| (it.need, user.turn, id));
        let user =
            self.users.entry(id).or_insert_with(|| User { turn: self.turns, ..User::default() });
        if let Some(first) = first(user) {
            self.firsts.remove(&first);
        }
        change(user);
        self.firsts.extend(first(user));
        if user.waiting.is_empty() && user.claimed_bytes == 0 {
            self.users.remove(&id);
        }
    }
}
