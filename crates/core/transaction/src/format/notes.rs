//! The format of what leaders say to each other.

use weir_proto::transaction as proto;
use weir_proto::transaction::note::{self, Kind};
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};

use super::{keyed, pack_place, unpack_place};
use crate::{Enlistment, Note, Notes, QuestionId};

impl Format for Notes {
    type Proto = proto::Notes;

    fn to_proto(&self) -> Self::Proto {
        let Self { from, to, notes, ends_seen } = self;
        proto::Notes {
            from: from.to_proto(),
            to: to.to_proto(),
            notes: notes.to_proto(),
            ends_seen: ends_seen.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            from: live(proto.from)?,
            to: live(proto.to)?,
            notes: live(proto.notes)?,
            ends_seen: live(proto.ends_seen)?,
        })
    }
}

impl Format for Note {
    type Proto = proto::Note;

    fn to_proto(&self) -> Self::Proto {
        let kind = match self {
            Self::Enlist(question, transactor, participants) => Kind::Enlist(note::Enlist {
                question: Some(question.to_proto()),
                transactor: Some(transactor.to_proto()),
                participants: participants.to_proto(),
            }),
            Self::Doom(question, transactor, participants) => Kind::Doom(note::Enlist {
                question: Some(question.to_proto()),
                transactor: Some(transactor.to_proto()),
                participants: participants.to_proto(),
            }),
            Self::Enlisted(question, answer) => Kind::Enlisted(note::Enlisted {
                question: Some(question.to_proto()),
                number: answer.map_or(0, |it| it.number.0),
                last_abort: answer.ok().and_then(|it| it.last_abort).map(|it| it.0),
                refusal: answer.err().to_proto(),
            }),
            Self::Marker(marker) => Kind::Marker(marker.to_proto()),
            Self::Marked(key, participants, written) => Kind::Marked(proto::KeyedParticipants {
                written_through: written.map(pack_place),
                ..keyed(key, participants)
            }),
            Self::Committing(key) => Kind::Committing(key.to_proto()),
            Self::Open(key) => Kind::Open(key.to_proto()),
            Self::Recall(key) => Kind::Recall(key.to_proto()),
            Self::Recalled(key, is_committed) => Kind::Recalled(note::Recalled {
                key: Some(key.to_proto()),
                is_committed: *is_committed,
            }),
            Self::Inquire(key, participants) => Kind::Inquire(keyed(key, participants)),
            Self::AskLastWrite(question) => Kind::AskLastWrite(question.to_proto()),
            Self::LastWrite(question, incarnation, index) => Kind::LastWrite(note::LastWrite {
                question: Some(question.to_proto()),
                place: Some(pack_place((*incarnation, *index))),
            }),
            Self::Reads(catalog, partitions) => Kind::Reads(note::Inputs {
                catalog_incarnation: catalog.0,
                partitions: partitions.to_proto(),
            }),
            Self::Noted(catalog, partitions) => Kind::Noted(note::Inputs {
                catalog_incarnation: catalog.0,
                partitions: partitions.to_proto(),
            }),
            Self::AskSealGoal(question) => Kind::AskSealGoal(question.to_proto()),
            Self::SealGoal(question, incarnation, index) => Kind::SealGoal(note::SealGoal {
                question: Some(question.to_proto()),
                incarnation: incarnation.0,
                index: index.0,
            }),
        };
        proto::Note { kind: Some(kind) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto.kind.ok_or(Malformed)? {
            Kind::Enlist(it) => Self::Enlist(
                required(it.question)?,
                required(it.transactor)?,
                live(it.participants)?,
            ),
            Kind::Doom(it) => {
                Self::Doom(required(it.question)?, required(it.transactor)?, live(it.participants)?)
            }
            Kind::Enlisted(it) => {
                let (number, refusal): (_, Option<_>) = (live(it.number)?, live(it.refusal)?);
                let enlistment = Enlistment { number, last_abort: live(it.last_abort)? };
                Self::Enlisted(required(it.question)?, refusal.map_or(Ok(enlistment), Err))
            }
            Kind::Marker(it) => Self::Marker(live(it)?),
            Kind::Marked(it) => Self::Marked(
                required(it.key)?,
                live(it.participants)?,
                it.written_through.map(unpack_place).transpose()?,
            ),
            Kind::Committing(it) => Self::Committing(live(it)?),
            Kind::Open(it) => Self::Open(live(it)?),
            Kind::Recall(it) => Self::Recall(live(it)?),
            Kind::Recalled(it) => Self::Recalled(required(it.key)?, it.is_committed),
            Kind::Inquire(it) => Self::Inquire(required(it.key)?, live(it.participants)?),
            Kind::AskLastWrite(it) => Self::AskLastWrite(live(it)?),
            Kind::LastWrite(it) => {
                let (incarnation, index) = unpack_place(it.place.ok_or(Malformed)?)?;
                Self::LastWrite(required(it.question)?, incarnation, index)
            }
            Kind::Reads(it) => Self::Reads(live(it.catalog_incarnation)?, live(it.partitions)?),
            Kind::Noted(it) => Self::Noted(live(it.catalog_incarnation)?, live(it.partitions)?),
            Kind::AskSealGoal(it) => Self::AskSealGoal(live(it)?),
            Kind::SealGoal(it) => {
                Self::SealGoal(required(it.question)?, live(it.incarnation)?, live(it.index)?)
            }
        })
    }
}

impl Format for QuestionId {
    type Proto = note::QuestionId;

    fn to_proto(&self) -> Self::Proto {
        note::QuestionId { term: self.term.0, serial: self.serial }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { term: live(proto.term)?, serial: proto.serial })
    }
}
