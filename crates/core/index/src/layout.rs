//! Decides which of a range's runs share an object.
//!
//! If only some of an object's records are released, erasure must copy the others. Runs should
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
use weir_types::{
    Aborted, ArrivalTime, BatchView, ClusterVersion, Medium, Offset, PartitionId, Timestamp,
    TopicId,
};

use crate::aborts::AbortList;
use crate::packed_extent::{Guess, pack};
use crate::{Aborts, Draft, Extent, Table};

/// An extent is read and checked whole, so this bounds what a reader fetches in vain.
const EXTENT_BYTES: usize = 1 << 20;
/// A single connection to S3 carries under 100 MB/s.
const OBJECT_BYTES: usize = 32 << 20;
/// So many of a range's largest topics get objects of their own. A topic can be deleted, or have
/// its retention shortened, long after it was sealed.
const TOPICS_APART: RangeInclusive<usize> = 4..=64;
/// And so many of the largest whose records expire by date, since a neighbour's retention may be
/// lengthened. With a PUT for every one of thousands, small topics would fill the log.
const EXPIRING_APART: RangeInclusive<usize> = 64..=512;
/// A range that filled more quickly than this, and than its interval, gets only its share of them.
/// Otherwise a trickle to 512 topics would multiply by 512 the rate at which others' load cuts ranges,
/// and neither sealing nor deletion would keep up.
const ALL_APART_AFTER: Duration = Duration::from_secs(8);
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
    /// The transactions whose abort markers are among them.
    pub aborted: Vec<Aborted>,
}

/// A topic's limits. Unlike ones are kept apart, so that no topic keeps another's records alive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RetentionClass {
    pub time: Option<Duration>,
    pub bytes: Option<u64>,
    pub is_compacted: bool,
}

/// Whole batches, with what an extent must know of them, so that none is looked at again.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub bytes: Bytes,
    pub base: Offset,
    pub end: Offset,
    pub max_timestamp: Timestamp,
    pub arrival: Option<ArrivalTime>,
}

/// How quickly a range filled, which says how many PUTs it can afford.
#[derive(Clone, Copy, Debug)]
pub struct Filling {
    pub age: Duration,
    /// The age at which a range is cut however small it is.
    pub interval: Duration,
}

impl Filling {
    fn topics_apart(self) -> usize {
        (self.age.as_secs_f64() * TOPICS_APART_PER_S) as usize
    }

    fn expiring_apart(self) -> usize {
        let (least, most) = EXPIRING_APART.into_inner();
        match self.interval.min(ALL_APART_AFTER) {
            enough if self.age >= enough => most,
            enough => least.max((most as f64 * self.age.div_duration_f64(enough)) as usize),
        }
    }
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
    arrival: Option<ArrivalTime>,
    batch_bytes: usize,
    /// What will be stored: the tail's own buffers, until it is packed.
    pieces: Vec<Bytes>,
    /// The whole run's, if this is its last extent.
    aborted: Vec<Aborted>,
}

impl Layout {
    /// `filling` is unknown only for the rare range that a move or a revival ends.
    pub fn new(runs: Vec<FinishedRun>, filling: Option<Filling>) -> Self {
        let mut objects = Vec::new();
        for mut runs in by_owner(runs, filling).into_values() {
            runs.sort_by_key(|run| run.partition);
            let extents = runs.into_iter().flat_map(split_into_extents);
            objects.extend(group(extents, OBJECT_BYTES, |it| it.batch_bytes, |_, _| true));
        }
        Self { objects }
    }

    /// Puts each record where an earlier upload of the range did. Its topics' settings may have changed since.
    pub fn like(runs: Vec<FinishedRun>, earlier: &Table) -> Self {
        let mut objects: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for extent in runs.into_iter().flat_map(split_into_extents) {
            let same =
                earlier.extents_of(extent.partition).find(|it| it.base == extent.offsets.start);
            objects.entry(same.map(|it| it.object)).or_default().push(extent);
        }
        objects.values_mut().for_each(|extents| extents.sort_by_key(|it| it.partition));
        Self { objects: objects.into_values().collect() }
    }

