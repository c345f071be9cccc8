//! What clients ask about transactions, and what they are told. Kafka's codes are chosen at the wire.

use std::sync::Arc;
use std::time::Duration;

use weir_group::Groups;
use weir_types::{
    Decision, LogEnd, Offset, PartitionId, ProducerEpoch, ProducerId, Timestamp,
    TransactionRefusal, Transactor,
};

use crate::Transactions;

/// All but the last three go to the shard that coordinates the id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionRequest {
    Init(Init),
    /// Adds all of them, or none.
    Add(Transactor, Vec<Participant>),
    End {
        transactor: Transactor,
        decision: Decision,
        /// An unused id. It is needed only under KIP-890, at [`crate::limits::LAST_EPOCH`].
        fresh: Option<ProducerId>,
    },
    Describe {
        id: Arc<str>,
    },
    /// The ids on one shard that follow this one.
    List {
        after: Option<Arc<str>>,
    },
    /// To the partition's shard.
    Producers(PartitionId),
    /// What a revival of any shard could tear. The local replica answers, whether it leads or not.
    InDoubt,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Init {
    pub id: Arc<str>,
    /// Who has logged in, if anybody. The id takes that user's share of the shard.
    pub user: Arc<str>,
    pub timeout: Duration,
    /// Who the producer was until now, if it only wants a new epoch (KIP-360).
    pub was: Option<ProducerEpoch>,
    /// An unused id, issued to this user and client. It is taken if the id's own will not do.
    pub fresh: ProducerId,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Participant {
    Partition(PartitionId),
    Group(Arc<str>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionReply {
    Refused(TransactionRefusal),
    /// To `Init` and `End`: who the producer is from now on.
    Producer(ProducerEpoch),
    /// To `Add`.
    Done,
    /// `None` if there is no such id.
    Described(Option<Description>),
    /// Sorted, and without participants. If there are [`crate::limits::LISTED_AT_ONCE`], more may follow.
    Listed(Vec<Description>),
    Producers(Vec<DescribedProducer>),
    InDoubt(InDoubt),
}

/// One shard's transactions of which another shard may not have sealed its share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InDoubt {
    pub ids: Vec<String>,
    /// By group: the offset from before those transactions.
    pub safe_offsets: Vec<(String, PartitionId, Option<Offset>)>,
}

impl InDoubt {
    /// Before cluster version 6, a revival can commit pending offsets whose output it has lost.
    pub fn of(state: &Transactions, groups: &Groups, ends: &[LogEnd], with_pending: bool) -> Self {
        let mut safe_offsets = state.safe_offsets(groups, ends);
        for (group, part) in state.parts.all().filter(|_| with_pending) {
            let stored = |id| groups.committed(group.name(), id).map(|it| it.offset);
            safe_offsets
                .extend(part.offsets.keys().map(|&id| (group.name().into(), id, stored(id))));
        }
        Self { ids: state.ids_in_doubt().map(String::from).collect(), safe_offsets }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    pub id: Arc<str>,
    pub user: Arc<str>,
    pub instance: ProducerEpoch,
    pub state: TransactionState,
    pub timeout: Duration,
    /// Of the transaction that is open or ending.
    pub began: Option<Timestamp>,
    pub participants: Vec<Participant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionState {
    Empty,
    Ongoing,
    /// Its markers are on their way.
    Ending(Decision),
    Ended(Decision),
}

impl TransactionState {
    /// As Kafka's tools spell it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Empty => "Empty",
            Self::Ongoing => "Ongoing",
            Self::Ending(Decision::Commit) => "PrepareCommit",
            Self::Ending(Decision::Abort) => "PrepareAbort",
            Self::Ended(Decision::Commit) => "CompleteCommit",
            Self::Ended(Decision::Abort) => "CompleteAbort",
        }
    }
}

/// What a partition knows of a producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DescribedProducer {
    pub instance: ProducerEpoch,
    pub last_sequence: Option<i32>,
    /// Where its open transaction begins in this partition.
    pub open_from: Option<Offset>,
}

impl Participant {
    pub fn partition(&self) -> Option<PartitionId> {
        if let Self::Partition(id) = self { Some(*id) } else { None }
    }

    /// Empty for a partition.
    pub(crate) fn name(&self) -> &str {
        match self {
            Self::Partition(_) => "",
            Self::Group(name) => name,
        }
    }
}
