//! How long a GET may take, and how often it is tried, for blocks and for pages alike.

use std::time::Duration;

use tokio::time::timeout;
use weir_index::{BucketError, ObjectKey, ReadFailure};

/// Few, because the client is waiting, and will ask again by itself.
pub(crate) const TRIES: u32 = 4;
/// A GET that hangs would otherwise keep its memory and its consumers.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) async fn within_timeout<T>(
    object: ObjectKey,
    read: impl Future<Output = Result<T, ReadFailure>>,
) -> Result<T, ReadFailure> {
    let silence = || BucketError::Unavailable(format!("no answer in {TIMEOUT:?}"));
    timeout(TIMEOUT, read).await.unwrap_or_else(|_| Err(ReadFailure::Bucket(object, silence())))
}
