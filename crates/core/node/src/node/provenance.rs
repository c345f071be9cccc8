//! What the node has its disk remember of itself.
//!
//! Invariant (P9): a disk that has logs names their cluster, whatever becomes of its catalog.

use weir_log::{Change, Provenance};
use weir_machine::disk_standing::Doubt;
use weir_types::LogId;

use super::Node;
use crate::catalog_copy::lineage_of;

impl Node {
    /// Call after each poll of the catalog.
    pub(super) fn store_provenance(&mut self) {
        let provenance = Provenance {
            lineage: lineage_of(&self.copy.catalog).or(self.provenance.lineage),
            is_single: self.disk.is_single(),
            is_outgrown: self.disk.has(Doubt::Outgrown),
        };
        if provenance != self.provenance && self.has_heard_of_a_cluster() {
            // No crash may leave the catalog's new checkpoint, or its `Prove`, without it.
            self.provenance_flush =
                self.out.write_first(LogId::Catalog, Change::Provenance(provenance));
            self.provenance = provenance;
        }
    }
}
