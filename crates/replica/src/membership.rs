//! Changing who holds a log, one voter at a time.
//!
//! A membership is in force as soon as it is in a replica's log, so it depends on nothing but the
//! log: not on a commit hint, which a restart may lose. That is safe because a leader proposes one
//! only when it has committed an entry of its own term and the membership before.

use std::collections::BTreeSet;

use weir_log::{EntryKind, Membership};
use weir_records::{BrokerId, LogIndex, encoding};

use crate::Replica;
use crate::message::{Body, Release};

impl Replica {
    /// Whenever this replica leads, it steps toward `wanted`: it adds learners, promotes them as
    /// they catch up, and only then removes voters. If it is leaving itself, it hands over.
    pub fn set_wanted(&mut self, wanted: Membership) {
        self.is_stirred |= wanted != self.wanted;
        self.wanted = wanted;
    }

    pub(crate) fn step_toward_wanted(&mut self) {
        let present = self.store().membership();
        if self.wanted.voters.is_empty() || *present == self.wanted || !self.is_settled() {
            return;
        }
        let mut next = present.clone();
        let everyone = self.wanted.voters.union(&self.wanted.learners);
        next.learners = everyone.filter(|broker| !next.voters.contains(broker)).copied().collect();
        let ready = self.next_to_promote(present);
        if let Some(ready) = ready {
            next.learners.remove(&ready);
            next.voters.insert(ready);
        } else if let Some(leaving) = self.next_to_remove(present) {
            if leaving == self.config.me {
                return self.hand_over(None);
            }
            // Not straight to learner: it would be sent this entry, and if it then held the only
            // copy it could neither stand nor vote for a shorter log.
            next.voters.remove(&leaving);
        }
        if next != *present && self.takes_proposals() {
            // The library would commit at once whatever the leader shares with the new voter.
            if let Some(ready) = ready {
                self.start_over_with(ready);
            }
            // If this is refused, a later poll tries again.
            let _ = self.propose_as(EntryKind::Membership, encoding::encode(&next));
        }
    }

    /// It leads, and has committed both an entry of its own term and the latest membership.
    fn is_settled(&self) -> bool {
        let store = self.store();
        store.pending_membership().is_none()
            && self.leadership.as_ref().is_some_and(|leadership| store.commit >= leadership.first)
    }

    /// A voter needs room for the entries that will empty the log, or they may never commit.
    fn next_to_promote(&self, present: &Membership) -> Option<BrokerId> {
        let has_room = |quota: u64| self.store().space.used() <= quota - quota / 20;
        self.wanted.voters.intersection(&present.learners).copied().find(|&learner| {
            let is_fit = self.follower(learner).is_some_and(|it| it.may_vote && has_room(it.quota));
            is_fit && self.is_live(learner) && self.keeps_up(learner)
        })
    }

    /// The dead go first and the leader last, and nobody whom a live majority would miss.
    fn next_to_remove(&self, present: &Membership) -> Option<BrokerId> {
        if !self.wanted.voters.is_subset(&present.voters) {
            return None;
        }
        let unwanted = present.voters.difference(&self.wanted.voters).copied();
        let leaving =
            unwanted.min_by_key(|&voter| (voter == self.config.me, self.is_live(voter)))?;
        let staying = self.live_voters().filter(|&voter| voter != leaving).count();
        let live = staying + usize::from(leaving != self.config.me);
        (live > (present.voters.len() - 1) / 2).then_some(leaving)
    }

    /// A learner that is being promoted is sent nothing, and counts for nothing, until a majority of
    /// the old voters holds the promotion. Otherwise the leader could lose its disk, and then rejoin
    /// by asking the old voters, none of whom knows of the new one that it has committed with.
    pub(crate) fn is_withheld(&self, peer: BrokerId) -> bool {
        let (Some((at, old)), Some(leadership)) = (self.promotion_of(peer), &self.leadership)
        else {
            return false;
        };
        // As with any commit, only an entry of this term makes sure that they will keep it.
        let owed = at.max(leadership.first);
        old.iter().filter(|&&voter| self.matched(voter) >= owed).count() <= old.len() / 2
    }

    /// Likewise, a term must not be won without a majority of the old voters. If they are odd in
    /// number, every majority of the new ones includes one.
    pub(crate) fn is_vote_premature(&self, peer: BrokerId) -> bool {
        self.promotion_of(peer).is_some_and(|(_, old)| old.len().is_multiple_of(2))
    }

    /// If the peer's promotion is not known to be committed: where it is, and who voted before.
    fn promotion_of(&self, peer: BrokerId) -> Option<(LogIndex, &BTreeSet<BrokerId>)> {
        let store = self.store();
        let at = store.pending_membership()?;
        let old = &store.membership_at(LogIndex(at.0 - 1)).voters;
        (store.membership().voters.contains(&peer) && !old.contains(&peer)).then_some((at, old))
    }

    /// If the peer is no voter, arranges to tell it so once a quorum has confirmed this leader.
    pub(crate) fn consider_release(&mut self, peer: BrokerId) {
        let is_new = self.leadership.as_ref().is_some_and(|l| !l.petitions.contains_key(&peer));
        if is_new && !self.store().membership().voters.contains(&peer) {
            let round = self.confirm();
            if let Some(leadership) = &mut self.leadership {
                leadership.petitions.insert(peer, round);
            }
        }
    }

    pub(crate) fn grant_releases(&mut self) {
        if !self.is_settled() {
            return;
        }
        let confirmed = self.confirmed();
        let Some(leadership) = &mut self.leadership else { return };
        let due: Vec<_> =
            leadership.petitions.extract_if(.., |_, round| *round <= confirmed).collect();
        for (peer, _) in due {
            let store = self.store();
            if !store.membership().voters.contains(&peer) {
                let release = Release {
                    term: self.term(),
                    checkpoint: store.checkpoint.position,
                    commit: store.commit,
                    is_learner: store.membership().learners.contains(&peer),
                };
                self.send(peer, Body::Release(release));
            }
        }
    }
}
