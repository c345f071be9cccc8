//! Finds what became of the transactions whose markers a copy of the bucket lacks.
//!
//! An abort is listed beside its marker, so it is lost with that object. The records before it would then
//! pass for committed. The checkpoints around the loss say which transactions were open there, and which of
//! those were committed or went on. The index still says how far back the lost lists reached.
//!
//! A transaction that begins just there was aborted. Any other is [`Undecided`], and is aborted only at the
//! operator's word. At a gap, made-up markers take its first offsets. At a partition's end the transactions
//! get their parts back, which are decided like any others, by all the commits that any checkpoint knows of.
//! Only a checkpoint can say which transaction a record or a marker belongs to. So an open part is undecided too
//! if no checkpoint has it, or if a commit that none has seen may be its own.
//!
//! Invariant: no record that may have been aborted passes for committed, and none that may have been
//! committed is hidden without being named.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::Serialize;
use weir_bucket::{Backward, Bucket, Uncached, find_aborts, read_aborts, read_extent, upload};
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{
    Attempt, Chunk, Extent, FinishedRun, Layout, ObjectKey, ObjectRef, RangeName, ReadFailure,
};
use weir_transaction::{Part, Participant, TransactionKey, Transactions, limits};
use weir_types::{
    Aborted, Batch, Decision, LeaderEpoch, MarkerTag, Offset, PartitionId, ProducerId, ShardId,
    batches, stamp,
};

use crate::recall::{recent_extents, unless_lost};
use crate::stand_ins::{archive_error, read_checkpoint};

const PARALLEL_READS: usize = 8;
const PARALLEL_PARTITIONS: usize = 32;
/// So many checkpoints are looked for on each side of a loss.
const NEIGHBOURS: usize = 4;

#[derive(Default)]
pub(crate) struct LostMarkers {
    /// Each goes into the range that has lost its offsets.
    aborts: Vec<(RangeName, FinishedRun)>,
    /// What is open at the ends of the partitions whose shards get stand-ins.
    pub parts: BTreeMap<PartitionId, Vec<Part>>,
    /// The transactions that one checkpoint has open, and another knows to be committed.
    pub commits: BTreeSet<TransactionKey>,
    /// False if the copy has every checkpoint that it needs, or shows that the cluster had no transactions.
    pub has_transactions: bool,
    /// Of all those transactions, as far as they are known.
    pub ids: BTreeSet<String>,
    pub undecided: Vec<Undecided>,
    /// If there is any, the rest is incomplete.
    pub narrow_gaps: Vec<NarrowGap>,
}

/// A transaction whose end may be in a missing object or checkpoint, and which no other checkpoint decides.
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
    checkpoint: ObjectRef,
}

/// What the copy still shows.
struct Evidence<'a> {
    bucket: &'a dyn Bucket,
    catalog: &'a Catalog,
    witnesses: Vec<Witness>,
    lost_of: BTreeMap<PartitionId, Vec<&'a Extent>>,
}

/// The transactions that may be open at some offset of a partition.
#[derive(Default)]
struct Open {
    /// One that no checkpoint names has no id.
    parts: Vec<Part>,
    /// Of the last batch before that offset.
    last: Option<(LeaderEpoch, Extent)>,
    /// The producers whose commits were read, and are newer than any checkpoint that the catalog names.
    unseen_commits: BTreeSet<ProducerId>,
}

