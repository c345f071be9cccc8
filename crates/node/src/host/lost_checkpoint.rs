//! Replaces a shard's damaged checkpoint from the bucket. The replica asks its peers meanwhile, but
//! theirs may be damaged too.
//!
//! Invariant (I6): it takes only a checkpoint that is sealed, at an entry that the replica knows to
//! be committed. So the log drops nothing that a brief would not have it drop.

use std::time::Duration;

use bytes::Bytes;
use weir_records::{LogIndex, Moment};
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

impl Host {
    pub(super) fn download_checkpoint_if_damaged(&mut self, cx: &mut Context) {
        if !self.replica.damage().checkpoint || cx.now < self.download.due {
            return;
        }
        self.download.due = cx.now + TRY_AGAIN_AFTER;
        let info = cx.catalog.shards().get(&self.id);
        let Some(info) = info.filter(|info| info.incarnation == self.incarnation) else { return };
        let through = cx.catalog.recorded_end(self.id);
        let is_seed = through <= info.seed.index;
        let (through, checkpoint) = if is_seed {
            (info.seed.index, info.seed.checkpoint)
        } else {
            (through, cx.catalog.history().checkpoint(self.id))
        };
        let is_sealed = is_seed || cx.catalog.brief(self.id).sealed >= through;
        if !is_sealed || !self.replica.may_replace_checkpoint(through) {
            return;
        }
        let Some(checkpoint) = checkpoint else {
            return self.replica.replace_checkpoint(through, Shard::first_checkpoint());
        };
        self.download.due = Moment::NEVER;
        cx.out.transfer(Transfer::DownloadCheckpoint {
            log: self.log(),
            checkpoint,
            through,
            is_seed,
        });
    }

    pub fn checkpoint_downloaded(
        &mut self,
        now: Moment,
        through: LogIndex,
        state: Result<Bytes, ReadFailure>,
    ) {
        self.download = CheckpointDownload { due: now + TRY_AGAIN_AFTER, failure: None };
        match state {
            Ok(state) => self.replica.replace_checkpoint(through, state),
            Err(failure) => self.download.failure = Some(failure),
        }
    }
}
