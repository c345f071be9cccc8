//! Checkpoints that a restore makes up, for shards whose newest is not in the bucket.
//!
//! A *stand-in* has the partitions' ends from the catalog, and groups and producers from a *donor*: the
//! checkpoint that the catalog names if that is there, or else the newest before it. A later one serves only if
//! there is no other, since its groups are ahead of the records, and it has forgotten commits that still matter.
//! What the donor does not know of the producers is read from their last batches.
//!
//! Invariant: a donor's key says how recent its groups are only if a shard wrote it. A stand-in has
//! the range of the checkpoint that was lost, and the groups of an older one, or none.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use weir_bucket::{Bucket, download_checkpoint, retry, upload};
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{
    Attempt, Kind, Layout, OBJECTS, ObjectKey, ObjectRef, RangeName, ReadFailure, SPREAD, Seal,
};
use weir_shard::{Shard, StandIn};
use weir_transaction::{Part, TransactionKey};
use weir_types::format::Undecodable;
use weir_types::{CatalogVersion, ClusterVersion, LogIndex, Offset, PartitionId, ShardId};

use crate::recall::recall_producers;
use crate::replay::read_catalog;
use crate::store::Archive;

/// Fails if a restored shard could not start. It only reads.
pub async fn check_has_checkpoints(bucket: &dyn Bucket) -> Result<(), ArchiveError> {
    let (catalog, _) = read_catalog(Archive::find(bucket).await?).await?;
    check_no_checkpoint_is_too_old(bucket, &catalog).await?;
    for shard in catalog.history().shards() {
        let checkpoint = catalog.history().checkpoint(shard);
        if let Some(checkpoint) = checkpoint
            && let Err(failure) = download_checkpoint(bucket, &checkpoint).await
            // A cluster that still runs deletes each checkpoint once it has the next.
            && read_catalog(Archive::find(bucket).await?).await?.0.history().checkpoint(shard) == Some(checkpoint)
        {
            return Err(archive_error(failure));
        }
    }
    Ok(())
}

