//! Runs the jobs that wait for the bucket.
//!
//! All that one broker's uploads share is here: the window that they queue for, and the pacers by
//! which the node can hurry them. The node holds neither, and learns only what a job returns.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use weir_archive::revive;
use weir_bucket::{Bucket, Pacer, UploadWindow, download_checkpoint, run_upload};
use weir_index::{Layout, ObjectRef, ReadFailure, Upload};
use weir_node::job::{BucketJob, Done, Finished, ForLeader, ForRevival, Uploaded};
use weir_shard::Shard;
use weir_types::{LogId, ShardId, Timestamp};

use crate::bucket_check;
use crate::clean_stop::claim_proof;

/// A process has one.
#[derive(Default)]
pub struct BucketJobs {
    window: UploadWindow,
    /// Of each shard's last upload that had a pace.
    pacers: Mutex<BTreeMap<ShardId, Pacer>>,
}

/// A job that may now be run on any task.
pub struct AdmittedJob {
    job: BucketJob,
    window: UploadWindow,
    pacer: Option<Pacer>,
}

impl BucketJobs {
    /// Call it in the outbox's order, so that the oldest upload goes first, and none is hurried
    /// before it has begun. `None` if the job is done already, and has no result.
    pub fn admit(&self, mut job: BucketJob) -> Option<AdmittedJob> {
        let pacers = || self.pacers.lock().unwrap_or_else(PoisonError::into_inner);
        let mut pacer = None;
        match &mut job {
            BucketJob::HurryUpload(shard) => {
                pacers().remove(shard)?.hurry();
                return None;
            }
            BucketJob::Upload { upload, pace, .. } => {
                self.window.enqueue(upload);
                pacer = pace.map(Pacer::new);
                pacers().extend(pacer.clone().map(|pacer| (upload.range.shard, pacer)));
            }
            BucketJob::UploadSalvaged { upload, .. } => self.window.enqueue(upload),
            _ => {}
        }
        Some(AdmittedJob { job, window: self.window.clone(), pacer })
    }
}

impl AdmittedJob {
    pub fn is_upload(&self) -> bool {
        self.job.is_upload()
    }

    /// `wall` is the time at which the node handed the job out.
    pub async fn run(self, bucket: &dyn Bucket, wall: Timestamp) -> Done {
        let Self { job, window, pacer } = self;
        match job {
            BucketJob::Upload { term, mut upload, runs, age, since_cut, checkpoint, pace: _ } => {
                let paced = pacer.as_ref().map(|pacer| pacer.govern(bucket));
                let bucket = paced.as_ref().map_or(bucket, |paced| paced);
                let (layout, checkpoint) = (Layout::new(runs, age), checkpoint.bytes());
                let mut seal = run_upload(bucket, &window, &mut upload, layout, checkpoint).await;
                if let Ok(seal) = &mut seal {
                    seal.cut_at = since_cut.map(|time| wall - time);
                }
                let (log, uploaded) = (log_of(&upload), Box::new(Uploaded { upload, seal }));
                Done(log, Finished::ForLeader(term, ForLeader::Uploaded(uploaded)))
            }
            BucketJob::UploadSalvaged { mut upload, runs, checkpoint } => {
                let (layout, checkpoint) = (Layout::new(runs, None), checkpoint.bytes());
                let seal = run_upload(bucket, &window, &mut upload, layout, checkpoint).await;
                let (log, uploaded) = (log_of(&upload), Box::new(Uploaded { upload, seal }));
                Done(log, Finished::ForRevival(ForRevival::Uploaded(uploaded)))
            }
            BucketJob::HurryUpload(_) => unreachable!("it is done when it is admitted"),
            BucketJob::ReviveCatalog { survivor, up, by } => {
                let revived = revive(bucket, &survivor, up, by).await.map(Box::new);
                Done(LogId::Catalog, Finished::ForRevival(ForRevival::Catalog(revived)))
            }
            BucketJob::Check(job) => {
                Done(LogId::Catalog, Finished::Checked(bucket_check::run(job, bucket, wall).await))
            }
            BucketJob::ClaimCleanStop { proofs, stop, boot_id } => {
                let claimed = claim_proof(bucket, &proofs, stop, boot_id).await;
                Done(LogId::Catalog, Finished::CleanStopClaimed(claimed))
            }
            BucketJob::DownloadSeed { log, checkpoint } => {
                Done(log, Finished::SeedDownloaded(download_seed(bucket, &checkpoint).await))
            }
            BucketJob::DownloadCheckpoint { log, checkpoint, source } => {
                let state = if source.is_seed {
                    download_seed(bucket, &checkpoint).await
                } else {
                    download_checkpoint(bucket, &checkpoint).await
                };
                Done(log, Finished::CheckpointDownloaded(source, state))
            }
        }
    }
}

fn log_of(upload: &Upload) -> LogId {
    LogId::Shard(upload.range.shard, upload.range.incarnation)
}

/// The state that an incarnation starts with, made from its predecessor's last checkpoint.
async fn download_seed(bucket: &dyn Bucket, checkpoint: &ObjectRef) -> Result<Bytes, ReadFailure> {
    let sealed = download_checkpoint(bucket, checkpoint).await?;
    Shard::first_checkpoint_after(&sealed)
        .map_err(|why| ReadFailure::Unreadable(checkpoint.key, why))
}
