//! Whether this catalog is the one that the bucket's archive belongs to.
//!
//! It may not be: the bucket may be another cluster's, or empty; a restore may have taken it over;
//! or every broker may have come back from an old disk. Such a catalog writes and deletes nothing.

use super::Keeper;
use crate::archive::{Body, Slot};
use crate::{ArchiveError, Catalog, Command, check_holds_archive};

impl Keeper<'_> {
    pub(super) async fn check_standing(&self) -> Result<(), ArchiveError> {
        let (archive, catalog) = (self.archive(), self.seat.catalog());
        let next = catalog.archive.next_slot;
        check_holds_archive(self.bucket, &catalog).await?;
        if let Some(ahead) = archive.slot(next).await? {
            self.check_owner(&catalog, &ahead).await?;
            if ahead.through() > self.seat.catalog().version() {
                return Err(ArchiveError::Overtaken { slot: next });
            }
        }
        archive.check_never_pruned(next).await?;
        // Without it, going on would leave a gap in the archive.
        if let Some(last) = next.previous() {
            archive.existing_slot(last).await?;
        }
        Ok(())
    }

    /// Checks that a slot holds the start of what `catalog` would have put there.
    pub(super) async fn check_own(
        &self,
        catalog: &Catalog,
        held: &Slot,
    ) -> Result<(), ArchiveError> {
        self.check_owner(catalog, held).await?;
        let is_own = match &held.body {
            Body::Founding => held.founding == catalog.first_founding,
            Body::Commands(commands) => {
                commands.iter().eq(catalog.backlog.iter().take(commands.len()))
            }
            Body::Claim { .. } | Body::Revival { .. } => false,
        };
        if is_own && held.after == catalog.archive.through {
            Ok(())
        } else {
            Err(ArchiveError::Overtaken { slot: held.number })
        }
    }

    async fn check_owner(&self, catalog: &Catalog, slot: &Slot) -> Result<(), ArchiveError> {
        if slot.founding.cluster != catalog.cluster() {
            return Err(ArchiveError::Foreign { found: slot.founding.cluster });
        }
        if slot.generation > catalog.generation() {
            // If this is lost, the claim is found again: it is never pruned.
            self.seat.propose(Command::Fence { by: slot.generation }).await;
            return Err(ArchiveError::Fenced { by: slot.generation });
        }
        if matches!(slot.body, Body::Revival { .. }) && slot.number > catalog.archive.claim {
            // The broker may have begun to follow the revived catalog since this keeper looked.
            self.seat.propose(Command::Supersede { incarnation: catalog.incarnation }).await;
            return Err(ArchiveError::Superseded);
        }
        Ok(())
    }
}
