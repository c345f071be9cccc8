//! Looks every few seconds whether a restore or a revival has taken the archive from this catalog.

use std::sync::Arc;

use weir_catalog::{ANSWER_ROLL_CALL_EVERY, ArchiveError, ArchiveSegmentNumber, Catalog, Claim};
use weir_machine::interface::bucket_check::CheckJob;
use weir_types::Moment;

use super::BucketCheck;
use crate::peer_table::PeerTable;

#[derive(Default)]
pub(super) struct Claims {
    /// `NEVER` while a look is under way.
    look_at: Moment,
    /// With the claim that began the catalog from which it took the archive.
    found: Option<(ArchiveSegmentNumber, Claim)>,
    rumour: Rumour,
}

/// A peer's word that the cluster was restored. It holds until this broker has looked for itself, since
/// the peer's bucket may be a copy.
#[derive(Clone, Copy, Default, PartialEq)]
enum Rumour {
    #[default]
    None,
    Heard,
    BeingChecked,
    Checked,
}

fn is_a_restore_announced(peer_table: &PeerTable) -> bool {
    peer_table.brokers.values().any(|it| it.bucket.has_found_a_restore)
}

impl Claims {
    pub fn poll(
        &mut self,
        now: Moment,
        catalog: &Arc<Catalog>,
        peer_table: &PeerTable,
        start: impl FnOnce(CheckJob),
    ) {
        self.rumour = match (self.rumour, is_a_restore_announced(peer_table)) {
            (Rumour::None, true) => Rumour::Heard,
            (Rumour::Checked, false) => Rumour::None,
            (rumour, _) => rumour,
        };
        if self.rumour == Rumour::Heard && self.look_at != Moment::NEVER {
            (self.rumour, self.look_at) = (Rumour::BeingChecked, now);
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
            if self.rumour == Rumour::BeingChecked {
                self.rumour = Rumour::Checked;
            }
        }
    }
}

impl BucketCheck {
    pub fn has_heard_of_a_restore(&self, peer_table: &PeerTable) -> bool {
        match self.claims.rumour {
            Rumour::None => is_a_restore_announced(peer_table),
            Rumour::Heard | Rumour::BeingChecked => true,
            Rumour::Checked => false,
        }
    }

    /// One in a copy of the bucket does not count.
    pub fn claim(&self, catalog: &Catalog) -> Option<&Claim> {
        let (of, claim) = self.claims.found.as_ref()?;
        (*of == catalog.archive_end().claim && !self.is_mistaken()).then_some(claim)
    }
}
