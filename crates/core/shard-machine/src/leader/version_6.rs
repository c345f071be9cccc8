//! What a leader does only on the way out of cluster version 6. The next release can delete this module.

use weir_catalog::Catalog;
use weir_shard::Shard;

/// Whether the assignment that brings version 7 must wait until the log has heard of a revival.
///
/// One at version 6 began no hold in the catalog, and a ledger at version 7 would hold no trims for it either.
pub(crate) fn logs_a_disaster_first(catalog: &Catalog, shard: &Shard) -> bool {
    !shard.is_at_version_7()
        && shard.is_writable()
        && catalog.cluster_version().holds_after_disasters()
        && shard.transactions().ends_seen() < catalog.log_ends().len()
}
