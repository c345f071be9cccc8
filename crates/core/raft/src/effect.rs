//! What a replica asks of the node around it.

use weir_log::{Change, Checkpoint, Entry};
use weir_types::{BrokerId, LogIndex, Term};

use crate::{Message, RaftEvent};

#[derive(Clone, Debug)]
pub enum Effect {
    /// It may be dropped, delayed, duplicated or reordered.
    Send(BrokerId, Message),
    /// Writes become durable in order. Report them with `Replica::written`.
    Write(WriteId, Change),
    /// Answer with `Replica::read_done`: at least the first entry, or an error.
    Read { id: ReadId, from: LogIndex, through: LogIndex, max_bytes: usize },
    /// Replace the state machine. One of these comes before the first `Apply`.
    Restore(Checkpoint),
    /// A committed entry. They come in order and without gaps.
    Apply(Entry),
    /// For the broker's log: this happened, and the replica is now in this term.
    Tell(Term, RaftEvent),
}

/// Counts one replica's writes from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// Counts one replica's reads from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);
