//! Converts peers' messages and the catalog's entries to and from their messages in `node.proto`.

mod heartbeat;
mod offsets;
mod probe;
mod proxy;
#[cfg(test)]
mod samples;

use bytes::{Buf, BufMut, Bytes};
use prost::Message as _;
use weir_proto::node as proto;
use weir_proto::node::peer_message::Body as Kind;
use weir_proto::node::relayed::Body as RelayedKind;
use weir_raft::Message;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{ClusterVersion, LogId, ShardId};

use crate::PeerMessage;
use crate::interface::message::Body;
use crate::interface::message::EndsRequest;
use crate::interface::message::EndsResponse;
use crate::interface::message::Forwarded;
use crate::interface::message::Proposal;
use crate::interface::message::ProposalId;
use crate::interface::message::Relayed;
use crate::interface::message::RequestId;

impl PeerMessage {
    /// Appends the frame's parts to `out`. A replica's entries are among them, and are not copied.
    pub fn encode(&self, out: &mut Vec<Bytes>) {
        let Self { version, body } = self;
        let mut head = head_of(body);
        if !version.has_lean_heartbeats()
            && let (Body::Heartbeat(live), Kind::Heartbeat(sent)) = (body, &mut head)
        {
            heartbeat::list_brokers(&live.broker, sent.broker.get_or_insert_default());
        }
        let head = proto::PeerMessage { body: Some(head) };
        let size = head.encoded_len();
        let mut bytes = Vec::with_capacity(8 + size);
        bytes.put_u32_le(version.0);
        bytes.put_u32_le(size as u32);
        head.encode(&mut bytes).expect("a vector grows as needed");
        out.push(bytes.into());
        if let Body::Replica(_, _, message) = body {
            message.encode(out);
        }
    }

    /// Their data ends the frame.
    pub fn entries(&self) -> &[weir_log::Entry] {
        match &self.body {
            Body::Replica(_, _, message) => message.entries(),
            _ => &[],
        }
    }

    pub fn decode(mut bytes: Bytes) -> Decoded<Self> {
        // Every protocol that there will ever be begins so.
        let version = ClusterVersion(bytes.try_get_u32_le().map_err(|_| Malformed)?);
        // There will never be so many, and garbage must not pass for a reason to stop.
        if version.0 > u16::MAX.into() {
            return Err(Malformed);
        }
        if version > ClusterVersion::NEWEST {
            return Ok(Self { version, body: Body::Unread });
        }
        let size = bytes.try_get_u32_le().map_err(|_| Malformed)? as usize;
        let head = proto::PeerMessage::decode(bytes.get(..size).ok_or(Malformed)?);
        bytes.advance(size);
        let body = match head.map_err(|_| Malformed)?.body {
            Some(Kind::Replica(proto::ReplicaHeader { log, catalog_incarnation })) => {
                let log = required(log)?;
                let incarnation = match log {
                    LogId::Catalog => live(catalog_incarnation)?,
                    LogId::Shard(_, incarnation) => incarnation,
                };
                Body::Replica(log, incarnation, Message::decode(bytes)?)
            }
            Some(Kind::Heartbeat(heartbeat)) => Body::Heartbeat(Box::new(live(heartbeat)?)),
            Some(Kind::Proposal(forwarded)) => Body::Propose(live(forwarded)?),
            Some(Kind::BoundsRequest(request)) => ask_ends(request)?,
            Some(Kind::Relayed(relayed)) => relayed_from_proto(relayed)?,
            Some(Kind::BoundsResponse(response)) => Body::Ends(live(response)?),
            Some(Kind::Transactions(notes)) => Body::Transactions(live(notes)?),
            Some(Kind::OffsetsRequest(it)) => offsets::request_from_proto(it)?,
            Some(Kind::OffsetsResponse(it)) => offsets::answer_from_proto(it)?,
            Some(Kind::Proxy(it)) => proxy::from_proto(it)?,
            Some(Kind::QuotaUse(it)) => quota_use(it)?,
            Some(Kind::Probe(it)) => Body::Probe(probe::probe_from_proto(it)),
            Some(Kind::ProbeAnswer(it)) => Body::ProbeAnswer(probe::answer_from_proto(it)),
            None => Body::Unread,
        };
        Ok(Self { version, body })
    }
}

fn ask_ends(proto::BoundsRequest { log, id, partitions }: proto::BoundsRequest) -> Decoded<Body> {
    let request = EndsRequest { id: required(id)?, partitions: live(partitions)?, via: None };
    Ok(Body::AskEnds(required(log)?, request))
}

fn quota_use(proto::QuotaUse { key, amount }: proto::QuotaUse) -> Decoded<Body> {
    if key.len() != amount.len() || !amount.iter().all(|&it| weir_catalog::is_quota_rate(it)) {
        return Err(Malformed);
    }
    Ok(Body::QuotaUse(live::<Vec<_>>(key)?.into_iter().zip(amount).collect()))
}

fn relayed_from_proto(proto::Relayed { from, to, body }: proto::Relayed) -> Decoded<Body> {
    let body = match body {
        Some(RelayedKind::Proposal(forwarded)) => Body::Propose(live(forwarded)?),
        Some(RelayedKind::BoundsRequest(request)) => ask_ends(request)?,
        Some(RelayedKind::BoundsResponse(response)) => Body::Ends(live(response)?),
        Some(RelayedKind::Transactions(notes)) => Body::Transactions(live(notes)?),
        Some(RelayedKind::QuotaUse(it)) => quota_use(it)?,
        None => return Ok(Body::Unread),
    };
    Ok(Body::Relayed(Relayed { from: live(from)?, to: live(to)?, body: Box::new(body) }))
}

