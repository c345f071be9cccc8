//! Coordinates the transactions of one shard for one term.
//!
//! The ledger judges every request, when its change is applied. The leader only keeps time, sends
//! markers, and holds the answers that must wait. So a new leader needs nothing but the ledger.
//!
//! Invariants: every ticket is answered once, or handed back by `unanswered`. A marker is sent only
//! for a decision that has been applied. Since cluster version 6, a group gets a commit's marker only once
//! every partition has said where its records lie, so that a disaster can tell whether it has kept them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_group::Split;
use weir_types::TransactionRefusal::{
    Concurrent, Full, InvalidId, InvalidState, InvalidTimeout, OnAnotherShard,
};
use weir_types::{
    Decision, Incarnation, LogIndex, Moment, ShardId, Ticket, Timestamp, TransactionNumber,
    TransactionProtocol, Transactor,
};

use crate::id_state::is_a_group;
use crate::limits::{self, LONGEST_HOLD, REPEAT_AFTER, SWEEP_EVERY};
use crate::{
    Change, Enlistment, Marker, Note, Outbox, Outcome, Participant, Proof, QuestionId, Route,
    Routes, TransactionKey, TransactionReply, TransactionRequest, TransactionalIds,
};

/// A partition that the catalog has not heard of by then was lost with its log's end. If it does
/// have a part after all, it will inquire.
const GIVE_UP_ON_UNKNOWN_AFTER: Duration = Duration::from_secs(60);
const EXPIRE_EVERY: Duration = Duration::from_secs(1);
const IDS_IN_AN_EXPIRY: usize = 256;

pub struct Coordinator {
    /// Whether the commits that it learns of from now on get a [`Proof`].
    pub gives_proofs: bool,
    /// To be proposed, in order.
    changes: Vec<(Change, Asker)>,
    /// These go ahead of the next change, and are not worth an entry sooner than the next sweep.
    completed: Vec<Change>,
    /// When each open transaction times out.
    open: BTreeMap<Arc<str>, (TransactionNumber, Moment)>,
    /// When this leader first saw each of them, and how old it was then.
    first_seen: BTreeMap<Arc<str>, (Moment, Duration)>,
    ending: BTreeMap<Arc<str>, Vec<Ending>>,
    /// The ids that have been touched since the last poll.
    stirred: BTreeSet<Arc<str>>,
    /// Those who wait for an id's transactions to end.
    held: BTreeMap<Arc<str>, Vec<Held>>,
    /// The ids whose last change was a commit that is to be sent again.
    too_early: BTreeSet<Arc<str>>,
    /// The ledger's, at the last poll.
    losses: u64,
    sweep_at: Moment,
    expire_at: Moment,
    expire_after: Option<Arc<str>>,
}

/// Who waits for a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    Nobody,
    /// With the time at which it is answered, even if a transaction is still ending.
    Client(Ticket, Moment),
    Shard(ShardId, QuestionId),
}

/// What can be answered without the log, once a quorum has confirmed the leader (I4).
#[derive(Debug)]
pub enum Read {
    Describe(Ticket, Arc<str>),
    List(Ticket, Option<Arc<str>>),
    Verify(ShardId, QuestionId, Transactor, Vec<Participant>),
    /// Since cluster version 6, [`crate::Inquests`] answers this.
    Inquire(ShardId, TransactionKey, Vec<Participant>),
}

struct Ending {
    key: TransactionKey,
    decision: Decision,
    unmarked: BTreeSet<Participant>,
    proof: Option<Proof>,
    has_groups: bool,
    /// As the ledger has them.
    outlived: BTreeSet<ShardId>,
    since: Moment,
    /// When its markers were last sent, or its completion proposed.
    tried: Option<Moment>,
}

struct Held {
    asker: Asker,
    until: Moment,
    then: Then,
}

enum Then {
    Propose(Change),
    Answer(TransactionReply),
}

