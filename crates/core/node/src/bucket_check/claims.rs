//! Looks every few seconds whether a restore or a revival has taken the archive from this catalog.

use std::sync::Arc;

use weir_catalog::{ANSWER_ROLL_CALL_EVERY, ArchiveError, ArchiveSegmentNumber, Catalog, Claim};
use weir_machine::interface::bucket_check::CheckJob;
use weir_types::Moment;

use super::BucketCheck;

#[derive(Default)]
pub(super) struct Claims {
    /// `NEVER` while a look is under way.
    look_at: Moment,
    /// With the claim that began the catalog from which it took the archive.
    found: Option<(ArchiveSegmentNumber, Claim)>,
}

impl Claims {
    pub fn poll(&mut self, now: Moment, catalog: &Arc<Catalog>, start: impl FnOnce(CheckJob)) {
        if now >= self.look_at {
            self.look_at = Moment::NEVER;
            start(CheckJob::LookForAClaim(catalog.clone()));
        }
    }

    /// An outage takes nothing back.
    pub fn looked(
        &mut self,
        now: Moment,
        of: ArchiveSegmentNumber,
        found: Result<Option<Claim>, ArchiveError>,
    ) {
        self.look_at = now + ANSWER_ROLL_CALL_EVERY;
        if let Ok(found) = found {
            self.found = found.map(|claim| (of, claim));
        }
    }
}

impl BucketCheck {
    /// One in a copy of the bucket does not count.
    pub fn claim(&self, catalog: &Catalog) -> Option<&Claim> {
        let (of, claim) = self.claims.found.as_ref()?;
        (*of == catalog.archive_end().claim && !self.is_mistaken()).then_some(claim)
    }
}
