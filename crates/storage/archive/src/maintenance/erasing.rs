//! Copies what is needed out of the objects in which some extents have been released.
//!
//! It runs a backup window ahead of deletion, which then finds those objects superfluous. So a record
//! that shares an object leaves the bucket when one that does not would.
//!
//! Invariant (I8): this task deletes nothing, and its progress is only a hint. Deletion goes by what is in the
//! bucket, and sweeps past no extent while any key holds it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};
use weir_bucket::{Bounds, PartlyReleased, list_all_stored, sweep_within};
use weir_catalog::Catalog;
use weir_index::{Extent, ReadFailure, StoredKeys};
use weir_types::{LogIndex, Offset, PartitionId, ShardId, Timestamp};

use super::deletion::INDEX_READS_PER_STEP;
use super::retention::trim_interval;
use super::{Maintenance, Trouble};

const TASK: &str = "erasing";
/// Whatever is released in one round is erased with one copy.
const ROUNDS_PER_WINDOW: u32 = 32;
const CHORES_PER_ROUND: u32 = 20;
/// Each is in memory while it is copied, and has up to 32 MiB.
const PARALLEL_OBJECTS: usize = 4;
/// Each byte also comes down twice, over a link that replication needs.
const BYTES_PER_SECOND: f64 = 100e6;

type Offsets = BTreeMap<PartitionId, Offset>;

pub(super) async fn run(maintenance: &Maintenance<'_>) {
    let (mut copied, mut since) = (BTreeMap::<ShardId, Offsets>::new(), Instant::now());
    loop {
        // A deposed leader's PUT may have landed behind it, and deletion would wait there for ever.
        if since.elapsed() >= maintenance.config.backup_window {
            (copied, since) = (BTreeMap::new(), Instant::now());
        }
        let began = Instant::now();
        let result = round(maintenance, &mut copied).await;
        let left = maintenance.erasing_interval().saturating_sub(began.elapsed());
        maintenance.rest(TASK, result, left.max(maintenance.config.chore_interval)).await;
    }
}

/// Goes round the shards a step at a time. The next round begins where this one first passed an object over.
async fn round(
    maintenance: &Maintenance<'_>,
    copied: &mut BTreeMap<ShardId, Offsets>,
) -> Result<(), Trouble> {
    let catalog = maintenance.broker.catalog();
    let shards = catalog.history().shards().filter(|_| catalog.cluster_version().has_remnants());
    let mut shards = Vec::from_iter(shards.map(|shard| (shard, Offsets::new())));
    drop(catalog);
    let (mut result, ends) = (Ok(()), Instant::now() + maintenance.longest_round());
    while !shards.is_empty() {
        let archived = maintenance.archived_catalog().await;
        for (shard, mut passed_over) in std::mem::take(&mut shards) {
            let copied = copied.entry(shard).or_default();
            match step(maintenance, &archived, shard, copied, &mut passed_over, &mut result).await {
                Ok(true) if Instant::now() < ends => shards.push((shard, passed_over)),
                ended => {
                    copied.extend(passed_over);
                    result = result.and(ended.map(drop));
                }
            }
        }
    }
    result
}

/// Returns whether there is more. An object that is damaged is passed over, and named in `damage`.
async fn step(
    maintenance: &Maintenance<'_>,
    archived: &Catalog,
    shard: ShardId,
    copied: &mut Offsets,
    passed_over: &mut Offsets,
    damage: &mut Result<(), Trouble>,
) -> Result<bool, Trouble> {
    let starts = |partition| archived.uncompacted_start(partition);
    let mut objects = Vec::new();
    let mut on_partly_released = |extents: &[Extent], due: &[Extent]| {
        if maintenance.is_about_to_expire(archived, extents, due) {
            lower(passed_over, due.iter().map(|it| (it.partition, it.base)));
        } else {
            objects.push(PartlyReleased::new(due[0].object, extents, due, &starts));
        }
    };
    let bounds = Bounds {
        from: copied,
        until: &Offsets::new(),
        checkpoints_kept: LogIndex(0),
        index_reads: INDEX_READS_PER_STEP,
    };
    let (bucket, history) = (maintenance.bucket, archived.history());
    let found = sweep_within(bucket, history, shard, &starts, bounds, &mut on_partly_released);
    let Some(found) = found.await? else { return Ok(false) };
    for (object, failure) in maintenance.copy_out_of(&objects).await? {
        lower(passed_over, object.due());
        // Deletion has overtaken the listing.
        if !matches!(failure, ReadFailure::Missing(_)) {
            *damage = Err(failure.into());
        }
    }
    copied.extend(found.swept.reached);
    Ok(found.more)
}

