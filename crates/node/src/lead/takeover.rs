//! The gaps in producers' sequences that a change of leader has made.
//!
//! A batch can reach the new leader before the one ahead of it is back from the old one. Told that
//! it is out of order, librdkafka starts a new epoch for all its partitions, and so writes again
//! whatever had committed without its knowing. Such a batch is asked to retry.
//!
//! Invariant: whoever takes over a partition excuses each producer's first gap in it, and no other,
//! and only until that producer has written here as many batches as it can have had in flight.
//! This decides only what a refusal is called, so no other replica needs to agree.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::{Brief, Passage};
use weir_records::{Moment, Offset, PartitionId, ProducerId};

use crate::Refusal;

/// A producer that seems forgotten may only be new. But one that really was must hear so at its
/// first attempt, or librdkafka stops for good. So the doubt lasts no longer than a failover.
const DOUBTS_FORGETTING_FOR: Duration = Duration::from_secs(3);
/// Beyond this they are all forgotten, which costs a real gap one more retry.
const MOST_EXCUSED: usize = 1 << 16;

pub(crate) struct Takeover {
    /// The partitions that had another leader before, and when and where this one began.
    since: BTreeMap<PartitionId, (Moment, Offset)>,
    excused: BTreeSet<(PartitionId, ProducerId)>,
}

impl Takeover {
    pub fn new(now: Moment, ends: impl Iterator<Item = (PartitionId, Offset)>) -> Self {
        Self { since: ends.map(|(id, end)| (id, (now, end))).collect(), excused: BTreeSet::new() }
    }

    /// A partition that moves here is taken over too.
    pub fn follow(&mut self, now: Moment, brief: &Brief) {
        self.since.retain(|id, _| brief.partitions.binary_search_by_key(id, |it| it.id).is_ok());
        self.excused.retain(|(id, _)| self.since.contains_key(id));
        for told in &brief.partitions {
            if let Some(Passage::Arriving(_)) = brief.passages.get(&told.id) {
                self.since.entry(told.id).or_insert((now, told.tenure.from));
            }
        }
    }

    /// Whether an earlier leader wrote this offset.
    pub fn is_inherited(&self, partition: PartitionId, offset: Offset) -> bool {
        self.since.get(&partition).is_some_and(|&(_, end)| offset < end)
    }

    /// What to tell a producer whose batch the ledger has refused.
    pub fn excuse(
        &mut self,
        now: Moment,
        partition: PartitionId,
        producer: ProducerId,
        refusal: Refusal,
    ) -> Refusal {
        let may_overtake = match (self.since.get(&partition), refusal) {
            (Some(_), Refusal::OutOfOrder) => true,
            (Some(&(since, _)), Refusal::UnknownProducer { .. }) => {
                now - since < DOUBTS_FORGETTING_FOR
            }
            _ => false,
        };
        if self.excused.len() >= MOST_EXCUSED {
            self.excused.clear();
        }
        let is_excused = may_overtake && self.excused.insert((partition, producer));
        if is_excused { Refusal::Overtaking } else { refusal }
    }
}

#[cfg(test)]
mod tests {
    use weir_records::TopicId;

    use super::*;

    const SCANS: PartitionId = PartitionId::new(TopicId(0), 0);
    const FORGOTTEN: Refusal = Refusal::UnknownProducer { start: Offset(0) };

    #[test]
    fn once_a_failover_is_over_a_forgotten_producer_is_told_at_its_first_attempt() {
        let mut takeover = Takeover::new(Moment::START, [(SCANS, Offset(0))].into_iter());
        let mut hears = |seconds, producer, refusal| {
            let now = Moment::START + Duration::from_secs(seconds);
            takeover.excuse(now, SCANS, ProducerId(producer), refusal)
        };
        assert_eq!(hears(1, 7, FORGOTTEN), Refusal::Overtaking);
        assert_eq!(hears(1, 7, FORGOTTEN), FORGOTTEN);
        assert_eq!(hears(60, 8, FORGOTTEN), FORGOTTEN);
        assert_eq!(hears(60, 8, Refusal::StaleSequence), Refusal::StaleSequence);
        assert_eq!(hears(60, 8, Refusal::OutOfOrder), Refusal::Overtaking);
    }
}