impl LostMarkers {
    /// Only reads. `lost` are the extents that were taken out of the catalog, and `checkpoints` the recent ones.
    /// It also hears those that are `later` than the catalog.
    pub async fn find(
        bucket: &dyn Bucket,
        catalog: &Catalog,
        lost: &[Extent],
        checkpoints: Vec<ObjectRef>,
        donors: &BTreeMap<ShardId, Option<ObjectRef>>,
        later: Vec<ObjectRef>,
    ) -> Result<Self, ArchiveError> {
        let mut found = Self::default();
        if donors.is_empty() {
            return Ok(found);
        }
        let witnesses = hear_witnesses(bucket, catalog, lost, checkpoints, donors, later).await?;
        let is_heard = |&shard: &ShardId| {
            let mut ranges = witnesses.iter().map(|it| it.checkpoint.key.range);
            ranges.any(|it| it.shard == shard && it.to >= catalog.recorded_end(shard))
        };
        found.has_transactions = witnesses.iter().any(|it| !it.transactions.is_empty())
            || lost.iter().any(|it| it.aborts.is_some());
        if !found.has_transactions && donors.keys().all(is_heard) {
            return Ok(found);
        }
        let mut lost_of = BTreeMap::<_, Vec<_>>::new();
        lost.iter().for_each(|it| lost_of.entry(it.partition).or_default().push(it));
        let evidence = Evidence { bucket, catalog, witnesses, lost_of };
        for (partition, gap) in catalog.skipped_records() {
            found.look_at_gap(&evidence, partition, gap).await?;
        }
        found.look_at_ends(&evidence, donors).await?;
        let parts = evidence.witnesses.iter().flat_map(|it| it.transactions.parts.all());
        let committed = parts.filter(|(_, part)| evidence.has_commit(part));
        found.commits = committed.map(|(_, part)| part.key.clone()).collect();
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
        let before = evidence.last_before(partition, gap.start);
        let Open { mut parts, last, .. } =
            evidence.open_at(partition, before, from..gap.start, is_over).await?;
        parts.retain(|part| !witnesses.iter().any(|it| it.has_open_across(partition, &gap, part)));
        let later = later_aborts(bucket, catalog, partition, &gap).await.map_err(archive_error)?;
        // A client takes an abort to be over at the first marker that it meets.
        parts.retain(|part| !later.iter().any(|it| it.producer == part.key.instance.producer));
        let Some(last) = last.filter(|_| !parts.is_empty()) else { return Ok(()) };
        for part in &parts {
            self.name(evidence, partition, &gap, part, true);
        }
        let missing = within.iter().min_by_key(|it| it.base).expect("one has a list").object;
        if parts.len() as u64 > gap.end.0 - gap.start.0 {
            self.narrow_gaps.push(NarrowGap { before: last.1, missing });
        } else {
            self.aborts.push((missing.range, markers(catalog, partition, gap, parts, last)));
        }
        Ok(())
    }

    async fn look_at_ends(
        &mut self,
        evidence: &Evidence<'_>,
        donors: &BTreeMap<ShardId, Option<ObjectRef>>,
    ) -> Result<(), ArchiveError> {
        let Evidence { catalog, witnesses, lost_of, .. } = evidence;
        let has_stand_in = |id: &PartitionId| {
            catalog.stored_shard_of(*id).is_some_and(|it| donors.contains_key(&it))
        };
        let partitions = catalog.stored_topics().flat_map(|topic| topic.partitions());
        let look = |id| self.open_at_end(evidence, id).map_ok(move |open| (id, open));
        let looks = Vec::from_iter(partitions.filter(has_stand_in).map(look));
        let ends: Vec<_> = stream::iter(looks).buffered(PARALLEL_PARTITIONS).try_collect().await?;
        let mut unseen_commits = BTreeSet::new();
        for (partition, mut open) in ends {
            unseen_commits.append(&mut open.unseen_commits);
            self.parts.insert(partition, open.parts);
        }

        // A lost extent that no checkpoint has seen may have had anybody's commit.
        let is_unseen = |it: &&Extent| it.end > evidence.seen_to(it.partition);
        let may_be_any = lost_of.values().flatten().any(is_unseen);
        let is_restored = |it: &&Witness| {
            let shard = it.checkpoint.key.range.shard;
            !donors.contains_key(&shard)
                && catalog.history().checkpoint(shard) == Some(it.checkpoint)
        };
        let others =
            witnesses.iter().filter(is_restored).flat_map(|it| it.transactions.parts.all());
        let others = others.filter_map(|(place, part)| Some((place.partition()?, part)));
        let others = others.filter(|(id, part)| {
            catalog.start(*id).is_some()
                && !has_stand_in(id)
                && part.first.is_some()
                && !evidence.has_commit(part)
        });
        let parts = self.parts.clone();
        let parts = parts.iter().flat_map(|(&id, all)| all.iter().map(move |part| (id, part)));
        for (partition, part) in parts.chain(others) {
            let lost = evidence.lost_end(partition);
            let never_ended = witnesses.iter().any(|it| it.has_open_across(partition, &lost, part));
            let is_in_doubt = (!lost.is_empty() && !never_ended)
                || part.is_made_up()
                || may_be_any
                || unseen_commits.contains(&part.key.instance.producer);
            self.name(evidence, partition, &lost, part, is_in_doubt);
        }
        Ok(())
    }

