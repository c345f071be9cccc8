//! Whether this broker is in touch with the catalog.
//!
//! One bad link, or a stalled disk, can cut a broker off from the catalog while it still reaches
//! its shards' majorities. It would go on leading them, but could seal nothing and would learn of
//! no new topic. So a broker that is out of touch transfers the leadership of its shards to one
//! that is not.
//!
//! To be a little behind is normal, since every seal raises the catalog's version. To be behind in
//! users and ACLs keeps clients from logging in, so that is watched by itself.

use std::time::Duration;

use weir_catalog::Catalog;
use weir_types::{CatalogVersion, LogId, Moment};

use crate::peer_table::PeerTable;
use crate::{AccessRules, BrokerReport};

/// Longer than the catalog's election, or than a healthy copy ever lags.
const PATIENCE: Duration = Duration::from_secs(3);
/// Once one broker has been heard, all that are up and in reach are within this.
const HEARS_ALL_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Contact {
    /// A version that a peer had and this broker lacks, and when that was first seen.
    lacks: Option<(CatalogVersion, Moment)>,
    leaderless_since: Option<Moment>,
    /// A proposal is overdue, and no entry has been applied since.
    pub is_unanswered: bool,
    /// The newest catalog that it has heard of, and the version of that one's access rules.
    newest: (CatalogVersion, Option<u64>),
    first_heard_at: Option<Moment>,
    /// Since it started, it has heard the catalog's leader, or else whoever there is to hear.
    is_informed: bool,
}

impl Contact {
    pub fn observe(&mut self, now: Moment, own: CatalogVersion, peer_table: &PeerTable) {
        let newest = peer_table.brokers.values().map(|broker| broker.catalog_version).max();
        let still_lacks = self.lacks.filter(|&(version, _)| own < version && newest > Some(own));
        self.lacks = still_lacks.or(newest.filter(|&newest| own < newest).map(|it| (it, now)));
        let is_leaderless = peer_table.leader(LogId::Catalog).is_none();
        self.leaderless_since = is_leaderless.then(|| self.leaderless_since.unwrap_or(now));
        self.is_informed |=
            !is_leaderless || self.first_heard_at.is_some_and(|at| now - at >= HEARS_ALL_WITHIN);
    }

    /// Before cluster version 4 a peer does not say which rules it has. A broker that starts then
    /// takes all that the catalog's leader has for a change of rules.
    pub fn hear(&mut self, now: Moment, peer: &BrokerReport, leads: bool) {
        self.first_heard_at.get_or_insert(now);
        if peer.access_version.is_some() || (leads && !self.is_informed) {
            self.newest = self.newest.max((peer.catalog_version, peer.access_version));
        }
    }

    pub fn access_rules(&self, own: &Catalog) -> AccessRules {
        let (version, rules) = self.newest;
        if !self.is_informed {
            AccessRules::Unchecked
        } else if own.version() < version && rules != Some(own.access().version()) {
            AccessRules::ReplacedBy(version)
        } else {
            AccessRules::Current
        }
    }

    pub fn has_long_lagged(&self, now: Moment) -> bool {
        self.lacks.is_some_and(|(_, since)| now - since >= PATIENCE)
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
