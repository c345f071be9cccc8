//! Revives the catalog, when the operator has asked that of this broker as its best survivor.
//!
//! Invariant: a revival keeps nothing that matters. If the process ends halfway, the log is as it
//! was, and the operator asks again. If the log finds a leader meanwhile, its revival is called off.

use std::time::Duration;

use weir_catalog::{ArchiveError, Catalog};
use weir_types::{BootId, LogId, Moment};

use crate::bucket_check::BucketCheck;
use crate::interface::job::BucketJob;
use crate::output::Output;
use crate::peer_table::PeerTable;

pub(crate) const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);
pub(crate) const UNSURE_OF_THE_BUCKET: &str =
    "it waits for the other brokers to agree that it has the right bucket";

pub(crate) struct CatalogRevival {
    attempt: Option<Attempt>,
    /// Each job has a name of its own.
    last_name: BootId,
}

#[derive(Default)]
struct Attempt {
    /// `NEVER` while it is under way.
    try_at: Moment,
    failure: Option<String>,
}

impl CatalogRevival {
    pub fn new(boot_id: BootId) -> Self {
        Self { attempt: None, last_name: boot_id }
    }

    pub fn ask(&mut self) {
        self.attempt.get_or_insert_default();
    }

    pub fn poll(
        &mut self,
        now: Moment,
        catalog: &Catalog,
        bucket_check: &BucketCheck,
        peer_table: &PeerTable,
        out: &mut Output,
    ) {
        let is_led = peer_table.leader(LogId::Catalog).is_some();
        self.attempt.take_if(|it| it.try_at != Moment::NEVER && is_led);
        let Some(attempt) = self.attempt.as_mut().filter(|it| now >= it.try_at) else { return };
        if !bucket_check.is_right_by_those_left(now, peer_table) {
            attempt.failure = Some(UNSURE_OF_THE_BUCKET.into());
            return;
        }
        attempt.try_at = Moment::NEVER;
        self.last_name.0 = self.last_name.0.wrapping_add(1);
        let (survivor, up) =
            (Box::new(catalog.clone()), peer_table.brokers.keys().copied().collect());
        out.transfer(BucketJob::ReviveCatalog { survivor, up, by: self.last_name });
    }

    /// Returns the catalog's next incarnation, once this broker has claimed the archive for it.
    pub fn finished(
        &mut self,
        now: Moment,
        revived: Result<Box<Catalog>, ArchiveError>,
    ) -> Option<Box<Catalog>> {
        let failure = revived.as_ref().err().map(ArchiveError::to_string);
        self.attempt =
            failure.is_some().then(|| Attempt { try_at: now + TRY_AGAIN_AFTER, failure });
        revived.ok()
    }

    /// With what holds it up, if anything does.
    pub fn under_way(&self) -> Option<(LogId, Option<String>)> {
        Some((LogId::Catalog, self.attempt.as_ref()?.failure.clone()))
    }
}
