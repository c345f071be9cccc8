//! Begins the generation in which a single broker's cluster is a larger one.
//!
//! Invariant: the claim follows every command of that broker's catalog, and no command that it lacks.

use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, Body, Catalog};
use weir_types::BootId;

use crate::replay::read_catalog;
use crate::store::Archive;
use crate::survivor::check_descent;

/// Archives what only `own` has, and claims the next segment. Its broker must be stopped.
///
/// A call that was interrupted may be made again with the same `by`, until a second broker has joined.
pub async fn grow(
    bucket: &dyn Bucket,
    own: &Catalog,
    brokers: u16,
    by: BootId,
) -> Result<Catalog, ArchiveError> {
    assert!(own.is_single(), "a larger cluster grows while it runs");
    let archive = Archive::of(bucket, own.founding());
    let (mut catalog, _) = read_catalog(archive).await?;
    loop {
        let end = catalog.archive_end();
        if catalog.restored_by() == Some(by) && end.claim.next() == end.next_segment {
            return Ok(catalog);
        }
        check_descent(own, &catalog)?;
        if end.through > own.version() {
            return Err(ArchiveError::GrewMeanwhile);
        }
        let body = own.unarchived_beyond(end).unwrap_or(Body::Growth { brokers, by });
        catalog.replay(archive.fill(catalog.next_segment(body)).await?)?;
    }
}
