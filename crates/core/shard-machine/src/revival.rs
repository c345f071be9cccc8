//! Revives a shard from this broker's replica: it seals what that holds, and only then has the
//! catalog begin the next incarnation from the bucket, past a hole.
//!
//! Invariant (P3): a range that every replica would cut alike is recorded as any leader would
//! record it. What comes after the last such cut is recorded only by the `Revive` itself.
//!
//! Invariant (P1): the log gains nothing between its salvage and a `Revive` that takes effect, however
//! late. The catalog first closes the shard, which silences its replicas, and the `Revive` holds for
//! that closure alone.

use std::collections::BTreeMap;

use weir_catalog::{Command, FinalSeals, LoggedArrivals, Outcome, Rejection, UnarchivedTopics};
use weir_index::{BucketError, HistoryRejection, Seal};
use weir_machine::Refusal;
use weir_machine::duties::Duty;
use weir_machine::interface::job::{
    BlockingJob, ForRevival, ReadBackError, UploadContents, UploadOwner,
};
use weir_machine::interface::shard_event::Purpose;
use weir_machine::revival_plan::{TRY_AGAIN_AFTER, UNSURE_OF_THE_BUCKET};
use weir_shard::{RangeEnd, Salvaged};
use weir_types::{CatalogVersion, Incarnation, LogId, LogIndex, Moment, Position, ShardId};

use super::placement::is_replaced;
use super::revival_pause::RevivalPause;
use super::revival_rest::{Rest, rest_of};
use crate::replica::ShardReplica;
use crate::turn::Turn;
use crate::uploader::LogSpan;

const WAITS_FOR_A_CHECKPOINT: &str =
    "its log is damaged, and it waits for the shard's last checkpoint from the bucket";
const DOES_NOT_CONTINUE: &str = "its copy does not continue the shard's sealed history, as after \
    a vouch for an old disk. Restart this broker, and revive --from another. One \
    that has no copy of the shard keeps only what is sealed";

/// Those that the operator has asked for. One keeps nothing that matters: if the process ends halfway,
/// or the log finds a leader meanwhile, it is called off, and the catalog's leader reopens the shard.
#[derive(Default)]
pub(super) struct Revivals {
    by_log: BTreeMap<LogId, ShardRevival>,
    pauses: BTreeMap<LogId, RevivalPause>,
}

#[derive(Default)]
struct ShardRevival {
    step: Step,
    /// It is kept only until its job has ended.
    is_called_off: bool,
    /// Where the log ended when the salvage began.
    log_end: Option<Position>,
    /// What it set out from: every entry up to here is recorded, or known to be committed.
    known: LogIndex,
    /// Where the recorded history ended at its last proposal.
    recorded: LogIndex,
    seals: FinalSeals,
    /// As of the last assignment that has been read.
    unarchived: UnarchivedTopics,
    adopted: CatalogVersion,
    arrivals: LoggedArrivals,
    try_at: Moment,
    failure: Option<String>,
}

#[derive(Default)]
enum Step {
    #[default]
    Begin,
    Read(Rest),
    Reading(Rest),
    Upload(Rest, Salvaged),
    Uploading(Rest, Salvaged),
    Record(Rest, Seal),
    Revive,
}

impl Revivals {
    pub fn ask(&mut self, log: LogId) {
        self.by_log.entry(log).or_default().is_called_off = false;
    }

    pub fn is_empty(&self) -> bool {
        self.by_log.is_empty()
    }

    pub fn poll(&mut self, turn: &mut Turn, mut replica: Option<&mut ShardReplica>) {
        // A range that is salvaged again may have other bytes, so a failed upload must not outlast its step.
        if let Some(replica) = &mut replica
            && !self.by_log.get(&replica.log()).is_some_and(ShardRevival::is_at_an_upload)
        {
            replica.uploader.forget(UploadOwner::Revival);
        }
        let is_over = |log| turn.view.leader_of(log).is_some() || is_replaced(turn.catalog, &log);
        self.by_log.retain(|&log, revival| {
            revival.is_called_off |= is_over(log);
            revival.is_busy() || !revival.is_called_off
        });
        self.pauses.retain(|log, _| self.by_log.contains_key(log));
        for (&log, revival) in &mut self.by_log {
            let pause = self.pauses.entry(log).or_default();
            pause.poll(turn, log);
            if pause.is_on() {
                continue;
            }
            revival.poll(turn, log, replica.as_deref_mut().filter(|it| it.log() == log));
        }
    }

    pub fn finished(&mut self, now: Moment, log: LogId, done: ForRevival) {
        let revival = self.by_log.get_mut(&log).expect("a revival outlives its jobs");
        match done {
            ForRevival::Read(range) => revival.read(now, *range),
            ForRevival::Uncertain(_) | ForRevival::Catalog(_) | ForRevival::Archived(_) => {
                unreachable!("that job is the node's")
            }
        }
    }

