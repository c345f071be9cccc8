//! Coming back (I12): how a replica that cannot prove its disk current earns its voice.
//!
//! It sends every other voter a `RecoveryRequest`, twice. An answer to the first round shows that
//! the voter has adopted this boot, and so counts nothing that an earlier one said (the fence).
//! Only answers to a round that began after all of those are sure to cover whatever an earlier boot
//! helped to commit. Then it copies the best log. A leader's answer that it is no voter
//! (`NotAVoter`) takes the place of the answers.
//!
//! A voter also registers a new id for its disk before the last round. Each voter stores that before
//! it answers, which shuts out every other disk that this broker has had (`raft_core/disks.rs`).
//!
//! Invariant: it neither votes nor acknowledges until its disk holds the highest term as one that
//! it has voted in, and a log as good as the best.

mod copiers;
mod copying;
mod responses;

use std::collections::BTreeSet;

use weir_log::{DiskId, Standing, Vote};
use weir_types::{BrokerId, LogIndex, Moment, Term};

pub(crate) use self::copiers::Copiers;

use self::copying::Copying;
use self::responses::RecoveryResponses;
use crate::Trouble;
use crate::message::{Nonce, NotAVoter, RecoveryResponse, Rpc};
use crate::raft_core::RaftCore;

#[derive(Default)]
pub(crate) struct Rejoin {
    nonce: Nonce,
    responses: RecoveryResponses,
    /// Who had answered this boot before the present round began.
    fenced: BTreeSet<BrokerId>,
    /// Who has sent this replica Raft messages, and so probably leads.
    overheard: BTreeSet<BrokerId>,
    /// When it went mute, or last had to begin again for a voter's first answer.
    waiting_since: Moment,
    ask_at: Moment,
    is_vouched: bool,
    /// The id that it has registered in this rejoin, unless another disk has outbid that.
    registered: Option<DiskId>,
    /// It has a log, and has heard that another disk has taken its place.
    is_superseded: bool,
    /// The sources that have stopped giving. Each is tried again once all others have been.
    lost_sources: BTreeSet<BrokerId>,
    /// `None` while it is still asking.
    conditions: Option<Conditions>,
}

/// What it takes to start, once the asking is over.
struct Conditions {
    copying: Copying,
    term: Term,
    probation: Probation,
}

/// A replica that has rejoined may not vote until its log is committed this far. That holds back
/// only one that started early on `NotAVoter`. It may once have been a voter, and a candidate with
/// an outdated membership would still count it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Probation(pub LogIndex);

impl Rejoin {
    pub fn new(raft: &RaftCore) -> Self {
        let mut rejoin = Self { waiting_since: raft.now, ..Self::default() };
        rejoin.begin_round(raft);
        rejoin
    }

    pub fn vouch(&mut self) {
        self.is_vouched = true;
    }

    /// Only answers from voters that have stored the whole registry count, so it asks again.
    pub fn on_registry_changed(&mut self, raft: &RaftCore) {
        if self.is_asking() {
            self.waiting_since = raft.now;
            self.begin_round(raft);
        }
    }

    pub fn on_superseded(&mut self, raft: &RaftCore) {
        (self.registered, self.is_superseded) = (None, raft.store().exists());
        self.waiting_since = raft.now;
        self.begin_round(raft);
    }

    pub fn begin_round(&mut self, raft: &RaftCore) {
        self.nonce.0 += 1;
        self.conditions = None;
        self.ask_at = raft.now;
        self.fenced.extend(self.responses.next_round());
        self.responses.record(raft.config.me, recovery_response(raft));
    }

