//! Finds what became of the transactions whose markers a copy of the bucket lacks.
//!
//! An abort is listed beside its marker, so it is lost with that object. The records before it would then
//! pass for committed. The checkpoints around the loss say which transactions were open there, and which of
//! those were committed or went on. The index still says how far back the lost lists reached.
//!
//! A transaction that begins just there was aborted. Any other is [`Undecided`], and is aborted only at the
//! operator's word. At a gap, made-up markers take its first offsets. At a partition's end the transactions
//! get their parts back, which are decided like any others.
//!
//! Invariant: no record that may have been aborted passes for committed, and none that may have been
//! committed is hidden without being named.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use futures::{StreamExt, stream};
use serde::Serialize;
use weir_bucket::{
    Backward, Bucket, Uncached, download_checkpoint, find_aborts, read_aborts, read_extent, upload,
};
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{
    Attempt, Chunk, Extent, FinishedRun, Layout, ObjectKey, ObjectRef, RangeName, ReadFailure,
};
use weir_shard::Shard;
use weir_transaction::{Part, Participant, Transactions};
use weir_types::{
    Aborted, Batch, Decision, LeaderEpoch, MarkerTag, Offset, PartitionId, ProducerId, ShardId,
    batches, stamp,
};

use crate::recall::unless_lost;
use crate::stand_ins::{archive_error, is_absence};

const PARALLEL_READS: usize = 8;
/// So many checkpoints are looked for on each side of a loss.
const NEIGHBOURS: usize = 4;

#[derive(Default)]
pub(crate) struct LostMarkers {
    /// Each goes into the range that has lost its offsets.
    aborts: Vec<(RangeName, FinishedRun)>,
    /// What is open at the ends of the partitions whose donors reach further.
    pub parts: Vec<(PartitionId, Part)>,
    /// Of all those transactions, as far as they are known.
    pub ids: BTreeSet<String>,
    pub undecided: Vec<Undecided>,
    /// If there is any, the rest is incomplete.
    pub narrow_gaps: Vec<NarrowGap>,
}

/// A transaction whose end in a partition may be in a missing object, and which no checkpoint decides.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Undecided {
    pub topic: String,
    pub partition: u32,
    /// Other producers' records may lie among its own.
    pub first_offset: u64,
    pub producer_id: ProducerId,
    pub last_offset: u64,
    pub transactional_id: Option<String>,
}

/// One with fewer offsets than there are transactions to abort in it.
pub(crate) struct NarrowGap {
    pub before: Extent,
    pub missing: ObjectKey,
}

/// What one checkpoint says.
struct Witness {
    ends: BTreeMap<PartitionId, Offset>,
    transactions: Transactions,
    is_a_donor: bool,
}

/// What the copy still shows.
struct Evidence<'a> {
    bucket: &'a dyn Bucket,
    catalog: &'a Catalog,
    witnesses: Vec<Witness>,
    lost_of: BTreeMap<PartitionId, Vec<&'a Extent>>,
}

/// The transactions that may be open at some offset of a partition.
struct Open {
    /// One that no checkpoint names has no id.
    parts: Vec<Part>,
    /// Of the last batch before that offset.
    last: Option<(LeaderEpoch, Extent)>,
}

impl LostMarkers {
    /// Only reads. `lost` are the extents that were taken out of the catalog, and `checkpoints` the recent ones.
    pub async fn find(
        bucket: &dyn Bucket,
        catalog: &Catalog,
        lost: &[Extent],
        checkpoints: Vec<ObjectRef>,
        donors: &BTreeMap<ShardId, Option<ObjectRef>>,
    ) -> Result<Self, ArchiveError> {
        let mut found = Self::default();
        if donors.is_empty() {
            return Ok(found);
        }
        let witnesses = hear_witnesses(bucket, catalog, lost, checkpoints, donors).await?;
        if witnesses.iter().all(|it| it.transactions.is_empty())
            && lost.iter().all(|it| it.aborts.is_none())
        {
            return Ok(found);
        }
        let mut lost_of = BTreeMap::<_, Vec<_>>::new();
        lost.iter().for_each(|it| lost_of.entry(it.partition).or_default().push(it));
        let evidence = Evidence { bucket, catalog, witnesses, lost_of };
        for (partition, gap) in catalog.skipped_records() {
            found.look_at_gap(&evidence, partition, gap).await?;
        }
        let mut reached = BTreeMap::from_iter(lost.iter().map(|it| (it.partition, Offset(0))));
        let donors = evidence.witnesses.iter().filter(|it| it.is_a_donor);
        for (&partition, &end) in donors.flat_map(|it| &it.ends) {
            reached.entry(partition).and_modify(|it| *it = end.max(*it)).or_insert(end);
        }
        for (partition, reached) in reached {
            found.look_at_end(&evidence, partition, reached).await?;
        }
        Ok(found)
    }

