//! Plans how the shared objects under one index object are rewritten by topic.
//!
//! Extents are copied as they are stored, and the index has their sizes and checksums. So every byte of a new
//! object is known before any record is read, and its key is made from a checksum of those. Whoever plans
//! the same object again, on any broker, finds that it is in the bucket already.
//!
//! Invariants:
//! - An object is replaced whole: each of its extents that has not been swept goes into one new object.
//! - A shard's history is regrouped from old to new, once in each generation. So a new object whose range has
//!   been passed is either named, or never will be.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use weir_types::{LogIndex, ShardId, TopicId};

use crate::{
    Attempt, Closed, Draft, Extent, History, Kind, ObjectKey, ObjectRef, Parts, Place, RangeName,
    ReadFailure, RetentionClass, Table,
};

/// Each costs a PUT. The smaller ones go on sharing, with topics of the same retention.
const MOST_TOPICS_APART: usize = 4096;
/// This bounds what is copied to erase one of those.
const SHARED_OBJECT_BYTES: u64 = 2 << 20;

/// Which objects are worth rewriting, and into what.
pub struct Policy<'a> {
    /// Fewer topics than this in shared objects gain too little.
    pub least_topics: usize,
    pub object_bytes: u64,
    /// A larger index object is passed over, with all that is under it.
    pub most_index_bytes: u64,
    /// Whether the extent, or something under the pointer, will be kept for long enough.
    pub lasts: &'a (dyn Fn(&Extent) -> bool + Sync),
    pub class: &'a (dyn Fn(TopicId) -> RetentionClass + Sync),
}

/// What takes the place of an index object's table.
pub struct Regrouping {
    /// In the order in which sealing lays out their topics, so that neighbours come from the same GETs.
    pub objects: Vec<TopicObject>,
    kept: Vec<(ObjectRef, Vec<Extent>)>,
}

/// An object that is yet to be made.
pub struct TopicObject {
    pub object: ObjectRef,
    /// Where its extents lie now, by partition and offset.
    sources: Vec<Extent>,
}

impl Policy<'_> {
    /// For the extents of shared objects, or for pointers that may lead to such. They are sorted by partition.
    pub fn pays_for<'a>(&self, extents: impl Iterator<Item = &'a Extent>) -> bool {
        let lasting = extents.filter(|it| (self.lasts)(it)).map(|it| it.partition.topic);
        std::collections::BTreeSet::from_iter(lasting).len() >= self.least_topics
    }
}

impl Regrouping {
    /// `None` if it does not pay. `range` is the index object's, with the present generation.
    pub fn plan(
        history: &History,
        below: &Table,
        range: RangeName,
        policy: &Policy,
    ) -> Option<Self> {
        let is_chosen = |(_, extents): &(ObjectRef, Vec<Extent>)| {
            !is_of_one_topic(extents) && extents.iter().any(policy.lasts)
        };
        let (chosen, kept): (Vec<_>, _) = history.unswept(below).into_iter().partition(is_chosen);
        if !policy.pays_for(chosen.iter().flat_map(|(_, extents)| extents)) {
            return None;
        }
        let mut by_topic = BTreeMap::<_, Vec<_>>::new();
        for extent in chosen.into_iter().flat_map(|(_, extents)| extents) {
            by_topic.entry(extent.partition.topic).or_default().push(extent);
        }
        let mut topics = Vec::from_iter(by_topic.into_values());
        topics.sort_by_cached_key(|extents| Reverse(stored_bytes(extents)));
        let small = topics.split_off(topics.len().min(MOST_TOPICS_APART));

        let place = |it: &Extent| ((policy.class)(it.partition.topic), it.partition, it.base);
        let mut groups = Vec::new();
        for mut extents in topics {
            extents.sort_by_key(|it| (it.partition, it.base));
            groups.extend(split(extents, policy.object_bytes, |_, _| true));
        }
        let mut small = Vec::from_iter(small.into_iter().flatten());
        small.sort_by_cached_key(place);
        groups.extend(split(small, SHARED_OBJECT_BYTES, |a, b| place(a).0 == place(b).0));
        groups.sort_by_cached_key(|extents| place(&extents[0]));
        Some(Self {
            objects: groups.into_iter().map(|it| TopicObject::new(range, it)).collect(),
            kept,
        })
    }

