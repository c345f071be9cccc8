//! One transactional id as every replica of its coordinator holds it, and the rules that fence its producers.
//!
//! Invariants: only the present instance opens, widens or decides a transaction. A decision never
//! changes, and is kept until every participant has its marker. Whenever a transaction is aborted
//! without its producer's word, the epoch rises, so that producer cannot commit the rest of it.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use weir_types::TransactionRefusal::{Concurrent, Fenced, Full, InvalidState, UnknownProducer};
use weir_types::{
    Decision, ProducerEpoch, ProducerId, ShardId, Timestamp, TransactionNumber,
    TransactionProtocol, TransactionRefusal,
};

use crate::limits::{self, LAST_EPOCH};
use crate::{
    Description, Enlistment, Init, Outputs, Participant, TransactionKey, TransactionState,
};

type Judged<T> = Result<T, TransactionRefusal>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct IdState {
    pub user: Arc<str>,
    /// Nobody has been given it if its epoch is above [`LAST_EPOCH`].
    pub instance: ProducerEpoch,
    /// The instance before, which may not have heard that it has become this one.
    pub previous: Option<ProducerEpoch>,
    /// How the last transaction ended, unless the producer has started again since.
    pub last_decision: Option<Decision>,
    /// The last transaction that a classic producer has aborted itself, and so without a new epoch.
    pub last_abort: Option<(ProducerEpoch, TransactionNumber)>,
    pub timeout: Duration,
    pub used: Timestamp,
    /// Of the last transaction that was opened.
    pub number: TransactionNumber,
    pub open: Option<Transaction>,
    /// Oldest first. A transaction opens only while one at most is here.
    pub ending: Vec<(Decision, Transaction)>,
    /// The latest runs of transactions that were committed, oldest first.
    pub commits: VecDeque<(ProducerId, Range<TransactionNumber>)>,
    /// Of the last transaction that has committed offsets.
    pub last_outputs: Option<(ProducerId, TransactionNumber, Outputs)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Transaction {
    pub number: TransactionNumber,
    pub instance: ProducerEpoch,
    pub began: Timestamp,
    pub participants: BTreeSet<Participant>,
    /// It can only abort.
    pub is_doomed: bool,
    /// The shards that have lost their ends since it was decided.
    pub outlived: BTreeSet<ShardId>,
}

impl IdState {
    pub fn new(init: &Init) -> Self {
        let instance = ProducerEpoch { producer: init.fresh, epoch: 0 };
        Self { user: init.user.clone(), instance, timeout: init.timeout, ..Self::default() }
    }

    /// At least the bytes that it takes in a checkpoint, and that its parts take in others.
    pub fn weight(&self, id: &str) -> usize {
        let outputs = self.last_outputs.as_ref().map_or(0, |(.., it)| it.0.len());
        limits::ID_OVERHEAD
            + id.len()
            + self.user.len()
            + self.weight_of_transactions(id)
            + outputs * limits::OUTPUT_OVERHEAD
    }

    pub fn weight_of_transactions(&self, id: &str) -> usize {
        self.transactions().map(|it| weight_of(id, it.participants.iter())).sum()
    }

    pub fn transactions(&self) -> impl Iterator<Item = &Transaction> {
        self.ending.iter().map(|(_, it)| it).chain(&self.open)
    }

    pub fn init(&mut self, init: &Init, is_assigned: bool) -> Judged<()> {
        let is_repeat = init.was.is_some() && init.was == self.previous;
        // A repeat that comes after the next transaction has opened is too late for anyone to hear.
        if init.was.is_some_and(|was| was != self.instance) && (!is_repeat || self.open.is_some()) {
            return Err(Fenced);
        }
        // A producer id says whose it is, and how its client sends.
        let id_will_do = self.user == init.user
            && self.instance.producer.pipelining() == init.fresh.pipelining();
        if is_repeat && id_will_do && self.instance.epoch <= LAST_EPOCH {
            // The first after a transaction has timed out looks like a repeat too.
            if is_assigned {
                self.timeout = init.timeout;
            }
            return Ok(());
        }
        self.decide(Decision::Abort);
        self.instance = match self.instance {
            ProducerEpoch { producer, epoch } if id_will_do && epoch < LAST_EPOCH => {
                ProducerEpoch { producer, epoch: epoch + 1 }
            }
            _ => ProducerEpoch { producer: init.fresh, epoch: 0 },
        };
        (self.previous, self.last_decision) = (init.was, None);
        (self.user, self.timeout) = (init.user.clone(), init.timeout);
        Ok(())
    }

    /// The new participants may weigh `room`.
    pub fn add(
        &mut self,
        (id, instance): (&str, ProducerEpoch),
        participants: &[Participant],
        now: Timestamp,
        room: usize,
    ) -> Judged<()> {
        self.check(instance)?;
        // Within one epoch, a participant could not tell this transaction's writes from the last one's.
        let is_too_soon =
            self.ending.len() > 1 || self.ending.iter().any(|(_, it)| it.instance == instance);
        if self.open.is_none() && is_too_soon {
            return Err(Concurrent);
        }
        let had = self.open.as_ref().map(|it| &it.participants);
        let new = participants.iter().filter(|it| had.is_none_or(|had| !had.contains(it)));
        let new = BTreeSet::from_iter(new);
        if had.map_or(0, BTreeSet::len) + new.len() > limits::PARTICIPANTS
            || weight_of(id, new.iter().copied()) > room
        {
            return Err(Full);
        }
        let open = self.open.get_or_insert_with(|| {
            self.number = self.number.next();
            Transaction {
                number: self.number,
                instance,
                began: now,
                participants: BTreeSet::new(),
                is_doomed: false,
                outlived: BTreeSet::new(),
            }
        });
        open.participants.extend(new.into_iter().cloned());
        Ok(())
    }

    /// The open transaction can only abort from now on.
    pub fn doom(&mut self) {
        self.open.iter_mut().for_each(|open| open.is_doomed = true);
    }

    /// Whether the open transaction has all of these.
    pub fn verify(
        &self,
        instance: ProducerEpoch,
        participants: &[Participant],
    ) -> Judged<Enlistment> {
        self.check(instance)?;
        let has_all =
            |open: &Transaction| participants.iter().all(|it| open.participants.contains(it));
        let open = self.open.as_ref().filter(|it| has_all(it)).ok_or(InvalidState)?;
        let last_abort = self.last_abort.filter(|it| it.0 == instance).map(|it| it.1);
        Ok(Enlistment { number: open.number, last_abort })
    }

    pub fn end(
        &mut self,
        (instance, protocol): (ProducerEpoch, TransactionProtocol),
        decision: Decision,
        fresh: Option<ProducerId>,
    ) -> Judged<()> {
        let is_doomed = |open: &Transaction| open.is_doomed && open.instance == instance;
        if decision == Decision::Commit && self.open.as_ref().is_some_and(is_doomed) {
            return Err(InvalidState);
        }
        let repeat = |last| if last == Some(decision) { Ok(()) } else { Err(InvalidState) };
        if protocol == TransactionProtocol::Classic {
            self.check(instance)?;
            return if self.decide(decision) { Ok(()) } else { repeat(self.last_decision) };
        }
        if Some(instance) == self.previous && self.open.is_none() && self.last_decision.is_some() {
            // It may have timed out. Kafka Streams recovers from this refusal, and not from the other.
            if (self.last_decision, decision) == (Some(Decision::Abort), Decision::Commit) {
                return Err(Fenced);
            }
            repeat(self.last_decision)?;
            // It timed out at the last epoch.
            if self.instance.epoch > LAST_EPOCH {
                self.instance = successor(instance, fresh)?;
            }
            return Ok(());
        }
        self.check(instance)?;
        let next = successor(instance, fresh)?;
        // A producer cannot know whether its failed write has opened a transaction, so it may abort none.
        if !self.decide(decision) && decision == Decision::Commit {
            return Err(InvalidState);
        }
        (self.previous, self.instance, self.last_decision) = (Some(instance), next, Some(decision));
        Ok(())
    }

    /// Its producer may carry on once it has heard of this, unless another has started by then.
    pub fn time_out(&mut self) {
        if self.decide(Decision::Abort) {
            self.previous = Some(self.instance);
            self.instance.epoch = self.instance.epoch.saturating_add(1);
        }
    }

    /// The log's end is lost, and with it any later epochs and numbers. So no producer may go on with this producer id.
    pub fn lose_track(&mut self) {
        self.decide(Decision::Abort);
        (self.instance.epoch, self.previous, self.last_decision) = (i16::MAX, None, None);
    }

    /// These shards have lost their ends, and with them perhaps records of any transaction.
    pub fn outlive(&mut self, shards: &BTreeSet<ShardId>) {
        let has_groups = |it: &Transaction| it.participants.last().is_some_and(is_a_group);
        // Its group may go back, and a consumer keeps its position until its process starts again.
        if self.last_outputs.is_some() || self.transactions().any(has_groups) {
            self.lose_track();
        } else {
            self.time_out();
        }
        self.ending.iter_mut().for_each(|(_, it)| it.outlived.extend(shards));
    }

    /// Whether it has had every decision of that producer's.
    pub fn has_track_of(&self, producer: ProducerId) -> bool {
        self.instance.producer == producer && self.instance.epoch <= LAST_EPOCH
    }

    pub fn outputs_of(&self, key: &TransactionKey) -> Option<&Outputs> {
        let (producer, number, outputs) = self.last_outputs.as_ref()?;
        ((*producer, *number) == (key.instance.producer, key.number)).then_some(outputs)
    }

    /// Where the run of commits begins that has this one.
    pub fn run_from(&self, key: &TransactionKey) -> Option<TransactionNumber> {
        let mut own = self.commits.iter().filter(|it| it.0 == key.instance.producer);
        own.find(|(_, run)| run.contains(&key.number)).map(|(_, run)| run.start)
    }

    /// What a participant is to do with its part in this transaction. `None` while that is open.
    pub fn fate_of(&self, key: &TransactionKey) -> Option<Decision> {
        if self.open.as_ref().is_some_and(|it| it.key(&key.id) == *key) {
            return None;
        }
        if let Some((decision, _)) = self.ending.iter().find(|(_, it)| it.key(&key.id) == *key) {
            return Some(*decision);
        }
        Some(if self.run_from(key).is_some() { Decision::Commit } else { Decision::Abort })
    }

    pub fn describe(&self, id: &Arc<str>, with_participants: bool) -> Description {
        let (state, transaction) = match (&self.open, self.ending.last(), self.last_decision) {
            (Some(open), ..) => (TransactionState::Ongoing, Some(open)),
            (None, Some((decision, it)), _) => (TransactionState::Ending(*decision), Some(it)),
            (None, None, Some(decision)) => (TransactionState::Ended(decision), None),
            (None, None, None) => (TransactionState::Empty, None),
        };
        let listed = transaction.filter(|_| with_participants).into_iter();
        Description {
            id: id.clone(),
            user: self.user.clone(),
            instance: self.instance,
            state,
            timeout: self.timeout,
            began: transaction.map(|it| it.began),
            participants: listed.flat_map(|it| &it.participants).cloned().collect(),
        }
    }

    fn check(&self, instance: ProducerEpoch) -> Judged<()> {
        let is_known = |it: &ProducerEpoch| it.producer == instance.producer;
        if instance == self.instance && instance.epoch <= LAST_EPOCH {
            Ok(())
        } else if is_known(&self.instance) || self.previous.as_ref().is_some_and(is_known) {
            Err(Fenced)
        } else {
            Err(UnknownProducer)
        }
    }

    /// False if no transaction is open.
    fn decide(&mut self, decision: Decision) -> bool {
        let Some(open) = self.open.take() else { return false };
        if decision == Decision::Commit {
            let (producer, number) = (open.instance.producer, open.number);
            match self.commits.back_mut() {
                Some((last, run)) if (*last, run.end) == (producer, number) => {
                    run.end = number.next()
                }
                _ => self.commits.push_back((producer, number..number.next())),
            }
            if self.commits.len() > limits::RUNS_OF_COMMITS {
                self.commits.pop_front();
            }
        }
        self.ending.push((decision, open));
        self.last_decision = Some(decision);
        true
    }
}

impl Transaction {
    pub fn key(&self, id: &Arc<str>) -> TransactionKey {
        TransactionKey { id: id.clone(), number: self.number, instance: self.instance }
    }
}

pub(crate) fn is_a_group(participant: &Participant) -> bool {
    participant.partition().is_none()
}

fn successor(instance: ProducerEpoch, fresh: Option<ProducerId>) -> Judged<ProducerEpoch> {
    if instance.epoch < LAST_EPOCH {
        return Ok(ProducerEpoch { epoch: instance.epoch + 1, ..instance });
    }
    Ok(ProducerEpoch { producer: fresh.ok_or(TransactionRefusal::Unavailable)?, epoch: 0 })
}

/// They must be in order. The groups then come last, and the partitions need not be looked at.
fn weight_of<'a>(
    id: &str,
    participants: impl ExactSizeIterator<Item = &'a Participant> + DoubleEndedIterator,
) -> usize {
    let bare = participants.len() * (limits::PARTICIPANT_OVERHEAD + id.len());
    let groups = participants.rev().take_while(|it| it.partition().is_none());
    bare + groups.map(|it| it.name().len()).sum::<usize>()
}
