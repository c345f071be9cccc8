//! Deletes the objects in which every extent has been released, by a log start or a topic's end.
//! So it does those whose other extents have been copied to remnants. A partition's sweep waits for that.
//!
//! Invariant (I8): the proof comes from an archived catalog. The catalog forgets an object only
//! after it is deleted, so the list of what to delete needs no storage of its own, and a leader that
//! is dropped halfway leaves its successor the same proof.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until};
use weir_bucket::{Bounds, KEYS_PER_DELETE, PartlyReleased, list_all_stored, retry, sweep_within};
use weir_catalog::{Catalog, Command};
use weir_index::{Extent, ObjectKey, Role};
use weir_types::{CatalogVersion, Offset, PartitionId, ShardId};

use super::erasing::lower;
use super::{Maintenance, Trouble, horizon};

pub(super) const INDEX_READS_PER_STEP: usize = 16;
/// So many shards take turns, and share the rate of deletion. A busy one makes 64 objects a second
/// for topics that expire, so one rate for any number of shards would fall behind for good.
/// With ten it still did, in a bucket that takes seconds.
const SHARDS_PER_RATE: usize = 5;

/// The shards that wait for an erasure, each with the horizon and the time at which it was last found to.
type Waiting = BTreeMap<ShardId, (CatalogVersion, Instant)>;

/// A shard, and the offsets at which its partitions have been found to wait.
type Turn = (ShardId, BTreeMap<PartitionId, Offset>);

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    // Until the catalog or the horizon moves on from these versions, a sweep would find nothing.
    let (mut swept, mut waiting) = (None, Waiting::new());
    loop {
        let mut result = Ok(());
        let catalog = maintenance.broker.catalog();
        let version = (catalog.version(), maintenance.horizon(&catalog).map(|it| it.version()));
        drop(catalog);
        if swept != Some(version) {
            match sweep_all(maintenance, &mut waiting).await {
                Ok(all_heard) => swept = all_heard.then_some(version),
                Err(trouble) => result = Err(trouble),
            }
        }
        maintenance.rest("deletion", result, maintenance.config.chore_interval).await;
    }
}

/// Goes round the shards a step at a time, so that neither a long nor a failing one starves the
/// rest. Returns whether the catalog heard of every step, and nothing waits.
async fn sweep_all(maintenance: &Maintenance<'_>, waiting: &mut Waiting) -> Result<bool, Trouble> {
    let mut shards: Vec<Turn> =
        maintenance.broker.catalog().history().shards().map(|it| (it, BTreeMap::new())).collect();
    let (mut all_heard, mut last_trouble) = (true, None);
    let ends = Instant::now() + maintenance.longest_round();
    while !shards.is_empty() {
        if Instant::now() > ends {
            all_heard = false;
            break;
        }
        let _turn = maintenance.deleting.lock().await;
        let catalog = maintenance.archived_catalog().await;
        let Some(horizon) = maintenance.horizon(&catalog) else { break };
        let mut round = std::mem::take(&mut shards);
        // Each look opens index objects.
        waiting.retain(|_, (version, since)| {
            *version == horizon.version() && since.elapsed() < maintenance.erasing_interval()
        });
        round.retain(|(shard, _)| !waiting.contains_key(shard));
        all_heard &= waiting.is_empty();
        let groups =
            round.chunks(SHARDS_PER_RATE).map(|it| step_each(maintenance, &catalog, &horizon, it));
        for ((shard, until), step) in join_all(groups).await.into_iter().flatten() {
            match step {
                Ok(Step::Finished) if until.is_empty() => {}
                Ok(Step::Finished) => {
                    waiting.insert(shard, (horizon.version(), Instant::now()));
                    all_heard = false;
                }
                Ok(Step::More) => shards.push((shard, until)),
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
    shards: &[Turn],
) -> Vec<(Turn, Result<Step, Option<Trouble>>)> {
    let mut steps = Vec::new();
    for (shard, mut until) in shards.iter().cloned() {
        let step = match step(maintenance, archived, horizon, shard, &mut until).await {
            Ok(step) => Ok(step),
            Err(trouble) => Err(maintenance.explain(Err(trouble)).await.err()),
        };
        steps.push(((shard, until), step));
    }
    steps
}

async fn step(
    maintenance: &Maintenance<'_>,
    archived: &Catalog,
    horizon: &Catalog,
    shard: ShardId,
    until: &mut BTreeMap<PartitionId, Offset>,
) -> Result<Step, Trouble> {
    let starts = |partition| horizon::start(horizon, archived, partition);
    let mut shared = Vec::new();
    let mut on_partly_released = |extents: &[Extent], due: &[Extent]| {
        let starts = |partition| archived.uncompacted_start(partition);
        shared.push(PartlyReleased::new(due[0].object, extents, due, &starts));
    };
    let bounds = Bounds {
        from: &BTreeMap::new(),
        until,
        checkpoints_kept: horizon.history().checkpoints_from(shard),
        index_reads: INDEX_READS_PER_STEP,
    };
    let (bucket, history) = (maintenance.bucket, archived.history());
    let found = sweep_within(bucket, history, shard, &starts, bounds, &mut on_partly_released);
    let Some(mut found) = found.await? else { return Ok(Step::Finished) };

    let mut others = Vec::new();
    if archived.cluster_version().has_remnants() {
        let objects = shared.iter().map(|it| it.object).chain(found.doomed.concat());
        let mut listed = list_all_stored(bucket, objects.collect()).await?;
        for object in &shared {
            let mut stored = listed.remove(&object.object).unwrap_or_default();
            others.extend(maintenance.superfluous(object, &mut stored));
            lower(until, object.still_held(&stored));
        }
        let of_the_doomed = listed.values().flat_map(|it| &it.0);
        others
            .extend(of_the_doomed.filter(|it| it.role != Role::Original).map(ToString::to_string));
    }
    found.hold_back(history, until);
    maintenance.delete_with(archived, others, &found.doomed).await?;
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
        self.delete_with(archived, Vec::new(), batches).await
    }

    /// Likewise, with keys that the index does not know in the first batch.
    pub(super) async fn delete_with(
        &self,
        archived: &Catalog,
        others: Vec<String>,
        batches: &[Vec<ObjectKey>],
    ) -> Result<(), Trouble> {
        if others.is_empty() && batches.iter().all(Vec::is_empty) {
            return Ok(());
        }
        let names = |keys: &Vec<ObjectKey>| {
            Vec::from_iter(
                keys.iter().filter(|key| !archived.is_seed(key)).map(ToString::to_string),
            )
        };
        let mut batches = Vec::from_iter(batches.iter().map(names));
        match batches.first_mut() {
            Some(first) => first.extend(others),
            None => batches.push(others),
        }
        self.check_standing().await?;
        let per_second = self.config.deletes_per_second.max(1);
        // A request holds no more than a second's worth.
        let per_request = KEYS_PER_DELETE.min(per_second as usize);
        for keys in batches.iter().flat_map(|batch| batch.chunks(per_request)) {
            let next_at = Instant::now() + Duration::from_secs(keys.len() as u64) / per_second;
            retry(|| self.bucket.delete(keys)).await?;
            sleep_until(next_at).await;
        }
        Ok(())
    }
}
