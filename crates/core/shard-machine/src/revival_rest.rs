//! The part of a survivor's log that its revival has yet to seal, and how much of that is committed.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_catalog::Catalog;
use weir_shard::{Certainty, RangeEnd, Salvage, Salvaged};
use weir_types::{Incarnation, LogIndex, Offset, ShardId};

use crate::replica::ShardReplica;
use crate::turn::Turn;

/// What is left to seal of the survivor's log.
pub(super) struct Rest {
    pub from: LogIndex,
    pub before: Bytes,
    pub committed: LogIndex,
    pub last: LogIndex,
    /// What came before it is not what the catalog has recorded.
    pub has_diverged: bool,
}

impl Rest {
    pub fn next_range(
        &self,
        catalog: &Catalog,
        shard: ShardId,
        incarnation: Incarnation,
    ) -> Salvage {
        let uncertain = Certainty::Uncertain(incarnation.next().first_term());
        let (through, certainty) = match self.from < self.committed {
            true => (self.committed, Certainty::Committed),
            false => (self.last, uncertain),
        };
        let is_trimmed = certainty == uncertain;
        let partitions = is_trimmed.then(|| catalog.assignment(shard).partitions);
        let own = partitions.iter().flatten().map(|it| (it.id, it.start));
        // Entries that were never committed may bring a partition whose hand-over has since been denied.
        let all = catalog.stored_topics().filter(|_| is_trimmed).flat_map(|it| it.partitions());
        let elsewhere = all.filter(|&id| !catalog.may_have_arrived(id, shard));
        let mut starts = BTreeMap::from_iter(elsewhere.map(|id| (id, Offset(u64::MAX))));
        starts.extend(own);
        Salvage { from: self.from, before: self.before.clone(), through, certainty, starts }
    }

    pub fn after(self, range: &Salvaged) -> Self {
        let last = if range.end == RangeEnd::Damage { range.to.index } else { self.last };
        Self { from: range.to.index, before: range.after.clone(), last, ..self }
    }
}

/// A replica hears of a commit after it has the entry, so others may know of more than it does.
pub(super) fn rest_of(turn: &Turn, replica: &ShardReplica) -> Option<Rest> {
    let (log, raft) = (replica.log(), &replica.raft);
    let (checkpoint, own) = (raft.checkpoint()?, raft.remains());
    let last = own.last?;
    let holdings = turn.view.brokers.values().filter_map(|report| report.holdings.get(&log));
    let recorded = turn.catalog.history().last_recorded(replica.id);
    let commits = holdings.map(|it| it.remains.committed).chain(recorded);
    let held = commits.filter(|&it| raft.holds(it)).map(|it| it.index);

    // A log that ends in a leader's term, or a later one, agrees with all that the leader had
    // committed (Raft §5.4).
    let report = turn.view.logs.get(&log).filter(|report| report.term <= last.term);

    // A restart forgets the last commits. But no other entry can have taken the place of one that
    // every voter has. With fewer than three, one old disk could make it seem so.
    let shared_with = |&voter| {
        let theirs = turn.view.holding(voter, log)?.remains.last?;
        (raft.holds(theirs) || theirs.term == last.term).then_some(theirs.index)
    };
    let everywhere = own.voters.iter().map(shared_with).min().flatten();
    let everywhere = everywhere.filter(|_| own.voters.len() >= 3);
    let proven = held.chain(report.map(|report| report.applied)).chain(everywhere);
    let committed = proven.fold(own.committed.index, Ord::max).min(last.index);
    let before = checkpoint.state.clone();
    let (from, last) = (checkpoint.position.index, last.index);
    Some(Rest { from, before, committed, last, has_diverged: false })
}
