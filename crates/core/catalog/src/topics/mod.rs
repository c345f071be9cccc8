//! The topics: their names, their settings, and the shard that holds each partition.
//!
//! Invariant: a topic id is given out once, in all generations together.

pub mod lifecycle;
pub mod maps;
pub mod numbering;
pub mod retention;
pub mod used_names;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;

use immutable_chunkmap::set::Set;
use weir_types::{CatalogVersion, Offset, PartitionId, ShardId, TopicId};

use crate::limits::{MAX_NAME_LENGTH, MAX_PARTITIONS_PER_TOPIC, TopicLimits};
use crate::topics::maps::{ById, ByName};
use crate::topics::numbering::Numbering;
use crate::topics::used_names::UsedNames;
use crate::{EpochShift, Lifecycle, PlacementEpoch, Rejection, TopicDeletion, TopicSettings};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topic {
    pub id: TopicId,
    /// A deleted topic has the name that it had, which may be another's by now.
    pub name: String,
    pub lifecycle: Lifecycle,
    /// The id that was used up when it last got another name. It is part of the id that clients see.
    pub renamed_at: Option<TopicId>,
    /// It has been deleted, but no other topic has had its name since this id was given out.
    pub(crate) sole_holder_since: Option<TopicId>,
    /// Since its deletion, another topic has been given a name that differs only in `.` and `_`.
    pub(crate) has_later_twin: bool,
    /// By partition.
    pub shards: Vec<ShardId>,
    /// By partition.
    pub placement_epochs: Vec<PlacementEpoch>,
    pub settings: TopicSettings,
    /// By partition.
    pub(crate) numberings: Vec<Numbering>,
    /// Where a partition that is added to this topic begins. It is not 0 after a restore: the lost
    /// cluster may have added the same partition, and used it, without the archive knowing.
    pub(crate) fresh_start: Offset,
    /// A cluster of which a restored copy had no trace may have used the offsets below this. A
    /// disaster's hole and an added partition skip from here (`era`).
    pub(crate) unseen_offsets_end: Offset,
    /// Earlier topics of its first name had the offsets below this, so each of its partitions skips them.
    pub(crate) name_floor: Offset,
}

impl Topic {
    /// `None` if it is live.
    pub fn deletion(&self) -> Option<TopicDeletion> {
        let Lifecycle::Deleted { version, .. } = self.lifecycle else { return None };
        Some(TopicDeletion { version, topic: self.id })
    }

    pub(crate) fn is_live(&self) -> bool {
        self.deletion().is_none()
    }

    /// Its own id, or the one that was used up when it was last brought back.
    pub(crate) fn as_new_as(&self) -> TopicId {
        if let Lifecycle::Undeleted { as_new_as, .. } = self.lifecycle {
            as_new_as
        } else {
            self.id
        }
    }

    /// Since this id was given out, a live topic's name has meant no other.
    pub(crate) fn named_at(&self) -> TopicId {
        let since = self.sole_holder_since.unwrap_or(self.as_new_as());
        self.renamed_at.map_or(since, |it| it.max(since))
    }

    /// Whether it is deleted, and its name has meant no other topic since.
    pub fn is_deleted_without_heir(&self) -> bool {
        !self.is_live() && self.sole_holder_since.is_some()
    }

    /// Of a partition that would begin at `first`, but for earlier topics and eras.
    pub(crate) fn new_numbering(&self, first: Offset) -> Numbering {
        let unseen = Offset(self.unseen_offsets_end.0.saturating_sub(self.name_floor.0));
        Numbering::starting_at(self.name_floor).raised_by(first).raised_by(unseen)
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        let id = self.id;
        (0..self.shards.len() as u32).map(move |index| PartitionId::new(id, index))
    }
}

