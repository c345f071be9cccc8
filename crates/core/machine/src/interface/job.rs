//! Slow work that a node hands out, so that no acknowledgement waits behind it.
//!
//! A job is plain data. A driver has `weir-jobs` run it wherever it likes, and brings back the
//! result as an event.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::{ArchiveError, ArchiveSegment, Catalog, Command, Outcome, Rejection};
use weir_group::{AssignmentJob, ChangeId, GroupChange, Targets};
use weir_index::{BucketError, Filling, FinishedRun, ObjectRef, Pace, ReadFailure, Seal, Upload};
use weir_log::{CleanStop, Entry, ReadError, Scrubbed};
use weir_raft::ReadId;
use weir_shard::{
    CheckpointRebuild, Contents, Disaster, LedgerCopy, ReadBack, Salvage, Salvaged, Slab, SlabOrder,
};
use weir_types::format::Undecodable;
use weir_types::{BootId, BrokerId, LogDigest, LogId, LogIndex, Moment, Position, ShardId, Term};

use crate::Proofs;
pub use crate::interface::bucket_check::CheckJob;
pub use crate::interface::bucket_check::Checked;
pub use crate::interface::bucket_check::Marker;
pub use crate::interface::bucket_check::Question;
pub use crate::interface::bucket_check::SegmentEnd;
use crate::interface::message::{Forwarded, Proposal, ProposalId};

/// The result of either kind of job, and the log that it was for.
pub struct Done(pub LogId, pub Finished);

/// Work that blocks its thread.
pub enum BlockingJob {
    Entries {
        log: LogId,
        id: ReadId,
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    },
    ReadBack {
        log: LogId,
        owner: TailOwner,
        range: ReadBack,
    },
    Salvage {
        log: LogId,
        range: Salvage,
    },
    /// The catalog's entries that its survivor does not know to be committed, up to any damage.
    ReadUncertain {
        after: LogIndex,
        through: LogIndex,
    },
    Scrub {
        log: LogId,
        from: LogIndex,
        bytes: usize,
    },
    TouchSlab {
        log: LogId,
        owner: TailOwner,
        order: SlabOrder,
    },
    /// For a follower that will soon apply them.
    Inflate {
        log: LogId,
        entries: Vec<Entry>,
    },
    EncodeCheckpoint {
        log: LogId,
        at: Position,
        ledger: LedgerCopy,
    },
    DecodeCheckpoint {
        log: LogId,
        at: Position,
        state: Bytes,
    },
    RebuildCheckpoint {
        log: LogId,
        at: Position,
        rebuild: CheckpointRebuild,
    },
    /// Carries the log's digest on from `after` to `at`, past damaged data.
    Digest {
        log: LogId,
        digest: LogDigest,
        after: LogIndex,
        at: Position,
    },
    EncodeCatalog {
        at: Position,
        catalog: Arc<Catalog>,
    },
    DecodeCatalog {
        at: Position,
        state: Bytes,
    },
    EncodeProposal(Box<Proposal>),
    ReadProposal(Forwarded),
    ApplyCommand {
        catalog: Arc<Catalog>,
        entry: Entry,
    },
    /// Works out a consumer group's targets.
    Assign {
        log: LogId,
        term: Term,
        job: AssignmentJob,
        catalog: Arc<Catalog>,
    },
    EncodeGroupChange {
        log: LogId,
        term: Term,
        id: ChangeId,
        change: GroupChange,
    },
    /// Drops something large, which takes milliseconds.
    Free(Box<dyn Send>),
}

/// Work that waits for the bucket.
pub enum BucketJob {
    Upload {
        owner: UploadOwner,
        upload: Box<Upload>,
        contents: UploadContents,
    },
    /// The pace of each upload of the shard is to end within this time. It has no result.
    HurryUploads(ShardId, Duration),
    /// Makes the shard's uploads fail at once. It has no result of its own.
    AbandonUploads(ShardId),
    /// Looks for the objects of seals that wait for the archive.
    FindUploads {
        log: LogId,
        owner: TailOwner,
        seals: Vec<Seal>,
    },
    ReviveCatalog {
        survivor: Box<Catalog>,
        /// The commands in its log that follow, and may have been committed.
        uncertain: Vec<weir_catalog::Command>,
        up: BTreeSet<BrokerId>,
        by: BootId,
    },
    /// For a revival on a broker that has no catalog.
    ReadArchivedCatalog,
    Check(CheckJob),
    /// The archive's newest segment, unless this catalog knows it to be archived.
    ReadArchiveEnd(Arc<Catalog>),
    /// The archive's catalog, for a broker whose own lags behind it.
    ReadSealedEnds,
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
        disaster: Disaster,
    },
    DownloadSeed {
        log: LogId,
        checkpoint: ObjectRef,
        disaster: Disaster,
    },
}

