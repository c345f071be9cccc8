//! What a restore does to a catalog whose bucket lacks some of the archive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use weir_index::ObjectRef;
use weir_types::{CatalogVersion, Offset, PartitionId, format};

use super::{ArchiveSegment, Body};
use crate::{Catalog, Command, Lifecycle};

impl Catalog {
    /// The sealed offsets that this catalog keeps and `latest` has released, by a log start or a topic's end.
    pub fn released_by(&self, latest: &Self) -> BTreeMap<PartitionId, Range<Offset>> {
        let partitions = self.stored_topics().flat_map(|topic| topic.partitions());
        let released = |id: PartitionId| {
            // Whether a deletion purged its topic at once can depend on the gap.
            let is_deleted =
                self.topic_by_id(id.topic).is_some() && latest.topic_by_id(id.topic).is_none();
            let start = latest.start(id).filter(|_| !is_deleted);
            let end = self.sealed_end_past_holes(id);
            Some((id, self.start(id)?..start.map_or(end, |start| start.min(end))))
        };
        partitions.filter_map(released).filter(|(_, offsets)| !offsets.is_empty()).collect()
    }

    /// Raises the log starts, to offsets that [`Self::released_by`] has given.
    pub fn release_below(&mut self, starts: Vec<(PartitionId, Offset)>) {
        self.raise_starts(starts, self.version).expect("no start is beyond its end");
    }

    /// Applies whatever of the segment can be applied. The result is only a guess, fit to tell which
    /// records were released.
    pub fn replay_past_gaps(&mut self, segment: &ArchiveSegment) {
        if segment.number == self.archive.next_segment && self.replay(segment.clone()).is_ok() {
            return;
        }
        for command in segment.commands() {
            self.guess(command, segment.through());
        }
    }

    /// A deletion purges no other topic here. Which one had to make room, if any, depends on the gap.
    fn guess(&mut self, command: Command, version: CatalogVersion) {
        let deleted = match &command {
            Command::DeleteTopic { name } | Command::DeleteTopicOnce { name, .. } => {
                self.topic(name)
            }
            Command::DeleteTopicById(id) => self.topic_by_id(*id),
            _ => None,
        };
        match deleted.map(|topic| topic.id) {
            Some(id) => self.mark_deleted(id, Lifecycle::deleted(version), version),
            None => _ = self.execute(command, version),
        }
    }

    /// For a restored catalog, before it has placed its shards.
    pub fn replace_checkpoint(&mut self, stand_in: ObjectRef) {
        assert!(self.shards.is_empty(), "a seed would go on naming the lost checkpoint");
        Arc::make_mut(&mut self.history).replace_checkpoint(stand_in);
    }
}

impl ArchiveSegment {
    /// Those that can be decoded.
    pub fn commands(&self) -> impl Iterator<Item = Command> {
        let all = match &self.body {
            Body::Commands(all) | Body::CarriedOver { commands: all, .. } => &all[..],
            Body::Founding | Body::Claim { .. } | Body::Growth { .. } | Body::Revival { .. } => &[],
        };
        all.iter()
            .filter_map(|it| format::decode(&it.command).ok())
            .map(|it: Command| it.bare().clone())
    }
}
