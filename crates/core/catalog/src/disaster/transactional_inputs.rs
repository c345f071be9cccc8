//! The topics in which each shard's groups commit offsets within transactions.
//!
//! A trim of such a topic must ask that shard what a disaster could make its groups read again. It need
//! not ask any other, so a shard that is down stops no other trim.
//!
//! Invariant: a shard takes such a commit only once each topic is listed here, or the partition's own shard
//! has logged that it is to be. Neither waits for the bucket, so any disaster may lose a listing.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_group::KnownTopics;
use weir_types::{CatalogVersion, ShardId, TopicId};

use crate::Catalog;
use crate::command::Accepted;

impl Catalog {
    pub fn has_transactional_inputs(&self) -> bool {
        !self.transactional_inputs.by_shard.is_empty()
    }

    /// Whether a trim of the topic must ask that shard.
    pub fn may_be_transactional_input(&self, topic: TopicId, of: ShardId) -> bool {
        !self.cluster_version.holds_after_disasters()
            || self.transactional_inputs.incomplete.contains_key(&of)
            || self.lists_transactional_input(topic, of)
    }

    pub fn lists_transactional_input(&self, topic: TopicId, of: ShardId) -> bool {
        self.transactional_inputs.by_shard.get(&of).is_some_and(|it| it.contains(&topic))
    }

    /// The shard must list all that its log had taken by this version.
    pub fn transactional_inputs_incomplete_since(&self, of: ShardId) -> Option<CatalogVersion> {
        self.transactional_inputs.incomplete.get(&of).copied()
    }

    pub(crate) fn ask_for_transactional_inputs(&mut self, since: CatalogVersion) {
        let shards = (0..self.progress.len() as u16).map(|shard| (ShardId(shard), since));
        Arc::make_mut(&mut self.transactional_inputs).incomplete = shards.collect();
        // Each shard must log that it has heard.
        self.assignments_version = since;
    }

    pub(crate) fn list_transactional_inputs(
        &mut self,
        shard: ShardId,
        mut topics: BTreeSet<TopicId>,
        completes: Option<CatalogVersion>,
    ) -> Accepted {
        topics.retain(|&it| !self.is_purged(it) && !self.lists_transactional_input(it, shard));
        let completes =
            completes.is_some() && completes == self.transactional_inputs_incomplete_since(shard);
        // A revival can lose the upgrade that the shard had seen.
        if (topics.is_empty() && !completes) || !self.cluster_version.holds_after_disasters() {
            return Accepted::Unchanged;
        }
        let mut inputs = (*self.transactional_inputs).clone();
        if completes {
            inputs.incomplete.remove(&shard);
        }
        if !topics.is_empty() {
            let listed = inputs.by_shard.entry(shard).or_default();
            let purged =
                Vec::from_iter(listed.into_iter().copied().filter(|&it| self.is_purged(it)));
            *listed = listed.remove_many(purged).insert_many(topics);
        }
        self.transactional_inputs = Arc::new(inputs);
        Accepted::DONE
    }
}
