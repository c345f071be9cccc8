//! Records compacted prefixes, and says which objects they have made needless.
//!
//! Invariant: a prefix is recorded only if all that it was made from still stands: the generation, the
//! topic's settings and the revision before. So any broker may compact anything, at any time.

use std::sync::Arc;

use weir_index::{HistoryRejection, Prefix, PrefixName};
use weir_types::{Offset, PartitionId, TopicId};

use crate::command::Accepted;
use crate::{Catalog, Command, Compaction, Rejection};

impl Catalog {
    /// It waits when retention does. A restored cluster's operator may still want what it would remove, and a
    /// revived catalog may have lost the change that turned it off.
    pub fn may_compact(&self) -> bool {
        self.cluster_version.has_compaction() && self.is_writable() && !self.holds_expiry()
    }

    /// Nobody reads the partition's sealed extents that end at or before this: they have been released,
    /// or its compacted prefix has taken their place. `None` if the topic is purged.
    pub fn uncompacted_start(&self, partition: PartitionId) -> Option<Offset> {
        Some(self.start(partition)?.max(self.history.compacted_end(partition)))
    }

    /// Whether this catalog has a prefix in the objects of that name, or any that follows it may have.
    pub fn may_need_prefix(&self, name: PrefixName) -> bool {
        self.may_record_prefix(name) || self.history.has_prefix_in(name)
    }

    pub fn may_record_prefix(&self, name: PrefixName) -> bool {
        let PrefixName { partition, generation, revision, .. } = name;
        let is_purged = self.stored_topic(partition.topic).is_none()
            && partition.topic < self.next_topic_id()
            && !self.may_be_recovered(partition);
        match generation == self.generation {
            true => revision > self.history.revision(partition) && !is_purged,
            false => generation > self.generation,
        }
    }

    /// The command that records these prefixes of one topic, unless this catalog is outdated by then.
    pub fn record_prefixes(&self, mut prefixes: Vec<Prefix>) -> Option<Command> {
        prefixes.sort_by_key(|it| it.partition);
        let settings = self.stored_topic(prefixes.first()?.partition.topic)?.settings.clone();
        Some(Command::Compact(Box::new(Compaction {
            generation: self.generation,
            settings,
            prefixes,
        })))
    }

    /// The command after which objects of that name can no longer be recorded. It takes several, if a revival has
    /// taken back the revisions that they followed.
    pub fn void_compaction(&self, name: PrefixName) -> Option<Command> {
        let unchanged = self.history.next_prefix(name.partition);
        let is_ahead = name.generation == self.generation && name.revision >= unchanged.revision;
        self.record_prefixes(vec![unchanged]).filter(|_| is_ahead)
    }

    /// For a restore from a copy of the bucket that lacks the objects of the partition's prefix.
    pub fn replace_prefix(&mut self, partition: PartitionId, prefix: Option<Prefix>) {
        Arc::make_mut(&mut self.history).replace_prefix(partition, prefix);
    }

    pub(crate) fn compact(&mut self, compaction: Compaction) -> Result<Accepted, Rejection> {
        let Compaction { generation, settings, prefixes } = compaction;
        self.check_generation(generation)?;
        let is_as_assumed = |prefix: &Prefix| {
            self.stored_topic(prefix.partition.topic).is_some_and(|it| it.settings == settings)
        };
        if !self.may_compact() || !prefixes.iter().all(is_as_assumed) {
            return Err(HistoryRejection::InputsChanged.into());
        }
        Arc::make_mut(&mut self.history).compact(prefixes)?;
        Ok(Accepted::DONE)
    }

    pub(crate) fn forget_prefixes(&mut self, purged: TopicId) {
        for partition in Vec::from_iter(self.history.prefixes_of(purged).map(|it| it.partition)) {
            self.replace_prefix(partition, None);
        }
    }
}
