//! Holds a transactional write at its shard's leader until its participants have their parts.
//!
//! Invariant: no part is proposed after its transaction's marker, so none stays open for ever. The
//! coordinator had not decided when it answered. Its marker therefore comes after the question, and
//! either reaches this leader, which then drops the answer, or a later one, after which this one
//! can commit nothing, or a shard to which the partition has moved, which this leader sees too.
//!
//! Invariant: a write joins a part only once the coordinator has named that part's transaction to this leader.
//! A disaster can lose a marker, and a classic producer's next transaction has the same epoch.
//!
//! Invariant: no write passes that may have been sent before its producer's last abort under the same epoch.
//!
//! One producer's writes leave in the order in which they came. Each costs the coordinator a question, so
//! only so many wait for one producer, and for one user (I5).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use weir_types::TransactionRefusal::{Concurrent, InvalidId, OnAnotherShard, Unavailable};
use weir_types::{
    Decision, Moment, ProducerId, Term, TransactionNumber, TransactionProtocol, TransactionRefusal,
    Transactor, UserKey,
};

use crate::aborts::Aborts;
use crate::limits::{self, LONGEST_HOLD, REPEAT_AFTER, SWEEP_EVERY};
use crate::{
    Change, Enlistment, Note, Outbox, Part, Participant, Parts, QuestionId, Routes, TransactionKey,
};

/// A part is asked about so often, once it has been open for as long. Only after a disaster does that end one.
const INQUIRE_EVERY: Duration = Duration::from_secs(2);
/// And so often while it may be left over from one.
const INQUIRE_AFTER_A_DISASTER_EVERY: Duration = Duration::from_millis(200);

/// A marker is remembered for at least so long.
const REMEMBER_MARKERS_FOR: Duration = Duration::from_secs(900);

/// Stock clients have five requests in flight at most.
const MOST_WRITES_OF_A_PRODUCER: usize = 32;
/// A write weighs one, and one more for each [`PARTICIPANTS_IN_A_WEIGHT`].
const MOST_WEIGHT_OF_A_USER: usize = 1024;
const PARTICIPANTS_IN_A_WEIGHT: usize = 16;

/// What the gate must know of its shard, as far as the log has been applied.
pub trait Ledger {
    fn parts(&self) -> &Parts;

    /// How often the participant had moved when it came here. `None` if another shard may have it.
    fn stay(&self, participant: &Participant) -> Option<u32>;
}

/// `W` is a write.
pub struct Gate<W> {
    term: Term,
    last_serial: u64,
    /// By transactional id.
    lines: BTreeMap<Arc<str>, VecDeque<Held<W>>>,
    /// The line of each write, by the serial number of its question.
    questions: BTreeMap<u64, Arc<str>>,
    /// Of each user's writes.
    weights: BTreeMap<UserKey, usize>,
    /// The lines to look at in the next poll.
    stirred: BTreeSet<Arc<str>>,
    /// Those whose first write waits for the marker of the transaction before.
    behind_markers: BTreeSet<Arc<str>>,
    confirmed: Confirmed,
    /// Those of them that the ledger did not have at the last inquiry.
    absent: BTreeSet<((Participant, ProducerId), TransactionNumber)>,
    sweep_at: Moment,
    /// The transactions that had parts at the last inquiry, and since when they are known to.
    seen: BTreeMap<TransactionKey, Moment>,
    oldest: Option<(TransactionKey, Duration)>,
    inquire_at: Moment,
    /// The transactions that their coordinators have called open since the last disaster. `None` if there was none.
    vouched: Option<BTreeSet<TransactionKey>>,
    doubt_at: Moment,
    /// Those that are committed, and whose groups have yet to get their markers.
    committing: BTreeSet<TransactionKey>,
    /// Another leader had the markers from before.
    leads_since: Moment,
    /// When each producer's last marker came.
    marked_at: BTreeMap<ProducerId, Moment>,
    forget_markers_at: Moment,
    aborts: Aborts,
}

/// The parts that have been confirmed to this leader: each one's transaction, and its participant's stay then.
type Confirmed = BTreeMap<(Participant, ProducerId), (TransactionNumber, Option<u32>)>;

