//! What a replica is told by its node, and the bounds in bytes that follow from it (I5).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_log::Membership;
use weir_types::{BootId, BrokerId, Moment, timing};

#[derive(Clone, Copy, Debug)]
pub struct ReplicaConfig {
    pub me: BrokerId,
    /// Never used before for this log on this broker. It also seeds the timeouts.
    pub boot_id: BootId,
    pub timing: Timing,
    /// Its share of `log.capacity`, until the node sets a [`Quota`].
    pub quota: u64,
    /// Likewise.
    pub memory: Memory,
}

/// A replica's share of its broker's memory, in bytes (I5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Memory {
    /// For the newest entries, while its state machine or a follower has yet to get them.
    pub entries: u64,
    /// For what its state machine keeps of the entries that it has applied.
    pub applied: u64,
}

impl Memory {
    /// For a log that grows slowly, and is quick to read.
    pub fn small(quota: u64) -> Self {
        Self { entries: (quota / 8).min(32 * MIB), applied: 0 }
    }
}

/// How much a replica's entries may take, as `weir_log::footprint` counts (I11).
///
/// The first two are soft: a leader holds producers back by them, but a follower takes what it is
/// sent. The others are hard, since the disk has no more.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quota {
    /// Its share of `log.capacity`.
    pub configured: u64,
    /// Its share of the disk that is really there, which is no more than that.
    pub available: u64,
    /// What its entries may come to until the node says otherwise.
    pub limit: u64,
    pub largest_checkpoint: u64,
    /// What a checkpoint that has grown must leave free, beside the room for its successor.
    pub left_to_others: u64,
    pub memory: Memory,
}

impl Quota {
    /// For a replica that has a disk of this size to itself.
    pub fn of(bytes: u64) -> Self {
        Self {
            configured: bytes,
            available: bytes,
            limit: bytes,
            largest_checkpoint: u64::MAX,
            left_to_others: 0,
            memory: Memory::small(bytes),
        }
    }
}

/// What a replica takes of the disk, and would like to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub used: u64,
    /// The part of that which has yet to reach the disk.
    pub unwritten: u64,
    /// The size of what it last had no room for.
    pub lacks: u64,
}

/// What the node has told it since it started. `Replica`'s setters say what each is for.
#[derive(Default)]
pub(crate) struct NodeOrders {
    /// It has no voters until the node has said.
    pub wanted: Membership,
    pub contacts: BTreeSet<BrokerId>,
    pub expected_peers: usize,
    /// Somebody may yet tell a sole voter that its disk is an old copy.
    pub doubts_being_alone: bool,
    /// Until then the node may yet claim the proof of a clean stop.
    pub claim_due: Moment,
    pub configured_quotas: BTreeMap<BrokerId, u64>,
    /// Its broker is shutting down.
    pub is_leaving: bool,
    /// Any other voter should lead in its place.
    pub avoids_leading: bool,
    /// Its log has been given up, or is about to be.
    pub is_silenced: bool,
    pub stood_in_for: BTreeSet<BrokerId>,
    /// For how long a read of its log has made no progress, once that counts as a failure.
    pub reads_hang_for: Option<Duration>,
    /// How much of the memory for entries the state machine has taken.
    pub lent_memory: u64,
    pub limping: BTreeSet<BrokerId>,
    pub quarantined: BTreeSet<BrokerId>,
}

/// These only decide when something is tried. No setting of them is unsafe.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub heartbeat: Duration,
    /// A follower campaigns once its leader has been silent for a time between these two.
    pub election_min: Duration,
    pub election_max: Duration,
    /// A disk that takes this long over one write has stalled.
    pub stall: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            heartbeat: timing::RAFT_HEARTBEAT,
            election_min: timing::ELECTION_MIN,
            election_max: timing::ELECTION_MAX,
            stall: Duration::from_millis(400),
        }
    }
}

impl Timing {
    /// Ample for a round trip between two healthy brokers.
    pub(crate) fn round_trip(&self) -> Duration {
        self.heartbeat / 5
    }

    /// After it last held the recent entries, a follower is in sync for so long.
    pub(crate) fn in_sync_for(&self) -> Duration {
        self.election_max * 2
    }

    /// A download of a checkpoint that has not moved for so long is over.
    pub(crate) fn part_patience(&self) -> Duration {
        self.election_max * 4
    }

    /// A leader that can commit nothing for so long gives up, so that its clients get an answer.
    /// Where room is short, they may have waited for it already.
    pub(crate) fn commit_patience(&self, is_a_voter_full: bool) -> Duration {
        self.stall * if is_a_voter_full { 10 } else { 15 }
    }

    /// How long a leader that limps has in which to give way by itself.
    pub(crate) fn ouster_grace(&self) -> Duration {
        self.heartbeat * 2
    }

    /// From one attempt to replace it to the next.
    pub(crate) fn ouster_pause(&self) -> Duration {
        self.election_max * 4
    }

    /// Ample for a write to a healthy disk.
    pub(crate) fn quick_write(&self) -> Duration {
        self.stall / 8
    }
}

const MIB: u64 = 1 << 20;

/// What may wait for a follower's disk before it drops appends.
pub(crate) const FOLLOWER_BACKLOG_BYTES: u64 = 64 * MIB;
/// What may wait for a leader's disk. It has normally transferred leadership long before.
pub(crate) const LEADER_BACKLOG_BYTES: u64 = 256 * MIB;

impl ReplicaConfig {
    /// The most in one piece: of an append, a read or a copy. A larger entry travels alone.
    pub(crate) fn piece_bytes(&self) -> u64 {
        (self.quota / 16).min(2 * MIB)
    }

    /// The most of a checkpoint in one message. It shares a write with entries that producers wait for.
    pub(crate) fn part_bytes(&self) -> usize {
        (self.quota / 64).clamp(1, MIB / 2) as usize
    }

    /// So many entries stay in memory though nobody waits for them, so that a new leader has what its
    /// followers lack.
    pub(crate) fn idle_cache_bytes(&self) -> u64 {
        (self.memory.entries / 4).min(2 * MIB)
    }
}
