//! The promises of the catalog and its archive, shown on a bucket in memory with time paused.

mod archive;
mod called_off;
mod cluster;
mod compaction;
mod compaction_crossed;
mod deletion;
mod disaster;
mod early_deletions;
mod eras;
mod erasure;
mod formats;
mod incomplete;
mod late_claims;
mod late_objects;
mod late_objects_and_disasters;
mod moves;
mod ownership;
mod pace;
mod recall;
mod regrouping;
mod repeated_restores;
mod revival;
mod splits;
mod storm;
mod verify;