fn relayed_to_proto(Relayed { from, to, body }: &Relayed) -> proto::Relayed {
    let body = match head_of(body) {
        Kind::Proposal(forwarded) => RelayedKind::Proposal(forwarded),
        Kind::BoundsRequest(request) => RelayedKind::BoundsRequest(request),
        Kind::BoundsResponse(response) => RelayedKind::BoundsResponse(response),
        Kind::Transactions(notes) => RelayedKind::Transactions(notes),
        Kind::QuotaUse(it) => RelayedKind::QuotaUse(it),
        _ => unreachable!("nothing else is relayed"),
    };
    proto::Relayed { from: from.to_proto(), to: to.to_proto(), body: Some(body) }
}

fn head_of(body: &Body) -> Kind {
    match body {
        Body::Replica(log, incarnation, _) => Kind::Replica(proto::ReplicaHeader {
            log: Some(log.to_proto()),
            catalog_incarnation: if *log == LogId::Catalog { incarnation.to_proto() } else { 0 },
        }),
        Body::Heartbeat(heartbeat) => Kind::Heartbeat(heartbeat.to_proto()),
        Body::Propose(forwarded) => Kind::Proposal(forwarded.to_proto()),
        Body::AskEnds(log, EndsRequest { id, partitions, via: _ }) => {
            Kind::BoundsRequest(proto::BoundsRequest {
                log: Some(log.to_proto()),
                id: Some(id.to_proto()),
                partitions: partitions.to_proto(),
            })
        }
        Body::Ends(response) => Kind::BoundsResponse(response.to_proto()),
        Body::Transactions(notes) => Kind::Transactions(notes.to_proto()),
        Body::AskOffsets(id, asked) => Kind::OffsetsRequest(offsets::request_to_proto(id, asked)),
        Body::Offsets(id, topics, answer) => {
            Kind::OffsetsResponse(offsets::answer_to_proto(id, *topics, answer))
        }
        Body::Proxy(log, message) => Kind::Proxy(proxy::to_proto(*log, message)),
        Body::QuotaUse(used) => {
            let (key, amount) = used.iter().map(|(key, amount)| (key.to_proto(), amount)).unzip();
            Kind::QuotaUse(proto::QuotaUse { key, amount })
        }
        Body::Probe(it) => Kind::Probe(probe::probe_to_proto(*it)),
        Body::ProbeAnswer(it) => Kind::ProbeAnswer(probe::answer_to_proto(*it)),
        Body::Relayed(relayed) => Kind::Relayed(relayed_to_proto(relayed)),
        Body::Unread => unreachable!("it is only ever received"),
    }
}

impl Format for Proposal {
    type Proto = proto::Proposal;

    fn to_proto(&self) -> Self::Proto {
        let Self { id, command } = self;
        proto::Proposal { id: Some(id.to_proto()), command: Some(command.to_proto()) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { id: required(proto.id)?, command: required(proto.command)? })
    }
}

impl Format for ProposalId {
    type Proto = proto::ProposalId;

    fn to_proto(&self) -> Self::Proto {
        let Self { origin, number } = *self;
        proto::ProposalId { boot_id: origin.to_proto(), number }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { origin: live(proto.boot_id)?, number: proto.number })
    }
}

impl Format for Forwarded {
    type Proto = proto::ForwardedProposal;

    fn to_proto(&self) -> Self::Proto {
        let Self { term, id, absent_through, entry } = self;
        proto::ForwardedProposal {
            term: term.to_proto(),
            id: Some(id.to_proto()),
            absent_through: absent_through.to_proto(),
            entry: entry.clone(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            term: live(proto.term)?,
            id: required(proto.id)?,
            absent_through: live(proto.absent_through)?,
            entry: proto.entry,
        })
    }
}

/// A request's number has its asker above these. Every build gives the number back as it came.
const SERIAL_BITS: u32 = 48;

impl Format for RequestId {
    type Proto = proto::BoundsRequestId;

    fn to_proto(&self) -> Self::Proto {
        let Self { boot_id, asker, serial, shard } = *self;
        let number = u64::from(asker.0) << SERIAL_BITS | serial;
        proto::BoundsRequestId { boot_id: boot_id.to_proto(), number, shard: shard.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            boot_id: live(proto.boot_id)?,
            asker: ShardId((proto.number >> SERIAL_BITS) as u16),
            serial: proto.number % (1 << SERIAL_BITS),
            shard: live(proto.shard)?,
        })
    }
}

impl Format for EndsResponse {
    type Proto = proto::BoundsResponse;

    fn to_proto(&self) -> Self::Proto {
        let Self { id, bounds, is_complete, is_read_only } = self;
        let partitions = bounds.iter().map(|(partition, start, end)| proto::PartitionBounds {
            partition: Some(partition.to_proto()),
            log_start_offset: start.to_proto(),
            high_watermark: end.to_proto(),
        });
        proto::BoundsResponse {
            id: Some(id.to_proto()),
            partitions: partitions.collect(),
            is_complete: *is_complete,
            is_read_only: *is_read_only,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let proto::BoundsResponse { id, partitions, is_complete, is_read_only } = proto;
        let bounds = each(partitions, |it| {
            Ok((required(it.partition)?, live(it.log_start_offset)?, live(it.high_watermark)?))
        })?;
        Ok(Self { id: required(id)?, bounds, is_complete, is_read_only })
    }
}

/// Converts every row of a repeated field.
fn each<P, T, C: FromIterator<T>>(rows: Vec<P>, convert: impl Fn(P) -> Decoded<T>) -> Decoded<C> {
    rows.into_iter().map(convert).collect()
}
