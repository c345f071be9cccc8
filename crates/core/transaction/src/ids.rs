//! The transactional ids that one shard coordinates. A part of its ledger.
//!
//! Invariants: this is a pure function of the changes applied (I1). An id that is not here is refused
//! everything but a fresh start, so to forget one fences its producers too.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use weir_group::{Shares, Split};
use weir_types::TransactionRefusal::{Full, OnAnotherShard, UnknownProducer};
use weir_types::{Decision, LogEnd, Timestamp, TransactionProtocol, TransactionRefusal};

use crate::id_state::IdState;
use crate::{Change, Description, Init, Outcome, limits};

/// A clone shares every id with the original until one of them changes it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransactionalIds {
    ids: immutable_chunkmap::map::Map<Arc<str>, Arc<IdState>, 32>,
    /// What each user's ids weigh.
    weights: Shares,
    /// How much of that their transactions are.
    busy: Shares,
    /// The highest that an entry has had.
    pub(crate) losses: u64,
    /// How many of the catalog's ends of logs have had their effect.
    pub(crate) ends_seen: usize,
}

impl TransactionalIds {
    /// `change` must be a coordinator's.
    pub fn apply(
        &mut self,
        change: &Change,
        now: Timestamp,
        limit: usize,
        split: &Split,
        is_assigned: bool,
        notes_aborts: bool,
    ) -> Outcome {
        let id = change.id().expect("it is a coordinator's change");
        if let Change::Init(init) = change {
            self.admit(init, limit, split)?;
            if self.get(id).is_none() {
                let state = IdState { used: now, ..IdState::new(init) };
                let outcome = (state.instance, state.number);
                self.insert(id.clone(), state);
                return Ok(outcome);
            }
        }
        let user = &self.find(id, split)?.user;
        // The limit falls when shards are added, while idle ids stay for a week.
        let kept = if is_assigned { self.busy.room(user, limit / 2) } else { 0 };
        let room = self.weights.room(user, limit).max(kept);
        let outcome = self.edit(id, |state| {
            match change {
                Change::Init(init) => state.init(init, is_assigned)?,
                Change::Add(from, all) => state.add((id, from.instance), all, now, room)?,
                Change::Doom(from, all) => {
                    match from.protocol {
                        TransactionProtocol::Classic => _ = state.verify(from.instance, all)?,
                        TransactionProtocol::EpochForEach => {
                            state.add((id, from.instance), all, now, room)?
                        }
                    }
                    state.doom()
                }
                Change::End { transactor: from, decision, fresh } => {
                    state.end((from.instance, from.protocol), *decision, *fresh)?;
                    if notes_aborts
                        && *decision == Decision::Abort
                        && state.instance == from.instance
                    {
                        state.last_abort = Some((from.instance, state.number));
                    }
                }
                Change::Abort { number, .. } if *number == state.number => state.time_out(),
                Change::Complete { number, proof, .. } => {
                    for (_, it) in state.ending.extract_if(.., |it| it.1.number == *number) {
                        if let Some(proof) = proof {
                            let outputs = proof.outputs.clone();
                            state.last_outputs = Some((it.instance.producer, *number, outputs));
                        }
                    }
                }
                _ => return Ok((state.instance, state.number)),
            }
            state.used = state.used.max(now);
            Ok((state.instance, state.number))
        });
        if let Change::Expire { used, .. } = change
            && self.get(id).is_some_and(|it| it.used == *used && it.transactions().count() == 0)
        {
            self.remove(id);
        }
        outcome
    }

    /// The log goes on from an earlier point than it had reached. Aborts what is open, and fences every producer.
    pub fn lose_track(&mut self) {
        self.edit_all(IdState::lose_track);
    }

    /// Before [`Self::lose_track`]. They may have been committed in the end that is lost, so their parts must inquire.
    pub(crate) fn forget_what_is_open(&mut self) {
        self.edit_all(|it| it.open = None);
    }

    /// False if none of these `ends` is news.
    pub(crate) fn outlive(&mut self, ends: &[LogEnd]) -> bool {
        let shards = BTreeSet::from_iter(ends.iter().skip(self.ends_seen).map(|it| it.shard));
        if !shards.is_empty() {
            self.ends_seen = ends.len();
            self.edit_all(|it| it.outlive(&shards));
        }
        !shards.is_empty()
    }

