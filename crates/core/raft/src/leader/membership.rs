//! Changing who holds a log, one voter at a time (thesis §4.1).
//!
//! A membership is in force as soon as it is in a replica's log, so it depends on nothing but the
//! log: not on a commit hint, which a restart may lose. That is safe because a leader proposes one
//! only when it has committed an entry of its own term and the membership before.

use weir_log::{DiskId, Membership};
use weir_types::BrokerId;

use super::replication::Replication;
use crate::raft_core::RaftCore;

/// What brings the membership nearer to the one that is wanted.
pub(super) enum MembershipStep {
    Propose {
        next: Membership,
        promoted: Option<(BrokerId, DiskId)>,
    },
    /// The leader itself is the next to go.
    TransferLeadership,
}

pub(super) fn next_step(raft: &RaftCore, replication: &Replication) -> Option<MembershipStep> {
    let (present, wanted) = (raft.store().membership(), &raft.orders.wanted);
    if wanted.voters.is_empty() || present == wanted || !replication.is_settled(raft) {
        return None;
    }
    let mut next = present.clone();
    let everyone = wanted.voters.union(&wanted.learners);
    next.learners = everyone.filter(|broker| !next.voters.contains(broker)).copied().collect();
    let promoted = next_to_promote(raft, replication);
    if let Some((promoted, _)) = promoted {
        next.learners.remove(&promoted);
        next.voters.insert(promoted);
    } else if let Some(removed) = next_to_remove(raft, replication) {
        if removed == raft.config.me {
            return Some(MembershipStep::TransferLeadership);
        }
        // Not straight to learner: it would be sent this entry, and if it then held the only copy
        // it could neither campaign nor vote for a shorter log.
        next.voters.remove(&removed);
    }
    (next != *present).then_some(MembershipStep::Propose { next, promoted })
}

/// A voter needs room for the entries that will empty the log, or they may never commit.
fn next_to_promote(raft: &RaftCore, replication: &Replication) -> Option<(BrokerId, DiskId)> {
    let (store, followers) = (raft.store(), replication.followers());
    let has_room = |quota: u64| store.space.used() <= quota - quota / 20;
    let learners = raft.orders.wanted.voters.intersection(&store.membership().learners);
    learners.copied().find_map(|learner| {
        let report = followers.get(learner)?.report;
        let is_fit = has_room(report.available)
            && followers.is_live(raft, learner)
            && replication.holds_recent(raft, learner);
        Some((learner, report.may_vote_as.filter(|_| is_fit)?))
    })
}

/// The dead go first and the leader last, and nobody whom a live majority would miss.
fn next_to_remove(raft: &RaftCore, replication: &Replication) -> Option<BrokerId> {
    let (voters, wanted) = (raft.store().voters(), &raft.orders.wanted.voters);
    if !wanted.is_subset(voters) {
        return None;
    }
    let me = raft.config.me;
    let is_live = |voter| voter == me || replication.followers().is_live(raft, voter);
    let removed = *voters.difference(wanted).min_by_key(|&&voter| (voter == me, is_live(voter)))?;
    let live_without = voters.iter().filter(|&&voter| voter != removed && is_live(voter)).count();
    (live_without > (voters.len() - 1) / 2).then_some(removed)
}
