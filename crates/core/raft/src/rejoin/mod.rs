//! Coming back (I12): how a replica that cannot prove its disk current earns its voice.
//!
//! It asks every other voter twice. An answer to the first round shows that the voter has adopted
//! this life, and so counts nothing that an earlier one said (the fence). Only answers to a round
//! that began after all of those are sure to cover whatever an earlier life helped to commit. Then
//! it copies the best log. A leader's ruling that it is no voter takes the place of the answers.
//!
//! A voter also registers a new id for its disk before the last round. Each voter stores that before
//! it answers, which shuts out every other disk that this broker has had (`local/disks.rs`).
//!
//! Invariant: it neither votes nor acknowledges until its disk holds the highest term as one that
//! it has voted in, and a log as good as the best.

mod census;
mod copiers;
mod copying;

use std::collections::BTreeSet;

use weir_types::{BrokerId, LogIndex, Moment, Term};
use weir_wal::{DiskId, Standing, Vote};

pub(crate) use self::census::{Electorate, Testimony};
pub(crate) use self::copiers::Copiers;

use self::census::Census;
use self::copying::Copying;
use crate::Trouble;
use crate::local::Local;
use crate::message::{Body, Nonce, Ruling};

#[derive(Default)]
pub(crate) struct Rejoin {
    nonce: Nonce,
    census: Census,
    /// Who had answered this life before the present round began.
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
/// only one that started early on a ruling. It may once have been a voter, and a candidate with an
/// outdated membership would still count it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Probation(pub LogIndex);

impl Rejoin {
    pub fn new(local: &Local) -> Self {
        let mut rejoin = Self { waiting_since: local.now, ..Self::default() };
        rejoin.begin_round(local);
        rejoin
    }

    pub fn vouch(&mut self) {
        self.is_vouched = true;
    }

    /// Only answers from voters that have stored the whole registry count, so it asks again.
    pub fn on_registry_changed(&mut self, local: &Local) {
        if self.is_asking() {
            self.waiting_since = local.now;
            self.begin_round(local);
        }
    }

    pub fn on_superseded(&mut self, local: &Local) {
        (self.registered, self.is_superseded) = (None, local.store().exists());
        self.waiting_since = local.now;
        self.begin_round(local);
    }

    pub fn begin_round(&mut self, local: &Local) {
        self.nonce.0 += 1;
        self.conditions = None;
        self.ask_at = local.now;
        self.fenced.extend(self.census.next_round());
        self.census.record(local.config.me, testimony(local));
    }