struct Held<W> {
    write: W,
    user: UserKey,
    sent_since: Option<Moment>,
    transactor: Transactor,
    /// Each with its stay when the write came.
    participants: Vec<(Participant, Option<u32>)>,
    dooms: bool,
    serial: u64,
    until: Moment,
    asked: Option<Moment>,
    answer: Option<Result<TransactionNumber, TransactionRefusal>>,
    /// The last of its producer's transactions whose marker has come since the write did.
    marked: Option<TransactionNumber>,
}

/// What leaves the gate in one poll. The changes must be proposed before the writes that pass.
pub struct Leaving<W> {
    pub changes: Vec<Change>,
    pub passed: Vec<W>,
    pub refused: Vec<(W, TransactionRefusal)>,
}

impl<W> Gate<W> {
    pub fn new(now: Moment, term: Term) -> Self {
        let (lines, questions, stirred, behind_markers, seen, oldest) = Default::default();
        let (last_serial, sweep_at, inquire_at) = (0, now, now);
        Self {
            term,
            last_serial,
            lines,
            questions,
            weights: BTreeMap::new(),
            stirred,
            behind_markers,
            confirmed: Confirmed::new(),
            absent: BTreeSet::new(),
            sweep_at,
            seen,
            oldest,
            inquire_at,
            vouched: None,
            committing: BTreeSet::new(),
            doubt_at: Moment::NEVER,
            leads_since: now,
            marked_at: BTreeMap::new(),
            aborts: Aborts::default(),
            forget_markers_at: now,
        }
    }

    /// Gives the write back if it need not wait, or as an error if it is to be sent again.
    /// It was sent no earlier than `sent_since`, which is `None` if its sequence alone is to tell whether it is late.
    pub fn arrive(
        &mut self,
        now: Moment,
        ledger: &dyn Ledger,
        (transactor, participants): (Transactor, Vec<Participant>),
        (user, sent_since, write): (UserKey, Option<Moment>, W),
    ) -> Result<Option<W>, W> {
        if self.aborts.may_follow(&transactor, sent_since) {
            return Err(write);
        }
        let mut lacking = participants;
        lacking.retain(|it| !has_part(ledger, &self.confirmed, it, &transactor));
        if lacking.is_empty() && !self.lines.contains_key(&transactor.id) {
            return Ok(Some(write));
        }
        // A fenced producer shares its line with its successor.
        let line = self.lines.get(&transactor.id).into_iter().flatten();
        let own = line.filter(|it| it.transactor.instance == transactor.instance);
        if self.weights.get(&user).is_some_and(|&it| it >= MOST_WEIGHT_OF_A_USER)
            || own.count() >= MOST_WRITES_OF_A_PRODUCER
        {
            return Err(write);
        }
        self.hold(now, ledger, (transactor, lacking), false, (user, sent_since, write));
        Ok(None)
    }

    /// For a write that is going to be refused. It passes once its transaction can only abort.
    /// Gives it back if it is to be sent again, so that a late one dooms no transaction but its own.
    pub fn arrive_doomed(
        &mut self,
        now: Moment,
        ledger: &dyn Ledger,
        to: (Transactor, Vec<Participant>),
        (user, sent_since, write): (UserKey, Option<Moment>, W),
    ) -> Result<(), W> {
        if self.aborts.may_follow(&to.0, sent_since) {
            return Err(write);
        }
        self.hold(now, ledger, to, true, (user, sent_since, write));
        Ok(())
    }

    fn hold(
        &mut self,
        now: Moment,
        ledger: &dyn Ledger,
        (transactor, lacking): (Transactor, Vec<Participant>),
        dooms: bool,
        (user, sent_since, write): (UserKey, Option<Moment>, W),
    ) {
        self.last_serial += 1;
        let id = transactor.id.clone();
        let held = Held {
            write,
            user,
            sent_since,
            participants: lacking.into_iter().map(|it| (it.clone(), ledger.stay(&it))).collect(),
            answer: (!(1..=limits::ID_BYTES).contains(&id.len())).then_some(Err(InvalidId)),
            transactor,
            dooms,
            serial: self.last_serial,
            until: now + LONGEST_HOLD,
            asked: None,
            marked: None,
        };
        self.questions.insert(held.serial, id.clone());
        *self.weights.entry(user).or_default() += held.weight();
        self.lines.entry(id.clone()).or_default().push_back(held);
        self.stirred.insert(id);
    }