/// Keeps each partition's lowest offset.
pub(super) fn lower(offsets: &mut Offsets, others: impl Iterator<Item = (PartitionId, Offset)>) {
    for (partition, offset) in others {
        offsets.entry(partition).and_modify(|it| *it = offset.min(*it)).or_insert(offset);
    }
}

impl Maintenance<'_> {
    pub(super) fn erasing_interval(&self) -> Duration {
        self.config.chore_interval.max(self.config.backup_window / ROUNDS_PER_WINDOW)
    }

    /// A backlog can take hours. A shard that has none, or that was added meanwhile, must not wait for its end.
    pub(super) fn longest_round(&self) -> Duration {
        self.config.chore_interval * CHORES_PER_ROUND
    }

    /// The first step of erasure. Returns the objects that it failed for, unless the bucket itself did.
    pub(super) async fn copy_out_of<'a>(
        &self,
        objects: &'a [PartlyReleased],
    ) -> Result<Vec<(&'a PartlyReleased, ReadFailure)>, Trouble> {
        let mut listed =
            list_all_stored(self.bucket, objects.iter().map(|it| it.object).collect()).await?;
        let mut copies = Vec::new();
        for object in objects {
            let stored = listed.remove(&object.object).unwrap_or_default();
            if !object.sources(&stored, self.latest_note()).is_empty() {
                copies.push(async move { (object, self.copy(object, stored).await) });
            }
        }
        if !copies.is_empty() {
            self.check_standing().await?;
        }
        let (mut copies, mut failed) =
            (stream::iter(copies).buffer_unordered(PARALLEL_OBJECTS), Vec::new());
        while let Some((object, outcome)) = copies.next().await {
            match outcome {
                Ok(()) => {}
                Err(outage @ ReadFailure::Bucket(..)) => return Err(outage.into()),
                Err(failure) => failed.push((object, failure)),
            }
        }
        Ok(failed)
    }

    async fn copy(
        &self,
        object: &PartlyReleased,
        mut stored: StoredKeys,
    ) -> Result<(), ReadFailure> {
        for source in object.sources(&stored, self.latest_note()) {
            let began = Instant::now();
            let bytes =
                object.copy(self.bucket, &mut stored, &source, || self.time_for_a_note()).await?;
            self.broker.count_rewritten(bytes);
            let seconds = bytes as f64 * PARALLEL_OBJECTS as f64 / BYTES_PER_SECOND;
            sleep_until(began + Duration::from_secs_f64(seconds)).await;
        }
        Ok(())
    }

    /// The second step. Takes the keys that may now be deleted out of `stored`.
    pub(super) fn superfluous(
        &self,
        object: &PartlyReleased,
        stored: &mut StoredKeys,
    ) -> Vec<String> {
        let ripe = match self.config.backup_window {
            Duration::ZERO => Timestamp(i64::MAX),
            window => self.broker.wall().map_or(Timestamp::MIN, |now| now - window),
        };
        object
            .superfluous(stored, ripe, self.latest_note())
            .iter()
            .map(ToString::to_string)
            .collect()
    }

    /// Without a window no time is needed, and so clocks that are in doubt hold nothing up.
    fn time_for_a_note(&self) -> Option<Timestamp> {
        if self.config.backup_window.is_zero() {
            Some(Timestamp(0))
        } else {
            self.broker.latest_wall()
        }
    }

    /// A note that a clock has dated far ahead would keep its source for that long, so another is written.
    fn latest_note(&self) -> Timestamp {
        self.broker.latest_wall().map_or(Timestamp(i64::MAX), |now| now + self.config.backup_window)
    }

    /// Whether retention has stopped in the middle of the object, and its next trim will take the rest.
    /// Each trim does so in some range, whose every object would otherwise be copied.
    fn is_about_to_expire(&self, catalog: &Catalog, extents: &[Extent], due: &[Extent]) -> bool {
        let age_of = |it: &Extent| catalog.retention(it.partition)?.age;
        let Some((age, now)) = age_of(&due[0]).zip(self.broker.wall()) else { return false };
        let expiry = |it: &Extent| {
            let newest =
                it.arrival.map_or(it.max_timestamp, |at| it.max_timestamp.max(at.timestamp()));
            (age_of(it) == Some(age)).then(|| newest + age)
        };
        let Some(first) = due.iter().map(expiry).min().flatten() else { return false };
        let last = first + self.config.range_spans;
        let goes_too = |it: &Extent| {
            catalog.uncompacted_start(it.partition).is_none_or(|start| it.end <= start)
                || expiry(it).is_some_and(|at| at <= last)
        };
        // After that, some younger record must be holding retention up.
        let trimmed_by = last + trim_interval(age) + self.config.chore_interval;
        (first..trimmed_by).contains(&now) && extents.iter().all(goes_too)
    }
}
