//! Restores from a copy of the bucket at which some recent objects never arrived.
//!
//! The catalog goes back to the last segment before one that is missing. Records that it names and
//! the copy lacks are taken out of it (`late_objects`), and cost nothing else.
//! The claim still takes the segment after the very last, so it fences as any other does.
//! A snapshot then follows the claim, and no replay ever reads the segments that were given up.
//!
//! Invariant (P3): offsets, epochs and ids skip all that the later segments show to have been used,
//! and the claim has the catalog skip disasters of which nothing has arrived.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Body, Catalog};
use weir_index::{Attempt, ObjectKey, ObjectRef};
use weir_types::{BootId, LogIndex, ShardId, Timestamp};

use crate::late_objects::Recent;
use crate::replay::starting_point;
use crate::restore::claim_if_unchanged;
use crate::stand_ins::{Donor, find_donors, is_absence, write_stand_ins};
use crate::store::Archive;

const PARALLEL_READS: usize = 32;
/// Two snapshots' worth. Replication is never that late, so more would be a bucket that has lost its
/// snapshots, and going back would throw its history away.
const MOST_SEGMENTS_GIVEN_UP: u64 = 1024;

/// What [`restore_what_has_arrived`] would do.
pub struct Arrived {
    /// It ends where the archive does, though it lacks the last segments.
    catalog: Catalog,
    now: Timestamp,
    pub segments_given_up: u64,
    /// The recent data objects that are not there, though some of their records were not released.
    pub missing: BTreeSet<ObjectKey>,
    /// The shards whose checkpoint is not there or does not fit, each with the newest other one that is.
    pub stand_ins: BTreeMap<ShardId, Option<ObjectRef>>,
    /// Until when those shards have every commit.
    donors_times: Vec<(ShardId, Timestamp)>,
}

/// Each shard's time, by the end of the checkpoint that it had then.
#[derive(Default)]
struct Times(BTreeMap<(ShardId, LogIndex), Option<Timestamp>>);

impl Times {
    fn note(&mut self, catalog: &Catalog) {
        for (shard, until) in catalog.recorded_until() {
            if let Some(checkpoint) = catalog.history().checkpoint(shard) {
                self.0.entry((shard, checkpoint.key.range.to)).or_insert(until);
            }
        }
    }

    /// A checkpoint that the archive does not name has at least what the one before it has.
    /// If nothing says how recent a shard's groups are, it may lack any commit since its start.
    fn of(&self, shard: ShardId, donor: Option<Donor>) -> Timestamp {
        let to = donor.filter(|it| !it.is_left_over).map(|it| it.checkpoint.key.range.to);
        let noted = to.and_then(|to| self.0.range((shard, LogIndex(0))..=(shard, to)).next_back());
        noted.and_then(|(_, &until)| until).unwrap_or(Timestamp(0))
    }
}

/// The segments from some snapshot on, as far as they can be read.
struct Stretch {
    start: Catalog,
    segments: BTreeMap<ArchiveSegmentNumber, ArchiveSegment>,
    end: ArchiveSegmentNumber,
}

impl Arrived {
    /// Only reads. The restored cluster's offsets and ids will go on from where `now` puts them.
    pub async fn find(bucket: &dyn Bucket, now: Timestamp) -> Result<Self, ArchiveError> {
        let archive = Archive(bucket);
        let snapshots = archive.snapshots().await?;
        let earlier = snapshots.split_last().map_or(&[][..], |(_, earlier)| earlier);
        let newest = snapshots.last();
        let read = async |snapshots| match Stretch::read(archive, snapshots, newest).await {
            Err(error @ (ArchiveError::Bucket(_) | ArchiveError::Stray { .. })) => Err(error),
            read => Ok(read),
        };
        let last = read(&snapshots).await?;
        // The newest snapshot may itself name records that have not arrived.
        let earlier = if newest.is_some() { read(earlier).await?.ok() } else { None };
        let (first, last) = match (&earlier, &last) {
            (_, Ok(last)) => (earlier.as_ref().unwrap_or(last), last),
            (Some(earlier), Err(error)) if is_absence(error) => (earlier, earlier),
            (_, Err(error)) => return Err(error.clone()),
        };
        let recent = Recent::new(&first.start, &last.start, first.segments.values());
        match (last.go_back(bucket, &recent, last, now).await, &earlier) {
            // It lacks a segment with that snapshot's own backlog, or with what an index object hides.
            (Err(error), Some(earlier)) if is_absence(&error) => {
                match earlier.go_back(bucket, &recent, last, now).await {
                    Err(also) if is_absence(&also) => Err(error),
                    found => found,
                }
            }
            (found, _) => found,
        }
    }

    /// The catalog that the restore would build. No broker may be given it.
    pub fn rehearse(&self, brokers: u16) -> Catalog {
        let mut catalog = self.catalog.clone();
        catalog.begin_generation(brokers, BootId(0));
        self.set_times_back(&mut catalog);
        catalog
    }

