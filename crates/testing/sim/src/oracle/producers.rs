//! I2: which idempotent producers an eviction may have cost a duplicate. No other may get one.
//!
//! Those are the ones that had a batch unanswered while their own partition was flooded with ids.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::{PartitionId, ProducerId};

#[derive(Default)]
pub struct Producers {
    issued: BTreeSet<ProducerId>,
    /// The batches of each that are not yet acknowledged, and its requests that have no reply.
    open: BTreeMap<(PartitionId, ProducerId), usize>,
    /// The floods that have no reply.
    floods: BTreeMap<PartitionId, usize>,
    at_risk: BTreeSet<ProducerId>,
    /// So many have yet to see all their batches acknowledged.
    pub at_work: usize,
}

impl Producers {
    pub fn issued(&mut self, id: ProducerId) {
        assert!(self.issued.insert(id), "I2: two producers are both {id}");
    }

    pub fn open(&mut self, partition: PartitionId, id: ProducerId) {
        *self.open.entry((partition, id)).or_default() += 1;
        self.at_risk.extend(self.floods.get(&partition).filter(|&&count| count > 0).map(|_| id));
    }

    pub fn close(&mut self, partition: PartitionId, id: ProducerId) {
        *self.open.get_mut(&(partition, id)).expect("it was opened") -= 1;
    }

    pub fn is_idle(&self, partition: PartitionId, id: ProducerId) -> bool {
        self.open.get(&(partition, id)).is_none_or(|&count| count == 0)
    }

    pub fn begin_flood(&mut self, partition: PartitionId) {
        *self.floods.entry(partition).or_default() += 1;
        let busy = self.open.iter().filter(|&(&(to, _), &count)| to == partition && count > 0);
        self.at_risk.extend(busy.map(|(&(_, id), _)| id));
    }

    pub fn end_flood(&mut self, partition: PartitionId) {
        *self.floods.get_mut(&partition).expect("it was begun") -= 1;
    }

    pub fn is_at_risk(&self, id: ProducerId) -> bool {
        self.at_risk.contains(&id)
    }
}
