//! Finds the transactions that a disaster may tear: those of which the bucket may have only a part.
//!
//! Each shard's checkpoint names the ids that have lately written there, until every shard has sealed as
//! far. So a transaction that is named nowhere is in the bucket wholly, or not at all.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_bucket::{Bucket, download_checkpoint};
use weir_catalog::{ArchiveError, Catalog};
use weir_shard::Shard;
use weir_transaction::InDoubt;
use weir_types::{Offset, ShardId};

use crate::stand_ins::{archive_error, is_absence, unreadable};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TransactionsInDoubt {
    /// The transactional ids whose last transactions may be torn.
    pub ids: BTreeSet<String>,
    /// By group: where it must go back to, so as to skip no input whose output is lost.
    pub groups: BTreeMap<String, Vec<SafeOffset>>,
    /// The shards whose checkpoints are not in the bucket, so that any transaction may be torn there.
    pub unknown_on: Vec<ShardId>,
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
        let (mut found, history) = (Self::default(), catalog.history());
        for (id, checkpoint) in
            history.shards().filter_map(|id| Some((id, history.checkpoint(id)?)))
        {
            let state = match download_checkpoint(bucket, &checkpoint).await.map_err(archive_error)
            {
                Err(error) if is_absence(&error) => {
                    found.unknown_on.push(id);
                    continue;
                }
                state => state?,
            };
            let shard = Shard::restore(checkpoint.key.range.to, state)
                .map_err(unreadable(checkpoint.key))?;
            found.add(shard.transactions().in_doubt(shard.groups()), catalog);
        }
        Ok(found)
    }

    /// A shard that lives on also has what came after its last checkpoint.
    pub fn add(&mut self, shard: InDoubt, catalog: &Catalog) {
        self.ids.extend(shard.ids.iter().map(ToString::to_string));
        for (group, partition, offset) in shard.safe_offsets {
            let Some(topic) = catalog.topic_by_id(partition.topic) else { continue };
            let (topic, partition) = (topic.name.to_string(), partition.index);
            self.note(group, SafeOffset { topic, partition, offset });
        }
    }

    /// With what another broker has found.
    pub fn merge(&mut self, other: Self) {
        self.ids.extend(other.ids);
        for (group, offsets) in other.groups {
            offsets.into_iter().for_each(|safe| self.note(group.clone(), safe));
        }
    }

    /// Of two offsets for one partition, only the lower is surely safe.
    fn note(&mut self, group: String, safe: SafeOffset) {
        let all = self.groups.entry(group).or_default();
        match all
            .binary_search_by_key(&(&safe.topic, safe.partition), |it| (&it.topic, it.partition))
        {
            Ok(at) => all[at].offset = all[at].offset.min(safe.offset),
            Err(at) => all.insert(at, safe),
        }
    }
}
