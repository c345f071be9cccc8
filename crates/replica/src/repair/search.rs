//! One round of asking for a good copy of one damaged part, a replica at a time, and what follows if
//! none has it.
//!
//! The replica asks itself first. The entries may still be in its memory, or a read that failed may
//! succeed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_records::{BrokerId, Moment};

use crate::local::{Local, Store};
use crate::message::{Body, NoCopy, Wanted};
use crate::{DamagedPart, Trouble};

pub(super) struct Search {
    pub wanted: Wanted,
    to_ask: VecDeque<BrokerId>,
    /// Who was asked last, and until when its answer is waited for.
    awaited: Option<(BrokerId, Moment)>,
    /// `None` for one that has said nothing.
    answers: BTreeMap<BrokerId, Option<NoCopy>>,
}

impl Search {
    pub fn new(
        local: &Local,
        wanted: Wanted,
        likely: Option<BrokerId>,
        others: &BTreeSet<BrokerId>,
    ) -> Self {
        let members = local.store().membership();
        let first = [Some(local.config.me), likely, local.library.leader()].into_iter().flatten();
        let rest = members.voters.iter().chain(others).chain(&members.learners).copied();
        let mut seen = BTreeSet::new();
        let to_ask = first.chain(rest).filter(|&broker| seen.insert(broker)).collect();
        Self { wanted, to_ask, awaited: None, answers: BTreeMap::new() }
    }

    /// Returns when to look again.
    pub fn ask_if_due(&mut self, local: &mut Local) -> Moment {
        if !self.is_waiting(local.now)
            && let Some(next) = self.to_ask.pop_front()
        {
            self.awaited = Some((next, local.now + local.config.timing.election_min));
            self.answers.insert(next, None);
            local.send_or_keep(next, Body::WantCopy(self.wanted));
        }
        self.awaited.map_or(local.now, |(_, until)| until)
    }

    pub fn on_no_copy(&mut self, from: BrokerId, why: NoCopy) {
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

    /// So many voters never had the entry that no majority can have had it. A voter that has lost
    /// writes cannot say that.
    pub fn shows_it_uncommitted(&self, store: &Store) -> bool {
        let Wanted::Entries { first, .. } = self.wanted else { return false };
        let voters = &store.membership_at(first.index).voters;
        let may_have_had = |voter: &&_| self.answers.get(voter) != Some(&Some(NoCopy::NeverHeld));
        first.index > store.commit && voters.iter().filter(may_have_had).count() <= voters.len() / 2
    }

    /// Unless it `has_waited`, a peer that is damaged too may be about to be repaired.
    pub fn trouble(&self, store: &Store, has_waited: bool) -> Trouble {
        let silent = self.answers.iter().filter(|(_, answer)| answer.is_none());
        let silent: Vec<_> = silent.map(|(&broker, _)| broker).collect();
        let mut part = DamagedPart::from(self.wanted);
        let is_overwritten = self.answers.values().any(|it| *it == Some(NoCopy::Overwritten));
        if !silent.is_empty() || !has_waited || is_overwritten || self.shows_it_uncommitted(store) {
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
