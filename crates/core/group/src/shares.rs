//! Divides something scarce among users, without knowing how many of them there will be.
//!
//! Invariant: a user may hold three quarters of what the others have left. So nobody can take the
//! last of it, and a user who is alone still gets most of it.

use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shares {
    /// No entry is zero.
    held: BTreeMap<Arc<str>, usize>,
    total: usize,
}

impl Shares {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn users(&self) -> impl Iterator<Item = &str> {
        self.held.keys().map(|user| &**user)
    }

    pub fn held(&self, user: &str) -> usize {
        self.held.get(user).copied().unwrap_or(0)
    }

    /// Of several who hold as much, the last by name.
    pub fn largest_holder(&self) -> Option<Arc<str>> {
        self.held.iter().max_by_key(|(_, held)| **held).map(|(user, _)| user.clone())
    }

    /// The most that the user may hold, when there is `limit` for all.
    pub fn share(&self, user: &str, limit: usize) -> usize {
        let left_by_others = limit.saturating_sub(self.total - self.held(user));
        left_by_others - left_by_others / 4
    }

    /// Likewise, but of the last eighth a user gets only a sixteenth of what is left. By the plain rule,
    /// eight users in turn would leave nothing to speak of.
    pub fn sparing_share(&self, user: &str, limit: usize) -> usize {
        let left_by_others = limit.saturating_sub(self.total - self.held(user));
        let spared = left_by_others.saturating_sub(limit / 8).max(left_by_others / 16);
        self.share(user, limit).min(spared)
    }

    /// How much more the user may take.
    pub fn room(&self, user: &str, limit: usize) -> usize {
        self.share(user, limit).saturating_sub(self.held(user))
    }

    /// Something of the user's that took `old` now takes `new`.
    pub fn replace(&mut self, user: &Arc<str>, old: usize, new: usize) {
        if old != new {
            self.total = self.total - old + new;
            match self.held(user) - old + new {
                0 => self.held.remove(user),
                held => self.held.insert(user.clone(), held),
            };
        }
    }
}
