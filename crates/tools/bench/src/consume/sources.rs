//! Which broker a member reads each partition from: its leader, or the replica that the leader
//! named (KIP-392). Like Java's consumer, it goes back to the leader after any failure.

use std::cell::RefCell;
use std::collections::BTreeMap;

use tokio::sync::Notify;

use crate::client::{BrokerId, Connection, Leader};
use crate::layout::Partition;

pub struct Sources {
    /// The rack that the member stands in, if the brokers have racks.
    pub rack: Option<String>,
    /// Each with the leader's epoch when it was named.
    preferred: RefCell<BTreeMap<Partition, (BrokerId, i32)>>,
    pub changed: Notify,
    /// To brokers that sent it elsewhere. Stock clients keep theirs too, and by that a leader knows
    /// a reader that has come back empty-handed.
    pub idle: RefCell<BTreeMap<BrokerId, Connection>>,
}

impl Sources {
    pub fn new(rack: Option<String>) -> Sources {
        let (preferred, changed, idle) = Default::default();
        Sources { rack, preferred, changed, idle }
    }

    pub fn of(&self, partition: Partition, leader: Leader) -> BrokerId {
        match self.preferred.borrow().get(&partition) {
            Some(&(replica, epoch)) if epoch == leader.epoch => replica,
            _ => leader.broker,
        }
    }

    pub fn prefer(&self, partition: Partition, replica: BrokerId, epoch: i32) {
        self.preferred.borrow_mut().insert(partition, (replica, epoch));
        self.changed.notify_one();
    }

    pub fn back_to_leader(&self, partition: Partition) {
        if self.preferred.borrow_mut().remove(&partition).is_some() {
            self.changed.notify_one();
        }
    }
}
