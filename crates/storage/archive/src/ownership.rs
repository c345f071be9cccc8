//! Whether a bucket holds a catalog's archive, as far as the archive itself can show.
//!
//! Every segment names its cluster, and the catalog knows which segment was written last. That
//! exposes an empty bucket, another cluster's, and an old copy. A copy that was made since the last
//! segment looks like the original, and only the other brokers can tell the two apart.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, ArchiveSegment, ArchiveSegmentNumber, Catalog, Era, Founding};
use weir_index::BucketError;
use weir_types::{BootId, CatalogVersion, ClusterId, Generation};

use crate::store::{Archive, SNAPSHOTS};

/// How long [`owner_unless_down`] waits for a bucket that fails, that is silent, and that answers.
const WAITS_THROUGH_ERRORS: Duration = Duration::from_secs(2);
const WAITS_THROUGH_SILENCE: Duration = Duration::from_secs(8);
const WAITS_FOR_A_SLOW_BUCKET: Duration = Duration::from_secs(20);

/// Fails unless the bucket holds all that `catalog` knows to be archived. It may hold more.
pub async fn check_holds_archive(
    bucket: &dyn Bucket,
    catalog: &Catalog,
) -> Result<(), ArchiveError> {
    let (archive, last) =
        (Archive::of(bucket, catalog.founding()), catalog.archive_end().next_segment.previous());
    let found = match archive.segment(last.unwrap_or_default()).await? {
        Some(segment) => segment,
        // A catalog that lags may name a segment that has been pruned since.
        None => match Archive::find(bucket).await?.newest_segment().await? {
            Some(newest) => newest,
            None => return last.map_or(Ok(()), |_| Err(ArchiveError::Empty)),
        },
    };
    if found.founding.cluster != catalog.cluster() {
        return Err(ArchiveError::Foreign { found: found.founding.cluster });
    }
    match last {
        Some(_) if found.generation > catalog.generation() => {
            Err(ArchiveError::Fenced { by: found.generation })
        }
        Some(last) if found.number < last || found.generation != catalog.generation() => {
            Err(ArchiveError::OldCopy { lacks: last })
        }
        _ => Ok(()),
    }
}

/// Whether the bucket answers that it has this segment.
pub async fn has_segment(
    bucket: &dyn Bucket,
    founding: Founding,
    number: ArchiveSegmentNumber,
    through: CatalogVersion,
) -> bool {
    let found = Archive::of(bucket, founding).segment(number).await;
    matches!(found, Ok(Some(segment)) if segment.through() == through)
}

/// The archive's newest segment, if `catalog` does not know it to be archived. Another cluster's or
/// an earlier generation's says nothing about this one's disks.
pub async fn newest_segment_beyond(
    bucket: &dyn Bucket,
    catalog: &Catalog,
) -> Result<Option<ArchiveSegment>, ArchiveError> {
    let (archive, next) =
        (Archive::of(bucket, catalog.founding()), catalog.archive_end().next_segment);
    // An old disk may serve if there is none, so a listing that lags must not be the only witness.
    let has_next = archive.segment(next).await?.is_some();
    let Some(number) = archive.segments(next).await?.pop() else {
        let lags = BucketError::Unavailable("a listing lacks an object that can be read".into());
        return if has_next { Err(lags.into()) } else { Ok(None) };
    };
    let newest = archive.existing_segment(number).await?;
    let is_ours =
        newest.founding.cluster == catalog.cluster() && newest.generation >= catalog.generation();
    Ok(is_ours.then_some(newest))
}

/// The cluster and the generation that last wrote to the archive, if there is one.
pub async fn owner(bucket: &dyn Bucket) -> Result<Option<(ClusterId, Generation)>, ArchiveError> {
    Ok(Archive::find(bucket)
        .await?
        .newest_segment()
        .await?
        .map(|it| (it.founding.cluster, it.generation)))
}

/// Who last wrote to the archive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Owner {
    pub cluster: ClusterId,
    pub generation: Generation,
    /// Sought only for an era's first generation, which a rehearsal on another copy may share.
    pub restored_by: Option<BootId>,
}

/// [`owner`], for a caller that must go on without the bucket. One more request tells slow from down.
pub async fn owner_unless_down(bucket: &dyn Bucket) -> Option<Owner> {
    let is_down = async {
        let sign_of_life = timeout(WAITS_THROUGH_SILENCE, bucket.list(SNAPSHOTS, None));
        if let (Ok(Ok(_)), ()) = futures::join!(sign_of_life, sleep(WAITS_THROUGH_ERRORS)) {
            sleep(WAITS_FOR_A_SLOW_BUCKET).await;
        }
    };
    let mut found = None;
    let search = async {
        let (cluster, generation) = owner(bucket).await.ok()??;
        let owner = found.insert(Owner { cluster, generation, restored_by: None });
        if (1..=Era::LAST.0).any(|era| Era(era).first_generation() == generation) {
            let archive = Archive::find(bucket).await.ok()?;
            let newest = archive.snapshot(archive.snapshots().await.ok()?.pop()?).await.ok()?;
            owner.restored_by = newest.restored_by().filter(|_| newest.generation() == generation);
        }
        Some(())
    };
    tokio::select! {
        biased;
        _ = search => {}
        () = is_down => {}
    }
    found
}
