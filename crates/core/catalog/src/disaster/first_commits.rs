//! The partitions in which a group is making its first commit, within a transaction.
//!
//! A disaster can take such a commit with its output, and leave no trace of it in the shard's history. Told
//! "no offset", the application might start at the end. This list outlasts the shard's log, so the next log
//! gives the group a start.
//!
//! Invariant: a shard takes such a commit only once the archive has its listing, or is overdue with it. It has
//! that forgotten only once a seal holds the commit.

use std::sync::Arc;

use weir_types::{CatalogVersion, ShardId};

use crate::Catalog;
use crate::command::Accepted;
use crate::holds::{FirstCommit, FirstCommitId};

impl Catalog {
    /// In the order of their ids.
    pub fn first_commits(&self, shard: ShardId) -> impl Iterator<Item = &FirstCommit> {
        let all = self.transactional_inputs.first_commits.get(&shard).into_iter();
        all.flat_map(|it| it.values()).map(|(it, _)| &**it)
    }

    /// `None` if it is not listed.
    pub fn is_first_commit_archived(&self, shard: ShardId, id: FirstCommitId) -> Option<bool> {
        Some(self.first_commit_listed_at(shard, id)? <= self.archive.through)
    }

    pub fn first_commit_listed_at(
        &self,
        shard: ShardId,
        id: FirstCommitId,
    ) -> Option<CatalogVersion> {
        Some(self.transactional_inputs.first_commits.get(&shard)?.get(&id)?.1)
    }

    pub(crate) fn change_first_commits(
        &mut self,
        shard: ShardId,
        mut listed: Vec<FirstCommit>,
        mut forgotten: Vec<FirstCommitId>,
        version: CatalogVersion,
    ) -> Accepted {
        listed.retain(|it| self.is_first_commit_archived(shard, it.id).is_none());
        forgotten.retain(|&id| self.is_first_commit_archived(shard, id).is_some());
        // A revival can lose the upgrade that the shard had seen.
        if (listed.is_empty() && forgotten.is_empty())
            || !self.cluster_version.holds_after_disasters()
        {
            return Accepted::Unchanged;
        }
        let by_shard = &mut Arc::make_mut(&mut self.transactional_inputs).first_commits;
        let all = Arc::make_mut(by_shard.entry(shard).or_default());
        all.extend(listed.into_iter().map(|it| (it.id, (Arc::new(it), version))));
        forgotten.iter().for_each(|id| drop(all.remove(id)));
        by_shard.retain(|_, all| !all.is_empty());
        Accepted::DONE
    }
}
