//! The idempotent batches that a leader has lately refused without proposing them.
//!
//! The ledger lets a producer that it does not know begin at the lowest batch that it keeps seeing.
//! A batch that is refused for want of room is never seen there, though the one behind it may be.
//!
//! Invariant (I2): no batch is proposed that came just behind such a refusal, and continues from it.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{Batch, Moment, PartitionId, ProducerId, Sequence};

use crate::ledger::precedes;

/// What arrives later was not pipelined behind the refused batch, whose producer may have given it up.
const PIPELINED_WITHIN: Duration = Duration::from_secs(5);
/// Beyond this they are all forgotten.
const MOST: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Refused {
    lowest: BTreeMap<(PartitionId, ProducerId), (Sequence, Moment)>,
    last_at: Moment,
}

impl Refused {
    pub fn add(&mut self, now: Moment, to: PartitionId, batch: &Batch) {
        let Some(sequence) = batch.view().sequence() else { return };
        if self.lowest.len() >= MOST {
            self.clear();
        }
        if !self.holds_back(now, to, batch) {
            self.lowest.insert((to, sequence.producer), (sequence, now));
            self.last_at = now;
        }
    }

    /// Whether a batch that came at `since` must be refused too. Any other takes the refused one's place.
    #[inline]
    pub fn holds_back(&mut self, since: Moment, to: PartitionId, batch: &Batch) -> bool {
        !self.lowest.is_empty()
            && batch.view().sequence().is_some_and(|it| self.follows(since, to, it))
    }

    #[cold]
    fn follows(&mut self, since: Moment, to: PartitionId, batch: Sequence) -> bool {
        if since - self.last_at >= PIPELINED_WITHIN {
            self.clear();
        }
        let key = (to, batch.producer);
        let Some(&(refused, at)) = self.lowest.get(&key) else { return false };
        let follows = refused.epoch == batch.epoch
            && precedes(refused.first, batch.first)
            && since - at < PIPELINED_WITHIN;
        if !follows {
            self.lowest.remove(&key);
        }
        follows
    }

    pub fn clear(&mut self) {
        self.lowest = BTreeMap::default();
    }
}