    /// Packs each extent that gains by it. That takes up to 3 ms for each MB.
    pub fn packed(mut self) -> Self {
        let mut guesses: BTreeMap<TopicId, Guess> = BTreeMap::new();
        for extent in self.objects.iter_mut().flatten() {
            let guess = guesses.entry(extent.partition.topic).or_default();
            if let Some(packed) = pack(&extent.pieces, extent.offsets.start, guess) {
                extent.pieces = packed.map(Bytes::from).into();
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
            arrival: chunks.iter().filter_map(|chunk| chunk.arrival).max(),
            batch_bytes: chunks.iter().map(|chunk| chunk.bytes.len()).sum(),
            pieces: chunks.into_iter().map(|chunk| chunk.bytes).collect(),
            aborted: Vec::new(),
        }
    }

    pub fn append_to(self, object: &mut Draft) -> Extent {
        let extent = Extent {
            partition: self.partition,
            base: self.offsets.start,
            end: self.offsets.end,
            first_timestamp: self.first_timestamp,
            max_timestamp: self.max_timestamp,
            arrival: self.arrival,
            bytes: self.batch_bytes as u64,
            object: object.key,
            place: object.push(self.pieces),
            aborts: self.aborted.iter().map(|it| it.first).min().map(|from| Aborts {
                from,
                place: object.push([AbortList(self.aborted).encode()]),
            }),
        };
        // So an older build refuses the object by name, and does not call it damaged.
        if extent.is_packed() {
            object.format = ClusterVersion::SECOND.format_of(Medium::Bucket);
        }
        extent
    }
}

fn by_owner(runs: Vec<FinishedRun>, filling: Option<Filling>) -> BTreeMap<Owner, Vec<FinishedRun>> {
    let affordable = filling.map_or(*TOPICS_APART.end(), Filling::topics_apart);
    let expiring_apart = filling.map_or(*EXPIRING_APART.end(), Filling::expiring_apart);
    let range_bytes: usize = runs.iter().map(size).sum();
    let large = (range_bytes / PARTITIONS_APART).max(LEAST_PARTITION_APART);
    let [few, many] =
        [TOPICS_APART, CLASSES_APART].map(|it| affordable.clamp(*it.start(), *it.end()));
    let mut topics_apart = largest(&runs, few, |run| Some(run.partition.topic));
    let expiring = |run: &FinishedRun| run.retention_class.time.map(|_| run.partition.topic);
    topics_apart.extend(largest(&runs, expiring_apart, expiring));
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
    let groups = group(chunks, EXTENT_BYTES, |chunk| chunk.bytes.len(), |a, b| a.end == b.base);
    let mut extents =
        Vec::from_iter(groups.into_iter().map(|it| ExtentDraft::new(run.partition, it)));
    if let Some(last) = extents.last_mut() {
        last.aborted = run.aborted;
    }
    extents.into_iter()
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

    const WEEK: Duration = Duration::from_secs(7 * 86_400);

    fn objects(topics: u32, age_ms: u64, time: impl Fn(u32) -> Option<Duration>) -> usize {
        let (age, interval) = (Duration::from_millis(age_ms), Duration::from_secs(60));
        lay_out(topics, Filling { age, interval }, time).objects.len()
    }

    fn lay_out(topics: u32, filling: Filling, time: impl Fn(u32) -> Option<Duration>) -> Layout {
        let run = |topic| FinishedRun {
            partition: PartitionId::new(TopicId(topic), 0),
            retention_class: RetentionClass { time: time(topic), ..RetentionClass::default() },
            chunks: vec![Chunk {
                bytes: vec![0; 1000].into(),
                base: Offset(0),
                end: Offset(1),
                max_timestamp: Timestamp(0),
                arrival: None,
            }],
            aborted: Vec::new(),
        };
        Layout::new((0..topics).map(run).collect(), Some(filling))
    }

    #[test]
    fn a_range_that_filled_quickly_is_few_objects() {
        for (millis, expected) in [(100, 4 + 1), (1500, 10 + 1), (6000, 40)] {
            assert_eq!(objects(40, millis, |_| None), expected);
        }
    }

    #[test]
    fn topics_that_expire_lie_apart_as_far_as_the_puts_can_be_afforded() {
        assert_eq!(objects(64, 100, |_| Some(WEEK)), 64);
        assert_eq!(objects(512, 8000, |_| Some(WEEK)), 512);
        assert_eq!(objects(10_000, 60_000, |_| Some(WEEK)), 512 + 1);
        // From one to 10,000 weeks. What is left over spans seven powers of two.
        assert_eq!(objects(10_000, 100, |topic| Some(WEEK * (1 + topic))), 64 + 64 + 7);
    }

    #[test]
    fn a_trickle_to_many_topics_does_not_multiply_the_puts_of_a_busy_shard() {
        for (millis, expected) in [(300, 64), (1000, 64), (2000, 128), (6000, 384)] {
            assert_eq!(objects(512, millis, |_| Some(WEEK)), expected + 1);
        }
    }

    #[test]
    fn a_range_that_waited_out_a_short_interval_has_all_its_topics_apart() {
        let interval = Duration::from_millis(500);
        let layout = lay_out(512, Filling { age: interval, interval }, |_| Some(WEEK));
        assert_eq!(layout.objects.len(), 512);
    }
}
