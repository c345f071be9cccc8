//! Coming back (I12): how a replica that cannot prove its disk current earns its voice.
//!
//! It asks every other voter twice. An answer to the first round shows that the voter has adopted
//! this life, and so counts nothing that an earlier one said (the fence). Only answers to a round
//! that began after all of those are sure to cover whatever an earlier life helped to commit.
//!
//! Invariant: it neither votes nor acknowledges until its disk holds the highest term as one that
//! it has voted in, and a log as good as the best.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_log::{Change, Standing, Vote};
use weir_records::{BrokerId, Life, LogIndex, Moment, Position, Term};

use crate::census::{Census, Testimony};
use crate::copy::Copying;
use crate::election::scramble;
use crate::lives::Lives;
use crate::message::{Body, Release};
use crate::{Replica, Trouble};

/// Names one round of asking within one life. Answers are addressed to the life, so together the
/// two are never used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Nonce(u64);

#[derive(Default)]
pub(crate) struct Rejoin {
    pub nonce: Nonce,
    census: Census,
    /// Who had answered this life before the present round began.
    fenced: BTreeSet<BrokerId>,
    /// Who has sent this replica Raft messages, and so probably leads.
    overheard: BTreeSet<BrokerId>,
    began: Moment,
    ask_at: Moment,
    is_vouched: bool,
    /// The disk still holds entries that this replica has disowned as damaged.
    has_damage: bool,
    pub conditions: Option<Conditions>,
}

/// The asking is over. The replica may start once these are met.
pub(crate) struct Conditions {
    term: Term,
    probation: Option<LogIndex>,
    pub copying: Copying,
}

impl Replica {
    /// The operator says that this mute replica's disk is current. It starts without the answers
    /// that are missing, but still takes a better log from a voter that does answer.
    pub fn vouch(&mut self) {
        if self.store().exists()
            && let Some(rejoin) = &mut self.rejoin
        {
            rejoin.is_vouched = true;
            self.is_stirred = true;
        }
    }

    /// The log is meant to grow to this many more brokers. So a disk that says that this replica
    /// is the only voter is not believed until as many have been asked, and know no better.
    pub fn expect_peers(&mut self, peers: usize) {
        self.expected_peers = peers;
        self.is_stirred = true;
    }

    /// The voters without whose answers this replica cannot rejoin, or whose votes a log that has
    /// long had no leader may need.
    pub fn awaited(&self) -> Vec<BrokerId> {
        if !self.is_mute() && self.is_leaderless() {
            return self.store().membership().voters.iter().copied().collect();
        }
        self.asking().map_or(Vec::new(), |rejoin| rejoin.census.missing())
    }

