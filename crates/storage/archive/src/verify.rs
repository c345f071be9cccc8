//! Audits a bucket with no broker, and changes nothing in it.
//!
//! It reads what a restore would read: the archive, and then every object that the archive names.
//! Under a running cluster, it forgives what the cluster has let go of meanwhile.

use serde::Serialize;
use weir_bucket::{Audit, Bucket, Judge, Listing, ObjectStatus, audit};
use weir_catalog::{ArchiveError, ArchiveSegmentNumber, Catalog};
use weir_index::{ObjectKey, ReadFailure};
use weir_types::{ClusterId, Generation};

use crate::replay::read_catalog;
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
    /// What has been read and checked.
    pub objects: u64,
    pub extents: u64,
    pub records: u64,
    /// Of the objects.
    pub bytes: u64,
    /// Of the records' batches, as a fetch returns them.
    pub batch_bytes: u64,
    /// Objects that can never be data. They do no harm, and a running cluster deletes them.
    pub orphans: u64,
    pub orphan_bytes: u64,
    pub orphan_keys: Vec<String>,
    /// Objects that are not data yet, but that a running cluster may still record.
    pub pending: u64,
    /// What is wrong, each in a sentence that names the object or partition.
    pub problems: Vec<String>,
    pub unnamed_problems: u64,
}

impl Report {
    /// Whether a restore would find every sealed record.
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

    fn count(&mut self, audit: &Audit) {
        self.objects = audit.objects;
        self.extents = audit.extents;
        self.records = audit.records;
        self.bytes = audit.bytes;
        self.batch_bytes = audit.batch_bytes;
    }
}

/// Calls `progress` with the report so far, every so often.
pub async fn verify(bucket: &dyn Bucket, mut progress: impl FnMut(&Report) + Send) -> Report {
    let mut report = Report::default();
    let catalog = match read_archive(Archive(bucket), &mut report).await {
        Ok(catalog) => catalog,
        Err(error) => {
            report.note(error);
            return report;
        }
    };
    report.cluster = Some(catalog.cluster());
    report.generation = catalog.generation();
    report.topics = catalog.topics().count();
    report.partitions = catalog.topics().map(|topic| topic.shards.len()).sum();
    progress(&report);

    let starts = |partition| catalog.start(partition);
    let past_holes = |partition, offset| catalog.past_holes(partition, offset);
    let mut audited = audit(bucket, catalog.history(), &starts, &past_holes, &mut |so_far| {
        report.count(so_far);
        progress(&report);
    })
    .await;
    report.count(&audited);
    if !audited.problems.is_empty()
        && let Ok((later, _)) = read_catalog(Archive(bucket)).await
    {
        let starts = |partition| later.start(partition);
        let past_holes = |partition, offset| later.past_holes(partition, offset);
        audited.excuse_deletions(later.history(), &starts, &past_holes);
    }
    audited.problems.iter().for_each(|problem| report.note(problem));

    if let Err(error) = find_orphans(bucket, &catalog, &mut report, &mut progress).await {
        report.note(error);
    }
    report
}

async fn read_archive(archive: Archive<'_>, report: &mut Report) -> Result<Catalog, ArchiveError> {
    let (catalog, damage) = read_catalog(archive).await?;
    damage.iter().for_each(|error| report.note(error));
    // A replay may start after these, but neither is ever pruned, and the generation before is
    // fenced by the second.
    for segment in [ArchiveSegmentNumber::FIRST, catalog.archive_end().claim] {
        if let Err(error) = archive.existing_segment(segment).await {
            report.note(error);
        }
    }
    Ok(catalog)
}

async fn find_orphans(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    report: &mut Report,
    progress: &mut impl FnMut(&Report),
) -> Result<(), ArchiveError> {
    let mut judge = Judge::new(bucket, catalog.history(), catalog.cluster(), catalog.generation());
    let mut listing = Listing::new(bucket, None);
    loop {
        for listed in listing.next().await? {
            let Some(key) = ObjectKey::parse(&listed.key).filter(|key| !catalog.is_seed(key))
            else {
                continue;
            };
            match judge.status(&key, catalog.shard_incarnation(key.range.shard)).await {
                Ok(ObjectStatus::Named | ObjectStatus::Foreign) => {}
                Ok(ObjectStatus::Pending) => report.pending += 1,
                Ok(ObjectStatus::Orphan) => {
                    report.orphans += 1;
                    report.orphan_bytes += listed.size;
                    if report.orphan_keys.len() < MAX_NAMED {
                        report.orphan_keys.push(listed.key.clone());
                    }
                }
                // The audit has read every index object that is needed. Any other may be gone
                // already, since a sweep deletes first and tells the catalog afterwards.
                Err(ReadFailure::Missing(_)) => {}
                Err(failure) => report.note(failure),
            }
        }
        progress(report);
        if listing.position().is_none() {
            return Ok(());
        }
    }
}
