//! What a leader wants done about transactions, and what it must know of the cluster for that.

use weir_types::{Incarnation, LogIndex, ShardId, Ticket};

use crate::{Note, Participant, TransactionReply};

#[derive(Default)]
pub struct Outbox {
    /// Each is for the leader of that shard.
    pub notes: Vec<(ShardId, Note)>,
    /// The shards that have let a note go unanswered. The link to their leaders may be at fault.
    pub overdue: Vec<ShardId>,
    pub replies: Vec<(Ticket, TransactionReply)>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.notes.is_empty() && self.replies.is_empty()
    }
}

/// By this broker's copy of the catalog, which may lag.
pub trait Routes {
    fn participant(&self, participant: &Participant) -> Route;

    fn coordinator(&self, id: &str) -> Option<ShardId>;

    fn shards(&self) -> Vec<ShardId>;

    /// Rises when any shard loses records.
    fn losses(&self) -> u64;

    /// How far it is sealed, unless it has another incarnation.
    fn sealed(&self, shard: ShardId, incarnation: Incarnation) -> Option<LogIndex>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Shard(ShardId),
    /// Its topic has been purged.
    Gone,
    /// It is newer than this copy.
    Unknown,
}
