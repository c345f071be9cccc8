//! Checks a data object to its last byte.
//!
//! It trusts nothing that a writer worked out: every batch is checked, and offsets and timestamps
//! are taken from the batches and compared with the index.

use std::collections::BTreeSet;

use bytes::Bytes;
use weir_index::{Extent, ObjectRef, Parts, Place, ReadFailure, StoredKey};
use weir_types::{Timestamp, batches};

use super::Problem;
use crate::read::{read_patiently, read_whole};
use crate::{Bucket, list_stored, retry};

/// Checks a whole data object against its own contents, and the `live` extents against those.
/// Returns how many records the compacted ones have, which the index does not say.
pub(super) async fn check_data(
    bucket: &dyn Bucket,
    object: &ObjectRef,
    live: &[Extent],
) -> Result<u64, Problem> {
    let open = |contents, bytes: &Bytes| {
        let Parts::Data(contents) = contents else {
            return Err(ReadFailure::malformed(object.key));
        };
        // One at a time, since a packed extent is inflated.
        let (mut described, mut records) = (BTreeSet::new(), 0);
        for extent in contents {
            extent.aborts_in(bytes, 0)?;
            let unpacked = extent.batches_in(bytes, 0)?;
            if describes(&extent, &unpacked) {
                described.insert(extent);
            }
            if extent.is_compacted() && live.contains(&extent) {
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

/// What is left of an object whose original is gone.
#[derive(Default)]
pub(super) struct Remains {
    /// The wanted extents that are in no remnant.
    pub lacking: Vec<Extent>,
    pub erased_bytes: u64,
}

/// Looks for the `wanted` extents in an object's remnants, and takes out those that are not there.
pub(super) async fn check_remnants(
    bucket: &dyn Bucket,
    object: &ObjectRef,
    wanted: &mut Vec<Extent>,
    reads: bool,
) -> Result<Remains, Problem> {
    let list = || async {
        let stored = retry(|| list_stored(bucket, object.key)).await;
        stored.map_err(|error| ReadFailure::Bucket(object.key, error))
    };
    let mut stored = list().await?;
    loop {
        let is_there = |it: &&Extent| it.parts().all(|part| stored.has_in_a_remnant(part));
        let (found, lacking): (Vec<Extent>, _) = wanted.iter().partition(is_there);
        let outcome = match found.is_empty() {
            true => Err(ReadFailure::Missing(object.key).into()),
            false if reads => check_extents(bucket, &found).await,
            false => Ok(()),
        };
        // A running cluster may have erased more of it meanwhile.
        if (outcome.is_err() || !lacking.is_empty())
            && let listed = list().await?
            && listed != stored
        {
            stored = listed;
            continue;
        }
        outcome?;
        *wanted = found;
        let erased_bytes =
            object.size().saturating_sub(stored.remnants().map(StoredKey::length).sum());
        return Ok(Remains { lacking, erased_bytes });
    }
}

/// They are of one object, and there is at least one.
async fn check_extents(bucket: &dyn Bucket, extents: &[Extent]) -> Result<(), Problem> {
    let parts = extents.iter().flat_map(Extent::parts).map(Place::range);
    let all = parts.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).expect("there is one");
    let open = |bytes: Bytes| {
        for extent in extents {
            extent.aborts_in(&bytes, all.start)?;
            if !describes(extent, &extent.batches_in(&bytes, all.start)?) {
                let Extent { object, partition, base, .. } = *extent;
                return Ok(Err(Problem::Mismatch { object, partition, base }));
            }
        }
        Ok(Ok(()))
    };
    read_patiently(bucket, extents[0].object, Some(all.clone()), open).await?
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
