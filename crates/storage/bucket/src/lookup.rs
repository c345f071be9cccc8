//! Searches a partition's history by offset, time or size.
//!
//! Each search starts from the partition's extents in the catalog, and opens only a pointer that
//! must hold the answer: one page a level, so usually three at most. It takes more only when `from` falls
//! inside a pointer whose highest timestamp lies before it, or a partition has left a shard and
//! come back.
//!
//! A compacted prefix hides the sealed extents below its end.
//!
//! Invariant: a page that cannot be read fails the search. It is never passed over (I9).

use std::cmp::Reverse;
use std::ops::Range;

use weir_index::{Extent, History, ReadFailure};
use weir_types::{Offset, PartitionId, Since};

use crate::IndexSource;

/// Where a limit on size puts a partition's start, as nearly as the index can say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SizedStart {
    pub start: Offset,
    /// How many of the first bytes of the extent there are not needed to make up the size.
    pub surplus: u64,
}

/// The first extent that ends after `offset`, and as many of those that follow as are known
/// without another read. It begins after `offset` only across a hole. There are none only at
/// or past the sealed end.
pub async fn locate(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    offset: Offset,
) -> Result<Vec<Extent>, ReadFailure> {
    if offset < floor(history, partition) {
        return Err(ReadFailure::Released(partition, offset));
    }
    search(history, index, partition, |extent| extent.end > offset).await
}

/// The pointers that follow what [`locate`] gives, in order, until they and it cover so many bytes.
pub async fn pointers_ahead(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    offset: Offset,
    mut bytes: u64,
) -> Result<Vec<Extent>, ReadFailure> {
    let frontier = descend(history, index, partition, |extent| extent.end > offset).await?;
    let is_needed = |extent: &Extent| {
        let before = bytes;
        bytes = bytes.saturating_sub(extent.bytes);
        before > 0
    };
    Ok(frontier.into_iter().take_while(is_needed).filter(Extent::is_pointer).collect())
}

/// The first extent that ends after `from` and has a record of `time` or later. If it
/// begins before `from` and has no such record from there on, ask again from its end.
pub async fn find_time(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    from: Offset,
    time: Since,
) -> Result<Option<Extent>, ReadFailure> {
    let from = from.max(floor(history, partition));
    let matches = |it: &Extent| it.end > from && time.may_be_among(it.max_timestamp, it.arrival);
    Ok(search(history, index, partition, matches).await?.first().copied())
}

/// At most three extents, one of which has the first record with the highest timestamp among
/// `offsets`. There are several when a bound falls inside an extent that may have it.
pub async fn find_newest(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    offsets: Range<Offset>,
) -> Result<Vec<Extent>, ReadFailure> {
    let from = offsets.start.max(floor(history, partition));
    let mut frontier: Vec<Extent> = top_extents(history, partition).collect();
    let mut found = Vec::new();
    loop {
        frontier.retain(|extent| extent.end > from && extent.base < offsets.end);
        frontier.sort_by_key(|extent| (extent.max_timestamp, Reverse(extent.base)));
        let Some(best) = frontier.pop() else { return Ok(found) };
        if best.is_pointer() {
            frontier.extend(open(history, index, &best).await?);
            continue;
        }
        found.push(best);
        if best.base >= from && best.end <= offsets.end {
            return Ok(found);
        }
    }
}

/// The extents whose lists may have an abort that touches `offsets`.
pub async fn find_aborts(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    offsets: &Range<Offset>,
) -> Result<Vec<Extent>, ReadFailure> {
    // Its records may have been read just before they were released, or compacted.
    if offsets.start < swept(history, partition).max(history.compacted_end(partition)) {
        return Err(ReadFailure::Released(partition, offsets.start));
    }
    let matters = |extent: &Extent| extent.may_abort(offsets);
    let (mut frontier, mut found) =
        (Vec::from_iter(top_extents(history, partition).filter(matters)), Vec::new());
    while let Some(extent) = frontier.pop() {
        if extent.is_pointer() {
            frontier.extend(open(history, index, &extent).await?.filter(matters));
        } else {
            found.push(extent);
        }
    }
    Ok(found)
}

