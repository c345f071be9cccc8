//! The requests that the check makes of the bucket, and what comes of them.

use std::sync::Arc;

use weir_catalog::{ArchiveError, Catalog};
use weir_types::{BootId, BrokerId, ClusterId, Generation};

use super::Question;

pub enum CheckJob {
    /// Looks for the archive's end, and then writes the marker if there is one to write.
    Own(Arc<Catalog>, Option<Marker>),
    /// Looks for another broker's marker.
    Peer(Question),
    DeleteEarlierMarkers(Marker),
    AnswerRollCall {
        cluster: ClusterId,
        generation: Generation,
        me: BrokerId,
    },
    Heartbeat {
        cluster: ClusterId,
        generation: Generation,
        me: BrokerId,
        may_delete: bool,
    },
}

pub enum Checked {
    Own(Result<(), ArchiveError>),
    /// `None` if the bucket gave no answer.
    Peer(Question, Option<bool>),
    MarkersDeleted,
    RollCall {
        is_in_reach: bool,
    },
    Heartbeat {
        is_written: bool,
    },
}

/// The small object by which one process shows the others which bucket it writes to.
///
/// Its key is new with each process, so no copy of a bucket has it unless that process put it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    pub cluster: ClusterId,
    pub broker: BrokerId,
    pub boot_id: BootId,
}
