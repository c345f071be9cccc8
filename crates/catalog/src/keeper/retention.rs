//! Raises log starts past what a topic's retention no longer keeps. It deletes nothing itself.
//!
//! Finding a partition's oldest extent takes index reads, too many to repeat for every partition
//! on every turn. So each look is remembered, and made again only when its answer can have changed.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use weir_records::{Offset, PartitionId, Timestamp};
use weir_tier::{ReadFailure, Uncached};

use super::{Keeper, Trouble};
use crate::{Catalog, Command, TopicSettings};

const PARALLEL_LOOKS: usize = 8;
const STARTS_PER_COMMAND: usize = 256;
/// A partition whose records expire all the time is trimmed this many times in each period of
/// retention: every two hours if that is 90 days, and on every turn if it is an hour.
const TRIMS_PER_RETENTION: u32 = 1000;

/// What a partition looked like once it had been trimmed.
#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    start: Offset,
    sealed_end: Offset,
    retention_bytes: Option<u64>,
    /// The newest record of the first extent that is kept: nothing expires before it does.
    first_to_expire: Option<Timestamp>,
}

pub(super) async fn run(keeper: &Keeper<'_>) {
    let mut looks = BTreeMap::new();
    loop {
        let result = trim(keeper, &mut looks).await;
        keeper.rest("retention", result, keeper.config.chore_interval).await;
    }
}

async fn trim(keeper: &Keeper<'_>, looks: &mut BTreeMap<PartitionId, Look>) -> Result<(), Trouble> {
    let (catalog, wall) = (keeper.seat.catalog(), keeper.seat.wall());
    // Until a restored cluster is resumed, its operator can still save what is about to expire.
    if !catalog.is_writable() {
        return Ok(());
    }
    looks.retain(|&partition, _| catalog.start(partition).is_some());
    let mut due = Vec::new();
    for topic in catalog.topics() {
        let is_due = |partition: &PartitionId| {
            is_due(&catalog, *partition, &topic.settings, looks.get(partition), wall)
        };
        due.extend(topic.partitions().filter(is_due));
    }

    let mut result = Ok(());
    for partitions in due.chunks(STARTS_PER_COMMAND) {
        let catalog = keeper.seat.catalog();
        let found = stream::iter(partitions.to_vec())
            .map(|partition| look(keeper, &catalog, partition, wall))
            .buffered(PARALLEL_LOOKS)
            .collect::<Vec<_>>()
            .await;
        let (mut starts, current) = (Vec::new(), keeper.seat.catalog());
        for (&partition, found) in partitions.iter().zip(found) {
            match found {
                // The reads took time, in which the operator may have made retention longer.
                Ok(Some(look))
                    if settings(&catalog, partition) == settings(&current, partition) =>
                {
                    looks.insert(partition, look);
                    if current.start(partition) < Some(look.start) {
                        starts.push((partition, look.start));
                    }
                }
                Ok(_) => {}
                Err(failure) => result = Err(failure.into()),
            }
        }
        // If this is lost, the starts differ from the looks, and those are made again.
        if !starts.is_empty() {
            keeper.seat.propose(Command::RaiseStart(starts)).await;
        }
    }
    result
}

fn is_due(
    catalog: &Catalog,
    partition: PartitionId,
    settings: &TopicSettings,
    last: Option<&Look>,
    wall: Timestamp,
) -> bool {
    let sealed_end = catalog.history().sealed_end(partition);
    let Some(start) = catalog.start(partition).filter(|&start| start < sealed_end) else {
        return false;
    };
    let Some(last) = last.filter(|last| last.start == start) else {
        return settings.retention.is_some() || settings.retention_bytes.is_some();
    };
    let by_size = settings.retention_bytes.is_some()
        && (last.sealed_end, last.retention_bytes) != (sealed_end, settings.retention_bytes);
    let by_time = |retention: Duration| match last.first_to_expire {
        Some(time) => {
            time < wall - retention && last.at.elapsed() >= retention / TRIMS_PER_RETENTION
        }
        None => true,
    };
    by_size || settings.retention.is_some_and(by_time)
}

/// `None` if the topic is gone.
async fn look(
    keeper: &Keeper<'_>,
    catalog: &Catalog,
    partition: PartitionId,
    wall: Timestamp,
) -> Result<Option<Look>, ReadFailure> {
    let Some((settings, mut start)) = settings(catalog, partition).zip(catalog.start(partition))
    else {
        return Ok(None);
    };
    let (history, index) = (catalog.history(), Uncached(keeper.bucket));
    if let Some(bytes) = settings.retention_bytes {
        start = history.start_for_size(&index, partition, start, bytes).await?;
    }
    let mut first_to_expire = None;
    if let Some(retention) = settings.retention {
        start = history.start_for_time(&index, partition, start, wall - retention).await?;
        let kept = history.locate(&index, partition, start).await?;
        first_to_expire = kept.first().map(|extent| extent.max_timestamp);
    }
    let (sealed_end, retention_bytes) = (history.sealed_end(partition), settings.retention_bytes);
    Ok(Some(Look { at: Instant::now(), start, sealed_end, retention_bytes, first_to_expire }))
}

fn settings(catalog: &Catalog, partition: PartitionId) -> Option<&TopicSettings> {
    catalog.topic_by_id(partition.topic).map(|topic| &topic.settings)
}
