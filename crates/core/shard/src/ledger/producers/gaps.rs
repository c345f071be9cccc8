//! Tells whether anything is still to come before a batch that seems to skip ahead.
//!
//! The batch alone cannot say: those before it may be waiting at a deposed leader, or may have been
//! acknowledged long ago and forgotten. But a client that is refused goes back to the oldest batch
//! that it has no answer for. So the batch is refused, and the next attempts are watched.
//!
//! Invariant: attempts at a batch add up only under one leader, and only while no batch that comes
//! before it is seen.

use std::sync::Arc;

use weir_types::{Offset, ProducerId, Sequence};

use super::Uptime;
use super::producer::{Age, Table, precedes, retain};

/// A producer has given its lowest batch up once it has gone back so often, and not as far as that.
/// Each connection that it has abandoned may still deliver copies of later batches.
const SHORT_RETURNS: u8 = 20;

#[derive(Clone, Debug, Default)]
pub(crate) struct Gaps(pub Table<Gap>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Gap {
    pub epoch: i16,
    /// The lowest sequence number since the producer last went back, and the attempts at that.
    pub lowest: i32,
    pub attempts: u8,
    /// How often it has gone back since the last of those, and not as far. Zero before cluster version 4.
    pub short_returns: u8,
    /// The sequence number of its latest batch.
    pub latest: i32,
    /// Where the partition ended when the gap was found, and when that was.
    pub end: Offset,
    pub found: Uptime,
}

impl Gaps {
    /// Counts an attempt, and says how many this batch has had as its producer's lowest. That is
    /// none if it follows another. `last_write` is where the producer's newest batch went.
    pub fn attempt(
        &mut self,
        batch: Sequence,
        last_write: Option<Offset>,
        end: Offset,
        now: Uptime,
    ) -> u8 {
        let Sequence { producer, epoch, first } = batch;
        let new = Gap {
            epoch,
            lowest: first,
            attempts: 0,
            short_returns: 0,
            latest: first,
            end,
            found: now,
        };
        let gap = Arc::make_mut(&mut self.0).entry(producer).or_insert(new);
        let is_same_gap = gap.epoch == epoch && last_write < Some(gap.end);
        if is_same_gap && precedes(gap.latest, first) {
            gap.latest = first;
            return 0;
        }
        // It has gone back further than before, or has given up the batch that was its lowest.
        if !is_same_gap || first != gap.lowest {
            *gap = new;
        }
        (gap.latest, gap.short_returns) = (first, 0);
        gap.attempts = gap.attempts.saturating_add(1);
        gap.attempts
    }

    /// Whether an unknown producer has gone back, but may yet go back further. That is no attempt.
    pub fn falls_short(&mut self, batch: Sequence) -> bool {
        let Some(gap) = Arc::make_mut(&mut self.0).get_mut(&batch.producer) else { return false };
        let falls_short = gap.epoch == batch.epoch
            && precedes(gap.lowest, batch.first)
            && !precedes(gap.latest, batch.first)
            && gap.short_returns < SHORT_RETURNS;
        if falls_short {
            (gap.latest, gap.short_returns) = (batch.first, gap.short_returns + 1);
        }
        falls_short
    }

    pub fn remove(&mut self, id: ProducerId) {
        if self.0.contains_key(&id) {
            Arc::make_mut(&mut self.0).remove(&id);
        }
    }

    pub fn clear(&mut self) {
        retain(&mut self.0, |_, _| false);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Keeps the oldest and the newest. With only the newest, a crowd of producers would each be
    /// evicted just before it returned. With only the oldest, those that never return would fill it.
    pub fn keep_only(&mut self, most: usize) {
        let Some(excess) = self.len().checked_sub(most).filter(|&excess| excess > 0) else {
            return;
        };
        let mut ages: Vec<Age> = self.0.iter().map(|(&id, gap)| (gap.end, id)).collect();
        let (_, &mut first, later) = ages.select_nth_unstable(most / 2);
        let last = excess.checked_sub(2).map_or(first, |at| *later.select_nth_unstable(at).1);
        retain(&mut self.0, |id, gap| !(first..=last).contains(&(gap.end, id)));
    }

    pub fn expire(&mut self, now: Uptime) {
        retain(&mut self.0, |_, gap| gap.found.is_recent(now));
    }
}
