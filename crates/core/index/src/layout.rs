//! Decides which of a range's runs share an object.
//!
//! Nothing is ever rewritten, so an object stays for as long as any record in it does. Runs should
//! therefore share one only if they will be released together. But each object costs a PUT, and
//! only neighbours can be replayed with one GET, so the small ones share all the same.
//!
//! Invariants: the number of objects is bounded, however many topics there are. A topic shares one only
//! if the range has too many larger topics for each to have a PUT, and likewise a retention class.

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
/// And so many of the largest whose records expire by date, since a neighbour's retention may be
/// lengthened. That is every topic of a shard with 400 partitions, however quickly the range filled.
/// With a PUT for every one of thousands, small topics would fill the log.
const EXPIRING_APART: usize = 512;
/// Of the topics that are left, so many classes of retention lie apart.
const CLASSES_APART: RangeInclusive<usize> = 64..=512;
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
    pub retention_class: RetentionClass,
    pub chunks: Vec<Chunk>,
}

/// A topic's limits. Unlike ones are kept apart, so that no topic keeps another's records alive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RetentionClass {
    pub time: Option<Duration>,
    pub bytes: Option<u64>,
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
    RetentionClass(RetentionClass),
    /// Times of retention that are within a factor of two, by their logarithm.
    SimilarTime(Option<u32>),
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
        let affordable = age.map(|age| (age.as_secs_f64() * TOPICS_APART_PER_S) as usize);
        let mut objects = Vec::new();
        for mut runs in by_owner(runs, affordable.unwrap_or(*TOPICS_APART.end())).into_values() {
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

fn by_owner(runs: Vec<FinishedRun>, affordable: usize) -> BTreeMap<Owner, Vec<FinishedRun>> {
    let range_bytes: usize = runs.iter().map(size).sum();
    let large = (range_bytes / PARTITIONS_APART).max(LEAST_PARTITION_APART);
    let [few, many] =
        [TOPICS_APART, CLASSES_APART].map(|it| affordable.clamp(*it.start(), *it.end()));
    let mut topics_apart = largest(&runs, few, |run| Some(run.partition.topic));
    let expiring = |run: &FinishedRun| run.retention_class.time.map(|_| run.partition.topic);
    topics_apart.extend(largest(&runs, EXPIRING_APART, expiring));
    let classes_apart = largest(&runs, many, |run| {
        (!topics_apart.contains(&run.partition.topic)).then_some(run.retention_class)
    });
    let mut owned: BTreeMap<Owner, Vec<FinishedRun>> = BTreeMap::new();
    for run in runs {
        let owner = if size(&run) >= large {
            Owner::Partition(run.partition)
        } else if topics_apart.contains(&run.partition.topic) {
            Owner::Topic(run.partition.topic)
        } else if classes_apart.contains(&run.retention_class) {
            Owner::RetentionClass(run.retention_class)
        } else {
            Owner::SimilarTime(run.retention_class.time.map(|it| it.as_millis().max(1).ilog2()))
        };
        owned.entry(owner).or_default().push(run);
    }
    owned
}

/// The keys whose runs have the most bytes.
fn largest<K: Ord>(
    runs: &[FinishedRun],
    count: usize,
    key: impl Fn(&FinishedRun) -> Option<K>,
) -> BTreeSet<K> {
    let mut sizes: BTreeMap<K, usize> = BTreeMap::new();
    for (key, run) in runs.iter().filter_map(|run| Some((key(run)?, run))) {
        *sizes.entry(key).or_default() += size(run);
    }
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_by_key(|&(_, bytes)| Reverse(bytes));
    sizes.into_iter().take(count).map(|(key, _)| key).collect()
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

    fn objects(topics: u32, age_ms: u64, time: impl Fn(u32) -> Option<Duration>) -> usize {
        let run = |topic| FinishedRun {
            partition: PartitionId::new(TopicId(topic), 0),
            retention_class: RetentionClass { time: time(topic), bytes: None },
            chunks: vec![Chunk {
                bytes: vec![0; 1000].into(),
                base: Offset(0),
                end: Offset(1),
                max_timestamp: Timestamp(0),
            }],
        };
        let age = Some(Duration::from_millis(age_ms));
        Layout::new((0..topics).map(run).collect(), age).objects.len()
    }

    #[test]
    fn a_range_that_filled_quickly_is_few_objects() {
        for (millis, expected) in [(100, 4 + 1), (1500, 10 + 1), (6000, 40)] {
            assert_eq!(objects(40, millis, |_| None), expected);
        }
    }

    #[test]
    fn topics_that_expire_lie_apart_as_far_as_the_puts_can_be_afforded() {
        let week = Duration::from_secs(7 * 86_400);
        assert_eq!(objects(512, 100, |_| Some(week)), 512);
        assert_eq!(objects(10_000, 100, |_| Some(week)), 512 + 1);
        assert_eq!(objects(10_000, 60_000, |_| Some(week)), 512 + 1);
        // From one to 10,000 weeks. What is left over spans five powers of two.
        assert_eq!(objects(10_000, 100, |topic| Some(week * (1 + topic))), 512 + 64 + 5);
    }
}
