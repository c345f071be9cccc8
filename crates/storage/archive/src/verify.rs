//! Audits a bucket with no broker, and changes nothing in it.
//!
//! It reads what a restore would read: the archive, and then the objects that the archive names.
//! Under a running cluster, it forgives what the cluster has let go of meanwhile.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use weir_bucket::{
    Audit, Bucket, Checked, Counts, Findings, Judge, Listing, ObjectStatus, Problem, Scope,
    is_needed,
};
use weir_catalog::{ArchiveError, ArchiveSegmentNumber, Catalog, Era};
use weir_index::{ObjectKey, ReadFailure};
use weir_types::{ClusterId, Generation, Offset, PartitionId};

use crate::replay::{PARALLEL_READS, read_catalog};
use crate::stand_ins::check_no_checkpoint_is_too_old;
use crate::store::Archive;

/// Beyond this many, problems and orphans are counted and not named.
const MAX_NAMED: usize = 1000;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// `None` if the archive could not be read.
    pub cluster: Option<ClusterId>,
    pub generation: Generation,
    pub topics: usize,
    pub partitions: usize,
    /// Those that can still be brought back. Their records are checked, and counted, too.
    pub deleted_topics: usize,
    /// What was found sound.
    #[serde(flatten)]
    pub counts: Counts,
    /// They are looked for only when everything is read.
    #[serde(flatten)]
    pub strays: Option<Strays>,
    /// Records that a restore from a copy did not find. Readers step over their offsets.
    pub skipped: Vec<Skipped>,
    /// Nothing could stand in for the newest snapshot. A restore still finds every record, so it is no problem.
    pub lacks_its_spare: bool,
    /// What is wrong, each in a sentence that names the object or partition.
    pub problems: Vec<String>,
    pub unnamed_problems: u64,
    /// The bucket failed, or there were too many problems. So not everything was looked at.
    pub is_cut_short: bool,
}

/// Offsets whose records a restore from a copy did not find.
#[derive(Clone, Debug, Serialize)]
pub struct Skipped {
    pub topic: String,
    pub partition: u32,
    pub first_offset: u64,
    pub last_offset: u64,
}

impl Skipped {
    pub fn all(catalog: &Catalog) -> Vec<Self> {
        catalog.skipped_records().map(|(id, offsets)| Self::of(catalog, id, offsets)).collect()
    }

    pub(crate) fn of(catalog: &Catalog, id: PartitionId, offsets: Range<Offset>) -> Self {
        Self {
            topic: catalog.stored_topic(id.topic).expect("it has that partition").name.to_string(),
            partition: id.index,
            first_offset: offsets.start.0,
            last_offset: offsets.end.0 - 1,
        }
    }
}

impl fmt::Display for Skipped {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { topic, partition, first_offset, last_offset } = self;
        write!(
            out,
            "partition {partition} of {topic} skips offsets {first_offset} to {last_offset}"
        )?;
        write!(out, ", which a copy of the bucket lacked")
    }
}

/// The objects that the archive does not name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Strays {
    /// Objects that can never be data. They do no harm, and a running cluster deletes them.
    pub orphans: u64,
    pub orphan_bytes: u64,
    pub orphan_keys: Vec<String>,
    /// Objects that are not data yet, but that a running cluster may still record.
    pub pending: u64,
}

/// What to check, and how far that has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    scope: Scope,
    /// For the scope, once there is a catalog to look them up in.
    topics: Vec<String>,
    cluster: Option<ClusterId>,
    /// A restore begins another, perhaps from other objects under the same keys.
    #[serde(default)]
    generation: Generation,
    checked: Checked,
    /// While the bucket is being listed for those: its position, and what was found before that.
    strays: Option<(String, Strays)>,
}

/// Others may watch it while it runs.
pub struct Verification {
    plan: Mutex<Plan>,
    round: Mutex<Option<Arc<Round>>>,
    parallel: usize,
}

/// An audit against one reading of the archive.
pub struct Round {
    catalog: Catalog,
    audit: Audit,
}

pub enum Stage {
    ReadingTheArchive,
    /// With about how many bytes of batches there are in all.
    Checking(Counts, u64),
    LookingForOrphans,
}

/// Everything, with one worker.
pub async fn verify(bucket: &dyn Bucket) -> Report {
    let work = |round: Arc<Round>| async move { round.work(bucket).await };
    Verification::new(Plan::default(), 4).run(bucket, work).await
}

impl Plan {
    pub fn new(scope: Scope, topics: Vec<String>) -> Self {
        Self { scope, topics, ..Self::default() }
    }
}

impl Verification {
    /// `parallel` is how many data objects may be downloaded at once.
    pub fn new(plan: Plan, parallel: usize) -> Self {
        Self { plan: plan.into(), round: Mutex::default(), parallel }
    }

