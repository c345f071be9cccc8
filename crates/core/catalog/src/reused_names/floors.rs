//! Raises the floors of used names as topics are deleted, and in disasters.
//!
//! Only its shards know where a deleted topic ends, so its name is held back until each has said.
//! Invariant: where they cannot, the floor is as far above the sealed end as a shard may run.

use std::sync::Arc;

use weir_types::{CatalogVersion, Offset, PartitionId, ShardId, TopicId, UNSEALED_OFFSET_LIMIT};

use crate::catalog::Writes;
use crate::command::Accepted;
use crate::topics::used_names::UsedName;
use crate::{Catalog, Command, Rejection, Topic, TopicDeletion};

/// The names are in the catalog's checkpoint, so they may take only this part of the smallest log.
const PARTS_OF_A_LOG: u64 = 128;
/// A restore that has lost a deletion brings the old topic back, with a hole in each partition. That covers
/// a namesake which began below this, unless that had three billion unsealed records in one partition.
const COVERED_BY_ANY_HOLE: Offset = Offset(UNSEALED_OFFSET_LIMIT / 4);
const ENDS_AT_ONCE: usize = 1024;

impl Catalog {
    /// No new topic of that name would begin below this.
    pub fn floor_of_name(&self, name: &str) -> Offset {
        self.topics.used_names.floor(name)
    }

    pub fn awaits_ends(&self) -> bool {
        self.topics.used_names.awaited.len() > 0
    }

    /// A shard's word on where deleted topics end, if any is due. Its log has `adopted` that assignment.
    pub fn ends_to_report(
        &self,
        shard: ShardId,
        adopted: CatalogVersion,
        end: impl Fn(PartitionId) -> Option<Offset>,
    ) -> Option<Command> {
        let logged =
            self.topics.used_names.awaited.into_iter().take_while(|it| it.0.version <= adopted);
        let due = logged.filter(|(_, shards)| shards.contains(&shard)).take(ENDS_AT_ONCE);
        let ends = Vec::from_iter(due.map(|(&deletion, _)| {
            let topic = self.topics.get(deletion.topic).expect("a purge ends the wait");
            (deletion, topic.partitions().filter_map(&end).max().unwrap_or_default())
        }));
        (!ends.is_empty()).then_some(Command::NoteEnds { shard, ends })
    }

    pub(crate) fn note_ends(
        &mut self,
        shard: ShardId,
        ends: &[(TopicDeletion, Offset)],
    ) -> Accepted {
        let mut accepted = Accepted::Unchanged;
        for &(deletion, end) in ends {
            if !self.topics.used_names.awaited.get(&deletion).is_some_and(|it| it.contains(&shard))
            {
                continue;
            }
            let topic = self.topics.get(deletion.topic).expect("a purge ends the wait");
            // The shard may have been revived meanwhile, with a hole that its log has yet to hear of.
            let (name, end) = (topic.name.clone(), end.max(self.recorded_end_of(topic)));
            let names = &mut Arc::make_mut(&mut self.topics).used_names;
            names.raise(&name, end);
            let shards = names.awaited.get_mut_cow(&deletion).map(Arc::make_mut);
            if shards.is_some_and(|it| it.remove(&shard) && it.is_empty()) {
                names.awaited.remove_cow(&deletion);
            }
            accepted = Accepted::DONE;
        }
        accepted
    }

    /// For a topic that has just lost its name.
    pub(crate) fn note_used_name(&mut self, id: TopicId, version: CatalogVersion) {
        let Some(topic) = self.topics.get(id) else { return };
        if !self.cluster_version.continues_offsets_of_names() {
            return;
        }
        // Its shards know its end, unless a disaster has left some of its records' fate open.
        let is_in_doubt = self.revival.is_some()
            || matches!(self.writes, Writes::AwaitResume { .. })
            || self.moves.iter().any(|(of, it)| of.topic == id && it.doubted_since().is_some());
        let deletion = topic.deletion().filter(|it| it.version == version && !is_in_doubt);
        let unsealed = if deletion.is_some() { 0 } else { UNSEALED_OFFSET_LIMIT };
        let floor = self.recorded_end_of(topic) + unsealed;
        let (name, shards) = (topic.name.clone(), topic.shards.iter().copied().collect());
        let logs = self.brokers.values().map(|it| it.log_capacity).filter(|&it| it > 0);
        let room = logs.min().map_or(u64::MAX, |it| it / PARTS_OF_A_LOG);

        let names = &mut Arc::make_mut(&mut self.topics).used_names;
        names.insert(&name, UsedName { floor, holder: Some(id), deleted_at: version });
        names.shrink_to(room);
        if let Some(deletion) = deletion {
            names.awaited.insert_cow(deletion, Arc::new(shards));
        }
    }