    fn edit_all(&mut self, edit: impl Fn(&mut IdState)) {
        for id in Vec::from_iter(self.after(None).map(|(id, _)| id.clone())) {
            self.edit(&id, &edit);
        }
    }

    /// Call before each entry's changes. A shard that has lost records may have had those of any open transaction.
    pub fn abort_all_after(&mut self, losses: u64) {
        if losses > self.losses {
            self.losses = losses;
            let open =
                self.after(None).filter(|(_, it)| it.open.is_some()).map(|(id, _)| id.clone());
            Vec::from_iter(open).iter().for_each(|id| self.edit(id, IdState::time_out));
        }
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.after(None).map(|(id, _)| &**id)
    }

    pub fn count(&self) -> usize {
        self.ids.len()
    }

    pub fn weight(&self) -> usize {
        self.weights.total()
    }

    /// The user who is nearest to being refused new ids, and how near, in percent.
    pub fn fullest_user(&self, limit: usize) -> Option<(&str, usize)> {
        let users = self.weights.users().map(|user| (user, self.percent_used(user, limit)));
        users.max_by_key(|&(_, percent)| percent)
    }

    pub fn describe(&self, id: &Arc<str>) -> Option<Description> {
        Some(self.get(id)?.describe(id, true))
    }

    pub fn list(&self, after: Option<&str>) -> Vec<Description> {
        let page = self.after(after).take(limits::LISTED_AT_ONCE);
        page.map(|(id, state)| state.describe(id, false)).collect()
    }

    pub(crate) fn get(&self, id: &str) -> Option<&IdState> {
        self.ids.get(id).map(|state| &**state)
    }

    /// Above all, it must not disown an id that another shard has.
    pub(crate) fn find(&self, id: &str, split: &Split) -> Result<&IdState, TransactionRefusal> {
        self.get(id).ok_or(if split.holds(id) { UnknownProducer } else { OnAnotherShard })
    }

    /// In order.
    pub(crate) fn after<'a>(
        &'a self,
        id: Option<&'a str>,
    ) -> impl Iterator<Item = (&'a Arc<str>, &'a IdState)> {
        let from = id.map_or(Bound::Unbounded, Bound::Excluded);
        self.ids.range::<str, _>((from, Bound::Unbounded)).map(|(id, state)| (id, &**state))
    }

    pub(crate) fn insert(&mut self, id: Arc<str>, state: IdState) {
        self.weights.replace(&state.user, 0, state.weight(&id));
        self.busy.replace(&state.user, 0, state.weight_of_transactions(&id));
        assert!(self.ids.insert_cow(id, Arc::new(state)).is_none(), "an id is inserted once");
    }

    fn remove(&mut self, id: &str) {
        let state = self.ids.remove_cow(id).expect("it was just found");
        self.weights.replace(&state.user, state.weight(id), 0);
    }

    fn admit(&self, init: &Init, limit: usize, split: &Split) -> Result<(), TransactionRefusal> {
        match self.get(&init.id) {
            _ if !split.holds(&init.id) => Err(OnAnotherShard),
            Some(state) if state.user == init.user => Ok(()),
            _ if self.percent_used(&init.user, limit) >= 100 => Err(Full),
            _ => Ok(()),
        }
    }

    /// Half of a user's share is kept for transactions, so that a flood of new ids does not stop the old ones.
    fn percent_used(&self, user: &str, limit: usize) -> usize {
        let for_new_ids = self.weights.share(user, limit) / 2;
        (self.weights.held(user) * 100).checked_div(for_new_ids).unwrap_or(100)
    }

    fn edit<T>(&mut self, id: &str, edit: impl FnOnce(&mut IdState) -> T) -> T {
        let state = Arc::make_mut(self.ids.get_mut_cow(id).expect("it was just found"));
        let (user, weight) = (state.user.clone(), state.weight(id));
        let busy = state.weight_of_transactions(id);
        let result = edit(state);
        for (shares, old, new) in [
            (&mut self.weights, weight, state.weight(id)),
            (&mut self.busy, busy, state.weight_of_transactions(id)),
        ] {
            if user == state.user {
                shares.replace(&user, old, new);
            } else {
                shares.replace(&user, old, 0);
                shares.replace(&state.user, 0, new);
            }
        }
        result
    }
}
