//! What each user holds of one budget, and who waits for more.
//!
//! Invariant: no user counts for more than the share that it would have alone. So however far one
//! has overdrawn, the last eighth is there for the others.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::task::Waker;

use crate::ConnectionId;

/// A user's share is this many times what is left.
const SHARE: usize = 7;
/// Likewise for fetches that wait, which must leave some of the share to those that have records.
const SHARE_FOR_WAITING: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// To read a frame.
    Frame,
    /// To answer a request.
    Work,
}

#[derive(Default)]
pub(super) struct Ledger {
    limit: usize,
    used: usize,
    /// Only of the users who hold something.
    held: HashMap<Arc<str>, usize>,
    by_size: BTreeSet<(usize, Arc<str>)>,
    overdrafts: BTreeMap<Need, ConnectionId>,
    waiting: BTreeMap<Arc<str>, Waiters>,
    last_ticket: Ticket,
}

/// A place in the queue for room. Were it by connection, the youngest would wait until it is cut off.
pub(super) type Ticket = u64;
type Waiters = BTreeMap<(ConnectionId, Need), (Ticket, Waker)>;

fn wake_in_turn(waiters: impl Iterator<Item = Waiters>) {
    let mut queue = Vec::from_iter(waiters.flat_map(Waiters::into_values));
    queue.sort_unstable_by_key(|&(ticket, _)| ticket);
    queue.into_iter().for_each(|(_, waker)| waker.wake());
}

impl Ledger {
    pub fn new(limit: usize) -> Self {
        Self { limit, ..Self::default() }
    }

    pub fn has_room(&self, user: &str) -> bool {
        self.held_by(user) < SHARE * self.left()
    }

    /// As it will be once the user has given back `bytes`.
    pub fn has_room_without(&self, user: &str, bytes: usize) -> bool {
        self.held_by(user).saturating_sub(bytes) < SHARE * (self.left() + bytes)
    }

    pub fn has_room_to_wait(&self, user: &str) -> bool {
        self.held_by(user) < SHARE_FOR_WAITING * self.left()
    }

    /// One user alone is lent a third at most.
    pub fn may_lend(&self, user: &str, bytes: usize) -> bool {
        2 * (self.held_by(user) + bytes) + bytes <= self.left()
    }

    pub fn left_beyond_what_is_held_by(&self, user: &str) -> usize {
        self.left().saturating_sub(self.held_by(user))
    }

    /// Of a connection that has sat on memory for long.
    ///
    /// A fetch that was let wait has left room for its user's other requests. So it gives way only to
    /// another user, and not whenever those requests fill that room for a moment.
    pub fn must_give_back(&self, user: &str, connection: ConnectionId, was_let_wait: bool) -> bool {
        let is_overdrawing = self.overdrafts.values().any(|&it| it == connection);
        (self.holds_too_much(user) && (!was_let_wait || self.another_lacks_room(user)))
            || (is_overdrawing && !self.waiting.is_empty())
    }

    fn another_lacks_room(&self, user: &str) -> bool {
        let largest_other = self.by_size.iter().rev().find(|(_, it)| **it != *user);
        largest_other.is_some_and(|(_, other)| !self.has_room(other))
    }

    /// Those who hold nearly as much as the largest count too, or they would be dealt with one by one.
    pub fn holds_too_much(&self, user: &str) -> bool {
        let most = self.by_size.last().map_or(0, |&(bytes, _)| bytes);
        !self.has_room(user) && self.held_by(user) >= most / 2
    }

    /// Something of the user's that took `before` bytes now takes `after`.
    pub fn change(&mut self, user: &Arc<str>, before: usize, after: usize) {
        if before == after {
            return;
        }
        let had = self.held.remove(user).unwrap_or(0);
        let has = had.checked_sub(before).expect("only what was charged is given back") + after;
        self.by_size.remove(&(had, user.clone()));
        if has > 0 {
            self.held.insert(user.clone(), has);
            self.by_size.insert((has, user.clone()));
        }
        let alone = (SHARE * self.limit).div_ceil(SHARE + 1);
        self.used = self.used - had.min(alone) + has.min(alone);
        if after < before && self.left() > 0 {
            let (share, held) = (SHARE * self.left(), &self.held);
            let has_room = |user: &Arc<str>, _: &mut _| held.get(user).is_none_or(|&it| it < share);
            wake_in_turn(self.waiting.extract_if(.., has_room).map(|(_, waiters)| waiters));
        }
    }

    /// False if another connection has the overdraft.
    pub fn overdraw(&mut self, connection: ConnectionId, need: Need) -> bool {
        *self.overdrafts.entry(need).or_insert(connection) == connection
    }

    /// Whoever is woken in vain comes back with its ticket, and keeps its place.
    pub fn wait(
        &mut self,
        user: &Arc<str>,
        waiter: (ConnectionId, Need),
        ticket: &mut Option<Ticket>,
        waker: &Waker,
    ) {
        self.last_ticket += 1;
        let ticket = *ticket.get_or_insert(self.last_ticket);
        self.waiting.entry(user.clone()).or_default().insert(waiter, (ticket, waker.clone()));
    }

    /// The connection no longer waits or overdraws for this.
    pub fn withdraw(&mut self, user: &str, connection: ConnectionId, need: Need) {
        if let Some(wakers) = self.waiting.get_mut(user) {
            wakers.remove(&(connection, need));
            if wakers.is_empty() {
                self.waiting.remove(user);
            }
        }
        if self.overdrafts.get(&need) == Some(&connection) {
            self.overdrafts.remove(&need);
            wake_in_turn(std::mem::take(&mut self.waiting).into_values());
        }
    }

    fn left(&self) -> usize {
        self.limit.saturating_sub(self.used)
    }

    fn held_by(&self, user: &str) -> usize {
        self.held.get(user).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_much_one_user_holds_another_has_room_and_keeps_what_it_has() {
        let (mut ledger, thief, hub) = (Ledger::new(800), "thief".into(), "hub".into());
        ledger.change(&thief, 0, 699);
        assert!(ledger.has_room(&thief));
        ledger.change(&thief, 699, 5000);
        ledger.change(&hub, 0, 87);
        assert!(ledger.has_room(&hub) && !ledger.has_room(&thief));
        ledger.change(&hub, 87, 100);
        assert!(ledger.holds_too_much(&thief) && !ledger.holds_too_much(&hub));
        assert!(ledger.another_lacks_room(&thief));

        ledger.change(&thief, 5000, 0);
        ledger.change(&hub, 100, 0);
        assert!(ledger.used == 0 && ledger.held.is_empty() && ledger.by_size.is_empty());
    }
}
