//! Writes abort markers in place of those that a copy of the bucket lacks.
//!
//! An abort is listed beside its marker, so it is lost with that object. The records before the gap would
//! then pass for committed. The index still says how far back the lost list reached, so each transaction
//! that is open at the gap is aborted from there on. The markers take the gap's first offsets.

use std::collections::BTreeMap;
use std::ops::Range;

use weir_bucket::{Backward, Bucket, Uncached, read_extent, upload};
use weir_catalog::{ArchiveError, Catalog};
use weir_index::{Attempt, Chunk, Extent, FinishedRun, Layout, ReadFailure};
use weir_types::{
    Aborted, Batch, Decision, MarkerTag, Offset, PartitionId, ProducerEpoch, batches, stamp,
};

use crate::recall::unless_lost;
use crate::stand_ins::archive_error;

/// `lost` are the extents that were taken out of the catalog. The uploads take the attempts after `attempt`.
pub(crate) async fn replace_lost_aborts(
    bucket: &dyn Bucket,
    catalog: &mut Catalog,
    lost: &[Extent],
    mut attempt: Attempt,
) -> Result<(), ArchiveError> {
    for (partition, gap) in Vec::from_iter(catalog.skipped_records()) {
        let within = lost.iter().filter(|it| it.partition == partition && gap.contains(&it.base));
        let from = within.clone().filter_map(|it| Some(it.aborts?.from)).min();
        let Some((from, first)) = from.zip(within.min_by_key(|it| it.base)) else { continue };
        let run = markers(bucket, catalog, partition, from, gap).await.map_err(archive_error)?;
        if !run.chunks.is_empty() {
            attempt = Attempt(attempt.0.wrapping_add(1));
            let layout = Layout::new(vec![run], None);
            let seal =
                upload(bucket, first.object.range, attempt, layout, Default::default()).await?;
            catalog.fill_start_of_gap(&seal);
        }
    }
    Ok(())
}

/// If the gap is too narrow for all, the oldest transactions get them.
async fn markers(
    bucket: &dyn Bucket,
    catalog: &Catalog,
    partition: PartitionId,
    from: Offset,
    gap: Range<Offset>,
) -> Result<FinishedRun, ReadFailure> {
    let start = catalog.start(partition).unwrap_or_default();
    let (mut walk, mut extents) =
        (Backward::new(catalog.history(), partition, from.max(start)), Vec::new());
    while let Some(extent) = unless_lost(walk.next(&Uncached(bucket)).await)? {
        extents.extend((extent.end <= gap.start).then_some(extent));
    }
    let (mut open, mut last) = (BTreeMap::new(), None);
    for extent in extents.iter().rev() {
        let bytes = unless_lost(read_extent(bucket, extent).await)?;
        for batch in batches(&bytes).filter(|it| it.base_offset() >= from) {
            last = Some((batch.leader_epoch(), extent.max_timestamp, extent.arrival));
            match batch.sequence().filter(|_| batch.is_transactional()) {
                Some(it) if batch.is_marker() => _ = open.remove(&it.producer),
                Some(it) => _ = open.entry(it.producer).or_insert((batch.base_offset(), it)),
                None => {}
            }
        }
    }
    let (mut chunks, mut aborted) = (Vec::new(), Vec::new());
    let offsets = (gap.start.0..gap.end.0).map(Offset);
    for (base, (first, sequence)) in offsets.zip(BTreeMap::from_iter(open.into_values())) {
        let (leader_epoch, max_timestamp, arrival) = last.expect("a batch was read");
        let of = ProducerEpoch { producer: sequence.producer, epoch: sequence.epoch };
        let tag = MarkerTag::new(Default::default(), Decision::Abort);
        let mut bytes = Batch::marker(of, tag, max_timestamp).bytes().to_vec();
        stamp(&mut bytes, base, leader_epoch);
        chunks.push(Chunk { bytes: bytes.into(), base, end: base.next(), max_timestamp, arrival });
        aborted.push(Aborted { marker: base, first, producer: of.producer });
    }
    let retention_class = catalog.retention_class(partition.topic);
    Ok(FinishedRun { partition, retention_class, chunks, aborted })
}
