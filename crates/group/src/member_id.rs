//! Member ids, of the form `client-term-serial`.
//!
//! Invariant: no id is given out twice, since a term has one coordinator. An id also tells which
//! of two is the later.

use std::collections::BTreeSet;

use weir_records::Term;

use crate::{Join, limits};

pub(crate) struct MemberIds {
    term: Term,
    issued: u64,
    /// The serials of ids that a client was told to join with. The oldest make room, and a
    /// client that is that slow is simply given another.
    unclaimed: BTreeSet<u64>,
}

impl MemberIds {
    pub fn new(term: Term) -> Self {
        Self { term, issued: 0, unclaimed: BTreeSet::new() }
    }

    pub fn issue(&mut self, join: &Join) -> String {
        self.issued += 1;
        let name = join.instance.as_ref().unwrap_or(&join.client_id);
        format!("{name:.255}-{}-{}", self.term, self.issued)
    }

    /// Issues an id that makes nobody a member until it is claimed.
    pub fn offer(&mut self, join: &Join) -> String {
        let id = self.issue(join);
        self.unclaimed.insert(self.issued);
        if self.unclaimed.len() > limits::UNCLAIMED_IDS {
            self.unclaimed.pop_first();
        }
        id
    }

    /// True once for each id on offer.
    pub fn claim(&mut self, id: &str) -> bool {
        birth(id).is_some_and(|(term, serial)| term == self.term && self.unclaimed.remove(&serial))
    }
}

/// When the id was issued. `None`, which sorts first, if no coordinator issued it.
pub(crate) fn birth(id: &str) -> Option<(Term, u64)> {
    let mut parts = id.rsplit('-');
    let serial = parts.next()?.parse().ok()?;
    Some((Term(parts.next()?.parse().ok()?), serial))
}
