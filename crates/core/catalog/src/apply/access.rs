//! The command that changes users and ACLs.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_access::{AccessChange, EVERY, Permission};
use weir_types::CatalogVersion;

use crate::backlog::Reveals;
use crate::command::Accepted;
use crate::{Catalog, Outcome, Rejection, Revocations, Subject};

/// A change that takes rights from more users is noted as one for `User:*`.
const MOST_NAMED: usize = 1024;

impl Catalog {
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    pub(crate) fn change_access(
        &mut self,
        change: AccessChange,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        if matches!(&change, AccessChange::AddAcl(acl) if acl.user.len() > weir_access::LONGEST_NAME)
            && !self.cluster_version.has_long_user_names()
        {
            return Err(weir_access::BadChange::BadName.into());
        }
        let mut revoked: BTreeSet<_> = match (&change, change.revoked_user()) {
            (AccessChange::RemoveAcls(_), _) => BTreeSet::new(),
            // A broker that misses it need not stop those who were never allowed what it denies.
            (AccessChange::AddAcl(denial), Some(EVERY)) => {
                self.access.losers_by(denial).take(MOST_NAMED + 1).map(Subject::user).collect()
            }
            (_, user) => user.map(Subject::user).into_iter().collect(),
        };
        let seeds_decoys =
            matches!(change, AccessChange::Relock(_)) || self.access.users().next().is_none();
        let removed = match change {
            AccessChange::AddAcl(acl) if acl.is_lockout() => {
                Arc::make_mut(&mut self.access).lock_out(acl);
                Vec::new()
            }
            change => Arc::make_mut(&mut self.access).apply(change, self.cluster_version)?,
        };
        if seeds_decoys {
            Arc::make_mut(&mut self.access).seed_decoys();
        }
        let allowances = removed.iter().filter(|acl| acl.permission == Permission::Allow);
        revoked.extend(allowances.map(|acl| Subject::user(&acl.user)));
        if revoked.len() > MOST_NAMED {
            revoked = [Subject::user(EVERY)].into();
        }
        revoked.into_iter().for_each(|user| self.revocations.push(version, user));
        Ok(Accepted::Changed(Outcome::AccessChanged(removed), Reveals::Nothing))
    }
}
