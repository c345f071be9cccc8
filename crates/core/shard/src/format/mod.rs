//! How a shard's commands and checkpoints become bytes. `shard.proto` describes those.
//!
//! Invariant (I1): a ledger that is read back judges every later entry as the one that was written.
//!
//! | module | converts |
//! |---|---|
//! | `ledger` | a checkpoint |

mod ledger;
#[cfg(test)]
mod samples;

use weir_proto::records::Unit;
use weir_proto::shard as proto;
use weir_proto::shard::command::{Cut, Kind, SetClock, TakeChunks};
use weir_types::format::Undecodable::{Malformed, TooOld};
use weir_types::format::{Decoded, Format, live, required};

use crate::{Clock, ShardCommand, Uptime};

impl Format for ShardCommand {
    type Proto = proto::Command;

    fn to_proto(&self) -> Self::Proto {
        let kind = match self {
            Self::Cut { age, first_at } => {
                Kind::Cut(Cut { age_micros: age.to_proto(), first_at_millis: first_at.to_proto() })
            }
            Self::Adopt(assignment) => Kind::Adopt(assignment.to_proto()),
            Self::Group(change) => Kind::GroupChange(change.to_proto()),
            Self::Freeze => Kind::Freeze(Unit {}),
            Self::Transactions(changes) => Kind::Transactions(changes.to_proto()),
            Self::Thaw => Kind::Thaw(Unit {}),
            &Self::SetClock(Clock { now, horizon, retry_window }) => Kind::SetClock(SetClock {
                uptime_seconds: now.0,
                horizon_seconds: horizon.0,
                retry_window_seconds: retry_window,
            }),
            Self::TakeChunks { partition, moves, awaited, chunks } => {
                Kind::TakeChunks(TakeChunks {
                    partition: Some(partition.to_proto()),
                    placement_epoch: *moves,
                    awaited: *awaited,
                    chunks: chunks.clone(),
                })
            }
        };
        proto::Command { kind: Some(kind) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto.kind.ok_or(Malformed)? {
            Kind::Cut(Cut { age_micros, first_at_millis }) => {
                Self::Cut { age: live(age_micros)?, first_at: live(first_at_millis)? }
            }
            Kind::Adopt(assignment) => Self::Adopt(live(assignment)?),
            Kind::GroupChange(change) => Self::Group(live(change)?),
            // The number bounded a move at cluster version 4.
            Kind::Freeze(Unit {}) | Kind::FreezeWithProducers(_) => Self::Freeze,
            Kind::Transactions(changes) => Self::Transactions(live(changes)?),
            Kind::Thaw(Unit {}) => Self::Thaw,
            Kind::SetClock(it) => Self::SetClock(Clock {
                now: Uptime(it.uptime_seconds),
                horizon: Uptime(it.horizon_seconds),
                retry_window: it.retry_window_seconds,
            }),
            Kind::TakeChunks(TakeChunks { partition, placement_epoch: moves, awaited, chunks }) => {
                Self::TakeChunks { partition: required(partition)?, moves, awaited, chunks }
            }
            Kind::EvictProducers(_) => return Err(TooOld),
        })
    }
}

fn require(holds: bool) -> Decoded<()> {
    holds.then_some(()).ok_or(Malformed)
}
