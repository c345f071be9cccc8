//! All cursors of one consumer. What a user gets of memory and bandwidth, its consumers share equally.
//!
//! Invariant: a cursor is changed only between `take` and `put`, which keep the sums and the queue.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_index::Extent;
use weir_types::{Offset, PartitionId};

use crate::UserId;
use crate::cache::Cache;
use crate::cursor::{Cursor, Need};

/// One connection. A user's consumers get equal shares, however many partitions each reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConsumerId {
    pub connection: u64,
    pub user: UserId,
}

/// In a search for one to close, which runs on a client's thread.
const MOST_LOOKED_AT: usize = 64;

/// A cursor is known by the offset that it will serve next, so two reads of one partition at
/// different places do not disturb each other.
pub(crate) type CursorKey = (PartitionId, Offset);

/// A consumer's place in its user's line. The lowest is served first: whoever waits, then
/// whoever holds least, then in turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub need: Need,
    claimed_bytes: u64,
    turn: u64,
}

#[derive(Default)]
pub(crate) struct Consumer {
    cursors: BTreeMap<CursorKey, Cursor>,
    /// The cursors that want another extent.
    queue: BTreeSet<Queued>,
    claimed_bytes: u64,
    answers_coming: usize,
    /// Each of its reads holds this for as long as it waits.
    pub presence: Arc<()>,
    /// Its fetch was seen to have ended, and it has not asked since.
    pub is_away: bool,
    pub has_hung_up: bool,
    weight: u64,
}

/// A cursor's place in its consumer's queue. The lowest is served first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Queued {
    need: Need,
    turn: u64,
    key: CursorKey,
}

impl Consumer {
    pub fn take(&mut self, key: CursorKey) -> Option<Cursor> {
        let cursor = self.cursors.remove(&key)?;
        if let Some(need) = cursor.need() {
            self.queue.remove(&Queued { need, turn: cursor.turn, key });
        }
        self.claimed_bytes -= cursor.claimed_bytes();
        self.answers_coming -= usize::from(cursor.has_answer_coming());
        self.weight -= cursor.weight();
        Some(cursor)
    }

    /// A cursor that was at `key` already is closed.
    pub fn put(&mut self, key: CursorKey, cursor: Cursor, cache: &mut Cache) {
        self.close(key, cache);
        if let Some(need) = cursor.need() {
            self.queue.insert(Queued { need, turn: cursor.turn, key });
        }
        self.claimed_bytes += cursor.claimed_bytes();
        self.answers_coming += usize::from(cursor.has_answer_coming());
        self.weight += cursor.weight();
        self.cursors.insert(key, cursor);
    }

    pub fn close(&mut self, key: CursorKey, cache: &mut Cache) {
        if let Some(cursor) = self.take(key) {
            cursor.close(cache);
        }
    }

    pub fn cursors(&self) -> impl ExactSizeIterator<Item = (&CursorKey, &Cursor)> {
        self.cursors.iter()
    }

    /// The cursor at `key` and those after it.
    pub fn cursors_from(&self, key: CursorKey) -> impl Iterator<Item = (&CursorKey, &Cursor)> {
        self.cursors.range(key..)
    }

    /// Nearest first.
    pub fn cursors_before(&self, key: CursorKey) -> impl Iterator<Item = (&CursorKey, &Cursor)> {
        self.cursors.range(..key).rev()
    }

    pub fn find(
        &self,
        partition: PartitionId,
        matches: impl Fn(&Cursor) -> bool,
    ) -> Option<CursorKey> {
        let mut cursors =
            self.cursors.range((partition, Offset(0))..=(partition, Offset(u64::MAX)));
        cursors.find(|(_, cursor)| matches(cursor)).map(|(key, _)| *key)
    }

    /// Looks at a few cursors only, backward from `key` and round to the last.
    pub fn find_near(
        &self,
        key: CursorKey,
        matches: impl Fn(&Cursor) -> bool,
    ) -> Option<CursorKey> {
        let near = self.cursors_before(key).chain(self.cursors.range(key..).rev());
        near.take(MOST_LOOKED_AT).find(|(_, cursor)| matches(cursor)).map(|(key, _)| *key)
    }

    pub fn has_a_read_waiting(&self) -> bool {
        Arc::strong_count(&self.presence) > 1
    }

    /// A fetch that also has a busy partition never waits, and must still get its turn. So one that
    /// holds nothing and keeps asking counts as waiting, which takes no more memory than if it did.
    pub fn may_be_put_back(&self) -> bool {
        let first = self.queue.first().map(|first| &self.cursors[&first.key]);
        self.claimed_bytes > 0 || !first.is_some_and(Cursor::is_asked_in_vain)
    }

    pub fn claimed_bytes(&self) -> u64 {
        self.claimed_bytes
    }

    pub fn weight(&self) -> u64 {
        self.weight
    }

    /// `None` if no cursor wants anything.
    pub fn rank(&self) -> Option<Rank> {
        let first = self.queue.first()?;
        let is_held_up = self.answers_coming == 0 && !(self.is_away && self.may_be_put_back());
        let need = if is_held_up { first.need } else { first.need.max(Need::Soon) };
        Some(Rank { need, claimed_bytes: self.claimed_bytes, turn: first.turn })
    }

    /// The cursor whose turn it is, and the extent that it wants.
    pub fn first_in_line(&self) -> Option<(CursorKey, Extent)> {
        let key = self.queue.first()?.key;
        Some((key, *self.cursors[&key].unclaimed().next()?))
    }
}
