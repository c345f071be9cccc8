//! Carries out what a shard's sealer decides: its cuts go to the log, its uploads to the uploader, and
//! its seals to the catalog.

use std::time::Duration;

use weir_catalog::{Catalog, Command as CatalogCommand};
use weir_index::{BucketError, Seal};
use weir_machine::LogReport;
use weir_machine::duties::Duty;
use weir_machine::interface::job::{BucketJob, TailOwner, UploadContents, UploadOwner};
use weir_machine::interface::shard_event::Purpose;
use weir_raft::Replica;
use weir_shard::{Range, Room, SealStep, Sealer, Shard, ShardCommand, Tail};
use weir_types::{Incarnation, LogId, LogIndex, Moment, ShardId, Timestamp};

use crate::turn::Turn;
use crate::uploader::{LogSpan, Uploader};

/// A seal that waits this long for the archive may name objects that went to another store.
const LOOK_FOR_UPLOADS_EVERY: Duration = Duration::from_secs(10);
/// Behind so many unsealed ranges, a short disk no longer makes the next one small.
const RANGES_OF_A_BACKLOG: usize = 8;
/// An idle shard seals once another's last seal is so much later than its own.
const MOST_IDLE_LAG: Duration = Duration::from_secs(600);

pub(crate) struct Sealing {
    pub sealer: Sealer,
    pub owner: UploadOwner,
    /// Why the last upload failed, and the cut that ends its range.
    failure: Option<(LogIndex, BucketError)>,
    /// While recorded seals wait for the archive. `NEVER` while a look is under way.
    look_at: Option<Moment>,
    /// A recorded seal whose objects the bucket lacks, so that its range goes up again.
    missing: Option<Seal>,
    /// How far the last leader had sealed, and for how long the record after that had waited.
    inherited: Option<(LogIndex, Duration)>,
    compare_seals_at: Moment,
}

impl Sealing {
    pub fn new(turn: &Turn, owner: UploadOwner, shard: &Shard) -> Self {
        let sealer = Sealer::new(turn.now, turn.config.seal, shard);
        // If all brokers have restarted, only the log knows.
        let first_at = shard.unsealed().front().and_then(|range| range.first_at);
        let waited = first_at
            .zip(time_of_day(turn))
            .and_then(|(then, now)| now.0.saturating_sub(then.0).try_into().ok());
        let inherited = waited.map(|it| (shard.sealed_through(), Duration::from_millis(it)));
        let compare_seals_at = turn.now + MOST_IDLE_LAG / 2;
        Self {
            sealer,
            owner,
            inherited,
            compare_seals_at,
            failure: None,
            look_at: None,
            missing: None,
        }
    }

    pub fn succeeding(self, last: Option<&LogReport>) -> Self {
        let inherited =
            last.and_then(|it| Some((it.sealed?, Duration::from_millis(it.unsealed_ms))));
        Self { inherited: inherited.or(self.inherited), ..self }
    }

    /// A restore has producers send again from the oldest of the shards' last seals. So an idle shard keeps up
    /// with busy ones, though an idle cluster writes nothing.
    pub fn keep_up_if_idle(&mut self, turn: &Turn, id: ShardId, shard: &Shard) {
        if turn.now < self.compare_seals_at {
            return;
        }
        self.compare_seals_at = turn.now + MOST_IDLE_LAG / 2;
        let own = turn.catalog.recorded_until().find(|it| it.0 == id).and_then(|it| it.1);
        let newest = turn.catalog.recorded_until().filter_map(|it| it.1).max();
        if own < newest.map(|it| it - MOST_IDLE_LAG)
            && shard.seal_of_the_present() == shard.sealed_through()
            && turn.catalog.is_writable()
        {
            self.sealer.cut_soon();
        }
    }

    pub fn cut_if_due(
        &mut self,
        turn: &Turn,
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
        // A voter with a full disk makes the ranges tiny, and only so many can be sealed in a second.
        let quota = match shard.unsealed().len() < RANGES_OF_A_BACKLOG {
            true => replica.quota_for_ranges(),
            false => replica.quota_for_ranges_in_a_backlog(),
        };
        if replica.takes_proposals()
            && let Some(cut) = self.sealer.cut_if_due(turn.now, shard, quota, an_assignment_waits)
            && replica.propose(dated(cut, turn).encode()).is_err()
        {
            self.sealer.cut_refused();
        }
    }

