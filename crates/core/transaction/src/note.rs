//! What the leaders of two shards say to each other about transactions.
//!
//! A note may be lost, repeated or delayed, or reach a later leader. Whoever waits for an answer asks again.

use weir_types::{
    Decision, Incarnation, LogIndex, PartitionId, ShardId, Term, TransactionNumber,
    TransactionRefusal, Transactor,
};

use crate::{Participant, Proof, TransactionKey};

/// All that one shard has for another in one turn.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notes {
    pub from: ShardId,
    pub to: ShardId,
    pub notes: Vec<Note>,
    /// How many ends of logs the sender's ledger has learned of. Notes count only between shards that agree on that.
    pub ends_seen: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Note {
    /// To the coordinator: may this producer write to these participants?
    Enlist(QuestionId, Transactor, Vec<Participant>),
    /// Likewise, for a write that is going to be refused. Its transaction must not commit without it.
    Doom(QuestionId, Transactor, Vec<Participant>),
    /// It may, and the transaction will send them its marker.
    Enlisted(QuestionId, Result<Enlistment, TransactionRefusal>),
    /// From the coordinator.
    Marker(Marker),
    /// To a group, in place of a marker that waits for the partitions. Its old offsets must not be shown any more.
    Committing(TransactionKey),
    /// These participants have no part in that transaction any more, and will never have one.
    /// If the marker had a proof, this also says how far the sender's log must be kept to have their records.
    Marked(TransactionKey, Vec<Participant>, Option<(Incarnation, LogIndex)>),
    /// To the coordinator: these have had their parts for a while. It answers with a marker, unless the transaction is open.
    Inquire(TransactionKey, Vec<Participant>),
    /// Since cluster version 6, it says so if it is.
    Open(TransactionKey),
    /// To every shard, from a coordinator that has lost track: do you know that this was committed?
    Recall(TransactionKey),
    Recalled(TransactionKey, bool),
    /// To every shard: how far must it be sealed for the bucket to have all that it has now?
    AskSealGoal(QuestionId),
    SealGoal(QuestionId, Incarnation, LogIndex),
    /// Since cluster version 6, to every shard: after which entry has no transaction written there?
    AskLastWrite(QuestionId),
    LastWrite(QuestionId, Incarnation, LogIndex),
    /// Since cluster version 7, to their shard: my groups read these, and this incarnation of the catalog does not say so.
    Reads(Incarnation, Vec<PartitionId>),
    /// No trim of these will pass you by, until that incarnation or any log meets a disaster.
    Noted(Incarnation, Vec<PartitionId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Enlistment {
    /// Of the transaction that the write joins.
    pub number: TransactionNumber,
    /// The last one that its producer has aborted under the same epoch. Since cluster version 7.
    pub last_abort: Option<TransactionNumber>,
}

/// A shard has one leader in a term, so only whoever asked takes the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QuestionId {
    pub term: Term,
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Marker {
    pub key: TransactionKey,
    pub decision: Decision,
    pub participants: Vec<Participant>,
    pub proof: Option<Proof>,
}
