//! Reads and applies large commands in jobs. The seal of a range of 100,000 partitions takes 100 ms, and
//! the shards share the node's thread.
//!
//! Invariant: a job's catalog is taken only for the very catalog and entry that it was made from. So it is
//! what applying the entry here would have given.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_catalog::Catalog;
use weir_log::Entry;
use weir_machine::interface::job::{AppliedCommand, BlockingJob};
use weir_machine::interface::message::{Forwarded, ProposalId};
use weir_machine::output::Output;

/// A larger command takes milliseconds.
const AT_ONCE: u64 = 128 << 10;

#[derive(Default)]
pub(crate) struct LargeCommands {
    /// The proposals that jobs are decoding. Their origins send them again meanwhile.
    reading: BTreeSet<ProposalId>,
    /// A committed entry waits for a job.
    pub is_applying: bool,
    applied: Option<Box<AppliedCommand>>,
}

/// The bound falls with the log's quota, so that the small logs of tests take both ways.
pub(super) fn is_large(command: &[u8], quota: u64) -> bool {
    command.len() as u64 > AT_ONCE.min(quota / 2048).max(512)
}

impl LargeCommands {
    pub fn begin_reading(&mut self, forwarded: Forwarded, out: &mut Output) {
        if self.reading.insert(forwarded.id) {
            out.start(BlockingJob::ReadProposal(forwarded));
        }
    }

    pub fn end_reading(&mut self, id: ProposalId) {
        self.reading.remove(&id);
    }

    /// What the entry makes of the catalog. Until a job has found that out, it is `None`.
    pub fn apply(
        &mut self,
        catalog: &Arc<Catalog>,
        entry: &Entry,
        out: &mut Output,
    ) -> Option<Box<AppliedCommand>> {
        let applied = self
            .applied
            .take()
            .filter(|it| it.at == entry.position && Arc::ptr_eq(&it.before, catalog));
        if applied.is_none() && !std::mem::replace(&mut self.is_applying, true) {
            out.start(BlockingJob::ApplyCommand { catalog: catalog.clone(), entry: entry.clone() });
        }
        applied
    }

    pub fn applied(&mut self, applied: Box<AppliedCommand>) {
        (self.is_applying, self.applied) = (false, Some(applied));
    }
}
