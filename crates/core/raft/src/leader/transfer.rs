//! Leadership transfer (thesis §3.10): when, to whom, and how.
//!
//! The leader takes no more proposals, and sends the transferee TimeoutNow as soon as that holds
//! every entry. If the transferee has not won within a timeout, the leader carries on.
//!
//! That timeout does not run while the entries that were under way are still being committed. Behind
//! a full link that takes seconds, a new proposal would only queue behind them, and the transfer may
//! be all that can relieve the link.

use weir_types::{BrokerId, LogIndex, Moment};

use super::followers::Followers;
use super::quota;
use crate::message::Rpc;
use crate::raft_core::RaftCore;

pub(super) struct LeadershipTransfer {
    pub transferee: BrokerId,
    began: Moment,
    /// When an entry was last seen waiting to be committed.
    drained_at: Moment,
    /// How far the transferee had come at the last look.
    matched: LogIndex,
    call_at: Moment,
    deadline: Moment,
}

impl LeadershipTransfer {
    /// To that voter if it may be a transferee, or with `None` to the best one.
    pub fn to(raft: &RaftCore, followers: &Followers, to: Option<BrokerId>) -> Option<Self> {
        let transferees =
            followers.transferees(raft).filter(|&(voter, _)| to.is_none_or(|to| to == voter));
        let (transferee, _) = transferees.max_by_key(|&(voter, follower)| {
            let is_wanted = raft.orders.wanted.voters.contains(&voter);
            let is_well = !raft.orders.quarantined.contains(&voter);
            (follower.is_ready(), is_wanted, is_well, raft.raft_rs.matched(voter))
        })?;
        Some(Self::begin(raft, transferee))
    }

    /// To that voter, even if it avoids leading.
    pub fn through(raft: &RaftCore, followers: &Followers, voter: BrokerId) -> Option<Self> {
        let mut sound = followers.staying_voters(raft).filter(|(_, it)| !it.report.is_damaged);
        (sound.any(|(it, _)| it == voter) && followers.is_live(raft, voter))
            .then(|| Self::begin(raft, voter))
    }

    fn begin(raft: &RaftCore, transferee: BrokerId) -> Self {
        let (now, matched) = (raft.now, raft.raft_rs.matched(transferee));
        let deadline = now + raft.config.timing.election_min;
        Self { transferee, began: now, drained_at: now, matched, call_at: now, deadline }
    }

    /// Sends TimeoutNow, if that is due. Returns whether the transferee may yet campaign.
    pub fn run(&mut self, raft: &mut RaftCore, followers: &Followers) -> bool {
        self.wait_for_a_queue(raft);
        let holds_all = self.matched == raft.store().last.index;
        if holds_all && raft.now >= self.call_at {
            self.call_at = raft.now + raft.config.timing.round_trip();
            raft.send(self.transferee, Rpc::TimeoutNow { term: raft.term() });
        }
        raft.now < self.deadline
            && followers.staying_voters(raft).any(|(it, _)| it == self.transferee)
    }

    /// Puts the deadline off. A leader that commits nothing steps down, so that is not for ever. The
    /// transferee may be further back in the queue than the majority, and gets as long again while it gains.
    fn wait_for_a_queue(&mut self, raft: &RaftCore) {
        let (store, now) = (raft.store(), raft.now);
        let has_committed_in_term = store.term_at(store.commit) == Some(raft.term());
        let is_draining = has_committed_in_term && store.commit < store.last.index;
        if is_draining {
            self.drained_at = now;
        }
        let matched = raft.raft_rs.matched(self.transferee);
        let has_gained = std::mem::replace(&mut self.matched, matched) < matched;
        if is_draining || (has_gained && now - self.drained_at < self.drained_at - self.began) {
            self.deadline = now + raft.config.timing.election_min;
        }
    }
}

