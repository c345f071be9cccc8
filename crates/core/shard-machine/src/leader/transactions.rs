//! Joins a shard's transaction coordinator, and the gate of its participants, to its log and to other shards.
//!
//! Invariant (I4): whatever is answered from the ledger waits until a quorum has confirmed this leader
//! since the question came, and all that it had proposed by then is applied.
//!
//! Invariant: a note counts only if its sender's ledger had learned of the very disasters that this leader
//! knows of. So nothing that was said or decided in ignorance of one takes effect after it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::Catalog;
use weir_group::{Commit, GroupRefusal, GroupReply, GroupRequest, KnownTopics};
use weir_log::footprint;
use weir_machine::interface::message::Body;
use weir_machine::interface::outbox::ReplySlot;
use weir_machine::interface::shard_event::Produce;
use weir_machine::output::Output;
use weir_machine::{Refusal, Reply, TransactionReport};
use weir_raft::{ReadRound, Replica};
use weir_shard::{Room, Shard, ShardCommand, pack_markers};
use weir_transaction::{
    Asker, Change, Changes, Coordinator, Gate, Inquests, Ledger, Locator, Marker, Note, Notes,
    Outbox, Outcome, Participant, QuestionId, Read, Route, Routes, Settler, TransactionKey,
    TransactionReply, TransactionRequest, limits,
};
use weir_types::TransactionRefusal::Unavailable;
use weir_types::{
    Batch, Decision, Incarnation, LogIndex, MarkerTag, Moment, PartitionId, ProducerEpoch, ShardId,
    Term, Ticket, Timestamp, TransactionRefusal, Transactor, UserKey,
};

use super::unlisted_inputs::{UnlistedInputs, answer_a_reader};
use crate::turn::Turn;

/// An entry takes no further change once it has so many bytes.
const ENTRY_BYTES: usize = 256 << 10;
const MARKERS_IN_AN_ENTRY: usize = 4096;
const LOG_A_DISASTER_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct TransactionLead {
    here: (ShardId, Incarnation),
    coordinator: Coordinator,
    gate: Gate<Write>,
    settler: Settler,
    locator: Locator,
    inquests: Inquests,
    pub inputs: UnlistedInputs,
    /// How many ends of logs the catalog lists.
    ends: usize,
    /// When they are next due in the log, while the ledger lacks some.
    log_ends_at: Moment,
    outbox: Outbox,
    /// The next four wait for `entry_pace`, as batches do.
    paced_until: Moment,
    changes: Vec<(Change, Asker)>,
    passed: Vec<Write>,
    markers: Vec<(ShardId, Marker)>,
    unasked: Vec<Question>,
    confirming: VecDeque<(Confirmation, Vec<Question>)>,
    /// For each entry of changes that is not yet applied, in the log's order.
    proposed: VecDeque<Vec<(Change, Asker)>>,
}

pub(crate) enum Write {
    Records(Produce),
    Offsets(Ticket, Box<Commit>),
}

/// What follows from one turn's entries.
pub(crate) struct Proposed {
    /// The writes that must follow them.
    pub passed: Vec<Write>,
    /// The producers whose transactions they end.
    pub ended: Vec<ProducerEpoch>,
}

/// What the log may be given.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Takes {
    Nothing,
    Aborts,
    AbortsAndMarkers,
    All,
}

enum Question {
    Coordinator(Read),
    /// Which of its participants have it?
    Marker(ShardId, Marker),
    Producers(Ticket, PartitionId),
    SealGoal(ShardId, QuestionId),
    LastWrite(ShardId, QuestionId),
    Recall(ShardId, TransactionKey),
    Reader((ShardId, Incarnation), Vec<PartitionId>),
}

#[derive(Clone, Copy)]
enum Confirmation {
    /// Its commit confirms the leader at no cost.
    Entry(LogIndex),
    Round(ReadRound),
}

