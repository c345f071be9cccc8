//! What has been applied anywhere, against which every replica is checked as it goes.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_log::{Checkpoint, Entry};
use weir_types::{BrokerId, LogIndex, Position, Term, crc32c};

/// A state machine that is nothing but a digest of all that it has applied.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Machine {
    pub position: Position,
    pub digest: Bytes,
}

#[derive(Default)]
pub struct Ledger {
    states: BTreeMap<LogIndex, Machine>,
    leaders: BTreeMap<Term, BrokerId>,
    /// A digest is followed by so many more words, no two alike. Set it before the first proposal.
    pub padding: u32,
}

impl Ledger {
    pub fn restore(&mut self, checkpoint: Checkpoint) -> Machine {
        self.check(Machine { position: checkpoint.position, digest: checkpoint.state })
    }

    pub fn apply(&mut self, machine: &Machine, entry: &Entry) -> Machine {
        assert_eq!(entry.position.index, machine.position.index.next(), "applied out of order");
        let digest = crc32c(&[&machine.digest[..], &entry.data].concat());
        // A log's first entry is applied before any test can set it.
        let padding = if machine.digest.is_empty() { 0 } else { self.padding };
        let digest = (0..=padding).flat_map(|word| (digest ^ word).to_le_bytes()).collect();
        self.check(Machine { position: entry.position, digest })
    }

    pub fn note_leader(&mut self, term: Term, broker: BrokerId) {
        assert_eq!(
            *self.leaders.entry(term).or_insert(broker),
            broker,
            "two leaders in term {term}"
        );
    }

    pub fn end(&self) -> LogIndex {
        self.states.keys().next_back().copied().unwrap_or_default()
    }

    pub fn at(&self, index: LogIndex) -> Option<&Machine> {
        self.states.get(&index)
    }

    fn check(&mut self, machine: Machine) -> Machine {
        let first = self.states.entry(machine.position.index).or_insert_with(|| machine.clone());
        assert_eq!(*first, machine, "a committed entry was lost or changed");
        machine
    }
}
