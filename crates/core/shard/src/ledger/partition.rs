//! What the ledger keeps of one partition.

use weir_catalog::{MoveRole, PartitionAssignment, PlacementEpoch};
use weir_types::{Offset, Timestamp, format};

use super::producers::{Producers, Uptime};

#[derive(Clone)]
pub(crate) struct Partition {
    pub start: Offset,
    /// Its share of the open range. That ends at its next offset.
    pub open: Span,
    pub producers: Producers,
    pub placement_epoch: PlacementEpoch,
    /// Since this replica last read a checkpoint. It only ever tells the planner a rate.
    pub bytes_taken: u64,
}

impl Partition {
    /// A partition that is new, or has just moved here.
    pub fn new(told: &PartitionAssignment, role: Option<&MoveRole>, now: Uptime) -> Self {
        let handed_over = match role {
            Some(MoveRole::Arriving(producers)) => format::decode(producers).ok(),
            Some(MoveRole::Leaving(_)) | None => None,
        };
        // Before cluster version 4, there are none if the log that it first arrived in was lost.
        let mut producers: Producers = handed_over.unwrap_or_default();
        if told.placement_epoch.moves > 0 {
            producers.arrived(told.placement_epoch.from, now);
        }
        // A hole since it began here is left to `adopt`, which then forgets the producers.
        let open = Span::empty(told.placement_epoch.from);
        Self {
            start: told.start,
            open,
            producers,
            placement_epoch: told.placement_epoch,
            bytes_taken: 0,
        }
    }
}

/// What one range holds of one partition.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    pub base: Offset,
    pub end: Offset,
    pub newest: Timestamp,
}

impl Span {
    pub fn empty(at: Offset) -> Self {
        Self { base: at, end: at, newest: Timestamp::MIN }
    }
}