    async fn look_at_gap(
        &mut self,
        evidence: &Evidence<'_>,
        partition: PartitionId,
        gap: Range<Offset>,
    ) -> Result<(), ArchiveError> {
        let Evidence { bucket, catalog, ref witnesses, .. } = *evidence;
        let within = evidence.lost(partition, gap.clone());
        let Some(from) = reach_of(&within) else { return Ok(()) };
        let is_over = |part: &Part| {
            part.first < Some(from)
                || evidence.has_commit(part)
                || self.has_aborted(partition, part)
        };
        let Open { mut parts, last } =
            open_at(bucket, catalog, witnesses, partition, from..gap.start, is_over).await?;
        parts.retain(|part| !witnesses.iter().any(|it| it.has_open_across(partition, &gap, part)));
        let later = later_aborts(bucket, catalog, partition, &gap).await.map_err(archive_error)?;
        // A client takes an abort to be over at the first marker that it meets.
        parts.retain(|part| !later.iter().any(|it| it.producer == part.key.instance.producer));
        let Some(last) = last.filter(|_| !parts.is_empty()) else { return Ok(()) };
        self.name(evidence, partition, &gap, &parts);
        let missing = within.iter().min_by_key(|it| it.base).expect("one has a list").object;
        if parts.len() as u64 > gap.end.0 - gap.start.0 {
            self.narrow_gaps.push(NarrowGap { before: last.1, missing });
        } else {
            self.aborts.push((missing.range, markers(catalog, partition, gap, parts, last)));
        }
        Ok(())
    }

    /// The partition's donor, if it has one, has `reached` so far.
    async fn look_at_end(
        &mut self,
        evidence: &Evidence<'_>,
        partition: PartitionId,
        reached: Offset,
    ) -> Result<(), ArchiveError> {
        let Evidence { bucket, catalog, ref witnesses, .. } = *evidence;
        let end = catalog.history().sealed_end(partition);
        let beyond = evidence.lost(partition, end..Offset(u64::MAX));
        let is_donor_later = reached > catalog.past_holes(partition, end);
        if catalog.start(partition).is_none() || (!is_donor_later && beyond.is_empty()) {
            return Ok(());
        }
        // Unless segments are missing too, the index says where the aborts up to the donor began.
        let is_indexed = is_donor_later && beyond.iter().any(|it| it.end >= reached);
        let from = reach_of(&beyond).map_or(end, |it| it.min(end));
        if is_indexed && from == end {
            return Ok(());
        }
        let is_over = |part: &Part| {
            (is_indexed && part.first < Some(from))
                || evidence.has_commit(part)
                || self.has_aborted(partition, part)
        };
        let Open { parts, .. } =
            open_at(bucket, catalog, witnesses, partition, from..end, is_over).await?;
        let lost = end..beyond.iter().map(|it| it.end).fold(reached, Offset::max);
        self.name(evidence, partition, &lost, &parts);
        self.parts.extend(parts.into_iter().map(|it| (partition, it)));
        Ok(())
    }

    /// The uploads take the attempts after `attempt`.
    pub async fn write(
        &self,
        bucket: &dyn Bucket,
        catalog: &mut Catalog,
        mut attempt: Attempt,
    ) -> Result<(), ArchiveError> {
        for (range, run) in &self.aborts {
            attempt = Attempt(attempt.0.wrapping_add(1));
            let layout = Layout::new(vec![run.clone()], None);
            let seal = upload(bucket, *range, attempt, layout, Default::default()).await?;
            catalog.fill_start_of_gap(&seal);
        }
        Ok(())
    }

    fn has_aborted(&self, partition: PartitionId, part: &Part) -> bool {
        let runs = self.aborts.iter().filter(|(_, run)| run.partition == partition);
        runs.flat_map(|(_, run)| &run.aborted).any(|it| Some(it.first) == part.first)
    }

