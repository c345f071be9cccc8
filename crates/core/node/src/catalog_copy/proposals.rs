//! Gets this broker's commands into the catalog's log, from wherever its leader is.
//!
//! Invariant: a command is applied at most once, so a late copy cannot bring back a deleted topic.
//! It is offered to one term at a time, whose leader drops repeats. Only when the log has moved on
//! to a later term without it is it offered to another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::Command;
use weir_machine::interface::message::Forwarded;
use weir_machine::interface::message::Proposal;
use weir_machine::interface::message::ProposalId;
use weir_machine::interface::shard_event::Purpose;
use weir_types::{BootId, LogIndex, Moment, Position, assert_ascending, format, timing};

use crate::Refusal;

pub(super) const RESEND_AFTER: Duration = Duration::from_millis(250);
pub(super) const OVERDUE_AFTER: Duration = Duration::from_secs(3);
assert_ascending!(timing::ELECTION_MAX.saturating_add(RESEND_AFTER), OVERDUE_AFTER);
/// Every copy of a client's change is one more that could come late. So it takes no second way until
/// a cut link would have shown as one.
const CLIENTS_DETOUR_AFTER: Duration = Duration::from_millis(2500);
assert_ascending!(
    timing::BROKER_DOWN_AFTER.saturating_add(timing::BROKER_HEARTBEAT_IN_A_CROWD),
    CLIENTS_DETOUR_AFTER
);
/// The seal or fold of more takes over a millisecond to encode.
const EXTENTS_AT_ONCE: usize = 4096;
const MOST_PENDING: usize = 1024;
/// Users' changes may wait for the archive, so they must leave room for the command that says that it
/// has caught up, and for a super user to stop them.
const KEPT_FROM_USERS: usize = 128;

pub(crate) struct Proposals {
    boot_id: BootId,
    last_number: u64,
    /// The last entry applied.
    reached: Position,
    pending: BTreeMap<u64, Pending>,
    /// Each is to be handed to a job.
    pub to_encode: Vec<Proposal>,
}

struct Pending {
    id: ProposalId,
    /// `None` while a job encodes it.
    entry: Option<Bytes>,
    purpose: Purpose,
    /// The term, and how far its log had got beforehand.
    offered_to: Option<Position>,
    send_at: Moment,
    /// From then on, each copy also goes through a third broker.
    detour_at: Moment,
    deadline: Moment,
    /// When the lack of an outcome becomes a sign of trouble, until that has been noted.
    overdue_at: Option<Moment>,
    /// It may have been applied unseen. So it keeps its term, and expires with its fate unknown.
    is_lost_track_of: bool,
}

impl Proposals {
    pub fn new(boot_id: BootId) -> Self {
        Self {
            boot_id,
            last_number: 0,
            reached: Position::default(),
            pending: BTreeMap::new(),
            to_encode: Vec::new(),
        }
    }

    pub fn is_full_for(&self, command: &Command) -> bool {
        let kept = if command.limited_user().is_some() { KEPT_FROM_USERS } else { 0 };
        self.pending.len() + kept >= MOST_PENDING
    }

    pub fn has(&self, purpose: Purpose) -> bool {
        self.pending.values().any(|pending| pending.purpose == purpose)
    }

    pub fn propose(&mut self, now: Moment, command: Command, purpose: Purpose) {
        // A seed is granted only once, so its claim must not be given up while it may yet succeed.
        let is_claim = matches!(purpose, Purpose::Seed(_));
        let deadline = if is_claim { Moment::NEVER } else { now + OVERDUE_AFTER };
        self.add(now, deadline, command, purpose);
    }

    pub(super) fn add(
        &mut self,
        now: Moment,
        deadline: Moment,
        command: Command,
        purpose: Purpose,
    ) {
        self.last_number += 1;
        let id = ProposalId { origin: self.boot_id, number: self.last_number };
        let is_large = match &command {
            Command::Seal(seal) => seal.extents().nth(EXTENTS_AT_ONCE).is_some(),
            Command::Fold(fold) => fold.root().table.extents().nth(EXTENTS_AT_ONCE).is_some(),
            Command::Erase(step) => step
                .replaces
                .iter()
                .any(|(_, it)| it.table.extents().nth(EXTENTS_AT_ONCE).is_some()),
            _ => false,
        };
        let proposal = Proposal { id, command };
        let entry = (!is_large).then(|| format::encode(&proposal));
        self.to_encode.extend(is_large.then_some(proposal));
        let is_clients = matches!(purpose, Purpose::Client(_));
        let pending = Pending {
            id,
            entry,
            purpose,
            offered_to: None,
            send_at: now,
            detour_at: now + if is_clients { CLIENTS_DETOUR_AFTER } else { RESEND_AFTER },
            deadline,
            overdue_at: (deadline != Moment::NEVER).then(|| now + OVERDUE_AFTER),
            is_lost_track_of: false,
        };
        self.pending.insert(self.last_number, pending);
    }

    pub fn encoded(&mut self, id: ProposalId, entry: Bytes) {
        self.pending.entry(id.number).and_modify(|pending| pending.entry = Some(entry));
    }

    /// It is sent no more, and expires with the next poll.
    pub fn withdraw(&mut self, now: Moment, purpose: Purpose) {
        for pending in self.pending.values_mut().filter(|pending| pending.purpose == purpose) {
            pending.deadline = now;
        }
    }

    /// Whether some proposal has now waited longer than a catalog that is well takes.
    pub fn take_overdue(&mut self, now: Moment) -> bool {
        let times = self.pending.values_mut().map(|pending| &mut pending.overdue_at);
        times.filter_map(|time| time.take_if(|at| now >= *at)).count() > 0
    }

