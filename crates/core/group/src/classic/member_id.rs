//! Member ids, of the form `client-term-serial`.
//!
//! Invariant: no id is given out twice, since a term has one coordinator, and every member's id is
//! one that was given out. An id also tells which of two is the later.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use weir_types::Term;

use crate::{Join, limits};

pub(crate) struct MemberIds {
    term: Term,
    issued: u64,
    /// The ids that a client was told to join with, by serial, each as a hash of it and its group.
    /// The oldest make room, and a client that is that slow is simply given another.
    unclaimed: BTreeMap<u64, u64>,
}

impl MemberIds {
    pub fn new(term: Term) -> Self {
        Self { term, issued: 0, unclaimed: BTreeMap::new() }
    }

    pub fn issue(&mut self, join: &Join) -> String {
        self.issued += 1;
        let name = join.instance.as_ref().unwrap_or(&join.client_id);
        let name = &name[..name.floor_char_boundary(limits::NAME_BYTES)];
        format!("{name}-{}-{}", self.term, self.issued)
    }

    /// Issues an id that makes nobody a member until it is claimed.
    pub fn offer(&mut self, join: &Join) -> String {
        let id = self.issue(join);
        self.unclaimed.insert(self.issued, fingerprint(&join.group, &id));
        if self.unclaimed.len() > limits::UNCLAIMED_IDS {
            self.unclaimed.pop_first();
        }
        id
    }

    /// True once for each id on offer, in the group that offered it. Serials are easy to guess, so
    /// with less anybody could use up the ids of another group's newcomers.
    pub fn claim(&mut self, group: &str, id: &str) -> bool {
        birth(id).is_some_and(|(_, serial)| {
            self.unclaimed.get(&serial).is_some_and(|it| *it == fingerprint(group, id))
                && self.unclaimed.remove(&serial).is_some()
        })
    }
}

/// When the id was issued. `None`, which sorts first, if no coordinator issued it.
pub(crate) fn birth(id: &str) -> Option<(Term, u64)> {
    let mut parts = id.rsplit('-');
    let serial = parts.next()?.parse().ok()?;
    Some((Term(parts.next()?.parse().ok()?), serial))
}

fn fingerprint(group: &str, id: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((group, id))
}
