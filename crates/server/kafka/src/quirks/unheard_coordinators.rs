//! A coordinator that clients reach, and this broker does not hear.
//!
//! librdkafka drops its coordinator if any broker leaves that out of Metadata, or answers FindCoordinator
//! with "not available". If its assignment has changed since it asked for offsets, it then never reads
//! those partitions. So a broker that does not know who leads denies nobody who may.
//!
//! Invariant: a broker whose port for clients was found not to answer is not among them. Calls that ask
//! every listed broker would otherwise fail for as long as one shard lacks its majority (P8).

use weir_node::View;
use weir_types::BrokerId;

use super::profile::ClientProfile;
use crate::codes::Code;
use crate::{Backend, Probed, Wire};

/// The silent brokers that Metadata still lists.
pub fn to_list<B: Backend>(wire: &Wire<B>, view: &View) -> Vec<BrokerId> {
    let may_run = |&id: &_| matches!(wire.backend.probed(id), Probed::NotYet | Probed::Running);
    view.catalog.shards().keys().flat_map(|&it| view.may_lead_unheard(it)).filter(may_run).collect()
}

/// What FindCoordinator says of a shard whose leader is not known. That need not wait for a silent
/// broker: a leader that is cut off steps down before it has missed its peers.
pub fn not_known(profile: ClientProfile) -> Code {
    match profile.keeps_a_coordinator_that_is_loading() {
        true => Code::CoordinatorLoadInProgress,
        false => Code::CoordinatorNotAvailable,
    }
}
