//! The replica's state, and the way in and out of it.

use std::collections::{BTreeMap, BTreeSet};

use raft::Raft;
use weir_log::{Change, Checkpoint, Membership, Recovered, Standing, Vote};
use weir_records::{BrokerId, LogIndex, Moment, Position, Term};

use crate::confirmation::Confirmation;
use crate::copy::NextPiece;
use crate::election::Election;
use crate::leader::Leadership;
use crate::lives::Lives;
use crate::message::{Body, Message};
use crate::reads::Reads;
use crate::rejoin::Rejoin;
use crate::store::Store;
use crate::writes::Writes;
use crate::{Effect, ReplicaConfig, Trouble, library};

/// One member of one Raft log. Call `poll` after every batch of other calls, and at `next_wake`.
pub struct Replica {
    pub(crate) config: ReplicaConfig,
    pub(crate) raft: Raft<Store>,
    pub(crate) lives: Lives,
    pub(crate) writes: Writes,
    pub(crate) reads: Reads,
    pub(crate) election: Election,
    pub(crate) confirmation: Confirmation,
    pub(crate) leadership: Option<Leadership>,

    pub(crate) standing: Standing,
    /// Present while the replica is mute.
    pub(crate) rejoin: Option<Rejoin>,
    /// A learner that a leader let in early is proven once its log is committed this far.
    pub(crate) probation: Option<LogIndex>,
    /// What each copying peer asked for last.
    pub(crate) copiers: BTreeMap<BrokerId, NextPiece>,
    pub(crate) contacts: BTreeSet<BrokerId>,
    pub(crate) expected_peers: usize,
    pub(crate) wanted: Membership,
    pub(crate) is_dismissed: bool,
    pub(crate) dismissed_at: Position,
    /// Its broker is shutting down.
    pub(crate) is_leaving: bool,
    /// The quota kept out some of the last entries that a peer sent.
    pub(crate) is_full: bool,

    pub(crate) applied: LogIndex,
    pub(crate) applied_membership: Membership,
    /// How far it must apply to have caught up (P9), once that is known.
    pub(crate) goal: Option<LogIndex>,

    pub(crate) effects: Vec<Effect>,
    pub(crate) now: Moment,
    /// Something has happened since the last poll.
    pub(crate) is_stirred: bool,
    wake: Moment,
    overslept: bool,
}

impl Replica {
    /// Starts from what the disk holds, or from an empty disk. Mute unless the disk is current.
    pub fn open(config: ReplicaConfig, recovered: Option<Recovered>, now: Moment) -> Self {
        let Some(recovered) = recovered else {
            let mut replica = Self::new(config, Store::empty(config.quota), Vote::default(), now);
            replica.go_mute(Standing::Incomplete);
            return replica;
        };
        let Recovered { standing, vote, dismissed_at, .. } = recovered;
        let mut replica = Self::new(config, Store::recover(config.quota, recovered), vote, now);
        replica.dismissed_at = dismissed_at;
        replica.restore();
        match standing {
            Standing::Current => replica.goal = Some(replica.store().commit),
            Standing::Unproven | Standing::Incomplete => replica.go_mute(standing),
        }
        replica
    }

    /// Starts without a log, on a broker that dropped its log when it was dismissed.
    pub fn after_dismissal(config: ReplicaConfig, dismissed_at: Position, now: Moment) -> Self {
        let mut replica = Self::open(config, None, now);
        replica.dismissed_at = dismissed_at;
        replica.begin_round();
        replica
    }

    /// Starts a brand-new log. The caller guarantees that this replica has never existed.
    pub fn seed(config: ReplicaConfig, checkpoint: Checkpoint, now: Moment) -> Self {
        let vote = Vote { term: checkpoint.position.term.max(Term(1)), voted_for: None };
        let mut replica = Self::new(config, Store::empty(config.quota), vote, now);
        replica.goal = Some(checkpoint.position.index);
        replica.take_checkpoint(checkpoint);
        replica.write(Change::Vote(vote));
        replica.write(Change::Prove);
        replica
    }

    fn new(config: ReplicaConfig, store: Store, vote: Vote, now: Moment) -> Self {
        let mut replica = Self {
            config,
            lives: Lives::default(),
            writes: Writes::new(vote, store.last.index, store.commit),
            raft: library::start(config.me, store, vote),
            reads: Reads::default(),
            election: Election::new(&config, now),
            confirmation: Confirmation::default(),
            leadership: None,
            standing: Standing::Current,
            rejoin: None,
            probation: None,
            copiers: BTreeMap::new(),
            contacts: BTreeSet::new(),
            expected_peers: 0,
            wanted: Membership::default(),
            is_dismissed: false,
            dismissed_at: Position::default(),
            is_leaving: false,
            is_full: false,
            applied: LogIndex(0),
            applied_membership: Membership::default(),
            goal: None,
            effects: Vec::new(),
            now,
            is_stirred: true,
            wake: now,
            overslept: false,
        };
        replica.realign_library();
        replica
    }

