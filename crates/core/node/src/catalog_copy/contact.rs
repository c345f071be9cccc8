//! Whether this broker is in touch with the catalog.
//!
//! One bad link, or a stalled disk, can cut a broker off from the catalog while it still reaches
//! its shards' majorities. It would go on leading them, but could seal nothing and would learn of
//! no new topic. So a broker that is out of touch transfers the leadership of its shards to one
//! that is not.

use std::time::Duration;

use weir_types::{CatalogVersion, LogId, Moment};

use crate::peer_table::PeerTable;

/// Longer than the catalog's election, or than a healthy copy ever lags.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Contact {
    /// A version that a peer had and this broker lacks, and when that was first seen.
    lacks: Option<(CatalogVersion, Moment)>,
    leaderless_since: Option<Moment>,
    /// A proposal is overdue, and no entry has been applied since.
    pub is_unanswered: bool,
}

impl Contact {
    pub fn observe(&mut self, now: Moment, own: CatalogVersion, peer_table: &PeerTable) {
        let newest = peer_table.brokers.values().map(|broker| broker.catalog_version).max();
        let still_lacks = self.lacks.filter(|&(version, _)| own < version && newest > Some(own));
        self.lacks = still_lacks.or(newest.filter(|&newest| own < newest).map(|it| (it, now)));
        let is_leaderless = peer_table.leader(LogId::Catalog).is_none();
        self.leaderless_since = is_leaderless.then(|| self.leaderless_since.unwrap_or(now));
    }

    /// For long enough that its shards would be better off elsewhere.
    pub fn is_lost(&self, now: Moment) -> bool {
        let mut troubled_since = self.lacks.iter().map(|it| it.1).chain(self.leaderless_since);
        self.is_unanswered || troubled_since.any(|since| now - since >= PATIENCE)
    }

    /// Stricter than "not lost", so that no shard changes hands while the catalog is down for all.
    pub fn is_good(&self, now: Moment) -> bool {
        self.leaderless_since.is_none() && !self.is_lost(now)
    }
}
