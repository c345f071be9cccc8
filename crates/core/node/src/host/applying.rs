//! A batch's way out of a shard's log: its committed entry is applied, and its producer answered.
//!
//! Invariant (P1, P5): a batch is acknowledged, and becomes visible, in the one step that applies
//! its committed entry.

use weir_shard::{Applied, Shard, Verdict};
use weir_types::{PartitionId, Term};
use weir_wal::{Entry, EntryKind};

use super::Host;
use crate::Refusal;
use crate::context::Context;
use crate::interface::job::Work;
use crate::lead::Lead;
use crate::output::Committed;
use crate::produces::Asker;

impl Host {
    pub(super) fn apply_committed(&mut self, cx: &mut Context) {
        let log = self.log();
        for committed in cx.out.poll_replica(cx.now, log, self.incarnation, &mut self.replica) {
            match committed {
                Committed::Apply(entry) => self.apply(cx, &entry),
                Committed::Restore(checkpoint) => {
                    self.step_down(cx);
                    self.in_flight.lose_track(cx);
                    self.shard = Shard::restore(checkpoint.position.index, checkpoint.state)
                        .unwrap_or_else(|error| panic!("the checkpoint of {log} is {error}"));
                }
            }
        }
        // A peer had truncated its log there, so the range is sealed, though no brief says so yet.
        if let Some(range) =
            self.replica.take_checkpoint_wanted().and_then(|to| self.shard.range(to))
        {
            self.replica.truncate(range.to, range.after.bytes());
        }
        if self.lead.as_ref().is_some_and(|lead| self.replica.leading() != Some(lead.term)) {
            self.step_down(cx);
        }
    }

    fn apply(&mut self, cx: &mut Context, entry: &Entry) {
        let (log, position) = (self.log(), entry.position);
        assert!(position.index > self.shard.last_cut(), "an entry is applied once");
        if self.lead.as_ref().is_some_and(|lead| lead.term != position.term) {
            self.step_down(cx);
        }
        let mut askers = self.in_flight.committed(cx, position).into_iter();
        let is_own = askers.len() > 0;

        let topics = self.shard.topic_count();
        let applied = self.shard.apply(entry, |partition, batch, verdict| {
            if let Some(lead) = &mut self.lead {
                lead.tail.keep(partition, batch, verdict, position.term);
                cx.reads.wake_watchers(partition);
            }
            if is_own {
                let asker = askers.next().expect("an entry has one asker for each batch");
                answer(cx, self.lead.as_mut(), asker, partition, verdict);
            }
        });
        let applied =
            applied.unwrap_or_else(|e| panic!("entry {} of {log} is {e}", position.index));
        assert_eq!(askers.len(), 0, "an entry has one batch for each asker");
        // A deleted topic's name is held back until the catalog's leader hears of this.
        self.has_news |= self.lead.is_some() && self.shard.topic_count() < topics;

        self.keep_checkpoints(cx, &applied);
        let opens_a_term = entry.kind == EntryKind::Command && entry.data.is_empty();
        if let Some(lead) = &mut self.lead {
            lead.applied(cx.now, &self.shard, applied);
        } else if opens_a_term && self.replica.leading() == Some(position.term) {
            self.begin_lead(cx, position.term);
        }
    }

    /// On every replica, a cut's checkpoint is encoded, and replaces its range once that is sealed.
    pub(super) fn keep_checkpoints(&mut self, cx: &mut Context, applied: &Applied) {
        let log = self.log();
        match applied {
            Applied::Cut(to) => {
                let checkpoint = self.shard.range(*to).expect("it was just cut").after.clone();
                cx.out.start(Work::EncodeCheckpoint { log, checkpoint });
            }
            Applied::Sealed(range) => {
                self.replica.truncate(range.to, range.after.bytes());
                self.has_news |= self.lead.is_some() && self.unsealed_bytes() == 0;
            }
            Applied::Group(_) | Applied::Evicted | Applied::Nothing => {}
        }
    }

    /// Only now has this broker applied all that earlier leaders committed.
    fn begin_lead(&mut self, cx: &mut Context, term: Term) {
        tracing::info!(log = %self.log(), %term, "has applied its log, and serves clients");
        cx.out.meters.elections += 1;
        self.intake.forget_refusals();
        let lead = self.lead.insert(Lead::new(cx, self.id, self.incarnation, term, &self.shard));
        lead.coordination.follow_quota(&self.replica);
        self.has_news = true;
    }
}

/// Tells a producer what became of its batch. There is no `lead` if this broker has been deposed
/// since it proposed the batch.
#[inline]
fn answer(
    cx: &mut Context,
    lead: Option<&mut Lead>,
    asker: Asker,
    partition: PartitionId,
    verdict: Verdict,
) {
    match (verdict, lead) {
        (Verdict::Appended(at, _) | Verdict::Duplicate(at), _) => {
            cx.produces.settle(asker, Ok(at), cx.out)
        }
        // The ledger says this only of a partition that is moving.
        (Verdict::Refused(Refusal::NotLeader), Some(lead)) => {
            lead.mover.hold(cx.now, partition, asker)
        }
        (Verdict::Refused(refusal), _) => cx.produces.settle(asker, Err(refusal), cx.out),
    }
}
