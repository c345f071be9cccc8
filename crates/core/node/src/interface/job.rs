//! Slow work that a node hands out, so that no acknowledgement waits behind it.
//!
//! A driver runs each job wherever it likes, and brings back the result as an event.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{
    Bucket, BucketError, FinishedRun, Layout, ObjectRef, Pace, RangeName, ReadFailure, Seal, Upload,
};
use weir_raft::ReadId;
use weir_shard::{Checkpoint, Contents, ReadBack, Salvage, Salvaged, Shard, Slab, SlabOrder};
use weir_types::format::Undecodable;
use weir_types::{BootId, BrokerId, LogId, LogIndex, Position, Term, Timestamp};
use weir_wal::{CleanStop, Entry, LogReader, ReadError, Scrubbed};

use crate::Proofs;
use crate::bucket_check::jobs::{CheckJob, Checked};
use crate::shard_replica::lost_checkpoint::Source;

use crate::catalog_copy::decoding;

const READ_BACK_STEP: usize = 4 << 20;

/// Work that blocks its thread.
pub struct BlockingJob(pub(crate) Work);

/// Work that waits for the bucket.
pub struct BucketJob(pub(crate) Transfer);

/// The result of either kind of job.
pub struct Done(pub(crate) LogId, pub(crate) Finished);

pub(crate) enum Work {
    Entries { log: LogId, id: ReadId, from: LogIndex, through: LogIndex, max_bytes: usize },
    ReadBack { log: LogId, term: Term, range: ReadBack },
    Salvage { log: LogId, range: Salvage },
    Scrub { log: LogId, from: LogIndex, bytes: usize },
    TouchSlab { log: LogId, term: Term, order: SlabOrder },
    EncodeCheckpoint { log: LogId, checkpoint: Checkpoint },
    EncodeCatalog { at: Position, catalog: Arc<Catalog> },
    DecodeCatalog { at: Position, state: Bytes },
    Free(Bytes),
}

pub(crate) enum Transfer {
    Upload {
        term: Term,
        upload: Upload,
        runs: Vec<FinishedRun>,
        age: Option<Duration>,
        since_cut: Option<Duration>,
        checkpoint: Checkpoint,
        pace: Pace,
    },
    UploadSalvaged {
        upload: Upload,
        runs: Vec<FinishedRun>,
        checkpoint: Checkpoint,
    },
    ReviveCatalog {
        survivor: Box<Catalog>,
        up: BTreeSet<BrokerId>,
        by: BootId,
    },
    Check(CheckJob),
    ClaimCleanStop {
        proofs: Proofs,
        stop: CleanStop,
        boot_id: BootId,
    },
    /// In place of one that is damaged.
    DownloadCheckpoint {
        log: LogId,
        checkpoint: ObjectRef,
        source: Source,
    },
    DownloadSeed {
        log: LogId,
        checkpoint: ObjectRef,
    },
}

pub(crate) enum Finished {
    Entries(ReadId, Result<Vec<Entry>, ReadError>),
    CheckpointEncoded,
    CatalogEncoded(Position, Bytes),
    CatalogDecoded(Position, Box<Catalog>),
    Freed,
    CleanStopClaimed(Result<bool, BucketError>),
    Scrubbed(Scrubbed),
    CheckpointDownloaded(Source, Result<Bytes, ReadFailure>),
    SeedDownloaded(Result<Bytes, ReadFailure>),
    Checked(Checked),
    /// Of use only to the lead of this term, which may have ended meanwhile.
    ForLeader(Term, ForLeader),
    ForRevival(ForRevival),
}

pub(crate) enum ForRevival {
    Read(Result<Salvaged, ReadBackError>),
    Uploaded(Result<Seal, BucketError>),
    Catalog(Result<Box<Catalog>, ArchiveError>),
}