    /// Returns its probation once the replica has rejoined.
    pub fn run(&mut self, raft: &mut RaftCore) -> Option<Probation> {
        if self.is_asking() {
            self.weigh_answers(raft);
        }
        if let Some(Conditions { copying, term, probation }) = &mut self.conditions {
            if copying.is_done(raft) {
                // An earlier boot may have voted in this term. A vote for itself rules out any
                // other.
                let term = recovery_response(raft).term.max(*term);
                raft.resume_in(Vote { term, voted_for: Some(raft.config.me) });
                return Some(*probation);
            } else if copying.is_source_lost(raft) {
                self.lost_sources.insert(copying.source);
                self.begin_round(raft);
            } else {
                copying.ask_if_due(raft, self.nonce);
            }
        }
        if raft.now >= self.next_wake() {
            self.ask_at = raft.now + raft.config.timing.heartbeat;
            // Those who have answered are asked again: one may have become a leader that can answer
            // `NotAVoter`, or have learned that a silent voter was removed.
            for peer in self.whom_to_ask(raft) {
                raft.send(peer, Rpc::RecoveryRequest(self.nonce));
            }
        }
        None
    }

    pub fn next_wake(&self) -> Moment {
        if self.is_asking() { self.ask_at } else { Moment::NEVER }
    }

    fn is_asking(&self) -> bool {
        self.conditions.is_none()
    }

    fn whom_to_ask(&self, raft: &RaftCore) -> BTreeSet<BrokerId> {
        let mut peers = self.responses.voters();
        peers.extend(raft.orders.contacts.iter().chain(&self.overheard));
        if raft.store().voters().len() == 1 {
            peers.extend(&raft.store().membership().learners);
            peers.extend(&raft.orders.wanted.voters);
        }
        peers.remove(&raft.config.me);
        peers
    }

    /// Ends the asking if the answers allow it, or begins the next round.
    fn weigh_answers(&mut self, raft: &mut RaftCore) {
        if self.may_wrongly_seem_alone(raft) || !self.has_all_answers(raft) {
            return;
        }
        let (responses, me) = (&self.responses, raft.config.me);
        let Some((best, source)) = responses.best_log() else { return };

        // A voter's first answer only shows that it is fenced. It takes another round to count.
        let is_first_answer = |voter: &BrokerId| {
            *voter != me && responses.has_answered(*voter) && !self.fenced.contains(voter)
        };
        let has_first_answers = responses.voters().iter().any(is_first_answer);
        let has_every_commit = responses.lost_majority().is_none() && !responses.is_outdated(best);
        // A copy would bring a learner the promotion that a leader withholds. And not even the
        // operator's word lets the log end before what has been applied from it.
        let may_finish = (self.is_vouched || (has_every_commit && !responses.is_promoting(me)))
            && best.index >= raft.applied();
        let is_voter = responses.voters().contains(&me);
        // Not sooner: a broker that was started on the wrong disk, and cannot rejoin with it, must
        // not supersede the right one.
        let must_register = may_finish && is_voter && self.registered.is_none();
        let may_yet_claim = raft.clean_stop.is_some() && raft.now < raft.orders.claim_due;
        if must_register && may_yet_claim && responses.voters().len() > 1 {
            return;
        }
        if must_register {
            self.registered = Some(raft.register_new_disk());
        }
        if must_register || has_first_answers {
            self.waiting_since = raft.now;
            self.begin_round(raft);
        } else if may_finish {
            let untried = [source]
                .into_iter()
                .chain(responses.likely_to_hold(best))
                .find(|it| *it != me && !self.lost_sources.contains(it));
            if untried.is_none() {
                self.lost_sources.clear();
            }
            let (copying, term) =
                (Copying::new(raft, untried.unwrap_or(source), best), responses.highest_term());
            if !is_voter {
                self.start_as_learner(raft);
            }
            self.conditions = Some(Conditions { copying, term, probation: Probation::default() });
        }
    }

    /// No voter need have stored what it registered, so it must not get a voice under that id.
    fn start_as_learner(&mut self, raft: &mut RaftCore) {
        self.registered = None;
        raft.take_unregistered_disk();
    }

