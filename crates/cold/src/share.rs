//! All streams of one reader: the unit among which memory and bandwidth are shared.
//!
//! Invariant: a stream is changed only between `take` and `put`, which keep the sums and the queue.

use std::collections::{BTreeMap, BTreeSet};

use weir_records::{Offset, PartitionId};
use weir_tier::Extent;

use crate::cache::Cache;
use crate::stream::{Need, Stream};

/// A stream is known by the offset that it will serve next, so two reads of one partition at
/// different places do not disturb each other.
pub(crate) type Cursor = (PartitionId, Offset);

/// A share's place in the schedule's line. The lowest is served first: whoever waits, then whoever
/// holds least, then in turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub need: Need,
    claimed_bytes: u64,
    turn: u64,
}

#[derive(Default)]
pub(crate) struct Share {
    streams: BTreeMap<Cursor, Stream>,
    /// The streams that want another extent.
    queue: BTreeSet<Queued>,
    claimed_bytes: u64,
    weight: u64,
}

/// A stream's place in its share's queue. The lowest is served first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Queued {
    need: Need,
    turn: u64,
    cursor: Cursor,
}

impl Share {
    pub fn take(&mut self, cursor: Cursor) -> Option<Stream> {
        let stream = self.streams.remove(&cursor)?;
        if let Some(need) = stream.need() {
            self.queue.remove(&Queued { need, turn: stream.turn, cursor });
        }
        self.claimed_bytes -= stream.claimed_bytes();
        self.weight -= stream.weight();
        Some(stream)
    }

    /// A stream that was at `cursor` already is closed.
    pub fn put(&mut self, cursor: Cursor, stream: Stream, cache: &mut Cache) {
        self.close(cursor, cache);
        if let Some(need) = stream.need() {
            self.queue.insert(Queued { need, turn: stream.turn, cursor });
        }
        self.claimed_bytes += stream.claimed_bytes();
        self.weight += stream.weight();
        self.streams.insert(cursor, stream);
    }

    pub fn close(&mut self, cursor: Cursor, cache: &mut Cache) {
        if let Some(stream) = self.take(cursor) {
            stream.close(cache);
        }
    }

    pub fn streams(&self) -> impl ExactSizeIterator<Item = (&Cursor, &Stream)> {
        self.streams.iter()
    }

    /// The stream at `cursor` and those after it.
    pub fn streams_from(&self, cursor: Cursor) -> impl Iterator<Item = (&Cursor, &Stream)> {
        self.streams.range(cursor..)
    }

    /// Nearest first.
    pub fn streams_before(&self, cursor: Cursor) -> impl Iterator<Item = (&Cursor, &Stream)> {
        self.streams.range(..cursor).rev()
    }

    pub fn find(
        &self,
        partition: PartitionId,
        matches: impl Fn(&Stream) -> bool,
    ) -> Option<Cursor> {
        let mut streams =
            self.streams.range((partition, Offset(0))..=(partition, Offset(u64::MAX)));
        streams.find(|(_, stream)| matches(stream)).map(|(cursor, _)| *cursor)
    }

    pub fn weight(&self) -> u64 {
        self.weight
    }

    /// `None` if no stream wants anything.
    pub fn rank(&self) -> Option<Rank> {
        let first = self.queue.first()?;
        Some(Rank { need: first.need, claimed_bytes: self.claimed_bytes, turn: first.turn })
    }

    /// The stream whose turn it is, and the extent that it wants.
    pub fn first_in_line(&self) -> Option<(Cursor, Extent)> {
        let cursor = self.queue.first()?.cursor;
        Some((cursor, *self.streams[&cursor].unclaimed().next()?))
    }
}