    /// These `parts` were open where the `lost` offsets begin.
    fn name(
        &mut self,
        evidence: &Evidence<'_>,
        partition: PartitionId,
        lost: &Range<Offset>,
        parts: &[Part],
    ) {
        let Evidence { catalog, witnesses, .. } = evidence;
        let lists = evidence.lost(partition, lost.clone());
        for part in parts {
            let producer_id = part.key.instance.producer;
            let id = witnesses.iter().find_map(|it| it.transactions.id_of(producer_id));
            self.ids.extend(id.map(String::from));
            let was_aborted = lists.iter().any(|it| reach_of(&[it]) == part.first);
            let never_ended = witnesses.iter().any(|it| it.has_open_across(partition, lost, part));
            if !was_aborted && !never_ended {
                self.undecided.push(Undecided {
                    topic: catalog
                        .stored_topic(partition.topic)
                        .expect("it has records")
                        .name
                        .to_string(),
                    partition: partition.index,
                    first_offset: part.first.expect("an open part has a record").0,
                    last_offset: lost.start.0.saturating_sub(1),
                    producer_id,
                    transactional_id: id.map(String::from),
                });
            }
        }
    }
}

impl Evidence<'_> {
    fn lost(&self, partition: PartitionId, offsets: Range<Offset>) -> Vec<&Extent> {
        let all = self.lost_of.get(&partition).into_iter().flatten();
        all.filter(|it| offsets.contains(&it.base)).copied().collect()
    }

    fn has_commit(&self, part: &Part) -> bool {
        self.witnesses.iter().any(|it| it.transactions.knows_commit(&part.key))
    }
}

impl Undecided {
    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        (&self.topic, self.partition, self.first_offset)
            == (&other.topic, other.partition, other.first_offset)
    }
}

impl fmt::Display for Undecided {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { topic, partition, first_offset, last_offset, producer_id, .. } = self;
        match &self.transactional_id {
            Some(id) => write!(out, "{id:?}"),
            None => write!(out, "producer {producer_id}"),
        }?;
        write!(
            out,
            ", at offsets {first_offset} to {last_offset} of partition {partition} of {topic}"
        )
    }
}

impl Witness {
    fn has_open_across(&self, partition: PartitionId, gap: &Range<Offset>, part: &Part) -> bool {
        let (place, producer) = (Participant::Partition(partition), part.key.instance.producer);
        let first = self.transactions.parts.get(&place, producer).and_then(|it| it.first);
        self.ends.get(&partition) >= Some(&gap.end) && first.is_some() && first <= part.first
    }
}

/// The first offset of any transaction whose abort these list.
fn reach_of(extents: &[&Extent]) -> Option<Offset> {
    extents.iter().filter_map(|it| Some(it.aborts?.from)).min()
}

/// The aborts of the transactions that began before the gap, and ended after it.
async fn later_aborts(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    partition: PartitionId,
    gap: &Range<Offset>,
) -> Result<Vec<Aborted>, ReadFailure> {
    let lists = find_aborts(catalog.history(), &Uncached(bucket), partition, gap).await;
    let mut all = Vec::new();
    for extent in unless_lost(lists)? {
        all.extend(unless_lost(read_aborts(bucket, &extent).await)?);
    }
    all.retain(|it| it.first < gap.start && it.marker >= gap.end);
    Ok(all)
}

/// Reads every shard's last checkpoint, the donors, and the checkpoints next to what is missing.
async fn hear_witnesses(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    lost: &[Extent],
    mut recent: Vec<ObjectRef>,
    donors: &BTreeMap<ShardId, Option<ObjectRef>>,
) -> Result<Vec<Witness>, ArchiveError> {
    let (history, place) = (catalog.history(), |range: RangeName| (range.shard, range.to));
    let lasts = history.shards().filter_map(|shard| history.checkpoint(shard));
    let mut wanted = Vec::from_iter(lasts.chain(donors.values().flatten().copied()));
    recent.sort_by_key(|it| place(it.key.range));
    let ends = donors.keys().map(|&shard| (shard, catalog.recorded_end(shard)));
    for loss in BTreeSet::from_iter(lost.iter().map(|it| place(it.object.range)).chain(ends)) {
        let at = recent.partition_point(|it| place(it.key.range) < loss);
        let near = &recent[at.saturating_sub(NEIGHBOURS)..recent.len().min(at + NEIGHBOURS)];
        wanted.extend(near.iter().filter(|it| it.key.range.shard == loss.0));
    }
    wanted.sort_by_key(|it| it.key);
    wanted.dedup();

    let read = |it: ObjectRef| async move { (it, download_checkpoint(bucket, &it).await) };
    let (mut reads, mut all) =
        (stream::iter(wanted).map(read).buffered(PARALLEL_READS), Vec::new());
    while let Some((checkpoint @ ObjectRef { key, .. }, state)) = reads.next().await {
        let state = match state.map_err(archive_error) {
            Err(error) if is_absence(&error) => continue,
            state => state?,
        };
        let Ok(shard) = Shard::restore(key.range.to, state) else { continue };
        let ends =
            shard.rows_by_partition().filter_map(|(id, _)| Some((id, shard.bounds(id)?.end)));
        all.push(Witness {
            ends: ends.collect(),
            transactions: shard.transactions().clone(),
            is_a_donor: donors.get(&key.range.shard) == Some(&Some(checkpoint)),
        });
    }
    Ok(all)
}

