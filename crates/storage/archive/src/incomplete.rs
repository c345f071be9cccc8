//! Restores from a copy of the bucket at which some recent objects never arrived.
//!
//! The catalog goes back to the last segment before a gap, or before a seal whose records are not
//! there. In the second case each partition keeps its later records too, up to the first that it lacks.
//! The claim still takes the segment after the very last, so it fences as any other does.
//! A snapshot then follows the claim, and no replay ever reads the segments that were given up.
//!
//! Invariant (P3): offsets, epochs and ids skip all that the later segments show to have been used,
//! and the claim has the catalog skip disasters of which nothing has arrived.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Body, Catalog};
use weir_index::{Attempt, ObjectRef};
use weir_types::{BootId, ClusterVersion, LogIndex, PartitionId, ShardId, Timestamp};

use crate::late_objects::LateObjects;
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
    /// `None` if a restore has settled what came after.
    stop: Option<Stop>,
    pub segments_given_up: u64,
    /// Some of the records that those sealed are restored all the same.
    pub keeps_later_records: bool,
    /// They lack objects that seem to have been deleted on purpose, so nothing is given up for those.
    pub shortened: BTreeSet<PartitionId>,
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

/// The first segment that is not replayed.
#[derive(Clone, Copy)]
enum Stop {
    /// It is there, and names an object that is not.
    LacksRecords(ArchiveSegmentNumber),
    Gap(ArchiveSegmentNumber),
}

/// The segments from some snapshot on, as far as they can be read.
struct Stretch {
    start: Catalog,
    segments: BTreeMap<ArchiveSegmentNumber, ArchiveSegment>,
    end: ArchiveSegmentNumber,
}

impl Arrived {
    /// Only reads.
    pub async fn find(bucket: &dyn Bucket) -> Result<Self, ArchiveError> {
        let archive = Archive(bucket);
        let snapshots = archive.snapshots().await?;
        let earlier = snapshots.split_last().map_or(&[][..], |(_, earlier)| earlier);
        let newest = snapshots.last();
        let read = async |snapshots| Stretch::read(archive, snapshots, newest).await;
        let last_stretch = match read(&snapshots).await {
            Err(error @ (ArchiveError::Bucket(_) | ArchiveError::Stray { .. })) => {
                return Err(error);
            }
            read => read,
        };
        let from_the_earlier = async |last: Option<&Stretch>| {
            let stretch = read(earlier).await?;
            // The newest snapshot shows disasters and deletions whose segments have not arrived.
            let last = last.unwrap_or(&stretch);
            let late = LateObjects::new(bucket, &stretch.start, last.latest());
            stretch.go_back(bucket, late, &last.start).await
        };
        // The newest snapshot may itself name records that have not arrived. Those that the one
        // before it lacks are not late but lost, and going back would not help.
        let further_back = match newest {
            Some(_) => match from_the_earlier(last_stretch.as_ref().ok()).await {
                Err(error @ (ArchiveError::Bucket(_) | ArchiveError::Stray { .. })) => {
                    return Err(error);
                }
                found => found.ok(),
            },
            None => None,
        };
        let stop = further_back.as_ref().and_then(|it| it.stop);
        let stop = stop.filter(|(Stop::LacksRecords(at) | Stop::Gap(at))| Some(at) < newest);
        if let Some(Stop::LacksRecords(_)) = stop {
            return Ok(further_back.expect("it has stopped"));
        }
        let from_the_newest = async {
            let stretch = last_stretch?;
            let mut late = LateObjects::new(bucket, &stretch.start, stretch.latest());
            if let Some(earlier) = further_back.as_ref().filter(|it| it.stop.is_some()) {
                late.shorten_as(&earlier.catalog, &earlier.shortened);
                // The snapshot makes up for a gap, but what it names has yet to be looked for.
                if stop.is_some() {
                    late.look_again_after(&earlier.catalog);
                    late.check_none(&earlier.catalog, &stretch.start).await?;
                }
            }
            stretch.go_back(bucket, late, &stretch.start).await
        };
        match from_the_newest.await {
            Err(error) if is_absence(&error) => further_back.ok_or(error),
            result => result,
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
        self.donors_times.iter().for_each(|&(shard, until)| catalog.set_time_back(shard, until));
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
    let from_a_copy = arrived.catalog.cluster_version() >= ClusterVersion::FOURTH;
    let claim = Body::Claim { brokers, by: boot_id, from_a_copy };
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

    async fn go_back(
        &self,
        bucket: &dyn Bucket,
        mut late: LateObjects<'_>,
        newest: &Catalog,
    ) -> Result<Arrived, ArchiveError> {
        let mut catalog = self.start.clone();
        let (mut stopped_by, mut times) = (None, Times::default());
        times.note(&catalog);
        while let number = catalog.archive_end().next_segment
            && (number < self.end || !catalog.is_archived())
        {
            let mut next = catalog.clone();
            let step = async {
                let segment = self.segments.get(&number).ok_or(Archive::missing(number))?;
                next.replay(segment.clone())?;
                late.check_none(&catalog, &next).await
            };
            match step.await {
                Ok(()) => catalog = next,
                Err(error) if is_absence(&error) => {
                    stopped_by = Some(error);
                    break;
                }
                Err(error) => return Err(error),
            }
            times.note(&catalog);
        }

        let first_given_up = catalog.archive_end().next_segment;
        let segments_given_up = self.end.0.saturating_sub(first_given_up.0);
        let later = Vec::from_iter(self.segments.range(first_given_up..).map(|(_, it)| it));
        // A restore that has written its snapshot has settled what came before, and is not undone.
        let is_restored_later = newest.generation() > catalog.generation();
        let stop =
            (!is_restored_later).then(|| match self.segments.contains_key(&first_given_up) {
                true => Stop::LacksRecords(first_given_up),
                false => Stop::Gap(first_given_up),
            });
        // One partition's object may be missing only because it was deleted, long after it was
        // sealed. That must not cost the others all that they have sealed since.
        let mut in_part = BTreeMap::new();
        if matches!(stop, Some(Stop::LacksRecords(_)))
            && segments_given_up <= MOST_SEGMENTS_GIVEN_UP
        {
            let before_a_gap =
                (first_given_up.0..).zip(&later).take_while(|(at, it)| it.number.0 == *at);
            for seal in before_a_gap.flat_map(|(_, it)| it.seals()) {
                let shard = seal.range.shard;
                let before = catalog.history().checkpoint(shard).map(|it| it.key);
                if late.record_the_rest(&mut catalog, seal).await? {
                    in_part.entry(shard).or_insert(before);
                }
            }
        }
        catalog.release_as(&late.latest);
        if let Some(error) = stopped_by {
            if segments_given_up > MOST_SEGMENTS_GIVEN_UP || !catalog.is_archived() {
                return Err(error);
            }
            catalog.give_up(&later, newest, self.end);
        }
        let donors = find_donors(bucket, &self.start, &catalog, &in_part).await?;
        let (keeps_later_records, shortened) = (!in_part.is_empty(), late.shortened);
        let donors_times = donors.iter().map(|(&id, &it)| (id, times.of(id, it))).collect();
        let stand_ins = donors.iter().map(|(&id, it)| (id, it.map(|it| it.checkpoint))).collect();
        Ok(Arrived {
            catalog,
            stop,
            segments_given_up,
            keeps_later_records,
            shortened,
            stand_ins,
            donors_times,
        })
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
