//! What ends every write: all that there is to know about the log, but for the bytes of its
//! streams.
//!
//! A broker holds a handful of replicas, so this is a few hundred bytes, and mostly takes the place
//! of padding. In return no vote ever has to be looked for, kept alive or relocated.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_log::{CleanStop, OwnDisk, Provenance, Registry, Standing, Vote};
use weir_types::format::{Decoded, decode_versioned, encode_versioned};
use weir_types::{BootId, ClusterVersion, LogId, LogIndex, Medium, Position};

use crate::format::frame::{SegmentId, WriteNumber};
use crate::format::live_range::LiveRange;
use crate::format::mark::Marked;
use crate::format::outline::Outline;

#[derive(Clone, Debug, Default)]
pub struct Manifest {
    /// Nothing on the disk is of a later one.
    pub cluster_version: ClusterVersion,
    pub provenance: Provenance,
    pub boot_id: BootId,
    pub previous: WriteName,
    /// A bit for each segment that may hold something live. Recovery reads no other.
    pub in_use: Bytes,
    /// Where writing goes on when this segment is full. If that file is lost, so may be writes.
    pub spare: Option<SegmentId>,
    pub replicas: BTreeMap<LogId, ReplicaMetadata>,
    /// What an earlier mark said of the replicas that this disk, being an old copy, has yet to catch up
    /// with. It goes into each mark, and not onto the disk.
    pub lacked: BTreeMap<LogId, Marked>,
    /// Likewise, so that no copy of the disk has it.
    pub claimant: Option<BootId>,
}

impl Manifest {
    pub fn encode(&self) -> Bytes {
        encode_versioned(self.cluster_version.format_of(Medium::Log), self)
    }

    pub fn decode(bytes: &[u8]) -> Decoded<Self> {
        decode_versioned(Medium::Log, bytes)
    }

    pub fn is_complete(&self, log: LogId) -> bool {
        self.replicas.get(&log).is_some_and(|metadata| metadata.complete)
    }

    pub fn uses(&self, segment: SegmentId) -> bool {
        self.in_use.get(segment.place() / 8).is_some_and(|bits| bits >> (segment.0 % 8) & 1 == 1)
    }
}

/// Tells a write from every other, also from one with the same number on a copy of the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteName {
    pub boot_id: BootId,
    pub number: WriteNumber,
    pub checksum: u32,
}

/// What the manifest says of one replica.
#[derive(Clone, Debug, Default)]
pub struct ReplicaMetadata {
    pub vote: Vote,
    pub commit: LogIndex,
    /// It has had a `Prove`, and since then neither a `Doubt` nor a loss of whole writes.
    pub complete: bool,
    /// The mark vouches for it. A disk cannot say that of itself, so this is not stored.
    pub proven: bool,
    /// The position of the checkpoint.
    pub base: Position,
    /// A replica may vote before it has a log. It is then not recovered.
    pub checkpoint: Option<LiveRange>,
    /// The entries, in order and with no gap. Each start and each overwrite begins a new live
    /// range.
    pub live_ranges: Vec<LiveRange>,
    pub outline: Outline,
    /// It outlasts a `Reset`, since the log that is copied next may begin before it.
    pub dismissed_at: Position,
    /// It was proven until this stop, and has had no voice since.
    pub clean_stop: Option<CleanStop>,
    pub own_disk: OwnDisk,
    pub registry: Registry,
    pub seeded_by: Option<BootId>,
}

impl ReplicaMetadata {
    pub fn last_index(&self) -> LogIndex {
        self.live_ranges.last().map_or(self.base.index, |live_range| live_range.last)
    }

    pub fn last(&self) -> Position {
        self.outline.position_at(self.last_index()).unwrap_or(self.base)
    }

    /// Whether this is one of the entries after the checkpoint.
    pub fn holds(&self, position: Position) -> bool {
        position.index <= self.last_index()
            && self.outline.position_at(position.index) == Some(position)
    }

    /// The live range that has this entry, if it comes after the checkpoint.
    pub fn live_range_of(&self, index: LogIndex) -> Option<&LiveRange> {
        self.live_ranges
            .iter()
            .find(|live_range| live_range.last >= index && index > self.base.index)
    }

    pub fn standing(&self) -> Standing {
        match (self.complete, self.proven) {
            (false, _) => Standing::Incomplete,
            (true, false) => Standing::Unproven,
            (true, true) => Standing::Current,
        }
    }

    /// The checkpoint's live range, and then the entries'.
    pub fn all_live_ranges(&self) -> impl Iterator<Item = &LiveRange> {
        self.checkpoint.iter().chain(&self.live_ranges)
    }
}
