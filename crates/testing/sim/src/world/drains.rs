//! Which brokers the operator has drained.

use std::collections::BTreeMap;

use weir_catalog::Command;
use weir_node::{Refusal, Reply};
use weir_types::BrokerId;

/// The operator's orders to drain that may be in force, or may yet come into it. No other broker
/// may need taking back.
#[derive(Default)]
pub struct Drains {
    ordered: u64,
    /// By the order's number: whom it drains, and whether it is known to have been applied.
    standing: BTreeMap<u64, (BrokerId, bool)>,
}

impl Drains {
    pub fn cover(&self, broker: BrokerId) -> bool {
        self.standing.values().any(|&(drained, _)| drained == broker)
    }

    /// A catalog that was lost may have taken the order that undid a drain with it.
    pub fn lose_track_of(&mut self, brokers: impl Iterator<Item = BrokerId>) {
        brokers.for_each(|broker| drop(self.order(&Command::Drain(broker))));
    }

    /// The orders on which the command's outcome will bear.
    pub fn order(&mut self, command: &Command) -> Vec<u64> {
        match *command {
            Command::Drain(broker) => {
                self.ordered += 1;
                self.standing.insert(self.ordered, (broker, false));
                vec![self.ordered]
            }
            Command::Undrain(broker) => {
                let applied = self.standing.iter().filter(|(_, it)| **it == (broker, true));
                applied.map(|(&number, _)| number).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn settle(&mut self, number: u64, is_drain: bool, reply: &Reply) {
        match (is_drain, reply) {
            (true, Reply::Catalog(Ok(Ok(_)))) => {
                self.standing.entry(number).and_modify(|(_, is_applied)| *is_applied = true);
            }
            (true, Reply::Catalog(Err(Refusal::FateUnknown))) => {}
            (true, _) | (false, Reply::Catalog(Ok(Ok(_)))) => drop(self.standing.remove(&number)),
            (false, _) => {}
        }
    }
}
