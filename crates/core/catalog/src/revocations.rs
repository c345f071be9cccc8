//! Whose rights were lately taken away. Brokers tell each other, so that one whose copy of the catalog
//! lags can hold back those users, and go on serving all the others.
//!
//! Invariant: it may call a user revoked who was not, but never the other way round.

use std::sync::Arc;

use weir_access::EVERY;
use weir_types::CatalogVersion;

use crate::Subject;
use crate::recent_changes::RecentChanges;

/// Each takes about twelve bytes of every broker heartbeat.
const REMEMBERED: usize = 64;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Revocations(pub(crate) Arc<RecentChanges>);

impl Revocations {
    /// Whether the user may have fewer rights than a catalog of that version gives it.
    pub fn may_touch(&self, user: &str, since: CatalogVersion) -> bool {
        self.0.any_since(since, &[user, EVERY].map(Subject::user))
    }

    pub(crate) fn push(&mut self, version: CatalogVersion, user: Subject) {
        let recent = Arc::make_mut(&mut self.0);
        recent.push(version, user);
        recent.keep_only(REMEMBERED);
    }
}