/// The latest start of an extent that leaves at least `keep_bytes` of sealed records. What compaction has added to
/// their size does not count.
pub async fn start_for_size(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    start: Offset,
    mut keep_bytes: u64,
) -> Result<SizedStart, ReadFailure> {
    let start = start.max(floor(history, partition));
    let mut frontier: Vec<Extent> = top_extents(history, partition).collect();
    frontier.sort_by_key(|extent| extent.end);
    let (mut kept_from, mut kept) = (history.sealed_end(partition), 0);
    let mut prefix = history.prefix(partition);
    while kept < keep_bytes {
        let Some(last) = frontier.pop().filter(|last| last.end > start) else {
            return Ok(SizedStart { start, surplus: 0 });
        };
        if let Some(prefix) = prefix.take_if(|_| last.is_compacted()) {
            keep_bytes = kept.saturating_add(prefix.bytes_that_count_as(keep_bytes - kept));
        }
        // A pointer spans the offsets that the partition spent on other shards in between.
        let is_interleaved = frontier.last().is_some_and(|before| before.end > last.base);
        if last.is_pointer() && (last.bytes > keep_bytes - kept || is_interleaved) {
            frontier.extend(open(history, index, &last).await?);
            frontier.sort_by_key(|extent| extent.end);
        } else {
            kept_from = last.base;
            kept = kept.saturating_add(last.bytes);
        }
    }
    Ok(SizedStart { start: kept_from.max(start), surplus: kept - keep_bytes })
}

/// A partition's extents that end after some offset, newest first. They are as they were sealed, even
/// if they have been compacted since, so that their batches still name their producers.
pub struct Backward {
    from: Offset,
    frontier: Vec<Extent>,
}

impl Backward {
    pub fn new(history: &History, partition: PartitionId, from: Offset) -> Self {
        let from = from.max(swept(history, partition));
        Self { from, frontier: sealed_extents(history, partition).collect() }
    }

    pub async fn next(&mut self, index: &dyn IndexSource) -> Result<Option<Extent>, ReadFailure> {
        loop {
            self.frontier.sort_by_key(|extent| extent.end);
            match self.frontier.pop().filter(|last| last.end > self.from) {
                Some(last) if last.is_pointer() => {
                    self.frontier.extend(index.page(&last).await?.iter());
                }
                last => return Ok(last),
            }
        }
    }
}

/// The first extents that match, up to the next pointer that does. A pointer must match
/// whenever something under it does.
async fn search(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    matches: impl Fn(&Extent) -> bool,
) -> Result<Vec<Extent>, ReadFailure> {
    let mut frontier = descend(history, index, partition, matches).await?;
    frontier.truncate(frontier.iter().position(Extent::is_pointer).unwrap_or(usize::MAX));
    Ok(frontier)
}

/// All that matches, in order, with pointers opened until the first is none.
async fn descend(
    history: &History,
    index: &dyn IndexSource,
    partition: PartitionId,
    matches: impl Fn(&Extent) -> bool,
) -> Result<Vec<Extent>, ReadFailure> {
    let mut frontier: Vec<Extent> = top_extents(history, partition).filter(&matches).collect();
    loop {
        frontier.sort_by_key(|extent| extent.base);
        if !frontier.first().is_some_and(Extent::is_pointer) {
            return Ok(frontier);
        }
        let page = open(history, index, &frontier.remove(0)).await?;
        frontier.extend(page.filter(&matches));
    }
}

/// What the catalog holds of the extents that readers get, and of pointers to those, in no order.
pub fn top_extents(history: &History, partition: PartitionId) -> impl Iterator<Item = Extent> {
    let compacted = history.prefix(partition).into_iter().flat_map(|it| it.table.extents());
    let compacted_end = history.compacted_end(partition);
    compacted.chain(sealed_extents(history, partition).filter(move |it| it.end > compacted_end))
}

/// Likewise, what a pointer leads to.
async fn open(
    history: &History,
    index: &dyn IndexSource,
    pointer: &Extent,
) -> Result<impl Iterator<Item = Extent> + use<>, ReadFailure> {
    let (page, compacted_end) =
        (index.page(pointer).await?, history.compacted_end(pointer.partition));
    let extents = (0..page.len()).map(move |at| page[at]);
    Ok(extents.filter(move |it| it.end > compacted_end || it.is_compacted()))
}

/// The first offset that can still be found.
fn floor(history: &History, partition: PartitionId) -> Offset {
    let swept = swept(history, partition);
    history.prefix(partition).filter(|it| it.end >= swept).map_or(swept, |it| it.base())
}

/// What the roots hold of the partition: its newest extents, and pointers to the rest.
fn sealed_extents(history: &History, partition: PartitionId) -> impl Iterator<Item = Extent> {
    let roots =
        history.holdings_of(partition).iter().flat_map(|holding| history.roots(holding.shard));
    roots.flat_map(move |root| root.table.extents_of(partition))
}

/// Below this the index has gaps, and points at objects that are gone.
fn swept(history: &History, partition: PartitionId) -> Offset {
    history.holdings_of(partition).iter().map(|holding| holding.swept).max().unwrap_or_default()
}