impl Coordinator {
    /// `ids` must have applied every entry of earlier terms.
    pub fn new(now: Moment, ids: &TransactionalIds) -> Self {
        let busy = ids.after(None).filter(|(_, it)| it.transactions().count() > 0);
        let (changes, completed, open, ending, held, expire_after) = Default::default();
        let stirred = busy.map(|(id, _)| id.clone()).collect();
        let (losses, sweep_at, expire_at) = (ids.losses, now, now + EXPIRE_EVERY);
        Self {
            gives_proofs: false,
            changes,
            completed,
            open,
            first_seen: BTreeMap::new(),
            ending,
            stirred,
            held,
            too_early: BTreeSet::new(),
            losses,
            sweep_at,
            expire_at,
            expire_after,
        }
    }

    /// `request` must not be for a partition.
    pub fn request(
        &mut self,
        now: Moment,
        ticket: Ticket,
        request: TransactionRequest,
        out: &mut Outbox,
    ) -> Option<Read> {
        let change = match request {
            TransactionRequest::Init(init) => Change::Init(init),
            TransactionRequest::Add(transactor, all) => Change::Add(transactor, all),
            TransactionRequest::End { transactor, decision, fresh } => {
                Change::End { transactor, decision, fresh }
            }
            TransactionRequest::Describe { id } => return Some(Read::Describe(ticket, id)),
            TransactionRequest::List { after } => return Some(Read::List(ticket, after)),
            TransactionRequest::Producers(_) => unreachable!("its partition answers that"),
            TransactionRequest::InDoubt => unreachable!("any replica answers that"),
        };
        self.propose(change, Asker::Client(ticket, now + LONGEST_HOLD), out);
        None
    }

    pub fn enlist(
        &mut self,
        (from, question): (ShardId, QuestionId),
        transactor: Transactor,
        participants: Vec<Participant>,
        out: &mut Outbox,
    ) -> Option<Read> {
        if transactor.protocol == TransactionProtocol::Classic {
            return Some(Read::Verify(from, question, transactor, participants));
        }
        self.propose(Change::Add(transactor, participants), Asker::Shard(from, question), out);
        None
    }

    pub fn doom(
        &mut self,
        (from, question): (ShardId, QuestionId),
        transactor: Transactor,
        participants: Vec<Participant>,
        out: &mut Outbox,
    ) {
        self.propose(Change::Doom(transactor, participants), Asker::Shard(from, question), out);
    }

    pub fn marked(
        &mut self,
        key: &TransactionKey,
        participants: &[Participant],
        (from, written): (ShardId, Option<(Incarnation, LogIndex)>),
    ) {
        let mut endings = self.ending.get_mut(&key.id).into_iter().flatten();
        let Some(ending) = endings.find(|it| it.key == *key && !it.unmarked.is_empty()) else {
            return;
        };
        // It answers a marker from before the upgrade.
        if ending.proof.is_some() && written.is_none() && !participants.iter().all(is_a_group) {
            return;
        }
        let groups_waited = ending.do_groups_wait();
        for participant in participants {
            if ending.unmarked.remove(participant)
                && !is_a_group(participant)
                && let Some((proof, written)) = ending.proof.as_mut().zip(written)
            {
                proof.outputs.add(from, written);
            }
        }
        if ending.unmarked.is_empty() || groups_waited != ending.do_groups_wait() {
            ending.tried = None;
            self.stirred.insert(key.id.clone());
        }
    }

    /// Call once a quorum has confirmed the leader since `read` was made.
    pub fn answer(read: Read, ids: &TransactionalIds, split: &Split, out: &mut Outbox) {
        match read {
            Read::Describe(ticket, id) if !split.holds(&id) => {
                out.replies.push((ticket, TransactionReply::Refused(OnAnotherShard)))
            }
            Read::Describe(ticket, id) => {
                out.replies.push((ticket, TransactionReply::Described(ids.describe(&id))))
            }
            Read::List(ticket, after) => {
                out.replies.push((ticket, TransactionReply::Listed(ids.list(after.as_deref()))))
            }
            Read::Verify(from, question, transactor, participants) => {
                let state = ids.find(&transactor.id, split);
                let verified = state.and_then(|it| it.verify(transactor.instance, &participants));
                out.notes.push((from, Note::Enlisted(question, verified)));
            }
            Read::Inquire(from, key, participants) => {
                let fate = match ids.find(&key.id, split) {
                    Ok(state) => state.fate_of(&key),
                    Err(OnAnotherShard) => None,
                    Err(_) => Some(Decision::Abort),
                };
                let marker =
                    fate.map(|decision| Marker { key, decision, participants, proof: None });
                out.notes.extend(marker.map(|it| (from, Note::Marker(it))));
            }
        }
    }

