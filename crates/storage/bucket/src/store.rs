//! Puts one object into the bucket.
//!
//! Invariant: a key that is taken counts as stored only if it holds these very bytes.

use weir_index::{BucketError, Closed};

use crate::{Bucket, retry};

/// One try. `AlreadyExists` means that the key holds something else.
pub async fn store(bucket: &dyn Bucket, closed: &Closed) -> Result<(), BucketError> {
    confirm(bucket, closed, send(bucket, closed).await).await
}

pub(crate) async fn send(bucket: &dyn Bucket, closed: &Closed) -> Result<(), BucketError> {
    bucket.create(&closed.object.key.to_string(), closed.pieces.clone()).await
}

/// Turns what became of [`send`] into whether the bucket holds just these bytes.
pub(crate) async fn confirm(
    bucket: &dyn Bucket,
    closed: &Closed,
    sent: Result<(), BucketError>,
) -> Result<(), BucketError> {
    let (object, key) = (closed.object, closed.object.key.to_string());
    match sent {
        // Very likely our own write, whose reply was lost. But the log is truncated on the
        // strength of this answer, so look.
        Err(BucketError::AlreadyExists) => {
            let trailer = object.contents.range().end..object.size();
            let found = retry(|| bucket.get(&key, Some(trailer.clone()))).await?;
            if found == object.trailer() { Ok(()) } else { Err(BucketError::AlreadyExists) }
        }
        outcome => outcome,
    }
}
