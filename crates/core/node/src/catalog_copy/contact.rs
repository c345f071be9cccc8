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

use weir_catalog::{Catalog, Revocations};
use weir_types::{CatalogVersion, LogId, Moment, assert_ascending, timing};

use super::proposals::RESEND_AFTER;
use crate::peer_table::PeerTable;
use crate::{AccessRules, BrokerReport};

/// Longer than the catalog's election, or than a healthy copy ever lags.
const LOST_AFTER: Duration = Duration::from_secs(3);
assert_ascending!(timing::ELECTION_MAX, LOST_AFTER);
/// Once one broker has been heard, all that are up and in reach are within this.
const HEARS_ALL_WITHIN: Duration = Duration::from_secs(1);
assert_ascending!(timing::BROKER_HEARTBEAT_IN_A_CROWD, HEARS_ALL_WITHIN);
/// Time for a proposal that the leader had left to be sent again, and applied.
const ANSWERED_WITHIN: Duration = RESEND_AFTER.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Contact {
    /// A version that a peer had and this broker lacks, and when that was first seen.
    lacks: Option<(CatalogVersion, Moment)>,
    leaderless_since: Option<Moment>,
    /// A proposal is overdue, and no entry has been applied since.
    is_unanswered: bool,
    log_moved_at: Moment,
    /// The newest catalog that it has heard of, and the version of that one's access rules.
    newest: (CatalogVersion, Option<u64>),
    /// As that one has them.
    pub revocations: Revocations,
    first_heard_at: Option<Moment>,
    /// Since it started, it has heard the catalog's leader, or else whoever there is to hear.
    is_informed: bool,
    /// The newest version that anybody had when it first heard the catalog's leader.
    first_goal: Option<CatalogVersion>,
    /// When this broker would first have served, but for that.
    ready_since: Option<Moment>,
}

impl Contact {
    pub fn observe(&mut self, now: Moment, own: CatalogVersion, peer_table: &PeerTable) {
        let newest = peer_table.brokers.values().map(|broker| broker.catalog_version).max();
        let still_lacks = self.lacks.filter(|&(version, _)| own < version && newest > Some(own));
        self.lacks = still_lacks.or(newest.filter(|&newest| own < newest).map(|it| (it, now)));
        let is_leaderless = peer_table.leader(LogId::Catalog).is_none();
        self.leaderless_since = is_leaderless.then(|| self.leaderless_since.unwrap_or(now));
        self.first_goal = self.first_goal.or(newest.filter(|_| !is_leaderless));
        self.is_informed |=
            !is_leaderless || self.first_heard_at.is_some_and(|at| now - at >= HEARS_ALL_WITHIN);
    }

    /// Whether a broker that could serve has yet to learn what changed while it was stopped. It waits
    /// only so long for a catalog that is down or out of its reach, since its shards may need it.
    pub fn delays_serving(&mut self, now: Moment, own: CatalogVersion) -> bool {
        let waited = now - *self.ready_since.get_or_insert(now);
        match self.first_goal {
            Some(goal) => own < goal && waited < LOST_AFTER,
            None => waited < HEARS_ALL_WITHIN,
        }
    }

    pub fn hear(&mut self, now: Moment, peer: &BrokerReport) {
        self.first_heard_at.get_or_insert(now);
        let heard = (peer.catalog_version, peer.access_version);
        let says_more = heard > self.newest
            || (heard == self.newest && peer.revocations.go_further_back_than(&self.revocations));
        if says_more && peer.access_version.is_some() {
            (self.newest, self.revocations) = (heard, peer.revocations.clone());
        }
    }

    pub fn log_has_moved(&mut self, now: Moment) {
        (self.is_unanswered, self.log_moved_at) = (false, now);
    }

    /// A seal that the leader leaves until the archive has caught up is no sign of silence: it would
    /// leave any other broker's too. The latest entry may be the one that ended that wait.
    pub fn proposal_is_overdue(&mut self, now: Moment, unarchived_bytes: u64) {
        self.is_unanswered = unarchived_bytes == 0 && now - self.log_moved_at >= ANSWERED_WITHIN;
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
        self.lacks.is_some_and(|(_, since)| now - since >= LOST_AFTER)
    }

    /// For long enough that its shards would be better off elsewhere.
    pub fn is_lost(&self, now: Moment) -> bool {
        let mut troubled_since = self.lacks.iter().map(|it| it.1).chain(self.leaderless_since);
        self.is_unanswered || troubled_since.any(|since| now - since >= LOST_AFTER)
    }

    /// Stricter than "not lost", so that no shard changes hands while the catalog is down for all.
    pub fn is_good(&self, now: Moment) -> bool {
        self.leaderless_since.is_none() && !self.is_lost(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a proposal that falls overdue this long after the last entry loses the catalog.
    fn is_lost(after: Duration, unarchived_bytes: u64) -> bool {
        let (mut contact, moved_at) = (Contact::default(), Moment::START + LOST_AFTER);
        contact.log_has_moved(moved_at);
        contact.proposal_is_overdue(moved_at + after, unarchived_bytes);
        contact.is_lost(moved_at + after)
    }

    #[test]
    fn a_seal_that_waited_for_the_archive_is_sent_again_before_it_counts_as_unanswered() {
        assert!(!is_lost(LOST_AFTER, 1));
        assert!(!is_lost(RESEND_AFTER, 0));
        assert!(is_lost(ANSWERED_WITHIN, 0));
    }
}
