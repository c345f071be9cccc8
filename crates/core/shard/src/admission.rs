//! Keeps a shard's producers' table within its size (I5), without forgetting anybody who may retry (I2).
//!
//! Only the leader decides any of this. It holds back batches before they reach the log, and it logs the
//! time and the horizon. So brokers with different settings still agree about every batch (I1).

use std::time::Duration;

use weir_types::{Batch, Moment, PartitionId};

use crate::producers::RETRIES_LAST;
use crate::producers::producer::REMEMBERED;
use crate::{Clock, Shard, ShardCommand, Uptime};

/// By default.
pub const RETRY_WINDOW: Duration = Duration::from_secs(RETRIES_LAST as u64);
/// A user may have this many times the room that is free: the dynamic threshold of Choudhury and Hahne.
const SHARE: usize = 7;
/// The horizon moves in steps of this part of the window at least, since each step costs a sweep.
const STEPS_IN_A_WINDOW: u32 = 32;
/// A leader is polled far more often. After a longer silence it was paused, and could take no writes.
const LONGEST_STEP: Duration = Duration::from_secs(1);

/// What a shard's table may hold.
#[derive(Clone, Copy, Debug)]
pub struct TableLimits {
    pub rows: usize,
    /// Of what the rows keep of earlier leaders. They grow by that after they were admitted.
    pub earlier_weight: usize,
}

/// Decides which batches of one entry may add rows to the table.
pub struct Admission<'a> {
    shard: &'a Shard,
    most: TableLimits,
    /// The most rows that batches which are not yet applied can add, or enlarge.
    pub promised: usize,
    /// The time that the entry is to bear.
    pub now: Uptime,
    /// The rows that count against each of the [`reserves`]. Counted only when they matter.
    light_rows: Vec<usize>,
}

impl<'a> Admission<'a> {
    pub fn new(shard: &'a Shard, most: TableLimits, promised: usize, now: Uptime) -> Self {
        Self { shard, most, promised, now, light_rows: Vec::new() }
    }

    /// A producer that has a row is held back only from enlarging it, once very many leaders have come and gone
    /// within the retry window. The last eighth of that room is for users who have few rows.
    #[inline]
    pub(crate) fn admits(&mut self, to: PartitionId, batch: &Batch) -> bool {
        if batch.fingerprint().is_none() {
            return true;
        }
        let census = self.shard.census();
        let rows = census.rows() + self.promised;
        let weight = census.earlier_weight() + self.promised * (REMEMBERED + 1);
        let (is_crowded, is_heavy) = (
            is_crowded(rows, self.most.rows),
            weight >= self.most.earlier_weight / (SHARE + 1) * SHARE,
        );
        // Otherwise nobody is near a share, and it is cheaper to count the batch than to look for its row.
        if is_crowded || is_heavy {
            let Some(sequence) = batch.view().sequence() else { return true };
            let own = census.rows_of(batch.user());
            if self.shard.lacks_row(to, sequence.producer) {
                if is_crowded && !self.is_within_share(own + self.promised, rows) {
                    return false;
                }
            } else if !is_heavy || !self.shard.would_grow_a_row(to, sequence, batch.via()) {
                return true;
            } else if weight >= self.most.earlier_weight
                || own > share_of_a_reserve(0, self.most.rows / (SHARE + 1))
            {
                return false;
            }
        }
        self.promised += 1;
        true
    }

    fn is_within_share(&mut self, own: usize, rows: usize) -> bool {
        let (census, most) = (self.shard.census(), self.most.rows);
        let mut open_to_it =
            reserves(most).take_while(|&it| own < share_of_a_reserve(0, it)).enumerate();
        own < share(rows, most)
            || open_to_it.any(|(place, reserve)| {
                if place == self.light_rows.len() {
                    self.light_rows
                        .push(census.rows_of_users_with_up_to(share_of_a_reserve(0, reserve)));
                }
                own < share_of_a_reserve(self.light_rows[place] + self.promised, reserve)
            })
    }
}

/// How many rows a user may have while the table has `rows`. One alone gets three quarters of it. The
/// last eighth is for those who have few, so that several floods together shut nobody out.
fn share(rows: usize, most: usize) -> usize {
    let (free, reserve) = (most.saturating_sub(rows), most / (SHARE + 1));
    SHARE.saturating_mul(free.saturating_sub(reserve)).max(free.div_ceil(SHARE + 1))
}

