//! How a shard's commands and checkpoints become bytes. `shard.proto` describes those.
//!
//! Invariant (I1): a ledger that is read back judges every later entry as the one that was written.
//!
//! | module | converts |
//! |---|---|
//! | `ledger` | a checkpoint |
//! | `producers` | a partition's producers, which are most of one |

mod ledger;
mod producers;
#[cfg(test)]
mod samples;

use weir_proto::records::Unit;
use weir_proto::shard as proto;
use weir_proto::shard::command::{Cut, EvictProducers, Kind, Limit};
use weir_types::PartitionId;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};

use crate::ledger::eviction::NO_LIMIT;
use crate::{Rows, ShardCommand};

impl Format for ShardCommand {
    type Proto = proto::Command;

    fn to_proto(&self) -> Self::Proto {
        let kind = match self {
            Self::Cut { age } => Kind::Cut(Cut { age_micros: age.to_proto() }),
            Self::Adopt(assignment) => Kind::Adopt(assignment.to_proto()),
            Self::Group(change) => Kind::GroupChange(change.to_proto()),
            Self::Freeze { most_producers: None } => Kind::Freeze(Unit {}),
            &Self::Freeze { most_producers: Some(most) } => Kind::FreezeWithProducers(most),
            Self::Thaw => Kind::Thaw(Unit {}),
            Self::EvictProducers { plan, evicted_per_known } => {
                let limits = plan.iter().map(pack_limit).collect();
                Kind::EvictProducers(EvictProducers {
                    limits,
                    evicted_per_known: (*evicted_per_known).into(),
                })
            }
        };
        proto::Command { kind: Some(kind) }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(match proto.kind.ok_or(Malformed)? {
            Kind::Cut(Cut { age_micros }) => Self::Cut { age: live(age_micros)? },
            Kind::Adopt(assignment) => Self::Adopt(live(assignment)?),
            Kind::GroupChange(change) => Self::Group(live(change)?),
            Kind::Freeze(Unit {}) => Self::Freeze { most_producers: None },
            Kind::FreezeWithProducers(most) => Self::Freeze { most_producers: Some(most) },
            Kind::Thaw(Unit {}) => Self::Thaw,
            Kind::EvictProducers(EvictProducers { limits, evicted_per_known }) => {
                Self::EvictProducers {
                    plan: limits.into_iter().map(unpack_limit).collect::<Decoded<_>>()?,
                    evicted_per_known: evicted_per_known.try_into().map_err(|_| Malformed)?,
                }
            }
        })
    }
}

fn pack_limit(&(partition, Rows { known, temporary }): &(PartitionId, Rows)) -> Limit {
    let limit = |most: usize| (most < NO_LIMIT).then_some(most as u32);
    Limit {
        partition: Some(partition.to_proto()),
        known: limit(known),
        temporary: limit(temporary),
    }
}

fn unpack_limit(limit: Limit) -> Decoded<(PartitionId, Rows)> {
    let most = |limit: Option<u32>| limit.map_or(NO_LIMIT, |most| most as usize);
    let rows = Rows { known: most(limit.known), temporary: most(limit.temporary) };
    Ok((required(limit.partition)?, rows))
}

fn require(holds: bool) -> Decoded<()> {
    holds.then_some(()).ok_or(Malformed)
}
