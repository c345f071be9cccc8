//! What only the disks of cluster version 4 need.
//!
//! At version 4 a single broker took in others while it ran, within one generation. So an old copy of
//! its disk has the lineage of the larger cluster, whose brokers do not turn it away.

use std::cmp::Ordering;

use weir_machine::interface::message::BrokerHeartbeat;
use weir_types::{BrokerId, LogId};

use crate::catalog_copy::CatalogCopy;

/// Whether the sender belongs to a cluster that has gone on without this single broker's disk. A
/// retired broker's old disk names only voters that the catalog knows, and leads none of them.
pub(crate) fn has_outgrown(from: BrokerId, heartbeat: &BrokerHeartbeat, own: &CatalogCopy) -> bool {
    if own.is_replaying() || own.catalog.cluster_version().demands_three_voters() {
        return false;
    }
    let is_stranger = |it: &BrokerId| !own.catalog.has_heard_of(*it);
    // Another single broker names no log. It has taken this one's place, unless it was retired here.
    let Some(theirs) = heartbeat.broker.holdings.get(&LogId::Catalog) else {
        return is_stranger(&from);
    };
    let voters = &theirs.remains.voters;
    match heartbeat.incarnation.cmp(&own.incarnation()) {
        Ordering::Less => false,
        Ordering::Equal => {
            voters.iter().any(is_stranger)
                || (voters.len() > 1 && heartbeat.leading.contains_key(&LogId::Catalog))
        }
        Ordering::Greater => true,
    }
}
