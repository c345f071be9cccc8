//! Gives the shard crate's [`Excuses`] a clock, a secret hash and the names that a connection knows.

use std::hash::RandomState;
use std::sync::Mutex;

use tokio::time::Instant;
use weir_node::{Excuses, RefusedBatch};
use weir_types::Moment;

use crate::ConnectionId;

/// One for all threads, since a connection may move between a refusal and the batch behind it.
#[derive(Debug)]
pub struct Gaps {
    began: Instant,
    excuses: Mutex<Excuses<RandomState>>,
}

/// What one connection sends to one partition. The topic is in the client's words, as it may be
/// unknown here.
#[derive(Clone, Copy, Hash)]
pub struct Pipeline<'a> {
    pub connection: ConnectionId,
    pub topic: &'a [u8],
    pub index: i32,
}

impl Gaps {
    pub(crate) fn new() -> Self {
        Self { began: Instant::now(), excuses: Mutex::default() }
    }

    /// See [`Excuses::judge`].
    pub fn excuses(&self, pipeline: Pipeline, batch: RefusedBatch) -> bool {
        let mut excuses = self.excuses.lock().expect("nothing panics while it is locked");
        excuses.judge(Moment::START + self.began.elapsed(), pipeline, batch)
    }
}