    /// `work` is to call [`Round::work`], as many times at once as it likes.
    pub async fn run<Work: Future<Output = ()>>(
        &self,
        bucket: &dyn Bucket,
        work: impl Fn(Arc<Round>) -> Work,
    ) -> Report {
        loop {
            let mut report = Report::default();
            let round = match self.begin_round(bucket, &mut report).await {
                Ok(round) => round,
                Err(problem) => {
                    report.note(problem);
                    return report;
                }
            };
            work(round.clone()).await;
            let findings = round.finish(bucket).await;
            lock(&self.plan).checked = round.audit.saved();
            // Retention or erasure has overtaken it. A newer catalog will not ask for what is gone.
            if findings.is_cut_short && findings.problems.is_empty() {
                continue;
            }
            (report.counts, report.is_cut_short) = (findings.checked.counts, findings.is_cut_short);
            findings.problems.iter().for_each(|problem| report.note(problem));
            if lock(&self.plan).scope.is_everything()
                && !report.is_cut_short
                && let Err(error) = self.find_strays(bucket, &round.catalog, &mut report).await
            {
                report.note(error);
            }
            return report;
        }
    }

    pub fn stage(&self) -> Stage {
        let progress = lock(&self.round).as_ref().map(|round| round.audit.progress());
        match progress {
            None => Stage::ReadingTheArchive,
            Some(_) if lock(&self.plan).strays.is_some() => Stage::LookingForOrphans,
            Some((counts, expected_bytes)) => Stage::Checking(counts, expected_bytes),
        }
    }

    /// What another verification can go on from.
    pub fn saved(&self) -> Plan {
        let mut plan = lock(&self.plan).clone();
        if let Some(round) = &*lock(&self.round) {
            plan.checked = round.audit.saved();
        }
        plan
    }

    async fn begin_round(
        &self,
        bucket: &dyn Bucket,
        report: &mut Report,
    ) -> Result<Arc<Round>, String> {
        let catalog = read_archive(bucket, report).await.map_err(|it| it.to_string())?;
        check_no_checkpoint_is_too_old(bucket, &catalog).await.map_err(|it| it.to_string())?;
        report.cluster = Some(catalog.cluster());
        report.generation = catalog.generation();
        report.topics = catalog.topics().count();
        report.partitions = catalog.topics().map(|topic| topic.shards.len()).sum();
        report.deleted_topics = catalog.deleted_topics().count();
        report.skipped = Skipped::all(&catalog);

        let audit = {
            let plan = &mut *lock(&self.plan);
            if *plan.cluster.get_or_insert(catalog.cluster()) != catalog.cluster() {
                return Err("the saved progress is of another cluster; name another file".into());
            }
            if plan.generation != catalog.generation() {
                plan.generation = catalog.generation();
                (plan.checked, plan.strays) = Default::default();
            }
            let id = |name| {
                let unknown = || format!("the archive has no topic {name}; see `weir topic list`");
                catalog.topic(name).map(|topic| topic.id).ok_or_else(unknown)
            };
            let named = plan.topics.iter().map(|it| id(it)).collect::<Result<_, _>>()?;
            if plan.scope.topics != named {
                // What was checked was another topic of that name.
                (plan.scope.topics, plan.checked) = (named, Default::default());
            }
            if !plan.topics.is_empty() {
                let named = || catalog.topics().filter(|it| plan.scope.topics.contains(&it.id));
                (report.topics, report.deleted_topics) = (named().count(), 0);
                report.partitions = named().map(|topic| topic.shards.len()).sum();
            }
            Audit::new(plan.scope.clone(), plan.checked.clone(), self.parallel)
        };
        audit
            .plan(bucket, catalog.history(), &|partition| catalog.uncompacted_start(partition))
            .await;
        Ok(lock(&self.round).insert(Arc::new(Round { catalog, audit })).clone())
    }

    async fn find_strays(
        &self,
        bucket: &dyn Bucket,
        catalog: &Catalog,
        report: &mut Report,
    ) -> Result<(), ArchiveError> {
        let (position, strays) = lock(&self.plan).strays.clone().unzip();
        let (mut listing, mut strays) =
            (Listing::new(bucket, position), strays.unwrap_or_default());
        let mut judge =
            Judge::new(bucket, catalog.history(), catalog.cluster(), catalog.generation());
        loop {
            for listed in listing.next().await? {
                let Some(key) = ObjectKey::parse(&listed.key).filter(|key| !catalog.is_seed(key))
                else {
                    continue;
                };
                match judge.status(&key, catalog.shard_incarnation(key.range.shard)).await {
                    Ok(ObjectStatus::Named | ObjectStatus::Foreign) => {}
                    Ok(ObjectStatus::Pending | ObjectStatus::Replaces(_)) => strays.pending += 1,
                    Ok(ObjectStatus::Orphan) => {
                        strays.orphans += 1;
                        strays.orphan_bytes += listed.size;
                        if strays.orphan_keys.len() < MAX_NAMED {
                            strays.orphan_keys.push(listed.key.clone());
                        }
                    }
                    // The audit has read every index object that is needed. Any other may be gone
                    // already, since a sweep deletes first and tells the catalog afterwards.
                    Err(ReadFailure::Missing(_)) => {}
                    Err(failure) => report.note(failure),
                }
            }
            lock(&self.plan).strays = listing.position().map(|at| (at.clone(), strays.clone()));
            if listing.position().is_none() {
                report.strays = Some(strays);
                return Ok(());
            }
        }
    }
}