    /// What to propose now. Each must be given back to [`Self::applied`].
    pub fn take_changes(&mut self) -> Vec<(Change, Asker)> {
        if self.changes.is_empty() {
            return Vec::new();
        }
        let completed = self.completed.drain(..).map(|it| (it, Asker::Nobody));
        completed.chain(self.changes.drain(..)).collect()
    }

    /// A change that the log has refused has the outcome `Unavailable`.
    pub fn applied(
        &mut self,
        now: Moment,
        (change, asker): (Change, Asker),
        outcome: Outcome,
        out: &mut Outbox,
    ) {
        let id = change.id().expect("it is a coordinator's change").clone();
        self.stirred.insert(id.clone());
        let until = if let Asker::Client(_, until) = asker { until } else { now + REPEAT_AFTER };
        let is_repeat = self.too_early.remove(&id);
        let then = match (change, outcome) {
            // Java's commit can overtake the writes that would open its transaction. Its retry comes after them.
            (change, Err(InvalidState))
                if is_a_commit_under_kip_890(&change)
                    && !self.open.contains_key(&id)
                    && !is_repeat =>
            {
                self.too_early.insert(id);
                return tell(asker, Err(Concurrent), &change, out);
            }
            (change, Err(Concurrent)) if now < until => Then::Propose(change),
            // Its predecessor's offsets and records must be settled before it reads them.
            (Change::Init(_), Ok((instance, _))) => {
                Then::Answer(TransactionReply::Producer(instance))
            }
            (change, outcome) => return tell(asker, outcome, &change, out),
        };
        self.held.entry(id).or_default().push(Held { asker, until, then });
    }

    /// `wall` is the time of day, if the brokers agree on one.
    pub fn poll(
        &mut self,
        (now, wall): (Moment, Option<Timestamp>),
        ids: &TransactionalIds,
        routes: &dyn Routes,
        out: &mut Outbox,
    ) {
        if std::mem::replace(&mut self.losses, ids.losses) < ids.losses {
            self.stirred.extend(self.open.keys().cloned());
        }
        let is_sweep = now >= self.sweep_at;
        if is_sweep {
            self.sweep_at = now + SWEEP_EVERY;
            self.stirred.extend(self.ending.keys().chain(self.held.keys()).cloned());
            // A shard that has lost records may have had those of any open transaction.
            let is_loss_new = routes.losses() > ids.losses;
            for (id, (number, at)) in
                self.open.iter_mut().filter(|(_, (_, at))| now >= *at || is_loss_new)
            {
                *at = now + REPEAT_AFTER;
                let abort = Change::Abort { id: id.clone(), number: *number };
                self.changes.push((abort, Asker::Nobody));
            }
        }
        for id in std::mem::take(&mut self.stirred) {
            self.follow_the_ledger((now, wall), ids, &id);
            self.send_markers(now, &id, routes, out);
            self.release(now, &id, out);
        }
        if is_sweep {
            self.changes.splice(..0, self.completed.drain(..).map(|it| (it, Asker::Nobody)));
        }
        if now >= self.expire_at {
            self.expire_at = now + EXPIRE_EVERY;
            wall.into_iter().for_each(|wall| self.expire(wall, ids));
        }
    }

    pub fn next_wake(&self, ids: &TransactionalIds) -> Moment {
        if !self.stirred.is_empty() || !self.changes.is_empty() {
            Moment::START
        } else if !(self.open.is_empty() && self.ending.is_empty() && self.held.is_empty()) {
            self.sweep_at
        } else if ids.count() > 0 {
            self.expire_at
        } else {
            Moment::NEVER
        }
    }

    /// How many transactions are open, and how many are ending.
    pub fn counts(&self) -> (usize, usize) {
        (self.open.len(), self.ending.values().map(Vec::len).sum())
    }

    /// The age and the id of the transaction that has been open for longest, as of the next sweep.
    pub fn oldest(&self) -> Option<(Duration, &Arc<str>)> {
        let age = |(seen, age): (Moment, Duration)| age + (self.sweep_at.max(seen) - seen);
        self.first_seen.iter().map(|(id, it)| (age(*it), id)).max()
    }

