//! When to write the commit index. It is only a hint, which lets a restart apply that far without
//! a leader, so it is not worth a write of its own while the log is busy.
//!
//! A change of members is the exception. Until the hint covers it, a restart that cannot prove its
//! disk current waits for the former voters too.

use weir_types::{LogIndex, Moment};

use crate::{Timing, WriteId};

pub(super) struct CommitHint {
    /// The disk has been told that this much is committed.
    written: LogIndex,
    /// When a hint was last due, whether or not there was anything new to write.
    due_last: Moment,
    /// The disk is known to have a hint of at least this. It is raised only for a change of members.
    pub durable: LogIndex,
    /// The write that will raise it, and how far.
    pub awaited: Option<(WriteId, LogIndex)>,
}

impl CommitHint {
    pub fn new(written: LogIndex) -> Self {
        Self { written, due_last: Moment::default(), durable: written, awaited: None }
    }

    /// From then on it goes along with an append.
    pub fn due_with_append(&self, timing: &Timing) -> Moment {
        self.due_last + timing.heartbeat
    }

    /// From then on the log has gone quiet, and it goes alone.
    pub fn due_alone(&self, timing: &Timing, commit: LogIndex) -> Moment {
        if commit > self.written { self.due_last + timing.heartbeat * 4 } else { Moment::NEVER }
    }

    /// Returns whether `commit` is news to the disk, and must be written.
    pub fn renew(&mut self, now: Moment, commit: LogIndex) -> bool {
        let is_news = commit > self.written;
        self.due_last = now;
        self.cover(commit);
        is_news
    }

    /// A checkpoint says as much as a hint.
    pub fn cover(&mut self, index: LogIndex) {
        self.written = self.written.max(index);
    }

    pub fn finish(&mut self, through: WriteId) {
        if let Some((_, index)) = self.awaited.take_if(|(write, _)| *write <= through) {
            self.durable = index;
        }
    }

    pub fn disown_after(&mut self, index: LogIndex) {
        self.durable = self.durable.min(index);
        self.awaited.take_if(|(_, awaited)| *awaited > index);
        self.written = self.written.min(index);
    }
}
