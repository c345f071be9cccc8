//! What readers and a leader ask a shard about its transactions. `ledger/transactions.rs` applies them.

use std::ops::Range;

use bytes::Bytes;
use weir_transaction::{DescribedProducer, Participant, Parts, Transactions, limits};
use weir_types::{Aborted, Batch, LogIndex, Offset, PartitionId, ProducerEpoch};

use crate::Shard;
use crate::packing::Packer;

/// An entry of these markers. They need no room in the proposal queue, and no row in the producers' table.
pub fn pack_markers(markers: &[(PartitionId, Batch)]) -> Bytes {
    let mut packer = Packer::with_fingerprints(markers.len() * 64, false);
    markers.iter().for_each(|(partition, marker)| packer.push(*partition, marker));
    packer.finish().into()
}

impl Shard {
    pub fn takes_markers(&self, id: PartitionId) -> bool {
        self.ledger.takes_markers(id)
    }

    pub fn transactions(&self) -> &Transactions {
        &self.ledger.transactions
    }

    /// Where the partition's oldest open transaction begins.
    #[inline]
    pub fn open_from(&self, partition: PartitionId) -> Option<Offset> {
        self.transactions().parts.open_from(partition)
    }

    /// False if no record from `offset` on is aborted. It holds only for records that this replica has in memory.
    #[inline]
    pub fn may_have_aborts_from(&self, partition: PartitionId, offset: Offset) -> bool {
        let open = self.transactions().parts.aborted_in_open_range(partition).last();
        open.map(|it| &it.marker).or_else(|| self.last_aborts.get(&partition)) >= Some(&offset)
    }

    /// Those that touch these offsets, and whose markers are not sealed.
    pub fn unsealed_aborts(&self, partition: PartitionId, offsets: &Range<Offset>) -> Vec<Aborted> {
        let closed = self.backlog.aborts_near(partition, offsets);
        let open = self.transactions().parts.aborted_in_open_range(partition);
        let lists = closed.chain([open]);
        let later =
            lists.flat_map(|all| &all[all.partition_point(|it| it.marker < offsets.start)..]);
        later.filter(|it| it.touches(offsets)).copied().collect()
    }

    /// No transaction has a record in a later entry.
    pub fn last_transactional_write(&self) -> LogIndex {
        self.last_transactional_write
    }

    /// Once it is sealed through this index, the bucket has all that it holds now.
    pub fn seal_goal(&self) -> LogIndex {
        if self.is_dirty() { self.last_cut().next() } else { self.last_cut() }
    }

    /// `None` if another shard may have the partition.
    pub fn describe_producers(&self, id: PartitionId) -> Option<Vec<DescribedProducer>> {
        self.placement_epoch(id)?;
        let (producers, participant) =
            (&self.ledger.partitions[&id].producers, Participant::Partition(id));
        let parts = &self.transactions().parts;
        let open = parts.of(&participant).map(|part| part.key.instance.producer);
        let rows = producers.table.rows().take(limits::DESCRIBED_PRODUCERS).map(|row| row.id());
        let all = std::collections::BTreeSet::from_iter(rows.chain(open));
        let describe = |producer| {
            let known = producers.row(producer, self.clock()).and_then(|row| row.known);
            let part = parts.get(&participant, producer);
            let epoch =
                part.map(|it| it.key.instance.epoch).or(known.as_ref().map(|it| it.epoch))?;
            Some(DescribedProducer {
                instance: ProducerEpoch { producer, epoch },
                last_sequence: known.map(|it| it.next.wrapping_sub(1) & i32::MAX),
                open_from: part.and_then(|it| it.first),
            })
        };
        Some(all.into_iter().filter_map(describe).collect())
    }
}

impl weir_transaction::Ledger for Shard {
    fn parts(&self) -> &Parts {
        &self.transactions().parts
    }

    /// A group that a split has passed on never comes back.
    fn stay(&self, participant: &Participant) -> Option<u32> {
        match participant {
            Participant::Partition(id) => self.placement_epoch(*id).map(|it| it.moves),
            Participant::Group(name) => self.groups().split().holds(name).then_some(0),
        }
    }
}