/// A range is named by its cut, `to`.
pub(crate) enum ForLeader {
    ReadBack { to: LogIndex, contents: Result<Contents, ReadBackError> },
    Slab(Slab),
    Uploaded { to: LogIndex, seal: Result<Seal, BucketError> },
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadBackError {
    #[error(transparent)]
    Log(#[from] ReadError),
    #[error(transparent)]
    Entry(#[from] Undecodable),
}

impl BlockingJob {
    pub fn run(self, reader: &LogReader) -> Done {
        match self.0 {
            Work::Entries { log, id, from, through, max_bytes } => {
                Done(log, Finished::Entries(id, reader.read(log, from, through, max_bytes)))
            }
            Work::ReadBack { log, term, range } => {
                let to = range.to;
                let contents = range.run(|from| Ok(reader.read(log, from, to, READ_BACK_STEP)?));
                Done(log, Finished::ForLeader(term, ForLeader::ReadBack { to, contents }))
            }
            Work::Salvage { log, range } => {
                let through = range.through;
                let range = range.run(|from| read_up_to_damage(reader, log, from, through));
                Done(log, Finished::ForRevival(ForRevival::Read(range)))
            }
            Work::Scrub { log, from, bytes } => {
                Done(log, Finished::Scrubbed(reader.scrub(log, from, bytes)))
            }
            Work::TouchSlab { log, term, order } => {
                Done(log, Finished::ForLeader(term, ForLeader::Slab(order.fill())))
            }
            Work::EncodeCheckpoint { log, checkpoint } => {
                // It keeps its bytes, for the upload and the truncation that will want them.
                checkpoint.bytes();
                Done(log, Finished::CheckpointEncoded)
            }
            Work::DecodeCatalog { at, state } => {
                Done(LogId::Catalog, Finished::CatalogDecoded(at, decoding::decode(&state)))
            }
            Work::Free(bytes) => {
                drop(bytes);
                Done(LogId::Catalog, Finished::Freed)
            }
            Work::EncodeCatalog { at, catalog } => {
                Done(LogId::Catalog, Finished::CatalogEncoded(at, catalog.encode()))
            }
        }
    }
}

/// No entries if the first is damaged. A read of several may fail for the sake of a later one.
fn read_up_to_damage(
    reader: &LogReader,
    log: LogId,
    from: LogIndex,
    through: LogIndex,
) -> Result<Vec<Entry>, ReadBackError> {
    let entries = reader.read(log, from, through, READ_BACK_STEP);
    match entries.or_else(|_| reader.read(log, from, from, READ_BACK_STEP)) {
        Err(ReadError::Damaged { .. }) => Ok(Vec::new()),
        entries => Ok(entries?),
    }
}

impl BucketJob {
    pub fn is_upload(&self) -> bool {
        matches!(self.0, Transfer::Upload { .. } | Transfer::UploadSalvaged { .. })
    }

    /// `wall` is the time at which the node handed the job out.
    pub async fn run(self, bucket: &dyn Bucket, wall: Timestamp) -> Done {
        match self.0 {
            Transfer::Upload { term, upload, runs, age, since_cut, checkpoint, pace } => {
                let (bucket, layout) = (&pace.govern(bucket), Layout::new(runs, age));
                let mut seal = upload.run(bucket, layout, checkpoint.bytes()).await;
                if let Ok(seal) = &mut seal {
                    seal.cut_at = since_cut.map(|time| wall - time);
                }
                let RangeName { shard, incarnation, to, .. } = upload.range;
                let uploaded = Finished::ForLeader(term, ForLeader::Uploaded { to, seal });
                Done(LogId::Shard(shard, incarnation), uploaded)
            }
            Transfer::UploadSalvaged { upload, runs, checkpoint } => {
                let (layout, checkpoint) = (Layout::new(runs, None), checkpoint.bytes());
                let seal = upload.run(bucket, layout, checkpoint).await;
                let log = LogId::Shard(upload.range.shard, upload.range.incarnation);
                Done(log, Finished::ForRevival(ForRevival::Uploaded(seal)))
            }
            Transfer::ReviveCatalog { survivor, up, by } => {
                let revived = weir_catalog::revive(bucket, &survivor, up, by).await.map(Box::new);
                Done(LogId::Catalog, Finished::ForRevival(ForRevival::Catalog(revived)))
            }
            Transfer::Check(job) => {
                Done(LogId::Catalog, Finished::Checked(job.run(bucket, wall).await))
            }
            Transfer::ClaimCleanStop { proofs, stop, boot_id } => {
                let claimed = proofs.claim(bucket, stop, boot_id).await;
                Done(LogId::Catalog, Finished::CleanStopClaimed(claimed))
            }
            Transfer::DownloadSeed { log, checkpoint } => {
                Done(log, Finished::SeedDownloaded(download_seed(bucket, &checkpoint).await))
            }
            Transfer::DownloadCheckpoint { log, checkpoint, source } => {
                let state = if source.is_seed {
                    download_seed(bucket, &checkpoint).await
                } else {
                    weir_index::download_checkpoint(bucket, &checkpoint).await
                };
                Done(log, Finished::CheckpointDownloaded(source, state))
            }
        }
    }
}

/// The state that an incarnation starts with, made from its predecessor's last checkpoint.
async fn download_seed(bucket: &dyn Bucket, checkpoint: &ObjectRef) -> Result<Bytes, ReadFailure> {
    let sealed = weir_index::download_checkpoint(bucket, checkpoint).await?;
    Shard::first_checkpoint_after(&sealed)
        .map_err(|why| ReadFailure::Unreadable(checkpoint.key, why))
}
