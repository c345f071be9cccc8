//! Replaces a shard's damaged checkpoint from the bucket. The replica asks its peers meanwhile, but
//! theirs may be damaged too.
//!
//! Invariant (I6): it takes only a checkpoint that is sealed, at an entry that the replica is
//! sure to hold. So the log drops nothing that a brief would not have it drop.

use std::time::Duration;

use bytes::Bytes;
use weir_records::{LogIndex, Moment, Term};
use weir_shard::Shard;
use weir_tier::ReadFailure;

use super::Host;
use crate::context::Context;
use crate::interface::job::Transfer;

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CheckpointDownload {
    due: Moment,
    pub failure: Option<ReadFailure>,
}

/// Which checkpoint it is: that as of entry `through`, from the leader of `term`.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    through: LogIndex,
    term: Term,
    /// It is an earlier incarnation's, from which this one began.
    pub is_seed: bool,
}

impl Host {
    pub(super) fn download_checkpoint_if_damaged(&mut self, cx: &mut Context) {
        if !self.replica.damage().checkpoint || cx.now < self.download.due {
            return;
        }
        self.download.due = cx.now + TRY_AGAIN_AFTER;
        let info = cx.catalog.shards().get(&self.id);
        let Some(info) = info.filter(|info| info.incarnation == self.incarnation) else { return };
        let newest = cx.catalog.history().checkpoint(self.id);
        let (source, checkpoint) = match newest.filter(|it| it.key.range.to > info.seed.index) {
            Some(it) if cx.catalog.brief(self.id).sealed < it.key.range.to => return,
            Some(it) => {
                let (through, term) = (it.key.range.to, it.key.attempt.term());
                (Source { through, term, is_seed: false }, newest)
            }
            None => {
                let (through, term) = (info.seed.index, self.incarnation.first_term());
                (Source { through, term, is_seed: true }, info.seed.checkpoint)
            }
        };
        if !self.replica.may_replace_checkpoint(source.through, source.term) {
            return;
        }
        let Some(checkpoint) = checkpoint else {
            return self.checkpoint_downloaded(cx.now, source, Ok(Shard::first_checkpoint()));
        };
        self.download.due = Moment::NEVER;
        cx.out.transfer(Transfer::DownloadCheckpoint { log: self.log(), checkpoint, source });
    }

    pub fn checkpoint_downloaded(
        &mut self,
        now: Moment,
        source: Source,
        state: Result<Bytes, ReadFailure>,
    ) {
        self.download = CheckpointDownload { due: now + TRY_AGAIN_AFTER, failure: None };
        match state {
            Ok(state) => self.replica.replace_checkpoint(source.through, source.term, state),
            Err(failure) => self.download.failure = Some(failure),
        }
    }
}
