//! What a replica does with a leader's messages. Most functions return whether the sender is its
//! leader, which it is unless its term is over.
//!
//! Invariant: it takes no entry beyond its disk's room (I11) or backlog (I5). The leader sends
//! those again.

use weir_log::{Checkpoint, Entry, Standing};
use weir_types::{BrokerId, LogIndex, Position, Term};

use crate::message::{AppendRequest, FollowerReport, HeartbeatRequest, HeartbeatResponse, Rpc};
use crate::raft_core::{Fit, RaftCore, RaftInput};
use crate::{Quota, RaftEvent};

pub(crate) fn on_heartbeat(
    raft: &mut RaftCore,
    from: BrokerId,
    heartbeat: HeartbeatRequest,
) -> bool {
    let HeartbeatRequest { term, commit, round, .. } = heartbeat;
    // A leader names only what this boot has acknowledged (I12). If that is gone, so is the
    // promise.
    assert!(
        term < raft.term() || commit <= raft.store().last.index,
        "broker {from} says that this replica acknowledged entry {commit}, which it does not hold"
    );
    raft.step(from, term, RaftInput::HeartbeatRequest { commit });
    if !follows(raft, from, term) {
        return false;
    }
    raft.send(
        from,
        Rpc::HeartbeatResponse(HeartbeatResponse { term, round, report: report(raft) }),
    );
    true
}

pub(crate) fn on_append(raft: &mut RaftCore, from: BrokerId, append: AppendRequest) -> bool {
    let AppendRequest { term, base, commit, mut piece, .. } = append;
    if is_impossible(raft, term, piece.after) {
        return false;
    }
    if term >= raft.term() && raft.store().holds(piece.after) && !piece.entries.is_empty() {
        drop_what_does_not_fit(raft, &mut piece.entries, base);
    }
    raft.step(from, term, RaftInput::AppendRequest { commit, piece });
    follows(raft, from, term)
}

/// The answer to a request for a read index may be the first news of a commit, and readers wait for
/// it. An entry of the present term at that index can only be the one that was committed (Raft §5.3).
pub(crate) fn on_read_index(raft: &mut RaftCore, from: BrokerId, commit: LogIndex) {
    let term = raft.term();
    if follows(raft, from, term) && raft.store().holds(Position { term, index: commit }) {
        raft.step(from, term, RaftInput::HeartbeatRequest { commit });
    }
}

/// Not left to raft-rs, which refuses a checkpoint from before its receiver was a member, and
/// frees no room with one that the log has already passed. It is told only who leads.
pub(crate) fn on_install_snapshot(
    raft: &mut RaftCore,
    from: BrokerId,
    term: Term,
    checkpoint: Checkpoint,
) -> bool {
    raft.step(from, term, RaftInput::HeartbeatRequest { commit: LogIndex(0) });
    if !follows(raft, from, term) {
        return false;
    }
    if raft.store().is_advanced_by(&checkpoint) && raft.has_room_for(&checkpoint) {
        raft.tell(RaftEvent::InstalledSnapshot { from, through: checkpoint.position.index });
        raft.take_checkpoint(checkpoint);
    }
    raft.send(from, Rpc::AppendAccepted { term, through: raft.store().commit });
    true
}

fn follows(raft: &RaftCore, leader: BrokerId, term: Term) -> bool {
    raft.raft_rs.leader() == Some(leader) && raft.term() == term
}

fn report(raft: &RaftCore) -> FollowerReport {
    FollowerReport {
        quota: raft.config.quota,
        available: raft.store().space.quota.available,
        unspent: raft.store().space.unspent(),
        full_since: raft.is_full.then(|| raft.store().base()),
        may_vote_as: (raft.standing == Standing::Current).then(|| raft.disks.own()),
        disk_lag: raft.writes.lag(raft.now),
        is_leaving: raft.orders.is_leaving,
        avoids_leading: raft.avoids_leading(),
        is_applying_from_disk: raft.is_applying_from_disk(),
        is_damaged: !raft.store().damage.is_empty(),
    }
}

/// No leader sends such an append, and raft-rs would panic on it.
fn is_impossible(raft: &RaftCore, term: Term, after: Position) -> bool {
    let committed = raft.store().committed();
    let denies_a_commit =
        term >= raft.term() && after.index >= committed.index && after.term < committed.term;
    let follows_no_term = after.index > raft.store().last.index && after.term == Term(0);
    denies_a_commit || follows_no_term
}

fn drop_what_does_not_fit(raft: &mut RaftCore, entries: &mut Vec<Entry>, leaders_base: LogIndex) {
    let store = raft.store();
    // A follower may have to lead, so it keeps room for that. And it does not fill up on entries
    // that its leader has already dropped: the leader's checkpoint will free it.
    let lags_in_truncating = store.base() < leaders_base;
    let Quota { available, limit, .. } = store.space.quota;
    let most = if lags_in_truncating { available - available / 8 } else { limit };
    let spare = limit.saturating_sub(most).max(store.space.reserve() / 2);
    let Fit { held, fitting } = raft.fit(entries, spare);
    entries.truncate(if raft.is_swamped() { held } else { fitting });
}
