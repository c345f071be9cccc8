//! What the catalog keeps of a shard.

use std::collections::{BTreeMap, BTreeSet};

use weir_index::ObjectRef;
use weir_types::{BootId, BrokerId, CatalogVersion, Incarnation, LogIndex, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardInfo {
    pub incarnation: Incarnation,
    /// Where the replicas should be, preferred leader first.
    pub replicas: Vec<BrokerId>,
    /// The first voters that have yet to claim their seed.
    pub unseeded: BTreeSet<BrokerId>,
    /// For each of the others, the process that wrote the seed which was granted. Since cluster version 4.
    pub seeded_by: BTreeMap<BrokerId, BootId>,
    pub seed: Seed,
    pub closed: Option<Closure>,
}

/// A broker is about to revive the shard, so its replicas must acknowledge nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Closure {
    pub by: BrokerId,
    /// The command that closed it. A `Revive` holds for this closure alone.
    pub at: CatalogVersion,
}

/// What this incarnation's log starts from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seed {
    pub index: LogIndex,
    /// `None` if the shard never sealed anything.
    pub checkpoint: Option<ObjectRef>,
    /// If that is a delta, the checkpoints that it builds on.
    pub bases: Vec<ObjectRef>,
    pub voters: BTreeSet<BrokerId>,
}

/// The part of a shard that does not depend on its brokers, and so outlives a restore.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    pub incarnation: Incarnation,
    /// The command that began this incarnation.
    pub began: CatalogVersion,
    /// Recorded and archived.
    pub sealed: LogIndex,
    /// The time of the last recorded cut whose time is known.
    pub recorded_until: Option<Timestamp>,
    /// When something last changed that is in this shard's assignment alone.
    pub assignment_version: CatalogVersion,
}
