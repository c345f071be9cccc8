//! One round of asking for a good copy of one damaged part, a replica at a time, and what follows if
//! none has it.
//!
//! The replica asks itself first. The entries may still be in its memory, or a read that failed may
//! succeed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_types::{BrokerId, Moment};

use crate::message::{NoCopy, Rpc, WantedCopy};
use crate::raft_core::RaftCore;
use crate::{DamagedPart, Trouble};

pub(super) struct RepairSearch {
    pub wanted: WantedCopy,
    to_ask: VecDeque<BrokerId>,
    /// Who was asked last, and until when its answer is waited for.
    awaited: Option<(BrokerId, Moment)>,
    /// `None` for one that has said nothing.
    answers: BTreeMap<BrokerId, Option<NoCopy>>,
}

impl RepairSearch {
    pub fn new(
        raft: &RaftCore,
        wanted: WantedCopy,
        likely: Option<BrokerId>,
        others: &BTreeSet<BrokerId>,
    ) -> Self {
        let members = raft.store().membership();
        let first = [Some(raft.config.me), likely, raft.raft_rs.leader()].into_iter().flatten();
        // One that has been removed since may have the only good copy.
        let voters_then = &raft.store().membership_at(wanted.start().index).voters;
        let voters = members.voters.iter().chain(voters_then).chain(others);
        let rest = voters.chain(&members.learners).copied();
        let mut seen = BTreeSet::new();
        let to_ask = first.chain(rest).filter(|&broker| seen.insert(broker)).collect();
        Self { wanted, to_ask, awaited: None, answers: BTreeMap::new() }
    }

    /// Returns when to look again.
    pub fn ask_if_due(&mut self, raft: &mut RaftCore) -> Moment {
        if !self.is_waiting(raft.now)
            && let Some(next) = self.to_ask.pop_front()
        {
            self.awaited = Some((next, raft.now + raft.config.timing.election_min));
            self.answers.insert(next, None);
            raft.send_or_keep(next, Rpc::RepairRequest(self.wanted));
        }
        self.awaited.map_or(raft.now, |(_, until)| until)
    }

    pub fn on_repair_refused(&mut self, from: BrokerId, why: NoCopy) {
        self.answers.entry(from).and_modify(|answer| *answer = Some(why));
        self.awaited.take_if(|(awaited, _)| *awaited == from);
    }

    pub fn awaits(&self, peer: BrokerId) -> bool {
        self.awaited.is_some_and(|(awaited, _)| awaited == peer)
    }

    pub fn is_over(&self, now: Moment) -> bool {
        self.to_ask.is_empty() && !self.is_waiting(now)
    }

    fn is_waiting(&self, now: Moment) -> bool {
        self.awaited.is_some_and(|(_, until)| now < until)
    }

    /// Whoever helps to commit an entry keeps it, so one that most voters lack was not committed.
    ///
    /// Half of them are not enough. The other half may have committed it as a majority of the next
    /// membership, which only the leader need have known of.
    pub fn shows_it_uncommitted(&self, raft: &RaftCore) -> bool {
        let WantedCopy::Entries { first, .. } = self.wanted else { return false };
        let store = raft.store();
        let voters = &store.membership_at(first.index).voters;
        let lacks_it = |voter: &&_| self.answers.get(voter) == Some(&Some(NoCopy::NotInLog));
        let lacking = voters.iter().filter(lacks_it).count();
        // Of two, that leader would have been this replica.
        let is_other_of_two = (voters.len(), lacking) == (2, 1)
            && voters.contains(&raft.config.me)
            && store.pending_membership().is_none_or(|at| at <= first.index);
        first.index > store.settled_through() && (lacking > voters.len() / 2 || is_other_of_two)
    }

    /// Unless it `has_waited`, a peer that is damaged too may be about to be repaired.
    pub fn trouble(&self, raft: &RaftCore, has_waited: bool) -> Trouble {
        let store = raft.store();
        let silent = self.answers.iter().filter(|(_, answer)| answer.is_none());
        // A voter that was removed may never answer, and has most likely dropped its log.
        let (then, now) = (store.membership_at(self.wanted.start().index), store.membership());
        let is_removed = |broker| then.voters.contains(&broker) && !now.includes(broker);
        let silent = Vec::from_iter(silent.map(|(&it, _)| it).filter(|&it| !is_removed(it)));
        let mut part = DamagedPart::from(self.wanted);
        if !silent.is_empty() || !has_waited || self.shows_it_uncommitted(raft) {
            return Trouble::Damaged { part, silent };
        }
        let mut end = store.base();
        if let DamagedPart::Entries { last, .. } = &mut part {
            // Where another replica's damage ends, there is a good copy again.
            for answer in self.answers.values() {
                if let Some(NoCopy::DamagedThrough(theirs)) = answer {
                    *last = (*last).min(*theirs);
                }
            }
            end = *last;
        }
        Trouble::NoGoodCopy { part, entries_after: store.last.index.0.saturating_sub(end.0) }
    }
}
