//! Everything that can happen to a shard on one broker, and all that it tells the node.

use std::collections::BTreeSet;

use weir_catalog::{Command, Outcome, Rejection};
use weir_group::GroupCall;
use weir_log::{CleanStop, Damage};
use weir_shard::Frame;
use weir_transaction::TransactionRequest;
use weir_types::{
    Batch, BrokerId, CatalogVersion, ClusterVersion, LogId, Moment, PartitionId, Ticket, Transactor,
};

use crate::interface::message::EndsRequest;
use crate::interface::message::EndsResponse;
use crate::interface::outbox::ReplySlot;
use crate::interface::query::Query;
use crate::interface::shard_status::ShardStatus;
use crate::quotas::{Grant, SpaceRequest};
use crate::{Done, FlushId, Lookup, PeerMessage, Refusal, WriteTimes};

pub enum ShardEvent {
    /// The requests that came before a tick of this pace have all been passed on. It need never come.
    Tick(std::time::Duration),
    // From a router.
    Produce(Produce),
    ProduceInTransaction(Box<(Transactor, Produce, WriteTimes)>),
    /// Nobody waits for these produces, so their batches are not to be proposed. Each is named by the
    /// ticket of its first part.
    Withdraw(BTreeSet<Ticket>),
    Read(Ticket, Query),
    /// With the catalog that routed it.
    LookUpAnywhere(Ticket, CatalogVersion, Vec<(PartitionId, Lookup)>),
    /// The fetch is to be answered now, with whatever there is.
    EndWait(Ticket),
    Group(Ticket, Box<GroupCall>),
    Transaction(Ticket, Box<TransactionRequest>),

    // From the driver.
    Message(BrokerId, PeerMessage),
    Flushed(FlushId),
    Done(Done),

    // From the node. Whatever lasts is in the view instead.
    Grant(Grant),
    /// What came of a command that this shard proposed to the catalog.
    Settled(Purpose, Box<Result<Result<Outcome, Rejection>, Refusal>>),
    PeerClosed(BrokerId),
    /// It is this shard's turn to go back to its preferred leader.
    TransferToPreferred,
    /// The scrubber has found this.
    Damage(LogId, Damage),
    /// Until then, a mute replica waits for the proof of this clean stop instead of rejoining.
    ExpectClaim(CleanStop, Moment),
    Claimed(CleanStop),
    Vouch(Option<LogId>),
    Revive(LogId),

    // Between this broker's shards.
    /// How far has the replica here applied these partitions? It need not lead.
    AskApplied(EndsRequest),
    Applied(EndsResponse),
}

/// The batches that one router has for one shard.
pub struct Produce {
    /// The catalog that put them on this shard.
    pub routed_by: CatalogVersion,
    pub batches: Vec<(PartitionId, Batch, ReplySlot)>,
    /// Each with the place in `batches` at which it begins.
    pub frames: Vec<(usize, Box<Frame>)>,
}

impl Produce {
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.batches.iter().map(|(partition, ..)| *partition)
    }

    pub fn into_slots(self) -> impl Iterator<Item = ReplySlot> {
        self.batches.into_iter().map(|(.., slot)| slot)
    }
}

/// From a shard to the node.
pub enum ShardNews {
    Status(Box<ShardStatus>),
    NeedsSpace(SpaceRequest),
    Propose(Box<Command>, Purpose),
    /// Its replica has heard that another disk has taken this one's place.
    Superseded,
    /// A peer's message was of a later cluster version than the shard knew of.
    Version(BrokerId, ClusterVersion),
}

/// Who wants to know the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Client(Ticket),
    ProducerIds,
    Seed(LogId),
    Revival(LogId),
    /// The planner makes no new plan while a step of the last may still take effect.
    Plan,
    /// It is withdrawn if the broker may no longer write to its bucket (I13). Otherwise it is unwatched.
    Seal,
    /// The proposer watches the catalog, and proposes again if it must.
    Unwatched,
}