/// A move, a restore or a smaller limit can overfill a table with rows that nobody admitted. The users who
/// have few keep their eighth all the same, so only their own rows count against it.
///
/// They may be the ones who overfilled it. So those who have a quarter as many have a quarter as much again, and so
/// on. Together that is less than a sixth of the table.
fn reserves(most: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(most / (SHARE + 1)), |it| Some(it / 4)).take_while(|&it| it > 0)
}

fn share_of_a_reserve(light_rows: usize, reserve: usize) -> usize {
    reserve.saturating_sub(light_rows).div_ceil(SHARE + 1)
}

/// How many rows a partition may bring. Until a table is crowded, its own may all be past their window.
pub fn room_for_arrivals(rows: usize, most: usize) -> usize {
    if is_crowded(rows, most) { most.saturating_sub(rows) } else { most }
}

fn is_crowded(rows: usize, most: usize) -> bool {
    rows >= most / 8 * 5
}

/// A leader's count of the time in which its shard could take writes. What it has yet to log is lost
/// with it, which only keeps rows for longer.
pub struct Timekeeper {
    /// As the ledger will have it, once all that was proposed is applied.
    logged: Clock,
    unlogged: Duration,
    polled_at: Moment,
}

impl Timekeeper {
    pub fn new(now: Moment, shard: &Shard) -> Self {
        Self { logged: shard.clock(), unlogged: Duration::ZERO, polled_at: now }
    }

    pub fn tick(&mut self, now: Moment, could_take_writes: bool) {
        let step = now - std::mem::replace(&mut self.polled_at, now);
        if could_take_writes && step <= LONGEST_STEP {
            self.unlogged += step;
        }
    }

    /// Rows that arrive from another shard are dated by the ledger's clock. Time that was logged only
    /// afterwards would age them at once.
    pub fn drop_unlogged_time(&mut self) {
        self.unlogged = Duration::ZERO;
    }

    pub fn now(&self) -> Uptime {
        Uptime(self.logged.now.0.saturating_add(self.unlogged.as_secs() as u32))
    }

    /// An entry that bears [`now`](Self::now) has been proposed.
    pub fn proposed(&mut self) {
        self.logged.advance(self.now());
        self.unlogged = Duration::new(0, self.unlogged.subsec_nanos());
    }

    /// Proposes a new window, or a later horizon once the table is half full. The oldest rows go first,
    /// so a late retry is known for as long as there is room.
    pub fn make_room(
        &mut self,
        shard: &Shard,
        most: TableLimits,
        window: Duration,
        propose: impl FnOnce(ShardCommand) -> bool,
    ) {
        let retry_window = window.as_secs().try_into().unwrap_or(u32::MAX);
        let mut clock = Clock { now: self.now(), retry_window, ..self.logged };
        let (rows, least_step) = (shard.census().rows(), retry_window.div_ceil(STEPS_IN_A_WINDOW));
        let open = clock.latest_horizon().0.saturating_sub(clock.horizon.0);
        let is_settled = shard.clock().horizon == clock.horizon && !shard.has_rows_to_sweep();
        // A row that is never written again keeps its earlier leaders until it goes.
        let is_heavy = shard.census().earlier_weight() > most.earlier_weight / 2;
        if (rows > most.rows / 2 || is_heavy) && open >= least_step && is_settled {
            clock.horizon.0 += if is_heavy || is_crowded(rows, most.rows) {
                open
            } else {
                least_step.max(open / 4)
            };
        }
        if clock != (Clock { now: clock.now, ..self.logged })
            && propose(ShardCommand::SetClock(clock))
        {
            self.proposed();
            self.logged.set(clock);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_user_gets_three_quarters_of_the_table_and_twenty_floods_leave_room_for_a_newcomer() {
        let (most, mut rows) = (8_000_000, 0);
        let floods = Vec::from_iter((0..20).map(|_| {
            let own = (0..).step_by(10).find(|&own| own >= share(rows + own, most)).unwrap();
            rows += own;
            own
        }));
        assert!((6_000_000..6_200_000).contains(&floods[0]), "{floods:?}");
        assert!(share(rows, most) > 9_000, "{floods:?}");
        assert_eq!(share(most, most), 0);
    }
}
