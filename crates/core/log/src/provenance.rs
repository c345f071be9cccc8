//! What a disk remembers of itself, apart from any one log. Every write repeats it, so no damage
//! hides it.

use weir_types::{BootId, ClusterId, Generation};

/// Since cluster version 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Provenance {
    /// Whose logs these are. The catalog says so too, but may be damaged, or have been dropped.
    pub lineage: Option<Lineage>,
    /// It has run as its cluster's single broker, so its logs must never meet another broker's.
    pub is_single: bool,
    /// It is a single broker's, and has heard that a larger cluster has gone on without it.
    pub is_outgrown: bool,
}

/// One cluster, and one generation of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lineage {
    pub cluster: ClusterId,
    pub generation: Generation,
    pub restored_by: Option<BootId>,
}
