//! Which brokers may talk to each other: those of one cluster, and of one generation of it.
//!
//! A restore keeps the cluster's id and the brokers' ids, and starts the catalog's log afresh. So
//! to Raft a survivor of the old generation looks like a member with a better log, and if it were
//! let in it would replace the restored catalog with its own.

use weir_catalog::Catalog;
use weir_types::{BootId, ClusterId, Generation};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Lineage {
    pub cluster: ClusterId,
    pub generation: Generation,
    pub restored_by: Option<BootId>,
}

impl Lineage {
    /// `None` for the catalog of a broker with an empty disk.
    pub fn of(catalog: &Catalog) -> Option<Self> {
        let (cluster, generation) = (catalog.cluster(), catalog.generation());
        (cluster != ClusterId(0)).then_some(Self {
            cluster,
            generation,
            restored_by: catalog.restored_by(),
        })
    }

    /// Why a broker of this lineage will not talk to one of `theirs`.
    pub fn complaint(self, theirs: Self) -> Option<&'static str> {
        if self.cluster != theirs.cluster {
            Some("belongs to another cluster; correct its `join` or its data_dir")
        } else if self.generation < theirs.generation {
            Some(
                "is of a restored cluster; stop this broker, and move its old data_dir away, but keep that: it has what was never sealed",
            )
        } else if self.generation > theirs.generation {
            Some(
                "is from before this cluster was restored; stop it, and move its data_dir away, but keep that: it has what was never sealed",
            )
        } else if self.restored_by != theirs.restored_by {
            Some(
                "is of another restore of this cluster, such as one from a copy of the bucket; stop whichever is not wanted, and move its data_dir away",
            )
        } else {
            None
        }
    }
}
