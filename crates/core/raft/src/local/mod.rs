//! What a replica has whatever its role: its log, its disk, the library, and the way to its peers.
//! It knows nothing of roles, and every effect is made here.
//!
//! Invariant: the store, the library and the writes that were asked for tell of the same log. A
//! role can look at each, but changes them only through `Local`, which changes all three.

mod cache;
mod confirmation;
mod damage;
mod disks;
mod hint;
mod library;
mod lives;
mod loading;
mod offers;
mod peers;
mod reads;
mod room;
mod space;
mod store;
#[cfg(test)]
mod tests;
mod translation;
mod writes;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use weir_types::{BrokerId, LogIndex, Moment, Position, Term};
use weir_wal::{
    Change, Checkpoint, CleanStop, Entry, EntryKind, Membership, OwnDisk, Registry, Standing, Vote,
};

pub use self::confirmation::Round;
pub(crate) use self::lives::Heard;
pub(crate) use self::reads::Reader;
pub(crate) use self::store::{Fit, Promotion, Store};
pub(crate) use self::translation::{Input, Shipment};

use self::confirmation::Confirmation;
use self::disks::Disks;
use self::hint::Hint;
use self::library::Library;
use self::lives::Lives;
use self::offers::Offers;
use self::reads::Reads;
use self::translation::Output;
use self::writes::Writes;
use crate::config::Orders;
use crate::message::Body;
use crate::raft_event::{StepDownReason, Told};
use crate::{Effect, RaftEvent, ReplicaConfig, WriteId};

pub(crate) struct Local {
    pub config: ReplicaConfig,
    pub orders: Orders,
    pub now: Moment,
    pub library: Library,
    pub writes: Writes,
    pub confirmation: Confirmation,
    pub standing: Standing,
    /// How far the log was committed when this replica was last dismissed from it.
    pub dismissed_at: Position,
    /// The quota kept out some of the last entries that a peer sent.
    pub is_full: bool,
    /// The size of the last entries or checkpoint that it had no room for, until the node has seen it.
    pub lacks: u64,
    pub disks: Disks,
    /// The proof that would show this disk current, until a rejoin has given the disk another id.
    pub clean_stop: Option<CleanStop>,
    /// A voter has spoken to this life, and so has told it if its disk is superseded.
    pub has_met_a_voter: bool,

    lives: Lives,
    offers: Offers,
    /// The checkpoint of which the disk has been given parts, and how many bytes.
    parts: Option<(Position, u64)>,
    reads: Reads,
    hint: Hint,
    applied: LogIndex,
    applied_membership: Membership,
    shipments: VecDeque<(BrokerId, Shipment)>,
    told: Told,
    /// What it has said to itself.
    kept: VecDeque<Body>,
    effects: Vec<Effect>,
}

impl Local {
    pub fn new(config: ReplicaConfig, store: Store, vote: Vote, now: Moment) -> Self {
        let (last, commit) = (store.last.index, store.commit);
        let mut library = Library::new(config.me, store, vote);
        library.realign(last);
        Self {
            config,
            orders: Orders::default(),
            now,
            library,
            writes: Writes::new(last),
            confirmation: Confirmation::default(),
            standing: Standing::Current,
            dismissed_at: Position::default(),
            is_full: false,
            lacks: 0,
            disks: Disks::new(config.me, OwnDisk::default(), Registry::default()),
            clean_stop: None,
            has_met_a_voter: false,
            lives: Lives::new(config.life, config.timing.round_trip()),
            offers: Offers::default(),
            parts: None,
            reads: Reads::default(),
            hint: Hint::new(commit),
            applied: LogIndex(0),
            applied_membership: Membership::default(),
            shipments: VecDeque::new(),
            told: Told::default(),
            kept: VecDeque::new(),
            effects: Vec::new(),
        }
    }

    /// Takes up what the disk remembers of whose disk is whose.
    pub fn recover_disks(&mut self, own: OwnDisk, registry: Registry) {
        self.disks = Disks::new(self.config.me, own, registry);
    }

    pub fn store(&self) -> &Store {
        self.library.store()
    }

    pub fn term(&self) -> Term {
        self.library.vote().term
    }

    pub fn is_voter(&self) -> bool {
        self.store().voters().contains(&self.config.me)
    }

    pub fn confirm(&mut self) -> Round {
        self.confirmation.ask(self.store().last.index)
    }

    pub fn tell(&mut self, event: RaftEvent) {
        if self.told.is_news(self.term(), &event) {
            self.effects.push(Effect::Tell(self.term(), event));
        }
    }

    pub fn take_effects(&mut self, out: &mut Vec<Effect>) {
        out.append(&mut self.effects);
    }
}

/// The library's decisions.
impl Local {
    /// Tells the library, and does what it decides: first the vote, then entries, then messages.
    pub fn step(&mut self, from: BrokerId, term: Term, input: Input) {
        let (vote_before, leader_before) = (self.library.vote(), self.library.leader());
        let entries = self.library.step(from, term, input);
        let vote = self.library.vote();
        if vote != vote_before {
            assert!(
                vote.term > vote_before.term
                    || (vote.term == vote_before.term && vote_before.voted_for.is_none()),
                "a vote is cast once in a term, and terms only rise: {vote_before:?} to {vote:?}"
            );
            self.write(Change::Vote(vote));
        }
        if (self.library.leader(), vote.term) != (leader_before, vote_before.term) {
            self.tell_of_new_leader(leader_before, from);
        }
        self.append(entries);
        self.obey_library(Vec::new());
    }

