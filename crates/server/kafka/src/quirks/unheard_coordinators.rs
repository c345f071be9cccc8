//! A coordinator that clients reach, and this broker does not hear.
//!
//! librdkafka drops its coordinator if any broker leaves that out of Metadata, or answers FindCoordinator
//! with "not available". If its assignment has changed since it asked for offsets, it then never reads
//! those partitions. So a broker that does not know who leads denies nobody who may.
//!
//! Invariant: a broker whose port for clients was found not to answer is not among them. Calls that ask
//! every listed broker would otherwise fail for as long as one shard lacks its majority (P8).

use std::cell::Cell;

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

/// A transactional librdkafka producer asks so often for a group's coordinator, within half a second.
/// It then waits, past any timeout, until one of its connections opens or closes.
const LIBRDKAFKAS_LOOKUPS: u8 = 3;

/// How many times in a row a connection has been told that a group's coordinator is loading.
#[derive(Default)]
pub struct VainLookups(Cell<u8>);

impl VainLookups {
    /// Whether to hang up instead of giving this answer. A consumer's lookup looks the same, and only reconnects.
    pub fn are_too_many(&self, code: i16) -> bool {
        let is_in_vain = code == Code::CoordinatorLoadInProgress.code();
        self.0.set(if is_in_vain { self.0.get().saturating_add(1) } else { 0 });
        self.0.get() >= LIBRDKAFKAS_LOOKUPS
    }
}
