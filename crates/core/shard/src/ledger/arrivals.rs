//! What the ledger keeps of a hand-over until that is archived, in case the catalog loses it.

use weir_catalog::{Arrival, LoggedArrivals, MoveRole, ShardAssignment};
use weir_types::{Offset, PartitionId};

use super::Ledger;

impl Ledger {
    pub(super) fn adopt_arrivals(&mut self, assignment: &ShardAssignment) {
        let mut told = assignment.unarchived_arrivals.clone();
        let mut before = std::mem::take(&mut self.unarchived_arrivals);
        if told.partitions.is_empty() {
            return;
        }
        if told.seals.is_empty() && assignment.amends.is_some() {
            told.seals = before.seals;
        }
        for (id, arrival) in &mut told.partitions {
            match before.partitions.remove(id) {
                Some(known) => arrival.producers = known.producers,
                // A disaster's hole begins where the archive ends, so it must cover these records too.
                None => self.allowance.taken += arrival.records,
            }
            if let Some(MoveRole::Arriving(producers)) = assignment.move_roles.get(id) {
                arrival.producers = producers.clone();
            }
        }
        self.unarchived_arrivals = told;
    }

    /// A partition that awaits chunks has taken no record, so it is better off back at its source.
    pub fn logged_arrivals(&self) -> LoggedArrivals {
        let arrivals = self.unarchived_arrivals.partitions.iter().filter_map(|(&id, arrival)| {
            let whole = self.partitions.get(&id).filter(|it| it.producers.awaited_chunks == 0)?;
            let producers = arrival.producers.clone();
            Some((id, Arrival { placement_epoch: whole.placement_epoch, producers }))
        });
        LoggedArrivals {
            arrivals: arrivals.collect(),
            seals: self.unarchived_arrivals.seals.clone(),
        }
    }

    /// Where the records begin that the partition's former shard has uploaded, and the archive may lack.
    pub fn unarchived_from(&self, id: PartitionId) -> Option<Offset> {
        let records = self.unarchived_arrivals.partitions.get(&id)?.records;
        Some(Offset(self.placement_epoch(id)?.from.0.saturating_sub(records)))
    }
}
