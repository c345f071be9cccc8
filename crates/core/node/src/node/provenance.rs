//! What the node has its disk remember of itself.
//!
//! Invariant (P9): a disk that has logs names their cluster, whatever becomes of its catalog.

use std::collections::BTreeMap;

use weir_log::{Change, Fork, OwnDisk, Provenance, Recovered, Standing};
use weir_types::{LogId, Term};

use super::Node;
use crate::catalog_copy::lineage_of;

/// The term in which a founder is first elected.
const FIRST_LEADERSHIP: Term = Term(2);

/// What the disk has stored, and what follows from that and its logs.
pub(super) fn recover(logs: &BTreeMap<LogId, Recovered>) -> (Provenance, Provenance) {
    let stored = logs.values().next().map(|log| log.provenance).unwrap_or_default();
    // A disk of an earlier version stores nothing. But a fork would have rejoined, or been elected again.
    // An incomplete log may be the start of a copy, and so have the voters of long ago. And only the
    // checkpoint says that the cluster was founded with one broker.
    let is_no_fork = |catalog: &Recovered| {
        (catalog.vote.term <= FIRST_LEADERSHIP && catalog.own_disk == OwnDisk::default())
            || catalog.standing == Standing::Incomplete
            || catalog.damage.checkpoint
    };
    match stored.lineage.is_none() && logs.get(&LogId::Catalog).is_some_and(is_no_fork) {
        true => (stored, Provenance { fork: Fork::RuledOut, ..stored }),
        false => (stored, stored),
    }
}

impl Node {
    /// Call after each poll of the catalog.
    pub(super) fn store_provenance(&mut self) {
        self.provenance.lineage = lineage_of(&self.copy.catalog).or(self.provenance.lineage);
        if self.provenance != self.stored_provenance.0 && self.has_heard_of_a_cluster() {
            // No crash may leave the catalog's new checkpoint, or its `Prove`, without it.
            let flush = self.out.write_first(LogId::Catalog, Change::Provenance(self.provenance));
            self.stored_provenance = (self.provenance, flush);
        }
    }
}
