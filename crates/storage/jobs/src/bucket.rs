//! Runs the jobs that wait for the bucket.
//!
//! All that one broker's uploads share is here: the window that they queue for, and the handles by
//! which the node can hurry or abandon them. The node holds neither, and learns only what a job returns.

use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::Instant;
use weir_archive::revive;
use weir_bucket::{Bucket, Pacer, UploadWindow, download_checkpoint, find_upload, run_upload};
use weir_index::{BucketError, Layout, ObjectRef, ReadFailure, Seal, Upload};
use weir_node::job::{
    BucketJob, Done, Finished, ForRevival, ForTail, UploadContents, UploadOwner, Uploaded,
};
use weir_shard::{Disaster, Shard, Uptime, delta_of};
use weir_types::format::Undecodable;
use weir_types::{LogId, ShardId, Timestamp};

use crate::bucket_check;
use crate::clean_stop::claim_proof;

/// A process has one.
#[derive(Default)]
pub struct BucketJobs {
    window: UploadWindow,
    uploads: Mutex<Vec<UploadHandle>>,
}

struct UploadHandle {
    shard: ShardId,
    pacer: Option<Pacer>,
    /// Closed once the upload has ended.
    abandon: oneshot::Sender<()>,
}

/// A job that may now be run on any task.
pub struct AdmittedJob {
    job: BucketJob,
    window: UploadWindow,
    pacer: Option<Pacer>,
    abandoned: oneshot::Receiver<()>,
}

impl BucketJobs {
    /// Call it in the outbox's order, so that the oldest upload goes first, and none is hurried or
    /// abandoned before it has begun. `None` if the job is done already, and has no result.
    pub fn admit(&self, mut job: BucketJob) -> Option<AdmittedJob> {
        let mut uploads = self.uploads.lock().unwrap_or_else(PoisonError::into_inner);
        uploads.retain(|it| !it.abandon.is_closed());
        let (mut pacer, (abandon, abandoned)) = (None, oneshot::channel());
        match &mut job {
            BucketJob::HurryUploads(shard, within) => {
                let of_shard = uploads.iter().filter(|it| it.shard == *shard);
                of_shard.flat_map(|it| &it.pacer).for_each(|it| it.hurry(*within));
                return None;
            }
            BucketJob::AbandonUploads(shard) => {
                for upload in uploads.extract_if(.., |it| it.shard == *shard) {
                    let _ = upload.abandon.send(());
                }
                return None;
            }
            // No leader hurries or abandons it.
            BucketJob::Upload { owner: UploadOwner::Revival, upload, .. } => {
                self.window.enqueue(upload)
            }
            BucketJob::Upload { upload, contents, .. } => {
                self.window.enqueue(upload);
                pacer = contents.pace.map(Pacer::new);
                uploads.push(UploadHandle {
                    shard: upload.range.shard,
                    pacer: pacer.clone(),
                    abandon,
                });
            }
            _ => {}
        }
        Some(AdmittedJob { job, window: self.window.clone(), pacer, abandoned })
    }
}

impl AdmittedJob {
    pub fn is_upload(&self) -> bool {
        self.job.is_upload()
    }

