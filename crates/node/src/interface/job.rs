//! Slow work that a node hands out, so that no acknowledgement waits behind it.
//!
//! A driver runs each job wherever it likes, and brings back the result as an event.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::Catalog;
use weir_log::{Entry, LogReader, ReadError};
use weir_records::encoding::Undecodable;
use weir_records::{LogId, LogIndex, Position, Term};
use weir_replica::ReadId;
use weir_shard::{Checkpoint, Contents, ReadBack, Shard, Slab, SlabOrder};
use weir_tier::{
    Attempt, Bucket, BucketError, FinishedRun, Layout, ObjectRef, Pace, RangeName, ReadFailure,
    Seal,
};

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
    TouchSlab { log: LogId, term: Term, order: SlabOrder },
    EncodeCheckpoint { log: LogId, checkpoint: Checkpoint },
    EncodeCatalog { at: Position, catalog: Arc<Catalog> },
}

pub(crate) enum Transfer {
    Upload {
        term: Term,
        name: RangeName,
        attempt: Attempt,
        runs: Vec<FinishedRun>,
        age: Option<Duration>,
        checkpoint: Checkpoint,
        pace: Pace,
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
    SeedDownloaded(Result<Bytes, ReadFailure>),
    /// Of use only to the lead of this term, which may have ended meanwhile.
    ForLead(Term, ForLead),
}

/// A range is named by its cut, `to`.
pub(crate) enum ForLead {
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
                Done(log, Finished::ForLead(term, ForLead::ReadBack { to, contents }))
            }
            Work::TouchSlab { log, term, order } => {
                Done(log, Finished::ForLead(term, ForLead::Slab(order.fill())))
            }
            Work::EncodeCheckpoint { log, checkpoint } => {
                // It keeps its bytes, for the upload and the truncation that will want them.
                checkpoint.bytes();
                Done(log, Finished::CheckpointEncoded)
            }
            Work::EncodeCatalog { at, catalog } => {
                Done(LogId::Catalog, Finished::CatalogEncoded(at, catalog.encode()))
            }
        }
    }
}

impl BucketJob {
    pub async fn run(self, bucket: &dyn Bucket) -> Done {
        match self.0 {
            Transfer::Upload { term, name, attempt, runs, age, checkpoint, pace } => {
                let (bucket, layout) = (&pace.govern(bucket), Layout::new(runs, age));
                let seal =
                    weir_tier::upload(bucket, name, attempt, layout, checkpoint.bytes()).await;
                let log = LogId::Shard(name.shard, name.incarnation);
                Done(log, Finished::ForLead(term, ForLead::Uploaded { to: name.to, seal }))
            }
            Transfer::DownloadSeed { log, checkpoint } => {
                let sealed = weir_tier::download_checkpoint(bucket, &checkpoint).await;
                let unreadable = |why| ReadFailure::Unreadable(checkpoint.key, why);
                let state =
                    sealed.and_then(|s| Shard::first_checkpoint_after(&s).map_err(unreadable));
                Done(log, Finished::SeedDownloaded(state))
            }
        }
    }
}
