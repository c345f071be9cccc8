//! A fetch's reads from a tail. A leader's and a follower's differ only in where they find a run.

use weir_types::{Limit, Moment, Offset, PartitionId, prefetch_whole};

use super::run::{Run, Scraps};
use crate::{Contents, LOOKED_UP_TOGETHER, Records, Shard};

/// The range is being read back from the log. Ask again when it has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loading;

/// Each `offset` must exist.
pub trait ReadTail {
    /// Brings the newest records of a few dozen partitions into the processor's cache.
    fn warm_up_reads(&mut self, partitions: &[PartitionId]);

    /// About how many bytes wait for a reader at `offset`. Whoever is behind the run that is still
    /// growing has `enough`.
    fn bytes_from(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
        enough: usize,
    ) -> Result<usize, Loading>;

    /// Reads from `offset`, to the end of its run at most.
    fn read(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
        limit: Limit,
    ) -> Result<Records, Loading>;
}

/// Where a reader finds an offset.
pub(super) enum Whereabouts<'a> {
    Memory(&'a Run),
    Bucket,
    Leader,
}

pub(super) trait Runs {
    /// Those that the next entry will add to, and where small reads are copied to.
    fn growing(&mut self) -> (&Contents, &mut Scraps);

    fn find(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
    ) -> Result<Whereabouts<'_>, Loading>;
}

impl<T: Runs> ReadTail for T {
    fn warm_up_reads(&mut self, partitions: &[PartitionId]) {
        let (growing, mut runs) = (self.growing().0, [None; LOOKED_UP_TOGETHER]);
        for (&partition, run) in partitions.iter().zip(&mut runs) {
            *run = growing.run(partition).inspect(|it| prefetch_whole(*it));
        }
        runs.iter().flatten().for_each(|run| run.prefetch_ends());
        runs.iter().flatten().for_each(|run| run.prefetch_newest());
    }

    fn bytes_from(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
        enough: usize,
    ) -> Result<usize, Loading> {
        match self.growing().0.run_holding(partition, offset) {
            Some(run) => Ok(run.bytes_from(offset, enough)),
            None => self.find(now, shard, partition, offset).map(|_| enough),
        }
    }

    fn read(
        &mut self,
        now: Moment,
        shard: &Shard,
        partition: PartitionId,
        offset: Offset,
        limit: Limit,
    ) -> Result<Records, Loading> {
        let (growing, scraps) = self.growing();
        if let Some(run) = growing.run_holding(partition, offset) {
            return Ok(Records::Tail(run.read(offset, limit, scraps)));
        }
        let mut scraps = std::mem::take(scraps);
        let records = self.find(now, shard, partition, offset).map(|found| match found {
            Whereabouts::Memory(run) => Records::Tail(run.read(offset, limit, &mut scraps)),
            Whereabouts::Bucket => Records::Cold,
            Whereabouts::Leader => Records::AtLeader,
        });
        *self.growing().1 = scraps;
        records
    }
}
