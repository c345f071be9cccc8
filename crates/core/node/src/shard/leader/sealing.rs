//! Carries out what a shard's sealer decides: its cuts go to the log, its uploads to the bucket, and
//! its seals to the catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::{Catalog, Command as CatalogCommand};
use weir_index::{Attempt, BucketError, Fate, Progress, RangeName, Upload};
use weir_raft::Replica;
use weir_shard::{Range, Room, SealStep, Sealer, Shard, Tail};
use weir_types::{Incarnation, LogIndex, Moment, ShardId, Term};

use crate::interface::job::{BucketJob, Uploaded};
use crate::interface::shard_event::Purpose;
use crate::shard::turn::Turn;

/// After so many runs in which nothing landed, an upload begins again under other keys.
const FRUITLESS_RUNS: u32 = 3;

pub(crate) struct Sealing {
    pub sealer: Sealer,
    term: Term,
    /// How many uploads this term has begun.
    uploads: u64,
    /// Those that have failed and can go on, by the cut that ends the range.
    unfinished: BTreeMap<LogIndex, Upload>,
    /// Likewise, how their runs have gone.
    stalls: BTreeMap<LogIndex, Stall>,
    /// Why the last upload failed, and the cut that ends its range.
    failure: Option<(LogIndex, BucketError)>,
    /// The size of the largest PUT that has failed in each upload that has yet to succeed.
    failed_puts: BTreeMap<LogIndex, u64>,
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

impl Sealing {
    pub fn new(turn: &Turn, term: Term, shard: &Shard) -> Self {
        let sealer = Sealer::new(turn.now, turn.config.seal, shard);
        let (unfinished, stalls, failed_puts) = Default::default();
        Self { sealer, term, uploads: 0, unfinished, stalls, failure: None, failed_puts }
    }

    pub fn cut_if_due(
        &mut self,
        now: Moment,
        an_assignment_waits: bool,
        shard: &Shard,
        replica: &mut Replica,
    ) {
        self.sealer.has_time = replica.fullness() < Room::SLOW_FROM;
        self.sealer.keeps_log_short = replica.wants_a_short_log(self.sealer.short_range(shard));
        // No disk can give these records back, so this leader's memory has the only copy.
        if replica.damage_to_outlive().is_some_and(|index| index > shard.last_cut()) {
            self.sealer.cut_soon();
        }
        if replica.takes_proposals()
            && let Some(cut) =
                self.sealer.cut_if_due(now, shard, replica.quota_for_ranges(), an_assignment_waits)
            && replica.propose(cut.encode()).is_err()
        {
            self.sealer.cut_refused();
        }
    }

    pub fn upload_and_record(
        &mut self,
        turn: &mut Turn,
        id: ShardId,
        incarnation: Incarnation,
        shard: &Shard,
        tail: &mut Tail,
    ) {
        // The other brokers could not read what this one put into another bucket (I13).
        if !turn.view.own.is_bucket_confirmed {
            return;
        }
        let Some(oldest) = shard.unsealed().front() else { return };
        // A catalog that lags behind the shard's own assignment would hold up the next record.
        let recorded = turn.catalog.recorded_end(id).max(oldest.from);
        self.unfinished.retain(|&to, _| to > recorded);
        self.stalls.retain(|&to, _| to > recorded);
        self.failed_puts.retain(|&to, _| to > recorded);
        let class = |topic| turn.catalog.retention_class(topic);
        while let Some(step) = self.sealer.poll(turn.now, shard, tail, recorded, class) {
            match step {
                SealStep::Upload { range, runs, checkpoint, pace } => {
                    let to = range.to.index;
                    let name = range_name(turn.catalog, id, incarnation, range.from, to);
                    // Until a restored cluster is resumed, another restore must give the same time.
                    let cut_at = self.sealer.cut_at(to).filter(|_| turn.catalog.is_writable());
                    turn.out.transfer(BucketJob::Upload {
                        term: self.term,
                        upload: self.upload_of(name, range),
                        runs,
                        filling: self.sealer.filling(range),
                        since_cut: cut_at.map(|cut| turn.now - cut),
                        checkpoint,
                        pace,
                    });
                }
                SealStep::Hurry(within) => turn.out.transfer(BucketJob::HurryUploads(id, within)),
                SealStep::Record(seal) => {
                    turn.out.propose(CatalogCommand::Seal(seal), Purpose::Seal);
                }
            }
        }
    }

    pub fn uploaded(&mut self, now: Moment, Uploaded { mut upload, seal }: Uploaded) {
        let to = upload.range.to;
        match upload.progress.largest_failed.filter(|_| seal.is_err()) {
            Some(bytes) => self.failed_puts.insert(to, bytes),
            None => self.failed_puts.remove(&to),
        };
        if !matches!(seal, Ok(_) | Err(BucketError::AlreadyExists)) {
            if self.stalls.entry(to).or_default().gives_up(&upload.progress) {
                (upload.attempt, upload.progress) = (self.next_attempt(), Progress::default());
            }
            self.unfinished.insert(to, upload);
        }
        self.failure = seal.as_ref().err().map(|error| (to, error.clone()));
        self.sealer.uploaded(now, to, seal.ok());
    }

    /// Why the last upload failed, if that still matters. An earlier leader's upload may have sealed
    /// the range, and then no retry would clear the error.
    pub fn failure(&self, shard: &Shard) -> Option<&BucketError> {
        let (to, error) = self.failure.as_ref()?;
        shard.range(*to).map(|_| error)
    }

    pub fn failed_put(&self, shard: &Shard) -> Option<u64> {
        let unsealed = self.failed_puts.iter().filter(|&(&to, _)| shard.range(to).is_some());
        unsealed.map(|(_, &bytes)| bytes).max()
    }

    pub fn unsealed_for(&self, now: Moment) -> Duration {
        self.sealer.unsealed_since().map_or(Duration::ZERO, |since| now - since)
    }

    /// An upload that failed goes on under the same names, so that what has landed counts.
    fn upload_of(&mut self, name: RangeName, range: &Range) -> Upload {
        self.unfinished.remove(&name.to).unwrap_or_else(|| Upload {
            log_digest: range.log_digest,
            ..Upload::new(name, range.to.term, self.next_attempt())
        })
    }

    /// A term has one leader, so no one else can ever use this attempt's names.
    fn next_attempt(&mut self) -> Attempt {
        self.uploads += 1;
        Attempt::of_leader(self.term, self.uploads)
    }
}

/// Whether the bucket's history ends where this log has no cut, or after other entries than it has. It
/// then came from another log, such as an old disk's. Nothing of this one can be sealed, and nothing of
/// it may be dropped as sealed.
pub(crate) fn has_diverged(
    catalog: &Catalog,
    id: ShardId,
    incarnation: Incarnation,
    shard: &Shard,
) -> bool {
    let history = catalog.history();
    history.last_recorded(id).is_some_and(|end| {
        let is_recorded = |it: &Range| it.to == end && it.log_digest == history.log_digest(id);
        shard.sealed_through() < end.index
            && end.index <= shard.last_cut()
            && !shard.range(end.index).is_some_and(is_recorded)
            && catalog.shards().get(&id).is_some_and(|it| it.incarnation == incarnation)
    })
}

pub(crate) fn range_name(
    catalog: &Catalog,
    shard: ShardId,
    incarnation: Incarnation,
    from: LogIndex,
    to: LogIndex,
) -> RangeName {
    RangeName {
        cluster: catalog.cluster(),
        generation: catalog.generation(),
        shard,
        incarnation,
        from,
        to,
    }
}
