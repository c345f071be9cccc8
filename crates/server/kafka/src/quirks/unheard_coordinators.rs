//! A coordinator that clients reach, and this broker does not hear.
//!
//! librdkafka drops its coordinator if any broker leaves that out of Metadata, or answers FindCoordinator
//! with "not available". If its assignment has changed since it asked for offsets, it then never reads
//! those partitions. So a broker that does not know who leads denies nobody who may.
//!
//! Invariant: a broker whose port for clients was found not to answer is not among them. Calls that ask
//! every listed broker would otherwise fail for as long as one shard lacks its majority (P8).

use weir_node::View;
use weir_types::{BrokerId, ShardId};

use crate::{Backend, Probed, Wire};

pub fn of_shard<B: Backend>(
    wire: &Wire<B>,
    view: &View,
    shard: ShardId,
) -> impl Iterator<Item = BrokerId> {
    let may_run = |&id: &_| matches!(wire.backend.probed(id), Probed::NotYet | Probed::Running);
    view.may_lead_unheard(shard).filter(may_run)
}

pub fn of_any_shard<B: Backend>(wire: &Wire<B>, view: &View) -> Vec<BrokerId> {
    view.catalog.shards().keys().flat_map(|&shard| of_shard(wire, view, shard)).collect()
}
