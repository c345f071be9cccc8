//! How a restore notices that it has been given a copy of the bucket, and so needs an era.
//!
//! A running cluster leaves a note that names its *home*: its bucket and prefix, but not the endpoint,
//! since one bucket can have several. A copy under another name has the original's note, even if
//! it was once the home itself.
//! This only spares an operator a mistake: a copy under the same name looks like the original.

use weir_bucket::{Bucket, retry};
use weir_catalog::ArchiveError;
use weir_index::BucketError;
use weir_types::crc32c;

const HOMES: &str = "archive/home/";

/// Fails if the cluster is known to have run in another place than `home`. It only reads.
pub async fn check_is_home(bucket: &dyn Bucket, home: &str) -> Result<(), ArchiveError> {
    let (_, elsewhere) = notes(bucket, home).await?;
    if elsewhere.is_empty() { Ok(()) } else { Err(ArchiveError::IsACopy) }
}

/// For a cluster that runs there. It may have been restored from a copy, or moved to one.
pub(crate) async fn make_home(bucket: &dyn Bucket, home: &str) -> Result<(), BucketError> {
    let ((is_here, elsewhere), key) = (notes(bucket, home).await?, key(home));
    let note = || vec![format!("The cluster runs in {home}.\n").into()];
    if !is_here {
        match retry(|| bucket.create(&key, note())).await {
            Err(BucketError::AlreadyExists) => {}
            outcome => outcome?,
        }
    }
    if elsewhere.is_empty() { Ok(()) } else { retry(|| bucket.delete(&elsewhere)).await }
}

async fn notes(bucket: &dyn Bucket, home: &str) -> Result<(bool, Vec<String>), BucketError> {
    let listed = retry(|| bucket.list(HOMES, None)).await?.into_iter().map(|it| it.key);
    let (here, elsewhere): (Vec<_>, _) = listed.partition(|it| *it == key(home));
    Ok((!here.is_empty(), elsewhere))
}

fn key(home: &str) -> String {
    format!("{HOMES}{:08x}", crc32c(home.as_bytes()))
}