    /// What to send now to a leader, given the last entry that it is known to have applied.
    pub fn due(&mut self, now: Moment, leader: Position) -> impl Iterator<Item = Forwarded> {
        let reached = self.reached;
        // News of a leader can be older than the log, and an idle log would never say so again.
        let is_over = leader.term < reached.term;
        self.pending.values_mut().filter_map(move |pending| {
            if is_over
                || !(pending.send_at..pending.deadline).contains(&now)
                || pending.is_lost_track_of
            {
                return None;
            }
            let entry = pending.entry.clone()?;
            let offered = *pending.offered_to.get_or_insert(leader);
            if offered.term != leader.term {
                return None;
            }
            pending.send_at = now + RESEND_AFTER;
            Some(Forwarded {
                term: leader.term,
                id: pending.id,
                absent_through: offered.index.max(reached.index),
                entry,
            })
        })
    }

    pub fn needs_a_detour(&self, now: Moment, id: ProposalId) -> bool {
        self.pending.get(&id.number).is_some_and(|pending| now >= pending.detour_at)
    }

    /// This entry was applied, so nothing more of any earlier term will be.
    pub fn reached(&mut self, entry: Position) {
        self.reached = entry;
        for pending in self.pending.values_mut().filter(|p| !p.is_lost_track_of) {
            if pending.offered_to.take_if(|offered| offered.term < entry.term).is_some() {
                pending.send_at = Moment::START;
            }
        }
    }

    /// Says who was waiting for it, if it is one of ours.
    pub fn applied(&mut self, id: ProposalId) -> Option<Purpose> {
        if id.origin != self.boot_id {
            return None;
        }
        self.pending.remove(&id.number).map(|pending| pending.purpose)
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
            let was_offered = pending.offered_to.is_some();
            let refusal = if was_offered { Refusal::FateUnknown } else { Refusal::NoMajority };
            (pending.purpose, refusal)
        })
    }
}

/// The latest proposals that the leader of one term has taken, whoever sent them.
#[derive(Default)]
pub(crate) struct Taken {
    ids: BTreeSet<ProposalId>,
    in_order: VecDeque<(LogIndex, ProposalId)>,
    forgotten_through: LogIndex,
}

impl Taken {
    /// About a megabyte (I5).
    const REMEMBERED: usize = 16 * MOST_PENDING;

    /// Also true of a copy so old that it could be one of those that were forgotten.
    pub fn may_contain(&self, forwarded: &Forwarded) -> bool {
        forwarded.absent_through < self.forgotten_through || self.ids.contains(&forwarded.id)
    }

    pub fn insert(&mut self, at: LogIndex, id: ProposalId) {
        self.ids.insert(id);
        self.in_order.push_back((at, id));
        if self.in_order.len() > Self::REMEMBERED
            && let Some((at, oldest)) = self.in_order.pop_front()
        {
            self.ids.remove(&oldest);
            self.forgotten_through = at;
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_types::Term;

    use super::*;

    const NOW: Moment = Moment::START;

    fn at(term: u64, index: u64) -> Position {
        Position { term: Term(term), index: LogIndex(index) }
    }

    fn proposing(boot_id: u64) -> Proposals {
        let mut proposals = Proposals::new(BootId(boot_id));
        proposals.propose(NOW, Command::Resume, Purpose::Unwatched);
        proposals
    }

    #[test]
    fn a_command_that_a_checkpoint_may_hold_is_never_called_unwritten() {
        let mut proposals = proposing(1);
        assert_eq!(proposals.due(NOW, at(1, 1)).count(), 1);
        proposals.lose_track();
        proposals.reached(at(2, 9));
        assert!(proposals.expire(NOW).eq([(Purpose::Unwatched, Refusal::FateUnknown)]));
    }

    #[test]
    fn a_command_whose_client_has_gone_is_offered_to_nobody() {
        let mut proposals = proposing(1);
        proposals.withdraw(NOW, Purpose::Unwatched);
        assert_eq!(proposals.due(NOW, at(1, 1)).count(), 0);
        assert!(proposals.expire(NOW).eq([(Purpose::Unwatched, Refusal::NoMajority)]));
    }

    #[test]
    fn old_news_of_a_leader_does_not_strand_a_command() {
        let mut proposals = proposing(1);
        proposals.reached(at(3, 9));
        assert_eq!(proposals.due(NOW, at(2, 5)).count(), 0);
        assert_eq!(proposals.due(NOW, at(3, 9)).count(), 1);
    }

    #[test]
    fn a_leader_forgets_old_boots_and_still_takes_no_command_twice() {
        let (mut taken, end) = (Taken::default(), 3 * Taken::REMEMBERED as u64);
        let mut unheard = proposing(end);
        assert_eq!(unheard.due(NOW, at(1, 0)).count(), 1);
        for boot_id in 0..end {
            let forwarded = proposing(boot_id).due(NOW, at(1, boot_id)).next().unwrap();
            assert!(!taken.may_contain(&forwarded));
            taken.insert(LogIndex(boot_id + 1), forwarded.id);
        }
        assert_eq!(taken.ids.len(), Taken::REMEMBERED);

        let resend = |it: &mut Proposals| it.due(NOW + RESEND_AFTER, at(1, end)).next().unwrap();
        for boot_id in 0..end {
            let mut origin = proposing(boot_id);
            let late_copy = origin.due(NOW, at(1, boot_id)).next().unwrap();
            assert!(taken.may_contain(&late_copy) && taken.may_contain(&resend(&mut origin)));
        }
        unheard.reached(at(1, end));
        assert!(!taken.may_contain(&resend(&mut unheard)));
    }
}
