//! What the advice needs to know of a broker's earlier boots.

use weir_types::BrokerId;

/// Whether this broker, in any of its boots, has heard of a damaged survivor that may still matter.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum DamageHeard {
    /// Before cluster version 4, its disk cannot say.
    #[default]
    Unknown,
    Some,
    /// It has, and would forget that in a crash.
    BeingStored,
    NoneBy(BrokerId),
}
