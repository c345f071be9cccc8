//! Whether a shard can hold the producers that a partition would bring.
//!
//! The planner and the operator's command ask before a move begins, by what the leaders report. The source
//! asks again before it pauses the partition, and counts the true bytes as it sends them.

use weir_catalog::Catalog;
use weir_shard::ProducerCount;
use weir_types::{PartitionId, ShardId};

pub use crate::interface::view::ProducerReport;
use crate::{View, quotas};

/// A move with no more bytes of producers than this is tried, however small the catalog's log.
const ALWAYS_CARRIED: u64 = 256 << 10;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoom {
    #[error(
        "it has {rows} producers, and the table of shard {to} has room for {room}; \
         choose another shard, or raise `memory` and `log.capacity`"
    )]
    InTable { to: ShardId, rows: u64, room: u64 },
    #[error(
        "its producers take {bytes} bytes, and the log of shard {to} has room for {room}; \
         choose another shard, raise `log.capacity`, or free space on that shard's disks"
    )]
    InLog { to: ShardId, bytes: u64, room: u64 },
    #[error(
        "its producers take {bytes} bytes, and the catalog's log has room for {room}; \
         raise `log.capacity`"
    )]
    InCatalog { bytes: u64, room: u64 },
}

/// A partition that its leader does not report passes.
pub fn check_reported(view: &View, partition: PartitionId, to: ShardId) -> Result<(), NoRoom> {
    let from = view.catalog.shard_of(partition).filter(|&from| from != to);
    let report = from.and_then(|from| view.shard(from)?.producers.as_ref());
    let found = report.and_then(|it| it.largest.iter().find(|(id, _)| *id == partition));
    found.map_or(Ok(()), |&(_, count)| check(view, count, to))
}

pub fn check(view: &View, count: ProducerCount, to: ShardId) -> Result<(), NoRoom> {
    match view.shard(to).and_then(|it| it.producers.as_ref()) {
        Some(&ProducerReport { room, .. }) if count.rows > room => {
            Err(NoRoom::InTable { to, rows: count.rows, room })
        }
        _ => check_logs(view, count.bytes, count.bytes, to),
    }
}

/// The partition's own `bytes` are part of what all moves have `carried`.
pub fn check_logs(view: &View, bytes: u64, carried: u64, to: ShardId) -> Result<(), NoRoom> {
    let (in_log, in_catalog) = (room_in_log(view, to), room_in_catalog(&view.catalog));
    if bytes > in_log {
        Err(NoRoom::InLog { to, bytes, room: in_log })
    } else if bytes > ALWAYS_CARRIED && carried > in_catalog {
        Err(NoRoom::InCatalog { bytes, room: in_catalog.saturating_sub(carried - bytes) })
    } else {
        Ok(())
    }
}

/// For producers that arrive. The target's checkpoints must hold them, and by then no move can be cancelled.
pub fn room_in_log(view: &View, to: ShardId) -> u64 {
    view.shard(to).and_then(|it| it.quota).unwrap_or(u64::MAX) / 2
}

/// For those of all moves in the catalog, whose log and checkpoint both hold them.
pub fn room_in_catalog(catalog: &Catalog) -> u64 {
    let capacities = catalog.brokers().values().map(|it| it.log_capacity).filter(|&it| it > 0);
    capacities.map(|it| quotas::for_catalog(it) / 4).min().unwrap_or(u64::MAX)
}
