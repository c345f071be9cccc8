//! Finds the logs that the loss of one rack would stop.
//!
//! That is a risk and no trouble: with two racks it cannot be avoided, and `weir status --check` must still succeed.

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::{Catalog, REPLICAS};
use weir_types::BrokerId;

use super::summary::list;

/// A sentence for each such rack. A cluster that lies within one rack has chosen that, and gets none.
pub(super) fn risks(catalog: &Catalog) -> Vec<String> {
    let racks = BTreeSet::from_iter(catalog.brokers().values().map(|info| &info.rack));
    if racks.len() < 2 {
        return Vec::new();
    }
    let needed_rack = |voters: &[BrokerId]| {
        let racks = voters.iter().filter_map(|id| Some(&catalog.brokers().get(id)?.rack));
        let has_half = |rack: &_| 2 * racks.clone().filter(|it| it == rack).count() >= voters.len();
        racks.clone().find(has_half).filter(|_| voters.len() >= REPLICAS)
    };
    let of_catalog = needed_rack(&Vec::from_iter(catalog.voters()));
    let mut shards = BTreeMap::from_iter(of_catalog.map(|rack| (rack, Vec::new())));
    for (id, shard) in catalog.shards() {
        if let Some(rack) = needed_rack(&shard.replicas) {
            shards.entry(rack).or_default().push(u64::from(id.0));
        }
    }
    let sentence = |(rack, shards): (&Option<String>, Vec<u64>)| {
        let noun = if shards.len() == 1 { "shard" } else { "shards" };
        let logs = match (of_catalog == Some(rack), shards.is_empty()) {
            (_, true) => "the catalog".into(),
            (true, false) => format!("the catalog, and {noun} {}", list(&shards)),
            (false, false) => format!("{noun} {}", list(&shards)),
        };
        match rack {
            Some(rack) => {
                format!("losing rack {rack:?} would stop {logs}; keep brokers in three racks")
            }
            None => {
                format!("losing the brokers that have no rack would stop {logs}; set their `rack`")
            }
        }
    };
    shards.into_iter().map(sentence).collect()
}
