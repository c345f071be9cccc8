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

#[cfg(test)]
mod tests {
    use weir_catalog::{Command, Founding};
    use weir_machine::interface::message::BrokerHeartbeat;
    use weir_types::{BrokerId, ClusterId, ClusterVersion};

    use super::*;

    #[test]
    fn a_new_segment_does_not_put_off_the_look_that_a_peers_word_asks_for() {
        let (cluster, version, now) = (ClusterId(1), ClusterVersion::NEWEST, Moment::START);
        let founding = Founding { cluster, brokers: 1, shards: 1, replicas: 1, version };
        let (mut catalog, mut peers) = (Catalog::found(founding), PeerTable::default());
        let mut claims = Claims::default();
        claims.poll(now, &catalog.clone().into(), &peers, drop);
        claims.looked(now, catalog.archive_end().claim, Ok(None));

        let register = Command::Register { broker: BrokerId(0), info: Default::default() };
        catalog.apply(register).unwrap();
        let (segment, through) = (catalog.archive_end().next_segment, catalog.version());
        catalog.apply(Command::Archived { segment, through }).unwrap();
        assert!(catalog.archive_end().next_segment > segment);
        let mut word = BrokerHeartbeat::default();
        word.broker.bucket.has_found_a_restore = true;
        peers.hear(now, BrokerId(1), word);

        let mut looks = false;
        claims.poll(now, &catalog.into(), &peers, |_| looks = true);
        assert!(looks);
    }
}
