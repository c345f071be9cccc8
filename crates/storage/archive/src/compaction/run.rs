//! One job: it cleans each of its partitions, reads the results back, and has the catalog record them.
//!
//! Invariants:
//! - It goes by one catalog, and records nothing until that is *archived*. So no revival or restore can take back
//!   what it has read.
//! - A prefix is proposed only after it has been read back through its own index, and found to cover its input.
//!   Its objects must also have been found beside the archive, since the originals are deleted for them.
//! - A partition that fails holds up no other, and leaves no uploads. Its own erasure goes on if its old prefix allows.
//! - Tombstones begin to age only after their prefix is recorded. So no pause shortens `delete.retention.ms`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::Instant;
use weir_catalog::Catalog;
use weir_cleaner::{Check, Filter, Outcome, Round, Survey};
use weir_index::{
    Attempt, BucketError, Extent, History, ObjectKey, Prefix, PrefixName, ReadFailure, Table,
};
use weir_types::{Generation, Offset, PartitionId, Timestamp};

use super::backlog::{Backlogs, policy_of};
use super::context::{Context, Trouble};
use super::job::Job;
use super::reader::{Read, Reader, check_follows};
use super::stable::stable_end;
use super::writer::{MALFORMED, Writer};
use crate::maintenance::find;

/// The first extents of a survey are kept for the filter, in up to this share of the job's memory.
const SHARE_FOR_EXTENTS: usize = 8;
/// A round that is interrupted keeps nothing. So a survey ends after this long, once it has read as much as the
/// old prefix holds, and a long backlog is compacted in steps.
const USUAL_SURVEY: Duration = Duration::from_secs(10);
/// Likewise, a round takes on no further partition after this long. Those that it leaves are first in the next.
const USUAL_ROUND: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Ending {
    pub made_progress: bool,
    pub trouble: Option<String>,
}

/// The partitions that a job could not compact.
#[derive(Default)]
struct SetAside {
    /// How often each has failed. After once, only its old prefix is rewritten, and after twice it is left alone.
    failures: BTreeMap<PartitionId, u8>,
    /// The partitions, failed or not, that may have given their name to an upload.
    written: BTreeSet<PartitionId>,
}

impl SetAside {
    fn failures(&self, partition: PartitionId) -> u8 {
        self.failures.get(&partition).copied().unwrap_or(0)
    }
}

pub(super) async fn run(context: &Context<'_>, job: Job, memory_bytes: usize) -> Ending {
    store_ages(context, job).await;
    let (mut ending, mut aside) = (Ending::default(), SetAside::default());
    let catalog = context.broker.catalog();
    while let Some(now) = context.broker.wall() {
        let run = Run {
            context,
            catalog: &catalog,
            now,
            memory_bytes,
            cleaned: Vec::new(),
            uploaded: Vec::new(),
            expired_below: BTreeMap::new(),
            spared_from: BTreeMap::new(),
            aside: &mut aside,
        };
        match run.compact(job, &mut ending).await {
            Ok(ControlFlow::Continue(())) => continue,
            Ok(ControlFlow::Break(())) => {}
            Err((partition, trouble)) => {
                ending.trouble =
                    context.explain(&catalog, partition, trouble).await.or(ending.trouble);
            }
        }
        break;
    }
    // A revision that changes nothing lets their uploads be deleted, which each try would otherwise add to.
    let is_stranded =
        |it: &PartitionId| aside.written.contains(it) && !context.is_outdated(&catalog, *it);
    let stranded = aside.failures.keys().copied().filter(is_stranded);
    let stranded = Vec::from_iter(stranded.map(|it| aged(context, &catalog, it)));
    if !stranded.is_empty() && context.broker.gets_archived(&catalog).await {
        record(context, &catalog, stranded).await;
    }
    ending
}

/// For all of the job's partitions at once, so that they share a command.
async fn store_ages(context: &Context<'_>, job: Job) {
    let catalog = context.broker.catalog();
    let partitions = job.partitions(&catalog);
    if partitions.iter().any(|&it| context.stopwatches().should_store(&catalog, it)) {
        let aged = partitions.into_iter().map(|partition| aged(context, &catalog, partition));
        record(context, &catalog, aged.filter(|it| !it.tombstones.is_empty()).collect()).await;
    }
}

/// The partition's next revision, in which only its tombstones' ages have changed.
fn aged(context: &Context<'_>, catalog: &Catalog, partition: PartitionId) -> Prefix {
    let tombstones = context.stopwatches().tombstones(catalog, partition).0;
    Prefix { tombstones, ..catalog.history().next_prefix(partition) }
}