    pub fn enlisted(
        &mut self,
        now: Moment,
        question: QuestionId,
        answer: Result<Enlistment, TransactionRefusal>,
    ) {
        let id = self.questions.get(&question.serial).filter(|_| question.term == self.term);
        let Some(id) = id else { return };
        let line = self.lines.get_mut(id).expect("a question's write waits");
        let held = line.iter_mut().find(|it| it.serial == question.serial).expect("likewise");
        if let Ok(Enlistment { last_abort: Some(number), .. }) = answer {
            self.aborts.note(now, held.transactor.instance, number);
        }
        // These pass, and it will ask again.
        if held.answer.is_none()
            && !matches!(answer, Err(Concurrent | OnAnotherShard | Unavailable))
        {
            held.answer = Some(answer.map(|it| it.number));
            self.stirred.insert(id.clone());
        }
    }

    /// Whether a write that has waited `since` may be left over from a transaction with the same epoch.
    pub fn may_have_ended_since(&self, of: &Transactor, since: Moment) -> bool {
        let marked_at = self.marked_at.get(&of.instance.producer).unwrap_or(&self.leads_since);
        of.protocol == TransactionProtocol::Classic && since <= *marked_at
    }

    /// The cluster has had a disaster, before this term or in it. What coordinators have said so far is void.
    pub fn doubt_all(&mut self, now: Moment) {
        (self.vouched, self.doubt_at) = (Some(BTreeSet::new()), now);
        for held in self.lines.values_mut().flatten() {
            held.answer = held.answer.filter(Result::is_err);
        }
    }

    pub fn expect_commit(&mut self, key: TransactionKey) {
        self.committing.insert(key);
    }

    pub fn expects_commit(&self, key: &TransactionKey) -> bool {
        self.committing.contains(key)
    }

    pub fn vouch_for(&mut self, key: &TransactionKey) {
        self.vouched.iter_mut().for_each(|all| _ = all.insert(key.clone()));
    }

    /// Whether some part may need a commit that a disaster has left only in other shards' memory.
    pub fn has_doubts(&self, parts: &Parts) -> bool {
        self.doubted(parts).next().is_some()
    }