/// At the end of `offsets`. It reads on from the last checkpoint before that, or without one from their start.
/// It leaves out each transaction that `is_over`, in the sense that it needs no abort here.
async fn open_at(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    witnesses: &[Witness],
    partition: PartitionId,
    offsets: Range<Offset>,
    is_over: impl Fn(&Part) -> bool,
) -> Result<Open, ArchiveError> {
    let ends = witnesses.iter().filter_map(|it| Some((*it.ends.get(&partition)?, it)));
    let before = ends.filter(|(end, _)| *end <= offsets.end).max_by_key(|(end, _)| *end);
    let known = before.map(|(_, it)| it.transactions.parts.depart(partition).0).unwrap_or_default();
    let known = known.into_iter().map(|it| (it.key.instance.producer, it));
    let (mut parts, mut last) = (BTreeMap::from_iter(known), None);

    let mut next = before.map_or(offsets.start, |(end, _)| end);
    let mut unbroken_from = Offset(0);
    let from = next.min(Offset(offsets.end.0.saturating_sub(1)));
    for extent in
        extents(bucket, catalog, partition, from..offsets.end).await.map_err(archive_error)?
    {
        let bytes = unless_lost(read_extent(bucket, &extent).await).map_err(archive_error)?;
        for batch in batches(&bytes) {
            let base = batch.base_offset();
            last = Some((batch.leader_epoch(), extent));
            if base < next {
                continue;
            } else if base > next {
                unbroken_from = base;
                parts.retain(|_, it| it.first.is_some());
            }
            next = batch.end_offset();
            let Some(sequence) = batch.sequence().filter(|_| batch.is_transactional()) else {
                continue;
            };
            let mut part =
                parts.remove(&sequence.producer).unwrap_or_else(|| Part::made_up(sequence));
            // Its marker may have been in an earlier gap, so this may be its producer's next transaction.
            if part.first.is_some_and(|first| first < unbroken_from) {
                let first = part.first.filter(|_| !is_over(&part));
                part = Part { first, ..Part::made_up(sequence) };
            }
            part.first.get_or_insert(base);
            parts.extend((!batch.is_marker()).then_some((sequence.producer, part)));
        }
    }
    Ok(Open {
        parts: parts.into_values().filter(|it| it.first.is_some() && !is_over(it)).collect(),
        last,
    })
}

/// Those with these offsets, oldest first. If a hole has them all, it is the last one before that.
async fn extents(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    partition: PartitionId,
    offsets: Range<Offset>,
) -> Result<Vec<Extent>, ReadFailure> {
    let start = catalog.start(partition).unwrap_or_default();
    let (mut walk, mut found) = (Backward::new(catalog.history(), partition, start), Vec::new());
    while found.last().is_none_or(|it: &Extent| it.base > offsets.start)
        && let Some(extent) = unless_lost(walk.next(&Uncached(bucket)).await)?
    {
        found.extend((extent.end <= offsets.end).then_some(extent));
    }
    found.reverse();
    Ok(found)
}

/// They take the gap's first offsets.
fn markers(
    catalog: &Catalog,
    partition: PartitionId,
    gap: Range<Offset>,
    parts: Vec<Part>,
    (leader_epoch, Extent { max_timestamp, arrival, .. }): (LeaderEpoch, Extent),
) -> FinishedRun {
    assert!(parts.len() as u64 <= gap.end.0 - gap.start.0, "each marker needs an offset");
    let (mut chunks, mut aborted) = (Vec::new(), Vec::new());
    let parts = parts.into_iter().filter_map(|it| Some((it.first?, it.key.instance)));
    for (base, (first, of)) in (gap.start.0..gap.end.0).map(Offset).zip(parts) {
        let tag = MarkerTag::new(Default::default(), Decision::Abort);
        let mut bytes = Batch::marker(of, tag, max_timestamp).bytes().to_vec();
        stamp(&mut bytes, base, leader_epoch);
        chunks.push(Chunk { bytes: bytes.into(), base, end: base.next(), max_timestamp, arrival });
        aborted.push(Aborted { marker: base, first, producer: of.producer });
    }
    let retention_class = catalog.retention_class(partition.topic);
    FinishedRun { partition, retention_class, chunks, aborted }
}