    /// Every client that is still unanswered, for a leader that gives up.
    pub fn unanswered(&self) -> impl Iterator<Item = Ticket> {
        let held = self.held.values().flatten().map(|it| &it.asker);
        self.changes.iter().map(|(_, asker)| asker).chain(held).filter_map(Asker::ticket)
    }

    fn propose(&mut self, change: Change, asker: Asker, out: &mut Outbox) {
        let id = change.id().expect("it is a coordinator's change");
        let refusal = match &change {
            _ if !(1..=limits::ID_BYTES).contains(&id.len()) => InvalidId,
            Change::Init(init) if !limits::TIMEOUT.contains(&init.timeout) => InvalidTimeout,
            Change::Add(_, all) | Change::Doom(_, all) if !limits::may_add(all) => Full,
            _ => return self.changes.push((change, asker)),
        };
        tell(asker, Err(refusal), &change, out);
    }

    fn follow_the_ledger(
        &mut self,
        (now, wall): (Moment, Option<Timestamp>),
        ids: &TransactionalIds,
        id: &Arc<str>,
    ) {
        let state = ids.get(id);
        match state.and_then(|state| Some((state.open.as_ref()?, state.timeout))) {
            Some((open, _)) if self.open.get(id).is_some_and(|it| it.0 == open.number) => {}
            Some((open, timeout)) => {
                // The time of day counts only for what passed under other leaders.
                let age = wall.map_or(0, |wall| wall.0.saturating_sub(open.began.0).max(0));
                let age = Duration::from_millis(age as u64);
                self.open.insert(id.clone(), (open.number, now + timeout.saturating_sub(age)));
                self.first_seen.insert(id.clone(), (now, age));
            }
            None => _ = (self.open.remove(id), self.first_seen.remove(id)),
        }
        let mut known = self.ending.remove(id).unwrap_or_default();
        let endings = state.iter().flat_map(|it| &it.ending).map(|(decision, transaction)| {
            let place = known.iter().position(|it| it.key.number == transaction.number);
            let key = transaction.key(id);
            let run_from = state.filter(|_| self.gives_proofs).and_then(|it| it.run_from(&key));
            let ending = place.map(|it| known.remove(it)).unwrap_or_else(|| Ending {
                key,
                proof: run_from.map(|run_from| Proof { run_from, outputs: Default::default() }),
                has_groups: transaction.participants.last().is_some_and(is_a_group),
                outlived: BTreeSet::new(),
                decision: *decision,
                unmarked: transaction.participants.clone(),
                since: now,
                tried: None,
            });
            Ending { outlived: transaction.outlived.clone(), ..ending }
        });
        let endings = Vec::from_iter(endings);
        if !endings.is_empty() {
            self.ending.insert(id.clone(), endings);
        }
    }

    /// Participants are looked up anew each time, so a marker follows a partition that moves.
    fn send_markers(&mut self, now: Moment, id: &Arc<str>, routes: &dyn Routes, out: &mut Outbox) {
        let endings = self.ending.get_mut(id).into_iter().flatten();
        for ending in endings.filter(|it| it.tried.is_none_or(|at| now >= at + REPEAT_AFTER)) {
            let mut by_shard = BTreeMap::<_, Vec<_>>::new();
            ending.unmarked.retain(|participant| match routes.participant(participant) {
                Route::Shard(shard) => {
                    let place = (shard, is_a_group(participant));
                    by_shard.entry(place).or_default().push(participant.clone());
                    true
                }
                Route::Gone => false,
                Route::Unknown => now < ending.since + GIVE_UP_ON_UNKNOWN_AFTER,
            });
            let waiting = by_shard.extract_if(.., |it, _| it.1 && ending.do_groups_wait());
            out.notes
                .extend(waiting.map(|((to, _), _)| (to, Note::Committing(ending.key.clone()))));
            if ending.tried.replace(now).is_some() {
                out.overdue.extend(by_shard.keys().map(|it| it.0));
            }
            for ((shard, are_groups), participants) in by_shard {
                let (decision, proof) = ending.verdict(are_groups);
                let marker = Marker { key: ending.key.clone(), decision, participants, proof };
                out.notes.push((shard, Note::Marker(marker)));
            }
            if ending.unmarked.is_empty() {
                let proof = ending.has_groups.then(|| ending.verdict(true).1).flatten();
                let (id, number) = (id.clone(), ending.key.number);
                self.completed.push(Change::Complete { id, number, proof });
            }
        }
    }

