//! Gets this broker's commands into the catalog's log, from wherever its leader is.
//!
//! Invariant: a command is applied at most once, so a late copy cannot bring back a deleted topic.
//! It is offered to one term at a time, whose leader drops repeats. Only when the log has moved on
//! to a later term without it is it offered to another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::Command;
use weir_records::{Life, LogId, Moment, Term, Ticket, encoding};

use crate::Refusal;

const RESEND_AFTER: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(3);
const MOST_PENDING: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProposalId {
    origin: Life,
    number: u64,
}

/// An entry of the catalog's log. Every broker applies it, so its origin sees the outcome there,
/// and from then on reads its own write.
#[derive(Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub id: ProposalId,
    pub command: Command,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Forwarded {
    pub term: Term,
    pub id: ProposalId,
    /// The encoded [`Proposal`].
    pub entry: Bytes,
}

/// Who wants to know the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Client(Ticket),
    ProducerIds,
    Seed(LogId),
    /// The planner makes no new plan while a step of the last may still take effect.
    Plan,
    /// The proposer watches the catalog, and proposes again if it must.
    Unwatched,
}

pub(crate) struct Proposals {
    life: Life,
    last_number: u64,
    /// The term of the last entry applied.
    reached: Term,
    pending: BTreeMap<u64, Pending>,
}

struct Pending {
    entry: Bytes,
    purpose: Purpose,
    offered_to: Option<Term>,
    send_at: Moment,
    deadline: Moment,
    /// It may have been applied unseen. So it keeps its term, and expires with its fate unknown.
    is_lost_track_of: bool,
}

impl Proposals {
    pub fn new(life: Life) -> Self {
        Self { life, last_number: 0, reached: Term(0), pending: BTreeMap::new() }
    }

    pub fn is_full(&self) -> bool {
        self.pending.len() >= MOST_PENDING
    }

    pub fn has(&self, purpose: Purpose) -> bool {
        self.pending.values().any(|pending| pending.purpose == purpose)
    }

    pub fn propose(&mut self, now: Moment, command: Command, purpose: Purpose) {
        self.last_number += 1;
        let id = ProposalId { origin: self.life, number: self.last_number };
        let entry = encoding::encode(&Proposal { id, command });
        // A seed is granted only once, so its claim must not be given up while it may yet succeed.
        let deadline =
            if matches!(purpose, Purpose::Seed(_)) { Moment::NEVER } else { now + PATIENCE };
        let pending = Pending {
            entry,
            purpose,
            offered_to: None,
            send_at: now,
            deadline,
            is_lost_track_of: false,
        };
        self.pending.insert(id.number, pending);
    }

    /// What to send now to the leader of `term`.
    pub fn due(&mut self, now: Moment, term: Term) -> impl Iterator<Item = Forwarded> {
        // News of a leader can be older than the log, and an idle log would never say so again.
        let (origin, is_over) = (self.life, term < self.reached);
        self.pending.iter_mut().filter_map(move |(&number, pending)| {
            if is_over || now < pending.send_at || *pending.offered_to.get_or_insert(term) != term {
                return None;
            }
            pending.send_at = now + RESEND_AFTER;
            Some(Forwarded {
                term,
                id: ProposalId { origin, number },
                entry: pending.entry.clone(),
            })
        })
    }

    /// An entry of `term` was applied, so nothing more of any earlier term will be.
    pub fn reached(&mut self, term: Term) {
        self.reached = term;
        for pending in self.pending.values_mut().filter(|p| !p.is_lost_track_of) {
            if pending.offered_to.take_if(|offered| *offered < term).is_some() {
                pending.send_at = Moment::START;
            }
        }
    }

    pub fn applied(&mut self, id: ProposalId) -> Option<Purpose> {
        let own = (id.origin == self.life).then(|| self.pending.remove(&id.number))?;
        own.map(|pending| pending.purpose)
    }

    /// A checkpoint took the place of entries that may have held our proposals.
    pub fn lose_track(&mut self) {
        for pending in self.pending.values_mut().filter(|pending| pending.offered_to.is_some()) {
            pending.is_lost_track_of = true;
        }
    }

    pub fn expire(&mut self, now: Moment) -> impl Iterator<Item = (Purpose, Refusal)> {
        let is_over = move |_: &u64, it: &mut Pending| it.is_lost_track_of || now >= it.deadline;
        self.pending.extract_if(.., is_over).map(|(_, pending)| {
            let refusal = pending.offered_to.map_or(Refusal::NoMajority, |_| Refusal::FateUnknown);
            (pending.purpose, refusal)
        })
    }
}

/// The proposals that the leader of one term has taken.
#[derive(Default)]
pub(crate) struct Taken(BTreeMap<Life, BTreeSet<u64>>);

impl Taken {
    const REMEMBERED: usize = 4 * MOST_PENDING;

    /// Also true of a proposal too old to be remembered.
    pub fn contains(&self, id: ProposalId) -> bool {
        self.0.get(&id.origin).is_some_and(|numbers| {
            let forgotten = numbers.len() == Self::REMEMBERED && Some(&id.number) < numbers.first();
            forgotten || numbers.contains(&id.number)
        })
    }

    pub fn insert(&mut self, id: ProposalId) {
        let numbers = self.0.entry(id.origin).or_default();
        numbers.insert(id.number);
        if numbers.len() > Self::REMEMBERED {
            numbers.pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_that_a_checkpoint_may_hold_is_never_called_unwritten() {
        let (mut proposals, now) = (Proposals::new(Life(1)), Moment::START);
        proposals.propose(now, Command::Resume, Purpose::Unwatched);
        assert_eq!(proposals.due(now, Term(1)).count(), 1);
        proposals.lose_track();
        proposals.reached(Term(2));
        assert!(proposals.expire(now).eq([(Purpose::Unwatched, Refusal::FateUnknown)]));
    }

    #[test]
    fn old_news_of_a_leader_does_not_strand_a_command() {
        let (now, mut proposals) = (Moment::START, Proposals::new(Life(1)));
        proposals.reached(Term(3));
        proposals.propose(now, Command::Resume, Purpose::Unwatched);
        assert_eq!(proposals.due(now, Term(2)).count(), 0);
        assert_eq!(proposals.due(now, Term(3)).count(), 1);
    }
}
