//! What a replica has whatever its role: its log, its disk, raft-rs, and the way to its peers.
//! It knows nothing of roles, and every effect is made here.
//!
//! Invariant: the store, raft-rs and the writes that were asked for tell of the same log. A
//! role can look at each, but changes them only through `RaftCore`, which changes all three.

mod boots;
mod cache;
mod damage;
mod disks;
mod hint;
mod loading;
mod offers;
mod peers;
mod raft_rs;
mod read_index;
mod reads;
mod relapses;
mod room;
mod space;
mod store;
#[cfg(test)]
mod tests;
mod translation;
mod writes;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_log::{
    Change, Checkpoint, CleanStop, Entry, EntryKind, Membership, OwnDisk, Registry, Standing, Vote,
};
use weir_types::{BrokerId, LogIndex, Moment, Position, Term};

pub(crate) use self::boots::Heard;
pub(crate) use self::reads::ReadFor;
pub(crate) use self::store::{Fit, LogStore, Promotion};
pub(crate) use self::translation::{RaftInput, Shipment};

use self::boots::Boots;
use self::disks::Disks;
use self::hint::CommitHint;
use self::offers::Offers;
use self::raft_rs::RaftRs;
pub use self::read_index::PromptRead;
use self::read_index::ReadIndex;
use self::reads::DiskReads;
use self::relapses::Relapses;
use self::translation::RaftOutput;
use self::writes::DiskWrites;
use crate::config::NodeOrders;
use crate::message::Rpc;
use crate::raft_event::{StepDownReason, Told};
use crate::{Effect, RaftEvent, ReadRound, ReplicaConfig, WriteId};

pub(crate) struct RaftCore {
    pub config: ReplicaConfig,
    pub orders: NodeOrders,
    pub now: Moment,
    pub raft_rs: RaftRs,
    pub writes: DiskWrites,
    pub read_index: ReadIndex,
    pub standing: Standing,
    /// How far the log was committed when this replica was last dismissed from it.
    pub dismissed_at: Position,
    /// The quota kept out some of the last entries that a peer sent.
    pub is_full: bool,
    /// The size of the newest checkpoint that is known to be coming.
    pub coming_checkpoint: u64,
    /// The size of the last entries or checkpoint that it had no room for, until the node has seen it.
    pub lacks: u64,
    pub disks: Disks,
    /// The proof that would show this disk current, until a rejoin has given the disk another id.
    pub clean_stop: Option<CleanStop>,
    /// A voter has spoken to this boot, and so has told it if its disk is superseded.
    pub has_met_a_voter: bool,
    /// Committed entries wait in memory for the next poll.
    pub has_more_to_apply: bool,
    /// The state machine is busy with its checkpoint, and can take no entry.
    pub is_restoring: bool,

    boots: Boots,
    offers: Offers,
    /// The checkpoint of which the disk has been given parts, and how many bytes.
    parts: Option<(Position, u64)>,
    reads: DiskReads,
    relapses: Relapses,
    hint: CommitHint,
    applied: LogIndex,
    applied_membership: Membership,
    shipments: VecDeque<(BrokerId, Shipment)>,
    told: Told,
    /// What it has said to itself.
    kept: VecDeque<Rpc>,
    effects: Vec<Effect>,
}

