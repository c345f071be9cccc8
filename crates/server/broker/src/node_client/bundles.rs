//! Merges the produces of one turn of a client thread into one request for each shard.
//!
//! What one thread has written, another reads at the speed of memory, a cache line at a time. A
//! small produce is several scattered lines, and so is its reply. A bundle is one long run of them,
//! which the processor fetches ahead. All the scattered work stays on the thread that had it cached.

use weir_node::{Appended, Refusal};
use weir_types::{Batch, PartitionId, ShardId};

/// Under a full log a bundle is answered only with its last batch, so it should not be large.
const MOST_BYTES: usize = 256 << 10;

pub(super) type Results = Vec<Result<Appended, Refusal>>;

/// Where the result of one batch belongs.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    /// The key of the produce that it came in.
    pub produce: u32,
    /// Its place among that produce's batches.
    pub batch: u32,
}

#[derive(Default)]
pub(super) struct Bundle {
    pub batches: Vec<(PartitionId, Batch)>,
    pub origins: Vec<Origin>,
    shard: Option<ShardId>,
    bytes: usize,
}

/// Oldest first, so that each partition's batches stay in order.
#[derive(Default)]
pub(super) struct Bundles(Vec<Bundle>);

impl Bundles {
    /// Batches with no `shard`, because theirs is unknown or changing, are bundled by themselves.
    pub fn push(
        &mut self,
        shard: Option<ShardId>,
        partition: PartitionId,
        batch: Batch,
        origin: Origin,
    ) {
        let bundle = self.with_room(shard);
        bundle.bytes += batch.bytes().len();
        bundle.batches.push((partition, batch));
        bundle.origins.push(origin);
    }

    /// The shard's newest bundle, or a new one if that is full.
    fn with_room(&mut self, shard: Option<ShardId>) -> &mut Bundle {
        if let Some(newest) = self.0.iter().rposition(|bundle| bundle.shard == shard)
            && self.0[newest].bytes < MOST_BYTES
        {
            return &mut self.0[newest];
        }
        let (batches, origins) = (Vec::with_capacity(128), Vec::with_capacity(128));
        self.0.push(Bundle { batches, origins, shard, bytes: 0 });
        self.0.last_mut().expect("one was just pushed")
    }

    /// Later batches go into new bundles. Call when partitions may have changed shards.
    pub fn close(&mut self) {
        self.0.iter_mut().for_each(|bundle| bundle.bytes = MOST_BYTES);
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Bundle> {
        self.0.drain(..).map(|mut bundle| {
            Batch::gather(&mut bundle.batches);
            bundle
        })
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{BatchBuilder, Timestamp, TopicId};

    use super::*;

    fn push(bundles: &mut Bundles, shard: Option<u16>, index: u32, produce: u32, bytes: usize) {
        let batch = BatchBuilder::default().record(Timestamp(1), &vec![0; bytes]).build();
        let partition = PartitionId::new(TopicId(0), index);
        bundles.push(shard.map(ShardId), partition, batch, Origin { produce, batch: 0 });
    }

    /// The produces that each bundle has batches of.
    fn posted(bundles: &mut Bundles) -> Vec<Vec<u32>> {
        bundles.drain().map(|bundle| bundle.origins.iter().map(|it| it.produce).collect()).collect()
    }

    #[test]
    fn a_shards_batches_share_bundles_in_the_order_in_which_they_came() {
        let mut bundles = Bundles::default();
        push(&mut bundles, Some(0), 0, 1, 10);
        push(&mut bundles, Some(1), 1, 2, 10);
        push(&mut bundles, Some(0), 0, 3, MOST_BYTES);
        push(&mut bundles, Some(0), 0, 4, 10);
        push(&mut bundles, Some(1), 1, 5, 10);
        push(&mut bundles, Some(0), 0, 6, 10);
        assert_eq!(posted(&mut bundles), [vec![1, 3], vec![2, 5], vec![4, 6]]);
    }

    #[test]
    fn a_batch_does_not_overtake_its_predecessor_when_the_partition_changes_shards() {
        let mut bundles = Bundles::default();
        push(&mut bundles, Some(1), 1, 1, 10);
        push(&mut bundles, None, 0, 2, 10);
        bundles.close();
        push(&mut bundles, Some(1), 0, 3, 10);
        assert_eq!(posted(&mut bundles), [[1], [2], [3]]);
    }
}
