//! Restores from a copy of the bucket at which some recent objects never arrived.
//!
//! The catalog goes back to the last segment before one that is missing. Records that it names and
//! the copy lacks are taken out of it (`late_objects`), and cost nothing else.
//! A claim takes the segment after the very last, so it fences as any other does. The new era's archive
//! then begins far beyond that, with a snapshot.
//!
//! Invariant (P3): every number that the restored cluster uses is of its own era. So nothing here asks
//! what the lost cluster went on to do, and nothing that it wrote can arrive in the new one's way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use weir_bucket::{Bucket, probe};
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Body, Catalog, Era};
use weir_index::{Attempt, ObjectKey, ObjectRef, Seal};
use weir_transaction::InDoubt;
use weir_types::{BootId, LogIndex, ShardId, Timestamp};

use crate::late_objects::Recent;
use crate::late_prefixes::KnownPrefixes;
use crate::late_releases::release_what_is_deleted;
use crate::late_revisions::replace_missing_revisions;
use crate::lost_markers::{LostMarkers, NarrowGap, Undecided};
use crate::lost_outputs::Outputs;
use crate::maintenance::time_of_horizon;
use crate::replay::starting_point;
use crate::restore::claim_if_unchanged;
use crate::stand_ins::{
    Amendments, Donor, Donors, Setback, copy_checkpoints, find_donors, is_absence, write_stand_ins,
};
use crate::store::Archive;
use crate::transactions::TransactionsInDoubt;
use crate::verify::Skipped;

const PARALLEL_READS: usize = 32;
/// Two snapshots' worth. An era that is older and has none has lost them, and to go back to before it
/// would throw its history away.
const YOUNG_ERA: u64 = 1024;

/// What [`restore_what_has_arrived`] would do.
pub struct Arrived {
    catalog: Catalog,
    /// The first segment after all that the copy shows.
    end: ArchiveSegmentNumber,
    pub segments_given_up: u64,
    /// The recent data objects that are not there, though some of their records were not released.
    pub missing: BTreeSet<ObjectKey>,
    /// Records that are there, but whose offsets the markers of [undecided](Self::undecided) transactions need.
    pub given_up: Vec<Skipped>,
    /// Old records that the lost cluster released in the segments that are given up, and that are gone.
    pub released: Vec<Skipped>,
    lost_markers: LostMarkers,
    setbacks: BTreeMap<ShardId, Setback>,
    /// The shards whose checkpoint is not there or does not fit, each with the one that takes its place.
    pub stand_ins: BTreeMap<ShardId, Option<ObjectRef>>,
    /// Until when those shards, and any whose plain groups may go back, have every commit.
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

