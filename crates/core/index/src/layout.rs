//! Decides which of a range's runs share an object.
//!
//! If only some of an object's records are released, erasure must copy the others. Runs should
//! therefore share one only if they will be released together. But each object costs a PUT, and
//! only neighbours can be replayed with one GET, so the small ones share all the same.
//!
//! Invariants: the number of objects is bounded, however many topics there are. Within an object a topic's
//! extents lie together, and a small topic is not split between objects.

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
use crate::extent::EXTENT_BYTES;
use crate::packed_extent::{Guess, pack};
use crate::{Aborts, Draft, Extent, Table};

/// A single connection to S3 carries under 100 MB/s.
const OBJECT_BYTES: usize = 32 << 20;
/// A partition or a topic with this much gets objects of its own. A PUT costs as much as keeping it for two days.
const APART_BYTES: usize = 4 << 20;
/// Smaller topics share objects of up to this much, which bounds what is copied to erase one of them.
const SHARED_OBJECT_BYTES: usize = 8 << 20;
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
    fn is_quick(self) -> bool {
        self.age < self.interval.min(ALL_APART_AFTER)
    }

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

impl Owner {
    fn of_class(class: RetentionClass, apart: &BTreeSet<RetentionClass>) -> Self {
        match apart.contains(&class) {
            true => Self::RetentionClass(class),
            false => Self::SimilarTime(class.time.map(|it| it.as_millis().max(1).ilog2())),
        }
    }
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
    /// Since cluster version 7. A range that filled quickly is few objects, since it waits for the slowest.
    /// Any other can afford to keep its largest topics apart, however small they are, and one that
    /// lasted its whole interval hundreds of them.
    pub fn shared(mut runs: Vec<FinishedRun>, filling: Option<Filling>) -> Self {
        runs.sort_by_key(|run| run.partition);
        let (mut large, mut topics_apart) = (APART_BYTES, BTreeSet::new());
        if !filling.is_some_and(Filling::is_quick) {
            large = large.min(large_partition(&runs));
            topics_apart = largest(&runs, *TOPICS_APART.end(), |run| Some(run.partition.topic));
        }
        if filling.is_some_and(|it| it.age >= it.interval) {
            topics_apart.extend(largest(&runs, *EXPIRING_APART.end(), topic_if_expiring));
        }
        let classes_apart = largest(&runs, *CLASSES_APART.start(), |run| Some(run.retention_class));
        let (large, small): (Vec<_>, Vec<_>) = runs.into_iter().partition(|run| size(run) >= large);
        let mut together = Vec::from_iter(large.into_iter().map(|run| vec![run]));

        let total = |runs: &Vec<FinishedRun>| runs.iter().map(size).sum::<usize>();
        let same_topic = |a: &FinishedRun, b: &FinishedRun| a.partition.topic == b.partition.topic;
        let mut small_topics: BTreeMap<Owner, Vec<Vec<FinishedRun>>> = BTreeMap::new();
        for topic in group(small.into_iter(), 0, |_| 0, same_topic) {
            if total(&topic) >= APART_BYTES || topics_apart.contains(&topic[0].partition.topic) {
                together.push(topic);
            } else {
                let owner = Owner::of_class(topic[0].retention_class, &classes_apart);
                small_topics.entry(owner).or_default().push(topic);
            }
        }
        for topics in small_topics.into_values() {
            let groups = group(topics.into_iter(), SHARED_OBJECT_BYTES, total, |_, _| true);
            together.extend(groups.into_iter().map(|it| it.into_iter().flatten().collect()));
        }
        Self::of(together.into_iter())
    }

    /// For cluster version 6, which keeps hundreds of topics apart. `filling` is unknown only for the
    /// rare range that a move or a revival ends.
    pub fn new(runs: Vec<FinishedRun>, filling: Option<Filling>) -> Self {
        Self::of(by_owner(runs, filling).into_values())
    }

    fn of(together: impl Iterator<Item = Vec<FinishedRun>>) -> Self {
        let mut objects = Vec::new();
        for mut runs in together {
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
    let large = large_partition(&runs);
    let [few, many] =
        [TOPICS_APART, CLASSES_APART].map(|it| affordable.clamp(*it.start(), *it.end()));
    let mut topics_apart = largest(&runs, few, |run| Some(run.partition.topic));
    topics_apart.extend(largest(&runs, expiring_apart, topic_if_expiring));
    let classes_apart = largest(&runs, many, |run| {
        (!topics_apart.contains(&run.partition.topic)).then_some(run.retention_class)
    });
    let mut owned: BTreeMap<Owner, Vec<FinishedRun>> = BTreeMap::new();
    for run in runs {
        let owner = if size(&run) >= large {
            Owner::Partition(run.partition)
        } else if topics_apart.contains(&run.partition.topic) {
            Owner::Topic(run.partition.topic)
        } else {
            Owner::of_class(run.retention_class, &classes_apart)
        };
        owned.entry(owner).or_default().push(run);
    }
    owned
}

fn topic_if_expiring(run: &FinishedRun) -> Option<TopicId> {
    run.retention_class.time.map(|_| run.partition.topic)
}

fn large_partition(runs: &[FinishedRun]) -> usize {
    (runs.iter().map(size).sum::<usize>() / PARTITIONS_APART).max(LEAST_PARTITION_APART)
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
pub(crate) fn group<T>(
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

    /// The size of each object, in KiB. A run is its topic and its size, and odd topics are kept for longer.
    fn shared(seconds_to_fill: u64, runs: impl IntoIterator<Item = (u32, usize)>) -> Vec<usize> {
        let runs = runs.into_iter().zip(0..).map(|((topic, kib), index)| FinishedRun {
            partition: PartitionId::new(TopicId(topic), index),
            retention_class: RetentionClass {
                time: Some(WEEK * (1 + topic % 2)),
                ..RetentionClass::default()
            },
            chunks: vec![Chunk {
                bytes: vec![0; kib << 10].into(),
                base: Offset(0),
                end: Offset(1),
                max_timestamp: Timestamp(0),
                arrival: None,
            }],
            aborted: Vec::new(),
        });
        let [age, interval] = [seconds_to_fill, 60].map(Duration::from_secs);
        let layout = Layout::shared(runs.collect(), Some(Filling { age, interval }));
        let size = |extents: &Vec<ExtentDraft>| extents.iter().map(|it| it.batch_bytes >> 10).sum();
        layout.objects.iter().map(size).collect()
    }

    #[test]
    fn thousands_of_small_topics_fill_a_few_objects_for_each_retention_class() {
        let topics = || (0..2500).map(|topic| (topic, 8));
        assert_eq!(shared(2, topics()), [8192, 1808, 8192, 1808]);
        assert_eq!([8, 60].map(|seconds| shared(seconds, topics()).len()), [64 + 4, 512 + 2]);
    }

    #[test]
    fn a_large_partition_and_a_large_topic_share_no_object() {
        let runs = [(0, 1), (2, 5000), (2, 20), (4, 3000), (4, 3000), (6, 300)];
        assert_eq!(shared(2, runs), [5000, 6000, 321]);
    }

    #[test]
    fn a_small_topic_is_not_split_between_objects() {
        assert_eq!(shared(2, (0..3).flat_map(|it| [(2 * it, 1500); 2])), [6000, 3000]);
    }
}
