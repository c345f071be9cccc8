//! What a replica asks of the disk, and what it finds there at start.

use std::collections::BTreeSet;

use bytes::Bytes;
use weir_types::{BootId, BrokerId, ClusterVersion, LogIndex, Position, Term};

use crate::{Damage, OwnDisk, Provenance, Registration, Registry, footprint};

/// One change to one replica's log. Changes become durable in the order in which they were made.
#[derive(Clone, Debug)]
pub enum Change {
    /// Consecutive entries. They replace whatever the log held from the first one's index on, which
    /// must not be committed.
    Append(Vec<Entry>),
    /// Good copies of consecutive entries that are damaged. Nothing else in the log changes.
    Repair(Vec<Entry>),
    /// Drops the entries from this one on.
    Discard(LogIndex),
    Vote(Vote),
    /// A hint, so that a restart can apply this far without a leader. It may be lost.
    Commit(LogIndex),
    /// Changes nothing, but the hints before it are durable once it is. Only for a log that exists.
    Flush,
    /// Drops the entries that the checkpoint covers, and keeps the later ones.
    Truncate(Checkpoint),
    /// The next bytes of a checkpoint's state, ahead of the `Reset` or `Truncate` that brings all of
    /// it, which then has little left to write. One at offset 0 drops the earlier ones.
    CheckpointPart {
        position: Position,
        offset: u64,
        bytes: Bytes,
    },
    /// Replaces the whole log, or starts one.
    Reset(Checkpoint),
    /// The log is a seed, and is claimed in the name of this process, which wrote it. The next `Vote`
    /// forgets that. Since cluster version 4.
    SeededBy(BootId),
    /// The replica has rejoined or was just seeded: its log is complete, and it gets a mark.
    Prove,
    /// The replica has given entries up: it loses its mark, and its log is not complete until `Prove`.
    Doubt,
    /// The replica was dismissed from a log that was committed this far. Only `Remove` forgets it.
    Dismiss(Position),
    /// The replica has heard which disk a broker votes with. An earlier registration is ignored.
    Register(BrokerId, Registration),
    /// The replica's disk takes a new id, as it does in every rejoin. It has no mark until `Prove`.
    Identify(OwnDisk),
    /// A hint that the log should soon own room for so many more bytes, if the disk has them.
    Reserve(u64),
    /// Likewise, but for as long as the process runs, and with the entries that it holds counted in.
    KeepRoom(u64),
    /// Later changes to any replica may be of this cluster version. No older build opens the disk.
    Upgrade(ClusterVersion),
    /// Of the whole disk, whichever replica asks for it.
    Provenance(Provenance),
    /// This broker no longer holds the replica. If a `Reset` of the same log comes right after it, no
    /// crash leaves the disk with neither log.
    Remove,
}

impl Change {
    pub fn is_hint(&self) -> bool {
        matches!(self, Self::Commit(_) | Self::Reserve(_) | Self::KeepRoom(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    pub kind: EntryKind,
    pub data: Bytes,
    /// The CRC32C of `data`. It is worked out once, where the entry is made or received.
    pub checksum: u32,
}

impl Entry {
    pub fn new(position: Position, kind: EntryKind, data: Bytes) -> Self {
        Self { position, kind, checksum: weir_types::crc32c(&data), data }
    }

    /// What it counts against its replica's quota.
    pub fn footprint(&self) -> u64 {
        footprint(self.data.len())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    /// For the state machine. A new leader's first entry is an empty one of these.
    Command,
    Membership,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Vote {
    pub term: Term,
    pub voted_for: Option<BrokerId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    pub voters: BTreeSet<BrokerId>,
    pub learners: BTreeSet<BrokerId>,
}

impl Membership {
    pub fn includes(&self, broker: BrokerId) -> bool {
        self.voters.contains(&broker) || self.learners.contains(&broker)
    }
}

/// Stands in for every entry up to and including `position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub position: Position,
    pub membership: Membership,
    /// The state machine, encoded.
    pub state: Bytes,
}

/// One replica's log as the disk holds it at start.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// The whole disk's: the highest of any `Upgrade`.
    pub cluster_version: ClusterVersion,
    /// Likewise the whole disk's.
    pub provenance: Provenance,
    pub standing: Standing,
    pub vote: Vote,
    /// Between the checkpoint and `last`.
    pub commit: LogIndex,
    /// It has no state if that is damaged.
    pub checkpoint: Checkpoint,
    /// The first entry of each term after the checkpoint.
    pub term_starts: Vec<Position>,
    /// The membership entries after the checkpoint.
    pub membership_entries: Vec<Entry>,
    /// The last entry, damaged or not, or the checkpoint's position.
    pub last: Position,
    pub damage: Damage,
    /// The entries after the checkpoint, a few at a time: the last index of each few, and the sum
    /// of their footprints.
    pub footprints: Vec<(LogIndex, u64)>,
    /// The last entries, as many as there was memory for, so that they need not be read again.
    pub newest_entries: Vec<Entry>,
    /// The highest of any `Dismiss`.
    pub dismissed_at: Position,
    /// If this proof can be claimed, an `Unproven` log is current.
    pub clean_stop: Option<CleanStop>,
    /// In whose name to claim it. That is an earlier boot's, if it ended and the mark proves the disk unchanged.
    pub claimant: Option<BootId>,
    pub own_disk: OwnDisk,
    pub registry: Registry,
    pub seeded_by: Option<BootId>,
}

/// How far a replica may trust what it found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The mark proves that the disk holds every vote and entry that the replica acknowledged.
    Current,
    /// Nothing is wrong with the log, but no mark says that it is not an old copy.
    Unproven,
    /// The log is known to lack something, but not what: it has lost its last writes, is behind its
    /// mark, or was still being refilled. Mere `Damage` does not change a standing.
    Incomplete,
}

/// Names a proof, kept in the bucket, that takes the mark's place after a clean stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CleanStop {
    /// Counts the broker's clean stops.
    pub number: u64,
    /// The process that stopped.
    pub boot_id: BootId,
}