impl TransactionLead {
    pub fn new(now: Moment, here: (ShardId, Incarnation), term: Term, shard: &Shard) -> Self {
        let (outbox, paced_until, changes, passed, markers, unasked, confirming, proposed) =
            Default::default();
        let coordinator = Coordinator::new(now, &shard.transactions().ids);
        let (gate, settler) = (Gate::new(now, term), Settler::new(now, term));
        Self {
            here,
            coordinator,
            gate,
            settler,
            locator: Locator::new(term),
            inquests: Inquests::default(),
            inputs: UnlistedInputs::new(here.0),
            ends: 0,
            log_ends_at: Moment::NEVER,
            outbox,
            paced_until,
            changes,
            passed,
            markers,
            unasked,
            confirming,
            proposed,
        }
    }

    pub fn request(&mut self, now: Moment, ticket: Ticket, request: TransactionRequest) {
        self.unasked.extend(match request {
            TransactionRequest::Producers(partition) => {
                Some(Question::Producers(ticket, partition))
            }
            _ => self
                .coordinator
                .request(now, ticket, request, &mut self.outbox)
                .map(Question::Coordinator),
        });
    }

    /// Gives the write back if it need not wait, or as an error if it is to be sent again.
    pub fn write(
        &mut self,
        now: Moment,
        (shard, catalog): (&Shard, &Catalog),
        from: Transactor,
        write: Write,
        sent_since: Option<Moment>,
    ) -> Result<Option<Write>, Write> {
        let user = match &write {
            Write::Records(produce) => produce.batches[0].1.user(),
            Write::Offsets(_, commit) => UserKey::of(commit.user.as_bytes()),
        };
        let participants = match &write {
            Write::Records(produce) => produce.partitions().map(Participant::Partition).collect(),
            Write::Offsets(_, commit) => vec![Participant::Group(commit.group.as_str().into())],
        };
        // If a plain commit overtakes an offset after this, the higher wins, as it would at the marker.
        if matches!(&write, Write::Offsets(_, commit) if commit.dooms || goes_backward(commit, shard, catalog))
        {
            self.gate.arrive_doomed(now, shard, (from, participants), (user, sent_since, write))?;
            return Ok(None);
        }
        let Some(write) =
            self.gate.arrive(now, shard, (from, participants), (user, sent_since, write))?
        else {
            return Ok(None);
        };
        // It must not overtake its producer's last one.
        if self.passed.is_empty() {
            return Ok(Some(write));
        }
        self.passed.push(write);
        Ok(None)
    }

    pub fn may_have_ended_since(&self, of: &Transactor, since: Moment) -> bool {
        self.gate.may_have_ended_since(of, since)
    }

    /// Gives back the produces for which nobody waits any more.
    pub fn withdraw(&mut self, is_abandoned: impl Fn(&ReplySlot) -> bool) -> Vec<Write> {
        let is_meant = |write: &Write| match write {
            Write::Records(produce) => {
                produce.batches.first().is_some_and(|it| is_abandoned(&it.2))
            }
            Write::Offsets(..) => false,
        };
        let mut withdrawn = self.gate.withdraw(is_meant);
        withdrawn.extend(self.passed.extract_if(.., |it| is_meant(it)));
        withdrawn
    }

    /// The transactions that have committed an offset which it asks for, but still wait for their partitions.
    pub fn commits_awaited_by(&self, request: &GroupRequest, shard: &Shard) -> Vec<TransactionKey> {
        let (group, among) = match request {
            GroupRequest::FetchOffsets { group, partitions, .. } => (group, partitions.as_deref()),
            GroupRequest::FetchOffsetsAfter { group, .. } => (group, None),
            _ => return Vec::new(),
        };
        let parts = shard.transactions().parts.of(&Participant::Group(group.as_str().into()));
        let committed = parts.filter(|it| self.gate.expects_commit(&it.key));
        let asked = committed.filter(|part| {
            among.is_none_or(|all| all.iter().any(|it| part.offsets.contains_key(it)))
        });
        asked.map(|part| part.key.clone()).collect()
    }