async fn record(context: &Context<'_>, catalog: &Catalog, prefixes: Vec<Prefix>) -> bool {
    let revisions = Vec::from_iter(prefixes.iter().map(|it| (it.partition, it.revision)));
    let Some(command) = catalog.record_prefixes(prefixes) else { return false };
    let is_recorded = context.broker.has_the_bucket()
        && matches!(context.broker.propose(command).await, Some(Ok(_)));
    // If they waited for the next turn, a partition that is compacted on every turn would hardly age.
    for (partition, revision) in revisions.into_iter().filter(|_| is_recorded) {
        context.stopwatches().watch(catalog, partition, revision);
    }
    is_recorded
}

struct Run<'a> {
    context: &'a Context<'a>,
    catalog: &'a Catalog,
    now: Timestamp,
    /// What the keys of those in `cleaned` have left, since they stay until all are read back.
    memory_bytes: usize,
    /// Those that share an object have no table yet.
    cleaned: Vec<(Prefix, Check)>,
    uploaded: Vec<ObjectKey>,
    /// Each of those has lost its tombstones below this.
    expired_below: BTreeMap<PartitionId, Offset>,
    /// No prefix may grow past this.
    spared_from: BTreeMap<PartitionId, Offset>,
    aside: &'a mut SetAside,
}

/// It ends the job.
type Failure = (PartitionId, Trouble);

impl<'a> Run<'a> {
    /// Says whether to begin again, because a partition has failed after it was written beside the others.
    async fn compact(mut self, job: Job, ending: &mut Ending) -> Result<ControlFlow<()>, Failure> {
        let Self { context, catalog, now, .. } = self;
        // The one object of the small prefixes.
        let mut shared = None;
        let (began, mut partitions) = (Instant::now(), job.partitions(catalog));
        let has_done_enough = |run: &Self| !run.cleaned.is_empty() && began.elapsed() > USUAL_ROUND;
        partitions.sort_by_key(|&it| catalog.history().prefix(it).map(|it| it.written_at));
        let standings = Backlogs::default().standings(context, catalog, &partitions, now).await;
        for (partition, standing) in &standings {
            let spared_from = standing.as_ref().map_or(Some(Offset(0)), |it| it.spared_from);
            self.spared_from.extend(spared_from.map(|offset| (*partition, offset)));
        }
        for (partition, standing) in standings {
            if has_done_enough(&self) {
                break;
            }
            let is_due = match standing {
                Ok(standing) => standing.is_due,
                Err(why) => self.set_aside(partition, why.into(), ending).await.map(|()| true)?,
            };
            if is_due {
                self.clean_what_it_can(partition, false, &mut shared, ending).await?;
            }
        }
        let cleaned = Vec::from_iter(self.cleaned.iter().map(|(it, _)| it.partition));
        let Some(&first) = cleaned.first() else { return Ok(ControlFlow::Break(())) };
        let object_of = |it: &PartitionId| catalog.history().prefix(*it).and_then(Prefix::name);
        let replaced = Vec::from_iter(cleaned.iter().filter_map(object_of));
        partitions.retain(|it| {
            !cleaned.contains(it) && object_of(it).is_some_and(|it| replaced.contains(&it))
        });
        for neighbour in partitions {
            // Those that are left behind are due for that reason.
            if has_done_enough(&self) {
                break;
            }
            self.clean_what_it_can(neighbour, true, &mut shared, ending).await?;
        }

        self.finish_uploads(shared).await.map_err(|trouble| (first, trouble))?;
        let (mut checked, wanted) = (Vec::new(), self.cleaned.len());
        let finding = find(context.bucket, context.broker, std::mem::take(&mut self.uploaded));
        let (outcomes, found) = join(self.check(), finding).await;
        for (prefix, outcome) in outcomes {
            match outcome {
                Ok(outcome) => checked.push((prefix, outcome)),
                Err(why) if context.is_outdated(catalog, prefix.partition) => {
                    return Err((prefix.partition, why));
                }
                Err(why) => self.set_aside(prefix.partition, why, ending).await?,
            }
        }
        if checked.len() < wanted {
            return Ok(ControlFlow::Continue(()));
        }
        if !found.map_err(|it| (first, it))? || !context.broker.gets_archived(catalog).await {
            return Ok(ControlFlow::Break(()));
        }
        let (mut prefixes, outcomes): (Vec<_>, Vec<_>) = checked.into_iter().unzip();
        for (prefix, outcome) in prefixes.iter_mut().zip(&outcomes) {
            let mut tombstones = context.stopwatches().tombstones(catalog, prefix.partition);
            tombstones.advance(self.expired_below[&prefix.partition], outcome.new_tombstones_below);
            prefix.tombstones = tombstones.0;
            if catalog.cluster_version().notes_growth_of_prefixes() {
                let old = catalog.history().prefix(prefix.partition);
                let clean = old.map_or(0, |it| it.counted(outcome.clean_bytes_read));
                prefix.grown_bytes =
                    prefix.bytes().saturating_sub(clean + outcome.dirty_bytes_read);
            }
        }
        if record(context, catalog, prefixes).await {
            ending.made_progress = true;
            let mut stats = context.stats();
            stats.rounds += outcomes.len() as u64;
            stats.removed_records +=
                outcomes.iter().map(|it| it.records_read - it.records_kept).sum::<u64>();
        }
        Ok(ControlFlow::Break(()))
    }

