//! Converts what a replica sends to and from the messages of `replica.proto`.
//!
//! A frame is the length of a header, the header, and then the entries' data or the checkpoint's
//! state, which are never copied. The transport adds the checksum.
//!
//! Invariant: a message that `decode` returns is well formed in itself. Whether it fits the
//! receiver's log is checked where it is handled.

mod body;
mod payload;
#[cfg(test)]
mod samples;
mod status;

use bytes::{Buf, BufMut, Bytes};
use prost::Message as _;
use weir_proto::replica as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{Position, Term};

use crate::message::{Credentials, Message, Rpc};

/// No real term or index comes near this, so arithmetic on one from the network cannot overflow.
const CEILING: u64 = 1 << 62;

impl Message {
    /// Appends the frame's parts to `out`.
    pub fn encode(&self, out: &mut Vec<Bytes>) {
        let Self { sender, receiver, credentials: Credentials { disk, digest, registry }, body } =
            self;
        let header = proto::Message {
            sender_boot_id: sender.to_proto(),
            receiver_boot_id: receiver.to_proto(),
            sender_disk_id: disk.to_proto(),
            registry_digest: *digest,
            registry: registry.to_proto(),
            body: Some(body.to_proto()),
        };
        let len = header.encoded_len();
        let mut bytes = Vec::with_capacity(4 + len);
        bytes.put_u32_le(len as u32);
        header.encode_raw(&mut bytes);
        out.push(bytes.into());
        out.extend(body.payload().filter(|part| !part.is_empty()).cloned());
    }

    pub fn decode(mut bytes: Bytes) -> Decoded<Self> {
        let len = bytes.try_get_u32_le().map_err(|_| Malformed)? as usize;
        let header = bytes.get(..len).ok_or(Malformed)?;
        let header = proto::Message::decode(header).map_err(|_| Malformed)?;
        bytes.advance(len);
        let body = Rpc::from_proto(header.body.ok_or(Malformed)?, &mut bytes)?;
        require(bytes.is_empty())?;
        Ok(Self {
            sender: live(header.sender_boot_id)?,
            receiver: live(header.receiver_boot_id)?,
            credentials: Credentials {
                disk: live(header.sender_disk_id)?,
                digest: header.registry_digest,
                registry: live(header.registry)?,
            },
            body,
        })
    }
}

/// raft-rs takes a message of term 0 for one of its own, and checks nothing about it.
fn term(proto: u64) -> Decoded<Term> {
    require((1..CEILING).contains(&proto))?;
    live(proto)
}

fn position(proto: Option<weir_proto::records::Position>) -> Decoded<Position> {
    let position: Position = required(proto)?;
    require(position.term.0 < CEILING && position.index.0 < CEILING)?;
    Ok(position)
}

fn require(condition: bool) -> Decoded<()> {
    condition.then_some(()).ok_or(Malformed)
}
