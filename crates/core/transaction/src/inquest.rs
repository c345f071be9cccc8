//! Tells a part what has become of its transaction, from all that a disaster has left on every shard.
//!
//! Invariant: every part of a transaction hears the same. It was committed if any shard knows so, and is
//! aborted only once all have denied that. A denial stays true, since a shard that has learned of a
//! disaster takes no note from before it. And nobody forgets a commit while some part has yet to ask.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_group::Split;
use weir_types::TransactionRefusal::OnAnotherShard;
use weir_types::{Decision, LogEnd, Moment, ShardId};

use crate::{Marker, Note, Outbox, Participant, Proof, Routes, TransactionKey, Transactions};

/// A part that still waits has asked again long before.
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// A coordinator's, for one term and until the next disaster.
#[derive(Default)]
pub struct Inquests {
    open: BTreeMap<TransactionKey, Inquest>,
    forget_at: Option<Moment>,
}

struct Inquest {
    asked_at: Moment,
    parts: BTreeMap<ShardId, Vec<Participant>>,
    unanswered: BTreeSet<ShardId>,
}

impl Inquests {
    /// Call once a quorum has confirmed the leader since the inquiry came.
    pub fn inquire(
        &mut self,
        now: Moment,
        (from, key, participants): (ShardId, TransactionKey, Vec<Participant>),
        (state, split, ends): (&Transactions, &Split, &[LogEnd]),
        routes: &dyn Routes,
        out: &mut Outbox,
    ) {
        let id = match state.ids.find(&key.id, split) {
            Err(OnAnotherShard) => return,
            found => found.ok(),
        };
        if id.is_some_and(|it| it.fate_of(&key).is_none()) {
            out.notes.push((from, Note::Open(key)));
        } else if state.knows_commit(&key) {
            let (partitions, groups) = apart(participants);
            let mut proof = Proof { run_from: key.number, outputs: Default::default() };
            tell(from, &key, Some(proof.clone()), partitions, out);
            if id.is_some_and(|it| it.transactions().any(|it| it.key(&key.id) == key)) {
                // Its groups have their turn once its partitions have answered.
                return;
            }
            let outputs = id.and_then(|it| it.outputs_of(&key)).filter(|it| !it.are_lost(ends));
            proof.outputs = outputs.cloned().unwrap_or_default();
            tell(from, &key, outputs.map(|_| proof), groups, out);
        } else if ends.is_empty() || id.is_some_and(|it| it.has_track_of(key.instance.producer)) {
            tell(from, &key, None, participants, out);
        } else {
            if self.forget_at <= Some(now) {
                self.forget_at = Some(now + FORGET_AFTER);
                self.open.retain(|_, it| now - it.asked_at < FORGET_AFTER);
            }
            let inquest = self.open.entry(key.clone()).or_insert_with(|| Inquest {
                asked_at: now,
                parts: BTreeMap::new(),
                unanswered: routes.shards().into_iter().collect(),
            });
            inquest.asked_at = now;
            inquest.parts.insert(from, participants);
            out.notes.extend(inquest.unanswered.iter().map(|&it| (it, Note::Recall(key.clone()))));
        }
    }

    pub fn recalled(
        &mut self,
        from: ShardId,
        key: &TransactionKey,
        is_committed: bool,
        out: &mut Outbox,
    ) {
        let Some(inquest) = self.open.get_mut(key) else { return };
        inquest.unanswered.remove(&from);
        if is_committed || inquest.unanswered.is_empty() {
            let proof = Proof { run_from: key.number, outputs: Default::default() };
            for (shard, parts) in self.open.remove(key).expect("it was just found").parts {
                let (partitions, groups) = apart(parts);
                tell(shard, key, is_committed.then(|| proof.clone()), partitions, out);
                // Nobody knows any more where its records went, so they may be lost.
                tell(shard, key, None, groups, out);
            }
        }
    }
}

fn apart(participants: Vec<Participant>) -> (Vec<Participant>, Vec<Participant>) {
    participants.into_iter().partition(|it| it.partition().is_some())
}

/// They commit if there is a `proof`.
fn tell(
    to: ShardId,
    key: &TransactionKey,
    proof: Option<Proof>,
    participants: Vec<Participant>,
    out: &mut Outbox,
) {
    let decision = if proof.is_some() { Decision::Commit } else { Decision::Abort };
    if !participants.is_empty() {
        let marker = Marker { key: key.clone(), decision, participants, proof };
        out.notes.push((to, Note::Marker(marker)));
    }
}