    pub fn uploaded(&mut self, now: Moment, log: LogId, seal: Result<Seal, BucketError>) {
        self.by_log.get_mut(&log).expect("a revival outlives its jobs").uploaded(now, seal);
    }

    /// A command that fails is proposed again. This only lets the operator see why it takes so long.
    pub fn settled(&mut self, log: LogId, outcome: Result<Result<Outcome, Rejection>, Refusal>) {
        let Some(revival) = self.by_log.get_mut(&log) else { return };
        revival.failure = match outcome {
            // Not a race with a lost leader's seal, which would have moved the end.
            Ok(Err(Rejection::History(HistoryRejection::NotAtEnd { end })))
                if end == revival.recorded =>
            {
                Some(DOES_NOT_CONTINUE.into())
            }
            Ok(outcome) => outcome.err().map(|rejection| rejection.to_string()),
            Err(_) => Some("the catalog does not answer".into()),
        };
    }

    /// Each, with what holds it up if anything does.
    pub fn under_way(&self) -> BTreeMap<LogId, Option<String>> {
        let is_paused = |log| self.pauses.get(log).is_some_and(RevivalPause::is_on);
        let wanted = self.by_log.iter().filter(|(log, it)| !it.is_called_off && !is_paused(log));
        wanted.map(|(&log, it)| (log, it.failure.clone())).collect()
    }
}

impl ShardRevival {
    /// A job is running, whose result must not be taken for a later revival's.
    pub fn is_busy(&self) -> bool {
        matches!(self.step, Step::Reading(_) | Step::Uploading(..))
    }

    fn is_at_an_upload(&self) -> bool {
        matches!(self.step, Step::Upload(..) | Step::Uploading(..))
    }

    pub fn poll(&mut self, turn: &mut Turn, log: LogId, replica: Option<&mut ShardReplica>) {
        let LogId::Shard(id, incarnation) = log else { return };
        let recorded = turn.catalog.recorded_end(id);
        let log_end = replica.as_ref().and_then(|replica| replica.raft.remains().last);
        self.take_in_changes(turn, id, log_end);
        if turn.now < self.try_at {
            return;
        }
        self.recorded = recorded;
        let lost_topic = turn.catalog.lost_change(&self.unarchived, self.adopted);
        if let Some(lost) = lost_topic.or_else(|| turn.catalog.lost_hand_over(id, &self.arrivals)) {
            return self.propose(turn, log, lost);
        }
        self.step = match std::mem::take(&mut self.step) {
            Step::Begin => self.begin(turn, replica, log_end),
            // A log that lacks the last recorded entry is behind it, or was replaced from there on.
            Step::Read(rest) if rest.from >= rest.last || recorded > rest.committed => Step::Revive,
            Step::Read(rest) => {
                turn.out.start(BlockingJob::Salvage {
                    log,
                    range: rest.next_range(turn.catalog, id, incarnation),
                });
                Step::Reading(rest)
            }
            Step::Upload(rest, range) if range.to.index <= recorded.max(rest.from) => {
                let is_of_another_log = range.to.index == recorded
                    && recorded > rest.from
                    && range.log_digest != turn.catalog.history().log_digest(id);
                Step::Read(Rest { has_diverged: is_of_another_log, ..rest.after(&range) })
            }
            // The history is another log's. None of this one may follow it, and only records are a loss.
            Step::Upload(rest, range) if rest.has_diverged || rest.from < recorded => {
                if range.runs(|topic| turn.catalog.retention_class(topic)).is_empty() {
                    Step::Read(Rest { has_diverged: true, ..rest.after(&range) })
                } else {
                    self.fail(turn.now, &DOES_NOT_CONTINUE);
                    Step::Upload(rest, range)
                }
            }
            // The other brokers could not read what this one put into another bucket (I13).
            waiting @ Step::Upload(..) if turn.view.own.fitness.may(Duty::Seal).is_err() => {
                self.failure = Some(UNSURE_OF_THE_BUCKET.into());
                waiting
            }
            Step::Upload(rest, range) => {
                let replica = replica.expect("a revival begins again when its replica goes");
                start_upload(turn, replica, rest.from, &range);
                Step::Uploading(rest, range)
            }
            Step::Record(rest, seal) if recorded >= seal.range.to => Step::Read(rest),
            Step::Record(rest, seal) => {
                self.propose(turn, log, Command::Seal(seal.clone()));
                Step::Record(rest, seal)
            }
            Step::Revive => {
                self.revive(turn, id, incarnation);
                Step::Revive
            }
            busy @ (Step::Reading(_) | Step::Uploading(..)) => busy,
        };
    }

