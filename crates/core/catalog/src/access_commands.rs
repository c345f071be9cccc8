//! The command that changes users and ACLs.

use std::sync::Arc;

use weir_access::AccessChange;
use weir_types::CatalogVersion;

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::{Catalog, Outcome, Rejection, Revocations, Subject};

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
        let removed = match change {
            AccessChange::AddAcl(acl) if acl.is_lockout() && self.checks_requests() => {
                Arc::make_mut(&mut self.access).lock_out(acl);
                Vec::new()
            }
            change => Arc::make_mut(&mut self.access).apply(change)?,
        };
        let took_nothing = is_removal && removed.is_empty();
        if let Some(user) = revoked.filter(|_| self.checks_requests() && !took_nothing) {
            self.revocations.push(version, user);
        }
        Ok(Accepted::Changed(Outcome::AccessChanged(removed), Reveals::Nothing))
    }
}