    /// Stops waiting for the ends of these, and takes the highest that they can have.
    pub(crate) fn assume_ends(&mut self, of: impl Fn(TopicDeletion) -> bool) {
        let awaited = self.topics.used_names.awaited.into_iter().map(|(&it, _)| it);
        for deletion in Vec::from_iter(awaited.filter(|&it| of(it))) {
            let topic = self.topics.get(deletion.topic).expect("a purge ends the wait");
            let (name, end) = (topic.name.clone(), self.recorded_end_of(topic));
            let names = &mut Arc::make_mut(&mut self.topics).used_names;
            names.raise(&name, end + UNSEALED_OFFSET_LIMIT);
            names.awaited.remove_cow(&deletion);
        }
    }

    /// A lost command may have given any of the names to a topic, which then sealed nothing.
    pub(crate) fn skip_offsets_of_lost_namesakes(&mut self) {
        self.assume_ends(|_| true);
        Arc::make_mut(&mut self.topics).used_names.raise_all(|it| it + UNSEALED_OFFSET_LIMIT);
    }

    /// For the upgrade. Names that were purged before it are not known.
    pub(crate) fn note_names_of_deleted_topics(&mut self) {
        for deletion in Vec::from_iter(self.topics.deletions().into_iter().copied()) {
            let topic = self.topics.get(deletion.topic).expect("a deletion goes with its topic");
            let used = UsedName {
                floor: self.recorded_end_of(topic) + UNSEALED_OFFSET_LIMIT,
                holder: topic.is_deleted_without_heir().then_some(topic.id),
                deleted_at: deletion.version,
            };
            let name = topic.name.clone();
            Arc::make_mut(&mut self.topics).used_names.insert(&name, used);
        }
    }

    /// Refuses a client's command if some name would then reuse an offset, or skip more than it must.
    pub(crate) fn check_offsets_stay_unique(&self, command: &Command) -> Result<(), Rejection> {
        let names = &self.topics.used_names;
        let used = |name: &str| {
            let is_free = self.topic(name).is_none() && self.deleted_names.get(name).is_none();
            names.get(name).filter(|it| is_free && it.floor > Offset(0))
        };
        match command {
            // A restore would bring the old topic back, below offsets that the new one has shown.
            Command::CreateTopic { name, validate_only: false, .. }
                if used(name).is_some_and(|it| {
                    it.floor > COVERED_BY_ANY_HOLE && it.deleted_at > self.archive.through
                }) =>
            {
                Err(Rejection::DeletionNotArchived(name.clone()))
            }
            // The other topic's consumers have positions above records that this one's groups have yet to read.
            Command::UndeleteTopic { deletion, name } => {
                let topic = self.still_deleted(*deletion)?;
                match used(name) {
                    Some(it) if it.holder != Some(topic.id) => {
                        Err(Rejection::NameWasAnothers(name.clone()))
                    }
                    _ => Ok(()),
                }
            }
            Command::PurgeTopic(deletion) if names.awaited.get(deletion).is_some() => {
                Err(Rejection::NameHeldBack(self.still_deleted(*deletion)?.name.clone()))
            }
            _ => Ok(()),
        }
    }

    /// The highest of its partitions' ends that the catalog knows, with one that a disaster may have lost.
    fn recorded_end_of(&self, topic: &Topic) -> Offset {
        let ends = topic.partitions().map(|it| self.sealed_end_past_holes(it));
        ends.fold(topic.new_numbering(topic.fresh_start).start, Ord::max)
    }
}