impl BucketJob {
    pub fn is_upload(&self) -> bool {
        matches!(self, Self::Upload { .. })
    }
}

pub enum Finished {
    Entries(ReadId, Result<Vec<Entry>, ReadError>),
    CheckpointEncoded(Position, Bytes),
    CheckpointDecoded(Position, Box<weir_shard::Shard>),
    CheckpointRebuilt(Position, Result<Bytes, ReadBackError>),
    Digested(Position, Option<LogDigest>),
    CatalogEncoded(Position, Bytes),
    CatalogDecoded(Position, Box<Catalog>),
    ProposalEncoded(ProposalId, Bytes),
    /// `None` if it cannot be decoded.
    ProposalRead(Box<(Forwarded, Option<Command>)>),
    CommandApplied(Box<AppliedCommand>),
    /// For the shard's leader of this term.
    ForGroups(Term, ForGroups),
    Freed,
    CleanStopClaimed(Result<bool, BucketError>),
    Scrubbed(Scrubbed),
    CheckpointDownloaded(Source, Result<Bytes, ReadFailure>),
    SeedDownloaded(Result<Bytes, ReadFailure>),
    Checked(Checked),
    ArchiveEnd(Result<Option<Box<ArchiveSegment>>, ArchiveError>),
    SealedEnds(Result<Box<Catalog>, ArchiveError>),
    /// Of use only to that owner, which may have ended meanwhile.
    ForTail(TailOwner, ForTail),
    ForRevival(ForRevival),
    Uploaded(Box<Uploaded>),
}

pub struct AppliedCommand {
    pub at: Position,
    pub before: Arc<Catalog>,
    pub after: Catalog,
    pub result: CommandResult,
}

/// What came of a proposal in the catalog's log.
pub struct CommandResult {
    pub id: ProposalId,
    pub is_client_write: bool,
    pub outcome: Result<Outcome, Rejection>,
}

impl CommandResult {
    pub fn of_applying(entry: &Entry, catalog: &mut Catalog) -> Self {
        let Proposal { id, command } = weir_types::format::decode(&entry.data)
            .unwrap_or_else(|error| panic!("catalog entry {} is {error}", entry.position.index));
        Self { id, is_client_write: command.is_client_write(), outcome: catalog.apply(command) }
    }
}

pub enum ForGroups {
    Assigned(Targets),
    Encoded(ChangeId, Bytes),
}

pub enum ForRevival {
    Read(Box<Result<Salvaged, ReadBackError>>),
    Uncertain(Result<Vec<Entry>, ReadBackError>),
    Catalog(Result<Box<Catalog>, ArchiveError>),
    Archived(Result<Box<Catalog>, ArchiveError>),
}

#[derive(Clone, Copy, Debug)]
pub enum TailOwner {
    /// The shard leader of this term.
    Leader(Term),
    /// The drain that began then.
    Drain(Moment),
    Follower,
}

/// A range is named by its cut, `to`.
pub enum ForTail {
    ReadBack {
        to: LogIndex,
        contents: Result<Option<Contents>, ReadBackError>,
    },
    Slab(Slab),
    /// Without those that are malformed.
    Inflated(Vec<(Position, weir_shard::EntryRecords)>),
    /// The first seal whose objects the bucket is known to lack.
    MissingUpload(Option<Box<Seal>>),
}

/// Who has asked a replica for an upload, and gets its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadOwner {
    Leader(Term),
    /// The drain that began then.
    Drain(Moment),
    Revival,
}

/// A range's records and checkpoint, and what is known of their timing.
#[derive(Default)]
pub struct UploadContents {
    pub runs: Arc<Vec<FinishedRun>>,
    pub checkpoint: Bytes,
    pub filling: Option<Filling>,
    pub since_cut: Option<Duration>,
    pub pace: Option<Pace>,
}

pub struct Uploaded {
    pub owner: UploadOwner,
    /// As far as it has come. After an error, the next job goes on with it.
    pub upload: Upload,
    pub seal: Result<Seal, BucketError>,
}

#[derive(Debug, thiserror::Error)]
pub enum ReadBackError {
    #[error(transparent)]
    Log(#[from] ReadError),
    #[error(transparent)]
    Entry(#[from] Undecodable),
}

/// Which checkpoint it is.
#[derive(Clone, Copy)]
pub struct Source {
    pub at: Position,
    /// It is an earlier incarnation's, from which this one began.
    pub is_seed: bool,
}
