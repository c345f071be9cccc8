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
    /// The catalog's, at the last poll.
    next_segment: Option<ArchiveSegmentNumber>,
    /// With the claim that began the catalog from which it took the archive.
    found: Option<(ArchiveSegmentNumber, Claim)>,
}

impl Claims {
    pub fn poll(&mut self, now: Moment, catalog: &Arc<Catalog>, start: impl FnOnce(CheckJob)) {
        // A catalog that has lost its archive adds nothing to it. So a new segment is as good as a look.
        let next = catalog.archive_end().next_segment;
        let has_archived = self.next_segment.replace(next).is_some_and(|last| last < next);
        if has_archived && self.found.is_none() {
            self.look_at = self.look_at.max(now + ANSWER_ROLL_CALL_EVERY);
        }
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
