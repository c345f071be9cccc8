//! Compares the whole state of each log's replicas, whenever one of them encodes it.
//!
//! Invariant (I1): a replica's state follows from its log alone. So it is the same whether the replica has
//! run all along, has restarted from a checkpoint, or has rebuilt the state from its disk.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use weir_catalog::Catalog;
use weir_node::job::{BlockingJob, Done, Finished};
use weir_types::{BrokerId, LogId, Position};

#[derive(Default)]
pub struct Agreement {
    /// The first broker to reach each place, and the hash of its state.
    states: RefCell<BTreeMap<Place, (BrokerId, u64)>>,
}

/// A log's seed has no position. The flag marks a single broker's catalog: a growth replaces that log by
/// another, whose positions begin again.
type Place = (LogId, bool, Option<Position>);

impl Agreement {
    /// A restart seldom comes at just the wrong time, so each checkpoint is also read back at once.
    pub fn check_restart(broker: BrokerId, job: &BlockingJob) {
        if let BlockingJob::EncodeCheckpoint { log, at, ledger } = job {
            assert!(
                ledger.is_as_after_a_restart(),
                "I1: a restart would change {log} of broker {broker} at {at:?}"
            );
        }
    }

    pub fn check(&self, broker: BrokerId, Done(log, finished): &Done) {
        let (at, state) = match finished {
            Finished::CheckpointEncoded(at, state)
            | Finished::CheckpointRebuilt(at, Ok(state))
            | Finished::CatalogEncoded(at, state) => (Some(*at), state),
            Finished::SeedDownloaded(Ok(state)) => (None, state),
            _ => return,
        };
        let mut hasher = DefaultHasher::new();
        state.hash(&mut hasher);
        let own = hasher.finish();
        let is_single =
            *log == LogId::Catalog && Catalog::decode(state).is_ok_and(|it| it.is_single());
        let place = (*log, is_single, at);
        let (first, theirs) = *self.states.borrow_mut().entry(place).or_insert((broker, own));
        assert!(own == theirs, "I1: brokers {first} and {broker} differ in {log} at {at:?}");
    }
}
