//! Giving the lead to another voter: when, to whom, and how.
//!
//! The leader takes no more proposals, and tells its heir to stand as soon as that holds every
//! entry. If the heir has not won within a timeout, the leader carries on.

use weir_types::{BrokerId, Moment};

use super::followers::Followers;
use super::quota;
use crate::local::Local;
use crate::message::Body;

pub(super) struct HandOver {
    pub heir: BrokerId,
    call_at: Moment,
    deadline: Moment,
}

impl HandOver {
    /// To that voter if it is an heir, or with `None` to the best one.
    pub fn to(local: &Local, followers: &Followers, to: Option<BrokerId>) -> Option<Self> {
        let heirs = followers.heirs(local).filter(|&(voter, _)| to.is_none_or(|to| to == voter));
        let (heir, _) = heirs.max_by_key(|&(voter, follower)| {
            let is_wanted = local.orders.wanted.voters.contains(&voter);
            (follower.is_ready(), is_wanted, local.library.matched(voter))
        })?;
        let deadline = local.now + local.config.timing.election_min;
        Some(Self { heir, call_at: local.now, deadline })
    }

    /// Tells the heir to stand, if that is due. Returns whether it may yet do so.
    pub fn run(&mut self, local: &mut Local, followers: &Followers) -> bool {
        let holds_all = local.library.matched(self.heir) == local.store().last.index;
        if holds_all && local.now >= self.call_at {
            self.call_at = local.now + local.config.timing.round_trip();
            local.send(self.heir, Body::Stand { term: local.term() });
        }
        local.now < self.deadline && followers.staying_voters(local).any(|(it, _)| it == self.heir)
    }
}

/// Whether a hand-over to this voter would be brief, and last: it could serve at once, it is no
/// more than a moment behind, and its disk is not much slower or shorter than ours.
pub(super) fn is_fit(local: &Local, followers: &Followers, voter: BrokerId, now: Moment) -> bool {
    let timing = local.config.timing;
    followers.heirs(local).any(|(heir, follower)| {
        heir == voter
            && follower.is_ready()
            && follower.kept_up_within(timing.heartbeat * 2, now)
            && follower.report.disk_lag < timing.quick_write() + local.writes.lag(now) * 2
            && follower.report.available >= quota::with_every_voter(local, followers) / 3 * 2
            && (follower.report.unspent > 0 || local.store().space.unspent() == 0)
    })
}

/// Whom to hand over to, if the leader's disk has stalled.
///
/// Only to a follower whose disk is quick. When all are slow, as under overload, moving gains
/// nothing, and the new leader must read a range back through the same slow disk.
pub(super) fn heir_if_stalled(local: &Local, followers: &Followers) -> Option<BrokerId> {
    let timing = local.config.timing;
    if local.writes.delay(local.now) < timing.stall {
        return None;
    }
    let quick = followers.heirs(local).filter(|(_, it)| it.report.disk_lag < timing.quick_write());
    let (matched, heir) = quick.map(|(heir, _)| (local.library.matched(heir), heir)).max()?;
    (matched > local.writes.persisted()).then_some(heir)
}

/// Whom to hand over to, if the leader's log is full.
///
/// A follower with a small quota may fill up and then be elected. It could not propose the entry
/// that frees it, but a voter with room can.
pub(super) fn heir_if_full(local: &Local, followers: &Followers) -> Option<BrokerId> {
    let space = &local.store().space;
    let scant = space.quota.available / 128;
    if space.unspent().max(space.room_for_proposals()) >= scant {
        return None;
    }
    let holds_all = |&(heir, _): &_| local.library.matched(heir) == local.store().last.index;
    let heirs = followers.heirs(local).filter(holds_all);
    let (unspent, heir) = heirs.map(|(heir, it)| (it.report.unspent, heir)).max()?;
    (unspent > scant * 2).then_some(heir)
}

/// Whom to hand over to, if only the leader's own disk keeps the log small.
pub(super) fn heir_if_short_of_disk(local: &Local, followers: &Followers) -> Option<BrokerId> {
    if quota::without_the_leader(local, followers)? / 2 <= local.store().space.quota.available {
        return None;
    }
    let fit = followers.heirs(local).filter(|&(heir, _)| is_fit(local, followers, heir, local.now));
    Some(fit.map(|(heir, it)| (it.report.available, heir)).max()?.1)
}

/// Whether this voter might hand over again for a short disk. That the majority needs it here says
/// nothing, as it may reach voters that this leader cannot.
pub(super) fn has_a_shorter_disk(local: &Local, followers: &Followers, voter: BrokerId) -> bool {
    let configured = quota::smallest_configured(local, followers, local.store().voters());
    let own = local.store().space.quota.available.min(configured);
    followers.get(voter).is_some_and(|it| it.report.available < own / 3 * 2)
}