    /// `wall` is no later than the beginning of the turn that handed the job out.
    pub async fn run(self, bucket: &dyn Bucket, wall: Timestamp) -> Done {
        let Self { job, window, pacer, abandoned } = self;
        match job {
            BucketJob::Upload { owner, mut upload, contents } => {
                let UploadContents { runs, checkpoint, filling, since_cut, .. } = contents;
                let recorded = upload.recorded.as_ref().map(|seal| seal.table.clone());
                let shares_objects = upload.shares_objects;
                let lay_out = || match recorded {
                    Some(table) => Layout::like(runs.to_vec(), &table).packed(),
                    None if shares_objects => Layout::shared(runs.to_vec(), filling).packed(),
                    None => Layout::new(runs.to_vec(), filling).packed(),
                };
                let mut seal = tokio::select! {
                    biased;
                    Ok(()) = abandoned => Err(BucketError::Unavailable("abandoned".into())),
                    seal = send(bucket, &window, pacer, &mut upload, lay_out, checkpoint) => seal,
                };
                if let Ok(seal) = &mut seal {
                    seal.cut_at = since_cut.map(|time| wall - time);
                }
                Done(
                    log_of(&upload),
                    Finished::Uploaded(Box::new(Uploaded { owner, upload: *upload, seal })),
                )
            }
            BucketJob::HurryUploads(..) | BucketJob::AbandonUploads(_) => {
                unreachable!("it is done when it is admitted")
            }
            BucketJob::FindUploads { log, owner, seals } => {
                let missing = first_missing(bucket, seals).await;
                Done(log, Finished::ForTail(owner, ForTail::MissingUpload(missing)))
            }
            BucketJob::ReviveCatalog { survivor, uncertain, up, by } => {
                let revived = async {
                    let mut revived = revive(bucket, &survivor, up, by).await?;
                    weir_archive::repeat_uncertain(bucket, &survivor, uncertain, &mut revived)
                        .await?;
                    Ok(Box::new(revived))
                };
                let revived = revived.await;
                Done(LogId::Catalog, Finished::ForRevival(ForRevival::Catalog(revived)))
            }
            BucketJob::ReadArchivedCatalog => {
                let archived = weir_archive::archived_catalog(bucket).await.map(Box::new);
                Done(LogId::Catalog, Finished::ForRevival(ForRevival::Archived(archived)))
            }
            BucketJob::Check(job) => {
                Done(LogId::Catalog, Finished::Checked(bucket_check::run(job, bucket, wall).await))
            }
            BucketJob::ReadArchiveEnd(catalog) => {
                let newest = weir_archive::newest_segment_beyond(bucket, &catalog).await;
                Done(LogId::Catalog, Finished::ArchiveEnd(newest.map(|it| it.map(Box::new))))
            }
            BucketJob::ReadSealedEnds => {
                let archived = weir_archive::archived_catalog(bucket).await.map(Box::new);
                Done(LogId::Catalog, Finished::SealedEnds(archived))
            }
            BucketJob::ClaimCleanStop { proofs, stop, boot_id } => {
                let claimed = claim_proof(bucket, &proofs, stop, boot_id).await;
                Done(LogId::Catalog, Finished::CleanStopClaimed(claimed))
            }
            BucketJob::DownloadSeed { log, checkpoint, disaster } => Done(
                log,
                Finished::SeedDownloaded(download_seed(bucket, &checkpoint, &disaster).await),
            ),
            BucketJob::DownloadCheckpoint { log, checkpoint, source, disaster } => {
                let state = if source.is_seed {
                    download_seed(bucket, &checkpoint, &disaster).await
                } else {
                    download_to_go_on_from(bucket, &checkpoint).await
                };
                Done(log, Finished::CheckpointDownloaded(source, state))
            }
        }
    }
}

async fn send(
    bucket: &dyn Bucket,
    window: &UploadWindow,
    pacer: Option<Pacer>,
    upload: &mut Upload,
    lay_out: impl FnOnce() -> Layout,
    checkpoint: Bytes,
) -> Result<Seal, BucketError> {
    let began = Instant::now();
    let layout = upload.layout.take().unwrap_or_else(|| off_the_runtime(lay_out));
    // Every run comes to the same bytes.
    let delta =
        upload.base.and_then(|(_, since)| off_the_runtime(|| delta_of(&checkpoint, Uptime(since))));
    upload.base = upload.base.filter(|_| delta.is_some());
    let checkpoint = delta.unwrap_or(checkpoint);
    let paced = pacer.as_ref().map(|pacer| {
        pacer.after_packing(began.elapsed(), layout.stored_bytes());
        pacer.govern(bucket)
    });
    let bucket = paced.as_ref().map_or(bucket, |paced| paced);
    let seal = run_upload(bucket, window, upload, layout.clone(), checkpoint).await;
    upload.layout = seal.is_err().then_some(layout);
    seal
}

