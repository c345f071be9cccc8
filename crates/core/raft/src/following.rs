//! What a replica does with a leader's messages. Each function returns whether the sender is its
//! leader, which it is unless its term is over.
//!
//! Invariant: it takes no entry beyond its disk's room (I11) or backlog (I5). The leader sends
//! those again.

use weir_types::{BrokerId, LogIndex, Position, Term};
use weir_wal::{Checkpoint, Entry, Standing};

use crate::Quota;
use crate::RaftEvent;
use crate::config::FOLLOWER_BACKLOG_BYTES;
use crate::local::{Fit, Input, Local};
use crate::message::{Alive, Append, Body, Heartbeat, Report};

pub(crate) fn on_heartbeat(local: &mut Local, from: BrokerId, heartbeat: Heartbeat) -> bool {
    let Heartbeat { term, commit, round, .. } = heartbeat;
    // A leader names only what this life has acknowledged (I12). If that is gone, so is the promise.
    assert!(
        term < local.term() || commit <= local.store().last.index,
        "broker {from} says that this replica acknowledged entry {commit}, which it does not hold"
    );
    local.step(from, term, Input::Heartbeat { commit });
    if !follows(local, from, term) {
        return false;
    }
    local.send(from, Body::Alive(Alive { term, round, report: report(local) }));
    true
}

pub(crate) fn on_append(local: &mut Local, from: BrokerId, append: Append) -> bool {
    let Append { term, base, commit, mut piece, .. } = append;
    if is_impossible(local, term, piece.after) {
        return false;
    }
    if term >= local.term() && local.store().holds(piece.after) && !piece.entries.is_empty() {
        drop_what_does_not_fit(local, &mut piece.entries, base);
    }
    local.step(from, term, Input::Append { commit, piece });
    follows(local, from, term)
}

/// Not left to the library, which refuses a checkpoint from before its receiver was a member, and
/// frees no room with one that the log has already passed. It is told only who leads.
pub(crate) fn on_install(
    local: &mut Local,
    from: BrokerId,
    term: Term,
    checkpoint: Checkpoint,
) -> bool {
    local.step(from, term, Input::Heartbeat { commit: LogIndex(0) });
    if !follows(local, from, term) {
        return false;
    }
    if local.store().is_advanced_by(&checkpoint) && local.has_room_for(&checkpoint) {
        local.tell(RaftEvent::InstalledSnapshot { from, through: checkpoint.position.index });
        local.take_checkpoint(checkpoint);
    }
    local.send(from, Body::Appended { term, through: local.store().commit });
    true
}

fn follows(local: &Local, leader: BrokerId, term: Term) -> bool {
    local.library.leader() == Some(leader) && local.term() == term
}

fn report(local: &Local) -> Report {
    Report {
        quota: local.config.quota,
        available: local.store().space.quota.available,
        unspent: local.store().space.unspent(),
        full_since: local.is_full.then(|| local.store().base()),
        may_vote_as: (local.standing == Standing::Current).then(|| local.disks.own()),
        disk_lag: local.writes.lag(local.now),
        is_leaving: local.orders.is_leaving,
        avoids_leading: local.orders.avoids_leading,
        is_applying_from_disk: local.is_applying_from_disk(),
        is_damaged: !local.store().damage.is_empty(),
    }
}

/// No leader sends such an append, and the library would panic on it.
fn is_impossible(local: &Local, term: Term, after: Position) -> bool {
    let committed = local.store().committed();
    let denies_a_commit =
        term >= local.term() && after.index >= committed.index && after.term < committed.term;
    let follows_no_term = after.index > local.store().last.index && after.term == Term(0);
    denies_a_commit || follows_no_term
}

fn drop_what_does_not_fit(local: &mut Local, entries: &mut Vec<Entry>, leaders_base: LogIndex) {
    let store = local.store();
    // A follower may have to lead, so it keeps room for that. And it does not fill up on entries
    // that its leader has already dropped: the leader's checkpoint will free it.
    let lags_in_truncating = store.base() < leaders_base;
    let Quota { available, limit, .. } = store.space.quota;
    let most = if lags_in_truncating { available - available / 8 } else { limit };
    let spare = limit.saturating_sub(most).max(store.space.reserve() / 2);
    let Fit { held, fitting } = local.fit(entries, spare);
    let is_swamped = local.writes.backlog() >= FOLLOWER_BACKLOG_BYTES;
    entries.truncate(if is_swamped { held } else { fitting });
}
