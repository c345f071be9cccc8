//! The steps to a shard's first log on this broker: fetch its state, write it, and claim it.
//!
//! The seed is on disk before it is claimed, because a grant comes only once. Were it not, a power
//! loss just after the grants would leave a new shard with a majority of empty disks.
//!
//! Invariant (P9): a seed runs with a vote only if the grant was for this very seed, and its disk can
//! have forgotten nothing since. So the seed and its claim both name the process that wrote it. A later
//! one that finds it on disk needs that name in the catalog, and the mark or the proof of a clean stop, or
//! else starts it mute.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::{Catalog, Command, ShardInfo};
use weir_index::ReadFailure;
use weir_log::{
    Change, Checkpoint, CleanStop, Damage, Membership, OwnDisk, Recovered, Registry, Standing, Vote,
};
use weir_machine::FlushId;
use weir_machine::interface::job::BucketJob;
use weir_machine::interface::shard_event::Purpose;
use weir_machine::output::Output;
use weir_shard::{Disaster, Shard};
use weir_types::{BootId, BrokerId, ClusterVersion, Incarnation, LogId, Moment, Position};

use super::placement::is_replaced;
use crate::turn::Turn;

const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Seeds {
    steps: BTreeMap<LogId, Step>,
    /// What the disk holds of the logs that have not been started.
    on_disk: BTreeMap<LogId, Recovered>,
    /// Those of them that may have been granted without this process seeing it.
    perhaps_granted: BTreeSet<LogId>,
}

/// What came of asking the catalog for a seed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    Granted,
    Rejected,
    FateUnknown,
}

enum Step {
    Downloading,
    DownloadFailed(ReadFailure, Moment),
    Downloaded(Bytes),
    Written { flush: FlushId, claim_at: Moment },
    Claiming(FlushId),
}

impl Seeds {
    /// Keeps a log that has never run with a vote, and gives any other back.
    pub fn keep_if_seed(
        &mut self,
        log: LogId,
        incarnation: Incarnation,
        found: Recovered,
    ) -> Option<Recovered> {
        if found.vote.term > incarnation.first_term() || found.vote.voted_for.is_some() {
            return Some(found);
        }
        self.on_disk.insert(log, found);
        self.perhaps_granted.insert(log);
        None
    }

    /// For a log whose seed this broker has yet to claim.
    pub fn advance(&mut self, turn: &mut Turn, log: LogId, info: &ShardInfo, may_claim: bool) {
        let LogId::Shard(shard, incarnation) = log else { return };
        let step = match self.steps.remove(&log).unwrap_or_else(|| self.begin(turn, log, info)) {
            Step::DownloadFailed(_, retry_at) if turn.now >= retry_at => download(turn, log, info),
            Step::Downloaded(state) if state.len() as u64 <= turn.grant.room_for_entries => {
                self.write(turn, log, info, state)
            }
            Step::Downloaded(state) => {
                turn.out.write(log, Change::Reserve(state.len() as u64));
                Step::Downloaded(state)
            }
            Step::Written { flush, claim_at }
                if may_claim && turn.out.is_flushed(flush) && turn.now >= claim_at =>
            {
                let (broker, seeded_by) = (turn.config.me, self.author(log));
                let claim = Command::ClaimSeed { shard, incarnation, broker, seeded_by };
                turn.out.propose(claim, Purpose::Seed(log));
                Step::Claiming(flush)
            }
            waiting => waiting,
        };
        self.steps.insert(log, step);
    }

    pub fn downloaded(&mut self, now: Moment, log: LogId, state: Result<Bytes, ReadFailure>) {
        if let Some(step @ Step::Downloading) = self.steps.get_mut(&log) {
            *step = match state {
                Ok(state) => Step::Downloaded(state),
                Err(failure) => Step::DownloadFailed(failure, now + TRY_AGAIN_AFTER),
            };
        }
    }

    pub fn is_claiming(&self, log: LogId) -> bool {
        matches!(self.steps.get(&log), Some(Step::Claiming(_)))
    }

    /// The claim gave this process no seed that it can use, so it may be made again.
    pub fn not_granted(&mut self, now: Moment, log: LogId, claim: Claim) {
        if claim == Claim::FateUnknown {
            self.perhaps_granted.insert(log);
        }
        if let Some(&Step::Claiming(flush)) = self.steps.get(&log) {
            self.steps.insert(log, Step::Written { flush, claim_at: now + TRY_AGAIN_AFTER });
        }
    }

    /// This process has claimed the proof of a clean stop, which stands in for the mark.
    pub fn clean_stop_claimed(&mut self, stop: CleanStop, out: &mut Output) {
        for (&log, seed) in &mut self.on_disk {
            if seed.standing == Standing::Unproven && seed.clean_stop == Some(stop) {
                (seed.standing, seed.clean_stop) = (Standing::Current, None);
                out.write(log, Change::Prove);
            }
        }
    }

    /// Whether the catalog's grant was for the seed that is on disk.
    pub fn is_granted(&self, log: LogId, info: &ShardInfo, me: BrokerId) -> bool {
        self.author(log).is_some_and(|it| info.seeded_by.get(&me) == Some(&it))
    }