    /// A sole voter's disk may be a copy from before the log grew, which only others can tell.
    fn may_wrongly_seem_alone(&self, raft: &RaftCore) -> bool {
        let voters = self.responses.voters();
        if voters.len() != 1 || !voters.contains(&raft.config.me) {
            return false;
        }
        let has_waited = raft.now - self.waiting_since >= raft.config.timing.election_min;
        let may_yet_hear = !has_waited && self.silent_peers(raft).next().is_some();
        may_yet_hear || (self.lacks_peers(raft) && !self.is_vouched)
    }

    /// Only the operator's word excuses a voter: after one timeout if it has never answered, and
    /// after two if it has.
    fn has_all_answers(&self, raft: &RaftCore) -> bool {
        let timeout = raft.config.timing.election_min;
        let is_excused = |voter: &BrokerId| {
            let patience = if self.fenced.contains(voter) { timeout * 2 } else { timeout };
            self.is_vouched && raft.now - self.waiting_since >= patience
        };
        self.responses.missing().iter().all(is_excused)
    }

    fn lacks_peers(&self, raft: &RaftCore) -> bool {
        // Any of these may have become a voter since this disk was copied. What is wanted follows the
        // hint of what is committed, and so may be older than the log.
        let (wanted, logged) = (&raft.orders.wanted, raft.store().membership());
        let mut members = wanted.voters.iter().chain(&wanted.learners).chain(&logged.learners);
        raft.orders.doubts_being_alone
            || self.responses.answers() <= raft.orders.expected_peers
            || members.any(|&it| !self.responses.has_answered(it))
    }

    fn silent_peers(&self, raft: &RaftCore) -> impl Iterator<Item = BrokerId> {
        self.whom_to_ask(raft).into_iter().filter(|&peer| !self.responses.has_answered(peer))
    }

    /// All that a mute replica heeds, but for `NotAVoter` and what others want of it.
    pub fn hear(&mut self, raft: &mut RaftCore, from: BrokerId, body: Rpc) {
        match body {
            Rpc::RecoveryResponse(nonce, answer) => self.on_answer(raft, from, nonce, answer),
            Rpc::CopiedCheckpoint(nonce, snapshot) => {
                if let Some(copying) = self.copying(nonce) {
                    copying.on_checkpoint(raft, snapshot.into());
                }
            }
            Rpc::CopiedEntries { nonce, commit, piece } => {
                if let Some(copying) = self.copying(nonce) {
                    copying.on_entries(raft, commit, piece);
                }
            }
            Rpc::CopyGone(nonce) => {
                if nonce == self.nonce {
                    self.lost_sources.extend(self.conditions.as_ref().map(|it| it.copying.source));
                    self.begin_round(raft);
                }
            }
            _ => self.overhear(raft, from),
        }
    }

    /// A part of the peer's checkpoint has come.
    pub fn on_sign_of_progress(&mut self, now: Moment, peer: BrokerId) {
        if let Some(conditions) = &mut self.conditions {
            conditions.copying.heard_from(peer, now);
        }
    }

    fn on_answer(
        &mut self,
        raft: &RaftCore,
        from: BrokerId,
        nonce: Nonce,
        answer: RecoveryResponse,
    ) {
        if nonce == self.nonce {
            let known = self.responses.voters();
            self.responses.record(from, answer);
            if !self.responses.voters().is_subset(&known) {
                self.ask_at = raft.now;
            }
        }
    }

    /// No leader promotes a replica before its present boot says that it may vote, so `NotAVoter`
    /// never goes stale.
    pub fn on_not_a_voter(&mut self, raft: &mut RaftCore, from: BrokerId, answer: NotAVoter) {
        if self.is_asking() {
            // Raft will bring the entries. It only needs some log to add them to.
            let store = raft.store();
            let target = if store.exists() { store.last } else { answer.checkpoint };
            let (copying, probation) = (Copying::new(raft, from, target), Probation(answer.commit));
            self.start_as_learner(raft);
            self.conditions = Some(Conditions { copying, term: answer.term, probation });
        }
    }

