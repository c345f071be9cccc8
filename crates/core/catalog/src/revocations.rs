//! Whose rights were lately taken away. Brokers tell each other, so that one whose copy of the catalog
//! lags can hold back those users, and go on serving all the others.
//!
//! Invariant: it may call a user revoked who was not, but never the other way round.

use std::sync::Arc;

use weir_access::{AccessChange, EVERY};
use weir_types::CatalogVersion;

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::recent_changes::RecentChanges;
use crate::{Catalog, Outcome, Rejection, Subject};

/// Each takes about twelve bytes of every broker heartbeat.
const REMEMBERED: usize = 64;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Revocations(pub(crate) Arc<RecentChanges>);

impl Revocations {
    /// Whether the user may have fewer rights than a catalog of that version gives it.
    pub fn may_touch(&self, user: &str, since: CatalogVersion) -> bool {
        self.0.any_since(since, &[user, EVERY].map(Subject::user))
    }
}

impl Catalog {
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    pub(crate) fn change_access(
        &mut self,
        change: AccessChange,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        let revoked = change.revoked_user().map(Subject::user);
        let is_removal = matches!(change, AccessChange::RemoveAcls(_));
        let removed = Arc::make_mut(&mut self.access).apply(change)?;
        let took_nothing = is_removal && removed.is_empty();
        if let Some(user) = revoked.filter(|_| self.checks_requests() && !took_nothing) {
            let recent = Arc::make_mut(&mut self.revocations.0);
            recent.push(version, user);
            recent.keep_only(REMEMBERED);
        }
        Ok(Accepted::Changed(Outcome::AccessChanged(removed), Reveals::Nothing))
    }
}
