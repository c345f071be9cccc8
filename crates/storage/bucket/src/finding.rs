//! Looks for objects whose keys are known.
//!
//! One listing answers for many of them. But listings are the first requests to slow down, as they do
//! among many delete markers, so reads take over from one that is late or fails.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{Either, select_ok};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use weir_index::{BucketError, ObjectKey, Seal};

use crate::{Bucket, LISTING_PAGE, retry};

/// One listing may just be unlucky, so others follow it before anything is read.
const LISTINGS: u32 = 3;
const LIST_AGAIN_AFTER: Duration = Duration::from_millis(700);
/// A bucket that takes 2 s for every request has answered by then.
const READ_AFTER: Duration = Duration::from_millis(2500);
const READS_AT_ONCE: usize = 16;

/// The listing that comes first, if any does before `by_reads` has ended. One that fails gives `None`.
pub async fn list_or_read<L, R, F: Future<Output = Option<L>>>(
    list: impl Fn() -> F,
    by_reads: impl Future<Output = R>,
) -> Either<L, R> {
    let list_in_turn = |earlier| {
        let listing = list();
        async move {
            if earlier > 0 {
                sleep(LIST_AGAIN_AFTER * earlier).await;
            }
            listing.await.ok_or(())
        }
    };
    let listings = select_ok((0..LISTINGS).map(list_in_turn).map(Box::pin));
    let by_reads = async {
        sleep(READ_AFTER).await;
        by_reads.await
    };
    tokio::select! {
        biased;
        Ok((listed, _)) = listings => Either::Left(listed),
        answer = by_reads => Either::Right(answer),
    }
}

/// Fails with one of the seal's objects that it cannot find.
pub async fn find_upload(bucket: &dyn Bucket, seal: &Seal) -> Result<(), (ObjectKey, BucketError)> {
    let checkpoint = seal.checkpoint.key;
    let data = Vec::from_iter(seal.objects().iter().map(|it| it.key));
    let (prefix, all) = (&checkpoint.upload_prefix(), [data, vec![checkpoint]].concat());
    let list = || async { list_all(bucket, prefix).await.ok() };
    match list_or_read(list, read_each(bucket, all.clone())).await {
        // A listing may lag.
        Either::Left(listed) => {
            let unlisted = all.into_iter().filter(|key| !listed.contains(&key.to_string()));
            read_each(bucket, unlisted.collect()).await
        }
        Either::Right(read) => read,
    }
}

async fn list_all(bucket: &dyn Bucket, prefix: &str) -> Result<BTreeSet<String>, BucketError> {
    let mut listed = BTreeSet::<String>::new();
    loop {
        let page = retry(|| bucket.list(prefix, listed.last().map(String::as_str))).await?;
        let is_last = page.len() < LISTING_PAGE;
        listed.extend(page.into_iter().map(|it| it.key));
        if is_last {
            return Ok(listed);
        }
    }
}

async fn read_each(
    bucket: &dyn Bucket,
    keys: Vec<ObjectKey>,
) -> Result<(), (ObjectKey, BucketError)> {
    let read = |key: ObjectKey| async move {
        let name = key.to_string();
        retry(|| bucket.get(&name, Some(0..1))).await.map(drop).map_err(|error| (key, error))
    };
    stream::iter(keys).map(read).buffered(READS_AT_ONCE).try_collect().await
}
