//! What brokers say to each other. `format` turns it into bytes.
//!
//! The transport may drop, delay, repeat and reorder these. It adds the length and the checksum.

use weir_health::{Probe, ProbeAnswer, ProbeSize};
use weir_raft::{Lane, Message};
use weir_types::{ClusterVersion, Incarnation, LogId};

use crate::catalog_copy::proposals::Forwarded;
use crate::peer_table::BrokerHeartbeat;
use crate::shard::commits::{EndsRequest, EndsResponse};

#[derive(Clone, Debug)]
pub struct PeerMessage {
    /// The cluster version as its sender knows it. Nothing in the body is of a later one.
    pub(crate) version: ClusterVersion,
    pub(crate) body: Body,
}

#[derive(Clone, Debug)]
pub(crate) enum Body {
    /// With the incarnation of the log, since the catalog's is not in its id.
    Replica(LogId, Incarnation, Message),
    AskEnds(LogId, EndsRequest),
    Ends(EndsResponse),
    Heartbeat(BrokerHeartbeat),
    Propose(Forwarded),
    Probe(Probe),
    ProbeAnswer(ProbeAnswer),
    /// It is of a version or a kind that this build does not know.
    Unread,
}

impl PeerMessage {
    pub fn lane(&self) -> Lane {
        match &self.body {
            Body::Replica(_, _, message) => message.lane(),
            Body::Heartbeat(_) | Body::Unread => Lane::Control,
            Body::AskEnds(..) | Body::Ends(_) => Lane::Data,
            Body::Propose(_) => Lane::Data,
            Body::Probe(probe) | Body::ProbeAnswer(ProbeAnswer { probe, .. }) => match probe.size {
                ProbeSize::Small => Lane::Control,
                ProbeSize::Large => Lane::Data,
            },
        }
    }
}
