//! Names a replica's uploads, hands them out as jobs, and has those that failed go on.
//!
//! An upload's *owner* is a leader, a drain or a revival. It decides which range goes up and when, and
//! what becomes of the seal.
//!
//! Invariant (I6): no two uploads share their keys. One that failed keeps them for its owner's next
//! run, so that what has landed counts. One that puts a recorded seal's objects back takes their keys,
//! and writes only the very same bytes.

use std::collections::BTreeMap;

use weir_index::{Attempt, BucketError, Fate, Progress, RangeName, Seal, Upload};
use weir_machine::duties::Duty;
use weir_machine::interface::job::{BucketJob, UploadContents, UploadOwner, Uploaded};
use weir_shard::Uptime;
use weir_types::{Incarnation, LogDigest, LogIndex, Moment, Position, ShardId};

use crate::turn::Turn;

/// After so many runs in which nothing landed, an upload begins again under other keys.
const FRUITLESS_RUNS: u32 = 3;

pub(crate) struct Uploader {
    shard: ShardId,
    incarnation: Incarnation,
    /// How many it has named.
    attempts: u64,
    /// Those that have yet to succeed, by owner and by the end of the range.
    unfinished: BTreeMap<(UploadOwner, LogIndex), Unfinished>,
}

/// The part of the log that an upload holds.
#[derive(Default)]
pub(crate) struct LogSpan {
    pub from: LogIndex,
    pub to: Position,
    pub log_digest: Option<LogDigest>,
    pub retries_after: Option<LogIndex>,
    /// The ledger's time at `from`, if its checkpoint may be a delta on the one there.
    pub changes_since: Option<Uptime>,
    /// Its recorded seal, if the bucket lacks that one's objects.
    pub recorded: Option<Seal>,
}

#[derive(Default)]
struct Unfinished {
    /// As the last run left it, if it can go on. A run that is under way has taken it.
    upload: Option<Upload>,
    stall: Stall,
    /// The size of its largest PUT that has failed.
    failed_put: Option<u64>,
}

impl Uploader {
    pub fn new(shard: ShardId, incarnation: Incarnation) -> Self {
        Self { shard, incarnation, attempts: 0, unfinished: BTreeMap::new() }
    }

    /// Starts one run. After a failure the owner calls it again, with the same records and checkpoint.
    pub fn start(
        &mut self,
        turn: &mut Turn,
        owner: UploadOwner,
        span: LogSpan,
        contents: UploadContents,
    ) {
        assert!(
            turn.view.own.fitness.may(Duty::Seal).is_ok(),
            "I13: the others could not read this upload"
        );
        let mut unfinished = self.unfinished.remove(&(owner, span.to.index)).unwrap_or_default();
        let range = RangeName {
            cluster: turn.catalog.cluster(),
            generation: turn.catalog.generation(),
            shard: self.shard,
            incarnation: self.incarnation,
            from: span.from,
            to: span.to.index,
        };
        let earlier =
            unfinished.upload.take().filter(|it| it.range == range && it.recorded.is_none());
        let upload = match (earlier, span.recorded) {
            (_, Some(seal)) => Upload {
                base: seal.base.zip(span.changes_since.map(|it| it.0)),
                recorded: Some(seal.clone()),
                ..Upload::new(seal.range, span.to.term, seal.checkpoint.key.attempt)
            },
            (Some(stuck), None) if unfinished.stall.gives_up(&stuck.progress) => {
                let attempt = self.next_attempt(turn, owner);
                Upload { attempt, progress: Progress::default(), ..stuck }
            }
            (Some(failed), None) => failed,
            (None, None) => Upload {
                log_digest: span.log_digest,
                shares_objects: turn.catalog.cluster_version().has_wide_sealing(),
                retries_after: span.retries_after,
                base: turn.catalog.history().base_for(range).zip(span.changes_since.map(|it| it.0)),
                ..Upload::new(range, span.to.term, self.next_attempt(turn, owner))
            },
        };
        self.unfinished.insert((owner, range.to), unfinished);
        turn.out.transfer(BucketJob::Upload { owner, upload: Box::new(upload), contents });
    }

    /// Takes a run's result, and gives the part of it that is for the owner.
    pub fn finished(
        &mut self,
        Uploaded { owner, upload, seal }: Uploaded,
    ) -> Result<Seal, BucketError> {
        let key = (owner, upload.range.to);
        match (&seal, self.unfinished.get_mut(&key)) {
            (Err(error), Some(unfinished)) => {
                unfinished.failed_put = upload.progress.largest_failed;
                // If one of its keys holds something else, only new keys can succeed.
                unfinished.upload = (*error != BucketError::AlreadyExists).then_some(upload);
            }
            _ => drop(self.unfinished.remove(&key)),
        }
        seal
    }

    /// The size of the largest PUT that has failed in an upload which this owner is still trying.
    pub fn failed_put(&self, owner: UploadOwner, sealed: LogIndex) -> Option<u64> {
        let tried = self.unfinished.iter().filter(|&(&(by, to), _)| by == owner && to > sealed);
        tried.filter_map(|(_, it)| it.failed_put).max()
    }

    /// The owner will not go on with its uploads of the log up to here, whose bytes are freed.
    pub fn forget_through(&mut self, owner: UploadOwner, through: LogIndex) {
        self.unfinished.retain(|&(by, to), _| by != owner || to > through);
    }

    pub fn forget(&mut self, owner: UploadOwner) {
        self.unfinished.retain(|&(by, _), _| by != owner);
    }

    fn next_attempt(&mut self, turn: &Turn, owner: UploadOwner) -> Attempt {
        self.attempts += 1;
        match owner {
            UploadOwner::Leader(term) => Attempt::of_leader(term, self.attempts),
            UploadOwner::Drain(_) | UploadOwner::Revival => {
                Attempt::of_replica(turn.config.boot_id, turn.now - Moment::START, self.attempts)
            }
        }
    }
}

/// Tells an upload that is stuck on some key from one that only waits for the bucket.
#[derive(Default)]
struct Stall {
    landed: usize,
    fruitless_runs: u32,
    /// Each doubles the patience, since what had landed is sent again, and the bucket may just be slow.
    fresh_starts: u32,
}

impl Stall {
    /// Counts a run that has failed. True if the upload is to begin again.
    fn gives_up(&mut self, progress: &Progress) -> bool {
        let landed = progress.fates.values().filter(|it| matches!(it, Fate::Landed(_))).count();
        // A listing is made only for a PUT that got no answer, and shows that the bucket is there.
        let is_listed = progress.last_listing.as_ref().is_some_and(|it| it.keys.is_ok());
        let is_fruitless = is_listed && landed == self.landed && landed < progress.fates.len();
        self.fruitless_runs = if is_fruitless { self.fruitless_runs + 1 } else { 0 };
        self.landed = landed;
        let gives_up = self.fruitless_runs >= FRUITLESS_RUNS << self.fresh_starts;
        if gives_up {
            *self = Self { fresh_starts: self.fresh_starts + 1, ..Self::default() };
        }
        gives_up
    }
}
