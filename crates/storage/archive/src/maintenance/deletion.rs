//! Deletes the objects in which every extent has been released, by a log start or a topic's end.
//!
//! Invariant (I8): the proof comes from an archived catalog. The catalog forgets an object only
//! after it is deleted, so the list of what to delete needs no storage of its own, and a leader that
//! is dropped halfway leaves its successor the same proof.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until};
use weir_bucket::{KEYS_PER_DELETE, retry, sweep};
use weir_catalog::{Catalog, Command};
use weir_index::ObjectKey;
use weir_types::ShardId;

use super::{Maintenance, Trouble, horizon};

const INDEX_READS_PER_STEP: usize = 16;
/// So many shards take turns, and share the rate of deletion. A busy one makes 64 objects a second
/// for topics that expire, so one rate for any number of shards would fall behind for good.
/// With ten it still did, in a bucket that takes seconds.
const SHARDS_PER_RATE: usize = 5;

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    // Until the catalog or the horizon moves on from these versions, a sweep would find nothing.
    let mut swept = None;
    loop {
        let mut result = Ok(());
        let catalog = maintenance.broker.catalog();
        let version = (catalog.version(), maintenance.horizon(&catalog).map(|it| it.version()));
        drop(catalog);
        if swept != Some(version) {
            match sweep_all(maintenance).await {
                Ok(all_heard) => swept = all_heard.then_some(version),
                Err(trouble) => result = Err(trouble),
            }
        }
        maintenance.rest("deletion", result, maintenance.config.chore_interval).await;
    }
}

/// Goes round the shards a step at a time, so that neither a long nor a failing one starves the
/// rest. Returns whether the catalog heard of every step.
async fn sweep_all(maintenance: &Maintenance<'_>) -> Result<bool, Trouble> {
    let mut shards: Vec<_> = maintenance.broker.catalog().history().shards().collect();
    let (mut all_heard, mut last_trouble) = (true, None);
    while !shards.is_empty() {
        let _turn = maintenance.deleting.lock().await;
        let catalog = maintenance.archived_catalog().await;
        let Some(horizon) = maintenance.horizon(&catalog) else { break };
        let round = std::mem::take(&mut shards);
        let groups =
            round.chunks(SHARDS_PER_RATE).map(|it| step_each(maintenance, &catalog, &horizon, it));
        for (shard, step) in join_all(groups).await.into_iter().flatten() {
            match step {
                Ok(Step::Finished) => {}
                Ok(Step::More) => shards.push(shard),
                Ok(Step::Unheard) => all_heard = false,
                Err(trouble) => {
                    all_heard = false;
                    last_trouble = trouble.or(last_trouble);
                }
            }
        }
        // A large deletion takes hours, and an earlier one's trouble must not stand for that long.
        maintenance.broker.alarm("deletion", last_trouble.as_ref().map(Trouble::to_string));
    }
    last_trouble.map_or(Ok(all_heard), Err)
}

enum Step {
    Finished,
    More,
    /// The objects are gone, but the catalog may not have heard so.
    Unheard,
}

/// A step for one shard after the other. A failure has no trouble if it was explained away.
async fn step_each(
    maintenance: &Maintenance<'_>,
    archived: &Catalog,
    horizon: &Catalog,
    shards: &[ShardId],
) -> Vec<(ShardId, Result<Step, Option<Trouble>>)> {
    let mut steps = Vec::new();
    for &shard in shards {
        let step = match step(maintenance, archived, horizon, shard).await {
            Ok(step) => Ok(step),
            Err(trouble) => Err(maintenance.explain(Err(trouble)).await.err()),
        };
        steps.push((shard, step));
    }
    steps
}

async fn step(
    maintenance: &Maintenance<'_>,
    archived: &Catalog,
    horizon: &Catalog,
    shard: ShardId,
) -> Result<Step, Trouble> {
    let starts = |partition| horizon::start(horizon, archived, partition);
    let (history, kept) = (archived.history(), horizon.history().checkpoints_from(shard));
    let found = sweep(maintenance.bucket, history, shard, &starts, kept, INDEX_READS_PER_STEP);
    let Some(mut found) = found.await? else { return Ok(Step::Finished) };
    found.swept.left.take_if(|_| !archived.cluster_version().has_erasure());
    maintenance.delete(archived, &found.doomed).await?;
    Ok(match maintenance.broker.propose(Command::Swept(found.swept)).await {
        Some(Ok(_)) if found.more => Step::More,
        Some(Ok(_)) => Step::Finished,
        Some(Err(_)) | None => Step::Unheard,
    })
}

impl Maintenance<'_> {
    /// Deletes each batch before it begins the next, at the configured rate.
    pub(super) async fn delete(
        &self,
        archived: &Catalog,
        batches: &[Vec<ObjectKey>],
    ) -> Result<(), Trouble> {
        if batches.iter().all(Vec::is_empty) {
            return Ok(());
        }
        self.check_standing().await?;
        let per_second = self.config.deletes_per_second.max(1);
        // A request holds no more than a second's worth.
        let per_request = KEYS_PER_DELETE.min(per_second as usize);
        for keys in batches.iter().flat_map(|batch| batch.chunks(per_request)) {
            let keys = keys.iter().filter(|key| !archived.is_seed(key));
            let keys: Vec<_> = keys.map(ToString::to_string).collect();
            if !keys.is_empty() {
                let next_at = Instant::now() + Duration::from_secs(keys.len() as u64) / per_second;
                retry(|| self.bucket.delete(&keys)).await?;
                sleep_until(next_at).await;
            }
        }
        Ok(())
    }
}
