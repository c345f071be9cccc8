//! What a broker tells the cluster about each of its replicas.

use weir_proto::records::Unit;
use weir_proto::replica as proto;
use weir_proto::replica::trouble::{self, Brokers, Kind};
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{BrokerId, format_as_inner};

use crate::{DamagedPart, ReadRound, Remains, Trouble};

format_as_inner!(ReadRound(u64));

impl Format for Remains {
    type Proto = proto::Remains;

    fn to_proto(&self) -> Self::Proto {
        let Self { voters, standing, committed, last, cut_off, is_beyond_repair } = self;
        proto::Remains {
            voters: voters.to_proto(),
            standing: standing.to_proto(),
            committed: Some(committed.to_proto()),
            last: last.to_proto(),
            entries_after_last: *cut_off,
            is_beyond_repair: *is_beyond_repair,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self {
            voters: live(proto.voters)?,
            standing: live(proto.standing)?,
            committed: required(proto.committed)?,
            last: live(proto.last)?,
            cut_off: proto.entries_after_last,
            is_beyond_repair: proto.is_beyond_repair,
        })
    }
}

impl Format for Trouble {
    type Proto = proto::Trouble;

    fn to_proto(&self) -> Self::Proto {
        let list = |brokers: &Vec<BrokerId>| Brokers { brokers: brokers.to_proto() };
        let kind = match self {
            Self::NoLog => Kind::NoLog(Unit {}),
            Self::WaitingFor(brokers) => Kind::Unproven(list(brokers)),
            Self::Superseded(brokers) => Kind::Superseded(list(brokers)),
            Self::Incomplete(brokers) => Kind::Incomplete(list(brokers)),
            Self::Alone => Kind::Alone(Unit {}),
            Self::Damaged { part, silent } => Kind::Damaged(trouble::Damaged {
                part: Some(part.to_proto()),
                silent_brokers: silent.to_proto(),
            }),
            Self::NoGoodCopy { part, entries_after } => Kind::NoGoodCopy(trouble::NoGoodCopy {
                part: Some(part.to_proto()),
                entries_after: *entries_after,
            }),
            Self::Copying { from, at, end } => Kind::Copying(trouble::Copying {
                from_broker: from.to_proto(),
                index: at.to_proto(),
                end_index: end.to_proto(),
            }),
            Self::MajorityLost(brokers) => Kind::MajorityLost(list(brokers)),
            Self::NoLeader(brokers) => Kind::NoLeader(list(brokers)),
            Self::DiskStalled { millis } | Self::ReadsHang { millis } => {
                Kind::DiskStalledMillis(*millis)
            }
            Self::Full => Kind::Full(Unit {}),
        };
        proto::Trouble { kind: Some(kind) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto.kind.ok_or(Malformed)? {
            Kind::NoLog(_) => Self::NoLog,
            Kind::Unproven(it) => Self::WaitingFor(live(it.brokers)?),
            Kind::Superseded(it) => Self::Superseded(live(it.brokers)?),
            Kind::Incomplete(it) => Self::Incomplete(live(it.brokers)?),
            Kind::Alone(_) => Self::Alone,
            Kind::Damaged(it) => {
                Self::Damaged { part: required(it.part)?, silent: live(it.silent_brokers)? }
            }
            Kind::NoGoodCopy(it) => {
                Self::NoGoodCopy { part: required(it.part)?, entries_after: it.entries_after }
            }
            Kind::Copying(it) => Self::Copying {
                from: live(it.from_broker)?,
                at: live(it.index)?,
                end: live(it.end_index)?,
            },
            Kind::MajorityLost(it) => Self::MajorityLost(live(it.brokers)?),
            Kind::NoLeader(it) => Self::NoLeader(live(it.brokers)?),
            Kind::DiskStalledMillis(millis) => Self::DiskStalled { millis },
            Kind::Full(_) => Self::Full,
        })
    }
}

impl Format for DamagedPart {
    type Proto = proto::DamagedPart;

    fn to_proto(&self) -> Self::Proto {
        let (first, last) = match *self {
            Self::Checkpoint(index) => (index, None),
            Self::Entries { first, last } => (first, Some(last)),
        };
        proto::DamagedPart { first_index: first.to_proto(), last_index: last.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let first = live(proto.first_index)?;
        Ok(match live(proto.last_index)? {
            None => Self::Checkpoint(first),
            Some(last) => Self::Entries { first, last },
        })
    }
}