    /// The log is about to be started with a vote. It votes for itself in its first term, which has no
    /// election. So after a restart it is a log like any other.
    pub fn take_granted(&mut self, log: LogId, turn: &mut Turn) -> Option<Recovered> {
        let mut seed = self.take(log)?;
        seed.vote.voted_for = Some(turn.config.me);
        turn.out.write(log, Change::Vote(seed.vote));
        Some(seed)
    }

    fn take(&mut self, log: LogId) -> Option<Recovered> {
        self.steps.remove(&log);
        self.perhaps_granted.remove(&log);
        self.on_disk.remove(&log)
    }

    /// The log is about to be started mute, as the catalog shows the seed as claimed. If the grant cannot have been for what
    /// is on disk, it was for a log that has been lost, and a fresh seed must not pass for that.
    pub fn take_claimed(
        &mut self,
        turn: &mut Turn,
        log: LogId,
        info: &ShardInfo,
    ) -> Option<Recovered> {
        let is_ours = self.perhaps_granted.contains(&log);
        let mut seed = self.take(log)?;
        if !is_ours {
            turn.out.remove(log);
            return None;
        }
        if seed.standing == Standing::Current {
            seed.standing = Standing::Unproven;
        }
        // The proof may yet be claimed, and must give a vote only to the seed that was granted.
        let is_named =
            seed.seeded_by.is_some_and(|it| info.seeded_by.get(&turn.config.me) == Some(&it));
        seed.clean_stop = seed.clean_stop.filter(|_| is_named);
        Some(seed)
    }

    /// Forgets the incarnations that have been replaced, and removes them from the disk.
    pub fn drop_replaced(&mut self, catalog: &Catalog, out: &mut Output) {
        let is_replaced = |log: &LogId| is_replaced(catalog, log);
        self.perhaps_granted.retain(|log| !is_replaced(log));
        self.steps.retain(|log, _| !is_replaced(log));
        for (log, _) in self.on_disk.extract_if(.., |log, _| is_replaced(log)) {
            out.remove(log);
        }
    }

    pub fn troubles(&self) -> impl Iterator<Item = String> {
        self.steps.iter().filter_map(|(log, step)| match step {
            Step::DownloadFailed(why, _) => {
                Some(format!("{log} cannot start: {}", why.unconfirmed()))
            }
            _ => None,
        })
    }

    /// The process that wrote the seed on disk, unless that may be an old copy.
    fn author(&self, log: LogId) -> Option<BootId> {
        self.on_disk.get(&log).filter(|it| it.standing == Standing::Current)?.seeded_by
    }

    /// A seed that an earlier process wrote keeps its name, since that one's claim may yet be granted.
    fn begin(&self, turn: &mut Turn, log: LogId, info: &ShardInfo) -> Step {
        if self.author(log).is_none() || self.on_disk[&log].damage.checkpoint {
            return download(turn, log, info);
        }
        Step::Written { flush: turn.out.write(log, Change::Flush), claim_at: turn.now }
    }

    fn write(&mut self, turn: &mut Turn, log: LogId, info: &ShardInfo, state: Bytes) -> Step {
        let position = Position { term: info.incarnation.first_term(), index: info.seed.index };
        let membership = Membership { voters: info.seed.voters.clone(), ..Membership::default() };
        let checkpoint = Checkpoint { position, membership, state };
        let vote = Vote { term: position.term, voted_for: None };
        turn.out.write(log, Change::Reset(checkpoint.clone()));
        turn.out.write(log, Change::Vote(vote));
        let seeded_by = Some(turn.config.boot_id);
        turn.out.write(log, Change::SeededBy(turn.config.boot_id));
        let flush = turn.out.write(log, Change::Prove);
        let seed = Recovered {
            cluster_version: ClusterVersion::NONE,
            provenance: Default::default(),
            standing: Standing::Current,
            vote,
            commit: position.index,
            checkpoint,
            term_starts: Vec::new(),
            membership_entries: Vec::new(),
            last: position,
            damage: Damage::default(),
            footprints: Vec::new(),
            newest_entries: Vec::new(),
            dismissed_at: Position::default(),
            clean_stop: None,
            claimant: None,
            own_disk: OwnDisk::default(),
            registry: Registry::default(),
            seeded_by,
        };
        self.on_disk.insert(log, seed);
        Step::Written { flush, claim_at: turn.now }
    }
}

fn download(turn: &mut Turn, log: LogId, info: &ShardInfo) -> Step {
    let Some(checkpoint) = info.seed.checkpoint else {
        return Step::Downloaded(Shard::first_checkpoint());
    };
    let disaster = Disaster::after(&checkpoint, turn.catalog);
    turn.out.transfer(BucketJob::DownloadSeed { log, checkpoint, disaster });
    Step::Downloading
}

#[cfg(test)]
mod tests {
    use weir_types::ShardId;

    use super::*;

    #[test]
    fn only_a_claim_whose_fate_is_unknown_may_have_been_granted() {
        let log = LogId::Shard(ShardId(0), Incarnation(0));
        for (claim, may_be_granted) in [(Claim::Rejected, false), (Claim::FateUnknown, true)] {
            let mut seeds = Seeds::default();
            seeds.not_granted(Moment::START, log, claim);
            assert_eq!(seeds.perhaps_granted.contains(&log), may_be_granted);
        }
    }
}