    /// Begins again if its work is outdated, and ends its pause if what it waited for has come.
    fn take_in_changes(&mut self, turn: &Turn, id: ShardId, log_end: Option<Position>) {
        let recorded = turn.catalog.recorded_end(id);
        // A lost leader's seal may arrive at any time. It replaces what has been uploaded for the
        // `Revive`, and may prove more of the log to be committed.
        let first = self.seals.committed.as_ref().or(self.seals.uncertain.as_ref());
        let is_outdated = recorded > first.map_or(self.known, |seal| seal.range.from);
        // The log itself may have changed too, under a leader that came and went, or by a repair.
        let has_changed = log_end != self.log_end && !matches!(self.step, Step::Begin);
        if (is_outdated || has_changed) && !self.is_busy() {
            *self = Self { known: recorded, ..Self::default() };
        }
        if let Step::Record(_, seal) = &self.step
            && recorded >= seal.range.to
        {
            self.try_at = turn.now;
        }
        let closure = turn.catalog.shards().get(&id).and_then(|info| info.closed);
        let closed_at = closure
            .filter(|it| it.by == turn.config.me && turn.view.own.given_up.are_closures_durable)
            .map(|it| it.at);
        if std::mem::replace(&mut self.seals.closed_at, closed_at).is_none() && closed_at.is_some()
        {
            self.try_at = turn.now;
        }
    }

    fn begin(
        &mut self,
        turn: &mut Turn,
        replica: Option<&mut ShardReplica>,
        log_end: Option<Position>,
    ) -> Step {
        if replica.as_ref().is_some_and(|it| it.headers_show_another_log(turn.catalog)) {
            self.fail(turn.now, &DOES_NOT_CONTINUE);
            return Step::Begin;
        }
        // The entries after the damage can be kept, once that has been downloaded.
        let damaged = replica.as_ref().filter(|it| !it.raft.damage().is_empty());
        if damaged.is_some_and(|it| it.checkpoint_in_the_bucket(turn.catalog).is_some()) {
            self.failure = Some(WAITS_FOR_A_CHECKPOINT.into());
            return Step::Begin;
        }
        self.log_end = log_end;
        let rest = replica.and_then(|replica| rest_of(turn, replica));
        self.known = rest.as_ref().map_or(self.recorded, |rest| rest.committed.max(self.recorded));
        rest.map_or(Step::Revive, Step::Read)
    }

    pub fn read(&mut self, now: Moment, range: Result<Salvaged, ReadBackError>) {
        let Step::Reading(rest) = std::mem::take(&mut self.step) else {
            unreachable!("a revival outlives its jobs")
        };
        match range {
            Ok(range) => {
                (self.unarchived, self.adopted) = (range.unarchived.clone(), range.adopted);
                self.arrivals = range.arrivals.clone();
                self.step = Step::Upload(rest, range);
            }
            // The log has changed under the salvage, which begins again.
            Err(error) => {
                *self = Self { is_called_off: self.is_called_off, ..Self::default() };
                self.fail(now, &error);
            }
        }
    }

    pub fn uploaded(&mut self, now: Moment, seal: Result<Seal, BucketError>) {
        let Step::Uploading(rest, range) = std::mem::take(&mut self.step) else {
            unreachable!("a revival outlives its jobs")
        };
        self.failure = None;
        self.step = match seal {
            Err(error) => {
                self.fail(now, &error);
                Step::Upload(rest, range)
            }
            Ok(seal) if range.end == RangeEnd::Cut => Step::Record(rest.after(&range), seal),
            Ok(seal) => {
                match range.to.index <= rest.committed {
                    true => self.seals.committed = Some(seal),
                    false => self.seals.uncertain = Some(seal),
                }
                Step::Read(rest.after(&range))
            }
        };
    }

    fn revive(&mut self, turn: &mut Turn, shard: ShardId, incarnation: Incarnation) {
        let log = LogId::Shard(shard, incarnation);
        if self.seals.closed_at.is_none() {
            let by = turn.config.me;
            return self.propose(turn, log, Command::CloseShard { shard, incarnation, by });
        }
        let brokers = turn.catalog.brokers().keys().copied();
        let is_fit = |&it: &_| turn.view.is_ready(it) && !turn.catalog.is_draining(it);
        let (among, salvage) = (brokers.filter(is_fit).collect(), Box::new(self.seals.clone()));
        self.propose(turn, log, Command::Revive { shard, incarnation, among, salvage });
    }

    fn propose(&mut self, turn: &mut Turn, log: LogId, command: Command) {
        self.try_at = turn.now + TRY_AGAIN_AFTER;
        turn.out.propose(command, Purpose::Revival(log));
    }

    fn fail(&mut self, now: Moment, error: &dyn std::fmt::Display) {
        self.try_at = now + TRY_AGAIN_AFTER;
        self.failure = Some(error.to_string());
    }
}

fn start_upload(turn: &mut Turn, replica: &mut ShardReplica, from: LogIndex, range: &Salvaged) {
    let span = LogSpan { from, to: range.to, log_digest: range.log_digest, ..LogSpan::default() };
    let contents = UploadContents {
        runs: range.runs(|topic| turn.catalog.retention_class(topic)).into(),
        checkpoint: range.after.clone(),
        ..UploadContents::default()
    };
    replica.uploader.start(turn, UploadOwner::Revival, span, contents);
}