/// Whether a leadership transfer to this voter would be brief, and last: it could serve at once, it
/// is no more than a moment behind, and its disk is not much slower or shorter than ours.
pub(super) fn is_fit(raft: &RaftCore, followers: &Followers, voter: BrokerId, now: Moment) -> bool {
    let timing = raft.config.timing;
    followers.transferees(raft).any(|(transferee, follower)| {
        transferee == voter
            && follower.is_ready()
            && follower.kept_up_within(timing.heartbeat * 2, now)
            && follower.report.disk_lag < timing.quick_write() + raft.writes.lag(now) * 2
            && !is_shorter(
                raft,
                follower.report.available,
                quota::with_every_voter(raft, followers),
            )
            && (follower.report.unspent > 0 || raft.store().space.unspent() == 0)
    })
}

/// The transferee, if the leader's disk has stalled.
///
/// Only to a follower whose disk is quick. When all are slow, as under overload, moving gains
/// nothing, and the new leader must read a range back through the same slow disk.
pub(super) fn transferee_if_stalled(raft: &RaftCore, followers: &Followers) -> Option<BrokerId> {
    let timing = raft.config.timing;
    if raft.writes.delay(raft.now) < timing.stall {
        return None;
    }
    let quick =
        followers.transferees(raft).filter(|(_, it)| it.report.disk_lag < timing.quick_write());
    let (matched, transferee) =
        quick.map(|(transferee, _)| (raft.raft_rs.matched(transferee), transferee)).max()?;
    (matched > raft.writes.persisted()).then_some(transferee)
}

/// The transferee, if the leader's log is full.
///
/// A follower with a small quota may fill up and then be elected. It could not propose the entry
/// that frees it, but a voter with room can.
pub(super) fn transferee_if_full(raft: &RaftCore, followers: &Followers) -> Option<BrokerId> {
    let space = &raft.store().space;
    let scant = space.quota.available / 128;
    if space.unspent().max(space.room_for_proposals()) >= scant {
        return None;
    }
    let holds_all =
        |&(transferee, _): &_| raft.raft_rs.matched(transferee) == raft.store().last.index;
    let transferees = followers.transferees(raft).filter(holds_all);
    let (unspent, transferee) =
        transferees.map(|(transferee, it)| (it.report.unspent, transferee)).max()?;
    (unspent > scant * 2).then_some(transferee)
}

/// The transferee, if only the leader's own disk keeps the log small.
pub(super) fn transferee_if_short_of_disk(
    raft: &RaftCore,
    followers: &Followers,
) -> Option<BrokerId> {
    let (space, others) = (&raft.store().space, quota::without_the_leader(raft, followers)?);
    let own = space.quota.available;
    // Producers are about to be slowed, so a smaller gain is then worth a transfer.
    let is_filling = space.used() > own / 3 * 2;
    if own >= if is_filling { others - others / 16 } else { others / 2 } {
        return None;
    }
    let fit = followers
        .transferees(raft)
        .filter(|&(transferee, _)| is_fit(raft, followers, transferee, raft.now));
    Some(fit.map(|(transferee, it)| (it.report.available, transferee)).max()?.1)
}

/// Whether this voter might transfer leadership again for a short disk. That the majority needs it
/// here says nothing, as it may reach voters that this leader cannot.
pub(super) fn has_a_shorter_disk(
    raft: &RaftCore,
    followers: &Followers,
    voter: BrokerId,
    lately_used: u64,
) -> bool {
    let configured = quota::smallest_configured(raft, followers, raft.store().voters());
    let own = raft.store().space.quota.available.min(configured);
    let would_have_left =
        |available: u64| lately_used > available / 3 * 2 && available < own - own / 16;
    let available = followers.get(voter).map(|it| it.report.available);
    available.is_some_and(|it| is_shorter(raft, it, own) || would_have_left(it))
}

/// It leaves a margin beside [`transferee_if_short_of_disk`], so that no lead goes back and forth.
fn is_shorter(raft: &RaftCore, available: u64, than: u64) -> bool {
    let would_be_filling = raft.store().space.used() > available / 2;
    available < if would_be_filling { than - than / 32 } else { than / 3 * 2 }
}
