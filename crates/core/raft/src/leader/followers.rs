//! A leader's account of the other members for one term, and what it can tell from that.
//! It sends nothing: `replication` does.

use smallvec::SmallVec;
use weir_types::{BrokerId, LogIndex, Moment};

use super::follower::Follower;
use crate::ReadRound;
use crate::raft_core::RaftCore;

/// Every other member, voter or learner, in order. Each turn goes through these few several times.
#[derive(Default)]
pub(super) struct Followers(Vec<Member>);

struct Member {
    id: BrokerId,
    is_voter: bool,
    follower: Follower,
}

impl Followers {
    /// Makes them those of the membership in force.
    pub fn enrol(&mut self, raft: &RaftCore) {
        let members = raft.store().membership();
        self.0.retain(|it| members.includes(it.id));
        for &id in members.voters.union(&members.learners).filter(|&&it| it != raft.config.me) {
            let is_voter = members.voters.contains(&id);
            match self.0.binary_search_by_key(&id, |it| it.id) {
                Ok(place) => self.0[place].is_voter = is_voter,
                Err(place) => {
                    self.0
                        .insert(place, Member { id, is_voter, follower: Follower::new(raft.now) });
                }
            }
        }
    }

    pub fn get(&self, peer: BrokerId) -> Option<&Follower> {
        self.0.iter().find(|it| it.id == peer).map(|it| &it.follower)
    }

    pub fn get_mut(&mut self, peer: BrokerId) -> Option<&mut Follower> {
        self.0.iter_mut().find(|it| it.id == peer).map(|it| &mut it.follower)
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = (&BrokerId, &mut Follower)> {
        self.0.iter_mut().map(|it| (&it.id, &mut it.follower))
    }

    pub fn ids(&self) -> SmallVec<[BrokerId; 8]> {
        self.0.iter().map(|it| it.id).collect()
    }

    pub fn voters(&self, raft: &RaftCore) -> impl Iterator<Item = (BrokerId, &Follower)> {
        debug_assert!(
            self.0.iter().all(|it| it.is_voter == raft.store().voters().contains(&it.id))
        );
        self.0.iter().filter(|it| it.is_voter).map(|it| (it.id, &it.follower))
    }

    /// It has answered lately.
    pub fn is_live(&self, raft: &RaftCore, peer: BrokerId) -> bool {
        let timeout = raft.config.timing.election_max;
        self.get(peer).is_some_and(|follower| follower.was_heard_within(timeout, raft.now))
    }

    pub fn live_voters(&self, raft: &RaftCore) -> impl Iterator<Item = (BrokerId, &Follower)> {
        let (timeout, now) = (raft.config.timing.election_max, raft.now);
        self.voters(raft).filter(move |(_, it)| it.was_heard_within(timeout, now))
    }

    /// One whose broker is shutting down still votes, but it will not campaign. And an operator who
    /// restarts the brokers in turn must not be told that it is still here.
    pub fn staying_voters(&self, raft: &RaftCore) -> impl Iterator<Item = (BrokerId, &Follower)> {
        self.voters(raft).filter(|(_, follower)| !follower.report.is_leaving)
    }

    /// The voters that would campaign if they were asked to.
    pub fn transferees(&self, raft: &RaftCore) -> impl Iterator<Item = (BrokerId, &Follower)> {
        let willing = self.staying_voters(raft).filter(|(_, it)| !it.report.avoids_leading);
        willing.filter(|&(voter, it)| !it.report.is_damaged && self.is_live(raft, voter))
    }

    /// The voters that have kept up lately, and the leader itself, in order. None is damaged.
    pub fn in_sync(&self, raft: &RaftCore, now: Moment) -> Vec<BrokerId> {
        let lately = raft.config.timing.in_sync_for();
        let others = self.staying_voters(raft).filter(|(_, it)| it.kept_up_within(lately, now));
        let me = raft.store().damage.is_empty().then_some(raft.config.me);
        let mut voters: Vec<_> = others.map(|(voter, _)| voter).chain(me).collect();
        voters.sort_unstable();
        voters
    }

    /// How far the log reaches on the follower that completes a majority.
    pub fn matched_by_a_quorum(&self, raft: &RaftCore) -> LogIndex {
        let mut matched = Vec::from_iter(self.voters(raft).map(|(it, _)| raft.raft_rs.matched(it)));
        matched.sort_unstable();
        matched.get(matched.len() / 2).copied().unwrap_or_default()
    }

    pub fn have_answered(&self, raft: &RaftCore, round: ReadRound) -> bool {
        is_quorum(raft, self.voters(raft).filter(|(_, it)| it.round >= round).count())
    }

    /// How far every follower has the log. A silent one counts: it is most likely being restarted, and
    /// will want all that it has missed.
    pub fn replicated_everywhere(&self, raft: &RaftCore) -> Option<LogIndex> {
        self.0.iter().map(|it| raft.raft_rs.matched(it.id)).min()
    }

    /// Whether one that is expected is out of sync by so many `bytes`, or is about to be restarted.
    pub fn any_must_catch_up(&self, raft: &RaftCore, bytes: u64) -> bool {
        let lacks = |peer| {
            let matched = raft.raft_rs.matched(peer);
            matched < raft.store().base() || raft.store().space.after(matched) >= bytes
        };
        let mut expected = self.0.iter().filter(|it| it.follower.is_expected(raft.now));
        let is_late =
            |it: &Follower| !it.kept_up_within(raft.config.timing.in_sync_for(), raft.now);
        expected.any(|Member { id, follower: it, .. }| {
            it.report.is_leaving || (is_late(it) && lacks(*id))
        })
    }
}

/// Whether this many voters and the leader are a majority.
pub(super) fn is_quorum(raft: &RaftCore, followers: usize) -> bool {
    followers >= raft.store().voters().len() / 2
}
