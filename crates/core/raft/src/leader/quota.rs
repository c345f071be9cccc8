//! Which of its voters' quotas a leader goes by (I11).
//!
//! | a voter's | counts | because |
//! |---|---|---|
//! | share of `log.capacity` | always, silent or not | it should hold the whole log when it is next needed |
//! | share of a short disk | only if a majority needs it | a minority's full disk must not stop the producers |
//!
//! Both count for the size of a range. So a voter that falls behind for want of room always has
//! enough for the rest of the log, once the closed ranges are sealed.

use weir_types::BrokerId;

use super::followers::Followers;
use crate::raft_core::RaftCore;

/// The smallest share of `log.capacity` among these members and the leader.
pub(super) fn smallest_configured<'a>(
    raft: &RaftCore,
    followers: &Followers,
    members: impl IntoIterator<Item = &'a BrokerId>,
) -> u64 {
    let quota_of = |member: &BrokerId| {
        let said = followers.get(*member)?.report.quota;
        Some(said).filter(|&it| it != u64::MAX).or(raft
            .orders
            .configured_quotas
            .get(member)
            .copied())
    };
    members.into_iter().filter_map(quota_of).fold(raft.config.quota, u64::min)
}

/// What the log may grow to.
pub(super) fn for_the_log(raft: &RaftCore, followers: &Followers) -> u64 {
    let (voters, own) = (raft.store().voters(), raft.store().space.quota.available);
    let majority = available_at(raft, followers, voters.len() / 2).unwrap_or(own);
    smallest_configured(raft, followers, voters).min(own).min(majority)
}

/// The same, if the voters that are silent here count with what they last said. Another leader may
/// hear them, and would transfer leadership straight back if its own disk were much shorter than
/// this.
pub(super) fn with_every_voter(raft: &RaftCore, followers: &Followers) -> u64 {
    let (voters, own) = (raft.store().voters(), raft.store().space.quota.available);
    let all = || followers.voters(raft).map(|(_, it)| it.report.available);
    let majority = most_of(voters.len() / 2, all).unwrap_or(own);
    smallest_configured(raft, followers, voters).min(own).min(majority)
}

/// What to size ranges by. A voter with next to nothing must not make them tiny for all.
pub(super) fn for_ranges(raft: &RaftCore, followers: &Followers) -> u64 {
    let (quota, wanted) = (for_the_log(raft, followers), &raft.orders.wanted.voters);
    let members = || wanted.iter().chain(raft.store().voters());
    let live = members().filter(|&&member| followers.is_live(raft, member));
    let least =
        live.filter_map(|&it| Some(followers.get(it)?.report.available)).fold(quota, u64::min);
    least.max(quota / 64).min(smallest_configured(raft, followers, members()))
}

/// What the log could grow to under another leader, if a majority can do without this one.
pub(super) fn without_the_leader(raft: &RaftCore, followers: &Followers) -> Option<u64> {
    let voters = raft.store().voters();
    let majority = available_at(raft, followers, voters.len() / 2 + 1)?;
    Some(majority.min(smallest_configured(raft, followers, voters)))
}

/// The most that this many of the live followers all have.
fn available_at(raft: &RaftCore, followers: &Followers, count: usize) -> Option<u64> {
    most_of(count, || followers.live_voters(raft).map(|(_, it)| it.report.available))
}

fn most_of<I: Iterator<Item = u64>>(count: usize, all: impl Fn() -> I) -> Option<u64> {
    all().filter(|&least| count > 0 && all().filter(|&it| it >= least).count() >= count).max()
}
