//! The commands that change topics. Each checks everything before it changes anything.

use std::sync::Arc;

use weir_types::{CatalogVersion, Offset, PartitionId, ShardId, TopicId, UNSEALED_OFFSET_LIMIT};

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::limits::TopicLimits;
use crate::{Catalog, Outcome, Rejection, Retention, TopicSettings};

impl Catalog {
    pub(crate) fn create_topic(
        &mut self,
        (name, name_floor): (&str, Offset),
        partitions: u32,
        settings: &[(String, String)],
        validate_only: bool,
        avoid: &[ShardId],
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        self.topics.check_new(name, partitions, TopicLimits::at(self.cluster_version))?;
        self.topics.check_no_collision(name)?;
        let given = settings.iter().map(|(name, value)| (name.as_str(), value.as_str()));
        let settings = TopicSettings::parse(given, self.cluster_version)?;
        self.check_placed()?;
        self.check_name_is_free(name)?;
        if validate_only {
            return Ok(Accepted::Unchanged);
        }
        // A copy of the old table that was caught up must not look like a reader at the new one's start.
        let has_gap = name_floor > Offset(0)
            && settings.cleaning().is_some()
            && self.cluster_version.leaves_a_gap_before_recreated_tables();
        let topics = Arc::make_mut(&mut self.topics);
        let id = topics.create(name, settings);
        topics.get_mut(id).expect("it was just created").name_floor =
            name_floor + u64::from(has_gap);
        topics.note_twin(name);
        self.add_partitions(id, partitions, avoid);
        self.assignments_version = version;
        Ok(Accepted::Changed(Outcome::Created(id), Reveals::Topic(id)))
    }

    pub(crate) fn grow_topic(
        &mut self,
        name: &str,
        partitions: u32,
        validate_only: bool,
        avoid: &[ShardId],
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let topic = self.topics.existing(name)?;
        let id = topic.id;
        self.topics.check_growth(
            topic.shards.len() as u32,
            partitions,
            TopicLimits::at(self.cluster_version),
        )?;
        self.check_placed()?;
        // The lost catalog may have added the same partitions, on other shards.
        if self.revival.is_some() {
            return Err(Rejection::AwaitsShards);
        }
        if validate_only {
            return Ok(Accepted::Unchanged);
        }
        self.add_partitions(id, partitions, avoid);
        self.assignments_version = version;
        Ok(Accepted::Changed(Outcome::Done, Reveals::Topic(id)))
    }

    /// Until the topic has that many. The first take the places of their namesakes.
    fn add_partitions(&mut self, id: TopicId, partitions: u32, avoid: &[ShardId]) {
        let shards = self.shards_for_new_partitions(avoid);
        let topic = self.topics.get(id).expect("it was just created or found");
        let (had, first) = (topic.shards.len(), topic.fresh_start);
        let mut former = self.places_of_namesakes(&topic.name);
        let usable = former.iter().skip(had).take_while(|it| shards.contains(&it.0)).count();
        former.truncate((had + usable).min(partitions as usize));
        let places = Vec::from_iter(former.iter().map(|it| (it.0, first)));
        let topics = Arc::make_mut(&mut self.topics);
        topics.extend(id, &places, first);
        topics.raise_shifts(id, had, former.iter().map(|it| it.1));
        Arc::make_mut(&mut self.topics).grow(id, partitions, &shards);
    }

    fn shards_for_new_partitions(&self, avoid: &[ShardId]) -> Vec<ShardId> {
        let (avoided, others): (Vec<_>, Vec<_>) =
            self.open_shards().into_iter().partition(|it| avoid.contains(it));
        if others.is_empty() { avoided } else { others }
    }

    pub(crate) fn alter_topic(
        &mut self,
        name: &str,
        changes: &[(String, Option<String>)],
        replace: bool,
        validate_only: bool,
    ) -> Result<Accepted, Rejection> {
        let topic = self.topics.existing(name)?;
        let id = topic.id;
        let base = if replace { &topic.settings.reset() } else { &topic.settings };
        let settings = base.altered(changes, self.cluster_version)?;
        if validate_only || settings == topic.settings {
            return Ok(Accepted::Unchanged);
        }
        if let Some(topic) = Arc::make_mut(&mut self.topics).get_mut(id) {
            topic.settings = settings;
        }
        Ok(Accepted::DONE)
    }

    pub(crate) fn expire(
        &mut self,
        mut starts: Vec<(PartitionId, Offset, Retention)>,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        if self.holds_expiry() {
            return Ok(Accepted::Unchanged);
        }
        starts.retain(|&(partition, _, assumed)| self.retention(partition) == Some(assumed));
        self.raise_starts(starts.into_iter().map(|(id, start, _)| (id, start)).collect(), version)
    }

    pub(crate) fn raise_starts(
        &mut self,
        mut starts: Vec<(PartitionId, Offset)>,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        starts.retain(|&(partition, start)| self.start(partition).is_some_and(|old| old < start));
        // Only the shard knows the true end, but no partition is further ahead than this.
        for &(partition, start) in &starts {
            if start > self.sealed_end_past_holes(partition) + UNSEALED_OFFSET_LIMIT {
                return Err(Rejection::StartBeyondEnd { partition, start });
            }
        }
        if starts.is_empty() {
            return Ok(Accepted::Unchanged);
        }
        for (partition, start) in starts {
            let Some(topic) = Arc::make_mut(&mut self.topics).get_mut(partition.topic) else {
                continue;
            };
            let index = partition.index as usize;
            topic.numberings[index].start = start.max(topic.numberings[index].start);
            let shard = topic.shards[index];
            self.rebrief(shard, version);
        }
        Ok(Accepted::DONE)
    }
}
