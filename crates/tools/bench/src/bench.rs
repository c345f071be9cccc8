//! What every thread of a run shares, and how each hands in what it counted and saw.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc};

use crate::check::{BlockSize, Evidence, Offset, Reading, Violation};
use crate::client::{Address, Leaders, Zone, client_id};
use crate::layout::{Group, GroupNo, Layout, Partition, ProducerNo};
use crate::outcome::Outcome;
use crate::record::Payloads;
use crate::tally::Tally;
use crate::workload::Workload;

pub struct Bench {
    pub workload: Workload,
    pub layout: Layout,
    pub leaders: Arc<Leaders>,
    /// Known once a broker has answered.
    zones: OnceLock<Vec<Zone>>,
    pub payloads: Payloads,
    pub block: BlockSize,
    /// Holds at most a second's tallies, one from each thread.
    tallies: mpsc::Sender<Tally>,
    evidence: Mutex<Evidence>,
}

impl Bench {
    /// For the run that will fill in `outcome`.
    pub fn new(outcome: &Outcome, bootstrap: Vec<Address>, tallies: mpsc::Sender<Tally>) -> Bench {
        let Outcome { workload, run_id, .. } = outcome;
        Bench {
            workload: workload.clone(),
            layout: Layout::new(workload, run_id),
            leaders: Arc::new(Leaders::new(bootstrap, client_id())),
            zones: OnceLock::new(),
            payloads: Payloads::new(run_id, workload.data, workload.random_share),
            block: outcome.block_size(),
            tallies,
            evidence: Mutex::default(),
        }
    }

    fn zones(&self) -> &[Zone] {
        self.zones.get_or_init(|| Zone::all(&self.leaders))
    }

    /// Producers are dealt to the brokers' racks in turn, if there are any.
    pub fn zone_of(&self, producer: ProducerNo) -> Option<&Zone> {
        self.zones().get((producer.0 as usize).checked_rem(self.zones().len())?)
    }

    /// Every table of leaders that some client goes by.
    pub fn all_leaders(&self) -> impl Iterator<Item = &Arc<Leaders>> {
        let is_named = self.layout.producers.iter().any(|it| it.class.names_zone);
        let named = self.zones().iter().filter(move |_| is_named);
        [&self.leaders].into_iter().chain(named.map(|zone| &zone.leaders))
    }

    pub fn group(&self, no: GroupNo) -> &Group {
        &self.layout.groups[no.0 as usize]
    }

    pub fn reading(&self, group: GroupNo, partition: Partition, start: Offset) -> Reading {
        Reading::new(group, partition, start, self.block, self.payloads)
    }

    pub fn submit(&self, tally: Tally) {
        // With no monitor left, the run has already failed for some other reason.
        let _ = self.tallies.send(tally);
    }

    pub fn accuse(&self, violation: Violation) {
        self.evidence().accuse(violation);
    }

    pub fn evidence(&self) -> MutexGuard<'_, Evidence> {
        self.evidence.lock().expect("no holder panics")
    }
}
