//! Finds the transactions that a disaster may tear: those of which the bucket may have only a part.
//!
//! Each shard's checkpoint names the ids that have lately written there, until every shard has sealed as
//! far. So a transaction that is named nowhere is in the bucket wholly, or not at all.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_bucket::{Bucket, download_checkpoint};
use weir_catalog::{ArchiveError, Catalog};
use weir_shard::Shard;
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
            found.ids.extend(shard.transactions().ids_in_doubt().map(String::from));
            for (group, partition, offset) in shard.transactions().safe_offsets(shard.groups()) {
                let Some(topic) = catalog.stored_topic(partition.topic) else { continue };
                let safe = SafeOffset {
                    topic: topic.name.to_string(),
                    partition: partition.index,
                    offset: offset.map(|it| it.max(catalog.start(partition).unwrap_or_default())),
                };
                found.groups.entry(group.into()).or_default().push(safe);
            }
        }
        Ok(found)
    }
}
