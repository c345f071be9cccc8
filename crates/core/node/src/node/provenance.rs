//! What the node has its disk remember of itself.
//!
//! Invariant (P9): a disk that has logs names their cluster, whatever becomes of its catalog.

use std::collections::BTreeMap;

use weir_log::{Change, Fork, OwnDisk, Provenance, Recovered, Standing};
use weir_types::{LogId, Term};

use super::Node;
use crate::Holding;
use crate::catalog_copy::lineage_of;
use crate::interface::damage_heard::DamageHeard;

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
        self.note_damaged_survivors();
        if self.provenance != self.stored_provenance.0 && self.has_heard_of_a_cluster() {
            // No crash may leave the catalog's new checkpoint, or its `Prove`, without it.
            let flush = self.out.write_first(LogId::Catalog, Change::Provenance(self.provenance));
            self.stored_provenance = (self.provenance, flush);
        }
    }

    pub(super) fn damage_heard(&self) -> DamageHeard {
        match self.provenance.knows_of_a_damaged_survivor {
            _ if !self.has_heard_of_a_cluster() => DamageHeard::Unknown,
            false => DamageHeard::NoneBy(self.config.me),
            true if self.out.is_flushed(self.stored_provenance.1) => DamageHeard::Some,
            true => DamageHeard::BeingStored,
        }
    }

    /// Once it is down, a damaged survivor looks like any lost voter to a broker that has restarted.
    fn note_damaged_survivors(&mut self) {
        let peers = &self.peer_table;
        let is_outdone = |log, own: &Holding| {
            let mut copies = peers.brokers.values().filter_map(|it| it.holdings.get(log));
            copies.any(|Holding { remains, .. }| {
                remains.standing == Standing::Incomplete && remains.last > own.remains.last
            })
        };
        let mut held = peers.brokers.get(&self.config.me).into_iter().flat_map(|it| &it.holdings);
        let knows = &mut self.provenance.knows_of_a_damaged_survivor;
        if held.any(|(log, own)| peers.leader(*log).is_none() && is_outdone(log, own)) {
            *knows = true;
        } else if *knows && self.caught_up {
            let shards = self.copy.catalog.shards().iter();
            let shards = shards.map(|(&id, info)| LogId::Shard(id, info.incarnation));
            *knows = shards.chain([LogId::Catalog]).any(|log| peers.leader(log).is_none());
        }
    }
}