    /// Call before anything else in a turn.
    pub fn notice_disasters(&mut self, now: Moment, catalog: &Catalog, shard: &Shard) {
        let (ends, state) = (catalog.log_ends().len(), shard.transactions());
        self.inputs.notice_disasters(catalog);
        if std::mem::replace(&mut self.ends, ends) != ends {
            self.gate.doubt_all(now);
            self.settler.ask_again();
            self.locator.start_again();
            self.inquests = Inquests::default();
            self.markers.clear();
            self.changes.retain(|it| !matches!(it.0, Change::Begin(..)));
        }
        if state.ends_seen() >= ends {
            self.log_ends_at = Moment::NEVER;
        } else if self.log_ends_at == Moment::NEVER {
            // Even a shard that has forgotten its transactions may have a copier's group.
            self.log_ends_at = now;
        }
        self.coordinator.gives_proofs = shard.is_assigned() || ends > 0;
    }

    pub fn receive(
        &mut self,
        now: Moment,
        shard: &Shard,
        Notes { from, notes, ends_seen, .. }: Notes,
    ) {
        if ends_seen != self.ends || ends_seen < shard.transactions().ends_seen() {
            return;
        }
        for note in notes {
            match note {
                Note::Enlist(question, transactor, all) => {
                    let read = self.coordinator.enlist(
                        (from, question),
                        transactor,
                        all,
                        &mut self.outbox,
                    );
                    self.unasked.extend(read.map(Question::Coordinator));
                }
                Note::Doom(question, transactor, all) => {
                    self.coordinator.doom((from, question), transactor, all, &mut self.outbox)
                }
                Note::Enlisted(question, answer) => self.gate.enlisted(now, question, answer),
                Note::Marker(marker) => {
                    self.gate.marker_came(now, &marker.key, marker.decision);
                    self.locator.marker_came(&marker);
                    self.markers.push((from, marker));
                }
                Note::Marked(key, all, written) => {
                    self.coordinator.marked(&key, &all, (from, written))
                }
                Note::Committing(key) => self.gate.expect_commit(key),
                Note::Open(key) => self.gate.vouch_for(&key),
                Note::Recall(key) => self.unasked.push(Question::Recall(from, key)),
                Note::Recalled(key, is_committed) => {
                    self.inquests.recalled(from, &key, is_committed, &mut self.outbox)
                }
                Note::Inquire(key, all) => {
                    self.unasked.push(Question::Coordinator(Read::Inquire(from, key, all)))
                }
                Note::AskSealGoal(question) => {
                    self.unasked.push(Question::SealGoal(from, question))
                }
                Note::AskLastWrite(question) => {
                    self.unasked.push(Question::LastWrite(from, question))
                }
                Note::LastWrite(question, of, last) => {
                    self.locator.answered(from, question, (of, last))
                }
                Note::Reads(catalog, all) => {
                    self.unasked.push(Question::Reader((from, catalog), all))
                }
                Note::Noted(catalog, all) => self.inputs.noted(catalog, &all),
                Note::SealGoal(question, of, goal) => {
                    self.settler.answered(from, question, (of, goal))
                }
            }
        }
    }

    /// `outcomes` are those of the coordinator's changes in the oldest entry that was proposed.
    pub fn applied(&mut self, now: Moment, outcomes: Vec<Outcome>) {
        let changes = self.proposed.pop_front().expect("a term has one proposer");
        let mut outcomes = outcomes.into_iter();
        for it in changes {
            self.conclude(now, it, || outcomes.next().expect("one outcome for each change"));
        }
    }

