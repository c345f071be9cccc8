//! How a replica that hears no leader gets what a peer has committed, if its node cannot wait for one.
//!
//! It asks for a checkpoint, as a damaged replica does.
//!
//! Invariant: a checkpoint holds only what is committed, so any peer's is as good as a leader's.

use weir_log::Standing;
use weir_types::{BrokerId, Moment, Position};

use crate::message::{Rpc, WantedCopy};
use crate::raft_core::RaftCore;

/// What it has yet to get.
pub(crate) fn wanted(raft: &RaftCore) -> Option<(BrokerId, Position)> {
    raft.orders.catch_up_from.filter(|(_, position)| {
        raft.standing == Standing::Current
            && raft.raft_rs.leader().is_none()
            && raft.store().commit < position.index
    })
}

/// The replica is polled at least once in each heartbeat.
pub(crate) fn ask_if_due(raft: &mut RaftCore, ask_at: &mut Moment) {
    if let Some((peer, position)) = wanted(raft)
        && raft.now >= *ask_at
    {
        *ask_at = raft.now + raft.config.timing.election_min;
        raft.send(peer, Rpc::RepairRequest(WantedCopy::Checkpoint(position)));
    }
}