    /// A bucket that fails would fail every partition, and so ends the job instead.
    async fn set_aside(
        &mut self,
        partition: PartitionId,
        trouble: Trouble,
        ending: &mut Ending,
    ) -> Result<(), Failure> {
        if trouble.is::<BucketError>()
            || matches!(trouble.downcast_ref(), Some(ReadFailure::Bucket(..)))
        {
            return Err((partition, trouble));
        }
        let explained = self.context.explain(self.catalog, partition, trouble).await;
        // Work that was only overtaken needs a newer catalog. A revision without progress would outdate a rival's.
        let failures = explained.as_ref().map_or(2, |_| self.aside.failures(partition).min(1) + 1);
        if explained.is_none() {
            self.aside.written.remove(&partition);
        }
        self.aside.failures.insert(partition, failures);
        ending.trouble = explained.or(ending.trouble.take());
        Ok(())
    }

    async fn clean_what_it_can(
        &mut self,
        partition: PartitionId,
        must_move: bool,
        shared: &mut Option<Writer<'a>>,
        ending: &mut Ending,
    ) -> Result<(), Failure> {
        while self.aside.failures(partition) < 2
            && let Err(trouble) = self.clean(partition, must_move, shared).await
        {
            self.set_aside(partition, trouble, ending).await?;
        }
        Ok(())
    }

    /// Unless it `must_move` to a new object, a prefix that would stay the same is left alone.
    async fn clean(
        &mut self,
        partition: PartitionId,
        must_move: bool,
        shared: &mut Option<Writer<'a>>,
    ) -> Result<(), Trouble> {
        let mut prefix = self.catalog.history().next_prefix(partition);
        let must_move = must_move || self.catalog.history().is_left_behind(&prefix);
        let round = self.round(&prefix);
        let (filter, surveyed) = self.survey(&prefix, round).await?;
        let has_released = prefix.base() < round.start.min(prefix.end);
        let grows = filter.end() > round.dirty_from.max(round.start);
        if !(must_move || has_released || grows || round.expired_below > Offset(0)) {
            return Ok(());
        }
        let end = filter.end();
        prefix.neighbours = 0;
        let check;
        (prefix.table, check) =
            self.rewrite(&prefix, round.start, filter, surveyed, shared).await?;
        self.memory_bytes = self.memory_bytes.saturating_sub(check.memory_bytes());
        self.expired_below.insert(partition, round.expired_below);
        self.cleaned.push((Prefix { end, written_at: self.now, ..prefix }, check));
        Ok(())
    }

    /// If the topic is no longer compacted, the round only drops what has been released.
    fn round(&self, old: &Prefix) -> Round {
        let Self { catalog, now, memory_bytes, .. } = *self;
        let policy = policy_of(catalog, old.partition);
        let sealed_end = catalog.history().sealed_end(old.partition);
        let tombstones = self.context.stopwatches().tombstones(catalog, old.partition);
        let expired = policy.map(|it| tombstones.expired_below(&it));
        let grows = policy.is_some() && self.aside.failures(old.partition) == 0;
        let spared_from = self.spared_from.get(&old.partition).copied().unwrap_or(sealed_end);
        Round {
            start: catalog.start(old.partition).unwrap_or_default().min(sealed_end),
            dirty_from: old.end,
            limit: if grows { spared_from.min(sealed_end).max(old.end) } else { old.end },
            expired_below: expired.unwrap_or_default(),
            policy: policy.unwrap_or_default(),
            now,
            memory_bytes: memory_bytes - memory_bytes / SHARE_FOR_EXTENTS,
            secret: self.context.draw(),
        }
    }

