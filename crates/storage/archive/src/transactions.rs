//! Finds the transactions that a disaster may tear: those of which the bucket may have only a part.
//!
//! Each shard's checkpoint names the ids that have lately written there, until every shard has sealed as
//! far. So a transaction that is named nowhere is in the bucket wholly, or not at all.
//! A revival also keeps what is not sealed, so its report adds what the replicas name.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use weir_bucket::{Bucket, download_checkpoint};
use weir_catalog::{ArchiveError, Catalog};
use weir_index::ObjectRef;
use weir_shard::Shard;
use weir_transaction::InDoubt;
use weir_types::{Offset, ShardId};

use crate::stand_ins::{archive_error, is_absence, unreadable};

const PARALLEL_READS: usize = 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TransactionsInDoubt {
    /// The transactional ids whose last transactions may be torn.
    pub ids: BTreeSet<String>,
    /// By group: where it must go back to, so as to skip no input whose output is lost.
    pub groups: BTreeMap<String, Vec<SafeOffset>>,
    /// The shards whose checkpoints are not in the bucket, so that any transaction may be torn there.
    pub unknown_on: BTreeSet<ShardId>,
    /// A revival takes those groups back whose output it loses. It is always true, and only the `weir` command of a3d1acb5 reads it.
    #[serde(default)]
    pub revivals_take_groups_back: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SafeOffset {
    pub topic: String,
    pub partition: u32,
    /// `None` if the group had none before those transactions.
    pub offset: Option<Offset>,
}

impl TransactionsInDoubt {
    /// It only reads.
    pub async fn find(bucket: &dyn Bucket, catalog: &Catalog) -> Result<Self, ArchiveError> {
        Self::find_with(bucket, catalog, &BTreeMap::new()).await
    }

    /// For a restore in which some shards start from older checkpoints, their `donors`.
    pub(crate) async fn find_with(
        bucket: &dyn Bucket,
        catalog: &Catalog,
        donors: &BTreeMap<ShardId, Option<ObjectRef>>,
    ) -> Result<Self, ArchiveError> {
        let mut found = Self { unknown_on: donors.keys().copied().collect(), ..Self::default() };
        let history = catalog.history();
        let checkpoint =
            |id| Some((id, donors.get(&id).copied().unwrap_or(history.checkpoint(id))?));
        let read = |(id, it): (ShardId, ObjectRef)| async move {
            (id, it.key, download_checkpoint(bucket, &it).await)
        };
        let checkpoints = Vec::from_iter(history.shards().filter_map(checkpoint));
        let mut reads = stream::iter(checkpoints).map(read).buffered(PARALLEL_READS);
        while let Some((id, key, state)) = reads.next().await {
            match state.map_err(archive_error) {
                Err(error) if is_absence(&error) => _ = found.unknown_on.insert(id),
                state => {
                    let shard = Shard::restore(key.range.to, state?).map_err(unreadable(key))?;
                    let (state, ends) = (shard.transactions(), catalog.log_ends());
                    found.add(catalog, InDoubt::of(state, shard.groups(), ends, false));
                }
            }
        }
        Ok(found)
    }

    pub fn add(&mut self, catalog: &Catalog, InDoubt { ids, safe_offsets, .. }: InDoubt) {
        self.revivals_take_groups_back = true;
        self.ids.extend(ids);
        for (group, partition, offset) in safe_offsets {
            if let Some(topic) = catalog.stored_topic(partition.topic) {
                let offset = offset.map(|it| it.max(catalog.start(partition).unwrap_or_default()));
                let (topic, partition) = (topic.name.to_string(), partition.index);
                self.lower(group, SafeOffset { topic, partition, offset });
            }
        }
    }

    /// Returns whether `other` had another id or a lower offset.
    pub fn merge(&mut self, other: Self) -> bool {
        let Self { ids, groups, unknown_on, revivals_take_groups_back } = other;
        self.revivals_take_groups_back |= revivals_take_groups_back;
        let mut has_news = !ids.is_subset(&self.ids);
        self.ids.extend(ids);
        self.unknown_on.extend(unknown_on);
        for (group, all) in groups {
            all.into_iter().for_each(|safe| has_news |= self.lower(group.clone(), safe));
        }
        has_news
    }

    fn lower(&mut self, group: String, safe: SafeOffset) -> bool {
        let all = self.groups.entry(group).or_default();
        match all
            .binary_search_by_key(&(&safe.topic, safe.partition), |it| (&it.topic, it.partition))
        {
            Ok(at) if all[at].offset <= safe.offset => return false,
            Ok(at) => all[at] = safe,
            Err(at) => all.insert(at, safe),
        }
        true
    }
}
