//! What a leader puts in its shard's log about transactions, and what comes of it.
//!
//! A partition's marker is not among these. It is a batch, which takes an offset like any other.

use std::sync::Arc;

use weir_types::{
    Decision, LogEnd, ProducerEpoch, ProducerId, Timestamp, TransactionNumber, TransactionRefusal,
    Transactor,
};

use crate::{Init, Marker, Outputs, Participant, Proof, Readers, TransactionKey};

/// One entry. The leader puts the time and the limit in it, so that all replicas judge alike (I1).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changes {
    pub now: Timestamp,
    /// What the shard's ids may weigh together.
    pub limit: usize,
    /// It rises when any shard loses records, by the leader's catalog.
    pub losses: u64,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    // The coordinator's.
    Init(Init),
    /// Opens a transaction, if the id has none.
    Add(Transactor, Vec<Participant>),
    /// Like an enlistment, after which the transaction can only abort.
    Doom(Transactor, Vec<Participant>),
    End {
        transactor: Transactor,
        decision: Decision,
        fresh: Option<ProducerId>,
    },
    /// Aborts this transaction if it is still open, and raises the epoch.
    Abort {
        id: Arc<str>,
        number: TransactionNumber,
    },
    /// Every participant has its marker.
    Complete {
        id: Arc<str>,
        number: TransactionNumber,
        /// What its groups were told, if it has committed offsets.
        proof: Option<Proof>,
    },
    /// Forgets the id, unless it has been used since then.
    Expire {
        id: Arc<str>,
        used: Timestamp,
    },

    // A participant's.
    /// Gives each a part in the transaction, unless it has one of that producer's.
    Begin(TransactionKey, Vec<Participant>),
    /// For groups, and for its proof.
    Mark(Marker),
    /// Every shard has sealed all that it had when this was last logged.
    Settle,
    /// All that disasters have cut off, of which the ledger may have learned the first ones.
    Lose(Vec<LogEnd>),
    /// Since cluster version 6: the transactions whose markers had no proof wrote no further than this.
    Locate(Outputs),

    // An input's shard's, since cluster version 7.
    NoteReaders(Readers),
    /// The catalog knows of these.
    ForgetReaders(Readers),
}

/// Of a coordinator's change.
pub type Outcome = Result<(ProducerEpoch, TransactionNumber), TransactionRefusal>;

impl Change {
    /// The id whose state it changes, if it is a coordinator's.
    pub fn id(&self) -> Option<&Arc<str>> {
        match self {
            Self::Init(Init { id, .. })
            | Self::Add(Transactor { id, .. }, _)
            | Self::Doom(Transactor { id, .. }, _)
            | Self::End { transactor: Transactor { id, .. }, .. }
            | Self::Abort { id, .. }
            | Self::Complete { id, .. }
            | Self::Expire { id, .. } => Some(id),
            Self::Begin(..)
            | Self::Mark(_)
            | Self::Settle
            | Self::Lose(_)
            | Self::Locate(_)
            | Self::NoteReaders(_)
            | Self::ForgetReaders(_) => None,
        }
    }

    /// The id whose transaction it is about.
    pub fn about(&self) -> Option<&Arc<str>> {
        match self {
            Self::Begin(key, _) | Self::Mark(Marker { key, .. }) => Some(&key.id),
            _ => self.id(),
        }
    }

    /// About what it takes in an entry.
    pub fn bytes(&self) -> usize {
        let (id, participants) = match self {
            Self::Add(Transactor { id, .. }, all)
            | Self::Doom(Transactor { id, .. }, all)
            | Self::Begin(TransactionKey { id, .. }, all)
            | Self::Mark(Marker { key: TransactionKey { id, .. }, participants: all, .. }) => {
                (id.len(), &all[..])
            }
            _ => (self.id().map_or(0, |id| id.len()), &[][..]),
        };
        let places = match self {
            Self::Lose(ends) => ends.len(),
            Self::Locate(outputs) => outputs.0.len(),
            Self::NoteReaders(it) | Self::ForgetReaders(it) => it.all.len(),
            Self::Mark(Marker { proof: Some(it), .. }) | Self::Complete { proof: Some(it), .. } => {
                it.outputs.0.len()
            }
            _ => 0,
        };
        64 + id + 32 * places + participants.iter().map(|it| 16 + it.name().len()).sum::<usize>()
    }
}
