//! What a link may change. It may be paused or cut off for any time, and so acts on what it saw long ago.
//!
//! Invariant: a link's command names topics, and takes effect only if all of them are still linked. A topic's
//! source never changes, so they are linked to the source that the link saw. And no link adds an ACL that
//! somebody else has removed.

use std::sync::Arc;

use weir_access::AccessChange;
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
        // Once more have been removed than are remembered, any ACL may have been among them.
        if let Command::Access(AccessChange::AddAcl(acl)) = command
            && !linked.is_empty()
            && self.removed_acls.any_since(CatalogVersion(0), &[Subject::acl(acl)])
        {
            return Err(Rejection::AclWasRemoved);
        }
        Ok(())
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
            removed.iter().for_each(|acl| all.push(version, Subject::acl(acl)));
        }
    }
}
