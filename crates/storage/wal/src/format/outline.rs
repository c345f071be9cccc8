//! All that Raft must know of a log beside its vote: the term of each entry, and the memberships.
//!
//! It is kept in the manifest, apart from the entries, so that damage to an entry never hides which
//! entry it was (Alagappan et al., "Protocol-Aware Recovery", FAST '18, §3.3).

use bytes::Bytes;
use weir_log::{Entry, EntryKind};
use weir_types::{LogIndex, Position};

#[derive(Clone, Debug, Default)]
pub struct Outline {
    /// The checkpoint's membership, encoded.
    pub first_membership: Bytes,
    /// The first entry of each term after the checkpoint.
    pub term_starts: Vec<Position>,
    /// The membership entries after the checkpoint.
    pub(super) memberships: Vec<(LogIndex, Bytes)>,
}

impl Outline {
    pub fn at_checkpoint(membership: Bytes) -> Self {
        Self { first_membership: membership, ..Self::default() }
    }

    /// Of an entry after the checkpoint.
    pub fn position_at(&self, index: LogIndex) -> Option<Position> {
        let started = self.term_starts.partition_point(|start| start.index <= index);
        self.term_starts[..started].last().map(|start| Position { term: start.term, index })
    }

    pub fn membership_entries(&self) -> Vec<Entry> {
        let entry = |(index, data): &(LogIndex, Bytes)| {
            let position = self.position_at(*index)?;
            Some(Entry::new(position, EntryKind::Membership, data.clone()))
        };
        self.memberships.iter().filter_map(entry).collect()
    }

    /// Whether `push` would add anything. For nearly every entry it does not.
    pub fn grows_with(&self, entry: &Entry) -> bool {
        entry.kind == EntryKind::Membership || self.starts_a_term(entry)
    }

    pub fn push(&mut self, entry: &Entry) {
        if self.starts_a_term(entry) {
            self.term_starts.push(entry.position);
        }
        if entry.kind == EntryKind::Membership {
            // A copy, so as not to hold on to all that arrived with it.
            self.memberships.push((entry.position.index, Bytes::copy_from_slice(&entry.data)));
        }
    }

    pub fn drop_from(&mut self, from: LogIndex) {
        self.term_starts.retain(|start| start.index < from);
        self.memberships.retain(|(index, _)| *index < from);
    }

    /// For a new checkpoint at `base`, in a log that ends at `last`.
    pub fn drop_through(&mut self, base: LogIndex, last: LogIndex, membership: Bytes) {
        let first = self.position_at(base.next()).filter(|first| first.index <= last);
        self.term_starts.retain(|start| start.index > base.next());
        self.term_starts.splice(..0, first);
        self.memberships.retain(|(index, _)| *index > base);
        self.first_membership = membership;
    }

    fn starts_a_term(&self, entry: &Entry) -> bool {
        self.term_starts.last().is_none_or(|start| start.term != entry.position.term)
    }
}