/// Kafka's rule for what may name a topic.
pub fn check_topic_name(name: &str) -> Result<(), Rejection> {
    let legal = |c: char| c.is_ascii_alphanumeric() || matches!(c, '.' | '_' | '-');
    if matches!(name, "" | "." | "..") || name.len() > MAX_NAME_LENGTH || !name.chars().all(legal) {
        return Err(Rejection::BadTopicName(name.to_owned()));
    }
    Ok(())
}

#[derive(Clone, Debug)]
pub(crate) struct PurgedTopic {
    pub id: TopicId,
    /// The name itself is not kept. Another one that matches only takes these places for its own.
    pub name_checksum: u32,
    pub places: Arc<[(ShardId, EpochShift)]>,
}

/// Deleted ones are among them, but have no name to be found by, and count toward no limit.
#[derive(Clone, Debug, Default)]
pub(crate) struct Topics {
    by_id: ById<Topic>,
    by_name: ByName,
    /// Those of them that have a `.` in their name, by that name with `_` in its place.
    dotted: Set<(String, TopicId), 32>,
    partitions_on: BTreeMap<ShardId, u32>,
    deletions: Set<TopicDeletion, 32>,
    /// By their names with `_` for `.`.
    deleted_by_name: Set<(String, TopicId), 32>,
    deleted_partitions: usize,
    pub last_undeletion: CatalogVersion,
    pub next_id: TopicId,
    /// Oldest first.
    pub purged: Arc<VecDeque<PurgedTopic>>,
    pub used_names: UsedNames,
}

impl Topics {
    pub fn named(&self, name: &str) -> Option<&Topic> {
        self.get(self.by_name.get(name)?)
    }

    #[inline]
    pub fn get(&self, id: TopicId) -> Option<&Topic> {
        self.by_id.get(id).map(Arc::as_ref)
    }

    pub fn get_mut(&mut self, id: TopicId) -> Option<&mut Topic> {
        self.by_id.get_mut(id).map(Arc::make_mut)
    }

    pub fn numbering(&self, partition: PartitionId) -> Option<&Numbering> {
        self.get(partition.topic)?.numberings.get(partition.index as usize)
    }