    /// Also returns the first of the extents that it has read.
    async fn survey(&self, old: &Prefix, round: Round) -> Result<(Filter, Vec<Read>), Trouble> {
        let (partition, old_bytes, began) = (old.partition, old.bytes(), Instant::now());
        let from = round.dirty_from.max(round.start);
        // The markers of the last transactions may lie beyond the limit.
        let sealed_end = self.catalog.history().sealed_end(partition);
        let dirty = from..if from < round.limit { sealed_end } else { round.limit };
        let mut reader = self.reader(partition, dirty).with_aborts();
        let (mut survey, mut kept, mut bytes) = (Survey::new(round), Vec::new(), 0);
        let stable_end = || stable_end(self.context.bucket, self.catalog, partition);
        while let Some(mut read) = reader.next().await? {
            let (Extent { end, arrival, .. }, aborts) =
                (read.extent, std::mem::take(&mut read.aborts));
            let is_done = survey.read(&read.batches, arrival, aborts)?.is_break();
            bytes += read.batches.len() + size_of::<Read>();
            if bytes <= self.memory_bytes / SHARE_FOR_EXTENTS {
                kept.push(read);
            }
            if began.elapsed() > USUAL_SURVEY && bytes as u64 > old_bytes {
                survey.close();
            }
            if is_done {
                break;
            }
            if survey.is_waiting() && self.catalog.past_holes(partition, end) > end {
                survey.pass(stable_end().await?);
            }
        }
        // A checkpoint can be large, and only a restore leaves a marker out where there is no hole.
        if survey.is_stuck() && self.catalog.generation() > Generation(0) {
            survey.pass(stable_end().await?);
        }
        Ok((survey.finish(), kept))
    }

    async fn rewrite(
        &mut self,
        old: &Prefix,
        start: Offset,
        mut filter: Filter,
        surveyed: Vec<Read>,
        shared: &mut Option<Writer<'a>>,
    ) -> Result<(Table, Check), Trouble> {
        let (context, partition) = (self.context, old.partition);
        let name = PrefixName {
            cluster: self.catalog.cluster(),
            generation: self.catalog.generation(),
            partition,
            revision: old.revision,
            attempt: Attempt(u64::from_le_bytes(context.draw())),
        };
        let rest = surveyed.last().map_or(old.end.max(start), |last| last.extent.end)..filter.end();
        let (mut compacted, mut rest) =
            (self.reader(partition, start..old.end), self.reader(partition, rest));
        let mut reached = start;
        let (mut surveyed, mut own) = (surveyed.into_iter(), Writer::new(context, name));
        while let Some(Read { extent, batches, .. }) =
            match compacted.next().await?.or_else(|| surveyed.next()) {
                None => rest.next().await?,
                next => next,
            }
        {
            check_follows(
                self.catalog,
                std::mem::replace(&mut reached, extent.end),
                Some(&extent),
            )?;
            for full in filter.clean(&batches, extent.arrival)? {
                self.aside.written.insert(partition);
                own.push(partition, full?);
                own.put_if_full().await?;
            }
        }
        let (last, check) = filter.finish()?;
        self.aside.written.insert(partition);
        let is_small =
            matches!(&last[..], [only] if only.batches.len() as u64 <= context.config.shared_bytes);
        let writer = match own.is_empty() && is_small {
            true => shared.get_or_insert_with(|| Writer::new(context, name)),
            false => &mut own,
        };
        last.into_iter().for_each(|extent| writer.push(partition, extent));
        Ok((own.finish_one(&mut self.uploaded).await?, check))
    }

    async fn finish_uploads(&mut self, shared: Option<Writer<'a>>) -> Result<(), Trouble> {
        if let Some(shared) = shared {
            let shared = shared.finish(&mut self.uploaded).await?;
            for (prefix, _) in self.cleaned.iter_mut().filter(|(it, _)| it.name().is_none()) {
                let own = Table::new(
                    shared.objects().to_vec(),
                    shared.extents_of(prefix.partition).collect(),
                );
                prefix.table = own.ok_or(MALFORMED)?;
                prefix.neighbours = shared.extents().count() as u32 - 1;
            }
        }
        Ok(())
    }

    async fn check(&mut self) -> Vec<(Prefix, Result<Outcome, Trouble>)> {
        let mut history = History::clone(self.catalog.history());
        let mut entered = Vec::new();
        for (prefix, check) in std::mem::take(&mut self.cleaned) {
            entered.push((history.compact(vec![prefix.clone()]).map(|()| check), prefix));
        }
        let (run, history) = (&*self, &history);
        let checks = entered.into_iter().map(|(check, prefix)| async move {
            let outcome = async { run.read_back(history, &prefix, check?).await }.await;
            (prefix, outcome)
        });
        join_all(Vec::from_iter(checks)).await
    }

    async fn read_back(
        &self,
        history: &History,
        prefix: &Prefix,
        mut check: Check,
    ) -> Result<Outcome, Trouble> {
        let offsets = self.catalog.start(prefix.partition).unwrap_or_default()..prefix.end;
        let mut reader =
            Reader::new(self.context, (self.catalog, history), prefix.partition, offsets);
        while let Some(Read { batches, .. }) = reader.next().await? {
            check.read(&batches)?;
        }
        Ok(check.finish()?)
    }

    fn reader(&self, partition: PartitionId, offsets: Range<Offset>) -> Reader<'a> {
        Reader::new(self.context, (self.catalog, self.catalog.history()), partition, offsets)
    }
}