    /// For donors that are older than the snapshot which was replayed.
    fn note_earlier(&mut self, since: &Catalog, recent: &Recent<'_>, start: &Catalog) {
        self.note(since);
        for Seal { range, cut_at, .. } in recent.seals().iter().filter(|it| it.cut_at.is_some()) {
            if range.to < start.recorded_end(range.shard) {
                self.0.entry((range.shard, range.to)).or_insert(*cut_at);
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

/// The part of the archive that was written while the copy was being made, as far as it can be read.
struct Stretch {
    /// Its objects are older than the copy, and are not looked for.
    since: Catalog,
    /// Likewise for its revisions. Only seals date a snapshot, and erasure goes on without any.
    oldest: Catalog,
    /// It takes the place of both in the search for objects, if the era is younger than the copy.
    earlier: Option<Catalog>,
    newest: Catalog,
    /// From that to `since`. The first segment stands for the founding.
    snapshots: Vec<ArchiveSegmentNumber>,
    segments: BTreeMap<ArchiveSegmentNumber, ArchiveSegment>,
    end: ArchiveSegmentNumber,
}

impl Arrived {
    /// Only reads. The copy may have taken or lag by `window`, or by the cluster's own if that was longer.
    pub async fn find(bucket: &dyn Bucket, window: Duration) -> Result<Self, ArchiveError> {
        Self::find_in(Archive::find(bucket).await?, window).await
    }

    /// Likewise for one era of a [`Fork`](crate::Fork). `None` if the copy has no catalog of that era.
    pub async fn find_of_era(
        bucket: &dyn Bucket,
        window: Duration,
        era: Era,
    ) -> Result<Option<Self>, ArchiveError> {
        let archive = Archive::find(bucket).await?;
        let arrived = Self::find_in(archive.through(era), window).await?;
        // The claim must still fence the last era, and the new one lie beyond it.
        let end = archive.segments(arrived.end).await?.pop().map_or(arrived.end, |it| it.next());
        let end = end.max(archive.snapshots().await?.pop().unwrap_or_default());
        Ok((arrived.catalog.era() == era).then_some(Self { end, ..arrived }))
    }

    async fn find_in(archive: Archive<'_>, window: Duration) -> Result<Self, ArchiveError> {
        let (bucket, stretch) = (archive.bucket, Stretch::read(archive, window).await?);
        let mut recent = Recent::new(&stretch.since, &stretch.newest, stretch.segments.values());
        let mut prefixes = KnownPrefixes::new(&stretch.since, stretch.segments.values());
        prefixes.reach_back_to(&stretch.oldest, &[]);
        if let Some(earlier) = &stretch.earlier {
            let segments = read_between(archive, earlier, &stretch.since).await?;
            recent.reach_back_to(earlier, &segments);
            prefixes.reach_back_to(earlier, &segments);
        }
        let (latest, mut first_error) = (stretch.latest(), None);
        for &snapshot in &stretch.snapshots {
            let start = read_start(archive, snapshot).await?;
            match stretch.go_back(bucket, &start, &recent, &prefixes, &latest).await {
                // It lacks a segment with that snapshot's own backlog, or with what an index object hides.
                Err(error) if is_absence(&error) => first_error = first_error.or(Some(error)),
                found => return found,
            }
        }
        Err(first_error.expect("a stretch has a snapshot"))
    }

    /// Whether nothing that the copy names is missing. It may still lack all that came last.
    pub fn seems_whole(&self) -> bool {
        self.segments_given_up == 0 && self.missing.is_empty() && self.stand_ins.is_empty()
    }

    /// What the restored `catalog` may have torn, and how far that takes groups back. It only reads.
    pub async fn transactions_in_doubt(
        &self,
        bucket: &dyn Bucket,
        catalog: &Catalog,
    ) -> Result<TransactionsInDoubt, ArchiveError> {
        let mut doubt = TransactionsInDoubt::find_with(bucket, catalog, &self.stand_ins).await?;
        let offsets = self.setbacks.values().flat_map(|it| &it.offsets);
        let safe_offsets = offsets.map(|((group, id), &to)| (group.clone(), *id, to)).collect();
        let ids = self.lost_markers.ids.iter().cloned().collect();
        doubt.add(catalog, InDoubt { ids, safe_offsets });
        Ok(doubt)
    }

    /// The restore aborts these, so the operator must have agreed to that.
    pub fn undecided(&self) -> &[Undecided] {
        &self.lost_markers.undecided
    }

    /// Fails if the copy shows that `era` is not new. It cannot show that it is.
    pub fn check_era(&self, era: Era) -> Result<(), ArchiveError> {
        let shown = Era::of_segment(self.end).max(self.catalog.era());
        if era > shown { Ok(()) } else { Err(ArchiveError::EraTaken(era)) }
    }

    /// The catalog that the restore would build, but for its era. No broker may be given it.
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
        if !self.stand_ins.is_empty() {
            catalog.vouch_for_no_log();
        }
        for &(shard, until) in &self.donors_times {
            catalog.set_time_back(shard, Some(until));
        }
    }
}

/// Like [`restore`](crate::restore()), but it fails if anything more arrives in the archive. If it is
/// interrupted, it can be run again, and its era is spent only once its first segment is written.
pub async fn restore_what_has_arrived(
    bucket: &dyn Bucket,
    arrived: &Arrived,
    era: Era,
    brokers: u16,
    by: BootId,
) -> Result<Catalog, ArchiveError> {
    arrived.check_era(era)?;
    let (archive, mut catalog) =
        (Archive::of(bucket, arrived.catalog.founding()), arrived.catalog.clone());
    probe(bucket).await?;
    archive.declare_intent(arrived.end).await?;
    let claim = catalog.next_segment(Body::Claim { brokers, by, from_a_copy: true });
    let claim = ArchiveSegment { number: arrived.end, generation: era.first_generation(), ..claim };
    claim_if_unchanged(archive, &claim).await?;

    catalog.begin_era(era, brokers, by);
    arrived.lost_markers.write(bucket, &mut catalog, Attempt(by.0)).await?;
    let (donors, setbacks) = (&arrived.stand_ins, &arrived.setbacks);
    let LostMarkers { parts, commits, .. } = &arrived.lost_markers;
    let amendments = Amendments { donors, parts, commits, setbacks };
    write_stand_ins(bucket, &mut catalog, amendments, Attempt(by.0)).await?;
    copy_checkpoints(bucket, &mut catalog, amendments, Attempt(!by.0)).await?;
    arrived.set_times_back(&mut catalog);
    // Brokers know their bucket by its last segment. It comes first, so that no snapshot lacks it.
    let first = archive.fill(catalog.next_segment(Body::Founding)).await?;
    archive.write_snapshot(&catalog).await?;
    if archive.snapshot(era.first_segment()).await?.restored_by() != catalog.restored_by() {
        return Err(ArchiveError::EraTaken(era));
    }
    // With only one snapshot, the spare would be an earlier era's.
    catalog.replay(first)?;
    archive.write_snapshot(&catalog).await?;
    Ok(catalog)
}

async fn read_start(
    archive: Archive<'_>,
    snapshot: ArchiveSegmentNumber,
) -> Result<Catalog, ArchiveError> {
    match snapshot {
        ArchiveSegmentNumber::FIRST => starting_point(archive, &[], &mut Vec::new()).await,
        _ => archive.snapshot(snapshot).await.and_then(crate::replay::unless_too_old),
    }
}

/// Leaves out those that are missing or damaged.
pub(crate) async fn read_segments(
    archive: Archive<'_>,
    numbers: Vec<ArchiveSegmentNumber>,
) -> Result<Vec<ArchiveSegment>, ArchiveError> {
    let read = |number| async move {
        match archive.segment(number).await {
            Err(ArchiveError::Corrupt { .. }) => Ok(None),
            segment => segment,
        }
    };
    let found = stream::iter(numbers).map(read).buffered(PARALLEL_READS);
    found.try_filter_map(async |it| Ok(it)).try_collect().await
}

async fn read_between(
    archive: Archive<'_>,
    from: &Catalog,
    to: &Catalog,
) -> Result<Vec<ArchiveSegment>, ArchiveError> {
    let mut listed = archive.segments(from.archive_end().next_segment).await?;
    listed.retain(|&it| it < to.archive_end().next_segment);
    read_segments(archive, listed).await
}

/// Of the snapshots before `era`, the newest that is older than the copy, or else the oldest.
async fn read_earlier_era(
    archive: Archive<'_>,
    mut snapshots: Vec<ArchiveSegmentNumber>,
    era: Era,
    copy_began: Timestamp,
) -> Result<Option<Catalog>, ArchiveError> {
    if snapshots.first().is_none_or(|&it| it.0 <= YOUNG_ERA || Era::of_segment(it) > Era(0)) {
        snapshots.insert(0, ArchiveSegmentNumber::FIRST);
    }
    let mut found = None;
    for &number in snapshots.iter().rev().filter(|&&it| Era::of_segment(it) < era) {
        match read_start(archive, number).await {
            Err(error) if is_absence(&error) || matches!(error, ArchiveError::TooOld(_)) => {}
            Ok(catalog) if last_seal(&catalog) <= Some(copy_began) => return Ok(Some(catalog)),
            catalog => found = Some(catalog?),
        }
    }
    Ok(found)
}

fn last_seal(catalog: &Catalog) -> Option<Timestamp> {
    catalog.recorded_until().filter_map(|(_, until)| until).max()
}

impl Stretch {
    async fn read(archive: Archive<'_>, window: Duration) -> Result<Self, ArchiveError> {
        let mut listed = archive.snapshots().await?;
        let last = listed.last().copied().unwrap_or_default();
        let all = listed.clone();
        if listed.len() < 2 || listed[0].0 <= YOUNG_ERA {
            listed.insert(0, ArchiveSegmentNumber::FIRST);
        }
        let of_every_era = listed.clone();
        listed.retain(|&it| Era::of_segment(it) == Era::of_segment(last));

        let (mut snapshots, mut damage) = (Vec::new(), None);
        let (mut newest, mut since, mut began) = (None::<Catalog>, None, None);
        for &number in listed.iter().rev() {
            let catalog = match read_start(archive, number).await {
                Err(error) if is_absence(&error) || matches!(error, ArchiveError::TooOld(_)) => {
                    damage.get_or_insert(error);
                    continue;
                }
                catalog => since.insert(catalog?),
            };
            archive.check_no_strays(catalog, [].into_iter()).await?;
            snapshots.push(number);
            if newest.is_none() {
                let horizon = time_of_horizon(archive.bucket, catalog.cluster()).await?;
                let by_window = last_seal(newest.insert(catalog.clone())).map(|it| it - window);
                began = by_window.map(|it| it.min(horizon.unwrap_or(it)));
            }
            let is_older = began.is_none_or(|it| last_seal(catalog) <= Some(it));
            // The newest snapshot may always name records that have not arrived.
            if is_older && snapshots.len() > 1 {
                break;
            }
        }
        let Some((newest, since)) = newest.zip(since) else {
            return Err(damage.expect("some snapshot was tried"));
        };
        let mut oldest = since.clone();
        for &number in of_every_era.iter().take_while(|it| !snapshots.contains(it)) {
            match read_start(archive, number).await {
                Err(error) if is_absence(&error) || matches!(error, ArchiveError::TooOld(_)) => {}
                catalog => {
                    oldest = catalog?;
                    break;
                }
            }
        }

        let earlier = match began.filter(|&it| last_seal(&since) > Some(it)) {
            Some(began) => read_earlier_era(archive, all, Era::of_segment(last), began).await?,
            None => None,
        };

        let first = since.archive_end().next_segment;
        let listed = archive.segments(first).await?;
        let end = listed.last().map_or(first, |it| it.next()).max(last);
        let found = read_segments(archive, listed).await?;
        archive.check_no_strays(&since, found.iter()).await?;
        let segments = found.into_iter().map(|it| (it.number, it)).collect();
        Ok(Self { since, earlier, oldest, newest, snapshots, segments, end })
    }

    /// Replays from `start` up to the first segment that is missing.
    fn replay_what_arrived(
        &self,
        bucket: &dyn Bucket,
        start: &Catalog,
    ) -> Result<(Catalog, Times), ArchiveError> {
        let (mut catalog, mut times, end) = (start.clone(), Times::default(), self.end);
        let last_era = Era::of_segment(end).first_segment();
        let has_snapshot = self.snapshots[0] >= last_era.max(ArchiveSegmentNumber(1));
        let may_give_up = has_snapshot || end.0 - last_era.0 <= YOUNG_ERA;
        times.note(&catalog);
        while let number = catalog.archive_end().next_segment
            && (number < end || !catalog.is_archived())
        {
            let segment = self
                .segments
                .get(&number)
                .ok_or(Archive::of(bucket, start.founding()).missing(number));
            match segment.and_then(|it| catalog.replay(it.clone())) {
                Err(ArchiveError::Missing { .. } | ArchiveError::UnfinishedRestore { .. })
                    if may_give_up && catalog.is_archived() =>
                {
                    break;
                }
                replayed => replayed?,
            }
            times.note(&catalog);
        }
        Ok((catalog, times))
    }

    /// Replays what has arrived, and takes out of it whatever needs an object that has not.
    async fn go_back(
        &self,
        bucket: &dyn Bucket,
        start: &Catalog,
        recent: &Recent<'_>,
        prefixes: &KnownPrefixes<'_>,
        latest: &Catalog,
    ) -> Result<Arrived, ArchiveError> {
        let (mut catalog, mut times) = self.replay_what_arrived(bucket, start)?;
        times.note_earlier(&self.since, recent, start);

        let segments_given_up = self.count_from(catalog.archive_end().next_segment);
        let released = release_what_is_deleted(bucket, recent, latest, &mut catalog).await?;
        // It comes first, since the sealed records after an earlier prefix are needed again.
        prefixes.go_back(bucket, start, &mut catalog).await?;
        let oldest = self.earlier.as_ref().unwrap_or(&self.oldest);
        replace_missing_revisions(bucket, recent, oldest, latest, &mut catalog).await?;
        // A gap that lacks room for its markers takes in the records before it, until it has.
        let (mut given_up, mut without_room) = (BTreeSet::new(), Vec::new());
        loop {
            let mut catalog = catalog.clone();
            let late = recent.take_out_missing(bucket, &mut catalog, &given_up).await?;
            let snapshots = [&self.since, start];
            let Donors { by_shard: donors, later } =
                find_donors(bucket, snapshots, recent.seals(), &catalog, &late.unfit).await?;
            let stand_ins =
                donors.iter().map(|(&id, it)| (id, it.map(|it| it.checkpoint))).collect();
            let older = snapshots.map(Catalog::history).into_iter();
            let older = older.flat_map(|it| it.shards().filter_map(|shard| it.checkpoint(shard)));
            let checkpoints = older.chain(recent.seals().iter().map(|it| it.checkpoint)).collect();
            let lost = &late.extents[..];
            let mut lost_markers =
                LostMarkers::find(bucket, &catalog, lost, checkpoints, &stand_ins, later).await?;
            if lost_markers.narrow_gaps.is_empty() {
                lost_markers.undecided.extend(without_room);
                lost_markers.undecided.sort();
                lost_markers.undecided.dedup_by(|it, earlier| it.is_same_as(earlier));
                let mut setbacks = BTreeMap::new();
                if lost_markers.has_transactions {
                    let (since, seals) = (&self.since, recent.seals());
                    let outputs = Outputs { catalog: &catalog, since, latest, seals, lost };
                    setbacks = outputs.setbacks(bucket, &stand_ins).await?;
                }
                let as_donor = |checkpoint| Donor { checkpoint, is_left_over: false };
                let plain = setbacks.iter();
                let plain =
                    plain.filter_map(|(&id, it)| Some((id, it.keeps_commits_of?.map(as_donor))));
                let donors_times = donors.into_iter().chain(plain);
                let donors_times = donors_times.map(|(id, it)| (id, times.of(id, it))).collect();
                let missing = late.keys;
                let given_up = late.extents.iter().filter(|it| !missing.contains(&it.object));
                let given_up = given_up
                    .map(|it| Skipped::of(&catalog, it.partition, it.base..it.end))
                    .collect();
                return Ok(Arrived {
                    catalog,
                    end: self.end,
                    segments_given_up,
                    missing,
                    given_up,
                    released,
                    lost_markers,
                    setbacks,
                    stand_ins,
                    donors_times,
                });
            }
            without_room.append(&mut lost_markers.undecided);
            for NarrowGap { before, missing } in lost_markers.narrow_gaps {
                // An extent that is not recent cannot be taken out.
                if !given_up.insert((before.partition, before.base)) {
                    return Err(ArchiveError::Missing { key: missing.to_string() });
                }
            }
        }
    }

    /// How many segments are known to have been written from `first` on, but for claims that end an era.
    fn count_from(&self, first: ArchiveSegmentNumber) -> u64 {
        let later = self.segments.range(first..);
        let ends = later.clone().map(|(number, _)| number.next()).chain([self.end]);
        let ends = BTreeMap::from_iter(ends.map(|end| (Era::of_segment(end), end)));
        let all =
            ends.iter().map(|(era, end)| end.0.saturating_sub(era.first_segment().max(first).0));
        let claims =
            later.filter(|(_, it)| matches!(it.body, Body::Claim { from_a_copy: true, .. }));
        all.sum::<u64>().saturating_sub(claims.count() as u64)
    }

    /// As near to the lost cluster's last catalog as can be told, to know what it deleted on purpose.
    fn latest(&self) -> Catalog {
        let mut catalog = self.newest.clone();
        for (_, segment) in self.segments.range(catalog.archive_end().next_segment..) {
            catalog.replay_past_gaps(segment);
        }
        catalog
    }
}