    fn doubted<'a>(
        &'a self,
        parts: &'a Parts,
    ) -> impl Iterator<Item = (&'a Participant, &'a Part)> {
        let among =
            |vouched: &'a BTreeSet<_>| parts.all().filter(|it| !vouched.contains(&it.1.key));
        self.vouched.iter().flat_map(among)
    }

    fn inquire_about_doubts(
        &mut self,
        now: Moment,
        parts: &Parts,
        routes: &dyn Routes,
        out: &mut Outbox,
    ) {
        let mut doubted = BTreeMap::<_, Vec<_>>::new();
        for (participant, part) in self.doubted(parts) {
            doubted.entry(part.key.clone()).or_default().push(participant.clone());
        }
        self.doubt_at =
            if doubted.is_empty() { Moment::NEVER } else { now + INQUIRE_AFTER_A_DISASTER_EVERY };
        for (key, all) in doubted {
            out.notes.extend(routes.coordinator(&key.id).map(|it| (it, Note::Inquire(key, all))));
        }
    }

    /// Gives these writes back.
    pub fn withdraw(&mut self, is_meant: impl Fn(&W) -> bool) -> Vec<W> {
        let mut withdrawn = Vec::new();
        for (id, line) in &mut self.lines {
            while let Some(place) = line.iter().position(|it| is_meant(&it.write)) {
                let held = line.remove(place).expect("it was just found");
                self.questions.remove(&held.serial);
                held.count_out(&mut self.weights);
                self.stirred.insert(id.clone());
                withdrawn.push(held.write);
            }
        }
        withdrawn
    }

    /// Call before the marker is proposed.
    pub fn marker_came(&mut self, now: Moment, key: &TransactionKey, decision: Decision) {
        if now >= self.forget_markers_at {
            self.forget_markers_at = now + REMEMBER_MARKERS_FOR;
            self.marked_at.retain(|_, at| now - *at < REMEMBER_MARKERS_FOR);
        }
        if decision == Decision::Abort {
            self.aborts.note(now, key.instance, key.number);
        }
        self.marked_at.insert(key.instance.producer, now);
        for held in self.lines.get_mut(&key.id).into_iter().flatten() {
            if held.transactor.instance.producer == key.instance.producer {
                held.marked = held.marked.max(Some(key.number));
            }
            // If it asked again, the coordinator might answer for the next transaction.
            if held.transactor.instance == key.instance {
                held.answer = held.answer.filter(Result::is_err).or(Some(Err(Unavailable)));
                self.stirred.insert(key.id.clone());
            }
        }
    }

    /// Call when a marker has been applied.
    pub fn marker_applied(&mut self, key: &TransactionKey) {
        self.stirred.extend(self.behind_markers.take(&key.id));
    }

    pub fn poll(
        &mut self,
        now: Moment,
        ledger: &dyn Ledger,
        routes: &dyn Routes,
        out: &mut Outbox,
    ) -> Leaving<W> {
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_EVERY;
            self.stirred.extend(self.lines.keys().cloned());
            self.behind_markers.clear();
        }
        let mut leaving = Leaving { changes: Vec::new(), passed: Vec::new(), refused: Vec::new() };
        for id in std::mem::take(&mut self.stirred) {
            let Some(mut line) = self.lines.remove(&id) else { continue };
            while let Some(verdict) =
                line.front().and_then(|it| it.verdict(now, ledger, &self.confirmed, &self.aborts))
            {
                let held = line.pop_front().expect("it was just judged");
                self.questions.remove(&held.serial);
                held.count_out(&mut self.weights);
                match verdict {
                    Ok(begin) => {
                        if let Some(Change::Begin(key, all)) = &begin {
                            let part = |it: &Participant| {
                                ((it.clone(), key.instance.producer), (key.number, ledger.stay(it)))
                            };
                            self.confirmed.extend(all.iter().map(part));
                            self.vouch_for(key);
                        }
                        leaving.changes.extend(begin);
                        leaving.passed.push(held.write);
                    }
                    Err(refusal) => leaving.refused.push((held.write, refusal)),
                }
            }
            line.iter_mut().for_each(|held| held.ask_if_due(now, self.term, routes, out));
            if line.front().is_some_and(|it| it.answer.is_some()) {
                self.behind_markers.insert(id.clone());
            }
            if !line.is_empty() {
                self.lines.insert(id, line);
            }
        }
        if now >= self.doubt_at {
            self.inquire_about_doubts(now, ledger.parts(), routes, out);
        }
        if now >= self.inquire_at {
            self.inquire(now, ledger.parts(), routes, out);
        }
        leaving
    }

    pub fn next_wake(&self, parts: &Parts) -> Moment {
        if !self.stirred.is_empty() {
            Moment::START
        } else if !self.lines.is_empty() {
            self.sweep_at
        } else if !parts.is_empty() || !self.seen.is_empty() || !self.committing.is_empty() {
            self.inquire_at.min(self.doubt_at)
        } else {
            Moment::NEVER
        }
    }

    /// The transaction that has held readers back for longest, and for how long at least, as of the last inquiry.
    pub fn oldest(&self) -> Option<(&TransactionKey, Duration)> {
        self.oldest.as_ref().map(|(key, age)| (key, *age))
    }

    /// For a leader that gives up.
    pub fn into_held(self) -> impl Iterator<Item = W> {
        self.lines.into_values().flatten().map(|held| held.write)
    }

    fn inquire(&mut self, now: Moment, parts: &Parts, routes: &dyn Routes, out: &mut Outbox) {
        self.inquire_at = now + INQUIRE_EVERY;
        // A part that is still on its way through the log has one round to get there.
        let gone = std::mem::take(&mut self.absent);
        self.confirmed.retain(|place, (number, _)| {
            parts.get(&place.0, place.1).is_some() || {
                let part = (place.clone(), *number);
                !gone.contains(&part) && self.absent.insert(part)
            }
        });
        let mut open = BTreeMap::<_, Vec<_>>::new();
        for (participant, part) in parts.all() {
            open.entry(&part.key).or_default().push(participant.clone());
        }
        self.vouched.iter_mut().for_each(|all| all.retain(|key| open.contains_key(key)));
        self.committing.retain(|key| open.contains_key(key));
        let seen = std::mem::take(&mut self.seen);
        for (key, participants) in open {
            let since = seen.get(key).copied();
            self.seen.insert(key.clone(), since.unwrap_or(now));
            if let Some(shard) = since.and_then(|_| routes.coordinator(&key.id)) {
                out.notes.push((shard, Note::Inquire(key.clone(), participants)));
            }
        }
        let written = parts.all().filter(|(_, it)| it.first.is_some() || !it.offsets.is_empty());
        let oldest = written.map(|(_, it)| (self.seen[&it.key], &it.key)).min();
        self.oldest = oldest.map(|(since, key)| (key.clone(), now - since));
    }
}