    /// Returns whether it has left work for the next turn.
    pub fn upload_and_record(
        &mut self,
        turn: &mut Turn,
        id: ShardId,
        shard: &Shard,
        tail: &mut Tail,
        uploader: &mut Uploader,
    ) -> bool {
        // The other brokers could not read what this one put into another bucket (I13).
        if turn.view.own.fitness.may(Duty::Seal).is_err() {
            return false;
        }
        let Some(oldest) = shard.unsealed().front() else { return false };
        // A catalog that lags behind the shard's own assignment would hold up the next record.
        let recorded = turn.catalog.recorded_end(id).max(oldest.from);
        // Whoever has taken the archive over deletes those objects as orphans.
        let has_archive =
            turn.view.own.fitness.may(Duty::Append).is_ok() && turn.catalog.fenced_by().is_none();
        self.look_for_uploads(turn, id, has_archive && recorded > oldest.from);
        self.missing.take_if(|seal| shard.range(seal.range.to).is_none());
        let recorded = self.missing.as_ref().map_or(recorded, |seal| recorded.min(seal.range.from));
        uploader.forget_through(self.owner, recorded);
        let class = |topic| turn.catalog.retention_class(topic);
        while let Some(step) = self.sealer.poll(turn.now, shard, tail, recorded, class) {
            match step {
                SealStep::Upload { range, runs, checkpoint, pace } => {
                    let to = range.to.index;
                    // Until a restored cluster is resumed, another restore must give the same time.
                    let cut_at = self.sealer.cut_at(to).filter(|_| turn.catalog.is_writable());
                    // A base that is not archived could be lost with the catalog, and replaced by another.
                    let may_be_a_delta = range.from == shard.sealed_through()
                        && shard.has_many_producers(turn.config.seal.size);
                    let missing = self.missing.clone().filter(|seal| seal.range.to == to);
                    let span = LogSpan {
                        from: range.from,
                        to: range.to,
                        log_digest: range.log_digest,
                        retries_after: range.retries_after,
                        changes_since: (may_be_a_delta || missing.is_some()).then_some(range.began),
                        recorded: missing,
                    };
                    let contents = UploadContents {
                        runs,
                        checkpoint,
                        filling: self.sealer.filling(range),
                        since_cut: cut_at.map(|cut| turn.now - cut),
                        pace,
                    };
                    uploader.start(turn, self.owner, span, contents);
                }
                SealStep::Hurry(within) => turn.out.transfer(BucketJob::HurryUploads(id, within)),
                SealStep::Record(seal) => {
                    if let Some(cut) = self.sealer.cut_at(seal.range.to) {
                        turn.out.metrics.seal_upload.record(turn.now - cut, 1);
                    }
                    turn.out.propose(CatalogCommand::Seal(*seal), Purpose::Seal);
                }
                SealStep::Yield => return true,
            }
        }
        false
    }

    fn look_for_uploads(&mut self, turn: &mut Turn, id: ShardId, some_wait: bool) {
        if !some_wait {
            self.look_at.take_if(|at| *at != Moment::NEVER);
        } else if turn.now >= *self.look_at.get_or_insert(turn.now + LOOK_FOR_UPLOADS_EVERY)
            && self.missing.is_none()
            && let UploadOwner::Leader(term) = self.owner
        {
            let seals = turn.catalog.unarchived_seals().filter(|seal| seal.range.shard == id);
            let seals = Vec::from_iter(seals);
            self.look_at = seals.first().map(|_| Moment::NEVER);
            if let Some(log) = seals.last().map(|seal| LogId::Shard(id, seal.range.incarnation)) {
                turn.out.transfer(BucketJob::FindUploads {
                    log,
                    owner: TailOwner::Leader(term),
                    seals,
                });
            }
        }
    }

    pub fn looked_for_uploads(&mut self, now: Moment, missing: Option<Seal>) {
        // More may be missing after this one.
        self.look_at = missing.as_ref().map(|_| now);
        if let Some(seal) = &missing {
            self.sealer.upload_again(seal.range.to);
        }
        self.missing = missing;
    }

    pub fn uploaded(&mut self, now: Moment, to: LogIndex, seal: Result<Seal, BucketError>) {
        if self.missing.take_if(|it| it.range.to == to).is_none() {
            self.failure = seal.as_ref().err().map(|error| (to, error.clone()));
        } else if seal.is_err() {
            // The catalog's leader names the missing object meanwhile.
            self.look_at = None;
        }
        self.sealer.uploaded(now, to, seal.ok());
    }

    /// Why the last upload failed, if that still matters. An earlier leader's upload may have sealed
    /// the range, and then no retry would clear the error.
    pub fn failure(&self, shard: &Shard) -> Option<&BucketError> {
        let (to, error) = self.failure.as_ref()?;
        shard.range(*to).map(|_| error)
    }

    /// With what it has waited under earlier leaders.
    pub fn oldest_record_age(&self, now: Moment, shard: &Shard) -> Duration {
        let Some(since) = self.sealer.unsealed_since() else { return Duration::ZERO };
        let earlier = self.inherited.filter(|&(sealed, _)| sealed == shard.sealed_through());
        now - since + earlier.map_or(Duration::ZERO, |(_, age)| age)
    }

    pub fn unsealed_for(&self, now: Moment) -> Duration {
        self.sealer.unsealed_since().map_or(Duration::ZERO, |since| now - since)
    }
}

fn time_of_day(turn: &Turn) -> Option<Timestamp> {
    let time = turn.view.time;
    time.for_entries(turn.now).filter(|_| !time.is_unknown)
}

fn dated(mut cut: ShardCommand, turn: &Turn) -> ShardCommand {
    if let ShardCommand::Cut { age, first_at } = &mut cut {
        *first_at =
            time_of_day(turn).map(|now| Timestamp(now.0.saturating_sub(age.as_millis() as i64)));
    }
    cut
}

/// An unsealed entry that no disk can give back. Whatever follows it would be lost with the leader's
/// memory, so the shard takes no client's write meanwhile (P1).
pub(crate) fn lost_entry(shard: &Shard, replica: &Replica) -> Option<LogIndex> {
    replica.lost_entry().filter(|&index| index > shard.sealed_through())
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
