//! What a connection keeps for a consumer whose records have to be read back from the log.
//! `fetch/passed_over.rs` says why.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tokio::time::Instant;
use weir_node::FetchPartition;
use weir_types::PartitionId;

use crate::budget::Loan;

#[derive(Default)]
pub struct Backlog {
    /// The partitions that were passed over and have not caught up, the longest without records first.
    pub queue: Vec<PartitionId>,
    /// When the last fetch ended, if there are any.
    pub answered: Option<Instant>,
    /// One for the first of them, and one for those that follow.
    pub reads: [Option<Arc<Mutex<ReadAhead>>>; 2],
}

pub enum ReadAhead {
    UnderWay,
    Copied(Vec<(FetchPartition, Vec<Bytes>)>, Loan),
    Over,
}