    /// Returns its probation once the replica has rejoined.
    pub fn run(&mut self, local: &mut Local) -> Option<Probation> {
        if self.is_asking() {
            self.weigh_answers(local);
        }
        if let Some(Conditions { copying, term, probation }) = &mut self.conditions {
            if copying.is_done(local) {
                // An earlier life may have voted in this term. A vote for itself rules out any
                // other.
                let term = testimony(local).term.max(*term);
                local.resume_in(Vote { term, voted_for: Some(local.config.me) });
                return Some(*probation);
            } else if copying.is_source_lost(local) {
                self.begin_round(local);
            } else {
                copying.ask_if_due(local, self.nonce);
            }
        }
        if local.now >= self.next_wake() {
            self.ask_at = local.now + local.config.timing.heartbeat;
            // Those who have answered are asked again: one may have become a leader that can give
            // a ruling, or have learned that a silent voter was removed.
            for peer in self.whom_to_ask(local) {
                local.send(peer, Body::Ask(self.nonce));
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

    fn whom_to_ask(&self, local: &Local) -> BTreeSet<BrokerId> {
        let mut peers = self.census.voters();
        peers.extend(local.orders.contacts.iter().chain(&self.overheard));
        if local.store().voters().len() == 1 {
            peers.extend(&local.store().membership().learners);
        }
        peers.remove(&local.config.me);
        peers
    }

    /// Ends the asking if the answers allow it, or begins the next round.
    fn weigh_answers(&mut self, local: &mut Local) {
        if self.may_wrongly_seem_alone(local) || !self.has_all_answers(local) {
            return;
        }
        let (census, me) = (&self.census, local.config.me);
        let Some((best, source)) = census.best_log() else { return };

        // A voter's first answer only shows that it is fenced. It takes another round to count.
        let is_first_answer = |voter: &BrokerId| {
            *voter != me && census.has_answered(*voter) && !self.fenced.contains(voter)
        };
        let has_first_answers = census.voters().iter().any(is_first_answer);
        let has_every_commit = census.lost_majority().is_none() && !census.is_outdated(best);
        // A copy would bring a learner the promotion that a leader withholds. And not even the
        // operator's word lets the log end before what has been applied from it.
        let may_finish = (self.is_vouched || (has_every_commit && !census.is_promoting(me)))
            && best.index >= local.applied();
        let is_voter = census.voters().contains(&me);
        // Not sooner: a broker that was started on the wrong disk, and cannot rejoin with it, must
        // not supersede the right one.
        let must_register = may_finish && is_voter && self.registered.is_none();
        let may_yet_claim = local.clean_stop.is_some() && local.now < local.orders.claim_due;
        if must_register && may_yet_claim && census.voters().len() > 1 {
            return;
        }
        if must_register {
            self.registered = Some(local.register_new_disk());
        }
        if must_register || has_first_answers {
            self.waiting_since = local.now;
            self.begin_round(local);
        } else if may_finish {
            let (copying, term) = (Copying::new(local, source, best), census.highest_term());
            if !is_voter {
                self.start_as_learner(local);
            }
            self.conditions = Some(Conditions { copying, term, probation: Probation::default() });
        }
    }

    /// No voter need have stored what it registered, so it must not get a voice under that id.
    fn start_as_learner(&mut self, local: &mut Local) {
        self.registered = None;
        local.take_unregistered_disk();
    }

    /// A sole voter's disk may be a copy from before the log grew, which only others can tell.
    fn may_wrongly_seem_alone(&self, local: &Local) -> bool {
        let voters = self.census.voters();
        if voters.len() != 1 || !voters.contains(&local.config.me) {
            return false;
        }
        let has_waited = local.now - self.waiting_since >= local.config.timing.election_min;
        let may_yet_hear = !has_waited && self.silent_peers(local).next().is_some();
        may_yet_hear || (self.lacks_peers(local) && !self.is_vouched)
    }

    /// Only the operator's word excuses a voter: after one timeout if it has never answered, and
    /// after two if it has.
    fn has_all_answers(&self, local: &Local) -> bool {
        let timeout = local.config.timing.election_min;
        let is_excused = |voter: &BrokerId| {
            let patience = if self.fenced.contains(voter) { timeout * 2 } else { timeout };
            self.is_vouched && local.now - self.waiting_since >= patience
        };
        self.census.missing().iter().all(is_excused)
    }

    fn lacks_peers(&self, local: &Local) -> bool {
        self.census.answers() <= local.orders.expected_peers
    }

    fn silent_peers(&self, local: &Local) -> impl Iterator<Item = BrokerId> {
        self.whom_to_ask(local).into_iter().filter(|&peer| !self.census.has_answered(peer))
    }

    /// All that a mute replica heeds, but for a ruling and what others want of it.
    pub fn hear(&mut self, local: &mut Local, from: BrokerId, body: Body) {
        match body {
            Body::Answer(nonce, answer) => self.on_answer(local, from, nonce, answer),
            Body::CopiedCheckpoint(nonce, parcel) => {
                if let Some(copying) = self.copying(nonce) {
                    copying.on_checkpoint(local, parcel.into());
                }
            }
            Body::CopiedEntries { nonce, commit, piece } => {
                if let Some(copying) = self.copying(nonce) {
                    copying.on_entries(local, commit, piece);
                }
            }
            Body::CopyGone(nonce) => {
                if nonce == self.nonce {
                    self.begin_round(local);
                }
            }
            _ => self.overhear(local, from),
        }
    }

    /// A part of the peer's checkpoint has come.
    pub fn on_sign_of_progress(&mut self, now: Moment, peer: BrokerId) {
        if let Some(conditions) = &mut self.conditions {
            conditions.copying.heard_from(peer, now);
        }
    }

    fn on_answer(&mut self, local: &Local, from: BrokerId, nonce: Nonce, answer: Testimony) {
        if nonce == self.nonce {
            let known = self.census.voters();
            self.census.record(from, answer);
            if !self.census.voters().is_subset(&known) {
                self.ask_at = local.now;
            }
        }
    }

    /// No leader promotes a life before it says that it may vote, so a ruling never goes stale.
    pub fn on_ruling(&mut self, local: &mut Local, from: BrokerId, ruling: Ruling) {
        if self.is_asking() {
            // Raft will bring the entries. It only needs some log to add them to.
            let store = local.store();
            let target = if store.exists() { store.last } else { ruling.checkpoint };
            let (copying, probation) =
                (Copying::new(local, from, target), Probation(ruling.commit));
            self.start_as_learner(local);
            self.conditions = Some(Conditions { copying, term: ruling.term, probation });
        }
    }

    /// The copy, if it is the one that followed this round.
    fn copying(&mut self, nonce: Nonce) -> Option<&mut Copying> {
        let conditions = self.conditions.as_mut().filter(|_| nonce == self.nonce)?;
        Some(&mut conditions.copying)
    }

    /// The peer has said something that only a replica with a voice may heed.
    fn overhear(&mut self, local: &mut Local, peer: BrokerId) {
        if self.overheard.insert(peer) {
            self.ask(local, peer);
        }
    }

    /// Asks one peer out of turn.
    pub fn ask(&self, local: &mut Local, peer: BrokerId) {
        if self.is_asking() {
            local.send(peer, Body::Ask(self.nonce));
        }
    }

    /// Who votes, as far as it has heard. Its own log may be out of date.
    pub fn voters(&self) -> BTreeSet<BrokerId> {
        self.census.voters()
    }

    /// The voters without whose answers it cannot go on.
    pub fn awaited(&self) -> Vec<BrokerId> {
        if self.is_asking() { self.census.missing() } else { Vec::new() }
    }

    pub fn trouble(&self, local: &Local) -> Trouble {
        let (voters, missing) = (self.census.voters(), self.census.missing());
        if let Some(conditions) = &self.conditions {
            conditions.copying.trouble()
        } else if let Some(lost) = self.census.lost_majority() {
            Trouble::MajorityLost(lost)
        } else if voters.is_empty() {
            Trouble::NoLog
        } else if self.is_superseded && !missing.is_empty() {
            Trouble::Superseded(missing)
        } else if !missing.is_empty() && local.standing == Standing::Incomplete {
            Trouble::Incomplete(missing)
        } else if !missing.is_empty() {
            Trouble::WaitingFor(missing)
        } else if voters.len() == 1 && self.lacks_peers(local) {
            Trouble::Alone
        } else {
            Trouble::WaitingFor(self.silent_peers(local).collect())
        }
    }
}

/// Mute replicas answer too, so that a cluster that lost power starts by itself.
pub(crate) fn answer(local: &mut Local, to: BrokerId, nonce: Nonce) {
    local.send(to, Body::Answer(nonce, testimony(local)));
}

/// For a replica that is not mute, but may have been removed. It wants a ruling and not the
/// answers.
pub(crate) fn petition(local: &mut Local) {
    for peer in &local.orders.contacts | local.store().voters() {
        if peer != local.config.me {
            local.send(peer, Body::Ask(Nonce::default()));
        }
    }
}

fn testimony(local: &Local) -> Testimony {
    // Whatever its broker acknowledged as a voter is on the registered disk.
    let is_complete = local.standing != Standing::Incomplete && local.disks.is_registered();
    Testimony::of(local.store(), local.term(), is_complete, local.dismissed_at)
}