    /// The copy, if it is the one that followed this round.
    fn copying(&mut self, nonce: Nonce) -> Option<&mut Copying> {
        let conditions = self.conditions.as_mut().filter(|_| nonce == self.nonce)?;
        Some(&mut conditions.copying)
    }

    /// The peer has said something that only a replica with a voice may heed.
    fn overhear(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        if self.overheard.insert(peer) {
            self.ask(raft, peer);
        }
    }

    /// Asks one peer out of turn.
    pub fn ask(&self, raft: &mut RaftCore, peer: BrokerId) {
        if self.is_asking() {
            raft.send(peer, Rpc::RecoveryRequest(self.nonce));
        }
    }

    /// Who votes, as far as it has heard. Its own log may be out of date.
    pub fn voters(&self) -> BTreeSet<BrokerId> {
        self.responses.voters()
    }

    /// The voters without whose answers it cannot go on.
    pub fn awaited(&self) -> Vec<BrokerId> {
        if self.is_asking() { self.responses.missing() } else { Vec::new() }
    }

    /// The voters that it knows of cannot vouch for every commit. Later ones still may.
    pub fn knows_no_majority(&self) -> bool {
        self.is_asking() && self.responses.lost_majority().is_some()
    }

    /// If the log has gone on without the voters that it knows of: who may have it, and has not
    /// answered. Those that it left have dropped their copies, and that is no loss.
    fn silent_successors(&self, raft: &RaftCore) -> Vec<BrokerId> {
        let responses = &self.responses;
        let best = responses.best_log().map(|(best, _)| best).unwrap_or_default();
        let holders = &responses.voters() | &raft.orders.wanted.voters;
        let is_silent = |it: &BrokerId| responses.is_outdated(best) && !responses.has_answered(*it);
        holders.into_iter().filter(is_silent).collect()
    }

    pub fn trouble(&self, raft: &RaftCore) -> Trouble {
        let (voters, missing) = (self.responses.voters(), self.responses.missing());
        if let Some(conditions) = &self.conditions {
            conditions.copying.trouble()
        } else if let Some(lost) = self.responses.lost_majority() {
            match self.silent_successors(raft) {
                silent if silent.is_empty() => Trouble::MajorityLost(lost),
                silent => Trouble::WaitingFor(silent),
            }
        } else if voters.is_empty() {
            Trouble::NoLog
        } else if self.is_superseded && !missing.is_empty() {
            Trouble::Superseded(missing)
        } else if !missing.is_empty() && raft.standing == Standing::Incomplete {
            Trouble::Incomplete(missing)
        } else if !missing.is_empty() {
            Trouble::WaitingFor(missing)
        } else if voters.len() == 1 && self.lacks_peers(raft) {
            Trouble::Alone
        } else {
            Trouble::WaitingFor(self.silent_peers(raft).collect())
        }
    }
}

/// Mute replicas answer too, so that a cluster that lost power starts by itself.
pub(crate) fn answer(raft: &mut RaftCore, to: BrokerId, nonce: Nonce) {
    raft.send(to, Rpc::RecoveryResponse(nonce, recovery_response(raft)));
}

/// For a replica that is not mute, but may have been removed. It wants `NotAVoter` and not the
/// recovery responses.
pub(crate) fn query_membership(raft: &mut RaftCore) {
    for peer in &raft.orders.contacts | raft.store().voters() {
        if peer != raft.config.me {
            raft.send(peer, Rpc::RecoveryRequest(Nonce::default()));
        }
    }
}

fn recovery_response(raft: &RaftCore) -> RecoveryResponse {
    // Whatever its broker acknowledged as a voter is on the registered disk.
    let is_complete = raft.standing != Standing::Incomplete && raft.disks.is_registered();
    RecoveryResponse::of(raft.store(), raft.term(), is_complete, raft.dismissed_at)
}
