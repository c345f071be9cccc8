//! The ranges that have been cut and are not yet sealed, and where each partition's records are in them.
//!
//! An outage of the bucket leaves thousands, and a turn of a shard looks at thousands of partitions. So
//! each partition has a list of the ranges that hold its records, and no look-up walks all ranges.
//!
//! Invariant (I5): whatever is kept for each range is counted in [`Backlog::memory`].

pub(crate) mod spans;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use weir_transaction::AbortedByPartition;
use weir_types::{Aborted, LogDigest, LogIndex, Offset, PartitionId, Position, Timestamp};

use self::spans::Spans;
use crate::Uptime;
use crate::ledger::partition::Span;

/// Beside its spans and aborts. A leader's sealer also notes when it was cut.
const MEMORY_PER_RANGE: usize = 2 * size_of::<Range>() + 256;
/// Beside the aborts themselves: the range's list of a partition's, and its place in `aborts`.
const MEMORY_PER_LIST_OF_ABORTS: usize = 128;

/// Ranges are numbered as they are cut. The count may wrap.
type Number = u32;

/// The entries after `from`, up to and including the cut at `to`.
#[derive(Clone)]
pub struct Range {
    pub from: LogIndex,
    pub to: Position,
    /// Of the whole log through `to`.
    pub log_digest: Option<LogDigest>,
    /// The ledger's time at `from`.
    pub began: Uptime,
    /// The batches up to here are past their retry window.  `None` before the first assignment.
    pub retries_after: Option<LogIndex>,
    pub record_bytes: u64,
    /// Of the entries that commit or delete groups' offsets.
    pub commit_bytes: u64,
    /// How long it took to fill. Only the sealer's own cuts say.
    pub age: Option<Duration>,
    /// Likewise, when it took its first record.
    pub first_at: Option<Timestamp>,
    pub(crate) spans: Spans,
    /// Those whose markers it holds.
    pub aborted: Arc<AbortedByPartition>,
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// Oldest first.
    ranges: VecDeque<Range>,
    oldest: Number,
    /// The ranges that have a span of each partition, oldest first. Sealed ones stay until the next cut.
    holders: FxHashMap<PartitionId, SmallVec<[Number; 4]>>,
    /// Likewise those with its aborts, each with one that covers them all.
    aborts: FxHashMap<PartitionId, Vec<(Number, Aborted)>>,
    pub record_bytes: u64,
    pub commit_bytes: u64,
    pub memory: u64,
}

impl Backlog {
    pub fn ranges(&self) -> &VecDeque<Range> {
        &self.ranges
    }

    pub fn push(&mut self, range: Range) {
        self.forget_sealed();
        let number = self.oldest.wrapping_add(self.ranges.len() as Number);
        for id in range.spans.partitions() {
            self.holders.entry(id).or_default().push(number);
        }
        for (&id, all) in range.aborted.iter() {
            let cover =
                all.iter().copied().reduce(|a, b| Aborted { first: a.first.min(b.first), ..b });
            self.aborts.entry(id).or_default().extend(cover.map(|it| (number, it)));
        }
        self.record_bytes += range.record_bytes;
        self.commit_bytes += range.commit_bytes;
        self.memory += memory_of(&range);
        self.ranges.push_back(range);
    }

    /// The oldest range, if it ends at or before `sealed`.
    pub fn pop_sealed(&mut self, sealed: LogIndex) -> Option<Range> {
        let range = self.ranges.pop_front_if(|range| range.to.index <= sealed)?;
        self.oldest = self.oldest.wrapping_add(1);
        self.record_bytes -= range.record_bytes;
        self.commit_bytes -= range.commit_bytes;
        self.memory -= memory_of(&range);
        Some(range)
    }

    /// The partition's spans that end after `offset`, oldest first, each with the cut that ends its range.
    pub fn spans_from(
        &self,
        id: PartitionId,
        offset: Offset,
    ) -> impl Iterator<Item = (LogIndex, Span)> {
        let span = move |&number: &Number| {
            let range = self.range(number).expect("it is not sealed");
            (range.to.index, range.spans.get(id).expect("it is one of the partition's holders"))
        };
        let holders = self.holders.get(&id).map_or(&[][..], |it| it);
        let holders = &holders[holders.partition_point(|&it| self.range(it).is_none())..];
        // Most who ask want the first, or are in the bucket.
        let passed = match holders.first() {
            Some(first) if span(first).1.end > offset => 0,
            _ => holders.partition_point(|it| span(it).1.end <= offset),
        };
        holders[passed..].iter().map(span)
    }

    /// The partition's lists of aborts, oldest first, but for those of which none touches these offsets.
    pub fn aborts_near(
        &self,
        id: PartitionId,
        offsets: &std::ops::Range<Offset>,
    ) -> impl Iterator<Item = &[Aborted]> {
        let near = self.aborts.get(&id).into_iter().flatten().filter(|it| it.1.touches(offsets));
        near.filter_map(move |&(number, _)| Some(&self.range(number)?.aborted[&id][..]))
    }

    fn range(&self, number: Number) -> Option<&Range> {
        self.ranges.get(number.wrapping_sub(self.oldest) as usize)
    }

    fn forget_sealed(&mut self) {
        let (oldest, count) = (self.oldest, self.ranges.len());
        let is_sealed = |number: Number| number.wrapping_sub(oldest) as usize >= count;
        self.holders.retain(|_, all| {
            all.drain(..all.partition_point(|&it| is_sealed(it)));
            if all.len() < all.capacity() / 4 {
                all.shrink_to_fit();
            }
            !all.is_empty()
        });
        self.aborts.retain(|_, all| {
            all.drain(..all.partition_point(|it| is_sealed(it.0)));
            all.shrink_to(2 * all.len());
            !all.is_empty()
        });
    }
}

fn memory_of(range: &Range) -> u64 {
    // A list that doubles may be half empty.
    let spans = range.spans.memory() + range.spans.len() * 2 * size_of::<Number>();
    let list =
        |all: &Vec<Aborted>| MEMORY_PER_LIST_OF_ABORTS + all.capacity() * size_of::<Aborted>();
    (MEMORY_PER_RANGE + spans + range.aborted.values().map(list).sum::<usize>()) as u64
}
