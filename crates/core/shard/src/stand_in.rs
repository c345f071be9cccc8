//! The checkpoint that a restore makes up for a shard whose own is lost.
//!
//! Invariant (I2): it knows only of batches that are restored. To take the retry of any other for a
//! duplicate would lose it for good.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_catalog::ShardAssignment;
use weir_group::Groups;
use weir_transaction::{MovedParts, Part, TransactionKey, Transactions};
use weir_types::format::{self, Undecodable};
use weir_types::{BatchView, CatalogVersion, LeaderEpoch, Offset, PartitionId};

use crate::Shard;
use crate::ledger::Ledger;
use crate::ledger::partition::Partition;
use crate::producers::producer::Content;

/// The records may have those of millions.
const MOST_ROWS: usize = 500_000;

pub struct StandIn {
    ledger: Ledger,
    known: BTreeMap<PartitionId, Known>,
}

/// How much of a partition its producers' rows account for.
#[derive(Default)]
struct Known {
    end: Offset,
    /// Of the last batch that was recalled.
    epoch: Option<LeaderEpoch>,
}

/// A ledger with what of the donor's still holds. The restore finds out which parts are open.
fn take_what_lasts(donor: &mut Ledger) -> Ledger {
    let Ledger {
        // The assignment is held against these lists, to set offsets aside or bring them back.
        groups,
        topics,
        deleted_topics,
        clock,
        transactions,
        // Only their producers are taken, by the caller.
        partitions: _,
        // The assignment brings these.
        adopted: _,
        writable: _,
        is_too_old: _,
        is_assigned: _,
        is_at_version_7: _,
        is_at_version_8: _,
        outgoing_moves: _,
        last_undeletion: _,
        unarchived: _,
        unarchived_arrivals: _,
        // These follow from the partitions.
        census: _,
        sweep: _,
        arriving: _,
        // These hold only at the donor's place in its log.
        dated_cuts: _,
        odd_millis: _,
        allowance: _,
        log_digest: _,
    } = donor;
    let mut ledger = Ledger {
        groups: std::mem::take(groups),
        topics: std::mem::take(topics),
        deleted_topics: std::mem::take(deleted_topics),
        clock: *clock,
        ..Ledger::default()
    };
    let Transactions { ids, parts: _, fallbacks, readers: _ } = std::mem::take(transactions);
    (ledger.transactions.ids, ledger.transactions.fallbacks) = (ids, fallbacks);
    ledger
}

impl StandIn {
    /// The catalog knows where each partition ends, and `donor`, which is another checkpoint of the
    /// shard, has its groups. Its producers are taken too, but only with the batches that are
    /// restored: no offset is used twice, so those are the very same.
    pub fn new(
        mut assignment: ShardAssignment,
        sealed_end: impl Fn(PartitionId) -> Offset,
        is_in_a_hole: impl Fn(PartitionId, Offset) -> bool,
        donor: Option<&[u8]>,
    ) -> Result<Self, Undecodable> {
        let mut donor: Ledger = donor.map(format::decode).transpose()?.unwrap_or_default();
        let mut ledger = take_what_lasts(&mut donor);
        for partition in &mut assignment.partitions {
            partition.floor = partition.floor.max(sealed_end(partition.id));
        }
        ledger.adopt(assignment);
        for Partition { producers, open, .. } in ledger.partitions.values_mut() {
            producers.keep_batches(|_| true, open.end, ledger.clock.now, &mut ledger.census);
        }
        let mut known =
            BTreeMap::from_iter(ledger.partitions.keys().map(|&id| (id, Known::default())));
        for (id, mut donated) in donor.partitions.iter().map(|(&id, it)| (id, it.clone())) {
            // One that has left and come back since has brought newer producers along.
            if let Some(own) = ledger.partitions.get_mut(&id)
                && own.placement_epoch.moves == donated.placement_epoch.moves
            {
                let end = sealed_end(id);
                let is_kept = |base| base < end && !is_in_a_hole(id, base);
                let kept_end = end.min(donated.open.end);

                let (producers, census) = (&mut donated.producers, &mut ledger.census);
                producers.table.rows().for_each(|row| census.add(row));
                producers.keep_batches(is_kept, kept_end, ledger.clock.now, census);
                own.producers = donated.producers;
                known.insert(id, Known { end: donated.open.end, epoch: None });
            }
        }
        // Its first leader proposes an assignment, as after any restore.
        (ledger.adopted, ledger.writable) = (CatalogVersion(0), false);
        Ok(Self { ledger, known })
    }

    /// Each partition, with the offset from which it knows of no batch.
    pub fn unknown_from(&self) -> impl Iterator<Item = (PartitionId, Offset)> {
        self.known.iter().map(|(&id, known)| (id, known.end))
    }

    /// Learns from a batch that is restored. A partition's come in order, but some may be left out.
    pub fn recall(&mut self, id: PartitionId, batch: BatchView) {
        let known = self.known.get_mut(&id).expect("it is one of the shard's partitions");
        let Ledger { partitions, census, clock, is_at_version_7, .. } = &mut self.ledger;
        let partition = partitions.get_mut(&id).expect("likewise");
        let (base, epoch) = (batch.base_offset(), Some(batch.leader_epoch()));
        if base < known.end {
            return;
        } else if base > known.end {
            // Otherwise a producer that wrote in between would seem to have skipped a batch.
            partition.producers.records_lost(base, clock.now);
        } else if epoch != known.epoch {
            partition.producers.leader_changed(base, clock.now);
        }
        (known.end, known.epoch) = (batch.end_offset(), epoch);
        let Some(sequence) = batch.sequence().filter(|_| !batch.is_marker()) else { return };
        // With no fingerprint, any records under its sequence would pass for its retry.
        let fingerprint @ Some(_) = batch.fingerprint() else { return };
        let content = Content::new(batch.record_count(), fingerprint, batch.append_time());
        partition.producers.recall(sequence, content, base, *clock, census, *is_at_version_7);
    }

    /// Just these `parts` were open at the partition's restored end, whatever the donor has seen.
    pub fn reopen(&mut self, id: PartitionId, parts: &[Part]) {
        if self.known.contains_key(&id) {
            self.ledger.transactions.parts.arrive(id, MovedParts(parts.to_vec()));
        }
    }

    /// Any shard's part in that transaction then hears that it was committed.
    pub fn recall_commit(&mut self, key: &TransactionKey) {
        self.ledger.transactions.recall_commit(key);
    }

    /// It should now learn only of batches that are within their retry window.
    pub fn is_crowded(&self) -> bool {
        self.ledger.census.rows() >= MOST_ROWS
    }

    pub fn groups_mut(&mut self) -> &mut Groups {
        &mut self.ledger.groups
    }

    pub fn encode(mut self) -> Bytes {
        // The hole that a resumption makes then leaves the producers known only for their retries.
        self.ledger.leader_changed();
        format::encode(&self.ledger)
    }
}

impl Shard {
    /// The `checkpoint`, such that its restore takes each group back at least to these offsets, or to the log start.
    pub fn with_fallbacks(
        checkpoint: &[u8],
        offsets: &BTreeMap<(String, PartitionId), Option<Offset>>,
    ) -> Result<Bytes, Undecodable> {
        let mut ledger: Ledger = format::decode(checkpoint)?;
        for ((group, partition), &to) in offsets {
            ledger.transactions.recall_fallback(group, *partition, to);
        }
        Ok(format::encode(&ledger))
    }
}
