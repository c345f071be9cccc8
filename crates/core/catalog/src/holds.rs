//! What the catalog stores for `hold_commands` and `transactional_inputs`.

use std::collections::{BTreeMap, BTreeSet};

use weir_types::{CatalogVersion, ShardId, TopicId};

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
    /// The command that listed the cluster's first one.
    pub first_listed_at: Option<CatalogVersion>,
    pub by_shard: BTreeMap<ShardId, BTreeSet<TopicId>>,
    /// These shards may have more, from before that version: the upgrade, or a revival of the catalog.
    pub incomplete: BTreeMap<ShardId, CatalogVersion>,
}