    fn tell_of_new_leader(&mut self, leader_before: Option<BrokerId>, heard_from: BrokerId) {
        let me = self.config.me;
        if leader_before == Some(me) {
            self.tell(RaftEvent::SteppedDown(StepDownReason::HigherTerm(heard_from)));
        }
        match self.library.leader() {
            Some(leader) if leader != me => self.tell(RaftEvent::Following { leader }),
            Some(_) => self.tell(RaftEvent::Elected { last: self.store().last.index }),
            None => {}
        }
    }

    /// Has the leader add one entry to its log.
    pub fn originate(&mut self, kind: EntryKind, data: Bytes) -> Position {
        assert!(self.library.is_leader(), "only a leader makes entries");
        let position = self.library.originate();
        self.append(vec![Entry { position, kind, data }]);
        self.obey_library(Vec::new());
        position
    }

    /// Has the leader ship the peer what comes next: `entries`, its checkpoint, or a bare probe.
    pub fn offer(&mut self, peer: BrokerId, entries: Vec<Entry>) {
        self.library.offer(peer, entries.last().map(|entry| entry.position.index));
        self.obey_library(entries);
    }

    /// On a leader, each of the above and `written` may leave some of these for it to send.
    pub fn next_shipment(&mut self) -> Option<(BrokerId, Shipment)> {
        self.shipments.pop_front()
    }

    fn obey_library(&mut self, mut offered: Vec<Entry>) {
        let (commit, store) = (self.library.committed(), self.library.store_mut());
        assert!(
            (store.commit..=store.last.index).contains(&commit),
            "the commit index only rises, within the log: {} to {commit}, of {}",
            store.commit,
            store.last.index
        );
        store.commit = commit;
        for message in self.library.take_messages() {
            let Some(to) = translation::broker_of(message.to) else { continue };
            match Output::of(&message, self.store(), &mut offered) {
                Some(Output::Message(body)) => self.send(to, body),
                Some(Output::Shipment(shipment)) => self.shipments.push_back((to, shipment)),
                None => {}
            }
        }
    }
}

/// Changes to the log.
impl Local {
    /// Goes on from this vote, as a follower of nobody.
    pub fn resume_in(&mut self, vote: Vote) {
        self.library.resume_in(vote);
        self.write(Change::Vote(vote));
    }

    /// The log holds all that this replica ever acknowledged, so it may vote.
    pub fn prove(&mut self) {
        self.standing = Standing::Current;
        self.write(Change::Prove);
    }

    /// The log lacks something that this broker has acknowledged.
    pub fn doubt(&mut self) {
        if self.standing != Standing::Incomplete {
            self.standing = Standing::Incomplete;
            self.write(Change::Doubt);
        }
    }

    /// Moves the start of the log up to the checkpoint, keeping whatever entries follow from it.
    pub fn take_checkpoint(&mut self, checkpoint: Checkpoint) {
        let (position, is_first) = (checkpoint.position, !self.store().exists());
        let had_no_state = is_first || self.store().damage.checkpoint;
        if !is_first && self.store().holds(position) {
            self.library.store_mut().truncate(checkpoint.clone());
            self.write(Change::Truncate(checkpoint));
        } else {
            self.library.store_mut().reset(checkpoint.clone());
            self.disown_after(LogIndex(0));
            self.write(Change::Reset(checkpoint));
        }
        self.hint.cover(position.index);
        self.is_full = false;
        self.library.realign(self.writes.persisted());
        if had_no_state || self.applied < position.index {
            self.restore();
        }
    }

    /// Appends entries of which the library knows nothing. They are committed as far as `commit`.
    pub fn append_copied(&mut self, entries: Vec<Entry>, commit: LogIndex) {
        self.append(entries);
        let store = self.library.store_mut();
        store.commit = store.commit.max(commit);
        self.library.realign(self.writes.persisted());
    }

    /// Writes the commit hint of a log that has gone quiet. Returns when to look again.
    pub fn hint_if_idle(&mut self) -> Moment {
        let due = self.hint.due_alone(&self.config.timing, self.store().commit);
        if self.now < due {
            return due;
        }
        self.write_hint();
        Moment::NEVER
    }

    /// If the vote was among these writes, returns how long it took.
    pub fn written(&mut self, now: Moment, through: WriteId) -> Option<Duration> {
        let vote_took = self.writes.finish(now, through);
        self.writes.send_held(&mut self.effects);
        let index = self.writes.persisted();
        if let Some(term) = self.store().term_at(index) {
            self.library.note_persisted(Position { term, index });
            self.obey_library(Vec::new());
        }
        vote_took
    }

    /// Adds consecutive entries, replacing whatever the log held from the first one's index on.
    fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        let kept = LogIndex(first.position.index.0 - 1);
        let replaces = kept < self.store().last.index;
        if replaces {
            assert!(kept >= self.store().commit, "a committed entry is never replaced");
            self.cut_after(kept);
        }
        entries.iter().for_each(|entry| self.library.store_mut().push(entry.clone()));
        let changes_members = entries.iter().any(|entry| entry.kind == EntryKind::Membership);
        self.write(Change::Append(entries));
        if replaces || changes_members {
            self.library.enforce_membership();
        }
        if self.now >= self.hint.due_with_append(&self.config.timing) {
            self.write_hint();
        }
    }

    fn cut_after(&mut self, index: LogIndex) {
        self.library.store_mut().cut_after(index);
        self.disown_after(index);
    }

    fn disown_after(&mut self, index: LogIndex) {
        self.writes.disown_after(index);
        self.hint.disown_after(index);
    }

    fn write_hint(&mut self) {
        let commit = self.store().commit;
        if self.hint.renew(self.now, commit) {
            self.write(Change::Commit(commit));
        }
    }

    fn write(&mut self, change: Change) {
        let id = self.writes.start(self.now, &change, self.store().last.index);
        self.effects.push(Effect::Write(id, change));
    }
}