    /// Does all that needs no entry: answers, asks, and keeps time.
    pub fn poll(&mut self, turn: &mut Turn, shard: &Shard, raft: &Replica) {
        while let Some((_, questions)) = self.confirming.pop_front_if(|it| it.0.has_come(raft)) {
            questions.into_iter().for_each(|it| self.answer(turn, shard, it));
        }
        let (now, routes, state) = (turn.now, &ByCatalog(turn.catalog), shard.transactions());
        let expiry = turn.view.time.for_expiry();
        self.coordinator.poll((now, expiry), &state.ids, routes, &mut self.outbox);
        self.changes.extend(self.coordinator.take_changes());
        let leaving = self.gate.poll(now, shard, routes, &mut self.outbox);
        let settle = self.settler.poll(now, &state.fallbacks, routes, &mut self.outbox);
        self.changes
            .extend(leaving.changes.into_iter().chain(settle).map(|it| (it, Asker::Nobody)));
        if shard.is_assigned() {
            let locate = self.locator.poll(now, &state.fallbacks, routes, &mut self.outbox);
            self.changes.extend(locate.map(|it| (it, Asker::Nobody)));
        }
        let forget = self.inputs.poll(turn, shard, &mut self.outbox);
        self.changes.extend(forget.map(|it| (it, Asker::Nobody)));
        self.passed.extend(leaving.passed);
        for (write, why) in leaving.refused {
            write.refuse(turn.out, Ok(why));
        }
        self.flush(turn, shard);
    }

    /// When [`Self::propose`] next has something to do.
    pub fn propose_at(&self) -> Moment {
        let is_idle = self.changes.is_empty()
            && self.markers.is_empty()
            && self.passed.is_empty()
            && self.unasked.is_empty();
        if is_idle { self.log_ends_at } else { self.paced_until }
    }

    /// It proposes only what the log `takes`.
    pub fn propose(
        &mut self,
        turn: &Turn,
        takes: Takes,
        shard: &Shard,
        raft: &mut Replica,
    ) -> Proposed {
        let (now, markers) = (turn.now, std::mem::take(&mut self.markers));
        let time = turn.view.time.for_entries(now).filter(|_| takes > Takes::Nothing);
        let (mut log, mut changes) = (
            Log { time, takes, losses: turn.catalog.announced_losses(), raft, last: None },
            std::mem::take(&mut self.changes),
        );

        // A producer that is alone has nobody to share an entry with.
        let marked = markers.iter().map(|(_, marker)| &marker.key.id);
        let mut ids = changes.iter().filter_map(|(change, _)| change.about()).chain(marked);
        let is_shared = ids.next().is_some_and(|first| ids.any(|it| it != first));
        self.paced_until = if is_shared { now.next_tick(turn.config.entry_pace) } else { now };

        // Markers come last, so a part that the gate let out before its marker came is ahead of it.
        let marks = markers.iter().filter_map(|(_, marker)| as_a_change(marker, shard));
        changes.extend(marks.map(|it| (it, Asker::Nobody)));
        if shard.transactions().ends_seen() < self.ends
            && (now >= self.log_ends_at || !changes.is_empty())
        {
            self.log_ends_at = now + LOG_A_DISASTER_AGAIN_AFTER;
            changes.insert(0, (Change::Lose(turn.catalog.log_ends().to_vec()), Asker::Nobody));
        }
        let has_proofs = self.propose_changes(now, &mut log, shard, changes) || takes < Takes::All;
        let provable = markers.iter().map(|it| &it.1).filter(|it| has_proofs || it.proof.is_none());
        log.propose_markers(shard, provable);
        let ended = markers.iter().map(|(_, marker)| marker.key.instance).collect();
        self.unasked.extend(markers.into_iter().map(|(from, it)| Question::Marker(from, it)));
        if !self.unasked.is_empty() {
            let round = || Confirmation::Round(log.raft.request_read_index());
            let confirmation = log.last.map_or_else(round, Confirmation::Entry);
            self.confirming.push_back((confirmation, std::mem::take(&mut self.unasked)));
        }
        Proposed { passed: std::mem::take(&mut self.passed), ended }
    }

    /// When [`Self::poll`] next has something to do.
    pub fn poll_at(&self, shard: &Shard, raft: &Replica) -> Moment {
        if !self.outbox.is_empty() || self.confirming.front().is_some_and(|it| it.0.has_come(raft))
        {
            return Moment::START;
        }
        let state = shard.transactions();
        let participants =
            self.gate.next_wake(&state.parts).min(self.settler.next_wake(&state.fallbacks));
        self.coordinator.next_wake(&state.ids).min(participants).min(self.inputs.next_wake(shard))
    }

