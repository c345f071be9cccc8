//! What the coordinator's ledger and a participant's gate promise, each by itself.

mod gate;
mod ids;
mod offsets;
