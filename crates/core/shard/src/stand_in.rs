//! The checkpoint that a restore makes up for a shard whose own is lost.
//!
//! Invariant (I2): it knows only of batches that are restored. To take the retry of any other for a
//! duplicate would lose it for good.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_catalog::ShardAssignment;
use weir_group::Groups;
use weir_types::format::{self, Undecodable};
use weir_types::{BatchView, CatalogVersion, LeaderEpoch, Offset, PartitionId};

use crate::ledger::Ledger;
use crate::ledger::producers::producer::Content;

/// As many as a shard keeps by default (I5). The records may have those of millions.
const MOST_ROWS: usize = 500_000;
const BATCHES_BETWEEN_EVICTIONS: usize = 1 << 16;

pub struct StandIn {
    ledger: Ledger,
    known: BTreeMap<PartitionId, Known>,
    /// Of each kind. It is more than `MOST_ROWS` if the donor has more.
    most_rows: usize,
    recalled: usize,
}

/// How much of a partition its producers' rows account for.
#[derive(Default)]
struct Known {
    end: Offset,
    /// Of the last batch that was recalled.
    epoch: Option<LeaderEpoch>,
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
        let Ledger { groups, topics, uptime, partitions, .. } =
            donor.map(format::decode).transpose()?.unwrap_or_default();
        let mut ledger = Ledger { groups, topics, uptime, ..Ledger::default() };
        for partition in &mut assignment.partitions {
            partition.floor = partition.floor.max(sealed_end(partition.id));
        }
        ledger.adopt(assignment);
        let mut known =
            BTreeMap::from_iter(ledger.partitions.keys().map(|&id| (id, Known::default())));
        for (id, mut donated) in partitions {
            // One that has left and come back since has brought newer producers along.
            if let Some(own) = ledger.partitions.get_mut(&id)
                && own.placement_epoch.moves == donated.placement_epoch.moves
            {
                let end = sealed_end(id);
                let is_kept = |base| base < end && !is_in_a_hole(id, base);
                // A producer whose last batch is taken back would seem to have skipped that one.
                if !donated.producers.known.values().all(|it| is_kept(it.base)) {
                    donated.producers.records_lost(end.min(donated.open.end));
                }
                donated.producers.keep_batches(is_kept);
                own.producers = donated.producers;
                known.insert(id, Known { end: donated.open.end, epoch: None });
            }
        }
        // Its first leader proposes an assignment, as after any restore.
        (ledger.adopted, ledger.writable) = (CatalogVersion(0), false);
        ledger.count_producers();
        let rows = ledger.producer_rows;
        let most_rows = MOST_ROWS.max(rows.known).max(rows.temporary);
        Ok(Self { ledger, known, most_rows, recalled: 0 })
    }

    /// Each partition, with the offset from which it knows of no batch.
    pub fn unknown_from(&self) -> impl Iterator<Item = (PartitionId, Offset)> {
        self.known.iter().map(|(&id, known)| (id, known.end))
    }

    /// Learns from a batch that is restored. A partition's come in order, but some may be left out.
    pub fn recall(&mut self, id: PartitionId, batch: BatchView) {
        let known = self.known.get_mut(&id).expect("it is one of the shard's partitions");
        let producers = &mut self.ledger.partitions.get_mut(&id).expect("likewise").producers;
        let (base, epoch) = (batch.base_offset(), Some(batch.leader_epoch()));
        if base < known.end {
            return;
        } else if base > known.end {
            // Otherwise a producer that wrote in between would seem to have skipped a batch.
            producers.records_lost(base);
        } else if epoch != known.epoch {
            producers.leader_changed(base);
        }
        *known = Known { end: batch.end_offset(), epoch };
        let Some(sequence) = batch.sequence() else { return };
        // With no fingerprint, any records under its sequence would pass for its retry.
        let fingerprint @ Some(_) = batch.fingerprint() else { return };
        let content = Content::new(batch.record_count(), fingerprint, batch.append_time());
        producers.recall(sequence, content, base, self.ledger.uptime);
        self.recalled += 1;
        if self.recalled.is_multiple_of(BATCHES_BETWEEN_EVICTIONS) {
            self.evict();
        }
    }

    /// As a leader would: the fullest partitions forget those that wrote longest ago.
    fn evict(&mut self) {
        while let plan = self.ledger.plan_eviction(self.most_rows)
            && !plan.is_empty()
        {
            for (id, most) in plan {
                let partition = self.ledger.partitions.get_mut(&id).expect("it has rows");
                partition.producers.keep_only(most);
            }
        }
    }

    pub fn groups_mut(&mut self) -> &mut Groups {
        &mut self.ledger.groups
    }

    pub fn encode(mut self) -> Bytes {
        self.evict();
        // The hole that a resumption makes then leaves the producers known only for their retries.
        self.ledger.leader_changed();
        format::encode(&self.ledger)
    }
}
