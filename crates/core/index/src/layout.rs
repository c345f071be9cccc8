//! Decides which of a range's runs share an object.
//!
//! Nothing is ever rewritten, so an object stays for as long as any record in it does. Runs should
//! therefore share one only if they will be released together. But each object costs a PUT, and
//! only neighbours can be replayed with one GET, so the small ones share all the same.
//!
//! Invariants: runs of different retention classes never share an object. A topic shares one only
//! if the range has too many larger topics for each to have a PUT.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use weir_types::{BatchView, ClusterVersion, Medium, Offset, PartitionId, Timestamp, TopicId};

use crate::packed_extent::{Guess, pack};
use crate::{Draft, Extent};

/// An extent is read and checked whole, so this bounds what a reader fetches in vain.
const EXTENT_BYTES: usize = 1 << 20;
/// A single connection to S3 carries under 100 MB/s.
const OBJECT_BYTES: usize = 32 << 20;
/// So many of a range's largest topics get objects of their own. A topic can be deleted, or have
/// its retention shortened, long after it was sealed.
const TOPICS_APART: RangeInclusive<usize> = 4..=64;
/// Within those bounds, this many for each second that the range took to fill. A small log is cut
/// every second or two at peak, and forty PUTs each time would cost more than they save.
const TOPICS_APART_PER_S: f64 = 7.0;
/// A partition that is one part in this many of its range gets objects of its own too, because
/// `retention.bytes` and DeleteRecords move each partition's start by itself.
const PARTITIONS_APART: usize = 32;
/// Unless it is so small that the PUT would cost about as much as a year of keeping it.
const LEAST_PARTITION_APART: usize = 256 << 10;

/// One partition's stamped batches in one range, in order and dense.
#[derive(Clone, Debug)]
pub struct FinishedRun {
    pub partition: PartitionId,
    /// Runs of different classes never share an object, so that none keeps another alive.
    pub retention_class: u64,
    pub chunks: Vec<Chunk>,
}

/// Whole batches, with what an extent must know of them, so that none is looked at again.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub bytes: Bytes,
    pub base: Offset,
    pub end: Offset,
    pub max_timestamp: Timestamp,
}

/// Only runs that have the same owner share an object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Partition(PartitionId),
    Topic(TopicId),
    RetentionClass(u64),
}

/// Where each of a range's records goes.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The extents of each object.
    pub objects: Vec<Vec<ExtentDraft>>,
}

/// An extent that has no place yet.
#[derive(Clone, Debug)]
pub struct ExtentDraft {
    partition: PartitionId,
    offsets: Range<Offset>,
    first_timestamp: Timestamp,
    max_timestamp: Timestamp,
    batch_bytes: usize,
    /// What will be stored: the tail's own buffers, until it is packed.
    pieces: Vec<Bytes>,
}

impl Layout {
    /// `age` is how long the range took to fill, if that is known.
    pub fn new(runs: Vec<FinishedRun>, age: Option<Duration>) -> Self {
        let (fewest, most) = TOPICS_APART.into_inner();
        let affordable = age.map_or(most, |age| (age.as_secs_f64() * TOPICS_APART_PER_S) as usize);
        let mut objects = Vec::new();
        for mut runs in by_owner(runs, affordable.clamp(fewest, most)).into_values() {
            runs.sort_by_key(|run| run.partition);
            let extents = runs.into_iter().flat_map(split_into_extents);
            objects.extend(group(extents, OBJECT_BYTES, |it| it.batch_bytes, |_, _| true));
        }
        Self { objects }
    }

    /// Packs each extent that gains by it, if `version` allows. That takes up to 3 ms for each MB.
    pub fn packed(mut self, version: ClusterVersion) -> Self {
        if version >= ClusterVersion::SECOND {
            let mut guesses: BTreeMap<TopicId, Guess> = BTreeMap::new();
            for extent in self.objects.iter_mut().flatten() {
                let guess = guesses.entry(extent.partition.topic).or_default();
                if let Some(packed) = pack(&extent.pieces, extent.offsets.start, guess) {
                    extent.pieces = vec![packed.into()];
                }
            }
        }
        self
    }

    pub fn stored_bytes(&self) -> u64 {
        let pieces = self.objects.iter().flatten().flat_map(|extent| &extent.pieces);
        pieces.map(|piece| piece.len() as u64).sum()
    }
}