    /// Until when the shard has every record. Its time is earlier if it may lack commits.
    pub fn has_records_until(&self, shard: ShardId) -> Option<Timestamp> {
        self.catalog.recorded_until().find(|&(id, _)| id == shard)?.1
    }

    fn set_times_back(&self, catalog: &mut Catalog) {
        for &(shard, until) in &self.donors_times {
            catalog.set_time_back(shard, Some(until));
        }
    }
}

/// Like [`restore`](crate::restore()), but it fails if anything more arrives in the archive. If it is
/// interrupted, it can be run again.
pub async fn restore_what_has_arrived(
    bucket: &dyn Bucket,
    arrived: &Arrived,
    brokers: u16,
    boot_id: BootId,
) -> Result<Catalog, ArchiveError> {
    crate::prepare_claim(bucket, &arrived.catalog).await?;
    let (from_a_copy, given_up) = (Some(arrived.now), arrived.segments_given_up);
    let claim = Body::Claim { brokers, by: boot_id, from_a_copy, given_up };
    let mut catalog = claim_if_unchanged(Archive(bucket), arrived.catalog.clone(), claim).await?;
    write_stand_ins(bucket, &mut catalog, &arrived.stand_ins, Attempt(boot_id.0)).await?;
    arrived.set_times_back(&mut catalog);
    Archive(bucket).write_snapshot(&catalog).await?;
    Ok(catalog)
}

impl Stretch {
    async fn read(
        archive: Archive<'_>,
        snapshots: &[ArchiveSegmentNumber],
        newest_snapshot: Option<&ArchiveSegmentNumber>,
    ) -> Result<Self, ArchiveError> {
        let start = starting_point(archive, snapshots, &mut Vec::new()).await?;
        let first = start.archive_end().next_segment;
        let listed = archive.segments(first).await?;
        let listed_end = listed.last().map_or(first, |last| last.next());
        let end = listed_end.max(newest_snapshot.copied().unwrap_or_default());
        let read = |number| async move {
            match archive.segment(number).await {
                Err(ArchiveError::Corrupt { .. }) => Ok(None),
                segment => segment,
            }
        };
        let found: Vec<_> =
            stream::iter(listed).map(read).buffered(PARALLEL_READS).try_collect().await?;
        archive.check_no_strays(&start, found.iter().flatten()).await?;
        let segments = found.into_iter().flatten().map(|it| (it.number, it)).collect();
        Ok(Self { start, segments, end })
    }

    /// The `last` stretch's snapshot shows disasters and deletions whose segments have not arrived.
    async fn go_back(
        &self,
        bucket: &dyn Bucket,
        recent: &Recent<'_>,
        last: &Self,
        now: Timestamp,
    ) -> Result<Arrived, ArchiveError> {
        let mut catalog = self.start.clone();
        let (mut stopped_by, mut times) = (None, Times::default());
        times.note(&catalog);
        while let number = catalog.archive_end().next_segment
            && (number < self.end || !catalog.is_archived())
        {
            let mut next = catalog.clone();
            let segment = self.segments.get(&number).ok_or(Archive::missing(number));
            // A restore from a copy changes the catalog in ways that only its snapshot holds.
            let is_past_a_claim = catalog.generation() > self.start.generation();
            match segment.and_then(|it| next.replay(it.clone())) {
                Ok(()) => catalog = next,
                Err(error @ ArchiveError::Inconsistent { .. }) if !is_past_a_claim => {
                    return Err(error);
                }
                Err(error @ (ArchiveError::Missing { .. } | ArchiveError::Inconsistent { .. })) => {
                    stopped_by = Some(error);
                    break;
                }
                Err(error) => return Err(error),
            }
            times.note(&catalog);
        }

        let first_given_up = catalog.archive_end().next_segment;
        let segments_given_up = self.end.0.saturating_sub(first_given_up.0);
        if let Some(error) = &stopped_by
            && (segments_given_up > MOST_SEGMENTS_GIVEN_UP || !catalog.is_archived())
        {
            return Err(error.clone());
        }
        catalog.release_as(&last.latest());
        let late = recent.take_out_missing(bucket, &mut catalog).await?;
        if stopped_by.is_some() {
            let later = Vec::from_iter(self.segments.range(first_given_up..).map(|(_, it)| it));
            catalog.give_up(&later, &last.start, self.end, now);
        }
        let donors = find_donors(bucket, &self.start, &catalog, &late.unfit).await?;
        let donors_times = donors.iter().map(|(&id, &it)| (id, times.of(id, it))).collect();
        let stand_ins = donors.iter().map(|(&id, it)| (id, it.map(|it| it.checkpoint))).collect();
        Ok(Arrived { catalog, now, segments_given_up, missing: late.keys, stand_ins, donors_times })
    }

    /// As near to the lost cluster's last catalog as can be told, to know what it deleted on purpose.
    fn latest(&self) -> Catalog {
        let mut catalog = self.start.clone();
        for segment in self.segments.values() {
            catalog.replay_past_gaps(segment);
        }
        catalog
    }
}
