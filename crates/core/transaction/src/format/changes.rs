//! The format of an entry.

use weir_proto::records::Unit;
use weir_proto::transaction as proto;
use weir_proto::transaction::change::{self, Kind, Numbered};
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};

use super::keyed;
use crate::{Change, Changes, Init};

impl Format for Changes {
    type Proto = proto::Changes;

    fn to_proto(&self) -> Self::Proto {
        let Self { now, limit, losses, changes } = self;
        proto::Changes {
            now_ms: now.0,
            limit_bytes: limit.to_proto(),
            losses: *losses,
            changes: changes.to_proto(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            now: live(proto.now_ms)?,
            limit: live(proto.limit_bytes)?,
            losses: proto.losses,
            changes: live(proto.changes)?,
        })
    }
}

impl Format for Change {
    type Proto = proto::Change;

    fn to_proto(&self) -> Self::Proto {
        let kind = match self {
            Self::Init(Init { id, user, timeout, was, fresh }) => Kind::Init(change::Init {
                id: id.to_string(),
                user: user.to_string(),
                timeout_micros: timeout.to_proto(),
                was: was.to_proto(),
                fresh_producer_id: fresh.0,
            }),
            Self::Add(transactor, participants) => Kind::Add(change::Add {
                transactor: Some(transactor.to_proto()),
                participants: participants.to_proto(),
            }),
            Self::Doom(transactor, participants) => Kind::Doom(change::Add {
                transactor: Some(transactor.to_proto()),
                participants: participants.to_proto(),
            }),
            Self::End { transactor, decision, fresh } => Kind::End(change::End {
                transactor: Some(transactor.to_proto()),
                decision: decision.to_proto(),
                fresh_producer_id: fresh.to_proto(),
            }),
            Self::Abort { id, number } => {
                Kind::Abort(Numbered { id: id.to_string(), number: number.0, proof: None })
            }
            Self::Complete { id, number, proof } => Kind::Complete(Numbered {
                id: id.to_string(),
                number: number.0,
                proof: proof.to_proto(),
            }),
            Self::Lose(ends) => Kind::Lose(change::Lose { ends: ends.to_proto() }),
            Self::Expire { id, used } => {
                Kind::Expire(change::Expire { id: id.to_string(), used_ms: used.0 })
            }
            Self::Begin(key, participants) => Kind::Begin(keyed(key, participants)),
            Self::Mark(marker) => Kind::Mark(marker.to_proto()),
            Self::Locate(outputs) => Kind::Locate(change::Locate { outputs: outputs.to_proto() }),
            Self::Settle => Kind::Settle(Unit {}),
            Self::NoteReaders(it) => Kind::NoteReaders(it.to_proto()),
            Self::ForgetReaders(it) => Kind::ForgetReaders(it.to_proto()),
        };
        proto::Change { kind: Some(kind) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto.kind.ok_or(Malformed)? {
            Kind::Init(it) => Self::Init(Init {
                id: it.id.into(),
                user: it.user.into(),
                timeout: live(it.timeout_micros)?,
                was: live(it.was)?,
                fresh: live(it.fresh_producer_id)?,
            }),
            Kind::Add(it) => Self::Add(required(it.transactor)?, live(it.participants)?),
            Kind::Doom(it) => Self::Doom(required(it.transactor)?, live(it.participants)?),
            Kind::End(it) => Self::End {
                transactor: required(it.transactor)?,
                decision: live(it.decision)?,
                fresh: live(it.fresh_producer_id)?,
            },
            Kind::Abort(it) => Self::Abort { id: it.id.into(), number: live(it.number)? },
            Kind::Complete(it) => Self::Complete {
                id: it.id.into(),
                number: live(it.number)?,
                proof: live(it.proof)?,
            },
            Kind::Lose(it) => Self::Lose(live(it.ends)?),
            Kind::Expire(it) => Self::Expire { id: it.id.into(), used: live(it.used_ms)? },
            Kind::Begin(it) => Self::Begin(required(it.key)?, live(it.participants)?),
            Kind::Mark(it) => Self::Mark(live(it)?),
            Kind::Locate(it) => Self::Locate(live(it.outputs)?),
            Kind::Settle(Unit {}) => Self::Settle,
            Kind::NoteReaders(it) => Self::NoteReaders(live(it)?),
            Kind::ForgetReaders(it) => Self::ForgetReaders(live(it)?),
        })
    }
}
