//! What Weir needs from a bucket: create, read, list and delete. There is no way to overwrite (I6).

mod answer;
mod backoff;
mod downlink;
mod memory;
mod pace;
mod s3;
mod silence;
mod window;

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use weir_index::BucketError;
use weir_types::Timestamp;

pub use answer::{Answer, ListingPage, ODD_ANSWERS, Receipt};
pub use backoff::{Backoff, retry};
pub use downlink::{Downlink, Turn};
pub use memory::{Faults, MemoryBucket};
pub use pace::Pacer;
pub use s3::{BucketConfig, BucketLatencies, S3Bucket};
pub use s3::{PutWriter, PutWriters};
pub(crate) use window::Rank;
pub use window::UploadWindow;

/// Each call is one try: callers decide what is worth another, usually with [`retry`].
/// `Ok`, `NotFound` and `AlreadyExists` are proven ([`Answer`]). Any other error says nothing about the object.
#[async_trait]
pub trait Bucket: Send + Sync {
    /// Stores `parts` as one object, unless the key is taken. After an error the object may exist
    /// or appear later, so `AlreadyExists` may be about our own write.
    async fn create(&self, key: &str, parts: Vec<Bytes>) -> Result<(), BucketError>;

    /// Like `create`, but no faster than `pace` allows.
    async fn create_at(
        &self,
        pace: Pacer,
        key: &str,
        parts: Vec<Bytes>,
    ) -> Result<(), BucketError> {
        self.create(key, pace.dole_out(parts).collect().await).await
    }

    /// A range that runs past the object's end gives fewer bytes and no error.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError>;

    /// Waits until the link has room for a GET, for a caller that wants to choose the GET only then.
    async fn turn_to_get(&self) -> Turn {
        Turn::default()
    }

    /// Like `get`, which waits for a turn by itself.
    async fn get_in_turn(
        &self,
        _turn: Turn,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes, BucketError> {
        self.get(key, Some(range)).await
    }

    /// The next keys under `prefix` in order, [`LISTING_PAGE`] of them unless there are no more.
    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, BucketError>;

    /// A key that is absent counts as deleted. After an error, any of them may be left.
    async fn delete(&self, keys: &[String]) -> Result<(), BucketError>;

    /// A time that the bucket's own clock has passed, if its last answer was dated.
    fn time(&self) -> Option<Timestamp> {
        None
    }
}

pub const LISTING_PAGE: usize = 1000;
/// The most that S3 deletes in one request.
pub const KEYS_PER_DELETE: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Listed {
    pub key: String,
    pub size: u64,
}

/// Requests made so far. Bytes count only when the request succeeded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketCounts {
    pub puts: u64,
    pub gets: u64,
    pub lists: u64,
    pub deletes: u64,
    pub put_bytes: u64,
    pub get_bytes: u64,
    /// Without `AlreadyExists` and `NotFound`, which are answers.
    pub errors: u64,
}

/// Never deleted: that could fall between another broker's two writes and fail its probe.
const PROBE_KEY: &str = "probe";

/// Checks that the bucket can be written and refuses to overwrite. The archive's fence rests on
/// that refusal, and some look-alikes of S3 silently skip it.
pub async fn probe(bucket: &dyn Bucket) -> Result<(), BucketError> {
    // Their bytes differ, or a PUT that stored nothing could be confirmed by reading the other's.
    for note in ["Weir tests create-only PUTs on this object.\n", "It was overwritten.\n"] {
        match retry(|| bucket.create(PROBE_KEY, vec![note.into()])).await {
            Ok(()) => {}
            Err(BucketError::AlreadyExists) => return Ok(()),
            Err(error) => return Err(error),
        }
    }
    Err(BucketError::IgnoresCreateOnly)
}