    /// `None` if the shard has nothing to do with transactions.
    pub fn report(&self, shard: &Shard, raft: &Replica) -> Option<TransactionReport> {
        let (state, (open, ending)) = (shard.transactions(), self.coordinator.counts());
        let limit = limits::stored_bytes(raft.smallest_wanted_quota());
        // The gate knows only the time under this leader, and the coordinator only what is undecided.
        let in_the_gate = self.gate.oldest().map(|(key, age)| (age, &key.id));
        let oldest = in_the_gate.max(self.coordinator.oldest());
        (state.ids.count() > 0 || !state.parts.is_empty()).then(|| TransactionReport {
            ids: state.ids.count() as u64,
            percent_of_limit: state.ids.fullest_user(limit).map_or(0, |it| it.1 as u32),
            open: open as u64,
            ending: ending as u64,
            oldest: oldest.map(|(age, id)| (id.to_string(), age)),
        })
    }

    /// Answers everyone who was waiting. Each of these requests can be made again.
    pub fn abdicate(self, out: &mut Output) {
        for (ticket, reply) in self.outbox.replies {
            out.reply(ticket, Reply::Transaction(Ok(reply)));
        }
        let confirming = self.confirming.iter().flat_map(|(_, questions)| questions);
        let readers = confirming.chain(&self.unasked).filter_map(|question| match question {
            Question::Coordinator(read) => read.ticket(),
            Question::Producers(ticket, _) => Some(*ticket),
            Question::Marker(..)
            | Question::SealGoal(..)
            | Question::LastWrite(..)
            | Question::Reader(..)
            | Question::Recall(..) => None,
        });
        let writers = self
            .proposed
            .iter()
            .flatten()
            .chain(&self.changes)
            .filter_map(|(_, asker)| asker.ticket());
        for ticket in readers.chain(writers).chain(self.coordinator.unanswered()) {
            out.reply(ticket, Reply::Transaction(Err(Refusal::NotLeader)));
        }
        self.gate
            .into_held()
            .chain(self.passed)
            .for_each(|write| write.refuse(out, Err(Refusal::NotLeader)));
    }

    /// What ends a transaction has more of the log than what begins or widens one. False if some entry did not fit.
    fn propose_changes(
        &mut self,
        now: Moment,
        log: &mut Log,
        shard: &Shard,
        changes: Vec<(Change, Asker)>,
    ) -> bool {
        let (mut changes, mut do_all_fit) = (changes.into_iter().peekable(), true);
        let limit = limits::stored_bytes(log.raft.smallest_wanted_quota());
        let must_wait = |id: &str| shard.transactions().fallbacks.has_too_many_runs(id, limit);
        while changes.peek().is_some() {
            let (mut taken, mut bytes, room) = (Vec::new(), 0, log.room(Room::Groups));
            while let Some(it) = changes.next_if(|_| bytes < ENTRY_BYTES) {
                let grows = matches!(
                    it.0,
                    Change::Init(_) | Change::Add(..) | Change::Doom(..) | Change::Begin(..)
                );
                let is_ending = matches!(
                    it.0,
                    Change::Abort { .. }
                        | Change::Complete { .. }
                        | Change::Lose(_)
                        | Change::End { decision: Decision::Abort, .. }
                );
                let lacks_room = || {
                    footprint(bytes + it.0.bytes()) > room
                        || it.0.about().is_some_and(|id| must_wait(id))
                };
                if (grows && lacks_room()) || (log.takes < Takes::All && !is_ending) {
                    self.conclude(now, it, || Err(Unavailable));
                } else {
                    bytes += it.0.bytes();
                    taken.push(it);
                }
            }
            if !taken.is_empty()
                && do_all_fit
                && log.propose_changes(taken.iter().map(|it| it.0.clone()).collect())
            {
                self.proposed.push_back(taken);
            } else {
                do_all_fit &= taken.is_empty();
                taken.into_iter().for_each(|it| self.conclude(now, it, || Err(Unavailable)));
            }
        }
        do_all_fit
    }

