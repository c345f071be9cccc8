//! Finds and reads the remnants of data objects, for readers that did not find the original.
//!
//! Invariant: nothing here is trusted. The caller checks the bytes against the index, as it would the original's (I7).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_index::{BucketError, Kind, ObjectKey, ReadFailure, StoredKey, StoredKeys};

use crate::{Bucket, LISTING_PAGE, retry};

const PARALLEL_LISTINGS: usize = 64;
/// A remnant that was listed may have given way to shorter ones by the time that it is read.
const LISTINGS_PER_READ: usize = 3;

/// One try.
pub async fn list_stored(
    bucket: &dyn Bucket,
    object: ObjectKey,
) -> Result<StoredKeys, BucketError> {
    if !matches!(object.kind, Kind::Data(_)) {
        return Ok(StoredKeys::default());
    }
    Ok(list_under(bucket, &object.to_string()).await?.remove(&object).unwrap_or_default())
}

/// With retries, and one listing for each range. An object of which nothing is left is left out.
pub async fn list_all_stored(
    bucket: &dyn Bucket,
    objects: BTreeSet<ObjectKey>,
) -> Result<BTreeMap<ObjectKey, StoredKeys>, ReadFailure> {
    let data = objects.iter().filter(|it| matches!(it.kind, Kind::Data(_)));
    let (uploads, objects) =
        (BTreeMap::from_iter(data.map(|&it| (it.upload_prefix(), it))), &objects);
    let list = |(prefix, object): (String, ObjectKey)| async move {
        let found = retry(|| list_under(bucket, &prefix)).await;
        let mut found = found.map_err(|error| ReadFailure::Bucket(object, error))?;
        found.retain(|object, _| objects.contains(object));
        Ok(found)
    };
    stream::iter(uploads).map(list).buffer_unordered(PARALLEL_LISTINGS).try_concat().await
}

async fn list_under(
    bucket: &dyn Bucket,
    prefix: &str,
) -> Result<BTreeMap<ObjectKey, StoredKeys>, BucketError> {
    let (mut found, mut after) = (BTreeMap::<_, StoredKeys>::new(), None::<String>);
    loop {
        let mut page = bucket.list(prefix, after.as_deref()).await?;
        for key in page.iter().filter_map(|it| StoredKey::parse(&it.key, it.size)) {
            found.entry(key.object).or_default().0.push(key);
        }
        if page.len() < LISTING_PAGE {
            return Ok(found);
        }
        after = page.pop().map(|it| it.key);
    }
}

/// One try for some of an object's bytes, wherever they are now. Those that have been erased are zeros,
/// and if all have, they are not found. `stored` is what the caller remembers, and is brought up to date.
pub async fn get_part(
    bucket: &dyn Bucket,
    object: ObjectKey,
    bytes: Range<u64>,
    stored: &mut StoredKeys,
) -> Result<Bytes, BucketError> {
    let mut outcome = match stored.0.is_empty() {
        true => bucket.get(&object.to_string(), Some(bytes.clone())).await,
        false => get_from_remnants(bucket, stored, bytes.clone()).await,
    };
    for _ in 0..LISTINGS_PER_READ {
        if outcome != Err(BucketError::NotFound) {
            break;
        }
        let listed = list_stored(bucket, object).await?;
        if listed == *stored {
            break;
        }
        *stored = listed;
        outcome = get_from_remnants(bucket, stored, bytes.clone()).await;
    }
    outcome
}

async fn get_from_remnants(
    bucket: &dyn Bucket,
    stored: &StoredKeys,
    bytes: Range<u64>,
) -> Result<Bytes, BucketError> {
    let (mut joined, length) = (None::<Vec<u8>>, (bytes.end - bytes.start) as usize);
    for (remnant, read) in stored.reads(bytes.clone()) {
        let within = read.start - remnant.bytes.start..read.end - remnant.bytes.start;
        let fetched = bucket.get(&remnant.to_string(), Some(within)).await?;
        if read == bytes {
            return Ok(fetched);
        }
        let joined = joined.get_or_insert_with(|| Vec::with_capacity(length));
        joined.resize((read.start - bytes.start) as usize, 0);
        joined.extend_from_slice(&fetched);
    }
    let mut joined = joined.ok_or(BucketError::NotFound)?;
    joined.resize(length, 0);
    Ok(joined.into())
}