    fn release(&mut self, now: Moment, id: &Arc<str>, out: &mut Outbox) {
        let Some(mut all) = self.held.remove(id) else { return };
        let has_ended = self.ending.get(id).into_iter().flatten().all(|it| it.unmarked.is_empty());
        for Held { asker, then, .. } in all.extract_if(.., |it| has_ended || now >= it.until) {
            match (then, asker) {
                (Then::Propose(change), _) if has_ended => self.changes.push((change, asker)),
                (Then::Answer(reply), Asker::Client(ticket, _)) if has_ended => {
                    out.replies.push((ticket, reply))
                }
                (_, Asker::Client(ticket, _)) => {
                    out.replies.push((ticket, TransactionReply::Refused(Concurrent)))
                }
                // A shard has asked again by now.
                (_, Asker::Shard(..) | Asker::Nobody) => {}
            }
        }
        if !all.is_empty() {
            self.held.insert(id.clone(), all);
        }
    }

    /// Looks at the next few ids.
    fn expire(&mut self, wall: Timestamp, ids: &TransactionalIds) {
        let after = self.expire_after.take();
        for (count, (id, state)) in (1..=IDS_IN_AN_EXPIRY).zip(ids.after(after.as_deref())) {
            if state.used < wall - limits::ID_LIFETIME && state.transactions().count() == 0 {
                let expire = Change::Expire { id: id.clone(), used: state.used };
                self.changes.push((expire, Asker::Nobody));
            }
            // After a short page it starts again, or new ids that count upward would keep it at the end.
            self.expire_after = (count == IDS_IN_AN_EXPIRY).then(|| id.clone());
        }
    }
}

impl Ending {
    fn do_groups_wait(&self) -> bool {
        self.proof.is_some() && self.unmarked.first().is_some_and(|it| !is_a_group(it))
    }

    /// A shard that has lost its end cannot say whether it had more of the records. The offsets are then dropped.
    fn verdict(&self, for_groups: bool) -> (Decision, Option<Proof>) {
        let had_records =
            |shard| self.proof.as_ref().is_none_or(|it| it.outputs.0.contains_key(shard));
        if !for_groups {
            let bare = |it: &Proof| Proof { run_from: it.run_from, outputs: Default::default() };
            (self.decision, self.proof.as_ref().map(bare))
        } else if self.outlived.iter().any(had_records) {
            (Decision::Abort, None)
        } else {
            (self.decision, self.proof.clone())
        }
    }
}

impl Asker {
    pub fn ticket(&self) -> Option<Ticket> {
        if let Self::Client(ticket, _) = self { Some(*ticket) } else { None }
    }
}

impl Read {
    pub fn ticket(&self) -> Option<Ticket> {
        match self {
            Self::Describe(ticket, _) | Self::List(ticket, _) => Some(*ticket),
            Self::Verify(..) | Self::Inquire(..) => None,
        }
    }
}

fn is_a_commit_under_kip_890(change: &Change) -> bool {
    matches!(change, Change::End { transactor, decision: Decision::Commit, .. }
        if transactor.protocol == TransactionProtocol::EpochForEach)
}

fn tell(asker: Asker, outcome: Outcome, change: &Change, out: &mut Outbox) {
    match asker {
        Asker::Nobody => {}
        Asker::Shard(shard, question) => {
            // Its epoch is this transaction's alone, or else the transaction can only abort.
            let answer = outcome.map(|(_, number)| Enlistment { number, last_abort: None });
            out.notes.push((shard, Note::Enlisted(question, answer)))
        }
        Asker::Client(ticket, _) => {
            let reply = match (outcome, change) {
                (Err(refusal), _) => TransactionReply::Refused(refusal),
                (Ok((instance, _)), Change::End { .. }) => TransactionReply::Producer(instance),
                (Ok(_), _) => TransactionReply::Done,
            };
            out.replies.push((ticket, reply));
        }
    }
}