    fn conclude(&mut self, now: Moment, it: (Change, Asker), outcome: impl FnOnce() -> Outcome) {
        match it.0 {
            // The ledger refuses a write that has no part, and a marker is sent again until it has ended its own.
            Change::Begin(..) | Change::Mark(_) | Change::Lose(_) => {}
            // Without it, a disaster only takes more groups back.
            Change::Locate(_) => {}
            // Each is made again until the ledger shows it.
            Change::NoteReaders(_) | Change::ForgetReaders(_) => {}
            Change::Settle => self.settler.concluded(now),
            _ => self.coordinator.applied(now, it, outcome(), &mut self.outbox),
        }
    }

    fn answer(&mut self, turn: &mut Turn, shard: &Shard, question: Question) {
        let state = shard.transactions();
        match question {
            // Whoever asked will ask again.
            Question::Coordinator(Read::Inquire(..))
            | Question::Recall(..)
            | Question::SealGoal(..)
                if state.ends_seen() != self.ends => {}
            Question::Coordinator(Read::Inquire(from, key, all))
                if self.coordinator.gives_proofs =>
            {
                let known = (state, shard.groups().split(), turn.catalog.log_ends());
                let routes = &ByCatalog(turn.catalog);
                self.inquests.inquire(turn.now, (from, key, all), known, routes, &mut self.outbox)
            }
            Question::Recall(from, key) => {
                let is_committed = state.knows_commit(&key);
                self.outbox.notes.push((from, Note::Recalled(key, is_committed)))
            }
            // Its answer would let the asker forget commits.
            Question::SealGoal(..) if self.gate.has_doubts(&state.parts) => {}
            Question::Coordinator(read) => {
                Coordinator::answer(read, &state.ids, shard.groups().split(), &mut self.outbox)
            }
            Question::Marker(from, Marker { key, mut participants, proof, .. }) => {
                self.gate.marker_applied(&key);
                participants.retain(|it| {
                    let part = state.parts.get(it, key.instance.producer);
                    shard.stay(it).is_some() && part.is_none_or(|part| part.key != key)
                });
                let written = proof.map(|_| (self.here.1, shard.last_transactional_write()));
                self.outbox.notes.push((from, Note::Marked(key, participants, written)));
            }
            Question::Producers(ticket, partition) => {
                let producers =
                    shard.describe_producers(partition).map(TransactionReply::Producers);
                turn.out.reply(ticket, Reply::Transaction(producers.ok_or(Refusal::NotLeader)));
            }
            Question::Reader(from, all) => {
                let note = answer_a_reader(from, all, (shard, turn.catalog), &mut self.outbox);
                self.changes.extend(note.map(|it| (it, Asker::Nobody)));
            }
            Question::LastWrite(from, question) => {
                let last = Note::LastWrite(question, self.here.1, shard.last_transactional_write());
                self.outbox.notes.push((from, last))
            }
            Question::SealGoal(from, question) => self
                .outbox
                .notes
                .push((from, Note::SealGoal(question, self.here.1, shard.seal_goal()))),
        }
    }

    fn flush(&mut self, turn: &mut Turn, shard: &Shard) {
        for (ticket, reply) in self.outbox.replies.drain(..) {
            turn.out.reply(ticket, Reply::Transaction(Ok(reply)));
        }
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (to, note) in self.outbox.notes.drain(..) {
            by_shard.entry(to).or_default().push(note);
        }
        for (to, notes) in by_shard {
            let ends_seen = shard.transactions().ends_seen();
            let notes = Notes { from: self.here.0, to, notes, ends_seen };
            if to == self.here.0 {
                self.receive(turn.now, shard, notes);
            } else {
                turn.send_to_leader(
                    to,
                    self.outbox.overdue.contains(&to),
                    Body::Transactions(notes),
                );
            }
        }
        self.outbox.overdue.clear();
    }
}

impl Write {
    /// For the transaction's reason, or else for the shard's.
    pub fn refuse(self, out: &mut Output, why: Result<TransactionRefusal, Refusal>) {
        match self {
            Self::Records(produce) => {
                out.refuse(produce.into_slots(), why.map_or_else(|it| it, Refusal::Transaction))
            }
            Self::Offsets(ticket, _) => {
                let why = why.map(|it| GroupReply::Refused(GroupRefusal::Transaction(it)));
                out.reply(ticket, Reply::Group(why))
            }
        }
    }
}

