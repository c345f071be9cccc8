//! What the mark holds. `crate::mark` says what it proves.

use bytes::Bytes;
use weir_log::{CleanStop, Registration, Vote};
use weir_types::{BootId, LogId, Position};

use crate::format::manifest::WriteName;

pub struct Mark {
    /// The secret of the disk's identity.
    pub disk: u64,
    pub write: WriteName,
    /// The replicas whose logs were complete at that write, or on a newer copy of this disk.
    pub complete: Vec<Marked>,
    /// That write's manifest, encoded, in case it is damaged on the disk. Empty if it is too large.
    pub manifest: Bytes,
    /// The broker was stopping, and had put this proof in the bucket. Since cluster version 4.
    pub clean_stop: Option<CleanStop>,
    /// In whose name the proof of the last clean stop is being claimed. Since cluster version 6.
    pub claimant: Option<BootId>,
}

#[derive(Clone, Copy, Debug)]
pub struct Marked {
    pub log: LogId,
    pub proven: bool,
    pub vote: Vote,
    pub last: Position,
    pub since: Registration,
    /// This is what an earlier mark said, of a newer copy of the disk. Since cluster version 4.
    pub is_handed_on: bool,
    /// It is proven on whichever copy of the disk claims the mark's clean stop.
    pub is_stopped: bool,
}