impl<W> Held<W> {
    fn weight(&self) -> usize {
        1 + self.participants.len() / PARTICIPANTS_IN_A_WEIGHT
    }

    fn count_out(&self, weights: &mut BTreeMap<UserKey, usize>) {
        let left = weights.remove(&self.user).expect("it was counted in") - self.weight();
        weights.extend((left > 0).then_some((self.user, left)));
    }

    /// `None` while it must wait. If it may pass, this has the change that must go before it.
    fn verdict(
        &self,
        now: Moment,
        ledger: &dyn Ledger,
        confirmed: &Confirmed,
        aborts: &Aborts,
    ) -> Option<Result<Option<Change>, TransactionRefusal>> {
        let Transactor { id, instance, .. } = &self.transactor;
        // The ledger will refuse its writes to one that has moved, and the client will send them again.
        let is_lacking = |(participant, stay): &&(Participant, Option<u32>)| {
            stay.is_some()
                && *stay == ledger.stay(participant)
                && !has_part(ledger, confirmed, participant, &self.transactor)
        };
        let lacking = Vec::from_iter(self.participants.iter().filter(is_lacking).map(|it| &it.0));
        let key = |number| TransactionKey { id: id.clone(), number, instance: *instance };
        let parts = || lacking.iter().filter_map(|it| ledger.parts().get(it, instance.producer));
        match self.answer {
            Some(Err(refusal)) => Some(Err(refusal)),
            // A client that has left never hears this. One that is still there sends it again.
            _ if aborts.may_follow(&self.transactor, self.sent_since) => Some(Err(Unavailable)),
            _ if lacking.is_empty() && (!self.dooms || self.answer.is_some()) => Some(Ok(None)),
            // Its retry will hear from the coordinator what has happened.
            Some(Ok(number)) if self.marked >= Some(number) => Some(Err(Unavailable)),
            Some(Ok(number)) if parts().all(|it| it.key == key(number)) => {
                Some(Ok(Some(Change::Begin(key(number), lacking.into_iter().cloned().collect()))))
            }
            _ => (now >= self.until).then_some(Err(Unavailable)),
        }
    }

    fn ask_if_due(&mut self, now: Moment, term: Term, routes: &dyn Routes, out: &mut Outbox) {
        let is_due = self.asked.is_none_or(|at| now >= at + REPEAT_AFTER);
        if self.answer.is_some() || self.participants.is_empty() || !is_due {
            return;
        }
        let Some(shard) = routes.coordinator(&self.transactor.id) else { return };
        if self.asked.replace(now).is_some() {
            out.overdue.push(shard);
        }
        let question = QuestionId { term, serial: self.serial };
        let participants = self.participants.iter().map(|it| it.0.clone()).collect();
        let note = if self.dooms { Note::Doom } else { Note::Enlist };
        out.notes.push((shard, note(question, self.transactor.clone(), participants)));
    }
}

/// The id counts too, because it is what the client has been authorised for.
fn has_part(
    ledger: &dyn Ledger,
    confirmed: &Confirmed,
    participant: &Participant,
    of: &Transactor,
) -> bool {
    let part = ledger.parts().get(participant, of.instance.producer);
    part.is_some_and(|it| {
        it.key.instance == of.instance
            && it.key.id == of.id
            && confirmed.get(&(participant.clone(), of.instance.producer))
                == Some(&(it.key.number, ledger.stay(participant)))
    })
}