impl RaftCore {
    pub fn new(config: ReplicaConfig, store: LogStore, vote: Vote, now: Moment) -> Self {
        let (last, commit) = (store.last.index, store.commit);
        let mut raft_rs = RaftRs::new(config.me, store, vote);
        raft_rs.realign(last);
        Self {
            config,
            orders: NodeOrders::default(),
            now,
            raft_rs,
            writes: DiskWrites::new(last),
            read_index: ReadIndex::default(),
            standing: Standing::Current,
            dismissed_at: Position::default(),
            is_full: false,
            coming_checkpoint: 0,
            lacks: 0,
            disks: Disks::new(config.me, OwnDisk::default(), Registry::default()),
            clean_stop: None,
            has_met_a_voter: false,
            has_more_to_apply: false,
            is_restoring: false,
            boots: Boots::new(config.boot_id, config.timing.round_trip()),
            offers: Offers::default(),
            parts: None,
            reads: DiskReads::default(),
            relapses: Relapses::default(),
            hint: CommitHint::new(commit),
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

    pub fn store(&self) -> &LogStore {
        self.raft_rs.store()
    }

    pub fn term(&self) -> Term {
        self.raft_rs.vote().term
    }

    pub fn avoids_leading(&self) -> bool {
        self.orders.avoids_leading
            || self.is_disk_unreadable()
            || self.orders.reads_hang_for.is_some()
            || self.orders.limping.contains(&self.config.me)
    }

    pub fn is_voter(&self) -> bool {
        self.store().voters().contains(&self.config.me)
    }

    pub fn request_read_index(&mut self) -> ReadRound {
        self.read_index.ask(self.store().last.index)
    }

    pub fn tell(&mut self, event: RaftEvent) {
        if self.told.is_news(self.term(), &event) {
            self.effects.push(Effect::Tell(self.term(), event));
        }
    }

    /// Whether its effects so far hand entries to the disk, or acknowledge some.
    pub fn has_urgent_effects(&self) -> bool {
        self.effects.iter().any(|effect| match effect {
            Effect::Write(_, change) => matches!(change, Change::Append(_)),
            Effect::Send(_, message) => matches!(message.body, Rpc::AppendAccepted { .. }),
            _ => false,
        })
    }

    pub fn take_effects(&mut self, out: &mut Vec<Effect>) {
        out.append(&mut self.effects);
    }
}

/// The decisions of raft-rs.
impl RaftCore {
    /// Tells raft-rs, and does what it decides: first the vote, then entries, then messages.
    pub fn step(&mut self, from: BrokerId, term: Term, input: RaftInput) {
        let (vote_before, leader_before) = (self.raft_rs.vote(), self.raft_rs.leader());
        let entries = self.raft_rs.step(from, term, input);
        let vote = self.raft_rs.vote();
        if vote != vote_before {
            assert!(
                vote.term > vote_before.term
                    || (vote.term == vote_before.term && vote_before.voted_for.is_none()),
                "a vote is cast once in a term, and terms only rise: {vote_before:?} to {vote:?}"
            );
            self.write(Change::Vote(vote));
        }
        if (self.raft_rs.leader(), vote.term) != (leader_before, vote_before.term) {
            self.tell_of_new_leader(leader_before, from);
        }
        self.append(entries);
        self.obey_raft_rs(Vec::new());
    }

    fn tell_of_new_leader(&mut self, leader_before: Option<BrokerId>, heard_from: BrokerId) {
        let me = self.config.me;
        if leader_before == Some(me) {
            self.tell(RaftEvent::SteppedDown(StepDownReason::HigherTerm(heard_from)));
        }
        match self.raft_rs.leader() {
            Some(leader) if leader != me => self.tell(RaftEvent::Following { leader }),
            Some(_) => self.tell(RaftEvent::Elected { last: self.store().last.index }),
            None => {}
        }
    }

    /// Has the leader add one entry to its log.
    pub fn originate(&mut self, kind: EntryKind, data: Bytes) -> Position {
        assert!(self.raft_rs.is_leader(), "only a leader makes entries");
        let position = self.raft_rs.originate();
        self.append(vec![Entry::new(position, kind, data)]);
        self.obey_raft_rs(Vec::new());
        position
    }

    /// Has the leader ship the peer what comes next: `entries`, its checkpoint, or a bare probe.
    pub fn offer(&mut self, peer: BrokerId, entries: Vec<Entry>) {
        self.raft_rs.offer(peer, entries.last().map(|entry| entry.position.index));
        self.obey_raft_rs(entries);
    }

    /// On a leader, each of the above and `written` may leave some of these for it to send.
    pub fn next_shipment(&mut self) -> Option<(BrokerId, Shipment)> {
        self.shipments.pop_front()
    }

    fn obey_raft_rs(&mut self, mut offered: Vec<Entry>) {
        let (commit, store) = (self.raft_rs.committed(), self.raft_rs.store_mut());
        assert!(
            (store.commit..=store.last.index).contains(&commit),
            "the commit index only rises, within the log: {} to {commit}, of {}",
            store.commit,
            store.last.index
        );
        store.commit = commit;
        for message in self.raft_rs.take_messages() {
            let Some(to) = translation::broker_of(message.to) else { continue };
            match RaftOutput::of(&message, self.store(), &mut offered) {
                Some(RaftOutput::Message(body)) => self.send(to, body),
                Some(RaftOutput::Shipment(shipment)) => self.shipments.push_back((to, shipment)),
                None => {}
            }
        }
    }
}

/// Changes to the log.
impl RaftCore {
    /// Goes on from this vote, as a follower of nobody.
    pub fn resume_in(&mut self, vote: Vote) {
        self.raft_rs.resume_in(vote);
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
            self.raft_rs.store_mut().truncate(checkpoint.clone());
            self.write(Change::Truncate(checkpoint));
        } else {
            self.raft_rs.store_mut().reset(checkpoint.clone());
            self.disown_after(LogIndex(0));
            self.write(Change::Reset(checkpoint));
        }
        self.hint.cover(position.index);
        self.is_full = false;
        self.raft_rs.realign(self.writes.persisted());
        if had_no_state || self.applied < position.index {
            self.restore();
        }
    }

    /// Appends entries of which raft-rs knows nothing. They are committed as far as `commit`.
    pub fn append_copied(&mut self, entries: Vec<Entry>, commit: LogIndex) {
        self.append(entries);
        let store = self.raft_rs.store_mut();
        store.commit = store.commit.max(commit);
        self.raft_rs.realign(self.writes.persisted());
    }

    /// The voters that the disk knows to be committed.
    pub fn voters_on_disk(&self) -> &BTreeSet<BrokerId> {
        &self.store().membership_at(self.hint.durable).voters
    }

    /// Writes the commit hint of a log that has gone quiet, or whose voters have changed. Returns when
    /// to look again.
    pub fn hint_if_due(&mut self) -> Moment {
        let commit = self.store().commit;
        let voters = &self.store().membership_at(commit).voters;
        if self.hint.awaited.is_none() && voters != self.voters_on_disk() {
            self.write_hint();
            self.write(Change::Flush);
            self.hint.awaited = Some((self.writes.latest(), commit));
        }
        let due = self.hint.due_alone(&self.config.timing, commit);
        if self.now < due {
            return due;
        }
        self.write_hint();
        Moment::NEVER
    }

    /// If the vote was among these writes, returns how long it took.
    pub fn written(&mut self, now: Moment, through: WriteId) -> Option<Duration> {
        let vote_took = self.writes.finish(now, through);
        self.hint.finish(through);
        self.writes.send_held(&mut self.effects);
        let index = self.writes.persisted();
        if let Some(term) = self.store().term_at(index) {
            self.raft_rs.note_persisted(Position { term, index });
            self.obey_raft_rs(Vec::new());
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
        entries.iter().for_each(|entry| self.raft_rs.store_mut().push(entry.clone()));
        let changes_members = entries.iter().any(|entry| entry.kind == EntryKind::Membership);
        self.write(Change::Append(entries));
        if replaces || changes_members {
            self.raft_rs.enforce_membership();
        }
        if self.now >= self.hint.due_with_append(&self.config.timing) {
            self.write_hint();
        }
    }

    fn cut_after(&mut self, index: LogIndex) {
        self.raft_rs.store_mut().cut_after(index);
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