    /// Some entry on the disk is damaged. The replica disowns all of them, starts a new life as a
    /// mute one, and fetches them again. The disk keeps them until there is a peer to copy from.
    pub fn report_damage(&mut self, now: Moment) {
        self.stir(now);
        if !self.store().exists() || self.rejoin.as_ref().is_some_and(|rejoin| rejoin.has_damage) {
            return;
        }
        self.step_down();
        self.config.life = Life(scramble(self.config.life.0));
        self.lives = Lives::default();
        self.writes.drop_held();
        self.reads.abandon();
        self.copiers.clear();
        self.go_mute(Standing::Incomplete);

        let base = self.store().base();
        self.store_mut().cut_after(base);
        self.writes.disown_after(base);
        self.realign_library();
        self.write(Change::Doubt);
        self.begin_round();
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.has_damage = true;
        }
    }

    pub(crate) fn go_mute(&mut self, standing: Standing) {
        self.standing = standing;
        self.goal = None;
        self.probation = None;
        self.rejoin = Some(Rejoin { began: self.now, ..Rejoin::default() });
        self.begin_round();
    }

    pub(crate) fn begin_round(&mut self) {
        let own = self.testimony();
        let Some(rejoin) = &mut self.rejoin else { return };
        rejoin.nonce.0 += 1;
        rejoin.conditions = None;
        rejoin.ask_at = self.now;
        rejoin.fenced.extend(rejoin.census.next_round());
        rejoin.census.record(self.config.me, own);
    }

    /// The rejoin, while it is still asking and has not begun to copy.
    fn asking(&self) -> Option<&Rejoin> {
        self.rejoin.as_ref().filter(|rejoin| rejoin.conditions.is_none())
    }

    fn testimony(&self) -> Testimony {
        Testimony::of(self.store(), self.term(), self.standing, self.dismissed_at)
    }

    /// Returns when to look again.
    pub(crate) fn run_rejoin(&mut self) -> Moment {
        self.weigh_answers();
        if self.run_copy() {
            self.finish_rejoin();
        }
        let Some(rejoin) = &mut self.rejoin else { return Moment::NEVER };
        if rejoin.conditions.is_some() {
            return Moment::NEVER;
        }
        if self.now >= rejoin.ask_at {
            rejoin.ask_at = self.now + self.config.timing.heartbeat;
            let nonce = rejoin.nonce;
            // Those who have answered are asked again: one may have become a leader that can
            // release us, or have learned that a silent voter was removed.
            self.ask_all(nonce);
        }
        self.rejoin.as_ref().map_or(Moment::NEVER, |rejoin| rejoin.ask_at)
    }

    fn ask_all(&mut self, nonce: Nonce) {
        for peer in self.whom_to_ask() {
            self.send(peer, Body::Ask(nonce));
        }
    }

    fn whom_to_ask(&self) -> BTreeSet<BrokerId> {
        let mut peers = self.contacts.clone();
        match &self.rejoin {
            Some(rejoin) => peers.extend(rejoin.census.voters().iter().chain(&rejoin.overheard)),
            None => peers.extend(&self.store().membership().voters),
        }
        if self.is_mute() && self.store().membership().voters.len() == 1 {
            peers.extend(&self.store().membership().learners);
        }
        peers.remove(&self.config.me);
        peers
    }

    fn lacks_peers(&self) -> bool {
        self.rejoin.as_ref().is_some_and(|rejoin| rejoin.census.answers() <= self.expected_peers)
    }

    /// Ends the asking if the answers allow it, or begins the next round.
    fn weigh_answers(&mut self) {
        let Some(rejoin) = self.asking() else { return };
        if self.may_wrongly_seem_alone(rejoin) || !self.has_all_answers(rejoin) {
            return;
        }
        let (census, me) = (&rejoin.census, self.config.me);
        let Some((best, source)) = census.best_log() else { return };

        // A voter's first answer only shows that it is fenced. It takes another round to count.
        let is_first_answer = |voter: &BrokerId| {
            *voter != me && census.has_answered(*voter) && !rejoin.fenced.contains(voter)
        };
        if census.voters().iter().any(is_first_answer) {
            self.begin_round();
            if let Some(rejoin) = &mut self.rejoin {
                rejoin.began = self.now;
            }
            return;
        }
        // A copy would bring it the entry that a leader withholds.
        if census.is_promoting(me) && !rejoin.is_vouched {
            return;
        }
        let has_every_commit = census.lost_majority().is_none() && !census.is_outdated(best);
        // Not even the operator's word lets the log end before what has been applied from it.
        if (has_every_commit || rejoin.is_vouched) && best.index >= self.applied {
            self.be_admitted(census.highest_term(), None, source, best);
        }
    }

    /// A sole voter's disk may be a copy from before the log grew, which only others can tell.
    fn may_wrongly_seem_alone(&self, rejoin: &Rejoin) -> bool {
        let voters = rejoin.census.voters();
        if voters.len() != 1 || !voters.contains(&self.config.me) {
            return false;
        }
        let has_waited = self.now - rejoin.began >= self.config.timing.election_min;
        let is_silent = |&peer: &BrokerId| !rejoin.census.has_answered(peer);
        let may_yet_hear = !has_waited && self.whom_to_ask().iter().any(is_silent);
        may_yet_hear || (self.lacks_peers() && !rejoin.is_vouched)
    }

    /// Only the operator's word excuses a voter: after one timeout if it has never answered, and
    /// after two if it has.
    fn has_all_answers(&self, rejoin: &Rejoin) -> bool {
        let timeout = self.config.timing.election_min;
        let is_excused = |voter: &BrokerId| {
            let patience = if rejoin.fenced.contains(voter) { timeout * 2 } else { timeout };
            rejoin.is_vouched && self.now - rejoin.began >= patience
        };
        rejoin.census.missing().iter().all(is_excused)
    }

    fn be_admitted(
        &mut self,
        term: Term,
        probation: Option<LogIndex>,
        source: BrokerId,
        target: Position,
    ) {
        let copying = Copying::new(source, target, self.store().committed(), self.now);
        let Some(rejoin) = &mut self.rejoin else { return };
        rejoin.conditions = Some(Conditions { term, probation, copying });
        if std::mem::take(&mut rejoin.has_damage) {
            self.write(Change::Reset(self.store().checkpoint.clone()));
        }
    }

    fn finish_rejoin(&mut self) {
        let Some(conditions) = self.rejoin.take().and_then(|rejoin| rejoin.conditions) else {
            return;
        };
        // An earlier life may have voted in this term. A vote for itself rules out any other.
        let term = conditions.term.max(self.testimony().term);
        self.resume_in(Vote { term, voted_for: Some(self.config.me) });
        self.probation = Some(conditions.probation.unwrap_or_default());
        self.election.wait(&self.config.timing, self.now);
    }

    /// A learner that started early must not vote, even for a candidate with an outdated membership,
    /// until it holds again whatever it may once have helped to commit.
    pub(crate) fn end_probation(&mut self) {
        let commit = self.store().commit;
        if self.probation.take_if(|index| *index <= commit).is_some() {
            self.standing = Standing::Current;
            self.write(Change::Prove);
        }
    }

    /// Mute replicas answer too, so that a cluster that lost power starts by itself.
    pub(crate) fn on_ask(&mut self, from: BrokerId, nonce: Nonce) {
        self.send(from, Body::Answer(nonce, self.testimony()));
        self.consider_release(from);
    }

    pub(crate) fn on_answer(&mut self, from: BrokerId, nonce: Nonce, testimony: Testimony) {
        let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| rejoin.nonce == nonce) else {
            return;
        };
        let known = rejoin.census.voters();
        rejoin.census.record(from, testimony);
        if !rejoin.census.voters().is_subset(&known) {
            rejoin.ask_at = self.now;
        }
    }

    /// No leader promotes a life before it says that it may vote, so a release never goes stale.
    pub(crate) fn on_release(&mut self, from: BrokerId, release: Release) {
        if release.term >= self.term() {
            self.is_dismissed = !release.is_learner;
        }
        if !release.is_learner {
            // A leader releases nobody before it has committed an entry of its own term.
            let committed = Position { term: release.term, index: release.commit };
            self.dismissed_at = self.dismissed_at.max(committed);
        }
        if self.asking().is_some() {
            // Raft will bring the entries. It only needs some log to add them to.
            let store = self.store();
            let target = if store.exists() { store.last } else { release.checkpoint };
            self.be_admitted(release.term, Some(release.commit), from, target);
        }
    }

    pub(crate) fn on_copy_gone(&mut self, nonce: Nonce) {
        if self.rejoin.as_ref().is_some_and(|rejoin| rejoin.nonce == nonce) {
            self.begin_round();
        }
    }

    pub(crate) fn overhear(&mut self, peer: BrokerId) {
        if let Some(rejoin) = &mut self.rejoin
            && rejoin.overheard.insert(peer)
        {
            self.ask_if_awaited(peer);
        }
    }

    pub(crate) fn ask_if_awaited(&mut self, peer: BrokerId) {
        if let Some(rejoin) = self.asking() {
            self.send(peer, Body::Ask(rejoin.nonce));
        }
    }

    /// For a replica that hears from no leader and cannot stand.
    pub(crate) fn ask_whether_dismissed(&mut self) {
        self.ask_all(Nonce::default());
    }

    pub(crate) fn rejoin_trouble(&self) -> Option<Trouble> {
        let Rejoin { census, conditions, .. } = self.rejoin.as_ref()?;
        let missing = census.missing();
        Some(if let Some(conditions) = conditions {
            conditions.copying.trouble()
        } else if let Some(lost) = census.lost_majority() {
            Trouble::MajorityLost(lost)
        } else if census.voters().is_empty() {
            Trouble::NoLog
        } else if missing.is_empty() && self.lacks_peers() && census.voters().len() == 1 {
            Trouble::Alone
        } else if missing.is_empty() {
            let silent = self.whom_to_ask().into_iter().filter(|&peer| !census.has_answered(peer));
            Trouble::WaitingFor(silent.collect())
        } else {
            Trouble::WaitingFor(missing)
        })
    }
}
