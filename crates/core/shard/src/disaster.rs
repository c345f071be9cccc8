//! What a shard must know of the restore or revival from which its log begins.

use weir_catalog::Catalog;
use weir_index::ObjectRef;
use weir_types::LogEnd;

/// What has come between a shard's last checkpoint and its next log. Every replica finds the same.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Disaster {
    /// The other shards have lost their ends too.
    pub is_a_restore: bool,
    /// Empty before cluster version 6.
    pub ends: Vec<LogEnd>,
}

impl Disaster {
    pub fn after(checkpoint: &ObjectRef, catalog: &Catalog) -> Self {
        let ends = catalog.log_ends_before(checkpoint.key.range.shard).to_vec();
        Self { is_a_restore: catalog.is_restored_since(checkpoint), ends }
    }
}
