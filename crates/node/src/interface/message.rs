//! What brokers say to each other.
//!
//! The transport may drop, delay, repeat and reorder these. It adds the length and the checksum.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use weir_records::encoding::{self, Undecodable};
use weir_records::{ClusterVersion, Incarnation, LogId};
use weir_replica::{Lane, Message};

use crate::catalog_copy::proposals::Forwarded;
use crate::commits::{EndsRequest, EndsResponse};
use crate::directory::Announcement;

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
    Announce(Announcement),
    Propose(Forwarded),
    /// It is of a version that this build does not know.
    Unread,
}

/// A replica's message follows its head as it is, so that entries are never copied.
#[derive(Serialize, Deserialize)]
enum Head {
    Replica(LogId, Incarnation),
    AskEnds(LogId, EndsRequest),
    Ends(EndsResponse),
    Announce(Announcement),
    Propose(Forwarded),
}

impl PeerMessage {
    pub fn lane(&self) -> Lane {
        match &self.body {
            Body::Replica(_, _, message) => message.lane(),
            Body::Announce(_) | Body::Unread => Lane::Control,
            Body::AskEnds(..) | Body::Ends(_) => Lane::Data,
            Body::Propose(_) => Lane::Data,
        }
    }

    pub fn encode(self, out: &mut Vec<Bytes>) {
        let (head, rest) = match self.body {
            Body::Replica(log, of, message) => (Head::Replica(log, of), Some(message)),
            Body::AskEnds(log, request) => (Head::AskEnds(log, request), None),
            Body::Ends(response) => (Head::Ends(response), None),
            Body::Announce(announcement) => (Head::Announce(announcement), None),
            Body::Propose(forwarded) => (Head::Propose(forwarded), None),
            Body::Unread => unreachable!("it is only ever received"),
        };
        let head = encoding::encode(&head);
        let (version, size) = (self.version.0.to_le_bytes(), (head.len() as u32).to_le_bytes());
        out.push([&version[..], &size, &head].concat().into());
        if let Some(message) = rest {
            message.encode(out);
        }
    }

    pub fn decode(mut bytes: Bytes) -> Result<Self, Undecodable> {
        // Every protocol that there will ever be begins so.
        let version = ClusterVersion(bytes.try_get_u32_le().map_err(|_| Undecodable::Malformed)?);
        if version > ClusterVersion::NEWEST {
            return Ok(Self { version, body: Body::Unread });
        }
        let size = bytes.try_get_u32_le().map_err(|_| Undecodable::Malformed)? as usize;
        let head = encoding::decode(bytes.get(..size).ok_or(Undecodable::Malformed)?)?;
        bytes.advance(size);
        let body = match head {
            Head::Replica(log, of) => Body::Replica(log, of, Message::decode(bytes)?),
            Head::AskEnds(log, request) => Body::AskEnds(log, request),
            Head::Ends(response) => Body::Ends(response),
            Head::Announce(announcement) => Body::Announce(announcement),
            Head::Propose(forwarded) => Body::Propose(forwarded),
        };
        Ok(Self { version, body })
    }
}