impl Round {
    /// Returns once nothing is left to take.
    pub async fn work(&self, bucket: &dyn Bucket) {
        self.audit.work(bucket, &|partition| self.catalog.uncompacted_start(partition)).await;
    }

    async fn finish(&self, bucket: &dyn Bucket) -> Findings {
        let catalog = &self.catalog;
        let starts = |partition| catalog.uncompacted_start(partition);
        let past_holes = |partition, offset| catalog.past_holes(partition, offset);
        let mut findings = self.audit.finish(catalog.history(), &starts, &past_holes);
        if !findings.problems.is_empty()
            && let Ok((later, _)) = read_catalog(Archive::of(bucket, catalog.founding())).await
        {
            let starts = |partition| later.uncompacted_start(partition);
            let past_holes = |partition, offset| later.past_holes(partition, offset);
            findings.excuse_deletions(later.history(), &starts, &past_holes);
            if self.is_overtaken_by_erasure(bucket, &later, &findings).await {
                (findings.problems, findings.is_cut_short) = (Vec::new(), true);
            }
        }
        findings
    }

    /// Whether a missing object has been replaced, so that its records must be looked for in another.
    async fn is_overtaken_by_erasure(
        &self,
        bucket: &dyn Bucket,
        later: &Catalog,
        findings: &Findings,
    ) -> bool {
        let starts = |partition| later.uncompacted_start(partition);
        for problem in &findings.problems {
            let Problem::Unreadable(ReadFailure::Missing(key)) = problem else { continue };
            let [then, now] = [&self.catalog, later]
                .map(|it| it.history().erasure(key.range.shard).last_replacing);
            if then != now
                && key.prefix_name().is_none()
                && is_needed(bucket, later.history(), &starts, key).await != Ok(true)
            {
                return true;
            }
        }
        false
    }
}

impl Report {
    /// Whether a restore would find every sealed record, as far as was checked.
    pub fn is_sound(&self) -> bool {
        self.problems.is_empty()
    }

    fn note(&mut self, problem: impl ToString) {
        let problem = problem.to_string();
        if self.problems.len() >= MAX_NAMED {
            self.unnamed_problems += 1;
        } else if !self.problems.contains(&problem) {
            self.problems.push(problem);
        }
    }
}

async fn read_archive(bucket: &dyn Bucket, report: &mut Report) -> Result<Catalog, ArchiveError> {
    let archive = Archive::find(bucket).await?;
    let (catalog, damage) = read_catalog(archive).await?;
    damage.iter().for_each(|error| report.note(error));
    // A replay may start after these, but neither is ever pruned, and the generation before is
    // fenced by the second.
    for segment in [ArchiveSegmentNumber::FIRST, catalog.archive_end().claim] {
        if let Err(error) = archive.existing_segment(segment).await {
            report.note(error);
        }
    }
    for error in check_the_spare(archive).await? {
        match error {
            // It may have been pruned while this copy of the bucket was made.
            ArchiveError::Missing { .. } => report.lacks_its_spare = true,
            _ => report.note(error),
        }
    }
    Ok(catalog)
}

/// What is wrong with what a restore would read if the newest snapshot were damaged.
async fn check_the_spare(archive: Archive<'_>) -> Result<Vec<ArchiveError>, ArchiveError> {
    let snapshots = archive.snapshots().await?;
    let (older, newest) = match snapshots[..] {
        [] => return Ok(Vec::new()),
        [newest] => (None, newest),
        [.., older, newest] => (Some(older), newest),
    };
    let first = older.unwrap_or(ArchiveSegmentNumber::FIRST.next());
    // A restore from a copy has given up the era before.
    if Era::of_segment(first) != Era::of_segment(newest) {
        return Ok(Vec::new());
    }
    let mut reads = stream::iter(first.0..newest.0)
        .map(|number| archive.existing_segment(ArchiveSegmentNumber(number)))
        .buffered(PARALLEL_READS);
    let mut errors = Vec::new();
    while let Some(read) = reads.next().await {
        let Err(error) = read else { continue };
        let is_missing = matches!(error, ArchiveError::Missing { .. });
        errors.push(error);
        if !is_missing {
            break;
        }
    }
    drop(reads);
    if let Some(older) = older {
        errors.extend(archive.snapshot(older).await.err());
    }
    errors.retain(|it| !matches!(it, ArchiveError::TooOld(_)));
    // A running cluster prunes them only after it has written a newer snapshot.
    if !errors.is_empty() && archive.snapshots().await?.last() != Some(&newest) {
        errors.retain(|it| !matches!(it, ArchiveError::Missing { .. }));
    }
    Ok(errors)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
