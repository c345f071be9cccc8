//! Sizes a shard's producers' table, and keeps its time.

use std::time::Duration;

use weir_machine::moves::ProducerReport;
use weir_machine::{NodeConfig, ProducerTableSize, memory};
use weir_raft::Replica;
use weir_shard::{Admission, Room, Shard, TableLimits, Timekeeper, room_for_arrivals};
use weir_types::{Moment, ShardId};

use crate::turn::Turn;

/// In memory, a row takes 54 bytes with one batch and 86 with five. Each checkpoint takes a third to a
/// half as much again.
const MEMORY_PER_ROW: u64 = 96;
/// A checkpoint then takes a twentieth of the quota at most, and the catalog has room for any move.
const QUOTA_PER_ROW: u64 = 1024;
const LEAST_ROWS: u64 = 16_384;
/// Five batches of an earlier leader weigh 6. So a table that fills its memory has room for four such leaders.
const MEMORY_PER_WEIGHT: u64 = 3;
/// Each takes about 6 bytes of a checkpoint, so together they take a third of the quota at most.
const QUOTA_PER_WEIGHT: u64 = 18;
const LEAST_WEIGHT: u64 = 18 * LEAST_ROWS;
/// A log that is filling takes writes only if it has taken one so lately.
const SURELY_WRITABLE_FOR: Duration = Duration::from_secs(1);
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// A report names so many partitions at most, each with at least so many rows.
const MOST_REPORTED: usize = 8;
const REPORTED_FROM_ROWS: usize = 1024;
/// So many bytes of a partition's parts count as one of those rows.
const BYTES_PER_ROW: u64 = 16;

pub(crate) fn size(config: &NodeConfig, shard: &Shard, replica: &Replica) -> ProducerTableSize {
    let (rows, bytes) = (shard.census().rows(), shard.census().bytes());
    ProducerTableSize { rows, most_rows: most_rows(config, replica), bytes }
}

fn most_rows(config: &NodeConfig, replica: &Replica) -> usize {
    let in_memory = memory::for_producers(replica.memory()) / MEMORY_PER_ROW;
    let in_log = replica.smallest_wanted_quota() / QUOTA_PER_ROW;
    (in_memory.min(in_log).max(LEAST_ROWS) as usize).min(config.max_producers.unwrap_or(usize::MAX))
}

fn limits(config: &NodeConfig, replica: &Replica) -> TableLimits {
    let in_memory = memory::for_producers(replica.memory()) / MEMORY_PER_WEIGHT;
    let in_log = replica.smallest_wanted_quota() / QUOTA_PER_WEIGHT;
    let earlier_weight = in_memory.min(in_log).max(LEAST_WEIGHT) as usize;
    TableLimits { rows: most_rows(config, replica), earlier_weight }
}

fn report(shard: &Shard, most_rows: usize) -> ProducerReport {
    let parts = |id| (shard.transactions().parts.bytes_to_move(id) / BYTES_PER_ROW) as usize;
    let weights = shard.rows_by_partition().map(|(id, rows)| (id, rows + parts(id)));
    let mut many = Vec::from_iter(weights.filter(|it| it.1 >= REPORTED_FROM_ROWS));
    many.sort_unstable_by_key(|&(id, rows)| (std::cmp::Reverse(rows), id));
    let counts = many.into_iter().filter_map(|(id, _)| Some((id, shard.producer_count(id)?)));
    let room = room_for_arrivals(shard.census().rows(), most_rows) as u64;
    ProducerReport { room, largest: counts.take(MOST_REPORTED).collect() }
}

#[derive(Default)]
pub(crate) struct ProducerKeeper {
    /// `None` until the shard has a producers' table.
    pub report: Option<ProducerReport>,
    report_at: Moment,
    /// Likewise.
    time: Option<Timekeeper>,
    last_write: Moment,
}

impl ProducerKeeper {
    /// The shard `is_open` unless something other than a full log keeps it from taking writes.
    pub fn poll(
        &mut self,
        turn: &Turn,
        id: ShardId,
        is_open: bool,
        shard: &Shard,
        replica: &mut Replica,
    ) {
        if !shard.is_assigned() {
            return;
        }
        if turn.now >= self.report_at {
            self.report = Some(report(shard, most_rows(turn.config, replica)));
            self.report_at = turn.now + REPORT_EVERY;
        }
        let time = self.time.get_or_insert_with(|| Timekeeper::new(turn.now, shard));
        let has_room = replica.fullness() < Room::SLOW_FROM
            || turn.now - self.last_write < SURELY_WRITABLE_FOR;
        time.tick(turn.now, is_open && has_room);
        let is_arriving = |(&partition, moving): (&_, &weir_catalog::Move)| {
            let is_whole = shard.placement_epoch(partition)
                == turn.catalog.placement_epoch(partition)
                && shard.awaited_chunks(partition) == Some(0);
            moving.to == id && moving.producers.is_some() && !is_whole
        };
        if turn.catalog.moves().iter().any(is_arriving) {
            time.drop_unlogged_time();
        }
        // The last of the log is for the entries that empty it (I11).
        if is_open && Room::Groups.bytes_left(replica.fullness(), replica.smallest_quota()) > 0 {
            let (most, window) = (limits(turn.config, replica), turn.config.retry_window);
            time.make_room(shard, most, window, |it| replica.propose(it.encode()).is_ok());
        }
    }

    /// For the next entry of batches. Those in flight can add `promised` rows.
    pub fn admission<'a>(
        &self,
        turn: &Turn,
        shard: &'a Shard,
        replica: &Replica,
        promised: usize,
    ) -> Option<Admission<'a>> {
        let now = self.time.as_ref()?.now();
        Some(Admission::new(shard, limits(turn.config, replica), promised, now))
    }

    /// That entry has been proposed.
    pub fn proposed(&mut self, now: Moment) {
        self.last_write = now;
        self.time.iter_mut().for_each(Timekeeper::proposed);
    }
}
