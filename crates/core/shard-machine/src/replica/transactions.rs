//! Gives the leader's transactions what they need of the replica.

use weir_machine::TransactionReport;
use weir_shard::Shard;

use super::ShardReplica;
use crate::leader::transactions::{TransactionLead, Write};
use crate::turn::Turn;

impl ShardReplica {
    /// `None` unless it leads.
    pub fn transactions(&mut self) -> Option<(&mut TransactionLead, &Shard)> {
        Some((&mut self.leader.as_mut()?.transactions, &self.shard))
    }

    /// Call after `poll`. Unless nothing was due, returns the writes that may go on, and needs another `poll`.
    pub fn poll_transactions(&mut self, turn: &mut Turn) -> Option<Vec<Write>> {
        if self.leader.as_ref()?.transactions.next_wake(&self.shard, &self.raft) > turn.now {
            return None;
        }
        let is_open = self.takes_records(turn) && turn.out.version.has_transactions();
        let leader = self.leader.as_mut()?;
        let is_open = is_open && leader.is_assigned(turn);
        Some(leader.transactions.poll(turn, is_open, &self.shard, &mut self.raft))
    }

    pub fn report_transactions(&self) -> Option<TransactionReport> {
        self.leader.as_ref()?.transactions.report(&self.shard, &self.raft)
    }
}
