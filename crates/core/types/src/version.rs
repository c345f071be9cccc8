//! Which formats this build knows, and which a cluster writes.
//!
//! The bucket, the log and the peers' protocol each have versions of their own. The catalog holds one
//! *cluster version*, which picks one of each. A new build writes nothing new until the operator has
//! raised that, so until then it can be rolled back (docs/upgrades.md).
//!
//! Invariant: a row of [`FORMATS`] never changes once it is released, and whatever was once written
//! to a bucket is read by every later build.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The commit that released [`ClusterVersion::OLDEST`]. Older clusters and buckets go through it.
pub const PREVIOUS_RELEASE: &str = "b988c235";

/// One row for each cluster version, from the first on. Formats before 4 were never released.
const FORMATS: &[Formats] = &[
    Formats { bucket: 4, log: 4, peers: 4 },
    Formats { bucket: 5, log: 5, peers: 5 },
    Formats { bucket: 6, log: 6, peers: 6 },
    Formats { bucket: 7, log: 7, peers: 7 },
    Formats { bucket: 8, log: 8, peers: 8 },
    Formats { bucket: 9, log: 9, peers: 9 },
    Formats { bucket: 10, log: 10, peers: 10 },
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    pub bucket: u8,
    pub log: u8,
    pub peers: u8,
}

/// What is of this version needs rules that only earlier builds have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is of cluster version {0}, and this build of Weir needs {oldest} or later; go through \
     commit {PREVIOUS_RELEASE} first, as \"From an older version\" in docs/upgrades.md describes",
    oldest = ClusterVersion::OLDEST
)]
pub struct TooOld(pub ClusterVersion);

/// Where bytes go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    Bucket,
    Log,
    Peers,
}

impl ClusterVersion {
    /// Of a catalog or a disk that has yet to hear of any.
    pub const NONE: Self = Self(0);
    pub const FIRST: Self = Self(1);
    pub const SECOND: Self = Self(2);
    pub const FOURTH: Self = Self(4);
    pub const FIFTH: Self = Self(5);
    pub const SIXTH: Self = Self(6);
    /// CHANGELOG.md lists what it brings.
    pub const SEVENTH: Self = Self(7);
    /// The oldest that this build runs at. It still reads what earlier ones stored.
    pub const OLDEST: Self = Self::FOURTH;
    /// The first that keeps each kind of number within the band of its era.
    pub const WITH_ERAS: Self = Self::FIFTH;
    pub const NEWEST: Self = Self(FORMATS.len() as u32);

    /// Whether the archive's keys name a cluster that was founded at this version.
    pub fn names_cluster_in_archive(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether objects stay for `backup.window` after the archive has ceased to need them.
    pub fn has_backup_window(self) -> bool {
        self >= Self::FIFTH
    }

    /// A cluster has one broker, or else three voters in every log that takes a client's write.
    pub fn demands_three_voters(self) -> bool {
        self >= Self::FIFTH
    }

    /// Shards keep each producer for as long as it may retry, and a move carries any number of them.
    pub fn has_producer_table(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a hole says which leader epochs came before it.
    pub fn has_epochs_of_holes(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a new topic's name must differ from every other in more than `.` and `_`.
    pub fn refuses_colliding_names(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a deleted topic, or a group's deleted offsets, can be brought back.
    pub fn can_undelete(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether deleted offsets bear the catalog's version, to tell older rights from later ones.
    pub fn stamps_deleted_offsets(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether an undeleted topic is a new one to clients exactly if its name has changed, or has been
    /// another topic's meanwhile.
    pub fn tracks_topic_names(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether a command can name shards that are to get none of its new partitions.
    pub fn places_around_lost_shards(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether the catalog records that its generation began with a single broker's growth.
    pub fn tells_growth_from_restore(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether a move's target may take records before the hand-over is archived.
    pub fn moves_without_the_archive(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether the catalog records where a disaster has cut each log off.
    pub fn records_log_ends(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether released records are erased from the objects that they share with live ones.
    pub fn has_erasure(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether a broker may ask a group's coordinator for its offsets.
    pub fn forwards_offset_fetches(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether a revival leaves trimmed batches out of those that it moves past its hole.
    pub fn trims_salvaged_records(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether assignments tell shards to apply their logs by the rules of version 6.
    pub fn has_sixth_ledger_rules(self) -> bool {
        self >= Self::SIXTH
    }

    /// Whether a group can be rewound, or set to take lower commits.
    pub fn can_rewind(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether assignments tell shards to apply their logs by the rules of version 7.
    pub fn has_seventh_ledger_rules(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether shards coordinate transactions, and take part in them.
    pub fn has_transactions(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether the catalog holds client quotas, and brokers report their use to each other.
    pub fn has_client_quotas(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a heartbeat may name its broker's admin port.
    pub fn announces_admin_ports(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a heartbeat may offer to lead shards in place of their first replicas.
    pub fn gathers_leads(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether the catalog notes how far the clocks have stepped back, and heartbeats carry the agreed time.
    pub fn notes_clock_steps(self) -> bool {
        self >= Self::SEVENTH
    }

    /// `NONE` passes, since it belongs to no cluster yet.
    pub fn check_runs(self) -> Result<(), TooOld> {
        if (Self::FIRST..Self::OLDEST).contains(&self) { Err(TooOld(self)) } else { Ok(()) }
    }

    /// The version of the format that such a cluster writes there.
    pub fn format_of(self, medium: Medium) -> u8 {
        let formats = FORMATS[self.clamp(Self::FIRST, Self::NEWEST).0 as usize - 1];
        match medium {
            Medium::Bucket => formats.bucket,
            Medium::Log => formats.log,
            Medium::Peers => formats.peers,
        }
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Medium {
    pub fn is_known(self, format: u8) -> bool {
        (ClusterVersion::FIRST.format_of(self)..=ClusterVersion::NEWEST.format_of(self))
            .contains(&format)
    }
}