    /// The new objects come first, since they begin where the range does, and in the order of a listing.
    pub fn into_table(self) -> Table {
        let entry = |it: TopicObject| (it.object, outline(it.object.key, &it.sources).1);
        let mut entries = Vec::from_iter(self.objects.into_iter().map(entry));
        entries.sort_by_key(|(object, _)| object.key);
        entries.extend(self.kept);
        Table::of_objects(entries)
    }
}

impl TopicObject {
    fn new(range: RangeName, sources: Vec<Extent>) -> Self {
        let kind = Kind::Topic(sources[0].partition.topic);
        let unnamed = outline(ObjectKey::new(range, Attempt(0), kind), &sources).0;
        let attempt = Attempt(checksum(CrcAlgorithm::Crc64Nvme, &unnamed.pieces.concat()));
        Self { object: outline(ObjectKey::new(range, attempt, kind), &sources).0.object, sources }
    }

    /// All that must be read to make it.
    pub fn parts(&self) -> impl Iterator<Item = (ObjectKey, Place)> {
        self.sources.iter().flat_map(|it| it.places().map(|place| (it.object, place)))
    }

    /// Out of its [`parts`](Self::parts), which it checks.
    pub fn make(&self, read: impl Fn(ObjectKey, Place) -> Bytes) -> Result<Closed, ReadFailure> {
        let mut draft = Draft::new(self.object.key);
        let copy = |it: &Extent| {
            it.moved(self.object.key, |place| draft.copy(it.object, place, read(it.object, place)))
        };
        let extents = self.sources.iter().map(copy).collect::<Result<_, _>>()?;
        let closed = draft.close(Parts::Data(extents));
        let is_as_planned = closed.object == self.object;
        is_as_planned.then_some(closed).ok_or(ReadFailure::malformed(self.object.key))
    }
}

impl History {
    /// Whether a step may yet record a regrouped object of this range.
    pub fn may_regroup(&self, RangeName { shard, from, to, .. }: RangeName) -> bool {
        let has_a_part = |it: RangeName| it.from < to && from < it.to;
        from >= self.erasure(shard).regroups_from
            && (to > self.recorded_end(shard)
                || self.roots(shard).iter().any(|root| has_a_part(root.name.range)))
    }

    /// About how many bytes of batches lie under index objects that regrouping has yet to look at.
    pub fn bytes_to_regroup(&self, shard: ShardId) -> u64 {
        let LogIndex(done) = self.erasure(shard).regroups_from;
        let roots = self.roots(shard).iter().filter(|it| it.name.level > 0);
        let waiting = roots.filter(|it| it.name.range.to.0 > done).map(|root| {
            let RangeName { from, to, .. } = root.name.range;
            let share = (to.0 - done.max(from.0)) as f64 / (to.0 - from.0) as f64;
            let bytes = root.table.rows().iter().map(|row| row.bytes as f64).sum::<f64>();
            (bytes * share).ceil() as u64
        });
        waiting.fold(0, u64::saturating_add)
    }
}

pub(crate) fn is_of_one_topic(extents: &[Extent]) -> bool {
    extents.iter().all(|it| it.partition.topic == extents[0].partition.topic)
}

/// The object without the bytes of its parts, and where those would lie.
fn outline(key: ObjectKey, sources: &[Extent]) -> (Closed, Vec<Extent>) {
    let mut draft = Draft::new(key);
    let place = |it: &Extent| it.moved(key, |place| Ok::<_, Infallible>(draft.leave_room(place)));
    let Ok(extents) = sources.iter().map(place).collect::<Result<Vec<_>, _>>();
    (draft.close(Parts::Data(extents.clone())), extents)
}

fn stored_bytes(extents: &[Extent]) -> u64 {
    extents.iter().map(|it| u64::from(it.place.length)).sum()
}

fn split(
    extents: Vec<Extent>,
    most_bytes: u64,
    may_follow: impl Fn(&Extent, &Extent) -> bool,
) -> Vec<Vec<Extent>> {
    let size = |it: &Extent| it.place.length as usize;
    crate::layout::group(extents.into_iter(), most_bytes as usize, size, may_follow)
}
