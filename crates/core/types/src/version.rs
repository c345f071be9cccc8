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
pub const PREVIOUS_RELEASE: &str = "a3d1acb5";
/// What is older than version 4 goes through this one first.
const RELEASE_OF_VERSION_4: &str = "b988c235";

/// One row for each cluster version, from the first on. Formats before 4 were never released.
const FORMATS: &[Formats] = &[
    Formats { bucket: 4, log: 4, peers: 4 },
    Formats { bucket: 5, log: 5, peers: 5 },
    Formats { bucket: 6, log: 6, peers: 6 },
    Formats { bucket: 7, log: 7, peers: 7 },
    Formats { bucket: 8, log: 8, peers: 8 },
    Formats { bucket: 9, log: 9, peers: 9 },
    Formats { bucket: 10, log: 10, peers: 10 },
    Formats { bucket: 11, log: 11, peers: 11 },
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
     commit {way} first, as \"From an older version\" in docs/upgrades.md describes",
    oldest = ClusterVersion::OLDEST,
    way = self.way()
)]
pub struct TooOld(pub ClusterVersion);

impl TooOld {
    fn way(self) -> String {
        match self.0 < ClusterVersion::FOURTH {
            true => format!("{RELEASE_OF_VERSION_4} and then commit {PREVIOUS_RELEASE}"),
            false => PREVIOUS_RELEASE.to_owned(),
        }
    }
}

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
    pub const SEVENTH: Self = Self(7);
    /// CHANGELOG.md lists what it brings.
    pub const EIGHTH: Self = Self(8);
    /// The oldest that this build runs at. It still reads what earlier ones stored.
    pub const OLDEST: Self = Self::SIXTH;
    pub const NEWEST: Self = Self(FORMATS.len() as u32);

    /// Whether the archive's keys name a cluster that was founded at this version.
    pub fn names_cluster_in_archive(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether brokers tell each other of their stalls, their full links and their fetched bytes.
    pub fn tells_full_from_sick(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a group can be rewound, or set to take lower commits.
    pub fn can_rewind(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether an offset says that a rewind has put its group there.
    pub fn notes_offsets_taken_back(self) -> bool {
        self >= Self::EIGHTH
    }

    /// Whether a move that would form a chain with another waits for that one, with no pause.
    pub fn queues_chained_moves(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a topic begins above every offset that its name has had.
    pub fn continues_offsets_of_names(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether assignments tell shards to apply their logs by the rules of version 7.
    pub fn has_seventh_ledger_rules(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether transactions wait for the operator after a disaster, and expiry after the catalog's revival.
    pub fn holds_after_disasters(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a broker offers transactions unless `producers.transactions` says otherwise.
    pub fn has_transactions_by_default(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether the catalog notes how far the clocks have stepped back, and heartbeats carry the agreed time.
    pub fn notes_clock_steps(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether librdkafka is made to raise its epoch at each abort, so that its late writes are fenced.
    pub fn fences_aborted_writes(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a topic with `compression.type=uncompressed` undoes its producers' compression.
    pub fn stores_batches_plain(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a report on quotas may go round a cut link.
    pub fn relays_quota_use(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a follower may stand in for its leader, for the clients in its zone.
    pub fn has_proxies(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a broker keeps a file of its clients' connections, to reset them after a power cut.
    pub fn notes_connections(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a batch's row in the log says that it is the first attempt on its connection.
    pub fn marks_first_attempts(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether shared objects are rewritten by topic.
    pub fn regroups_history(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether erasure takes the records before a partition's start out of the extent that it lies in.
    pub fn trims_extents(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a fold or a step of erasure may carry as many rows as a seal.
    pub fn has_wide_folds(self) -> bool {
        self >= Self::EIGHTH
    }

    /// Whether a compacted prefix says by how much it has grown, so that retention by size leaves that out.
    pub fn notes_growth_of_prefixes(self) -> bool {
        self >= Self::EIGHTH
    }

    /// Whether a topic that comes back under another name leaves its leader epochs with its old one.
    pub fn remembers_places_of_renamed_topics(self) -> bool {
        self >= Self::EIGHTH
    }

    /// Whether a compacted topic begins above the end of its name's earlier topics, and not at it.
    pub fn leaves_a_gap_before_recreated_tables(self) -> bool {
        self >= Self::EIGHTH
    }

    /// Whether an ACL may name a user of over 255 bytes, as a certificate's subject can have.
    pub fn has_long_user_names(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether the catalog holds over a million partitions and users, and the index over three levels.
    pub fn has_higher_limits(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether small topics share objects, and seals have room of their own on their way to the archive.
    pub fn has_wide_sealing(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a heartbeat gives brokers as runs of ids, and leaves out what concerns only other peers.
    pub fn has_lean_heartbeats(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a group stores the partitions without an owner for which it has already rebalanced.
    pub fn keeps_tried_findings(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether a topic that asks for compaction gets it.
    pub fn has_compaction(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether the catalog judges a link's commands as it applies them, and remembers promoted topics' sources.
    pub fn guards_links(self) -> bool {
        self >= Self::EIGHTH
    }

    /// Whether a topic may be linked to another cluster's, and an ACL may give the right to do that.
    pub fn has_links(self) -> bool {
        self >= Self::SEVENTH
    }

    /// Whether assignments tell shards to apply their logs by the rules of version 8.
    pub fn has_eighth_ledger_rules(self) -> bool {
        self >= Self::EIGHTH
    }

    /// Whether a broker that knows this version takes the other brokers' TLS on its admin port.
    pub fn has_brokers_tls_on_the_admin_port(self) -> bool {
        self >= Self::EIGHTH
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
