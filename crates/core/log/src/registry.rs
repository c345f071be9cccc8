//! Which disk speaks for each voter of a log (I12).
//!
//! A broker's id outlives its disks, and the one that was replaced may come back, or never have
//! stopped. So, as with the directory ids of Kafka's KIP-853, a voter is a broker *and* a disk.
//!
//! Invariant: a broker's registration only ever rises, so registries can be merged in any order.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_types::{BrokerId, Term};

/// Names one replica's disk from one rejoin to the next. It is drawn at random, but the voters that
/// a log begins with have the default. It is short because every write repeats it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DiskId(pub u32);

/// Says that a broker votes with this disk. Of two for one broker, the greater holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Registration {
    /// That of the leader that last promoted the broker. It outranks whatever a deposed leader
    /// registered and never told anyone.
    pub term: Term,
    pub count: u32,
    pub disk: DiskId,
}

impl Registration {
    /// One that supersedes this.
    pub fn next(self, disk: DiskId) -> Self {
        Self { count: self.count.saturating_add(1), disk, ..self }
    }

    /// Likewise, for a leader that promotes the broker.
    pub fn next_in(self, term: Term, disk: DiskId) -> Self {
        self.next(disk).max(Self { term, count: 0, disk })
    }
}

/// The greatest registration that a replica has heard of, for each broker that has ever voted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Registry(Arc<BTreeMap<BrokerId, Registration>>);

impl Registry {
    pub fn of(&self, broker: BrokerId) -> Registration {
        self.0.get(&broker).copied().unwrap_or_default()
    }

    /// Returns whether it was news.
    pub fn raise(&mut self, broker: BrokerId, registration: Registration) -> bool {
        let is_news = registration > self.of(broker);
        if is_news {
            Arc::make_mut(&mut self.0).insert(broker, registration);
        }
        is_news
    }

    pub fn iter(&self) -> impl Iterator<Item = (BrokerId, Registration)> {
        self.0.iter().map(|(&broker, &registration)| (broker, registration))
    }
}

/// Which disk a replica is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OwnDisk {
    pub id: DiskId,
    /// Its broker's registration as of when the id was drawn, which for a voter is this id's own.
    /// A later one of another disk supersedes it.
    pub since: Registration,
}