/// Fails if a shard's log would have to go on from a checkpoint of a version at which this build does
/// not run. An idle shard keeps such a one through any upgrade before version 7.
pub(crate) async fn check_no_checkpoint_is_too_old(
    bucket: &dyn Bucket,
    catalog: &Catalog,
) -> Result<(), ArchiveError> {
    if catalog.founding().version >= ClusterVersion::OLDEST {
        return Ok(());
    }
    let history = catalog.history();
    for checkpoint in Vec::from_iter(history.shards().filter_map(|it| history.checkpoint(it))) {
        match download_checkpoint(bucket, &checkpoint).await.map_err(archive_error) {
            Ok(state) if weir_shard::is_too_old(&state, &[]) => {
                return Err(unreadable(checkpoint.key)(Undecodable::TooOld));
            }
            Err(error) if !is_absence(&error) => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

#[derive(Clone, Copy)]
pub(crate) struct Donor {
    pub checkpoint: ObjectRef,
    /// It is a stand-in that an interrupted restore left, and only that restore knew its time.
    pub is_left_over: bool,
}

#[derive(Default)]
pub(crate) struct Donors {
    /// For each shard that needs a stand-in.
    pub by_shard: BTreeMap<ShardId, Option<Donor>>,
    /// The first that is there after each checkpoint that is missing. It may show how transactions ended.
    pub later: Vec<ObjectRef>,
}

/// How one shard's groups go back.
#[derive(Default)]
pub(crate) struct Setback {
    /// By group and partition. `None` stands for the log start.
    pub offsets: BTreeMap<(String, PartitionId), Option<Offset>>,
    /// If plain commits may be among them: the checkpoint up to which all are kept, if there is any.
    pub keeps_commits_of: Option<Option<ObjectRef>>,
}

/// What a restore has found out beside the checkpoints that its shards start from.
#[derive(Clone, Copy)]
pub(crate) struct Amendments<'a> {
    pub donors: &'a BTreeMap<ShardId, Option<ObjectRef>>,
    pub parts: &'a BTreeMap<PartitionId, Vec<Part>>,
    pub commits: &'a BTreeSet<TransactionKey>,
    pub setbacks: &'a BTreeMap<ShardId, Setback>,
}

/// None is looked for before those of the first of the `snapshots`.
/// One whose seals are restored `in_part` does, since its checkpoint may count other records.
/// That gives the checkpoint which it had before them. The `seals` since that snapshot name the logs to search.
pub(crate) async fn find_donors(
    bucket: &dyn Bucket,
    snapshots: [&Catalog; 2],
    seals: &[Seal],
    catalog: &Catalog,
    in_part: &BTreeMap<ShardId, Option<ObjectKey>>,
) -> Result<Donors, ArchiveError> {
    check_no_checkpoint_is_too_old(bucket, catalog).await?;
    let mut donors = Donors::default();
    for shard in catalog.history().shards() {
        let Some(own) = catalog.history().checkpoint(shard) else { continue };
        match download_checkpoint(bucket, &own).await.map_err(archive_error) {
            Ok(_) if !in_part.contains_key(&shard) => continue,
            Ok(state) if Shard::restore(own.key.range.to, state.clone()).is_ok() => {
                donors.by_shard.insert(shard, Some(Donor { checkpoint: own, is_left_over: false }));
                continue;
            }
            Ok(_) => {}
            Err(error) if is_absence(&error) => {}
            Err(error) => return Err(error),
        }
        let named = snapshots.map(|it| it.history().checkpoint(shard));
        let from = named[0].map_or(LogIndex(0), |it| it.key.range.from);
        // After a growth, a revival or a restore, a shard's objects have another prefix.
        let ranges = named.iter().flatten().map(|it| it.key.range);
        let ranges = ranges.chain(seals.iter().map(|it| it.range).filter(|it| it.shard == shard));
        let log_of = |it: RangeName| (it.generation, it.incarnation);
        let logs = BTreeMap::from_iter(ranges.map(|it| (log_of(it), it)));
        let mut keys = list_checkpoints(bucket, RangeName { from, ..own.key.range }).await?;
        for (_, &last) in logs.range(..log_of(own.key.range)) {
            let listed = list_checkpoints(bucket, RangeName { from, ..last }).await?;
            // It may have uploaded more after the next log had taken its place.
            keys.extend(listed.into_iter().filter(|it| it.range.to <= last.to));
        }
        keys.extend(named.iter().flatten().map(|it| it.key));
        keys.extend(in_part.get(&shard).copied().flatten());
        keys.sort_by_key(|key| key.range.to);
        let (earlier, later) =
            keys.split_at(keys.partition_point(|it| it.range.to <= own.key.range.to));
        let earlier = first_donor(bucket, earlier.iter().rev(), &named).await?;
        let later = first_donor(bucket, later.iter(), &named).await?;
        donors.later.extend(later.map(|it| it.checkpoint));
        let donor = earlier.into_iter().chain(later).min_by_key(|it| it.is_left_over);
        donors.by_shard.insert(shard, donor);
    }
    Ok(donors)
}

/// One that is left over is taken only if there is no other.
async fn first_donor(
    bucket: &dyn Bucket,
    keys: impl Iterator<Item = &ObjectKey>,
    in_snapshots: &[Option<ObjectRef>],
) -> Result<Option<Donor>, ArchiveError> {
    let mut left_over = None;
    for &key in keys {
        match read_donor(bucket, key, in_snapshots).await {
            Ok(Some(donor)) if !donor.is_left_over => return Ok(Some(donor)),
            Err(error) if is_absence(&error) => {}
            found => left_over = left_over.or(found?),
        }
    }
    Ok(left_over)
}

/// `None` if it is missing or damaged.
pub(crate) async fn read_checkpoint(
    bucket: &dyn Bucket,
    checkpoint: ObjectRef,
) -> Result<Option<Shard>, ArchiveError> {
    match download_checkpoint(bucket, &checkpoint).await.map_err(archive_error) {
        Err(error) if is_absence(&error) => Ok(None),
        state => Ok(Shard::restore(checkpoint.key.range.to, state?).ok()),
    }
}

/// It also splits every shard's groups, since a donor may be from the other side of a split.
pub(crate) async fn write_stand_ins(
    bucket: &dyn Bucket,
    catalog: &mut Catalog,
    amendments @ Amendments { donors, .. }: Amendments<'_>,
    attempt: Attempt,
) -> Result<(), ArchiveError> {
    for shard in Vec::from_iter(catalog.recorded_until().map(|(shard, _)| shard)) {
        if let Some(&donor) = donors.get(&shard) {
            write_stand_in(bucket, catalog, shard, donor, amendments, attempt).await?;
        } else if !donors.is_empty() && catalog.lacks_group_split(shard) {
            let mut groups = Default::default();
            if let Some(own) = catalog.history().checkpoint(shard) {
                let state = download_checkpoint(bucket, &own).await.map_err(archive_error)?;
                let state = Shard::restore(own.key.range.to, state).map_err(unreadable(own.key))?;
                groups = state.groups().clone();
            }
            catalog.split_restored_groups(shard, &mut groups);
        }
    }
    Ok(())
}

/// The lost cluster deleted each checkpoint some time after the next, and replication may yet bring that
/// deletion. So every shard that has no stand-in gets its checkpoint under a key of this restore's.
pub(crate) async fn copy_checkpoints(
    bucket: &dyn Bucket,
    catalog: &mut Catalog,
    amendments: Amendments<'_>,
    attempt: Attempt,
) -> Result<(), ArchiveError> {
    let history = catalog.history();
    let shards = history.shards().filter(|shard| !amendments.donors.contains_key(shard));
    for checkpoint in Vec::from_iter(shards.filter_map(|shard| history.checkpoint(shard))) {
        let state = download_checkpoint(bucket, &checkpoint).await.map_err(archive_error)?;
        replace_checkpoint(bucket, catalog, checkpoint.key, state, amendments, attempt).await?;
    }
    Ok(())
}

async fn replace_checkpoint(
    bucket: &dyn Bucket,
    catalog: &mut Catalog,
    old: ObjectKey,
    mut state: Bytes,
    amendments: Amendments<'_>,
    attempt: Attempt,
) -> Result<(), ArchiveError> {
    if let Some(Setback { offsets, .. }) = amendments.setbacks.get(&old.range.shard) {
        state = Shard::with_fallbacks(&state, offsets).map_err(unreadable(old))?;
    }
    let seal = upload(bucket, old.range, attempt, Layout::new(Vec::new(), None), state).await?;
    catalog.replace_checkpoint(seal.checkpoint);
    Ok(())
}

async fn write_stand_in(
    bucket: &dyn Bucket,
    catalog: &mut Catalog,
    shard: ShardId,
    donor: Option<ObjectRef>,
    amendments: Amendments<'_>,
    attempt: Attempt,
) -> Result<(), ArchiveError> {
    let lost = catalog.history().checkpoint(shard).expect("it was found missing").key;
    let donor = match donor {
        Some(donor) => Some(download_checkpoint(bucket, &donor).await.map_err(archive_error)?),
        None => None,
    };
    let sealed_end = |partition| catalog.history().sealed_end(partition);
    let is_in_a_hole = |partition, offset| catalog.past_holes(partition, offset) != offset;
    let mut stand_in =
        StandIn::new(catalog.assignment(shard), sealed_end, is_in_a_hole, donor.as_deref())
            .map_err(unreadable(lost))?;
    catalog.split_restored_groups(shard, stand_in.groups_mut());
    recall_producers(bucket, catalog, &mut stand_in).await.map_err(archive_error)?;
    let Amendments { parts, commits, .. } = amendments;
    parts.iter().for_each(|(&partition, parts)| stand_in.reopen(partition, parts));
    commits.iter().for_each(|key| stand_in.recall_commit(key));
    replace_checkpoint(bucket, catalog, lost, stand_in.encode(), amendments, attempt).await
}

pub(crate) fn unreadable(key: ObjectKey) -> impl Fn(Undecodable) -> ArchiveError {
    move |why| archive_error(ReadFailure::Unreadable(key, why))
}

/// Those of the range's log, from where it begins.
async fn list_checkpoints(
    bucket: &dyn Bucket,
    range: RangeName,
) -> Result<Vec<ObjectKey>, ArchiveError> {
    let RangeName { cluster, generation, shard, incarnation, from, .. } = range;
    let mut keys = Vec::new();
    for spread in 0..SPREAD {
        let log = format!("{OBJECTS}{spread:x}/c{cluster}-g{generation}-s{shard}-i{incarnation}/");
        let mut after = format!("{log}{from:014}");
        loop {
            let mut page = retry(|| bucket.list(&log, Some(&after))).await?;
            let all = page.iter().filter_map(|listed| ObjectKey::parse(&listed.key));
            keys.extend(all.filter(|key| key.kind == Kind::Checkpoint));
            let Some(last) = page.pop() else { break };
            after = last.key;
        }
    }
    Ok(keys)
}

/// Only a snapshot can name a stand-in, and that has its time too.
async fn read_donor(
    bucket: &dyn Bucket,
    key: ObjectKey,
    in_snapshots: &[Option<ObjectRef>],
) -> Result<Option<Donor>, ArchiveError> {
    let name = key.to_string();
    let bytes = retry(|| bucket.get(&name, None)).await;
    let bytes = bytes.map_err(|error| archive_error(ReadFailure::of(key, error)))?;
    let Some(donor) = ObjectRef::from_trailer(key, &bytes) else { return Ok(None) };
    let Some(shard) = read_checkpoint(bucket, donor).await? else { return Ok(None) };
    // A stand-in has adopted no assignment.
    let is_left_over = shard.adopted() == CatalogVersion(0) && !in_snapshots.contains(&Some(donor));
    Ok(Some(Donor { checkpoint: donor, is_left_over }))
}

pub(crate) fn is_absence(error: &ArchiveError) -> bool {
    matches!(error, ArchiveError::Missing { .. } | ArchiveError::Corrupt { .. })
}

pub(crate) fn archive_error(failure: ReadFailure) -> ArchiveError {
    match failure {
        ReadFailure::Missing(key) => ArchiveError::Missing { key: key.to_string() },
        ReadFailure::Corrupt(key) => ArchiveError::Corrupt { key: key.to_string() },
        ReadFailure::Unreadable(key, why) => ArchiveError::Unreadable { key: key.to_string(), why },
        ReadFailure::Bucket(_, error) => error.into(),
        ReadFailure::Released(..) => unreachable!("a checkpoint has no offsets"),
    }
}
