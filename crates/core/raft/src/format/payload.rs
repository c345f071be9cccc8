//! The parts of a message that describe its payload. Each takes its bytes from the frame as a slice.

use bytes::Bytes;
use weir_log::{Entry, EntryKind, Membership};
use weir_proto::replica as proto;
use weir_types::Position;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, decode, live, required};

use super::{position, require, term};
use crate::message::{AppendRequest, Message, Offer, Piece, Rpc, Snapshot, SnapshotPart};

impl Message {
    /// Their data ends the frame.
    pub fn entries(&self) -> &[Entry] {
        self.body.entries()
    }
}

impl Rpc {
    fn entries(&self) -> &[Entry] {
        match self {
            Self::AppendRequest(AppendRequest { piece, .. })
            | Self::CopiedEntries { piece, .. }
            | Self::RepairEntries(piece) => &piece.entries,
            _ => &[],
        }
    }

    pub(super) fn payload(&self) -> impl Iterator<Item = &Bytes> {
        let state = match self {
            Self::InstallSnapshot { checkpoint, .. }
            | Self::CopiedCheckpoint(_, checkpoint)
            | Self::RepairSnapshot(checkpoint) => Some(&checkpoint.state),
            Self::PartResponse(part) => Some(&part.bytes),
            _ => None,
        };
        self.entries().iter().map(|entry| &entry.data).chain(state)
    }
}

impl Piece {
    pub(super) fn to_proto(&self) -> proto::Entries {
        let Self { after, entries } = self;
        let length = |entry: &Entry| entry.data.len().try_into().expect("no entry is near 4 GiB");
        let mut proto = proto::Entries {
            previous: Some(after.to_proto()),
            length: entries.iter().map(length).collect(),
            ..Default::default()
        };
        if self.last().term != after.term {
            proto.term = entries.iter().map(|entry| entry.position.term.to_proto()).collect();
        }
        if entries.iter().any(|entry| entry.kind != EntryKind::Command) {
            proto.kind = entries.iter().map(|entry| entry.kind.to_proto()).collect();
        }
        proto
    }

    pub(super) fn from_proto(proto: proto::Entries, payload: &mut Bytes) -> Decoded<Self> {
        let count = proto.length.len();
        require([proto.term.len(), proto.kind.len()].iter().all(|len| [0, count].contains(len)))?;
        let mut piece =
            Self { after: position(proto.previous)?, entries: Vec::with_capacity(count) };
        for (row, &length) in proto.length.iter().enumerate() {
            let previous = piece.last();
            let term = term(proto.term.get(row).copied().unwrap_or(previous.term.0))?;
            require(term >= previous.term && length as usize <= payload.len())?;
            let kind = proto.kind.get(row).map_or(Ok(EntryKind::Command), |&kind| live(kind))?;
            let data = payload.split_to(length as usize);
            if kind == EntryKind::Membership {
                require(!decode::<Membership>(&data)?.voters.is_empty())?;
            }
            let position = Position { term, index: previous.index.next() };
            piece.entries.push(Entry::new(position, kind, data));
        }
        Ok(piece)
    }
}

impl Snapshot {
    pub(super) fn to_proto(&self) -> proto::Snapshot {
        let Self { position, membership, offer, state: _ } = self;
        proto::Snapshot {
            position: Some(position.to_proto()),
            membership: Some(membership.to_proto()),
            offer: offer.to_proto(),
        }
    }

    pub(super) fn from_proto(proto: proto::Snapshot, payload: &mut Bytes) -> Decoded<Self> {
        let membership: Membership = required(proto.membership)?;
        require(!membership.voters.is_empty())?;
        let (position, offer) = (position(proto.position)?, live(proto.offer)?);
        Ok(Self { position, membership, offer, state: std::mem::take(payload) })
    }
}

impl SnapshotPart {
    pub(super) fn to_proto(&self) -> proto::SnapshotChunk {
        let Self { offer, offset, bytes: _ } = self;
        proto::SnapshotChunk { offer: Some(offer.to_proto()), offset: (*offset).into() }
    }

    pub(super) fn from_proto(proto: proto::SnapshotChunk, bytes: Bytes) -> Decoded<Self> {
        let offset = proto.offset.try_into().map_err(|_| Malformed)?;
        Ok(Self { offer: required(proto.offer)?, offset, bytes })
    }
}

impl Format for Offer {
    type Proto = proto::SnapshotOffer;

    fn to_proto(&self) -> Self::Proto {
        let Self { number, size } = *self;
        proto::SnapshotOffer { number, length: size.into() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { number: proto.number, size: proto.length.try_into().map_err(|_| Malformed)? })
    }
}
