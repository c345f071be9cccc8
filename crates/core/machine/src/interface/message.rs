//! What brokers say to each other. `format` turns it into bytes.
//!
//! The transport may drop, delay, repeat and reorder these. It adds the length and the checksum.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_catalog::{Command, QuotaKey};
use weir_group::{Committed, OffsetQuery};
use weir_health::{Probe, ProbeAnswer, ProbeSize};
use weir_raft::{Lane, Message};
use weir_transaction::Notes;
use weir_types::{
    BootId, BrokerId, CatalogVersion, ClusterVersion, Incarnation, LogId, LogIndex, Offset,
    PartitionId, ShardId, Term, Timestamp,
};

use crate::interface::proxy::ProxyMessage;
use crate::{BrokerReport, Leader, LogReport};

#[derive(Clone, Debug)]
pub struct PeerMessage {
    /// The cluster version as its sender knows it. Nothing in the body is of a later one.
    pub version: ClusterVersion,
    pub body: Body,
}

#[derive(Clone, Debug)]
pub enum Body {
    /// With the incarnation of the log, since the catalog's is not in its id.
    Replica(LogId, Incarnation, Message),
    AskEnds(LogId, EndsRequest),
    Ends(EndsResponse),
    /// With the user whose turn it takes. Since cluster version 6, like its answer.
    AskOffsets(RequestId, Box<(String, OffsetQuery)>),
    /// With the version of the topics in the coordinator's copy of the catalog.
    Offsets(RequestId, CatalogVersion, OffsetsAnswer),
    /// Since cluster version 5.
    Transactions(Notes),
    /// Since cluster version 7.
    Proxy(LogId, Box<ProxyMessage>),
    Heartbeat(Box<BrokerHeartbeat>),
    Propose(Forwarded),
    Probe(Probe),
    ProbeAnswer(ProbeAnswer),
    Relayed(Relayed),
    /// What its sender's clients have used of their quotas since the last. It is for the Kafka layer, and
    /// no machine reads it. Since cluster version 5.
    QuotaUse(Vec<(QuotaKey, f64)>),
    /// It is of a version or a kind that this build does not know.
    Unread,
}

impl PeerMessage {
    /// It forwards a command to the catalog's leader.
    pub fn is_proposal(&self) -> bool {
        match &self.body {
            Body::Relayed(relayed) => matches!(*relayed.body, Body::Propose(_)),
            body => matches!(body, Body::Propose(_)),
        }
    }

    pub fn is_of_the_catalog(&self) -> bool {
        matches!(self.body, Body::Replica(LogId::Catalog, ..))
    }

    pub fn lane(&self) -> Lane {
        match &self.body {
            Body::Replica(_, _, message) => message.lane(),
            Body::Proxy(_, message) => message.lane(),
            Body::Heartbeat(_) | Body::QuotaUse(_) | Body::Unread => Lane::Control,
            Body::AskEnds(..) | Body::Ends(_) | Body::Transactions(_) => Lane::Data,
            Body::AskOffsets(..) | Body::Offsets(..) => Lane::Data,
            Body::Propose(_) | Body::Relayed(_) => Lane::Data,
            Body::Probe(probe) | Body::ProbeAnswer(ProbeAnswer { probe, .. }) => match probe.size {
                ProbeSize::Small => Lane::Control,
                ProbeSize::Large => Lane::Data,
            },
        }
    }
}

/// A proposal, a report on quotas, or what two shards say to each other, on its way through a third broker.
#[derive(Clone, Debug)]
pub struct Relayed {
    pub from: BrokerId,
    pub to: BrokerId,
    pub body: Box<Body>,
}

#[derive(Clone, Debug, Default)]
pub struct BrokerHeartbeat {
    pub broker: BrokerReport,
    /// Of the catalog's log.
    pub incarnation: Incarnation,
    pub leading: BTreeMap<LogId, LogReport>,
    /// The voters that its mute replicas have yet to hear from.
    pub awaited: Vec<(LogId, BrokerId)>,
    /// The other brokers that it hears leading a log. Never hearsay, which could go round for ever.
    pub heard_leaders: BTreeMap<LogId, Leader>,
    pub clock: Option<ClockReading>,
    /// By its copy of the catalog, for those whose copies are behind.
    pub open_incarnations: BTreeMap<ShardId, Incarnation>,
}

/// A broker's time of day.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub wall: Timestamp,
    /// What its clock would show, but for a jump that it still doubts.
    pub without_jump: Timestamp,
    /// Since cluster version 7.
    pub opinion: Option<ClockOpinion>,
}

/// What a broker makes of its clock and of the others'.
#[derive(Clone, Copy, Debug)]
pub struct ClockOpinion {
    /// `None` if the bucket refuses the only time that its clock has shown.
    pub vote: Option<Timestamp>,
    /// The last time on which most clocks agreed, carried on to now.
    pub agreed: Option<Timestamp>,
    /// The highest time that it has seen the cluster reach.
    pub reached: Option<Timestamp>,
}

/// Asks a shard's leader where these partitions start and end.
#[derive(Clone, Debug)]
pub struct EndsRequest {
    pub id: RequestId,
    pub partitions: Vec<PartitionId>,
    /// The third broker that it came through, as its answer will. This is not sent.
    pub via: Option<BrokerId>,
}

#[derive(Clone, Debug)]
pub struct EndsResponse {
    pub id: RequestId,
    /// Starts and ends. It lacks the partitions that are not on this shard just now.
    pub bounds: Vec<(PartitionId, Offset, Offset)>,
    pub is_complete: bool,
    pub is_read_only: bool,
}

#[derive(Clone, Debug)]
pub enum OffsetsAnswer {
    Offsets(Vec<(PartitionId, Committed)>),
    Unstable(Vec<PartitionId>),
    NotNow,
}

/// With the requester's boot, so that an answer to an earlier process passes for no answer to this
/// one.
#[derive(Clone, Copy, Debug)]
pub struct RequestId {
    pub boot_id: BootId,
    /// The group's shard, which the answer goes to.
    pub asker: ShardId,
    pub serial: u64,
    /// The shard that is asked.
    pub shard: ShardId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProposalId {
    pub origin: BootId,
    pub number: u64,
}

/// An entry of the catalog's log. Every broker applies it, so its origin sees the outcome there,
/// and from then on reads its own write.
pub struct Proposal {
    pub id: ProposalId,
    pub command: Command,
}

#[derive(Clone, Debug)]
pub struct Forwarded {
    pub term: Term,
    pub id: ProposalId,
    /// No copy of it is in the log up to here, so the leader need not remember that far back.
    pub absent_through: LogIndex,
    /// The encoded [`Proposal`].
    pub entry: Bytes,
}

impl BrokerHeartbeat {
    /// It names only troubles, so that nobody follows its sender, or revives anything from it.
    pub fn aloof(troubles: impl IntoIterator<Item = String>) -> Self {
        let broker = BrokerReport { troubles: Vec::from_iter(troubles), ..BrokerReport::default() };
        Self { broker, ..Self::default() }
    }
}
