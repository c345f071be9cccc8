//! The catalog's copy in the bucket, and the work that rests on it.
//!
//! On the catalog's leader, [`maintain`] writes the archive and does the bucket's housekeeping. With no
//! broker at all, [`restore()`] rebuilds the catalog from there and [`verify()`] audits what it names.
//! What a segment holds, and the archive's invariant, are in `weir-catalog`'s module `archive`.
//!
//! | subject | modules |
//! |---|---|
//! | the archive's objects | `store`, `replay`, `ownership` |
//! | the way to the bucket | `maintenance`, `growth` |
//! | what every broker does for compacted topics | `compaction` |
//! | and for topics that share objects | `regrouping` |
//! | the way back | `restore`, `incomplete`, `fork`, `other_writers`, `late_objects`, `late_prefixes`, `late_releases`, `lost_markers`, `lost_outputs`, `stand_ins`, `recall`, `roll_call`, `heartbeat`, `home`, `survivor`, `verify` |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod claims;
mod compaction;
mod fork;
mod growth;
mod heartbeat;
mod home;
mod incomplete;
mod late_objects;
mod late_prefixes;
mod late_releases;
mod late_revisions;
mod lost_markers;
mod lost_outputs;
mod maintenance;
mod other_writers;
mod ownership;
mod recall;
mod regrouping;
mod replay;
mod restore;
mod roll_call;
#[cfg(test)]
mod samples;
mod stand_ins;
mod store;
mod survivor;
mod transactions;
mod verify;

pub use claims::look_for_a_claim;
pub use compaction::{CompactingBroker, CompactionConfig, CompactionStats, compact};
pub use fork::Fork;
pub use growth::grow;
pub use heartbeat::{BucketHeartbeat, LATELY};
pub use home::check_is_home;
pub use incomplete::{Arrived, restore_what_has_arrived};
pub use lost_markers::Undecided;
pub use maintenance::{Absence, LocalBroker, MaintenanceConfig, maintain, maintenance_tasks};
pub use other_writers::CopyWatch;
pub use ownership::{
    Owner, check_holds_archive, has_segment, newest_segment_beyond, owner, owner_unless_down,
};
pub use regrouping::{RegroupingConfig, RegroupingStats, regroup};
pub use restore::{
    archived_catalog, archived_catalog_from, bare_claim, check_not_lately_running,
    check_not_running, check_starting_point, check_unused, claim_unused, is_claimed, prepare_claim,
    rehearse_restore, restore, restore_if_unchanged,
};
pub use roll_call::{ROLL_CALL_LASTS, RollCall};
pub use stand_ins::check_has_checkpoints;
pub use survivor::{repeat_uncertain, revive};
pub use transactions::{SafeOffset, TransactionsInDoubt};
pub use verify::{Plan, Report, Round, Skipped, Stage, Strays, Verification, verify};