async fn first_missing(bucket: &dyn Bucket, seals: Vec<Seal>) -> Option<Box<Seal>> {
    for seal in seals {
        if let Err((_, error)) = find_upload(bucket, &seal).await {
            return (error == BucketError::NotFound).then(|| seal.into());
        }
    }
    None
}

/// Packing a range can take a second, which the other jobs must not wait for. The simulator's
/// runtime has no other thread, and no time passes in it meanwhile.
fn off_the_runtime<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => block_in_place(work),
        _ => work(),
    }
}

fn log_of(upload: &Upload) -> LogId {
    LogId::Shard(upload.range.shard, upload.range.incarnation)
}

/// A replica drops its log for this. One from before cluster version 6 may be a fork's, and no digest would tell.
async fn download_to_go_on_from(
    bucket: &dyn Bucket,
    checkpoint: &ObjectRef,
) -> Result<Bytes, ReadFailure> {
    let state = download_checkpoint(bucket, checkpoint).await?;
    match weir_shard::is_too_old(&state, &[]) {
        true => Err(ReadFailure::Unreadable(checkpoint.key, Undecodable::TooOld)),
        false => Ok(state),
    }
}

/// The state that an incarnation starts with, made from its predecessor's last checkpoint.
async fn download_seed(
    bucket: &dyn Bucket,
    checkpoint: &ObjectRef,
    disaster: &Disaster,
) -> Result<Bytes, ReadFailure> {
    let sealed = download_checkpoint(bucket, checkpoint).await?;
    Shard::first_checkpoint_after(&sealed, disaster)
        .map_err(|why| ReadFailure::Unreadable(checkpoint.key, why))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};
    use weir_bucket::MemoryBucket;
    use weir_index::{Attempt, Chunk, FinishedRun, Pace, RangeName};
    use weir_types::*;

    use super::*;

    /// Of an upload of shard 1 that is to take 8 s, if this job follows it after 1 s.
    async fn seconds_to_upload(then: BucketJob) -> u64 {
        let range = RangeName {
            cluster: ClusterId(1),
            generation: Generation(0),
            shard: ShardId(1),
            incarnation: Incarnation(0),
            from: LogIndex(0),
            to: LogIndex(9),
        };
        let batch =
            BatchBuilder::default().record(Timestamp(0), &sample::noise(1, 4 << 20)).build();
        let (bytes, partition) = (batch.bytes().to_vec().into(), PartitionId::new(TopicId(0), 0));
        let chunk = Chunk {
            bytes,
            base: Offset(0),
            end: Offset(1),
            max_timestamp: Timestamp(0),
            arrival: None,
        };
        let contents = UploadContents {
            runs: std::sync::Arc::new(vec![FinishedRun {
                partition,
                retention_class: Default::default(),
                chunks: vec![chunk],
                aborted: Vec::new(),
            }]),
            filling: None,
            since_cut: None,
            checkpoint: Bytes::new(),
            pace: Some(Pace { bytes: 4 << 20, over: Duration::from_secs(8) }),
        };
        let upload = Box::new(Upload::new(range, Term(1), Attempt(1)));
        let upload = BucketJob::Upload { owner: UploadOwner::Leader(Term(1)), upload, contents };
        let (jobs, bucket, began) = (BucketJobs::default(), MemoryBucket::new(1), Instant::now());
        let upload = jobs.admit(upload).unwrap().run(&bucket, Timestamp(0));
        let follow = async {
            sleep(Duration::from_secs(1)).await;
            assert!(jobs.admit(then).is_none());
        };
        tokio::join!(upload, follow);
        began.elapsed().as_secs_f64().round() as u64
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_keeps_its_pace_until_its_own_shard_hurries_or_abandons_it() {
        for job in
            [|shard| BucketJob::HurryUploads(shard, Duration::ZERO), BucketJob::AbandonUploads]
        {
            assert_eq!(seconds_to_upload(job(ShardId(2))).await, 8);
            assert_eq!(seconds_to_upload(job(ShardId(1))).await, 1);
        }
    }
}