impl Confirmation {
    fn has_come(self, raft: &Replica) -> bool {
        match self {
            Self::Entry(index) => raft.applied() >= index,
            Self::Round(round) => raft.confirmed() >= round,
        }
    }
}

/// The shard's log, for one turn.
struct Log<'a> {
    /// `None` if nothing may be proposed.
    time: Option<Timestamp>,
    takes: Takes,
    losses: u64,
    raft: &'a mut Replica,
    /// The last entry that this turn has proposed.
    last: Option<LogIndex>,
}

impl Log<'_> {
    fn room(&self, room: Room) -> u64 {
        room.bytes_left(self.raft.fullness(), self.raft.smallest_quota())
    }

    fn propose_changes(&mut self, changes: Vec<Change>) -> bool {
        let limit = limits::stored_bytes(self.raft.smallest_wanted_quota());
        self.time.is_some_and(|now| {
            self.propose(
                ShardCommand::Transactions(Changes { now, limit, losses: self.losses, changes })
                    .encode(),
            )
        })
    }

    /// The answer to a marker goes by what the ledger has afterwards, so this may fail.
    fn propose_markers<'a>(&mut self, shard: &Shard, markers: impl Iterator<Item = &'a Marker>) {
        let Some(time) = self.time.filter(|_| self.takes >= Takes::AbortsAndMarkers) else {
            return;
        };
        let mut rows = Vec::new();
        for Marker { key, decision, participants, .. } in markers {
            let batch = Batch::marker(key.instance, MarkerTag::new(key.number, *decision), time);
            // A marker that the ledger refuses comes again, and each copy would take room in the log.
            let partitions = participants.iter().filter_map(Participant::partition);
            rows.extend(
                partitions.filter(|&it| shard.takes_markers(it)).map(|it| (it, batch.clone())),
            );
        }
        rows.chunks(MARKERS_IN_AN_ENTRY).for_each(|rows| _ = self.propose(pack_markers(rows)));
    }

    fn propose(&mut self, entry: Bytes) -> bool {
        let fits = footprint(entry.len()) <= self.room(Room::Markers);
        let position = fits.then(|| self.raft.propose(entry).ok()).flatten();
        self.last = position.map(|it| it.index).or(self.last);
        position.is_some()
    }
}

fn goes_backward(commit: &Commit, shard: &Shard, catalog: &Catalog) -> bool {
    !catalog.allows_rewind(&commit.group)
        && shard.groups().is_above_any(&commit.group, &commit.offsets)
}

/// A partition's marker is a batch, which has no room for the proof.
fn as_a_change(marker: &Marker, shard: &Shard) -> Option<Change> {
    let groups = marker.participants.iter().filter(|it| it.partition().is_none());
    let participants = Vec::from_iter(groups.cloned());
    let is_news = marker.proof.is_some() && !shard.transactions().knows_commit(&marker.key);
    (is_news || !participants.is_empty())
        .then(|| Change::Mark(Marker { participants, ..marker.clone() }))
}

struct ByCatalog<'a>(&'a Catalog);

impl Routes for ByCatalog<'_> {
    fn participant(&self, participant: &Participant) -> Route {
        let shard = match participant {
            Participant::Partition(id) if self.0.is_purged(id.topic) => return Route::Gone,
            Participant::Partition(id) => self.0.stored_shard_of(*id),
            Participant::Group(name) => self.0.shard_of_group(name),
        };
        shard.map_or(Route::Unknown, Route::Shard)
    }

    fn coordinator(&self, id: &str) -> Option<ShardId> {
        self.0.shard_of_group(id)
    }

    fn shards(&self) -> Vec<ShardId> {
        self.0.shards().keys().copied().collect()
    }

    fn losses(&self) -> u64 {
        self.0.announced_losses()
    }

    fn sealed(&self, shard: ShardId, incarnation: Incarnation) -> Option<LogIndex> {
        self.0.sealed_through(shard, incarnation)
    }
}