    /// Sorted.
    pub fn ids(&self) -> Vec<TopicId> {
        self.iter().map(|topic| topic.id).collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Topic> {
        self.by_id.values()
    }

    /// All that differ between the two, and perhaps others. It is quick if one began as a copy of the other.
    pub fn changed_since(&self, earlier: &Self) -> BTreeSet<TopicId> {
        self.by_id.unshared(&earlier.by_id).chain(earlier.by_id.unshared(&self.by_id)).collect()
    }

    pub fn deletions(&self) -> &Set<TopicDeletion, 32> {
        &self.deletions
    }

    /// How many topics are deleted, and how many partitions those have.
    pub fn deleted_counts(&self) -> (usize, usize) {
        (self.deletions.len(), self.deleted_partitions)
    }

    pub fn existing(&self, name: &str) -> Result<&Topic, Rejection> {
        self.named(name).ok_or_else(|| Rejection::UnknownTopic(name.to_owned()))
    }

    pub fn check_new(
        &self,
        name: &str,
        partitions: u32,
        most: TopicLimits,
    ) -> Result<(), Rejection> {
        check_topic_name(name)?;
        if self.by_name.get(name).is_some() {
            return Err(Rejection::TopicExists(name.to_owned()));
        }
        if self.by_name.len() >= most.topics {
            return Err(Rejection::ClusterFull);
        }
        self.check_growth(0, partitions, most)
    }

    /// Kafka refuses these too, so a cluster that had both could not be mirrored to one.
    pub fn check_no_collision(&self, name: &str) -> Result<(), Rejection> {
        let unified = name.replace('.', "_");
        let dotted = self.dotted.range((unified.clone(), TopicId(0))..).next();
        let dotted =
            dotted.filter(|(other, _)| *other == unified).and_then(|&(_, id)| self.get(id));
        dotted.or(self.named(&unified)).map_or(Ok(()), |other| {
            Err(Rejection::TopicNameCollides { name: name.to_owned(), other: other.name.clone() })
        })
    }

    pub fn check_growth(&self, has: u32, wanted: u32, most: TopicLimits) -> Result<(), Rejection> {
        if wanted <= has || wanted > MAX_PARTITIONS_PER_TOPIC {
            return Err(Rejection::BadPartitionCount { has, wanted });
        }
        if self.partitions_on.values().sum::<u32>() + (wanted - has) > most.partitions {
            return Err(Rejection::ClusterFull);
        }
        Ok(())
    }

    pub fn take_id(&mut self) -> TopicId {
        let id = self.next_id;
        self.next_id = id.next();
        id
    }

    /// Adds a topic that has no partitions yet.
    pub fn create(&mut self, name: &str, settings: TopicSettings) -> TopicId {
        let id = self.take_id();
        self.create_as(id, name, settings);
        id
    }

    /// Likewise, with an id that was skipped.
    pub fn create_as(&mut self, id: TopicId, name: &str, settings: TopicSettings) {
        assert!(id < self.next_id && self.get(id).is_none(), "topic id {id} is not free");
        self.insert(Arc::new(Topic {
            id,
            name: name.to_owned(),
            lifecycle: Lifecycle::Created,
            renamed_at: None,
            sole_holder_since: None,
            has_later_twin: false,
            shards: Vec::new(),
            placement_epochs: Vec::new(),
            settings,
            numberings: Vec::new(),
            fresh_start: Offset(0),
            unseen_offsets_end: Offset(0),
            name_floor: Offset(0),
        }));
    }

    /// Adds those of `partitions`, each a shard and a first offset, that the topic lacks.
    pub fn extend(&mut self, id: TopicId, partitions: &[(ShardId, Offset)], fresh_start: Offset) {
        let Some(topic) = self.by_id.get_mut(id).map(Arc::make_mut) else { return };
        topic.fresh_start = topic.fresh_start.max(fresh_start);
        for &(shard, first) in partitions.iter().skip(topic.shards.len()) {
            match topic.is_live() {
                true => *self.partitions_on.entry(shard).or_default() += 1,
                false => self.deleted_partitions += 1,
            }
            topic.shards.push(shard);
            let epoch = PlacementEpoch::first(first);
            topic.placement_epochs.push(epoch.raised_by(topic.epochs_skipped_by_time()));
            topic.numberings.push(topic.new_numbering(first));
        }
    }

    /// Raises the shifts of the topic's partitions from the `first` on. They must be new.
    pub fn raise_shifts(
        &mut self,
        id: TopicId,
        first: usize,
        shifts: impl Iterator<Item = EpochShift>,
    ) {
        let Some(topic) = self.get_mut(id) else { return };
        for (epoch, shift) in topic.placement_epochs.iter_mut().zip(shifts).skip(first) {
            epoch.shift = epoch.shift.max(shift);
        }
    }

    /// Each new partition goes to the shard that has the fewest of this topic's, so that a busy
    /// topic uses every shard; among those, to the one that has the fewest of all.
    pub fn grow(&mut self, id: TopicId, partitions: u32, shards: &[ShardId]) {
        let Some(topic) = self.by_id.get_mut(id).map(Arc::make_mut) else { return };
        let mut own: BTreeMap<ShardId, u32> = shards.iter().map(|&shard| (shard, 0)).collect();
        for &shard in &topic.shards {
            own.entry(shard).and_modify(|count| *count += 1);
        }
        let mut emptiest = BinaryHeap::new();
        for (shard, of_topic) in own {
            let of_all = *self.partitions_on.entry(shard).or_default();
            emptiest.push(Reverse(Load { of_topic, of_all, shard }));
        }
        for _ in topic.shards.len()..partitions as usize {
            let Some(mut top) = emptiest.peek_mut() else { break };
            let Reverse(load) = &mut *top;
            load.of_topic += 1;
            load.of_all += 1;
            self.partitions_on.insert(load.shard, load.of_all);
            topic.shards.push(load.shard);
            let epoch = PlacementEpoch::first(topic.fresh_start);
            topic.placement_epochs.push(epoch.raised_by(topic.epochs_skipped_by_time()));
            topic.numberings.push(topic.new_numbering(topic.fresh_start));
        }
    }

    pub fn transfer(
        &mut self,
        partition: PartitionId,
        to: ShardId,
        placement_epoch: PlacementEpoch,
    ) {
        let Some(topic) = self.get_mut(partition.topic) else { return };
        let from = std::mem::replace(&mut topic.shards[partition.index as usize], to);
        topic.placement_epochs[partition.index as usize] = placement_epoch;
        if topic.is_live() {
            self.partitions_on.entry(from).and_modify(|count| *count -= 1);
            *self.partitions_on.entry(to).or_default() += 1;
        }
    }

    /// For a change of a topic's name, or of whether it is deleted.
    pub fn change(&mut self, id: TopicId, change: impl FnOnce(&mut Topic)) {
        if let Some(mut topic) = self.remove(id) {
            change(Arc::make_mut(&mut topic));
            self.insert(topic);
        }
    }

    /// The deleted topics that had this name, or one that differs from it only in `.` and `_`.
    pub fn deleted_like(&self, name: &str) -> impl Iterator<Item = &Topic> {
        let unified = name.replace('.', "_");
        let alike = self.deleted_by_name.range((unified.clone(), TopicId(0))..);
        let ids = alike.take_while(move |(other, _)| *other == unified);
        ids.map(|&(_, id)| self.get(id).expect("a deletion goes with its topic"))
    }

    /// Another topic may have had the name of each of these deleted ones.
    pub fn note_namesakes(&mut self, ids: Vec<TopicId>) {
        for id in ids {
            if self.get(id).is_some_and(Topic::is_deleted_without_heir) {
                self.get_mut(id).expect("it was just found").sole_holder_since = None;
            }
        }
    }

    /// A topic has just been given this name.
    pub fn note_twin(&mut self, name: &str) {
        let twins = self.deleted_like(name).filter(|it| it.name != name && !it.has_later_twin);
        for id in Vec::from_iter(twins.map(|it| it.id)) {
            self.get_mut(id).expect("it was just found").has_later_twin = true;
        }
    }

    pub fn remove(&mut self, id: TopicId) -> Option<Arc<Topic>> {
        let topic = self.by_id.remove(id)?;
        if let Some(deletion) = topic.deletion() {
            self.deletions.remove_cow(&deletion);
            self.deleted_by_name.remove_cow(&(topic.name.replace('.', "_"), id));
            self.deleted_partitions -= topic.shards.len();
        } else {
            self.by_name.remove(topic.name.as_str());
            if topic.name.contains('.') {
                self.dotted.remove_cow(&(topic.name.replace('.', "_"), id));
            }
            for shard in &topic.shards {
                self.partitions_on.entry(*shard).and_modify(|count| *count -= 1);
            }
        }
        Some(topic)
    }

    pub fn insert(&mut self, topic: Arc<Topic>) {
        if let Some(deletion) = topic.deletion() {
            self.deletions.insert_cow(deletion);
            self.deleted_by_name.insert_cow((topic.name.replace('.', "_"), topic.id));
            self.deleted_partitions += topic.shards.len();
        } else {
            self.by_name.insert(&topic.name, topic.id);
            if topic.name.contains('.') {
                self.dotted.insert_cow((topic.name.replace('.', "_"), topic.id));
            }
            for &shard in &topic.shards {
                *self.partitions_on.entry(shard).or_default() += 1;
            }
        }
        self.by_id.insert(topic.id, topic);
    }
}

/// How many partitions a shard has. Of two, the lesser gets the next.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Load {
    of_topic: u32,
    of_all: u32,
    shard: ShardId,
}
