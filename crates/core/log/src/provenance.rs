//! What a disk remembers of itself, apart from any one log. Every write repeats it, so no damage
//! hides it.

use weir_types::{BootId, ClusterId, Generation};

/// Since cluster version 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Provenance {
    /// Whose logs these are. The catalog says so too, but may be damaged, or have been dropped.
    pub lineage: Option<Lineage>,
    pub fork: Fork,
    /// While a fork is possible, the last boot in which it began to run alone.
    pub ran_alone_in: Option<BootId>,
}

/// One cluster, and one generation of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lineage {
    pub cluster: ClusterId,
    pub generation: Generation,
    pub restored_by: Option<BootId>,
}

/// Whether a sole broker's disk has run alone although its cluster had grown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fork {
    #[default]
    Possible,
    /// It has not begun to run alone since its founding, or since its catalog had other voters.
    RuledOut,
    /// It may have run alone, and has heard that the cluster had grown.
    Found,
}