    pub fn receive(&mut self, now: Moment, from: BrokerId, message: Message) {
        self.stir(now);
        if from == self.config.me {
            return;
        }
        let Some(body) = self.admit(from, message) else { return };
        match body {
            Body::Challenge(_) | Body::Proof(_) => {}
            Body::Ask(nonce) => self.on_ask(from, nonce),
            Body::Answer(nonce, testimony) => self.on_answer(from, nonce, testimony),
            Body::Release(release) => self.on_release(from, release),
            Body::NextPiece(asked) => self.on_next_piece(from, asked),
            Body::CopiedCheckpoint(nonce, parcel) => {
                self.on_copied_checkpoint(nonce, parcel.into())
            }
            Body::CopiedEntries { nonce, commit, stretch } => {
                self.on_copied_entries(nonce, commit, stretch);
            }
            Body::CopyGone(nonce) => self.on_copy_gone(nonce),

            _ if self.is_mute() => self.overhear(from),
            Body::Canvass { term, ballot, last } => self.on_canvass(from, term, ballot, last),
            Body::Vote { term, ballot, granted } => self.on_vote(from, term, ballot, granted),
            Body::Stand { term } => self.on_stand(from, term),
            Body::Heartbeat(heartbeat) => self.on_heartbeat(from, heartbeat),
            Body::Append(append) => self.on_append(from, append),
            Body::Install { term, checkpoint } => self.on_install(from, term, checkpoint.into()),
            Body::Alive(alive) => self.on_alive(from, alive),
            Body::Appended { term, through } => self.on_appended(from, term, through),
            Body::Mismatch { term, after, hint } => self.on_mismatch(from, term, after, hint),
        }
    }

    /// A socket to or from the peer has closed: it may be dead, and messages may have been lost.
    pub fn peer_closed(&mut self, now: Moment, peer: BrokerId) {
        self.stir(now);
        self.suspect(peer);
        self.resend(peer);
    }

    /// Runs the timers that are due, and moves the effects to `out`.
    pub fn poll(&mut self, now: Moment, out: &mut Vec<Effect>) {
        if !self.is_stirred && now < self.wake {
            return;
        }
        self.stir(now);
        self.excuse_oversleeping();
        // Each role may end in the next, which then runs in the same poll.
        let mut wake = self.run_rejoin();
        self.end_probation();
        wake = wake.min(self.run_election());
        self.apply_committed();
        wake = wake.min(self.run_leader()).min(self.hint_if_idle());
        self.shrink_cache();
        self.wake = wake.min(self.now + self.config.timing.heartbeat);
        self.is_stirred = false;
        out.append(&mut self.effects);
    }

    pub fn next_wake(&self) -> Moment {
        if self.is_stirred { self.now } else { self.wake }
    }

    pub(crate) fn stir(&mut self, now: Moment) {
        self.now = self.now.max(now);
        self.is_stirred = true;
    }

    /// After a pause, what the peers said meanwhile is still in the sockets, so their silence
    /// proves nothing. Not twice running, or a loop that is always late would never time out.
    fn excuse_oversleeping(&mut self) {
        let heartbeat = self.config.timing.heartbeat;
        self.overslept = !self.overslept && self.now - self.wake > heartbeat;
        if self.overslept {
            self.election.patient_until = self.election.patient_until.max(self.now + heartbeat);
        }
    }

    /// Whom to ask besides the voters in its own log, which may be missing or out of date.
    pub fn set_contacts(&mut self, contacts: BTreeSet<BrokerId>) {
        self.is_stirred |= contacts != self.contacts;
        self.contacts = contacts;
    }

    /// A lower quota shows in `fullness` at once, and is enforced once the log is well under it.
    pub fn set_quota(&mut self, bytes: u64) {
        self.config.quota = bytes;
        self.store_mut().space.set_quota(bytes);
    }

    /// False while a higher quota than the one that was last set is still in force.
    pub fn is_within_quota(&self) -> bool {
        self.store().space.limit() <= self.config.quota
    }

    pub fn leading(&self) -> Option<Term> {
        self.leadership.as_ref().map(|_| self.term())
    }

    pub fn leader(&self) -> Option<BrokerId> {
        library::broker_of(self.raft.leader_id)
    }

    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    pub fn is_mute(&self) -> bool {
        self.rejoin.is_some()
    }

    /// In this life it has applied all that some leader had committed (P9), or its disk was
    /// current and it has applied as far as that knew to be committed.
    pub fn caught_up(&self) -> bool {
        self.goal.is_some_and(|goal| self.applied >= goal)
    }

    pub fn applied(&self) -> LogIndex {
        self.applied
    }

    /// The membership as of the last entry applied.
    pub fn membership(&self) -> &Membership {
        &self.applied_membership
    }

    /// A confirmed leader has said that this replica is not a member: not any more, or not yet.
    /// A removed replica is never sent the entry that removes it, so this is how it finds out.
    ///
    /// If the log has grown beyond what that leader had committed, the word is old: the replica may
    /// have been taken back since, and a tombstone would not cover what it holds.
    pub fn is_dismissed(&self) -> bool {
        self.is_dismissed && self.store().last <= self.dismissed_at
    }

    /// How far the log was committed at its last dismissal. Whoever drops the log must keep this.
    pub fn dismissed_at(&self) -> Position {
        self.dismissed_at
    }

    /// The share of the quota in use. On a leader, of the smallest quota among the voters.
    pub fn fullness(&self) -> f64 {
        self.store().space.used() as f64 / self.smallest_quota().max(1) as f64
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let delay = self.writes.delay(self.now);
        if delay >= self.config.timing.stall {
            Some(Trouble::DiskStalled { millis: delay.as_millis() as u64 })
        } else if self.is_full {
            Some(Trouble::Full)
        } else if self.is_mute() {
            self.rejoin_trouble()
        } else if self.is_leaderless() && !self.is_dismissed {
            Some(Trouble::NoLeader(self.store().membership().voters.iter().copied().collect()))
        } else {
            None
        }
    }
}
