//! All streams of one reader: the unit among which memory and bandwidth are shared.
//!
//! Invariant: a stream is changed only between `take` and `put`, which keep the sums and the queue.

use std::collections::{BTreeMap, BTreeSet};

use weir_records::{Offset, PartitionId};
use weir_tier::Extent;

use crate::cache::{Cache, weight};
use crate::stream::{Need, Stream, USUAL_PLAN};

/// How many streams to either side are asked whether they want a GET's neighbours. Partitions of
/// other shards lie in between.
const NEIGHBOURS: usize = 32;
/// About what could be downloaded for the processor time of one more GET.
const LARGEST_RIDER: u64 = 256 << 10;

/// A stream is known by the offset that it will serve next, so two reads of one partition at
/// different places do not disturb each other.
pub(crate) type Cursor = (PartitionId, Offset);

/// The lowest is served first: whoever waits, then whoever holds least, then in turn.
pub(crate) type Rank = (Need, u64, u64);

#[derive(Default)]
pub(crate) struct Share {
    streams: BTreeMap<Cursor, Stream>,
    queue: BTreeSet<(Need, u64, Cursor)>,
    claimed_bytes: u64,
    weight: u64,
}

/// The extents of one GET in the object's order, and the streams that they are for.
pub(crate) struct Haul {
    pub extents: Vec<Extent>,
    pub streams: Vec<Cursor>,
}

#[derive(Clone, Copy, PartialEq)]
enum Joins {
    Claimed,
    /// Its stream wants it only later, and may lose it to eviction meanwhile. Each stream reads
    /// ahead by its own pace, so small neighbours would otherwise cost a GET each.
    AsRider,
}

impl Share {
    pub fn take(&mut self, cursor: Cursor) -> Option<Stream> {
        let stream = self.streams.remove(&cursor)?;
        if let Some(need) = stream.need() {
            self.queue.remove(&(need, stream.turn, cursor));
        }
        self.claimed_bytes -= stream.claimed_bytes();
        self.weight -= stream.weight();
        Some(stream)
    }

    /// A stream that was at `cursor` already is closed.
    pub fn put(&mut self, cursor: Cursor, stream: Stream, cache: &mut Cache) {
        self.close(cursor, cache);
        if let Some(need) = stream.need() {
            self.queue.insert((need, stream.turn, cursor));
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

    pub fn find(&self, partition: PartitionId, is: impl Fn(&Stream) -> bool) -> Option<Cursor> {
        let mut streams =
            self.streams.range((partition, Offset(0))..=(partition, Offset(u64::MAX)));
        streams.find(|(_, stream)| is(stream)).map(|(cursor, _)| *cursor)
    }

    pub fn weight(&self) -> u64 {
        self.weight
    }

    pub fn rank(&self) -> Option<Rank> {
        self.queue.first().map(|&(need, turn, _)| (need, self.claimed_bytes, turn))
    }

    /// The stream whose turn it is, and the extent that it wants.
    pub fn first_in_line(&self) -> Option<(Cursor, Extent)> {
        let &(_, _, cursor) = self.queue.first()?;
        Some((cursor, *self.streams[&cursor].unclaimed().next()?))
    }

    /// Grows a GET for `first` over the adjacent extents that this reader also wants: up to `limit`
    /// for those that it waits for, and up to `ahead_limit` for the others.
    pub fn haul(
        &self,
        cursor: Cursor,
        first: Extent,
        cache: &Cache,
        limit: u64,
        ahead_limit: u64,
    ) -> Haul {
        let mut haul = Haul { extents: vec![first], streams: vec![cursor] };
        // `own` is what the stream has in the haul, if it could claim this extent next.
        let joins = |haul: &Haul, stream: &Stream, own: Option<u64>, extent: &Extent| {
            let size = weight(&haul.extents) + weight(&[*extent]);
            if size > limit || cache.has(extent) {
                None
            } else if own == Some(0) && stream.need() == Some(Need::Now) {
                Some(Joins::Claimed)
            } else if size > ahead_limit {
                None
            } else if own.is_some_and(|own| stream.would_join(own)) {
                Some(Joins::Claimed)
            } else {
                (extent.bytes <= LARGEST_RIDER).then_some(Joins::AsRider)
            }
        };

        // An object is sorted by partition, as the streams are.
        for (&at, stream) in self.streams.range(cursor..).take(NEIGHBOURS) {
            let mut own = Some(if at == cursor { first.bytes } else { 0 });
            for extent in stream.unclaimed().skip(usize::from(at == cursor)).take(USUAL_PLAN) {
                let adjoins = haul.extents[haul.extents.len() - 1].adjoins(extent);
                let joined = adjoins.then(|| joins(&haul, stream, own, extent)).flatten();
                haul.extents.extend(joined.map(|_| *extent));
                own = own.filter(|_| joined == Some(Joins::Claimed)).map(|own| own + extent.bytes);
                haul.streams.extend(own.map(|_| at));
            }
        }
        for (&at, stream) in self.streams.range(..cursor).rev().take(NEIGHBOURS) {
            let mut unclaimed = stream.unclaimed().take(USUAL_PLAN).enumerate();
            if let Some((place, extent)) = unclaimed.find(|(_, it)| it.adjoins(&haul.extents[0]))
                && let Some(joined) = joins(&haul, stream, (place == 0).then_some(0), extent)
            {
                haul.extents.insert(0, *extent);
                haul.streams.extend((joined == Joins::Claimed).then_some(at));
            }
        }
        haul
    }
}
