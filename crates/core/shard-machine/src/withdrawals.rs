//! The produces that were given up since a shard's last poll.
//!
//! To withdraw any takes a look at every batch that waits. So all of a turn's go together, before anything
//! is proposed. Otherwise a flood that hangs up would keep the leader from its heartbeats.
//!
//! Invariant: a ticket stands here only for the request that was given up, and not for a later one.

use std::collections::BTreeSet;

use weir_machine::interface::shard_event::Produce;
use weir_types::Ticket;

#[derive(Default)]
pub(crate) struct Withdrawals(BTreeSet<Ticket>);

impl Withdrawals {
    pub fn add(&mut self, requests: BTreeSet<Ticket>) {
        self.0.extend(requests);
    }

    /// A router uses a ticket again once its request is answered, which may have happened meanwhile.
    #[inline]
    pub fn spare(&mut self, later: &Produce) {
        if !self.0.is_empty() {
            for (_, _, slot) in &later.batches {
                self.0.remove(&slot.request());
            }
        }
    }

    pub fn take(&mut self) -> Option<BTreeSet<Ticket>> {
        (!self.0.is_empty()).then(|| std::mem::take(&mut self.0))
    }
}

#[cfg(test)]
mod tests {
    use weir_machine::RouterId;
    use weir_machine::interface::outbox::ReplySlot;
    use weir_types::{BatchBuilder, CatalogVersion, PartitionId, Timestamp};

    use super::*;

    #[test]
    fn a_turns_withdrawals_go_together_and_spare_the_request_that_has_taken_over_a_ticket() {
        let (mut withdrawals, ticket) = (Withdrawals::default(), |key| RouterId(0).ticket(key, 0));
        (1..=3).for_each(|key| withdrawals.add([ticket(key)].into()));
        let batch = BatchBuilder::default().record(Timestamp(0), b"").build();
        let batches = vec![(PartitionId::default(), batch, ReplySlot(ticket(2)))];
        withdrawals.spare(&Produce { routed_by: CatalogVersion(0), batches, frames: Vec::new() });
        assert_eq!(withdrawals.take(), Some([ticket(1), ticket(3)].into()));
        assert_eq!(withdrawals.take(), None);
    }
}
