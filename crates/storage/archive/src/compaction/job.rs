//! Divides the compacted partitions into jobs, and the jobs among the brokers.
//!
//! Invariant: prefixes that share an object are of one job, which rewrites them all, in one round or
//! the next few. So no neighbour keeps a partition's erased values in the bucket.

use std::collections::BTreeMap;

use weir_bucket::top_extents;
use weir_catalog::Catalog;
use weir_index::block_of;
use weir_types::{BrokerId, PartitionId};

/// A partition with more records is a job by itself from its first round on. So is one whose prefix is
/// too large for a single extent.
const LARGE_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Job {
    Alone(PartitionId),
    /// The small partitions of the block that begins here.
    Block(PartitionId),
}

impl Job {
    /// By rendezvous hashing, so that a broker which comes or goes moves only its own share.
    pub fn share_of(
        catalog: &Catalog,
        me: BrokerId,
        brokers: &[BrokerId],
    ) -> BTreeMap<Self, Vec<PartitionId>> {
        let mut share = BTreeMap::<_, Vec<_>>::new();
        let topics = catalog.stored_topics().filter(|topic| {
            topic.settings.cleaning().is_some()
                || catalog.history().prefixes_of(topic.id).next().is_some()
        });
        let mut last = None;
        for partition in topics.flat_map(|topic| topic.partitions()) {
            let job = Self::of(catalog, partition);
            let known = last.filter(|&(it, _)| it == job).map(|(_, is_mine)| is_mine);
            let is_mine = known
                .unwrap_or_else(|| brokers.iter().max_by_key(|&&it| job.rank(it)) == Some(&me));
            last = Some((job, is_mine));
            if is_mine {
                share.entry(job).or_default().push(partition);
            }
        }
        share
    }

    pub fn partitions(self, catalog: &Catalog) -> Vec<PartitionId> {
        let (Self::Alone(first) | Self::Block(first)) = self;
        let block =
            (first.index..block_of(first).end.index).map(|it| PartitionId::new(first.topic, it));
        block.filter(|&it| catalog.start(it).is_some() && Self::of(catalog, it) == self).collect()
    }

    fn of(catalog: &Catalog, partition: PartitionId) -> Self {
        let history = catalog.history();
        let is_large = match history.prefix(partition).and_then(|it| it.table.extents().next()) {
            Some(first) => first.is_pointer(),
            None => top_extents(history, partition).map(|it| it.bytes).sum::<u64>() > LARGE_BYTES,
        };
        if is_large { Self::Alone(partition) } else { Self::Block(block_of(partition).start) }
    }

    /// SplitMix64's finaliser.
    fn rank(self, broker: BrokerId) -> u64 {
        let (Self::Alone(PartitionId { topic, index }) | Self::Block(PartitionId { topic, index })) =
            self;
        let mut hash = u64::from(topic.0) << 32 ^ u64::from(index) << 16 ^ u64::from(broker.0);
        hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        hash ^ hash >> 31
    }
}
