//! What a link may change. It may be paused or cut off for any time, and so acts on what it saw long ago.
//!
//! Invariant: a link's command names topics, and takes effect only if all of them are still linked. A topic's
//! source never changes, so they are linked to the source that the link saw. And no link adds an allowance that
//! somebody else has removed. A denial widens nothing, so it may always come back.

use std::sync::Arc;

use weir_access::{AccessChange, Acl, Permission};
use weir_types::{CatalogVersion, TopicId};

use crate::command::Accepted;
use crate::{Catalog, Command, Outcome, Rejection, Subject};

impl Catalog {
    /// Makes a requested command a link's. Before cluster version 8, only its broker checks those topics.
    pub fn of_a_link(&self, mut requested: Command, topics: Vec<TopicId>) -> Command {
        if let Command::Requested { linked, .. } = &mut requested
            && self.cluster_version.guards_links()
        {
            *linked = topics;
        }
        requested
    }

    pub(crate) fn check_link(
        &self,
        linked: &[TopicId],
        command: &Command,
    ) -> Result<(), Rejection> {
        if !linked.iter().all(|&id| self.topic_by_id(id).is_some_and(|it| it.settings.is_linked)) {
            return Err(Rejection::NotLinked);
        }
        let Some(acl) = added_allowance(command).filter(|_| !linked.is_empty()) else {
            return Ok(());
        };
        let removed = &self.removed_acls;
        if removed.any_since(removed.forgotten_through, &[Subject::acl(acl)]) {
            return Err(Rejection::AclWasRemoved);
        }
        if removed.forgotten_through > CatalogVersion(0) {
            return Err(Rejection::AclMayHaveBeenRemoved);
        }
        Ok(())
    }

    /// For the broker of a link's command. Before cluster version 8, all that is known is whose ACLs were lately removed.
    pub fn may_undo_a_removal_at_version_7(&self, command: &Command) -> bool {
        let recent = &self.recent_access_changes;
        !self.cluster_version.guards_links()
            && added_allowance(command).is_some_and(|acl| {
                recent.any_since(recent.forgotten_through, &[Subject::acls_removed(&acl.user)])
            })
    }

    /// A link's own removals follow the source, which may give the same right again.
    pub(crate) fn note_removed_acls(
        &mut self,
        linked: &[TopicId],
        accepted: &Accepted,
        version: CatalogVersion,
    ) {
        if let Accepted::Changed(Outcome::AccessChanged(removed), _) = accepted
            && linked.is_empty()
            && self.cluster_version.guards_links()
            && self
                .stored_topics()
                .any(|it| it.settings.is_linked || it.settings.former_link().is_some())
        {
            let all = Arc::make_mut(&mut self.removed_acls);
            let allowances = removed.iter().filter(|it| it.permission == Permission::Allow);
            allowances.for_each(|acl| all.push(version, Subject::acl(acl)));
        }
    }
}

fn added_allowance(command: &Command) -> Option<&Acl> {
    match command {
        Command::Access(AccessChange::AddAcl(acl)) if acl.permission == Permission::Allow => {
            Some(acl)
        }
        _ => None,
    }
}
