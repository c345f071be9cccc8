//! Reads an object, or a part of one, and checks it.

use std::ops::Range;

use bytes::Bytes;
use weir_index::{Extent, ObjectKey, ObjectRef, Parts, ReadFailure};

use crate::{Bucket, Turn, retry};

/// Bytes can be damaged on their way, so an object is called corrupt only after this many readings.
const READINGS: usize = 4;

/// One GET, for a caller that has its own rules for trying again. The bytes are not checked.
pub async fn read_once(
    bucket: &dyn Bucket,
    turn: Turn,
    key: ObjectKey,
    range: Range<u64>,
) -> Result<Bytes, ReadFailure> {
    bucket
        .get_in_turn(turn, &key.to_string(), range)
        .await
        .map_err(|error| ReadFailure::of(key, error))
}

/// An extent's batches, with retries. Consumers are served by `weir-cold` instead.
pub async fn read_extent(bucket: &dyn Bucket, extent: &Extent) -> Result<Bytes, ReadFailure> {
    let open = |fetched: Bytes| extent.batches_in(&fetched, extent.range().start);
    read_patiently(bucket, extent.object, Some(extent.range()), open).await
}

/// Reads the list of aborts that the extent names, if any.
pub async fn read_aborts(
    bucket: &dyn Bucket,
    extent: &Extent,
) -> Result<Vec<weir_types::Aborted>, ReadFailure> {
    let Some(aborts) = extent.aborts else { return Ok(Vec::new()) };
    let range = Extent { place: aborts.place, ..*extent }.range();
    let open = |fetched: Bytes| extent.aborts_in(&fetched, range.start);
    read_patiently(bucket, extent.object, Some(range.clone()), open).await
}

/// Reads back what an upload stored, for a log that starts anew from it. A delta is appended to its bases.
pub async fn download_checkpoint(
    bucket: &dyn Bucket,
    checkpoint: &ObjectRef,
) -> Result<Bytes, ReadFailure> {
    let (mut next, mut layers) = (Some(*checkpoint), Vec::new());
    while let Some(object) = next {
        let (layer, base) = download_layer(bucket, &object).await?;
        layers.insert(0, layer);
        next = base;
    }
    Ok(if let [whole] = &layers[..] { whole.clone() } else { layers.concat().into() })
}

async fn download_layer(
    bucket: &dyn Bucket,
    checkpoint: &ObjectRef,
) -> Result<(Bytes, Option<ObjectRef>), ReadFailure> {
    let open = |parts, object: &Bytes| {
        let (place, base) = match parts {
            Parts::Checkpoint(place) => (place, None),
            Parts::CheckpointDelta(place, base) if base.key.range.to < checkpoint.key.range.to => {
                (place, Some(base))
            }
            _ => return Err(ReadFailure::malformed(checkpoint.key)),
        };
        let state = place.slice(object, 0);
        if place.holds(&state) {
            Ok((state, base))
        } else {
            Err(ReadFailure::Corrupt(checkpoint.key))
        }
    };
    read_whole(bucket, checkpoint, open).await
}

/// An object's table of contents alone.
pub(crate) async fn read_contents(
    bucket: &dyn Bucket,
    object: &ObjectRef,
) -> Result<Parts, ReadFailure> {
    let range = Some(object.contents.range());
    read_patiently(bucket, object.key, range, |bytes| object.decode_contents(&bytes)).await
}

/// `open` gets the object's checked contents, and must check the parts that it uses.
pub(crate) async fn read_whole<T>(
    bucket: &dyn Bucket,
    object: &ObjectRef,
    open: impl Fn(Parts, &Bytes) -> Result<T, ReadFailure>,
) -> Result<T, ReadFailure> {
    read_patiently(bucket, object.key, None, |bytes| open(object.contents_in(&bytes)?, &bytes))
        .await
}

/// For work that no client waits for. It reads again if `open`, which checks the bytes, says so.
pub(crate) async fn read_patiently<T>(
    bucket: &dyn Bucket,
    key: ObjectKey,
    range: Option<Range<u64>>,
    open: impl Fn(Bytes) -> Result<T, ReadFailure>,
) -> Result<T, ReadFailure> {
    let name = key.to_string();
    for _ in 0..READINGS {
        let bytes = retry(|| bucket.get(&name, range.clone())).await;
        match open(bytes.map_err(|error| ReadFailure::of(key, error))?) {
            Err(ReadFailure::Corrupt(_)) => {}
            outcome => return outcome,
        }
    }
    Err(ReadFailure::Corrupt(key))
}
