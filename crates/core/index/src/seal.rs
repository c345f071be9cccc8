//! The [`Upload`] that a leader asks for, and the [`Seal`] that comes of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_types::{LogDigest, LogIndex, Term, Timestamp};

use crate::{Attempt, BucketError, Extent, Kind, Layout, ObjectRef, RangeName, Table};

/// An uploaded range, for the catalog to record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    pub range: RangeName,
    /// Of the range's last entry.
    pub last_term: Term,
    /// Of the log through that entry, if the shard kept one by then.
    pub log_digest: Option<LogDigest>,
    pub checkpoint: ObjectRef,
    /// If that is a delta, the checkpoint of the range before.
    pub base: Option<ObjectRef>,
    /// The batches up to here are past their retry window.
    pub retries_after: Option<LogIndex>,
    /// All that the shard had acknowledged by this time is in this range or an earlier one. Only
    /// the leader that proposed the cut knows it.
    pub cut_at: Option<Timestamp>,
    pub table: Arc<Table>,
}

impl Seal {
    /// Sorted by partition and offset.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.table.extents()
    }

    /// The data objects.
    pub fn objects(&self) -> &[ObjectRef] {
        self.table.objects()
    }
}

/// One attempt at one range. After an error it can be run again, and goes on where it was.
#[derive(Clone, Debug)]
pub struct Upload {
    pub range: RangeName,
    pub last_term: Term,
    pub log_digest: Option<LogDigest>,
    pub retries_after: Option<LogIndex>,
    /// The checkpoint on which its own may be a delta, and the shard's uptime there, in seconds.
    pub base: Option<(ObjectRef, u32)>,
    pub attempt: Attempt,
    /// Whether its layout is [`Layout::shared`].
    pub shares_objects: bool,
    /// Its place in the broker's queue of uploads, which it gets at its first run and then keeps.
    pub rank: Option<u64>,
    /// What its first run made of the range. Later runs send the same bytes, though the cluster
    /// version may have risen, and do not compress them again.
    pub layout: Option<Layout>,
    pub progress: Progress,
    /// The seal whose objects it puts back, if the catalog has recorded one that the bucket lacks.
    pub recorded: Option<Seal>,
}

impl Upload {
    pub fn new(range: RangeName, last_term: Term, attempt: Attempt) -> Self {
        let (log_digest, retries_after, base, rank, layout, progress, recorded) =
            Default::default();
        Self {
            range,
            last_term,
            log_digest,
            retries_after,
            base,
            attempt,
            shares_objects: false,
            rank,
            layout,
            progress,
            recorded,
        }
    }
}

/// So many bytes are to leave evenly, over so long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    pub bytes: u64,
    pub over: Duration,
}

/// What an upload's runs have learned about its objects.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// An object is absent until a PUT of it has ended in some other way than a refusal.
    pub fates: BTreeMap<Kind, Fate>,
    /// Puts PUTs and listings in order.
    pub ticks: u64,
    pub last_listing: Option<UploadListing>,
    /// The size of the largest object whose PUT has failed, in a way that its size could explain.
    pub largest_failed: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub enum Fate {
    /// Its PUT got no answer, at this tick.
    UnknownSince(u64),
    Landed(ObjectRef),
}

/// Which of an upload's keys the bucket had, when it was asked at the tick `began`.
#[derive(Clone, Debug)]
pub struct UploadListing {
    pub began: u64,
    pub keys: Result<BTreeSet<String>, BucketError>,
}
