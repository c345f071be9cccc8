//! Checks a data object to its last byte.
//!
//! It trusts nothing that a writer worked out: every batch is checked, and offsets and timestamps
//! are taken from the batches and compared with the index.

use std::collections::BTreeSet;

use bytes::Bytes;
use weir_index::{Extent, ObjectRef, Parts, ReadFailure};
use weir_types::{Timestamp, batches};

use super::Problem;
use crate::Bucket;
use crate::read::read_whole;

/// Checks a whole data object against its own contents, and the `live` extents against those.
/// Returns how many records the live ones have. The index says only how many offsets.
pub(super) async fn check_data(
    bucket: &dyn Bucket,
    object: &ObjectRef,
    live: &[Extent],
) -> Result<u64, Problem> {
    let open = |contents, bytes: &Bytes| {
        let Parts::Data(contents) = contents else {
            return Err(ReadFailure::malformed(object.key));
        };
        let is_live = BTreeSet::from_iter(live);
        // One at a time, since a packed extent is inflated.
        let (mut described, mut records) = (BTreeSet::new(), 0);
        for extent in contents {
            extent.aborts_in(bytes, 0)?;
            let unpacked = extent.batches_in(bytes, 0)?;
            if describes(&extent, &unpacked) {
                described.insert(extent);
            }
            if is_live.contains(&extent) {
                records += batches(&unpacked).map(|it| u64::from(it.record_count())).sum::<u64>();
            }
        }
        Ok((records, live.iter().find(|extent| !described.contains(extent)).copied()))
    };
    match read_whole(bucket, object, open).await {
        Ok((records, None)) => Ok(records),
        Ok((_, Some(Extent { object, partition, base, .. }))) => {
            Err(Problem::Mismatch { object, partition, base })
        }
        Err(failure) => Err(failure.into()),
    }
}

/// Whether the batches are sound, dense unless they are compacted, and just what the extent says of them.
fn describes(extent: &Extent, bytes: &[u8]) -> bool {
    let (mut next, mut newest, mut size) = (extent.base, Timestamp::MIN, 0);
    for batch in batches(bytes) {
        let skips = extent.is_compacted() && batch.base_offset() > next;
        if !batch.checksum_holds() || batch.base_offset() != next && !skips {
            return false;
        }
        next = batch.end_offset();
        newest = newest.max(batch.max_timestamp());
        size += batch.bytes().len();
    }
    next == extent.end && newest == extent.max_timestamp && size == bytes.len()
}