    /// The parts that the partition's restored end must have.
    async fn open_at_end(
        &self,
        evidence: &Evidence<'_>,
        partition: PartitionId,
    ) -> Result<Open, ArchiveError> {
        let Evidence { bucket, catalog, ref witnesses, .. } = *evidence;
        let lost @ Range { start: end, .. } = evidence.lost_end(partition);
        let start = catalog.uncompacted_start(partition).unwrap_or_default();
        let after = witnesses.iter().filter_map(|it| Some((*it.ends.get(&partition)?, it)));
        let after = after.filter(|(at, _)| *at >= end).min_by_key(|(at, _)| *at);
        // Unless segments are missing too, the index says where the aborts up to that checkpoint began.
        let is_indexed = after
            .is_some_and(|(at, _)| at <= lost.end || at == catalog.past_holes(partition, lost.end));
        let mut from = reach_of(&evidence.lost(partition, lost)).map_or(end, |it| it.min(end));
        let over_below = Some(from).filter(|_| is_indexed);
        let is_over = |part: &Part| evidence.has_commit(part) || self.has_aborted(partition, part);

        let mut before = evidence.last_before(partition, end);
        if !is_indexed {
            // No transaction that is still open can have begun before these.
            let known = before.map_or(start, |(at, _)| at.max(start));
            let walk = Backward::new(catalog.history(), partition, known);
            let recent = recent_extents(bucket, catalog, walk, *limits::TIMEOUT.end()).await;
            let first = recent.map_err(archive_error)?.first().map_or(known, |it| it.base);
            before = before.filter(|_| first <= catalog.past_holes(partition, known));
            from = from.min(first);
        }
        let mut open = Open::default();
        if !is_indexed || from < end {
            let is_over = |part: &Part| part.first < over_below || is_over(part);
            open = evidence.open_at(partition, before, from..end, is_over).await?;
        }
        // What is still open later was open here, and has its name there.
        let later = after.map(|(_, it)| it.transactions.parts.depart(partition).0);
        for part in later.into_iter().flatten().filter(|it| it.first.is_some_and(|it| it < end)) {
            open.parts.retain(|it| it.key.instance.producer != part.key.instance.producer);
            open.parts.extend((!is_over(&part)).then_some(part));
        }
        Ok(open)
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

    /// The part was open where the `lost` offsets begin. If it `is_in_doubt`, it is undecided unless the copy shows more.
    fn name(
        &mut self,
        evidence: &Evidence<'_>,
        partition: PartitionId,
        lost: &Range<Offset>,
        part: &Part,
        is_in_doubt: bool,
    ) {
        let Evidence { catalog, witnesses, .. } = evidence;
        let producer_id = part.key.instance.producer;
        let id = witnesses.iter().find_map(|it| it.transactions.id_of(producer_id));
        self.ids.extend(id.map(String::from));
        let lists = evidence.lost(partition, lost.clone());
        let was_aborted = lists.iter().any(|it| reach_of(&[it]) == part.first);
        if is_in_doubt && !was_aborted {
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

impl Evidence<'_> {
    fn lost(&self, partition: PartitionId, offsets: Range<Offset>) -> Vec<&Extent> {
        let all = self.lost_of.get(&partition).into_iter().flatten();
        all.filter(|it| offsets.contains(&it.base)).copied().collect()
    }

    /// The offsets of the extents that were lost after the partition's restored end.
    fn lost_end(&self, partition: PartitionId) -> Range<Offset> {
        let end = self.catalog.history().sealed_end(partition);
        let beyond = self.lost(partition, end..Offset(u64::MAX));
        end..beyond.iter().map(|it| it.end).fold(end, Offset::max)
    }

    /// The last checkpoint in which the partition ends by that offset, and where it ends there.
    fn last_before(&self, partition: PartitionId, offset: Offset) -> Option<(Offset, &Witness)> {
        let ends = self.witnesses.iter().filter_map(|it| Some((*it.ends.get(&partition)?, it)));
        ends.filter(|(end, _)| *end <= offset).max_by_key(|(end, _)| *end)
    }

    /// A checkpoint knows of each commit below this offset, if any part still waits for that.
    /// One that is later than the catalog may have forgotten it.
    fn seen_to(&self, partition: PartitionId) -> Offset {
        let is_in_time = |it: &&Witness| {
            let range = it.checkpoint.key.range;
            range.to <= self.catalog.recorded_end(range.shard)
        };
        let ends =
            self.witnesses.iter().filter(is_in_time).filter_map(|it| it.ends.get(&partition));
        ends.copied().max().unwrap_or_default()
    }

    fn has_commit(&self, part: &Part) -> bool {
        self.witnesses.iter().any(|it| it.transactions.knows_commit(&part.key))
    }

    /// At the end of `offsets`. It reads on from the checkpoint `before` that, or without one from their start.
    /// It leaves out each transaction that `is_over`, in the sense that it needs no abort here.
    async fn open_at(
        &self,
        partition: PartitionId,
        before: Option<(Offset, &Witness)>,
        offsets: Range<Offset>,
        is_over: impl Fn(&Part) -> bool,
    ) -> Result<Open, ArchiveError> {
        let Self { bucket, catalog, .. } = *self;
        let (seen_to, mut unseen_commits) = (self.seen_to(partition), BTreeSet::new());
        let known =
            before.map(|(_, it)| it.transactions.parts.depart(partition).0).unwrap_or_default();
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
                if base >= seen_to
                    && batch.is_marker()
                    && batch.decision() == Some(Decision::Commit)
                {
                    unseen_commits.insert(sequence.producer);
                }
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
            unseen_commits,
        })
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
    later: Vec<ObjectRef>,
) -> Result<Vec<Witness>, ArchiveError> {
    let (history, place) = (catalog.history(), |range: RangeName| (range.shard, range.to));
    let lasts = history.shards().filter_map(|shard| history.checkpoint(shard));
    let mut wanted = Vec::from_iter(lasts.chain(donors.values().flatten().copied()).chain(later));
    recent.sort_by_key(|it| place(it.key.range));
    let ends = donors.keys().map(|&shard| (shard, catalog.recorded_end(shard)));
    for loss in BTreeSet::from_iter(lost.iter().map(|it| place(it.object.range)).chain(ends)) {
        let at = recent.partition_point(|it| place(it.key.range) < loss);
        let near = &recent[at.saturating_sub(NEIGHBOURS)..recent.len().min(at + NEIGHBOURS)];
        wanted.extend(near.iter().filter(|it| it.key.range.shard == loss.0));
    }
    wanted.sort_by_key(|it| it.key);
    wanted.dedup();

    let read = |it: ObjectRef| async move { (it, read_checkpoint(bucket, it).await) };
    let (mut reads, mut all) =
        (stream::iter(wanted).map(read).buffered(PARALLEL_READS), Vec::new());
    while let Some((checkpoint, shard)) = reads.next().await {
        let Some(shard) = shard? else { continue };
        let ends =
            shard.rows_by_partition().filter_map(|(id, _)| Some((id, shard.bounds(id)?.end)));
        all.push(Witness {
            ends: ends.collect(),
            transactions: shard.transactions().clone(),
            checkpoint,
        });
    }
    Ok(all)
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
