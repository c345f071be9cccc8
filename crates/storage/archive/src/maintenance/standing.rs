//! Whether this catalog is the one that the bucket's archive belongs to.
//!
//! It may not be: the bucket may be another cluster's, or empty; a restore may have taken it over;
//! or every broker may have come back from an old disk. Such a catalog writes and deletes nothing.

use weir_bucket::Bucket;
use weir_catalog::{ArchiveError, ArchiveSegment, Body, Catalog, Command};

use super::{LocalBroker, Maintenance, Trouble};
use crate::check_holds_archive;
use crate::store::Archive;

const UNCONFIRMED: &str = "the archive is not as this broker left it, and it cannot confirm that it \
                           still leads the catalog";

impl Maintenance<'_> {
    pub(super) async fn check_standing(&self) -> Result<(), ArchiveError> {
        check_standing(self.bucket, self.broker).await
    }

    /// A successor's segments and its pruning look the same as an old disk or a lost object, and
    /// the advice for those can lose data. A broker that hears of a successor ends its maintenance.
    pub(super) async fn unless_deposed(&self, trouble: Trouble) -> Result<(), Trouble> {
        match self.broker.propose(Command::BARRIER).await {
            Some(_) => Err(trouble),
            None => Err(UNCONFIRMED.into()),
        }
    }

    /// A restore or a revival that has claimed the archive deletes by a catalog of its own. So an
    /// object that this catalog misses is called missing only if no claim is in its way.
    pub(super) async fn check_unclaimed(&self, catalog: &Catalog) -> Result<(), ArchiveError> {
        let next = catalog.archive_end().next_segment;
        for number in [next, next.next()] {
            if let Some(ahead) = self.archive().segment(number).await? {
                check_owner(self.broker, catalog, &ahead).await?;
            }
        }
        Ok(())
    }

    /// Checks that a segment holds the start of what `catalog` would have put there.
    pub(super) async fn check_own(
        &self,
        catalog: &Catalog,
        held: &ArchiveSegment,
    ) -> Result<(), ArchiveError> {
        check_owner(self.broker, catalog, held).await?;
        if catalog.would_write(held) {
            Ok(())
        } else {
            Err(ArchiveError::Overtaken { segment: held.number })
        }
    }
}

/// Any broker may ask, once its copy of the catalog is current.
pub(super) async fn check_standing(
    bucket: &dyn Bucket,
    broker: &dyn LocalBroker,
) -> Result<(), ArchiveError> {
    loop {
        let catalog = broker.catalog();
        let next = catalog.archive_end().next_segment;
        match check_standing_of(bucket, broker, &catalog).await {
            // On a slow bucket this very catalog may have gone on meanwhile, and so have written
            // a snapshot, or pruned. One whose disks are old archives nothing, and is told at once.
            Err(ArchiveError::Overtaken { .. } | ArchiveError::Missing { .. })
                if broker.catalog().archive_end().next_segment != next => {}
            standing => return standing,
        }
    }
}

async fn check_standing_of(
    bucket: &dyn Bucket,
    broker: &dyn LocalBroker,
    catalog: &Catalog,
) -> Result<(), ArchiveError> {
    let archive = Archive::of(bucket, catalog.founding());
    let next = catalog.archive_end().next_segment;
    check_holds_archive(bucket, catalog).await?;
    if let Some(ahead) = archive.segment(next).await? {
        check_owner(broker, catalog, &ahead).await?;
        if ahead.through() > broker.catalog().version() {
            return Err(ArchiveError::Overtaken { segment: next });
        }
    }
    archive.check_never_pruned(next).await?;
    // Without it, going on would leave a gap in the archive.
    if let Some(last) = next.previous() {
        archive.existing_segment(last).await?;
    }
    Ok(())
}

async fn check_owner(
    broker: &dyn LocalBroker,
    catalog: &Catalog,
    segment: &ArchiveSegment,
) -> Result<(), ArchiveError> {
    if segment.founding.cluster != catalog.cluster() {
        return Err(ArchiveError::Foreign { found: segment.founding.cluster });
    }
    if segment.generation > catalog.generation() {
        // If this is lost, the claim is found again: it is never pruned.
        broker.propose(Command::Fence { by: segment.generation }).await;
        return Err(ArchiveError::Fenced { by: segment.generation });
    }
    if matches!(segment.body, Body::Revival { .. }) && segment.number > catalog.archive_end().claim
    {
        // The broker may have begun to follow the revived catalog since this task looked.
        broker.propose(Command::Supersede { incarnation: catalog.incarnation() }).await;
        return Err(ArchiveError::Superseded);
    }
    Ok(())
}
