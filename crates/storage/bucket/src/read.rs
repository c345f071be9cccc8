//! Getting bytes of an object, and the ways in which that fails.

use std::ops::Range;

use bytes::Bytes;
use weir_types::format::Undecodable;
use weir_types::{Offset, PartitionId};

use crate::{Bucket, BucketError, ObjectKey, retry};

/// Bytes can be damaged on their way, so an object is called corrupt only after this many readings.
const READINGS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadFailure {
    #[error("{0} is missing from the bucket; put it back, and check the bucket's lifecycle rules")]
    Missing(ObjectKey),
    #[error("{0} failed its checksum; if this repeats, the object is damaged: run `weir verify`")]
    Corrupt(ObjectKey),
    #[error("{0} is {1}")]
    Unreadable(ObjectKey, Undecodable),
    #[error("could not read {0}: {1}")]
    Bucket(ObjectKey, BucketError),
    #[error("offset {1} of partition {0} has been released; the log now starts later")]
    Released(PartitionId, Offset),
}

impl ReadFailure {
    pub(crate) fn malformed(key: ObjectKey) -> Self {
        Self::Unreadable(key, Undecodable::Malformed)
    }

    fn of(key: ObjectKey, error: BucketError) -> Self {
        match error {
            BucketError::NotFound => Self::Missing(key),
            error => Self::Bucket(key, error),
        }
    }
}

/// One GET, for a caller that has its own rules for trying again. The bytes are not checked.
pub async fn read_once(
    bucket: &dyn Bucket,
    key: ObjectKey,
    range: Range<u64>,
) -> Result<Bytes, ReadFailure> {
    bucket.get(&key.to_string(), Some(range)).await.map_err(|error| ReadFailure::of(key, error))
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
