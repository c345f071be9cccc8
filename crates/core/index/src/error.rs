//! How a request to the bucket fails, and how a read of an object does. The core is told both.

use weir_types::format::Undecodable;
use weir_types::{Offset, PartitionId};

use crate::ObjectKey;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketError {
    #[error("the object already exists")]
    AlreadyExists,
    #[error("no such object")]
    NotFound,
    #[error(
        "the bucket denied access; check the access key and secret key, and that they may put, \
         get, list and delete objects ({0})"
    )]
    Denied(String),
    #[error("the bucket refused the time of a request; set this machine's clock right ({0})")]
    WrongClock(String),
    #[error("bucket {0} does not exist; create it, or correct the bucket's name and endpoint")]
    NoSuchBucket(String),
    #[error("the bucket is throttling requests; if this lasts, raise its request limit")]
    Throttled,
    #[error("the bucket is unavailable; if this lasts, check its endpoint and the network ({0})")]
    Unavailable(String),
    #[error("the bucket's settings are wrong; check its name, region and endpoint ({0})")]
    Misconfigured(String),
    #[error(
        "the bucket let an object be overwritten, so it is not safe to seal to; use a store that \
         honours If-None-Match on PUT. Some, such as Ceph's, ignore that in a bucket with versioning"
    )]
    IgnoresCreateOnly,
}

impl BucketError {
    /// Whether the same request may succeed without an operator's help.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Throttled | Self::Unavailable(_))
    }

    /// Whether the bucket did its job, and this is what it has to say.
    pub fn is_an_answer(&self) -> bool {
        matches!(self, Self::AlreadyExists | Self::NotFound)
    }
}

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
    pub fn malformed(key: ObjectKey) -> Self {
        Self::Unreadable(key, Undecodable::Malformed)
    }

    /// In the words of a reader that has not asked a current catalog whether the object is needed.
    pub fn unconfirmed(&self) -> String {
        match self {
            Self::Missing(key) => format!(
                "{key} was not found in the bucket, and this broker cannot tell yet whether it was \
                 deleted on purpose; `weir verify` can"
            ),
            failure => failure.to_string(),
        }
    }

    pub fn of(key: ObjectKey, error: BucketError) -> Self {
        match error {
            BucketError::NotFound => Self::Missing(key),
            error => Self::Bucket(key, error),
        }
    }
}
