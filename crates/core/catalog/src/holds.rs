//! What the catalog stores for `disaster::holds`, `transactional_inputs` and `first_commits`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use immutable_chunkmap::set::Set;
use weir_types::{CatalogVersion, PartitionId, ShardId, Term, TopicId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holds {
    /// The latest disaster that has held transactions.
    pub transactions_since: Option<CatalogVersion>,
    /// The command that ended that hold. It counts once it is archived.
    pub transactions_resumed_at: Option<CatalogVersion>,
    pub expiry: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct TransactionalInputs {
    pub by_shard: BTreeMap<ShardId, Set<TopicId, 128>>,
    /// These shards may have more, from before that version: the upgrade, or a revival.
    pub incomplete: BTreeMap<ShardId, CatalogVersion>,
    pub first_commits: BTreeMap<ShardId, Arc<FirstCommits>>,
}

/// The term of the shard's leader that listed it, and a serial number in that term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FirstCommitId(pub Term, pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FirstCommit {
    pub id: FirstCommitId,
    pub group: String,
    /// Whose share it takes.
    pub user: String,
    pub partitions: BTreeSet<PartitionId>,
}

/// One shard's, each with the command that listed it.
pub(crate) type FirstCommits = BTreeMap<FirstCommitId, (Arc<FirstCommit>, CatalogVersion)>;

impl FirstCommit {
    pub fn weight(&self) -> usize {
        64 + self.group.len() + self.user.len() + size_of::<PartitionId>() * self.partitions.len()
    }
}
