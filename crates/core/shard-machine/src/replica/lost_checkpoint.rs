//! Takes a shard's checkpoint from the bucket, in place of a damaged one, or of damaged entries that
//! are sealed. The replica asks its peers meanwhile, but theirs may be damaged or gone.
//!
//! A replica that applies its log from the disk takes it too, and so skips what has been sealed. The disk
//! may give entries back more slowly than they come, and it would then never catch up. Only the entries
//! that it skips could show that the checkpoint is another log's, so it waits for its leader's word.
//!
//! Invariant (I6): it takes only a checkpoint that is sealed, at an entry that the replica is
//! sure to hold. So the log drops nothing that an assignment would not have it drop.

use std::time::Duration;

use bytes::Bytes;
use weir_catalog::Catalog;
use weir_index::{ObjectRef, ReadFailure};
use weir_machine::interface::job::BlockingJob;
use weir_machine::interface::job::BucketJob;
use weir_machine::interface::job::Source;
use weir_shard::{Disaster, Shard};
use weir_types::{LogDigest, Moment, Position};

use super::ShardReplica;
use crate::turn::Turn;

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CheckpointDownload {
    due: Moment,
    pub failure: Option<ReadFailure>,
    /// It has been downloaded, and has yet to be taken.
    held: Option<(Source, Bytes)>,
}

/// The digest of a damaged log at the history's end, by its entries' headers.
#[derive(Clone, Copy)]
pub(super) enum OwnDigest {
    Awaited,
    Unknown,
    Is(LogDigest),
}

impl ShardReplica {
    pub(super) fn download_checkpoint_if_it_helps(&mut self, turn: &mut Turn) {
        if self.is_restoring() {
            return;
        }
        self.take_the_downloaded_checkpoint(turn);
        let is_well = self.raft.damage().is_empty() && !self.raft.is_applying_from_disk();
        if is_well || turn.now < self.download.due || self.download.held.is_some() {
            return;
        }
        self.download.due = turn.now + TRY_AGAIN_AFTER;
        let Some((source, checkpoint)) = self.checkpoint_in_the_bucket(turn.catalog) else {
            return;
        };
        let is_archived =
            turn.catalog.sealed_through(self.id, self.incarnation) >= Some(source.at.index);
        if !source.is_seed && !is_archived {
            return;
        }
        let Some(checkpoint) = checkpoint else {
            self.download.failure = None;
            return self.raft.replace_checkpoint(source.at, Shard::first_checkpoint());
        };
        self.download.due = Moment::NEVER;
        let (log, disaster) = (self.log(), Disaster::after(&checkpoint, turn.catalog));
        turn.out.transfer(BucketJob::DownloadCheckpoint { log, checkpoint, source, disaster });
    }

    /// The leader's word comes a heartbeat late. So the checkpoint waits for it, and not the download:
    /// on a busy shard that word would never be of the newest.
    fn take_the_downloaded_checkpoint(&mut self, turn: &mut Turn) {
        let Some((source, state)) = self.download.held.take() else { return };
        if !self.raft.may_replace_checkpoint(source.at) || self.has_diverged {
            return;
        }
        let leaders_word = turn.view.logs.get(&self.log()).and_then(|report| report.sealed);
        // A damaged log may have no other way to go on, and no leader until it has.
        let has_nobody_to_ask =
            !self.raft.damage().is_empty() && turn.view.leader_of(self.log()).is_none();
        let may_take = source.is_seed
            || leaders_word >= Some(source.at.index)
            || (has_nobody_to_ask && self.may_be_its_own(turn, source.at));
        match may_take {
            true => self.raft.replace_checkpoint(source.at, state),
            false => self.download.held = Some((source, state)),
        }
    }

    /// False until the headers have been read, and if they show another log.
    fn may_be_its_own(&mut self, turn: &mut Turn, at: Position) -> bool {
        // A damaged checkpoint has taken the digest along.
        let can_tell = !self.raft.damage().checkpoint && self.applied < at.index;
        let Some(digest) = self.shard.log_digest().filter(|_| can_tell) else { return true };
        match self.own_digest {
            Some((_, OwnDigest::Awaited)) => false,
            Some((of, _)) if of == at => !self.headers_show_another_log(turn.catalog),
            // The disk may still have entries that were replaced.
            _ if self.raft.persisted() < at.index => false,
            _ => {
                self.own_digest = Some((at, OwnDigest::Awaited));
                turn.out.start(BlockingJob::Digest {
                    log: self.log(),
                    digest,
                    after: self.applied,
                    at,
                });
                false
            }
        }
    }

    pub fn digested(&mut self, at: Position, digest: Option<LogDigest>) {
        self.own_digest = Some((at, digest.map_or(OwnDigest::Unknown, OwnDigest::Is)));
    }

    /// Once the damage is mended, the ledger's own digest tells.
    pub fn headers_show_another_log(&self, catalog: &Catalog) -> bool {
        let Some((at, OwnDigest::Is(own))) = self.own_digest else { return false };
        catalog.history().last_recorded(self.id) == Some(at)
            && catalog.history().log_digest(self.id).is_some_and(|it| it != own)
            && !self.raft.damage().is_empty()
            && self.applied < at.index
    }

    /// The newest, if it would mend some damage or spare some reading. The first seed of all has no object.
    pub fn checkpoint_in_the_bucket(
        &self,
        catalog: &Catalog,
    ) -> Option<(Source, Option<ObjectRef>)> {
        let info =
            catalog.shards().get(&self.id).filter(|it| it.incarnation == self.incarnation)?;
        let history = catalog.history();
        let (source, object) = match history.last_recorded(self.id) {
            Some(at) if at.index > info.seed.index => {
                (Source { at, is_seed: false }, history.checkpoint(self.id))
            }
            _ => {
                let at = Position { term: self.incarnation.first_term(), index: info.seed.index };
                (Source { at, is_seed: true }, info.seed.checkpoint)
            }
        };
        self.raft.may_replace_checkpoint(source.at).then_some((source, object))
    }

    pub fn checkpoint_downloaded(
        &mut self,
        now: Moment,
        source: Source,
        state: Result<Bytes, ReadFailure>,
    ) {
        self.download = CheckpointDownload { due: now + TRY_AGAIN_AFTER, ..Default::default() };
        match state {
            Ok(state) => self.download.held = Some((source, state)),
            Err(failure) => self.download.failure = Some(failure),
        }
    }
}
