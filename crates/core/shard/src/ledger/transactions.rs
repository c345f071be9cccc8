//! How the ledger takes transactions' records, markers and changes.
//!
//! Invariant: a transactional batch is appended only into its transaction's part, and a marker only if
//! it ends a part that has records. So each transaction's records in a partition have exactly one marker.

use bytes::Bytes;
use weir_catalog::MoveRole;
use weir_transaction::{Changes, MovedParts, Outcome, Participant, Partitions};
use weir_types::{
    Decision, Fingerprint, Header, MarkerTag, PartitionId, ProducerEpoch, ProducerId, TopicId,
    TransactionRefusal, format,
};

use super::{Guess, Ledger};
use crate::packing::Row;
use crate::{AppendOutcome, Appended, Disaster, MoveStage, Refusal};

/// The leader lets no batch through whose part is not on its way, so a retry will find out more.
const NO_PART: AppendOutcome =
    AppendOutcome::Refused(Refusal::Transaction(TransactionRefusal::Unavailable));

impl Ledger {
    #[inline(never)]
    pub(super) fn append_in_transaction(&mut self, row: &Row, guess: Guess) -> AppendOutcome {
        let &Row { partition: id, header: ref batch, fingerprint, .. } = row;
        let Some(sequence) = batch.sequence() else { return NO_PART };
        let instance = ProducerEpoch { producer: sequence.producer, epoch: sequence.epoch };
        if batch.is_marker() {
            let tag = fingerprint.map(MarkerTag).filter(|_| batch.record_count == 1);
            return tag
                .map_or(NO_PART, |tag| self.append_marker(id, batch, instance.producer, tag));
        }
        // One that is not here, or is leaving, has a better refusal.
        if self.partitions.contains_key(&id)
            && !self.outgoing_moves.is_frozen(id)
            && !self.transactions.parts.takes(&Participant::Partition(id), instance)
        {
            return NO_PART;
        }
        let is_doubted_in_vain = self.is_at_version_7
            && fingerprint.and_then(Fingerprint::reuse).is_some()
            && self.partitions.get(&id).is_some_and(|partition| {
                let part =
                    self.transactions.parts.get(&Participant::Partition(id), instance.producer);
                let is_the_first = part.is_some_and(|it| it.first.is_none());
                partition.producers.is_doubted_in_vain(
                    (sequence, row.via),
                    is_the_first,
                    self.clock,
                )
            });
        let outcome = self.append_records(row, guess);
        if let AppendOutcome::Appended(at, _) = outcome {
            self.transactions.parts.wrote(id, instance.producer, at.base);
            if is_doubted_in_vain {
                let producers = &mut self.partitions.get_mut(&id).expect("it took it").producers;
                producers.lift_doubt(instance.producer, self.clock, &mut self.census);
            }
        }
        outcome
    }

    /// A deleted topic takes them too, since it may be brought back.
    pub fn takes_markers(&self, id: PartitionId) -> bool {
        // The leader decides whether a log that takes no records takes markers.
        let is_open = !self.outgoing_moves.is_frozen(id) && self.allowance.covers_a_marker();
        // A producer's row may be among the chunks that are awaited.
        is_open && self.partitions.get(&id).is_some_and(|it| it.producers.awaited_chunks == 0)
    }

    fn append_marker(
        &mut self,
        id: PartitionId,
        batch: &Header,
        producer: ProducerId,
        tag: MarkerTag,
    ) -> AppendOutcome {
        if !self.takes_markers(id) {
            return NO_PART;
        }
        let partition = self.partitions.get_mut(&id).expect("it takes markers");
        let (start, base) = (partition.start, partition.open.end);
        let Some(first) = self.transactions.mark(id, producer, tag, base) else { return NO_PART };
        if tag.decision() == Decision::Abort {
            partition.producers.aborted(producer, first, self.clock, &mut self.census);
        }
        partition.open.end = base.next();
        partition.open.newest = partition.open.newest.max(batch.max_timestamp);
        partition.bytes_taken += batch.size() as u64;
        self.allowance.take(1);
        let appended = Appended { base, start, earlier_by: 0 };
        AppendOutcome::Appended(appended, partition.placement_epoch.shift)
    }

    /// Returns the outcomes of the coordinator's changes among them.
    pub fn change_transactions(
        &mut self,
        Changes { now, limit, losses, changes }: &Changes,
    ) -> Vec<Outcome> {
        let (mut transactions, mut groups) =
            (std::mem::take(&mut self.transactions), std::mem::take(&mut self.groups));
        transactions.ids.abort_all_after(*losses);
        let apply = |change| transactions.apply(change, (*now, *limit), &mut groups, self);
        let outcomes = changes.iter().filter_map(apply).collect();
        (self.transactions, self.groups) = (transactions, groups);
        outcomes
    }

    pub fn start_transactions_again(&mut self, Disaster { is_a_restore, ends }: &Disaster) {
        let (mut transactions, mut groups) =
            (std::mem::take(&mut self.transactions), std::mem::take(&mut self.groups));
        transactions.start_again(ends, *is_a_restore, &mut groups);
        if !ends.is_empty() {
            if !self.is_at_version_7 {
                groups.hold_all_trims();
            }
            transactions.keep_places(&mut groups, self);
            if self.is_at_version_8 {
                groups.note_all_taken_back();
            }
        }
        (self.transactions, self.groups) = (transactions, groups);
    }

    /// The last chunk of a partition that leaves, with its parts behind it.
    pub(super) fn with_parts(&self, id: PartitionId, last_chunk: Bytes) -> Bytes {
        [last_chunk, format::encode(&self.transactions.parts.depart(id))].concat().into()
    }
}

/// The parts that a partition brings along.
pub(super) fn moved_parts(role: Option<&MoveRole>) -> MovedParts {
    match role {
        Some(MoveRole::Arriving(handed_over)) => format::decode(handed_over).unwrap_or_default(),
        Some(MoveRole::Leaving(_)) | None => MovedParts::default(),
    }
}

impl Partitions for Ledger {
    /// One that is frozen counts. Its parts are handed over only once its move's stage is final.
    fn is_here(&self, partition: PartitionId) -> bool {
        self.partitions.contains_key(&partition)
            && !matches!(self.outgoing_moves.get(partition), Some((_, MoveStage::Final)))
    }

    /// A commit can be ahead of the assignments.
    fn may_exist(&self, PartitionId { topic, .. }: PartitionId) -> bool {
        Some(&topic) > self.topics.last().max(self.deleted_topics.last())
            || self.topics.binary_search(&topic).is_ok()
            || self.is_deleted(topic)
    }

    fn is_deleted(&self, topic: TopicId) -> bool {
        Ledger::is_deleted(self, topic)
    }

    fn is_at_version_7(&self) -> bool {
        self.is_at_version_7
    }

    fn is_at_version_8(&self) -> bool {
        self.is_at_version_8
    }

    fn is_assigned(&self) -> bool {
        self.is_assigned
    }
}
