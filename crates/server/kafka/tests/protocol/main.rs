//! The protocol as a client sees it: `kafka-protocol` on one end of a pipe, a fake node on the other.
//!
//! Time is paused, so a test that would hang instead jumps to its timeout and fails.

mod admin;
mod archiving;
mod awaited_coordinators;
mod backlogs;
mod bad_input;
mod client;
mod fake;
mod fetch;
mod flows;
mod forgotten_ids;
mod gaps;
mod groups;
mod lagging;
mod memory;
mod moving;
mod offsets;
mod pauses;
mod produce;
mod quiet_sessions;
mod quotas;
mod racks;
mod random_fetches;
mod reused_sequences;
mod security;
mod stranded;
mod tables;
mod transactions;
mod unheard_coordinators;
mod versions;
