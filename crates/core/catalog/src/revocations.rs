//! Whose rights were lately taken away. Brokers tell each other, so that one whose copy of the catalog
//! lags can hold back those users, and go on serving all the others.
//!
//! Invariant: it may call a user revoked who was not, but never the other way round.

use std::sync::Arc;

use weir_access::EVERY;
use weir_types::CatalogVersion;

use crate::Subject;
use crate::recent_changes::RecentChanges;

/// So many are told even to a broker that is not known to lack them. Each takes about twelve bytes.
const ALWAYS_TOLD: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revocations(pub(crate) Arc<RecentChanges>);

impl Revocations {
    /// Whether the user may have fewer rights than a catalog of that version gives it.
    pub fn may_touch(&self, user: &str, since: CatalogVersion) -> bool {
        self.0.any_since(since, &[user, EVERY].map(Subject::user))
    }

    /// What to tell a broker whose catalog was last heard to have that version.
    pub fn for_a_broker_at(&self, version: Option<CatalogVersion>) -> Self {
        let RecentChanges { forgotten_through, changes } = &*self.0;
        // One that has missed more than are remembered must doubt everybody anyway.
        let known = match version.filter(|it| it >= forgotten_through) {
            Some(version) => changes.partition_point(|&(at, _)| at <= version),
            None => changes.len(),
        };
        let Some(last_untold) = known.min(changes.len().saturating_sub(ALWAYS_TOLD)).checked_sub(1)
        else {
            return self.clone();
        };
        let told = changes.range(last_untold + 1..).copied().collect();
        Self(Arc::new(RecentChanges { forgotten_through: changes[last_untold].0, changes: told }))
    }

    pub fn go_further_back_than(&self, other: &Self) -> bool {
        self.0.forgotten_through < other.0.forgotten_through
    }

    pub(crate) fn push(&mut self, version: CatalogVersion, user: Subject) {
        Arc::make_mut(&mut self.0).push(version, user);
    }
}
