//! Everything that a node wants done.

use std::sync::Arc;

use weir_log::Change;
use weir_types::{BrokerId, LogId, Ticket};

use crate::{BlockingJob, BucketJob, PeerMessage, Reply, View};

/// The driver empties this after each poll.
#[derive(Default)]
pub struct Outbox {
    /// To be published before any of `replies` is delivered, since they may depend on it.
    pub view: Option<Arc<View>>,
    pub replies: Vec<(Ticket, Reply)>,
    pub messages: Vec<(BrokerId, PeerMessage)>,
    pub flush: Option<Flush>,
    pub blocking_jobs: Vec<BlockingJob>,
    pub bucket_jobs: Vec<BucketJob>,
}

/// Changes for the log, to be made durable in order, and after those of earlier flushes.
pub struct Flush {
    pub id: FlushId,
    pub changes: Vec<(LogId, Change)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlushId(pub(crate) u64);