impl ExtentDraft {
    fn new(partition: PartitionId, chunks: Vec<Chunk>) -> Self {
        let timestamps = chunks.iter().map(|chunk| chunk.max_timestamp);
        let max_timestamp = timestamps.max().unwrap_or(Timestamp::MIN);
        let first_batch = BatchView::first_of(&chunks[0].bytes);
        Self {
            partition,
            offsets: chunks[0].base..chunks[chunks.len() - 1].end,
            first_timestamp: first_batch.map_or(max_timestamp, BatchView::first_timestamp),
            max_timestamp,
            batch_bytes: chunks.iter().map(|chunk| chunk.bytes.len()).sum(),
            pieces: chunks.into_iter().map(|chunk| chunk.bytes).collect(),
        }
    }

    pub fn append_to(self, object: &mut Draft) -> Extent {
        let extent = Extent {
            partition: self.partition,
            base: self.offsets.start,
            end: self.offsets.end,
            first_timestamp: self.first_timestamp,
            max_timestamp: self.max_timestamp,
            bytes: self.batch_bytes as u64,
            object: object.key,
            place: object.push(self.pieces),
        };
        // So an older build refuses the object by name, and does not call it damaged.
        if extent.is_packed() {
            object.format = ClusterVersion::SECOND.format_of(Medium::Bucket);
        }
        extent
    }
}

fn by_owner(runs: Vec<FinishedRun>, topics_apart: usize) -> BTreeMap<Owner, Vec<FinishedRun>> {
    let range_bytes: usize = runs.iter().map(size).sum();
    let large = (range_bytes / PARTITIONS_APART).max(LEAST_PARTITION_APART);
    let topics_apart = largest_topics(&runs, topics_apart);
    let mut owned: BTreeMap<Owner, Vec<FinishedRun>> = BTreeMap::new();
    for run in runs {
        let owner = if size(&run) >= large {
            Owner::Partition(run.partition)
        } else if topics_apart.contains(&run.partition.topic) {
            Owner::Topic(run.partition.topic)
        } else {
            Owner::RetentionClass(run.retention_class)
        };
        owned.entry(owner).or_default().push(run);
    }
    owned
}

fn largest_topics(runs: &[FinishedRun], count: usize) -> BTreeSet<TopicId> {
    let mut sizes: BTreeMap<TopicId, usize> = BTreeMap::new();
    for run in runs {
        *sizes.entry(run.partition.topic).or_default() += size(run);
    }
    let mut topics = Vec::from_iter(sizes);
    topics.sort_by_key(|&(_, bytes)| Reverse(bytes));
    topics.into_iter().take(count).map(|(topic, _)| topic).collect()
}

fn split_into_extents(run: FinishedRun) -> impl Iterator<Item = ExtentDraft> {
    let chunks = run.chunks.into_iter().filter(|chunk| !chunk.bytes.is_empty());
    group(chunks, EXTENT_BYTES, |chunk| chunk.bytes.len(), |a, b| a.end == b.base)
        .into_iter()
        .map(move |chunks| ExtentDraft::new(run.partition, chunks))
}

fn size(run: &FinishedRun) -> usize {
    run.chunks.iter().map(|chunk| chunk.bytes.len()).sum()
}

/// Groups neighbours that may go together, up to `limit`. A larger item is a group by itself.
fn group<T>(
    items: impl Iterator<Item = T>,
    limit: usize,
    size: impl Fn(&T) -> usize,
    go_together: impl Fn(&T, &T) -> bool,
) -> Vec<Vec<T>> {
    let mut groups: Vec<Vec<T>> = Vec::new();
    let mut filled = 0;
    for item in items {
        filled += size(&item);
        match groups.last_mut() {
            Some(group) if filled <= limit && go_together(&group[group.len() - 1], &item) => {
                group.push(item);
            }
            _ => {
                filled = size(&item);
                groups.push(vec![item]);
            }
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_that_filled_quickly_is_few_objects() {
        let run = |topic| FinishedRun {
            partition: PartitionId::new(TopicId(topic), 0),
            retention_class: 0,
            chunks: vec![Chunk {
                bytes: vec![0; 1000].into(),
                base: Offset(0),
                end: Offset(1),
                max_timestamp: Timestamp(0),
            }],
        };
        for (millis, objects) in [(100, 4 + 1), (1500, 10 + 1), (6000, 40)] {
            let age = Some(Duration::from_millis(millis));
            assert_eq!(Layout::new((0..40).map(run).collect(), age).objects.len(), objects);
        }
    }
}
