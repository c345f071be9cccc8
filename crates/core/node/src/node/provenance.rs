//! What the node has its disk remember of itself.
//!
//! Invariant (P9): a disk that has logs names their cluster, whatever becomes of its catalog.

use weir_log::Change;
use weir_types::LogId;

use super::Node;
use crate::catalog_copy::lineage_of;

impl Node {
    /// Call after each poll of the catalog.
    pub(super) fn store_provenance(&mut self) {
        self.provenance.lineage = lineage_of(&self.copy.catalog).or(self.provenance.lineage);
        if self.provenance != self.stored_provenance.0 && self.has_heard_of_a_cluster() {
            // No crash may leave the catalog's new checkpoint, or its `Prove`, without it.
            let flush = self.out.write_first(LogId::Catalog, Change::Provenance(self.provenance));
            self.stored_provenance = (self.provenance, flush);
        }
    }
}
