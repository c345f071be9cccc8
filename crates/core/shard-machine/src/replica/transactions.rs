//! Gives the leader's transactions what they need of the replica.

use weir_machine::{Refusal, TransactionReport};
use weir_shard::Shard;
use weir_types::{CatalogVersion, Moment, ProducerEpoch, TransactionRefusal};

use super::ShardReplica;
use crate::leader::logs_a_disaster_first;
use crate::leader::transactions::{Proposed, Takes, TransactionLead};
use crate::turn::Turn;

impl ShardReplica {
    /// `None` unless it leads.
    pub fn transactions(&mut self) -> Option<(&mut TransactionLead, &Shard)> {
        Some((&mut self.leader.as_mut()?.transactions, &self.shard))
    }

    /// If it has proposed, the replica needs a `poll`.
    pub fn poll_transactions(&mut self, turn: &mut Turn) -> Option<Proposed> {
        let lead = &mut self.leader.as_mut()?.transactions;
        lead.notice_disasters(turn.now, turn.catalog, &self.shard);
        if lead.poll_at(&self.shard, &self.raft) <= turn.now {
            lead.poll(turn, &self.shard, &self.raft);
        }
        if lead.propose_at() > turn.now {
            return None;
        }
        // A cluster that has never had a topic has made no assignment, which would say that it is writable.
        let is_new = turn.catalog.assignment_version(self.id) == CatalogVersion(0);
        let is_open = (self.shard.is_writable() || is_new) && self.is_fit_for_writes(turn);
        let leader = self.leader.as_mut().filter(|it| self.raft.leading() == Some(it.term))?;
        let is_upgrading = is_open && logs_a_disaster_first(turn.catalog, &self.shard);
        let is_open = is_open && leader.is_assigned(turn, &self.shard);
        // A cluster that was restored from has the only copy of its unsealed records, and they must be readable.
        let is_ending = turn.view.own.fitness.is_cluster_restored;
        let takes = match (is_open, is_ending) {
            (true, _) => Takes::All,
            (false, true) if self.shard.unsealed_bytes() > 0 => Takes::AbortsAndMarkers,
            (false, true) => Takes::Aborts,
            (false, false) if is_upgrading => Takes::Aborts,
            (false, false) => Takes::Nothing,
        };
        Some(leader.transactions.propose(turn, takes, &self.shard, &mut self.raft))
    }

    pub fn end_transaction(&mut self, turn: &mut Turn, of: ProducerEpoch) {
        let slots = self.proposal_queue.end_transaction(turn.now, of);
        turn.out.refuse(slots, Refusal::Transaction(TransactionRefusal::Unavailable));
    }

    pub(super) fn transactions_wake(&self) -> Moment {
        let lead = self.leader.as_ref().map(|leader| &leader.transactions);
        lead.map_or(Moment::NEVER, |it| it.poll_at(&self.shard, &self.raft).min(it.propose_at()))
    }

    pub fn report_transactions(&self) -> Option<TransactionReport> {
        self.leader.as_ref()?.transactions.report(&self.shard, &self.raft)
    }
}
