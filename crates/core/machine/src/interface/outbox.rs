//! Everything that a machine wants done.

use std::sync::Arc;
use std::time::Duration;

use weir_log::Change;
use weir_raft::TransferReason;
use weir_types::{BrokerId, LogId, ShardId, Term, Ticket};

use crate::{
    AnyMachine, Appended, BlockingJob, BucketJob, Envelope, PeerMessage, Refusal, Reply,
    ShardEvent, View,
};

/// The driver empties this after each poll, in the order of the fields. Only the node has new shards
/// or a view.
#[derive(Default)]
pub struct Outbox {
    /// It comes first, because the disk is the slowest step of an acknowledgement.
    pub flush: Option<Flush>,
    pub messages: Vec<(BrokerId, PeerMessage)>,
    /// To be started before the view that names them is published.
    pub new_shards: Vec<(ShardId, AnyMachine<ShardEvent>)>,
    /// To be published before any mail or answer is delivered, since they may depend on it.
    pub view: Option<Arc<View>>,
    /// For this broker's other machines.
    pub mail: Vec<Envelope>,
    pub answers: Vec<(RouterId, Answers)>,
    pub blocking_jobs: Vec<BlockingJob>,
    pub bucket_jobs: Vec<BucketJob>,
    /// The last that its replica began. Nothing is to be done about it: a simulator checks the reason.
    pub transfer: Option<Transfer>,
    /// The most that the queue of this broker's link adds, whenever the node has probed its peers.
    pub link_delay: Option<Duration>,
}

/// A leadership transfer, in the term that it is to end.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub log: LogId,
    pub term: Term,
    pub to: BrokerId,
    pub why: TransferReason,
    /// What the log could grow to until then.
    pub quota: u64,
    /// The share of that which was in use.
    pub fullness: f64,
}

/// Changes for the log, to be made durable in order, and after those of earlier flushes.
pub struct Flush {
    pub id: FlushId,
    pub changes: Vec<(LogId, Change)>,
}

/// Each machine counts its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlushId(pub u64);

/// What one turn of a machine has for one router.
#[derive(Debug, Default)]
pub struct Answers {
    pub batches: Vec<(Ticket, Result<Appended, Refusal>)>,
    pub replies: Vec<(Ticket, Reply)>,
    /// Whether the shard that answers would have the router compress its next batches.
    pub wants_frames: Option<(weir_types::ShardId, bool)>,
}

/// Where one batch's result goes. It is not `Clone`, so each batch is answered once.
#[derive(Debug)]
pub struct ReplySlot(pub Ticket);

impl ReplySlot {
    /// The ticket of its request's first part.
    pub fn request(&self) -> Ticket {
        RouterId::of(self.0).ticket(RouterId::key_and_part(self.0).0, 0)
    }
}

/// Tells a broker's routers apart.
///
/// A ticket has its router in the top 12 bits, the request's key there in the next 32, and the part
/// of that request in the last 20.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouterId(pub u16);

impl RouterId {
    /// No thread's. A shard gives its tickets to the requests of other brokers, and takes the answers itself.
    pub const PEERS: Self = Self((1 << 12) - 1);
    /// Likewise, for what its followers pass on.
    pub const PROXIES: Self = Self((1 << 12) - 2);

    pub fn ticket(self, key: usize, part: usize) -> Ticket {
        assert!(self.0 < 1 << 12 && key < 1 << 32 && part < 1 << 20, "a ticket's fields fit");
        Ticket(u64::from(self.0) << 52 | (key as u64) << 20 | part as u64)
    }

    pub fn of(ticket: Ticket) -> Self {
        Self((ticket.0 >> 52) as u16)
    }

    pub fn key_and_part(ticket: Ticket) -> (usize, usize) {
        ((ticket.0 >> 20) as u32 as usize, (ticket.0 % (1 << 20)) as usize)
    }
}
